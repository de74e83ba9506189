package router_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/router"
)

func TestRun_CopyFrom(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, targetShardCount, router.Options{})
	conn, first, second := c.connect(), c.findCustomer(0), c.findCustomer(1)
	const rowCount = 6000 // Several INSERT statements.
	formatRows := func(firstID, count int, customerID int64) string {
		var rows strings.Builder
		for id := range count {
			fmt.Fprintf(&rows, "%d\t%d\t1\n", firstID+id, customerID)
		}
		return rows.String()
	}
	tryCopy := func(rows string) error {
		tag, err := conn.PgConn().CopyFrom(t.Context(), strings.NewReader(rows), "COPY items (id, customer_id, tenant_id) FROM STDIN")
		if err == nil {
			require.EqualValues(t, strings.Count(rows, "\n"), tag.RowsAffected())
		}
		return err
	}
	requireRowCount := func(expected int) {
		require.Equal(t, []int{expected}, queryColumn[int](t, conn, "SELECT count(*) FROM items"))
	}

	// The second shard's rows start inside a batch, and at the start of one.
	for _, firstRowCount := range []int{1, rowCount, 2666} {
		rows := formatRows(0, firstRowCount, first) + formatRows(0, 1, second)
		requireCode(t, "23505", tryCopy(rows+formatRows(0, 1, second)))
		requireRowCount(0)
		require.NoError(t, tryCopy(rows))
		requireRowCount(firstRowCount + 1)
		execute(t, conn, "DELETE FROM items")
	}
	requireCode(t, "22P04", tryCopy(formatRows(0, rowCount, first)+"1\n"))
	requireRowCount(0)
	require.NoError(t, tryCopy(formatRows(0, rowCount, first)))
	requireRowCount(rowCount)

	c.startMove()
	frozen := c.freezeTenant(1)
	result := startAsync(func() error { return tryCopy(formatRows(0, rowCount, second)) })
	requireHeld(t, result)
	frozen.commit()
	require.NoError(t, <-result)
	requireRowCount(2 * rowCount)

	// A client that disconnects has not finished its COPY.
	lost := c.connect()
	sendMessages(t, lost, buildCopy("", formatRows(rowCount, rowCount, first))[:2]...)
	shard := findKeyShard(c.target, 1)
	processID := c.waitForBackend(shard, "state = 'idle in transaction'")
	require.NoError(t, lost.PgConn().Conn().Close())
	require.Eventually(t, func() bool {
		return len(queryColumn[int](t, c.admins[shard], "SELECT 1 FROM pg_stat_activity WHERE pid = $1 AND state <> 'idle'", processID)) == 0
	}, testTimeout, pollInterval)
	requireRowCount(2 * rowCount)
}
