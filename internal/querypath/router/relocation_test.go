package router_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

// listRelocations returns the transactions that take the only row of items to the shard at shardIndex.
func (c *cluster) listRelocations(shardIndex int) []string {
	return []string{
		fmt.Sprintf("UPDATE items SET customer_id = %d WHERE customer_id = %%d", c.findCustomer(shardIndex)),
		fmt.Sprintf("DELETE FROM items WHERE customer_id = %%d; INSERT INTO items VALUES (1, %d, 1)", c.findCustomer(shardIndex)),
	}
}

func TestRun_Relocations(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0, router.Options{})
	conn, shards := c.openConnection(), c.view.GetState().Map.Current.Shards
	countSQL := fmt.Sprintf("SELECT count(*) FROM items WHERE customer_id IN (%d, %d)", c.findCustomer(0), c.findCustomer(1))
	resetRow := func() {
		executeSQL(t, conn, fmt.Sprintf("DELETE FROM items; INSERT INTO items VALUES (1, %d, 1)", c.findCustomer(0)))
	}
	formatRelocation := func(kindIndex, sourceIndex, destinationIndex int) string {
		return fmt.Sprintf(c.listRelocations(destinationIndex)[kindIndex], c.findCustomer(sourceIndex))
	}

	t.Run("a row passes through a third shard between two snapshots", func(t *testing.T) {
		for kindIndex := range c.listRelocations(0) {
			resetRow()
			locker := c.servers[1].Connect(t)
			executeSQL(t, locker, "BEGIN; LOCK TABLE public.currencies")
			result := startQuery(t, c.openConnection(), countSQL+" AND EXISTS (SELECT FROM currencies)", 1)
			c.waitForBackend(shards[1], "wait_event = 'relation'")
			requireHeld(t, result)
			executeSQL(t, conn, formatRelocation(kindIndex, 0, 2))
			executeSQL(t, conn, formatRelocation(kindIndex, 2, 1))
			executeSQL(t, locker, "COMMIT")
			require.NoError(t, <-result)
		}
	})

	t.Run("a row does not join the prepared part of the transaction that wrote it", func(t *testing.T) {
		for kindIndex := range c.listRelocations(0) {
			resetRow()
			finish := c.preparePartly(shards[:2], false, formatAddition(c.findCustomer(0), 1),
				fmt.Sprintf("INSERT INTO items VALUES (2, %d, 1);", c.findCustomer(1)))
			result := executeAsync(t, conn, formatRelocation(kindIndex, 0, 1))
			requireHeld(t, result)
			finish("COMMIT")
			require.NoError(t, <-result)
		}
	})

	t.Run("reads make progress while a row circulates", func(t *testing.T) {
		resetRow()
		stopWriters := c.startWriters(c.startRouter(c.view, router.Options{}), func(iteration int) string {
			return formatRelocation(iteration%2, 2*iteration%3, 2*(iteration+1)%3)
		})
		defer func() { require.Positive(t, stopWriters()) }()
		for range 300 {
			require.LessOrEqual(t, queryColumn[int](t, conn, countSQL)[0], 1)
		}
	})
}
