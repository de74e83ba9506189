package workflow_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/datapath/conflict"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

func (f *fixture) findRange(tenantID int64) int {
	return f.getMap().Move.Target.FindRange(computeID(tenantID).First)
}

// findTenant returns a tenant from 100 up for which isMatch is true.
func (f *fixture) findTenant(isMatch func(isMoved bool, shardIndex int) bool) int64 {
	for tenantID, move := int64(100), f.getMap().Move; ; tenantID++ {
		if rangeIndex := f.findRange(tenantID); isMatch(move.Moved.Contains(rangeIndex), move.Target.RangeShards[rangeIndex]) {
			return tenantID
		}
	}
}

func (f *fixture) waitUntilConflictsBlock(layoutName string) {
	f.t.Helper()
	f.waitUntil("the conflicts are reported", func(status *workflow.Status) bool {
		return strings.Contains(status.BlockedReason, "violate a unique index on the "+layoutName)
	})
}

func (f *fixture) listConflicts() []conflict.Conflict {
	f.t.Helper()
	conflicts, err := f.workflow.ListConflicts(f.t.Context())
	require.NoError(f.t, err)
	return conflicts
}

// deleteDuplicates resolves each conflict by deleting its row with the label "duplicate".
func (f *fixture) deleteDuplicates(conflicts []conflict.Conflict, expectedOwner string) {
	f.t.Helper()
	for _, pair := range conflicts {
		index := slices.IndexFunc(pair.Rows[:], func(row conflict.Row) bool { return strings.Contains(string(row.Values), `"duplicate"`) })
		require.Contains(f.t, string(pair.Rows[1-index].Values), `"original"`)
		require.Equal(f.t, expectedOwner, pair.Rows[index].Owner)
		_, err := f.workflow.ResolveConflict(f.t.Context(), pair.Rows[index].ID)
		require.NoError(f.t, err)
	}
	require.Empty(f.t, f.listConflicts())
}

func TestWorkflow_RealDuplicatesBlockOnlyTheirRanges(t *testing.T) {
	t.Parallel()
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		const columns = "customer_id int NOT NULL, tenant_id int NOT NULL, code citext, label text"
		f := newFixture(t, formatInvoiceSchema(300)+`CREATE EXTENSION citext; CREATE EXTENSION btree_gist;
			CREATE TABLE plain (`+columns+`, PRIMARY KEY (customer_id, tenant_id), UNIQUE (tenant_id, code));
			CREATE TABLE children (`+columns+
			`, PRIMARY KEY (customer_id, tenant_id), FOREIGN KEY (customer_id, tenant_id) REFERENCES plain ON DELETE CASCADE);
			CREATE TABLE deferred (`+columns+`, PRIMARY KEY (customer_id, tenant_id), UNIQUE (tenant_id, code) DEFERRABLE);
			CREATE TABLE excluded (`+columns+
			`, period int4range DEFAULT '[1,2)', PRIMARY KEY (customer_id, tenant_id), EXCLUDE USING gist (tenant_id WITH =, period WITH &&));
			CREATE RULE announce AS ON UPDATE TO excluded DO ALSO NOTIFY changed;
			CREATE TABLE keyless (`+columns+`, folded text GENERATED ALWAYS AS (lower(code)) STORED, UNIQUE (tenant_id, folded))`)
		f.assumeColocated = []string{"announce"}
		first, second := f.findCustomer(0), f.findCustomer(1)
		insertDuplicates := func(tenantID int64) {
			for _, table := range []string{"plain", "children", "deferred", "excluded", "keyless"} {
				f.write(first, tenantID, fmt.Sprintf("INSERT INTO %s VALUES (%d, %d, 'abc', 'original')", table, first, tenantID))
				f.executeSQL(f.conns[f.layouts[0][1]], fmt.Sprintf("INSERT INTO %s VALUES (%d, %d, 'ABC', 'duplicate')", table, second, tenantID))
			}
		}
		insertDuplicates(7)
		f.startMove()
		f.waitUntilStreaming()
		insertDuplicates(8)
		f.runRequest(shardmap.CommandVerify, 0)

		f.submitRequest(shardmap.CommandCutover, 100)
		f.waitUntilConflictsBlock("new")
		move := f.getMap().Move
		rangeCount := move.Target.CountRanges()
		require.Equal(t, shardmap.NewRangeSet(rangeCount, f.findRange(7), f.findRange(8)),
			shardmap.NewRangeSet(rangeCount, move.Target.ListAllRanges()...).Subtract(move.Moved))
		conflicts := f.listConflicts()
		require.Len(t, conflicts, 8)
		_, err := f.workflow.ResolveConflict(t.Context(), "unknown")
		require.Error(t, err)
		f.deleteDuplicates(conflicts, f.layouts[0][1])
		require.Empty(t, f.waitForRequest())
		f.requireLayoutsEqualOracle()
	})
}

const couponSchema = `CREATE EXTENSION citext;
	CREATE TABLE coupons (id int PRIMARY KEY, customer_id int NOT NULL, tenant_id int NOT NULL, code citext, label text, UNIQUE (customer_id, code));`

func TestWorkflow_ReverseConflictStopsForwardCuts(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatInvoiceSchema(300)+couponSchema)
	f.startMove()
	f.runRequest(shardmap.CommandCutover, 50)
	moved := f.findTenant(func(isMoved bool, shardIndex int) bool { return isMoved && shardIndex == 0 })
	unmoved := f.findTenant(func(isMoved bool, shardIndex int) bool { return !isMoved && shardIndex != 0 })
	f.write(1, unmoved, fmt.Sprintf("INSERT INTO coupons VALUES (1, 1, %d, 'abc', 'original')", unmoved))
	f.executeSQL(f.conns[f.layouts[1][0]], fmt.Sprintf("INSERT INTO coupons VALUES (2, 1, %d, 'abc', 'duplicate')", moved))
	conflicts, movedRangeCount := f.listConflicts(), f.getStatus().MovedRangeCount
	require.Len(t, conflicts, 1)

	f.submitRequest(shardmap.CommandCutover, 100)
	f.waitUntilConflictsBlock("old")
	require.Equal(t, movedRangeCount, f.getStatus().MovedRangeCount)
	f.submitRequest(shardmap.CommandRollback, 0)
	f.waitUntilConflictsBlock("old")
	require.Equal(t, []int{f.findRange(moved)}, f.getMap().Move.Moved.ListRanges())
	_, err := f.workflow.ResolveConflict(t.Context(), conflicts[0].Rows[0].ID)
	require.NoError(t, err)
	require.Empty(t, f.waitForRequest())
	f.requireLayoutsEqualOracle()
}

func TestWorkflow_LaggingFollowerRowIsNotAConflict(t *testing.T) {
	t.Parallel()
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		f := &migrationFixture{fixture: newFixture(t, formatInvoiceSchema(300)+couponSchema+"; GRANT ALL ON coupons TO app")}
		f.client = f.connectRouter(f.startRouter(f.store.view))
		f.startMove()
		f.runRequest(shardmap.CommandCutover, 50)
		customerID := f.findCustomer(0)
		moved := f.findTenant(func(isMoved bool, shardIndex int) bool { return isMoved && shardIndex == 1 })
		unmoved := f.findTenant(func(isMoved bool, shardIndex int) bool { return !isMoved && shardIndex == 1 })
		formatInsert := func(id int, tenantID int64, code string) string {
			return fmt.Sprintf("INSERT INTO coupons VALUES (%d, %d, %d, '%s')", id, customerID, tenantID, code)
		}
		for id, direction := range []struct{ writerTenant, ownerTenant int64 }{{unmoved, moved}, {moved, unmoved}} {
			code := fmt.Sprint("code", id)
			f.run(formatInsert(id, direction.ownerTenant, code), formatInsert(20+id, direction.ownerTenant, "renamed"+code))
			f.runRequest(shardmap.CommandVerify, 0)
			insert := formatInsert(10+id, direction.writerTenant, strings.ToUpper(code))
			f.runWithoutAgents(func() {
				_, err := f.client.Exec(t.Context(), insert)
				require.Equal(t, "23505", postgres.GetSQLState(err), "a follower row that exists is a violation")
				for _, statement := range []string{
					insert + " ON CONFLICT DO NOTHING", fmt.Sprintf("DELETE FROM coupons WHERE id = %d", id), insert + " ON CONFLICT DO NOTHING",
					fmt.Sprintf("UPDATE coupons SET code = 'new' || code WHERE id = %d", 20+id),
					"BEGIN ISOLATION LEVEL REPEATABLE READ", formatInsert(30+id, direction.writerTenant, "renamed"+code), "COMMIT",
				} {
					f.requireSameOutcome(statement)
				}
			})
		}
		f.runRequest(shardmap.CommandCutover, 100)
		f.runRequest(shardmap.CommandVerify, 0)
		f.requireLayoutsEqualOracle()
	})
}

func TestWorkflow_ChangesEveryParkedCopyOfARow(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE TABLE coupons (customer_id int, tenant_id int, code int,
		PRIMARY KEY (customer_id, tenant_id), UNIQUE (tenant_id, code))`)
	f.startMove()
	f.waitUntilStreaming()
	for shardIndex, shard := range f.layouts[0][:2] {
		f.executeSQL(f.conns[shard], fmt.Sprintf("INSERT INTO coupons VALUES (%d, 7, -1), (%[1]d, 8, -1)", f.findCustomer(shardIndex)))
	}
	require.Len(t, f.listConflicts(), 2)
	// A resumed backfill can deliver a row twice, and the parked table has no unique index.
	f.corruptLayout(1, "INSERT INTO pgrekey.parked_0 TABLE pgrekey.parked_0")
	f.writeToOldShards("UPDATE coupons SET code = customer_id WHERE tenant_id = 7; DELETE FROM coupons WHERE tenant_id = 8")
	f.runRequest(shardmap.CommandVerify, 0)
}
