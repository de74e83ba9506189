package workflow_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/model/placement"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

func (f *fixture) waitUntilTrue(shard, condition string) {
	f.t.Helper()
	f.waitUntil(condition+" on "+shard, func(*workflow.Status) bool {
		return f.queryTexts(f.conns[shard], "SELECT coalesce(("+condition+"), false)::text")[0] == "true"
	})
}

// requireSlotAdvances writes WAL without changes, and waits until the slot of shard has confirmed all that precedes it.
func (f *fixture) requireSlotAdvances(shard string) {
	f.t.Helper()
	position := f.queryTexts(f.conns[shard], "SELECT pg_current_wal_lsn()::text")[0]
	f.executeSQL(f.conns[shard], "SELECT pg_logical_emit_message(true, 'padding', repeat('x', 1 << 20))")
	f.waitUntilTrue(shard, "SELECT confirmed_flush_lsn >= '"+position+"' FROM pg_replication_slots")
}

// waitUntilFollowerIsCurrent compares the invoices on shard with the oracle's rows whose column has a value of that shard.
func (f *fixture) waitUntilFollowerIsCurrent(layout *shardmap.Layout, shard, column string) {
	f.t.Helper()
	var values []string
	for value := range int64(50) {
		if layout.Shards[layout.FindShardIndex(computeID(value).First)] == shard {
			values = append(values, fmt.Sprint(value))
		}
	}
	const query = "SELECT sum(hashtext(invoices::text))::text FROM invoices"
	expected := f.queryTexts(f.oracle, fmt.Sprintf("%s WHERE %s IN (%s)", query, column, strings.Join(values, ", ")))[0]
	f.waitUntilTrue(shard, "("+query+") = '"+expected+"'")
}

func (f *fixture) requireNoRecopy() {
	f.t.Helper()
	f.runRequest(shardmap.CommandVerify, 0)
	f.requireLayoutsEqualOracle()
	for _, shard := range slices.Concat(f.layouts[:]...) {
		require.EqualValues(f.t, 1, f.readGeneration(shard), "generation of %s", shard)
		f.waitUntilTrue(shard, "NOT EXISTS (SELECT FROM pgrekey.spool)")
	}
}

func TestWorkflow_ContinuesWithoutADestination(t *testing.T) {
	t.Parallel()
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		const rowCount = 4000
		f, random := newFixture(t, formatInvoiceSchema(rowCount)), rand.New(rand.NewPCG(7, 0))
		writeRows := func() {
			for range 150 {
				f.writeRandomRow(random, rowCount)
			}
		}
		f.startMove()
		f.setPaused(true)
		f.waitUntil("the streams are open", f.isCopying)
		// A destination is absent during the copy, and a source restarts meanwhile.
		source, absent, present := f.layouts[0][0], f.layouts[1][0], f.layouts[1][1]
		f.stopAgent[absent]()
		writeRows()
		f.requireSlotAdvances(source)
		f.restartAgent(source)
		f.setPaused(false)
		writeRows()
		f.waitUntilFollowerIsCurrent(f.getMap().Move.Target, present, "tenant_id")
		f.requireSlotAdvances(source)
		f.waitUntil("the status has the spool and its cause", func(status *workflow.Status) bool {
			return findSource(status, source).SpooledBytes > 0 && strings.Contains(findSource(status, source).DivergenceReason, absent)
		})
		f.startAgent(absent)
		f.runRequest(shardmap.CommandCutover, 100)

		source, absent, present = f.layouts[1][0], f.layouts[0][0], f.layouts[0][1]
		f.stopAgent[absent]()
		writeRows()
		f.requireSlotAdvances(source)
		f.restartAgent(source)
		writeRows()
		f.waitUntilFollowerIsCurrent(f.getMap().Current, present, "customer_id")
		f.startAgent(absent)
		writeRows()
		f.requireNoRecopy()

		// A spool that has lost a segment is a gap.
		f.stopAgent[absent]()
		writeRows()
		f.requireSlotAdvances(source)
		f.executeSQL(f.conns[source], "DELETE FROM pgrekey.spool")
		writeRows()
		f.startAgent(absent)
		f.waitUntil("the source is copied again", func(status *workflow.Status) bool { return findSource(status, source).Generation == 2 })
		f.runRequest(shardmap.CommandVerify, 0)
		f.requireLayoutsEqualOracle()
	})
}

func findTenantOutside(layout *shardmap.Layout, shard string) (tenantID int64) {
	for layout.Shards[layout.FindShardIndex(computeID(tenantID).First)] == shard {
		tenantID++
	}
	return tenantID
}

// The destination is blocked for longer than the backfill's stall timeout, and for more rows than its share of the memory.
func TestWorkflow_ReadsASourceOnceDespiteAStalledDestination(t *testing.T) {
	t.Parallel()
	const rowCount, bodyBytes = 3000, 100_000
	f := newFixture(t, formatInvoiceSchema(0))
	probe, err := placement.CreateUniformLayout(2, newShardCount, []string{"tenant_id"}, f.getMap().Tables)
	require.NoError(t, err)
	otherTenantID := findTenantOutside(probe, probe.Shards[probe.FindShardIndex(computeID(hotTenantID).First)])
	f.writeHotRows(fmt.Sprintf(`INSERT INTO invoices SELECT id, :customer, CASE WHEN id %% 2 = 0 THEN :tenant ELSE %d END, id, 0, repeat('x', %d)
		FROM generate_series(1, %d) AS id`, otherTenantID, bodyBytes, rowCount))
	f.setThrottle(shardmap.Throttle{MinRate: 1000, MaxRate: 1000})
	f.startMove()
	f.setPaused(true)
	f.waitUntil("the streams are open", f.isCopying)
	source, blocked := f.layouts[0][0], f.findHotDestination()
	f.executeSQL(f.conns[blocked], "BEGIN; LOCK TABLE invoices IN SHARE MODE")
	f.setThrottle(shardmap.Throttle{MinRate: 10e6, MaxRate: 10e6})
	f.setPaused(false)
	f.waitUntil("the status names the destination", func(status *workflow.Status) bool { return status.Backfill.SlowShards[blocked] == blocked })
	f.executeSQL(f.conns[blocked], "COMMIT")
	f.setThrottle(shardmap.Throttle{MinRate: 1e9, MaxRate: 1e9})
	f.waitUntilStreaming()
	require.InEpsilon(t, rowCount*bodyBytes, findSource(f.getStatus(), source).ReadBytes, 0.01)
	f.requireNoRecopy()
}

// The blocked destination has more rows and changes than the memory of the backfill and of the tail.
func TestWorkflow_ContinuesBesideABlockedDestination(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatInvoiceSchema(0)+
		"CREATE TABLE history AS SELECT n AS customer_id, n AS tenant_id FROM generate_series(1, 99) n")
	f.writeHotRows("INSERT INTO invoices SELECT -id, :customer, :tenant, -id, 0, repeat('x', 100000) FROM generate_series(1, 1200) AS id")
	source := f.layouts[0][0]
	f.startMove()
	f.setPaused(true)
	f.waitUntil("the streams are open", f.isCopying)
	target, blocked := f.getMap().Move.Target, f.findHotDestination()
	otherTenantID := findTenantOutside(target, blocked)
	other := target.Shards[target.FindShardIndex(computeID(otherTenantID).First)]
	f.executeSQL(f.conns[blocked], "BEGIN; LOCK TABLE invoices, pgrekey.inbox IN SHARE MODE")
	f.setPaused(false)
	f.writeHotRows("UPDATE invoices SET body = repeat('y', 100000)")
	f.write(f.findCustomer(0), otherTenantID, fmt.Sprintf("INSERT INTO invoices VALUES (1, %d, %d)", f.findCustomer(0), otherTenantID))
	f.waitUntilFollowerIsCurrent(target, other, "tenant_id")
	f.requireSlotAdvances(source)
	f.executeSQL(f.conns[blocked], "COMMIT")
	f.requireNoRecopy()
}

func TestWorkflow_NamesWhatHoldsASlot(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatInvoiceSchema(100))
	source := f.layouts[0][0]
	writer := connectAsApplication(t, f.servers[source])
	process := fmt.Sprintf("of process %d ", writer.PgConn().PID())
	f.executeSQL(writer, "ALTER SYSTEM SET max_slot_wal_keep_size = '128MB'")
	f.executeSQL(writer, "ALTER SYSTEM SET wal_keep_size = 0")
	f.executeSQL(writer, "SELECT pg_reload_conf()")
	f.executeSQL(writer, "BEGIN; SELECT pg_current_xact_id(); PREPARE TRANSACTION 'batch'")
	f.startMove()
	f.waitUntil("the status names the transaction", func(status *workflow.Status) bool {
		return strings.Contains(status.BlockedReason, "its new slot waits for the end of prepared transaction 'batch'")
	})
	f.executeSQL(writer, "COMMIT PREPARED 'batch'")
	f.waitUntilStreaming()

	waitForWarning := func(cause string) {
		f.executeSQL(f.conns[source], "SELECT pg_logical_emit_message(true, 'padding', repeat('x', 1 << 20)) FROM generate_series(1, 48)")
		f.waitUntil("the status warns that "+cause, func(status *workflow.Status) bool {
			return strings.Contains(findSource(status, source).RetentionWarning, cause)
		})
	}
	insert := fmt.Sprintf("INSERT INTO invoices VALUES (-1, %d, %d)", f.findCustomer(0), hotTenantID)
	f.executeSQL(writer, "BEGIN; "+insert)
	waitForWarning(process)
	f.writeHotRows("INSERT INTO invoices VALUES (-2, :customer, :tenant)")
	f.waitUntilFollowerIsCurrent(f.getMap().Move.Target, f.findHotDestination(), "tenant_id")
	f.stopAgent[source]()
	f.executeSQL(writer, "COMMIT")
	f.executeSQL(f.oracle, insert)
	waitForWarning("its reader is not running")
	f.startAgent(source)
	f.requireNoRecopy()
}
