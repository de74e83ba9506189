package router_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

// A nextval call that an earlier WAL record covers writes none itself, so its commit waits for no standby.
func TestRun_SequenceValueWaitsForTheStandbys(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0, router.Options{HoldTimeout: testTimeout})
	conn := c.openConnection()
	for _, opening := range []string{"SELECT 1", "BEGIN"} {
		executeSQL(t, conn, opening)
		executeSQL(t, conn, "SELECT nextval('tickets')")
		c.setStandbyNames("missing")
		executeSQL(t, c.admins[onlyShard], "BEGIN; SELECT nextval('public.tickets'); ROLLBACK")
		result := executeAsync(t, conn, "SELECT nextval('tickets')")
		requireHeld(t, result)
		c.setStandbyNames("")
		require.NoError(t, <-result)
	}
}
