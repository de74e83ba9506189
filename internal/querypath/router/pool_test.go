package router_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

// TestRun_SharesConnections has more clients than connections, each with its own settings and transactions.
func TestRun_SharesConnections(t *testing.T) {
	t.Parallel()
	const connectionLimit, clientCount, transactionCount = 3, 12, 20
	c := startCluster(t, 1, 0, router.Options{MaxShardConnectionCount: connectionLimit, HoldTimeout: testTimeout})
	var group errgroup.Group
	for clientIndex := range clientCount {
		conn := c.openConnection()
		executeSQL(t, conn, fmt.Sprintf("SET application_name = 'client%d'", clientIndex))
		group.Go(func() error {
			for id := range transactionCount {
				err := tryExecute(t, conn, fmt.Sprintf(`BEGIN; INSERT INTO items (id, customer_id, tenant_id, total, body)
					VALUES (%d, %d, 1, pg_backend_pid(), current_setting('application_name')); SET LOCAL application_name = 'local'; COMMIT`,
					id, clientIndex))
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	conn := c.openConnection()
	require.Equal(t, []int{clientCount * transactionCount},
		queryColumn[int](t, conn, "SELECT count(*) FROM items WHERE body = 'client' || customer_id"))
	require.LessOrEqual(t, queryColumn[int](t, conn, "SELECT count(DISTINCT total) FROM items")[0], connectionLimit)
}
