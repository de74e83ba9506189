package workflow_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

// requireFailure requires that command fails with an error that contains expected, and moves no range.
func (f *fixture) requireFailure(command shardmap.Command, expected string) {
	f.t.Helper()
	movedRangeCount := f.getStatus().MovedRangeCount
	f.submitRequest(command, 100)
	require.Contains(f.t, f.waitForRequest(), expected, "command %s", command)
	require.Equal(f.t, movedRangeCount, f.getStatus().MovedRangeCount)
}

func TestWorkflow_StopsAtDDLOnAShard(t *testing.T) {
	t.Parallel()
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		f := newFixture(t, formatInvoiceSchema(100)+"CREATE TYPE state AS ENUM ('open'); CREATE SEQUENCE numbers")
		f.startMove()
		f.runRequest(shardmap.CommandCutover, 10)
		oldShard, newShard := f.conns[f.layouts[0][0]], f.conns[f.layouts[1][0]]
		_, err := oldShard.Exec(t.Context(), "TRUNCATE invoices")
		require.Equal(t, fence.CodeRefusedStatement, postgres.GetSQLState(err))

		const enableTriggers = `ALTER TABLE invoices ENABLE TRIGGER USER, ENABLE ALWAYS TRIGGER "~pgrekey_log_identity",
			ENABLE REPLICA TRIGGER "!pgrekey_check_row_replica", ENABLE REPLICA TRIGGER pgrekey_refuse_statement_replica,
			ENABLE REPLICA TRIGGER "~pgrekey_inline_toasted_values_replica"`
		for _, change := range []struct{ sql, undo, expected string }{
			{"ALTER TABLE invoices ADD note text DEFAULT 'lost'", "ALTER TABLE invoices DROP note",
				`column "note" of table "public"."invoices" was created`},
			{"CREATE TABLE notes (id int)", "DROP TABLE notes", `table "public"."notes" was created`},
			{"ALTER TYPE state RENAME VALUE 'open' TO 'paid'", "ALTER TYPE state RENAME VALUE 'paid' TO 'open'", "type public.state was changed"},
			{"ALTER SEQUENCE numbers MAXVALUE 9999", "ALTER SEQUENCE numbers NO MAXVALUE", `sequence "public"."numbers" was changed`},
			{"ALTER TABLE invoices DISABLE TRIGGER USER", enableTriggers, `trigger "!pgrekey_check_row"`},
			{"ALTER TABLE invoices REPLICA IDENTITY NOTHING", "ALTER TABLE invoices REPLICA IDENTITY DEFAULT", "replica identity"},
			{"ALTER PUBLICATION pgrekey_move DROP TABLE invoices", "ALTER PUBLICATION pgrekey_move ADD TABLE invoices", "publication of table"},
			{"CREATE INDEX by_total ON invoices (total)", "DROP INDEX by_total", `index "public"."by_total" was created`},
		} {
			f.executeSQL(oldShard, change.sql)
			f.requireFailure(shardmap.CommandCutover, change.expected)
			f.requireFailure(shardmap.CommandVerify, "shard "+f.layouts[0][0]+": the schema changed")
			f.executeSQL(oldShard, change.undo)
			f.runRequest(shardmap.CommandVerify, 0)
		}

		// Maintenance does not void the verification.
		versions := f.getMap().Move.VerifiedCatalogVersions
		f.executeSQL(oldShard, "VACUUM (FREEZE, ANALYZE)")
		f.executeSQL(oldShard, "CREATE TEMPORARY TABLE scratch (id serial PRIMARY KEY)")
		f.runRequest(shardmap.CommandVerify, 0)
		require.Equal(t, versions, f.getMap().Move.VerifiedCatalogVersions)

		// A rewrite changes rows without a trace in the log or in the definitions.
		f.executeSQL(oldShard, "ALTER TABLE invoices ALTER total TYPE bigint USING total + 1")
		f.requireFailure(shardmap.CommandCutover, "the layouts differ")
		f.executeSQL(oldShard, "ALTER TABLE invoices ALTER total TYPE bigint USING total - 1")
		f.runRequest(shardmap.CommandCutover, 100)

		// The stream stops at a row with an unknown column, and recovers when the column is dropped.
		tenantID := f.queryTexts(newShard, "SELECT min(tenant_id)::text FROM invoices")[0]
		update := fmt.Sprintf("UPDATE invoices SET total = 5 WHERE tenant_id = %s", tenantID)
		f.executeSQL(newShard, "ALTER TABLE invoices ADD note text;"+update)
		f.executeSQL(f.oracle, update)
		f.waitUntil("the column is reported", func(status *workflow.Status) bool {
			return strings.Contains(status.BlockedReason, `column "note"`)
		})
		f.requireFailure(shardmap.CommandRetire, `column "note"`)
		f.requireFailure(shardmap.CommandRollback, `column "note"`)
		f.executeSQL(newShard, "ALTER TABLE invoices DROP note")
		f.runRequest(shardmap.CommandAbort, 0)
		f.requireLayoutsEqualOracle()
	})
}

func TestWorkflow_AbortsAfterATableWasDropped(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatInvoiceSchema(10)+"CREATE TABLE notes (id int PRIMARY KEY, customer_id int NOT NULL, tenant_id int NOT NULL)")
	f.startMove()
	f.waitUntilStreaming()
	f.writeToOldShards("DROP TABLE notes; ALTER TABLE invoices ADD note text")
	f.requireFailure(shardmap.CommandCutover, "was dropped")
	f.runRequest(shardmap.CommandAbort, 0)
	f.write(1, 1, "UPDATE invoices SET note = 'kept' WHERE id = 1")
}
