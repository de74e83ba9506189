package router_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// checkAdvisorySavepoints compares the transaction-level locks after each statement with those of a direct client.
func checkAdvisorySavepoints(t *testing.T, c *cluster) {
	routed, direct, shards := c.openConnection(), c.connectTo(c.servers[1].Address), c.view.GetState().Map.Current.Shards
	const lock, listSQL = "SELECT pg_advisory_xact_lock", "SELECT objid FROM pg_locks WHERE locktype = 'advisory' AND classid = 0 ORDER BY 1"
	for _, sql := range []string{
		"BEGIN", "SAVEPOINT a", lock + "(1)", "ROLLBACK TO a", lock + "(2)", "SAVEPOINT b", "SAVEPOINT c", lock + "(3)", "RELEASE b",
		"SAVEPOINT d", "ROLLBACK TO d", lock + "(4)", "SELECT pg_advisory_lock(5)", "SELECT 1 / 0",
		"ROLLBACK TO d", "ROLLBACK TO a", "COMMIT",
		"BEGIN", lock + "(6)", "SAVEPOINT a", lock + "(7)", "ROLLBACK TO a", "RELEASE a", "SELECT 1 / 0", "ROLLBACK",
	} {
		require.Equal(t, tryExecute(t, direct, sql) == nil, tryExecute(t, routed, sql) == nil, sql)
		require.Equal(t, queryColumn[uint32](t, c.admins[shards[1]], listSQL), queryColumn[uint32](t, c.admins[shards[0]], listSQL), sql)
	}
}
