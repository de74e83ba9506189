package router_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

// recordReplies sends request, which has one Query or Sync at its end, and returns a summary of each reply.
func recordReplies(t *testing.T, conn *pgx.Conn, request []pgproto3.FrontendMessage) (replies []string) {
	frontend := conn.PgConn().Frontend()
	for _, message := range request {
		frontend.Send(message)
	}
	require.NoError(t, frontend.Flush())
	for {
		message, err := frontend.Receive()
		require.NoError(t, err)
		switch typed := message.(type) {
		case *pgproto3.ReadyForQuery:
			return append(replies, string(typed.TxStatus))
		case *pgproto3.ErrorResponse:
			replies = append(replies, typed.Code)
		case *pgproto3.DataRow:
			replies = append(replies, string(typed.Values[0]))
		case *pgproto3.CommandComplete:
			replies = append(replies, string(typed.CommandTag))
		default:
			replies = append(replies, fmt.Sprintf("%T", message))
		}
	}
}

func TestRun_CommandsOnPortalsMatchOneServer(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 2, 1, router.Options{}, "CREATE TABLE pages (customer_id bigint, tenant_id bigint, number int)")
	routed, direct := c.openConnection(), c.connectTo(c.servers[2].Address)
	for _, conn := range []*pgx.Conn{routed, direct} {
		for shardIndex := range 2 {
			executeSQL(t, conn, fmt.Sprintf("INSERT INTO pages SELECT %d, 1, 2 * n + %d FROM generate_series(1, 300) AS n",
				c.findCustomer(shardIndex), shardIndex))
		}
	}
	compareReplies := func(request ...pgproto3.FrontendMessage) {
		t.Helper()
		require.Equal(t, recordReplies(t, direct, request), recordReplies(t, routed, request), "%+v", request[0])
	}
	for _, condition := range []string{"true", fmt.Sprint("customer_id = ", c.findCustomer(0))} {
		for _, commands := range [][]string{
			{"MOVE FORWARD 1 rows", "MOVE FORWARD 200 rows", "MOVE ALL rows", "MOVE 3 rows", "CLOSE rows"},
			{"MOVE 5 rows", "MOVE 1000 rows"},
			{"SELECT 1; MOVE rows; SELECT 2", "CLOSE ALL"},
		} {
			compareReplies(&pgproto3.Query{String: "BEGIN"})
			compareReplies(&pgproto3.Parse{Query: "SELECT number, repeat('x', 1000) FROM pages WHERE " + condition + " ORDER BY number"},
				&pgproto3.Bind{DestinationPortal: "rows"}, &pgproto3.Sync{})
			for _, sql := range commands {
				compareReplies(&pgproto3.Query{String: sql})
				compareReplies(&pgproto3.Execute{Portal: "rows", MaxRows: 2}, &pgproto3.Sync{})
			}
			compareReplies(&pgproto3.Query{String: "ROLLBACK"})
		}
	}
	compareReplies(&pgproto3.Parse{Query: "SELECT number FROM pages ORDER BY number"}, &pgproto3.Bind{DestinationPortal: "rows"},
		&pgproto3.Parse{Query: "MOVE 7 rows"}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Execute{Portal: "rows", MaxRows: 1}, &pgproto3.Sync{})
	compareReplies(&pgproto3.Query{String: "SELECT 1; BEGIN ISOLATION LEVEL SERIALIZABLE"})
}
