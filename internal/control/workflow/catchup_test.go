package workflow_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/model/lookupindex"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
)

func (f *fixture) countLogMessages(shard, text string) int {
	content, err := os.ReadFile(filepath.Join(f.servers[shard].Instance.Directory, postgres.LogFileName))
	require.NoError(f.t, err)
	return strings.Count(string(content), text)
}

func (f *fixture) startPausedMove() {
	f.startMove()
	f.setPaused(true)
	f.waitUntil("the streams are open", f.isCopying)
}

func TestWorkflow_FetchesMissingRowsWithoutHoldingOtherStreams(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatInvoiceSchema(10)+"CREATE TABLE history (customer_id bigint NOT NULL, tenant_id bigint NOT NULL)")
	f.writeHotRows("INSERT INTO invoices SELECT -id, :customer, :tenant, -id, 0, create_body(id) FROM generate_series(1, 600) AS id")
	f.startMove()
	f.waitUntilStreaming()
	source, destination, second := f.layouts[0][0], f.findHotDestination(), f.findCustomer(1)
	conn, locker := f.conns[destination], connectAsApplication(t, f.servers[source])
	const sessionQuery = "SELECT pid::text FROM pg_stat_activity WHERE application_name = 'pgrekey_tail'"
	tailSession := f.queryTexts(conn, sessionQuery)

	// The destination lacks half of the updated rows, and the source cannot read them.
	f.executeSQL(conn, "BEGIN; SET LOCAL session_replication_role = replica; DELETE FROM invoices WHERE id < -300")
	f.writeHotRows("INSERT INTO history VALUES (:customer, :tenant); UPDATE invoices SET total = 1 WHERE id < 0")
	f.executeSQL(locker, "BEGIN; LOCK invoices")
	f.executeSQL(conn, "COMMIT")
	f.waitUntil("the status names the source", func(status *workflow.Status) bool {
		return strings.Contains(status.BlockedReason, "shard "+source+" has not returned the rows")
	})
	f.write(second, hotTenantID, fmt.Sprintf("INSERT INTO invoices VALUES (100, %d, %d)", second, hotTenantID))
	f.waitForRowCount(conn, "SELECT id::text FROM invoices WHERE id = 100", 1)
	require.Equal(t, tailSession, f.queryTexts(conn, sessionQuery), "the applier restarted")

	f.restartAgent(destination)
	f.executeSQL(locker, "ROLLBACK")
	f.runRequest(shardmap.CommandVerify, 0)
	f.requireLayoutsEqualOracle()
}

func TestWorkflow_BuildsEachIndexOnceAndInParallel(t *testing.T) {
	t.Parallel()
	const rowCount = 4000
	f := newFixture(t, formatInvoiceSchema(rowCount)+`
		CREATE FUNCTION wait_for_lock(value bigint) RETURNS bigint IMMUTABLE LANGUAGE plpgsql AS
			'BEGIN RETURN value; END';
		CREATE INDEX ON invoices (wait_for_lock(number)); CREATE INDEX ON invoices (wait_for_lock(total));
		GRANT CREATE ON SCHEMA public TO app; ALTER TABLE invoices OWNER TO app`)
	f.setThrottle(shardmap.Throttle{MinRate: 4e6, MaxRate: 4e6})
	f.startPausedMove()
	conn := f.conns[f.layouts[1][0]]
	const redefinition = "CREATE OR REPLACE FUNCTION wait_for_lock(value bigint) RETURNS bigint IMMUTABLE LANGUAGE plpgsql AS "
	f.executeSQL(conn, redefinition+"'BEGIN PERFORM pg_advisory_xact_lock_shared(1); RETURN value; END'; SELECT pg_advisory_lock(1)")
	// The free space at the end of the table attracts the new versions of rows that are already copied.
	f.writeToOldShards(fmt.Sprintf("DELETE FROM invoices WHERE id BETWEEN %d AND %d", rowCount-800, rowCount-10))
	f.writeToOldShards("VACUUM invoices")
	f.setPaused(false)
	f.waitUntil("the copy has begun", func(status *workflow.Status) bool { return status.CopiedBytes > 0 })
	f.writeToOldShards("UPDATE invoices SET total = 1 WHERE id < 300")

	f.waitForRowCount(conn, "SELECT pid::text FROM pg_stat_activity WHERE application_name = 'pgrekey_ddl' AND wait_event = 'advisory'", 2)
	f.executeSQL(conn, redefinition+"'BEGIN RETURN value; END'")
	f.executeSQL(conn, "SELECT pg_advisory_unlock(1)")
	f.runRequest(shardmap.CommandVerify, 0)
	f.requireLayoutsEqualOracle()
	for _, shard := range f.layouts[1] {
		require.Zero(t, f.countLogMessages(shard, "could not create unique index"), shard)
	}
}

func TestWorkflow_WaitsForAViolatingRowWithoutRepeatingTheValidation(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE TABLE accounts (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id));
		CREATE TABLE orders (id bigint PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL, total int,
			FOREIGN KEY (customer_id, tenant_id) REFERENCES accounts) PARTITION BY HASH (id);
		CREATE TABLE all_orders PARTITION OF orders FOR VALUES WITH (MODULUS 1, REMAINDER 0)`)
	f.writeHotRows("SET LOCAL session_replication_role = replica; INSERT INTO orders VALUES (1, :customer, :tenant, 0)")
	f.startMove()
	f.waitUntil("the status names the constraint", func(status *workflow.Status) bool {
		return strings.Contains(status.BlockedReason, "violates foreign key constraint")
	})
	startTime := time.Now()
	for ; time.Since(startTime) < 3*time.Second; time.Sleep(100 * time.Millisecond) {
		f.writeHotRows("UPDATE orders SET total = total + 1")
	}
	// The scheduled validations are at 0, 1, 5 and 21 s.
	require.LessOrEqual(t, f.countLogMessages(f.findHotDestination(), "violates foreign key constraint"), 3)
	f.writeHotRows("INSERT INTO accounts VALUES (:customer, :tenant)")
	f.runRequest(shardmap.CommandVerify, 0)
}

func TestLookup_AgentsExchangeTheEntriesOfAnInterruptedScan(t *testing.T) {
	t.Parallel()
	const rowCount, customerCount = 4500, 50
	// Each row has a block, so a shard has several chunks.
	f := newFixture(t, fmt.Sprintf(`
		CREATE TABLE orders (id bigint PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL, body text) WITH (fillfactor = 10);
		INSERT INTO orders SELECT id, id %% %d, id %% %[1]d, repeat('x', 500) FROM generate_series(1, %d) AS id`, customerCount, rowCount))
	_, err := f.workflow.StartMove(t.Context(), f.getMap().Epoch, preflight.Request{
		ShardCount: newShardCount, KeyColumns: []string{"tenant_id"}, AssumeUnique: []string{preflight.AssumeAll},
		Lookups: lookupindex.Request{Columns: []string{"id"}},
	})
	require.NoError(t, err)
	f.setPaused(true)
	f.waitUntil("the streams are open", f.isCopying)
	conn := f.conns[f.layouts[1][0]]
	f.executeSQL(conn, "BEGIN; LOCK pgrekey.lookup_entry")
	f.setPaused(false)
	f.waitForRowCount(conn, "SELECT DISTINCT mode FROM pg_locks WHERE relation = 'pgrekey.lookup_entry'::regclass AND NOT granted", 1)
	for _, shard := range f.layouts[1] {
		f.restartAgent(shard)
	}
	f.executeSQL(conn, "COMMIT")
	f.waitUntilStreaming()
	countRows := func(table string) (total int) {
		for _, shard := range f.layouts[1] {
			total += len(f.queryTexts(f.conns[shard], "SELECT value_hash::text FROM pgrekey."+table))
		}
		return total
	}
	require.Equal(t, rowCount+customerCount, countRows("lookup_entry"))

	// No cut flushes the queue.
	f.write(1, 1, "INSERT INTO orders VALUES (0, 1, 1)")
	f.waitUntil("the entry has reached its index shard", func(*workflow.Status) bool {
		return countRows("lookup_entry") == rowCount+customerCount+1 && countRows("lookup_queue") == 0
	})
}
