package router_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

func TestRun_TransactionHasOneBackendIdentity(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 2, 0, router.Options{}, "CREATE TABLE events (customer_id bigint, tenant_id bigint, source text)")
	conn := c.openConnection()
	executeSQL(t, conn, "INSERT INTO events VALUES ($1, 1), ($2, 2)", c.findCustomer(0), c.findCustomer(1))
	const writeA, writeB = "UPDATE events SET source = '' WHERE customer_id = :a", "UPDATE events SET source = '' WHERE customer_id = :b"
	for _, call := range []string{"txid_current()", "pg_catalog.pg_current_xact_id()", "pg_backend_pid()"} {
		for _, mode := range scriptModes {
			for _, script := range []string{
				"SELECT :call, :call",
				"BEGIN; SELECT :call, :call;" + writeA + "; END",
				"BEGIN;" + writeA + "; SELECT :call;" + writeB + "; SELECT :call; END",
				"BEGIN;" + writeA + ";" + writeB + " RETURNING :call; SELECT :call; END",
				"BEGIN; SAVEPOINT s;" + writeA + " RETURNING :call; ROLLBACK TO s; SELECT :call; END",
				"BEGIN; UPDATE events SET source = '' WHERE tenant_id = 2 RETURNING :call; SELECT :call FROM events WHERE tenant_id = 2; END",
				"BEGIN; SELECT FROM pg_locks WHERE pid <> pg_backend_pid(); SELECT :call, :call; END",
			} {
				values, err := c.runScript(conn, mode, strings.ReplaceAll(script, ":call", call))
				require.NoError(t, err, script)
				require.Len(t, values, 2, script)
				require.Len(t, slices.Compact(values), 1, script)
			}
			for _, script := range []string{
				"BEGIN; SELECT :call; SELECT :call",
				"BEGIN; SELECT :call;" + writeA + " RETURNING :call",
				"BEGIN;" + writeA + " RETURNING :call;" + writeB + " RETURNING :call",
				"BEGIN;" + writeA + " RETURNING :call; SELECT :call FROM events WHERE tenant_id = 2",
				"SELECT :call FROM events",
				"UPDATE events SET source = :call",
				"INSERT INTO events VALUES (:a, 3, :call), (:b, 3, :call)",
			} {
				_, err := c.runScript(conn, mode, strings.ReplaceAll(script, ":call", call))
				require.ErrorContains(t, err, "second backend", script)
				requireCode(t, "0A000", err)
			}
		}
	}
	require.Equal(t, []string{"", ""}, queryColumn[string](t, conn, "SELECT source FROM events"))
}
