package workflow_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

const purgingSourcesQuery = "SELECT source FROM pgrekey.stream WHERE is_purging"

func TestWorkflow_DeletesAnEarlierCopyBesideTheStreams(t *testing.T) {
	t.Parallel()
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		const rowCount = 3000
		f := newFixture(t, formatInvoiceSchema(rowCount)+"CREATE TABLE history AS SELECT customer_id, tenant_id FROM invoices")
		first, second := f.findCustomer(0), f.findCustomer(1)
		f.writeHotRows("INSERT INTO invoices VALUES (-1, :customer, :tenant, 5001), (-2, :customer, :tenant, 5002)")
		f.write(second, hotTenantID, fmt.Sprintf("INSERT INTO invoices VALUES (-3, %d, %d, 5003)", second, hotTenantID))
		f.startMove()
		f.waitUntilStreaming()
		destination := f.findHotDestination()
		conn, locker := f.conns[destination], connectAsApplication(t, f.servers[destination])

		// The row lock stands in for the scan of a large table.
		f.executeSQL(locker, "BEGIN; SELECT FROM invoices WHERE id = -1 FOR UPDATE")
		f.submitResynchronization(f.layouts[0][:1])
		f.waitForRowCount(conn, purgingSourcesQuery, 1)
		f.executeSQL(conn, fmt.Sprintf("INSERT INTO pgrekey.parked_1 VALUES (-4, %d, %d, 5004, 0)", first, hotTenantID))
		f.write(second, hotTenantID, "UPDATE invoices SET total = 1 WHERE id = -3")
		f.waitForRowCount(conn, "SELECT id::text FROM invoices WHERE id = -3 AND total = 1", 1)
		f.writeHotRows("DELETE FROM invoices WHERE id = -2")
		f.waitForRowCount(conn, "SELECT DISTINCT source FROM pgrekey.inbox", 1)

		// A further generation discards that change. The restarted applier retries the parked rows, but not the stale one.
		f.writeHotRows("INSERT INTO history VALUES (:customer, :tenant)")
		f.waitForRowCount(conn, "SELECT 'stored' FROM pgrekey.inbox HAVING sum(change_count) = 2", 1)
		f.restartAgent(destination)
		f.submitResynchronization(f.layouts[0][:1])
		f.waitForRowCount(conn, purgingSourcesQuery+" AND generation > 2", 1)
		require.Empty(t, f.queryTexts(conn, "SELECT id::text FROM invoices WHERE id = -4"))
		f.submitResynchronization(f.layouts[0][1:])
		f.waitForRowCount(conn, purgingSourcesQuery, 2)
		f.executeSQL(locker, "CLUSTER invoices USING invoices_tenant_id_number_key; ALTER TABLE invoices SET WITHOUT CLUSTER; COMMIT")

		f.submitRequest(shardmap.CommandVerify, 0)
		f.writeUntil("the verification is done", rand.New(rand.NewPCG(7, 0)), rowCount, isRequestDone)
		require.Empty(t, f.waitForRequest())
		f.runRequest(shardmap.CommandVerify, 0)
		f.requireLayoutsEqualOracle()
	})
}

func TestWorkflow_ResyncRepairsReferenceRowsAndUnparksInBatches(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `
		CREATE TABLE seats (id bigint PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL, UNIQUE (tenant_id, id) DEFERRABLE);
		INSERT INTO seats SELECT id, id % 50, id % 37 FROM generate_series(1, 15000) AS id;
		CREATE TABLE reference_plans (id int PRIMARY KEY, name text UNIQUE, query tsquery);
		INSERT INTO reference_plans SELECT id, 'plan ' || id, 'a & b' FROM generate_series(1, 1000) AS id;
		CREATE TABLE reference_tags AS SELECT id % 3 AS tag FROM generate_series(1, 9) AS id`)
	f.startMove()
	f.waitUntilStreaming()
	leader := f.conns[f.layouts[0][0]]
	f.executeSQL(leader, "SET LOCAL session_replication_role = replica; INSERT INTO reference_tags VALUES (7)")
	require.ErrorContains(t, f.workflow.ResynchronizeRows(t.Context(), f.getMap().Epoch, workflow.ResyncRequest{}),
		"differ from those of all other shards")
	f.executeSQL(leader, "SET LOCAL session_replication_role = replica; DELETE FROM reference_tags WHERE tag = 7")
	for _, shard := range []string{f.layouts[0][1], f.layouts[1][2]} {
		f.executeSQL(f.conns[shard], `SET LOCAL session_replication_role = replica;
			DELETE FROM reference_plans WHERE id = 1; INSERT INTO reference_plans VALUES (-1, 'plan 1');
			UPDATE reference_plans SET query = 'c' WHERE id % 2 = 0;
			DELETE FROM reference_tags WHERE tag = 0; INSERT INTO reference_tags VALUES (1)`)
	}
	f.submitRequest(shardmap.CommandVerify, 0)
	require.Contains(t, f.waitForRequest(), "reference_plans")

	f.submitResynchronization(nil)
	for _, shard := range f.layouts[1] {
		f.waitForRowCount(f.conns[shard], "SELECT source FROM pgrekey.stream WHERE generation = 2", oldShardCount)
	}
	f.runRequest(shardmap.CommandCutover, 100)
	f.requireLayoutsEqualOracle()
	for _, shard := range f.layouts[1] { // Every row of a table with a deferrable constraint has been parked.
		require.Empty(t, f.queryTexts(f.conns[shard], "SELECT count(*)::text FROM seats GROUP BY xmin::text HAVING count(*) > 1024"))
	}
}
