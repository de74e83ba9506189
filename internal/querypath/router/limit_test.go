package router_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// TestRun_Refusals has the limits of clients, connections and messages, and TestRun_Cut those of held requests.
func TestRun_StatementLimits(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 0, router.Options{})
	conn := c.openConnection()
	executeSQL(t, conn, insertSQL, 1, c.findCustomer(0), 1)
	formatNested := func(depth int) string {
		return "SELECT " + strings.Repeat("abs(", depth) + "total" + strings.Repeat(")", depth) + " FROM items"
	}
	formatLong := func(byteCount int) string { return "SELECT 1 --" + strings.Repeat("x", byteCount-len("SELECT 1 --")) }
	for _, test := range []struct{ acceptedSQL, refusedSQL, code string }{
		{formatLong(sqlroute.MaxStatementBytes), formatLong(sqlroute.MaxStatementBytes + 1), "54000"},
		{formatNested(sqlroute.MaxNestingDepth / 4), formatNested(1_000_000), "54001"},
		// A result that can be streamed has no limit.
		{"SELECT repeat('x', 1000000), generate_series(1, 70) FROM items", "UPDATE items SET total = 1 RETURNING repeat('x', 70000000)", "54000"},
	} {
		require.NoError(t, conn.PgConn().Exec(t.Context(), test.acceptedSQL).Close())
		requireCode(t, test.code, conn.PgConn().Exec(t.Context(), test.refusedSQL).Close())
	}
	require.Equal(t, []int{0}, queryColumn[int](t, conn, "SELECT total FROM items"))

	_, err := conn.PgConn().Prepare(t.Context(), "", fmt.Sprintf("SELECT $%d", sqlroute.MaxParameterCount+1), nil)
	requireCode(t, "54000", err)

	const maxStatementCount = 10000
	conn = c.openConnection()
	for index := range maxStatementCount {
		_, err := conn.PgConn().Prepare(t.Context(), fmt.Sprint("statement_", index), "COMMIT", nil)
		require.NoError(t, err)
	}
	sendMessages(t, conn, &pgproto3.Parse{Name: "excess", Query: "COMMIT"}, &pgproto3.Sync{})
	require.Equal(t, []string{"ErrorResponse ERROR 54000 at 0"}, receiveUntil(t, conn, "ErrorResponse"))
}
