package workflow_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

func TestProbe_AcceptsNoRowsAfterAnUpdateOfTheReferencedRow(t *testing.T) {
	t.Parallel()
	f := &probeFixture{migrationFixture: startOldKeyMove(t, oldKeySchemaSQL)}
	f.client, f.otherClient = f.connectRouter(f.startRouter(f.store.view)), f.connectRouter(f.startRouter(f.store.view))
	f.runRequest(shardmap.CommandCutover, 100)
	layout := f.getMap().Move.Target
	var tenantIDs [2]int64
	for shardIndex := range tenantIDs {
		tenantIDs[shardIndex] = f.findTenant(layout, func(rangeIndex int) bool { return layout.RangeShards[rangeIndex] == shardIndex })
	}
	resetCallCount := (&lookupFixture{migrationFixture: *f.migrationFixture}).countCalls()
	const (
		lockSQL   = "UPDATE orders SET version = version + 1 WHERE id = -%[1]d AND customer_id = %[1]d"
		insertSQL = "INSERT INTO lines (order_id, customer_id, tenant_id) VALUES (-%[1]d, %[2]d, %[3]d)"
	)
	// Each customer has one order, on the shard that the cache of client's router names.
	lastCustomerID := int64(2000)
	createCustomer := func() int64 {
		lastCustomerID++
		f.executeSQL(f.otherClient, fmt.Sprintf("INSERT INTO orders VALUES (-%[1]d, %[1]d, %d)", lastCustomerID, tenantIDs[0]))
		f.executeSQL(f.client, fmt.Sprintf(lockSQL, lastCustomerID))
		return lastCustomerID
	}
	requireDeletedCount := func(expectedCount int, orderID, customerID int64, reason string) {
		sql := fmt.Sprintf("DELETE FROM lines WHERE order_id = -%d AND customer_id = %d RETURNING ''::text", orderID, customerID)
		require.Len(t, f.queryTexts(f.client, sql), expectedCount, reason)
		f.executeSQL(f.client, "COMMIT")
	}

	id := createCustomer()
	resetCallCount()
	f.executeSQL(f.client, fmt.Sprintf("BEGIN;"+lockSQL, id))
	requireDeletedCount(0, id, id, "the order has no lines")
	require.Zero(t, resetCallCount(), "the lock of the order proves that")

	id = createCustomer()
	f.executeSQL(f.otherClient, fmt.Sprintf("INSERT INTO orders VALUES (-3000, %[2]d, %[3]d);"+insertSQL, 3000, id, tenantIDs[1]))
	f.executeSQL(f.client, fmt.Sprintf("BEGIN;"+lockSQL, id))
	requireDeletedCount(1, 3000, id, "the lock of another order proves nothing")

	id = createCustomer()
	f.executeSQL(f.otherClient, fmt.Sprintf(insertSQL, id, id, tenantIDs[0]))
	f.executeSQL(f.client, fmt.Sprintf("BEGIN; INSERT INTO orders (customer_id, tenant_id) VALUES (500, %[2]d); SAVEPOINT s;"+lockSQL+
		"; ROLLBACK TO s", id, tenantIDs[0]))
	f.moveOrder(-id, tenantIDs[1])
	requireDeletedCount(1, id, id, "a rollback has released the lock")

	id = createCustomer()
	f.executeSQL(f.otherClient, fmt.Sprintf(insertSQL, id, id, tenantIDs[0]))
	f.executeSQL(f.client, fmt.Sprintf("BEGIN;"+lockSQL+"; UPDATE orders SET tenant_id = %d WHERE id = -%[1]d", id, tenantIDs[1]))
	requireDeletedCount(1, id, id, "the transaction has moved the order")
}

func TestProbe_IsPlannedBeforeTheCut(t *testing.T) {
	t.Parallel()
	f := startOldKeyMove(t, oldKeySchemaSQL)
	f.client = f.connectRouter(f.startRouter(f.store.view))
	const updateSQL = "UPDATE orders SET version = version + 1 WHERE id = $1 AND customer_id = $2"
	runUpdate := func() {
		_, err := f.client.Exec(t.Context(), updateSQL, -1, 1)
		assert.NoError(t, err)
	}
	for _, shard := range f.getMap().Move.Target.Shards {
		require.Eventually(t, func() bool {
			runUpdate() // The router drops the sample of a rare statement.
			return len(f.queryTexts(f.conns[shard], "SELECT '' FROM pg_stat_activity WHERE query = 'ROLLBACK' AND state = 'idle'")) >= 3
		}, waitTimeout, pollInterval)
	}
	f.runRequest(shardmap.CommandCutover, 100)
	f.executeSQL(f.client, "BEGIN")
	runUpdate()
	require.Equal(t, []string{"7"}, f.queryTexts(f.client,
		"SELECT (generic_plans + custom_plans)::text FROM pg_prepared_statements WHERE statement LIKE 'UPDATE orders%'"),
		"the only prepared form is the one that has run, after six Binds of the warm-up")
}
