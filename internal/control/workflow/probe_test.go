package workflow_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/lookupindex"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// A DELETE of an order only increments the versions of its lines.
const probeSchemaSQL = oldKeySchemaSQL + `;
	CREATE FUNCTION count_delete() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		UPDATE lines SET version = version + 1 WHERE order_id = OLD.id AND customer_id = OLD.customer_id AND tenant_id = OLD.tenant_id;
		RETURN NULL; END $$;
	CREATE TRIGGER count_delete BEFORE DELETE ON orders FOR EACH ROW EXECUTE FUNCTION count_delete()`

// probeFixture has two routers, so that the writes of otherClient outdate the cache of client's router.
type probeFixture struct {
	*migrationFixture
	otherClient *pgx.Conn
}

// findTenant returns a tenant without rows whose range satisfies isAccepted.
func (f *probeFixture) findTenant(layout *shardmap.Layout, isAccepted func(rangeIndex int) bool) int64 {
	tenantID := int64(100)
	for !isAccepted(layout.FindRange(computeID(tenantID).First)) {
		tenantID++
	}
	return tenantID
}

func (f *probeFixture) moveOrder(id, tenantID int64) {
	f.executeSQL(f.otherClient, fmt.Sprintf("UPDATE orders SET tenant_id = %d WHERE id = %d", tenantID, id))
}

func TestProbe_ProvesTheAnswersOfAnOutdatedCache(t *testing.T) {
	t.Parallel()
	f := &probeFixture{migrationFixture: startOldKeyMove(t, probeSchemaSQL)}
	f.client, f.otherClient = f.connectRouter(f.startRouter(f.store.view)), f.connectRouter(f.startRouter(f.store.view))
	f.runRequest(shardmap.CommandCutover, 50)
	f.requireFollowerRowIsHidden()
	f.runRequest(shardmap.CommandCutover, 100)
	f.runRequest(shardmap.CommandRetire, 0)
	layout := f.getMap().Current
	var tenantIDs [2]int64
	for shardIndex := range tenantIDs {
		tenantIDs[shardIndex] = f.findTenant(layout, func(rangeIndex int) bool { return layout.RangeShards[rangeIndex] == shardIndex })
	}

	for index, test := range []struct{ sql, expected string }{
		{"SELECT version::text FROM orders WHERE id = -%[1]d AND customer_id = %[1]d", "0"},
		{"SELECT version::text FROM orders WHERE id = -%[1]d AND customer_id = %[1]d FOR UPDATE", "0"},
		{"SELECT count(*)::text FROM orders WHERE id = -%[1]d AND customer_id = %[1]d", "1"},
		{"SELECT (1 / count(*))::text FROM orders WHERE customer_id = %[1]d", "1"},
		{"SELECT count(*) || repeat(' ', 300000) FROM orders WHERE customer_id = %[1]d", "1" + fmt.Sprintf("%300000s", "")},
		{"UPDATE orders SET version = version + 1 WHERE id = -%[1]d AND customer_id = %[1]d RETURNING version::text", "1"},
	} {
		for transactionCount := range 2 {
			customerID := int64(1000 + 2*index + transactionCount)
			f.executeSQL(f.otherClient, fmt.Sprintf("INSERT INTO orders VALUES (-%d, %[1]d, %d)", customerID, tenantIDs[0]))
			require.Len(t, f.queryTexts(f.client, fmt.Sprint("SELECT id::text FROM orders WHERE customer_id = ", customerID)), 1)
			f.moveOrder(-customerID, tenantIDs[1])
			if transactionCount > 0 { // The transaction has already written on the cached shard.
				f.executeSQL(f.client, fmt.Sprintf("BEGIN; INSERT INTO orders (customer_id, tenant_id) VALUES (500, %d)", tenantIDs[0]))
			}
			require.Equal(t, []string{test.expected}, f.queryTexts(f.client, fmt.Sprintf(test.sql, customerID)), test.sql)
			if transactionCount > 0 {
				f.executeSQL(f.client, "COMMIT")
			}
		}
	}
	require.Equal(t, []string{"6"}, f.queryTexts(f.client, "SELECT count(*)::text FROM orders WHERE customer_id = 500"))

	const deleteSQL = "DELETE FROM orders WHERE id = -5 AND customer_id = 4"
	f.executeSQL(f.client, deleteSQL)
	f.executeSQL(f.client, "BEGIN; UPDATE orders SET version = 1 WHERE id = -5 AND customer_id = 4;"+deleteSQL+"; COMMIT")
	require.Equal(t, []string{"2", "2"}, f.queryTexts(f.client, "SELECT version::text FROM lines WHERE order_id = -5"),
		"a trigger that skips its row has its effect once")
	f.requirePreparedDeleteIsAwaited(layout, tenantIDs)
	f.requireOneLookupForAllProbes()
}

func (f *probeFixture) requireOneLookupForAllProbes() {
	resetCallCount := (&lookupFixture{migrationFixture: *f.migrationFixture}).countCalls()
	for _, test := range []struct {
		sql         string
		lookupCount int
	}{
		{"SELECT FROM orders WHERE id = -2 AND customer_id = 2", 1},
		{"SELECT FROM orders WHERE id = -2 AND customer_id = 2", 0},
		{"UPDATE orders SET version = 0 WHERE id = -2 AND customer_id = 2", 0},
	} {
		tag, err := f.client.Exec(f.t.Context(), test.sql)
		require.NoError(f.t, err)
		require.Equal(f.t, []int{1, test.lookupCount}, []int{int(tag.RowsAffected()), resetCallCount()}, "a row proves its location: %s", test.sql)
	}
}

// requireFollowerRowIsHidden makes the cache select the old shard alone for a join whose rows have left it.
func (f *probeFixture) requireFollowerRowIsHidden() {
	shardMap := f.getMap()
	move, oldShard := shardMap.Move, shardMap.Current.Shards[shardMap.Current.FindShardIndex(computeID(600).First)]
	const sql = "SELECT o.version::text FROM orders o LEFT JOIN lines l ON l.order_id = o.id AND l.customer_id = o.customer_id WHERE o.id = -600 AND o.customer_id = 600"
	f.executeSQL(f.otherClient, fmt.Sprintf("INSERT INTO orders VALUES (-600, 600, %d)",
		f.findTenant(move.Target, func(rangeIndex int) bool { return !move.IsMoved(rangeIndex) })))
	require.Eventually(f.t, func() bool { // The agent forwards the entry, without which nothing is cached.
		return len(f.queryTexts(f.conns[lookupindex.FindIndexShard(move.Target, computeID(600).First)],
			fmt.Sprint("SELECT '' FROM pgrekey.lookup_entry WHERE value_hash = ", computeID(600).First))) > 0
	}, waitTimeout, pollInterval)
	require.Equal(f.t, []string{"0"}, f.queryTexts(f.client, sql))
	movedTenantID := f.findTenant(move.Target, move.IsMoved)
	f.moveOrder(-600, movedTenantID)
	require.Eventually(f.t, func() bool {
		return len(f.queryTexts(f.conns[oldShard], fmt.Sprint("SELECT '' FROM orders WHERE tenant_id = ", movedTenantID))) > 0
	}, waitTimeout, pollInterval)
	f.stopAgent[oldShard]()
	f.executeSQL(f.otherClient, fmt.Sprint("UPDATE orders SET version = 1 WHERE customer_id = 600 AND tenant_id = ", movedTenantID))
	require.Equal(f.t, []string{"1"}, f.queryTexts(f.client, sql))
	f.startAgent(oldShard)
}

// requirePreparedDeleteIsAwaited imitates a row move that has committed only on its destination, where a client can have updated the row.
func (f *probeFixture) requirePreparedDeleteIsAwaited(layout *shardmap.Layout, tenantIDs [2]int64) {
	const sql = "SELECT version::text FROM orders WHERE id = -700 AND customer_id = 700"
	f.executeSQL(f.otherClient, fmt.Sprintf("INSERT INTO orders VALUES (-700, 700, %d)", tenantIDs[0]))
	require.Equal(f.t, []string{"0"}, f.queryTexts(f.client, sql))
	f.executeSQL(f.otherClient, fmt.Sprintf("INSERT INTO orders VALUES (-701, 700, %d)", tenantIDs[1]))
	source, destination := f.conns[layout.Shards[0]], f.conns[layout.Shards[1]]
	f.executeSQL(source, `BEGIN; SET LOCAL session_replication_role = replica; DELETE FROM orders WHERE id = -700;
		PREPARE TRANSACTION 'pgrekey:test:1.1.row_move'`)
	f.executeSQL(destination, "SET LOCAL session_replication_role = replica; UPDATE orders SET id = -700, version = 1 WHERE id = -701")
	defer time.AfterFunc(500*time.Millisecond, func() {
		_, err := source.Exec(f.t.Context(), "COMMIT PREPARED 'pgrekey:test:1.1.row_move'")
		assert.NoError(f.t, err)
	}).Stop()
	require.Equal(f.t, []string{"1"}, f.queryTexts(f.client, sql))
}
