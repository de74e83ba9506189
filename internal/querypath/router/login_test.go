package router_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

// setRolePassword gives user one verifier on all shards, and returns a session that has logged in with password.
func (c *cluster) setRolePassword(user, password string) (conn *pgx.Conn) {
	verifier, err := postgres.BuildVerifier(c.servers[0].Credentials, user, password)
	require.NoError(c.t, err)
	c.executeOnAllShards("ALTER ROLE " + user + " PASSWORD '" + verifier + "'")
	config := c.buildConfig(c.address)
	config.User, config.Password = user, password
	require.Eventually(c.t, func() bool {
		conn, err = pgx.ConnectConfig(c.t.Context(), config)
		return err == nil
	}, testTimeout, pollInterval)
	return conn
}

func TestRun_SessionKeepsItsRole(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 0, router.Options{BatchesEveryRead: true})
	const createSQL = "CREATE ROLE analyst LOGIN; GRANT SELECT ON public.items TO analyst"
	const terminateSQL = "SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE usename LIKE '%analyst'"
	c.executeOnAllShards(createSQL)
	reader, idle := c.setRolePassword("analyst", "first"), c.setRolePassword("analyst", "first")

	later := c.setRolePassword("analyst", "second")
	c.executeOnAllShards(terminateSQL)
	executeSQL(t, reader, "TABLE items")
	executeSQL(t, later, readSQL, 1, c.findCustomer(0), 1)

	c.executeOnAllShards("ALTER ROLE analyst RENAME TO former_analyst;" + createSQL)
	c.executeOnAllShards(terminateSQL)
	executeSQL(t, c.setRolePassword("analyst", "third"), "TABLE items")
	requireCode(t, "28000", tryExecute(t, reader, "TABLE items"))
	requireCode(t, "28000", tryExecute(t, idle, "TABLE items"))
	requireCode(t, "28000", tryExecute(t, later, readSQL, 1, c.findCustomer(0), 1))
}
