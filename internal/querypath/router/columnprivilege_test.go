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
	conn, tenantIDs := c.openConnection(), c.listTenants(targetRangeCount)
	for id := range 4 {
		executeSQL(t, conn, insertSQL, id, c.findCustomer(id%2), tenantIDs[id/2])
	}
	c.startSingleCutMove()
	requireTag := func(expected, sql string) {
		tag, err := conn.Exec(t.Context(), sql)
		require.NoError(t, err, sql)
		require.Equal(t, expected, tag.String(), sql)
	}
	// Such a role makes the move cut all ranges at once, so it writes only while one layout owns them.
	requireWrites := func(transactionEnd string) {
		executeSQL(t, conn, "SET ROLE "+columnRole)
		requireTag("UPDATE 2", "UPDATE currencies SET symbol = lower(code)")
		requireTag("UPDATE 4", "UPDATE items SET total = 7")
		requireCode(t, "42501", tryExecute(t, conn, "UPDATE items SET total = 7 WHERE id = 1"))

		executeSQL(t, conn, "BEGIN")
		requireTag("UPDATE 4", "UPDATE items SET total = 8")
		blocked := c.beginCut(tenantIDs[1], 0)
		require.Error(t, blocked.freezeRanges(heldDuration), "the statement has locked its shards")
		blocked.abortCut()
		requireTag("DELETE 4", "DELETE FROM items")
		executeSQL(t, conn, transactionEnd+"; RESET ROLE")
	}
	requireWrites("ROLLBACK")
	for _, tenantID := range tenantIDs {
		c.freezeTenant(tenantID).commitCut()
	}
	requireTag("SELECT 4", "SELECT FROM items WHERE total = 7")
	requireWrites("COMMIT")
	requireTag("SELECT 0", fmt.Sprint("SELECT FROM items WHERE tenant_id = ", tenantIDs[0]))
}

// startSingleCutMove is startMove with the reason that a plan records for the grants of columnRole.
func (c *cluster) startSingleCutMove() {
	c.startMove()
	next := c.buildNextMap()
	next.Move.SingleCutReasons = []string{"role " + columnRole + " cannot read the new key"}
	c.publishMap(next)
}
