package router_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

// The row counts select a statement on one shard, a split one, and one that is planned by the shapes of its rows.
func TestRun_UpsertUpdatesOnlyTheRowsOfItsHint(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 0, router.Options{})
	conn := c.openConnection()
	for _, rowCount := range []int{1, 12, 500} {
		var rows []string
		expectedIDs := []int{}
		for id := range rowCount {
			rows = append(rows, fmt.Sprintf("(%d, %[1]d, %d)", id, id%3))
			if id%3 == 1 {
				expectedIDs = append(expectedIDs, id)
			}
		}
		insert := "INSERT INTO items AS old_item (id, customer_id, tenant_id) VALUES " + strings.Join(rows, ", ")
		executeSQL(t, conn, "DELETE FROM items")
		executeSQL(t, conn, insert)
		upsert := insert + " ON CONFLICT ON CONSTRAINT items_pkey DO UPDATE SET total = %s RETURNING id /* pgrekey: tenant_id=1 */"
		require.Equal(t, expectedIDs, queryColumn[int](t, conn, fmt.Sprintf(upsert, "5")))
		require.Equal(t, expectedIDs, queryColumn[int](t, conn, fmt.Sprintf(upsert, "extract(year FROM now())")))
		require.Equal(t, expectedIDs, queryColumn[int](t, conn, fmt.Sprintf(upsert, "$1"), 77))
		require.Equal(t, expectedIDs, queryColumn[int](t, conn, "SELECT id FROM items WHERE total = 77 ORDER BY id"))
	}
}
