package localcluster_test

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/process"
	"github.com/pgrekey/pgrekey/internal/cluster/clusterstatus"
)

// requireFailover proves that the controllers have a quorum and the current state.
func (c *testCluster) requireFailover(primary testReplica) {
	c.t.Helper()
	term := c.getStatus().Shards[0].Term
	sendSignal(c.t, syscall.SIGKILL, primary.PID)
	c.waitForNewTerm(term)
	c.insertRows(1)
}

// killControllers calls whileStopped before the supervisor can restart the controllers.
func (c *testCluster) killControllers(whileStopped func(), indexes ...int) {
	c.t.Helper()
	status := c.getStatus()
	sendSignal(c.t, syscall.SIGSTOP, status.SupervisorPID)
	for _, index := range indexes {
		pid := status.Controllers[index].PID
		sendSignal(c.t, syscall.SIGKILL, pid)
		waitUntil(c.t, "the controller has exited", func() bool { return process.ReadCommandLine(pid) == "" })
	}
	whileStopped()
	sendSignal(c.t, syscall.SIGCONT, status.SupervisorPID)
}

func TestController_ReturnsWithOldOrEmptyDisk(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	var restore func()
	cluster.killControllers(func() { restore = copyDirectory(t, filepath.Join(cluster.directory, "nodes", "controller0")) }, 0)
	primary, _ := cluster.getReplicas()
	cluster.requireFailover(primary)
	cluster.waitUntilHealthy()

	cluster.killControllers(restore, 0)
	cluster.waitUntilHealthy()
	cluster.killControllers(func() { require.NoError(t, os.RemoveAll(filepath.Join(cluster.directory, "nodes", "controller1"))) }, 1)
	primary, _ = cluster.getReplicas()
	require.Positive(t, cluster.countLogLines("controller1", "joined etcd as a learner"))

	// The two replaced members are now the quorum.
	pausedPID := cluster.getStatus().Controllers[2].PID
	sendSignal(t, syscall.SIGSTOP, pausedPID)
	cluster.requireFailover(primary)
	sendSignal(t, syscall.SIGCONT, pausedPID)
	cluster.requireConsistency()
}

func TestController_LeaderIsPausedThenAllAreKilled(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	primary, _ := cluster.getReplicas()
	isLeader := func(controller clusterstatus.Controller) bool { return controller.IsLeader }
	status := cluster.waitForStatus("a controller leads", func(status *clusterstatus.Status) bool {
		return slices.ContainsFunc(status.Controllers, isLeader)
	})
	leaderPID := status.Controllers[slices.IndexFunc(status.Controllers, isLeader)].PID
	sendSignal(t, syscall.SIGSTOP, leaderPID)
	cluster.requireFailover(primary)
	sendSignal(t, syscall.SIGCONT, leaderPID)
	cluster.waitUntilHealthy()

	cluster.killControllers(func() {
		cluster.insertRows(5)
		require.Len(t, cluster.getStatus().Shards, 1, "the agents answer for the controllers")
	}, 0, 1, 2)
	primary, _ = cluster.getReplicas()
	cluster.requireFailover(primary)
	cluster.requireConsistency()
}
