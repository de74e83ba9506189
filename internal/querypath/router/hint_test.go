package router_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

func TestRun_WrongHintNeitherMisplacesNorExposesARow(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 0, router.Options{})
	conn, layout, customerID := c.openConnection(), c.view.GetState().Map.Current, c.findCustomer(0)
	neighborID := customerID + 1
	for findKeyShard(layout, neighborID) != layout.Shards[0] {
		neighborID++
	}
	addHint := func(sql string, hintedID int64) string {
		return fmt.Sprintf("%s /* pgrekey: customer_id=%d */", sql, hintedID)
	}

	const computedInsertSQL = "INSERT INTO items (id, customer_id, tenant_id) VALUES ($1, $2::bigint + 0, 1)"
	executeSQL(t, conn, computedInsertSQL, 1, customerID)
	requireCode(t, "0A000", tryExecute(t, conn, addHint(computedInsertSQL, c.findCustomer(1)), 2, customerID))
	executeSQL(t, conn, addHint(computedInsertSQL, customerID), 3, customerID)
	executeSQL(t, conn, addHint(insertSQL, c.findCustomer(1)), 4, customerID, 1)
	require.Equal(t, []int{1, 3, 4}, queryColumn[int](t, c.admins[layout.Shards[0]], "SELECT id FROM public.items ORDER BY id"))
	require.Empty(t, queryColumn[int](t, c.admins[layout.Shards[1]], "SELECT id FROM public.items"))

	// The result is the same whether or not the wrong value is on the row's shard.
	const selectSQL = "SELECT id FROM items WHERE id = $1"
	for hintedID, expectedIDs := range map[int64][]int{customerID: {3}, neighborID: {}, c.findCustomer(1): {}} {
		require.Equal(t, expectedIDs, queryColumn[int](t, conn, addHint(selectSQL, hintedID), 3))
		require.NoError(t, pgx.BeginFunc(t.Context(), conn, func(pgx.Tx) error {
			executeSQL(t, conn, "SELECT set_config('pgrekey.hint', $1, true)", fmt.Sprint("customer_id=", hintedID))
			require.Equal(t, expectedIDs, queryColumn[int](t, conn, "UPDATE items SET total = 1 WHERE id = $1 RETURNING id", 3))
			return nil
		}))
		require.Equal(t, []int{3}, queryColumn[int](t, conn, selectSQL, 3), "the hint ends with its transaction")
	}
	requireCode(t, "22P02", tryExecute(t, conn, "SELECT FROM items /* pgrekey: customer_id=seven */"))
}
