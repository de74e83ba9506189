package router_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

func TestRun_RepeatedParameterKeepsUserDefinedType(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 2, 0, router.Options{}, `CREATE DOMAIN price AS numeric(10, 2); CREATE EXTENSION citext;
		CREATE TABLE entries (customer_id bigint, tenant_id bigint, amount price, label citext DEFAULT 'Fee', note text DEFAULT 'fee')`)
	conn := c.openConnection()
	for _, mode := range []pgx.QueryExecMode{pgx.QueryExecModeExec, pgx.QueryExecModeCacheStatement} {
		executeSQL(t, conn, "DELETE FROM entries")
		executeSQL(t, conn, "INSERT INTO entries VALUES ($1, 1, $3), ($2, 1, $3 / 100)",
			mode, fmt.Sprint(c.findCustomer(0)), fmt.Sprint(c.findCustomer(1)), "250")
		require.Equal(t, []string{"2.50", "250.00"},
			queryColumn[string](t, conn, "SELECT amount::text FROM entries WHERE label = $1 ORDER BY note = $1, entries.amount", mode, "FEE"), mode)
	}
}
