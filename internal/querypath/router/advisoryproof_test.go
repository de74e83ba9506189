package router_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

func TestRun_HolderOfSilentlyLostAdvisoryLockCannotCommit(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 0, router.Options{HoldTimeout: 5 * time.Second})
	lockShard, customerID := c.view.GetState().Map.Current.Shards[0], c.findCustomer(1)
	proxyAddress, isMuted := startProxy(t, c.servers[0].Address)
	c.updateState(func(state *shardmap.State) { setPrimary(t, state, lockShard, proxyAddress) })
	sessionHolder, transactionHolder := c.openConnection(), c.openConnection()
	executeSQL(t, sessionHolder, "SELECT pg_advisory_lock(1)")
	executeSQL(t, transactionHolder, "BEGIN; SELECT pg_advisory_xact_lock(2)")
	executeSQL(t, transactionHolder, insertSQL, 2, customerID, 1)

	reader := c.openConnection()
	executeSQL(t, reader, "BEGIN; SELECT pg_advisory_xact_lock(3)")

	// The link fails for as long as the server ends the sessions, so the router gets no message.
	isMuted.Store(true)
	executeSQL(t, c.admins[lockShard], "SELECT pg_terminate_backend(pid, 60000) FROM pg_locks WHERE locktype = 'advisory' AND classid = 0")
	isMuted.Store(false)
	write, commit := executeAsync(t, sessionHolder, insertSQL, 1, customerID, 1), executeAsync(t, transactionHolder, "COMMIT")
	requireCode(t, "57P01", tryExecute(t, reader, "COMMIT"))
	requireCode(t, "57P01", <-write)
	requireCode(t, "57P01", <-commit)
	require.Zero(t, c.countOnAllShards("SELECT count(*) FROM public.items"))
}
