package router_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

const partitionedSchemaSQL = `CREATE TABLE events (customer_id bigint, tenant_id integer, year integer) PARTITION BY LIST (year);
	CREATE TABLE events_2026 PARTITION OF events FOR VALUES IN (2026);
	CREATE TABLE other_events PARTITION OF events DEFAULT;
	CREATE VIEW large_items AS SELECT id, tenant_id FROM items WHERE 10 / total > 0`

// The cluster has no streams, so a follower row keeps the values that its owner has corrected.
func TestRun_ConditionRaisesNoErrorForAFollowerRow(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 1, targetShardCount, router.Options{}, partitionedSchemaSQL)
	c.startMove()
	tenantIDs := c.listTenants(2)
	c.freezeTenant(tenantIDs[0]).commitCut()
	conn, applier := c.openConnection(), c.servers[0].Connect(t)
	executeSQL(t, conn, fmt.Sprintf(`INSERT INTO items VALUES (1, 1, %d, 1, '1'), (2, 1, %d, 1, '1');
		INSERT INTO events VALUES (1, %[1]d, 2026), (1, %[2]d, 2026)`, tenantIDs[0], tenantIDs[1]))
	executeSQL(t, applier, fmt.Sprintf(`SET session_replication_role = replica;
		INSERT INTO public.items VALUES (1, 1, %d, 0, 'text'); INSERT INTO public.events VALUES (1, %[1]d, 0)`, tenantIDs[0]))
	for _, sql := range []string{
		"SELECT id FROM items WHERE 10 / total > 0",
		"SELECT id FROM items WHERE body::integer::boolean",
		"SELECT id FROM items WHERE ln(total) = 0 FOR UPDATE",
		"SELECT id FROM (SELECT id, 10 / total AS share FROM items) AS shares WHERE share > 0",
		"SELECT id FROM large_items",
		"SELECT id FROM items LEFT JOIN currencies ON code = body WHERE 10 / total > 0",
		"SELECT year::bigint FROM events WHERE 10000 / year > 0",
		"UPDATE items SET total = 1 WHERE 10 / total > 0 RETURNING id",
		"DELETE FROM items WHERE 10 / total > 0 RETURNING id",
	} {
		require.Len(t, queryColumn[int64](t, conn, sql), 2, sql)
	}
}
