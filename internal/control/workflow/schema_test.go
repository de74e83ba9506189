package workflow_test

import (
	_ "embed"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

//go:embed testdata/objects.sql
var objectsSQL string

// changeObjectsSQL changes the rows of customer %[1]d in round %[2]d.
const changeObjectsSQL = `
	UPDATE typed SET total = total + 1 WHERE customer_id = %[1]d;
	UPDATE typed_keyless SET total = total + 1 WHERE ctid = (SELECT ctid FROM typed_keyless WHERE customer_id = %[1]d ORDER BY total LIMIT 1);
	INSERT INTO typed_keyless SELECT * FROM typed_keyless WHERE customer_id = %[1]d ORDER BY total LIMIT 1;
	UPDATE "Billing ""EU"""."Order" SET total = total + 1.0, period = int4range(%[2]d, %[2]d + 1) WHERE customer_id = %[1]d;
	UPDATE "Billing ""EU"""."Order" SET "E-Mail" = upper("E-Mail") WHERE customer_id = %[1]d AND %[2]d = 2;
	UPDATE events SET total = total + 1 WHERE customer_id = %[1]d;
	UPDATE ranks SET rank = 3 - rank WHERE customer_id = %[1]d;
	UPDATE seats SET seat = 3 - seat WHERE customer_id = %[1]d;
	UPDATE tenants SET total = total + 1 WHERE id = %[1]d;
	DELETE FROM typed WHERE customer_id = %[1]d AND %[1]d %% 7 = %[2]d`

// dumpSchema returns the sorted lines of the definitions and roles on shard, without pgrekey's objects and the sequences' bounds.
func (f *fixture) dumpSchema(shard string) (lines []string) {
	server := f.servers[shard]
	for program, argument := range map[string]string{"pg_dump": "--exclude-schema=pgrekey", "pg_dumpall": "--roles-only"} {
		arguments := []string{argument, "--schema-only"}
		if program == "pg_dumpall" {
			arguments[1] = "--database=" + f.getMap().Database
		}
		dump, err := server.Installation.CreateClientCommand(f.t.Context(), server.Connector, server.Address,
			f.getMap().Database, program, arguments...).Output()
		require.NoError(f.t, err)
		lines = append(lines, strings.Split(string(dump), "\n")...)
	}
	slices.Sort(lines)
	return slices.DeleteFunc(slices.Compact(lines), func(line string) bool {
		return strings.HasPrefix(line, `\`) || strings.Contains(line, "pgrekey")
	})
}

func TestWorkflow_MovesEveryKindOfObject(t *testing.T) {
	t.Parallel()
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		f := newFixture(t, objectsSQL, catalog.TableKey{Table: "tenants", Columns: []string{"owner_id"}})
		require.Empty(t, f.queryTexts(f.oracle, `SELECT typname::text FROM pg_type
			WHERE typnamespace = 'pg_catalog'::regnamespace AND typtype IN ('b', 'r', 'm') AND typarray <> 0 AND typsend <> 0 AND typname !~ '^reg'
			AND oid NOT IN (SELECT atttypid FROM pg_attribute WHERE attrelid = 'typed'::regclass)`), "built-in types without a column")
		// These settings change the text of values, and must not cause a false mismatch.
		for _, setting := range []string{
			"TimeZone = 'Asia/Kathmandu'", "DateStyle = German", "IntervalStyle = iso_8601", "extra_float_digits = -5",
			"bytea_output = escape", "xmloption = document",
		} {
			f.executeSQL(f.conns[f.layouts[1][1]], "ALTER SYSTEM SET "+setting)
		}
		f.executeSQL(f.conns[f.layouts[1][1]], "SELECT pg_reload_conf()")
		expectedSchema := f.dumpSchema(f.layouts[0][0])
		changeRows := func(round int) {
			for customerID := int64(1); customerID <= 20; customerID++ {
				f.write(customerID, customerID%5, fmt.Sprintf(changeObjectsSQL, customerID, round))
			}
		}

		f.startMove(catalog.TableKey{Table: "tenants", Columns: []string{"id"}}, catalog.TableKey{Table: "customers"})
		f.setPaused(true)
		f.waitUntil("the streams are open", f.isCopying)
		changeRows(1)
		f.setPaused(false)
		f.waitUntilStreaming()
		changeRows(2)
		f.writeToOldShards("UPDATE customers SET total = 1")
		f.runRequest(shardmap.CommandCutover, 50)
		changeRows(3)
		f.resynchronizeRows()
		f.runRequest(shardmap.CommandCutover, 100)
		changeRows(4)
		f.runRequest(shardmap.CommandRetire, 0)
		f.requireLayoutsEqualOracle()
		require.Equal(t, expectedSchema, f.dumpSchema(f.layouts[1][2]))
	})
}

func (f *fixture) isCopying(status *workflow.Status) bool {
	return !slices.ContainsFunc(f.layouts[0], func(shard string) bool { return findSource(status, shard).State != workflow.StateCopying })
}

func (f *fixture) resynchronizeRows() {
	f.t.Helper()
	f.submitResynchronization(nil)
	f.waitUntil("every stream has a new generation", func(status *workflow.Status) bool {
		return !slices.ContainsFunc(status.Sources, func(source workflow.SourceStatus) bool { return source.State != workflow.StateStreaming })
	})
}

// runOnBothLayouts calls changeRows before a move, during its copy and in each state of the ranges.
// It compares the rows after the cutover and after an abort.
func (f *fixture) runOnBothLayouts(changeRows func(round int64)) {
	f.t.Helper()
	changeRows(0)
	f.startMove()
	f.setPaused(true)
	f.waitUntil("the streams are open", f.isCopying)
	changeRows(1)
	f.setPaused(false)
	for round, percent := range []int{0, 50, 100} {
		f.runRequest(shardmap.CommandCutover, percent)
		changeRows(int64(round) + 2)
	}
	f.runRequest(shardmap.CommandVerify, 0)
	f.requireLayoutsEqualOracle()
	changeRows(5)
	f.runRequest(shardmap.CommandAbort, 0)
	f.requireLayoutsEqualOracle()
}

func TestWorkflow_MovesRowsWithoutAFullKey(t *testing.T) {
	t.Parallel()
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		f := newFixture(t, formatInvoiceSchema(300)+`
			CREATE TABLE history (customer_id int, tenant_id int, round int, document json, body text, doubled int GENERATED ALWAYS AS (round * 2) STORED);
			ALTER TABLE history ALTER body SET STORAGE EXTERNAL, REPLICA IDENTITY NOTHING;
			INSERT INTO history SELECT n, n % 37, round, '{}', create_body(n) FROM generate_series(0, 9) AS n, generate_series(0, 5) AS round, generate_series(1, 3);
			CREATE TABLE drafts (id int PRIMARY KEY, customer_id int NOT NULL, tenant_id int, total int);
			INSERT INTO drafts SELECT n, n % 10, NULL, 0 FROM generate_series(0, 99) AS n`)
		f.runOnBothLayouts(func(round int64) {
			for customerID := range int64(10) {
				id := 50*round + customerID
				f.write(customerID, id%37, fmt.Sprintf("DELETE FROM invoices WHERE id = %d", id))
				const oneRow = "ctid = (SELECT ctid FROM history WHERE customer_id = %[1]d AND round = %[2]d LIMIT 1)"
				f.write(customerID, customerID, fmt.Sprintf("DELETE FROM history WHERE "+oneRow+"; UPDATE history SET round = -1 WHERE "+oneRow+
					"; UPDATE history SET round = round WHERE customer_id = %[1]d", customerID, round))
				f.writeToOwner(computeID(customerID), nullID,
					fmt.Sprintf(`UPDATE drafts SET total = total + 1 WHERE customer_id = %[1]d AND tenant_id IS NULL;
					DELETE FROM drafts WHERE id = 10 * %[2]d + %[1]d; INSERT INTO drafts VALUES (1000 + 10 * %[2]d + %[1]d, %[1]d, NULL, 0)`,
						customerID, round))
			}
			if round < 3 { // Later, the two keys may have different owners.
				f.writeToOldShards(fmt.Sprintf("UPDATE drafts SET tenant_id = CASE WHEN tenant_id IS NULL THEN id + %d END WHERE id BETWEEN 70 AND 99",
					round))
			}
		})
	})
}

func TestWorkflow_CopiesAKeylessTableAgainAfterARestart(t *testing.T) {
	t.Parallel()
	f := newFixture(t,
		"CREATE TABLE history (customer_id int, tenant_id int); INSERT INTO history SELECT n % 10, n % 7 FROM generate_series(1, 700) AS n")
	f.startMove()
	f.setPaused(true)
	f.waitUntil("the streams are open", f.isCopying)
	f.write(1, 1, "INSERT INTO history VALUES (1, 1)")
	f.write(2, 2, "DELETE FROM history WHERE ctid = (SELECT ctid FROM history WHERE customer_id = 2 AND tenant_id = 2 LIMIT 1)")
	for _, shard := range f.layouts[0] {
		f.restartAgent(shard)
	}
	f.setPaused(false)
	f.runRequest(shardmap.CommandVerify, 0)
	f.requireLayoutsEqualOracle()
}

func TestWorkflow_KeepsACompleteKeylessCopyAfterARestart(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatInvoiceSchema(100)+"CREATE TABLE history AS SELECT customer_id, tenant_id FROM invoices")
	f.startMove()
	f.setPaused(true)
	f.waitUntil("the streams are open", f.isCopying)
	// The constraint stops the copy at the second table.
	slowShard := f.conns[f.layouts[1][0]]
	f.executeSQL(slowShard, "ALTER TABLE invoices ADD CONSTRAINT refused CHECK (false)")
	f.setPaused(false)
	f.waitUntil("both copies of the keyless table are complete", func(*workflow.Status) bool {
		return !slices.ContainsFunc(f.layouts[1], func(shard string) bool {
			return len(f.queryTexts(f.conns[shard],
				"SELECT source FROM pgrekey.copy_progress WHERE table_index = 0 AND blocks @> int8range(0, 1000000)")) < oldShardCount
		})
	})
	f.writeToOldShards("INSERT INTO history SELECT customer_id, tenant_id FROM invoices, generate_series(1, 20)")
	for _, shard := range f.layouts[0] {
		f.restartAgent(shard)
	}
	f.executeSQL(slowShard, "ALTER TABLE invoices DROP CONSTRAINT refused")
	f.runRequest(shardmap.CommandVerify, 0)
	f.requireLayoutsEqualOracle()
	require.EqualValues(t, 1, f.readGeneration(f.layouts[0][0]), "the copy started over")
}

func TestWorkflow_FiresEachTriggerOnce(t *testing.T) {
	t.Parallel()
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		f := newFixture(t, formatInvoiceSchema(300)+`
			ALTER TABLE invoices ADD revision int NOT NULL DEFAULT 0, ADD UNIQUE (id, customer_id, tenant_id);
			CREATE TABLE lines (invoice_id bigint, customer_id bigint, tenant_id bigint, position int, PRIMARY KEY (invoice_id, position),
				FOREIGN KEY (invoice_id, customer_id, tenant_id) REFERENCES invoices (id, customer_id, tenant_id) ON DELETE CASCADE ON UPDATE CASCADE);
			INSERT INTO lines SELECT id, customer_id, tenant_id, position FROM invoices, generate_series(1, 2) AS position;
			CREATE TABLE audit (customer_id bigint, tenant_id bigint, operation text);
			CREATE FUNCTION raise_revision() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.revision := OLD.revision + 1; RETURN NEW; END';
			CREATE FUNCTION add_audit() RETURNS trigger LANGUAGE plpgsql AS
				'BEGIN INSERT INTO audit VALUES (OLD.customer_id, OLD.tenant_id, TG_OP || TG_TABLE_NAME); RETURN NULL; END';
			CREATE TRIGGER revise BEFORE UPDATE ON invoices FOR EACH ROW EXECUTE FUNCTION raise_revision();
			CREATE TRIGGER audit AFTER UPDATE OR DELETE ON invoices FOR EACH ROW EXECUTE FUNCTION add_audit();
			CREATE TRIGGER audit AFTER UPDATE OR DELETE ON lines FOR EACH ROW EXECUTE FUNCTION add_audit()`)
		f.runOnBothLayouts(func(round int64) {
			for id := 30*round + 1; id <= 30*round+30; id++ {
				statement := []string{"UPDATE invoices SET total = total + 1", "UPDATE invoices SET id = -id", "DELETE FROM invoices"}[id%3]
				f.write(id%50, id%37, fmt.Sprintf("%s WHERE id = %d", statement, id))
			}
		})
		require.Len(t, f.queryTexts(f.oracle, "SELECT operation FROM audit"), 6*10*(1+3+3))
	})
}

func TestWorkflow_TriggerCannotWriteAFollowerRow(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatInvoiceSchema(300)+`
		CREATE FUNCTION charge_tenant() RETURNS trigger LANGUAGE plpgsql AS
			'BEGIN UPDATE invoices SET total = total + 1 WHERE tenant_id = NEW.number AND customer_id = NEW.customer_id; RETURN NULL; END'`)
	f.startMove()
	f.runRequest(shardmap.CommandCutover, 50)
	customerID := f.findCustomer(0)
	moved, unmoved := f.findTenant(func(isMoved bool, _ int) bool {
		return isMoved
	}), f.findTenant(func(isMoved bool, _ int) bool { return !isMoved })
	f.write(customerID, moved, fmt.Sprintf("INSERT INTO invoices VALUES (1000, %d, %d)", customerID, moved))
	f.runRequest(shardmap.CommandVerify, 0)
	// Only direct DDL can create such a trigger between cuts.
	_, err := f.conns[f.layouts[0][0]].Exec(t.Context(), fmt.Sprintf(`
		CREATE TRIGGER charge AFTER INSERT ON invoices FOR EACH ROW WHEN (NEW.id < 0) EXECUTE FUNCTION charge_tenant();
		INSERT INTO invoices VALUES (-1, %d, %d, %d)`, customerID, unmoved, moved))
	var refusal *pgconn.PgError
	require.ErrorAs(t, err, &refusal)
	sqlState, _ := fence.DecodeRefusal(refusal.ConstraintName)
	require.Equal(t, fence.CodeNotOwner, sqlState)
	f.requireLayoutsEqualOracle()
}

func TestWorkflow_MovesVirtualColumnsAndTemporalKeys(t *testing.T) {
	t.Parallel()
	if postgrestest.FindInstallation(t).MajorVersion < 18 {
		t.Skip("needs PostgreSQL 18")
	}
	f := newFixture(t,
		formatInvoiceSchema(300)+`ALTER TABLE invoices ADD doubled bigint GENERATED ALWAYS AS (total * 2) VIRTUAL, REPLICA IDENTITY FULL;
		CREATE EXTENSION btree_gist;
		CREATE TABLE prices (customer_id int, tenant_id int NOT NULL, period int4range, PRIMARY KEY (customer_id, period WITHOUT OVERLAPS));
		INSERT INTO prices SELECT n, n % 37, '[0,1)' FROM generate_series(1, 20) AS n`)
	f.writeToOldShards(`ALTER TABLE invoices DROP CONSTRAINT invoices_pkey, ALTER tenant_id DROP NOT NULL,
		ADD tripled bigint GENERATED ALWAYS AS (total * 3) STORED;
		CREATE PUBLICATION feed FOR TABLE invoices`)
	_, err := f.workflow.CreatePlan(t.Context(), preflight.Request{ShardCount: 2, KeyColumns: []string{"tenant_id"}})
	require.ErrorContains(t, err, "has a virtual generated column")
	require.ErrorContains(t, err, `publication "feed" omits a generated column`)
	f.writeToOldShards("DROP PUBLICATION feed; ALTER TABLE invoices ADD PRIMARY KEY (id)")
	f.runOnBothLayouts(func(round int64) {
		for id := 20*round + 1; id <= 20*round+20; id++ {
			f.write(id%50, id%37, fmt.Sprintf("UPDATE invoices SET total = 1 WHERE id = %d; UPDATE invoices SET id = -id WHERE id = %[1]d", id))
			f.write(id-20*round, id-20*round, fmt.Sprintf("UPDATE prices SET period = int4range(0, %d) WHERE customer_id = %d",
				round+2, id-20*round))
		}
	})
}
