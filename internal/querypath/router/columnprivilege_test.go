package router_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

func TestRun_RoleWritesWithoutReadingTheKey(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 2, targetShardCount, router.Options{}, `ALTER TABLE currencies ADD symbol text;
		GRANT SELECT, UPDATE (symbol) ON currencies TO `+columnRole+"; GRANT UPDATE (total), DELETE ON items TO "+columnRole)
	c.grantColumnRole()
	conn, tenantIDs := c.openConnection(), c.listTenants(2)
	for id := range 4 {
		executeSQL(t, conn, insertSQL, id, c.findCustomer(id%2), tenantIDs[id/2])
	}
	c.startMove()
	c.freezeTenant(tenantIDs[0]).commitCut()
	requireTag := func(expected, sql string) {
		tag, err := conn.Exec(t.Context(), sql)
		require.NoError(t, err, sql)
		require.Equal(t, expected, tag.String(), sql)
	}
	executeSQL(t, conn, "SET ROLE "+columnRole)
	requireTag("UPDATE 2", "UPDATE currencies SET symbol = lower(code)")
	requireTag("UPDATE 4", "UPDATE items SET total = 7")
	requireCode(t, "42501", tryExecute(t, conn, "UPDATE items SET total = 7 WHERE id = 1"))
	oldShard := c.admins[c.view.GetState().Map.Current.Shards[0]]
	require.Equal(t, []int{0, 7}, queryColumn[int](t, oldShard, "SELECT total FROM public.items ORDER BY id"), "the first is a follower row")

	executeSQL(t, conn, "BEGIN")
	requireTag("UPDATE 4", "UPDATE items SET total = 8")
	blocked := c.beginCut(tenantIDs[1], 0)
	require.Error(t, blocked.freezeRanges(heldDuration), "the statement has locked its ranges")
	blocked.abortCut()
	requireTag("DELETE 4", "DELETE FROM items")
	executeSQL(t, conn, "COMMIT; RESET ROLE")
	require.Equal(t, []int{0}, queryColumn[int](t, oldShard, "SELECT id FROM public.items"))
	requireTag("SELECT 0", fmt.Sprint("SELECT FROM items WHERE tenant_id = ", tenantIDs[0]))
}
