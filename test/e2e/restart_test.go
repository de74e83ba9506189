package e2e_test

import (
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/internal/demo/workload"
)

// listFailoverDSNs returns one DSN for each router, which has the other routers as fallbacks.
func (f *fixture) listFailoverDSNs() (dsns []string) {
	f.t.Helper()
	var addresses []string
	var dsn *url.URL
	for _, router := range f.getClusterStatus().Routers {
		var err error
		dsn, err = url.Parse(router.DSN)
		require.NoError(f.t, err)
		addresses = append(addresses, dsn.Host)
	}
	for index := range addresses {
		dsn.Host = strings.Join(slices.Concat(addresses[index:], addresses[:index]), ",")
		dsns = append(dsns, dsn.String())
	}
	return dsns
}

// listPIDs returns the pid of every router, controller, agent and postmaster.
func (f *fixture) listPIDs() (pids []int) {
	status := f.getClusterStatus()
	nodes := slices.Concat(status.Routers, status.Controllers, status.Agents)
	for _, shard := range status.Shards {
		nodes = append(nodes, shard.Replicas...)
	}
	for _, node := range nodes {
		require.Positive(f.t, node.PID)
		pids = append(pids, node.PID)
	}
	return pids
}

// listSlots names the shard and the generation of each stream.
func (f *fixture) listSlots() (slots []string) {
	for _, layout := range []string{tempcluster.LayoutCurrent, tempcluster.LayoutTarget} {
		slots = append(slots, queryColumn[string](f, f.connectPrimaries(layout),
			"SELECT format('%s %s', split_part(current_setting('cluster_name'), '-', 1), "+
				"slot_name) FROM pg_replication_slots WHERE starts_with(slot_name, 'pgrekey_move')")...)
	}
	return slots
}

// This test is not parallel: a transfer can wait for two switchovers, which stay within 2 s only while cores are free.
func TestRestart_OfEverythingInTheMiddleOfAMove(t *testing.T) {
	testRestartDuringMove(createFixture(t, oldShardCount, workload.ShapeNarrow, workload.AccountSchema))
}

// The limit of 2 s is an expected failure in some runs of this test, which competes with the other clusters for the cores.
func TestRestart_OfEverythingBesideOtherClusters(t *testing.T) {
	f := startFixture(t, oldShardCount, workload.ShapeNarrow, workload.AccountSchema)
	f.expectsSlowWrites = true
	testRestartDuringMove(f)
}

func testRestartDuringMove(f *fixture) {
	t := f.t
	require.NoError(t, workload.SeedAccounts(f.ctx, f.getClusterStatus().Routers[0].DSN))
	load := testLoad
	load.DSNs, load.ValidatesConnections, load.TransferRate = f.listFailoverDSNs(), true, 40
	require.NoError(t, f.StartLoad(f.ctx, load))
	f.runScript("start --wait; cutover --percent 50")

	listPrimaries := func() []string {
		return slices.Concat(f.listPrimaryDSNs(tempcluster.LayoutCurrent), f.listPrimaryDSNs(tempcluster.LayoutTarget))
	}
	previousPIDs, previousSlots, previousPrimaries := f.listPIDs(), f.listSlots(), listPrimaries()
	output, err := f.RunCommand(f.ctx, "cluster", "restart")
	require.NoError(t, err)
	t.Log(string(output))
	for _, pid := range f.listPIDs() {
		require.NotContains(t, previousPIDs, pid)
	}
	require.Equal(t, previousPrimaries, listPrimaries())

	f.runScript("verify; cutover")
	require.Len(t, previousSlots, oldShardCount+newShardCount)
	require.Equal(t, previousSlots, f.listSlots(), "a shard was copied again")
	f.requireMatch(tempcluster.LayoutTarget, newShardCount)
}

func TestSwitchover_OfAShardWithoutWritesDuringAMove(t *testing.T) {
	f := startFixture(t, oldShardCount, workload.ShapeNarrow)
	f.runScript("start --wait")
	previousSlots := f.listSlots()
	_, err := f.RunCommand(f.ctx, "cluster", "switchover", "--shard", "shard1_000")
	require.NoError(t, err)
	f.runScript("verify")
	require.Equal(t, previousSlots, f.listSlots(), "a shard was copied again")
}
