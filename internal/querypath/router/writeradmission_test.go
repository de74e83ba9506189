package router_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

// No range is frozen, so only the router can refuse a write. Its limit of held requests makes each hold an error.
func TestRun_PendingCutHoldsOnlyItsNewWriters(t *testing.T) {
	t.Parallel()
	const incrementAnyRangeSQL = "UPDATE items SET total = total + 1 WHERE id = 2"
	c := startCluster(t, 1, 2, router.Options{})
	c.startMove()
	tenantIDs, address := c.listTenants(2), c.startRouter(c.view, router.Options{MaxHeldRequestCount: -1})
	holder, entrant, other := c.connectTo(address), c.connectTo(address), c.connectTo(address)
	for _, followsBlockedCut := range []bool{false, true} {
		executeSQL(t, holder, "BEGIN")
		executeSQL(t, holder, incrementSQL, 1, 1, tenantIDs[0])
		executeSQL(t, entrant, "BEGIN")
		executeSQL(t, entrant, incrementSQL, 1, 1, tenantIDs[1])
		// Each check gets a new cut, because the holds of one expire.
		beginCut := func() {
			pending := c.beginCut(tenantIDs[0], 0).record
			next := c.buildNextMap()
			pending.FollowsBlockedCut, next.Move.Cut = followsBlockedCut, &pending
			c.publishMap(next)
		}
		beginCut()
		requireCode(t, "40001", tryExecute(t, other, incrementSQL, 1, 1, tenantIDs[0]))
		executeSQL(t, other, incrementSQL, 1, 1, tenantIDs[1])
		executeSQL(t, other, readSQL, 1, 1, tenantIDs[0])
		executeSQL(t, holder, incrementSQL, 1, 1, tenantIDs[0])
		executeSQL(t, holder, incrementAnyRangeSQL)
		beginCut()
		requireCode(t, "40001", tryExecute(t, entrant, incrementSQL, 1, 1, tenantIDs[0]))
		beginCut()
		require.Equal(t, followsBlockedCut, tryExecute(t, other, incrementAnyRangeSQL) != nil)
		executeSQL(t, holder, "COMMIT")
		executeSQL(t, entrant, "ROLLBACK")
		next := c.buildNextMap()
		next.Move.Cut = nil
		c.publishMap(next)
	}
}
