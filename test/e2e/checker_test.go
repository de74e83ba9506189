package e2e_test

import (
	"context"
	"log/slog"
	"net"
	"net/url"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/cluster/etcdstore"
	"github.com/pgrekey/pgrekey/internal/demo/checker"
	"github.com/pgrekey/pgrekey/internal/demo/history"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

// The tests in this file break the product from outside, and require that the checker notices.

const disableFenceSQL = `
DO $$
DECLARE
    fence_function pg_proc;
BEGIN
    FOR fence_function IN SELECT * FROM pg_proc
        WHERE pronamespace = 'pgrekey'::regnamespace AND proname IN ('assert_readable', 'assert_writable', 'lock_range')
    LOOP
        EXECUTE format('CREATE OR REPLACE FUNCTION pgrekey.%I(%s) RETURNS boolean LANGUAGE sql AS ''SELECT true''',
            fence_function.proname, pg_get_function_arguments(fence_function.oid));
    END LOOP;
END $$`

// startStaleRouter runs a router in this process that keeps the present map forever, and returns its DSN.
func (f *fixture) startStaleRouter() string {
	f.t.Helper()
	logger := slog.New(slog.DiscardHandler)
	node, err := config.LoadNode(filepath.Join(f.DataDirectory, config.ClusterFileName), "")
	require.NoError(f.t, err)
	store, err := etcdstore.Open(node, logger)
	require.NoError(f.t, err)
	defer store.Close()
	state, err := store.LoadState(f.ctx)
	require.NoError(f.t, err)
	connector, err := postgres.NewConnector(node.Credentials)
	require.NoError(f.t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f.t, err)

	ctx, cancel := context.WithCancel(f.ctx)
	result := make(chan error, 1)
	go func() {
		result <- router.Run(ctx, router.Options{
			Listener: listener, View: shardmap.NewView(state), Credentials: node.Credentials, Connector: connector, Logger: logger,
			MaxHeldRequestCount: -1, // It refuses a request instead of holding it for the newer map.
		})
	}()
	f.t.Cleanup(func() {
		cancel()
		require.NoError(f.t, <-result)
	})
	dsn, err := url.Parse(f.getClusterStatus().Routers[0].DSN)
	require.NoError(f.t, err)
	dsn.Host = listener.Addr().String()
	return dsn.String()
}

// runLoadThrough replaces the load by one through dsn, stops it, and counts its requests.
func (f *fixture) runLoadThrough(dsn string) (succeededCount, failedCount int) {
	f.t.Helper()
	load := testLoad
	load.DSNs = []string{dsn}
	f.StopLoad()
	firstIndex := len(f.History)
	require.NoError(f.t, f.StartLoad(f.ctx, load))
	f.waitForDuration(3 * soakDuration)
	f.StopLoad()
	operations := slices.Clone(f.History[firstIndex:])
	failedCount = len(slices.DeleteFunc(operations, func(operation history.Operation) bool {
		return operation.Outcome == history.OutcomeSucceeded
	}))
	return len(operations) - failedCount, failedCount
}

func TestChecker_FailsWhenTheFenceIsDisabled(t *testing.T) {
	f := startLoadedFixture(t)
	staleDSN := f.startStaleRouter()
	f.runScript("run; sleep 1s")
	targetDSNs := f.listPrimaryDSNs(tempcluster.LayoutTarget)

	succeededCount, failedCount := f.runLoadThrough(staleDSN)
	require.Zero(t, succeededCount)
	require.Positive(t, failedCount)
	report := f.checkData(targetDSNs)
	require.True(t, report.HasPassed(), report.String())

	f.corruptShards(f.connectPrimaries(tempcluster.LayoutCurrent), disableFenceSQL)
	succeededCount, _ = f.runLoadThrough(staleDSN)
	require.Positive(t, succeededCount)
	f.runLoadThrough(f.getClusterStatus().Routers[0].DSN) // Misses the writes that the old shards acknowledged.
	report = f.checkData(targetDSNs)
	require.Subset(t, report.ListViolationKinds(), []checker.ViolationKind{checker.NotLinearizable, checker.LostRow, checker.StaleRow},
		report.String())
}

func TestChecker_FailsWhenAChangeIsDropped(t *testing.T) {
	f := startLoadedFixture(t)
	f.runScript("start --wait; verify; sleep 1s")
	f.waitUntilFollowersMatch(tempcluster.LayoutTarget)
	f.runScript("cutover") // Its verification would find an earlier loss before the checker does.

	target := f.connectPrimaries(tempcluster.LayoutTarget)[:1]
	// A dropped change leaves no trace in the stream. Without an applier's origin, the stream would reveal these writes.
	f.executeSQL(target[0], "SELECT pg_replication_origin_create('pgrekey_test')")
	f.executeSQL(target[0], "SELECT pg_replication_origin_session_setup('pgrekey_test')")
	const undoInsert = `DELETE FROM public.invoices WHERE id = (SELECT max(id) FROM public.invoices WHERE id > 0 AND version = 1)`
	const undoUpdate = `UPDATE public.invoices SET version = 1, total = -id, status = 'draft'
		WHERE id = (SELECT max(id) FROM public.invoices WHERE id < 0 AND version = 2 AND status = 'sent')`
	require.EqualValues(t, 1, f.corruptShards(target, undoInsert))
	require.EqualValues(t, 1, f.corruptShards(target, undoUpdate))

	report := f.checkData(f.listPrimaryDSNs(tempcluster.LayoutTarget))
	require.Equal(t, []checker.ViolationKind{checker.LostRow, checker.StaleRow}, report.ListViolationKinds(), report.String())
}
