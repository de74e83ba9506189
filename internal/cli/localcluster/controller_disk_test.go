package localcluster_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/fileutil"
	"github.com/pgrekey/pgrekey/internal/base/process"
	"github.com/pgrekey/pgrekey/internal/base/shorttest"
	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/cluster/etcdstore"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// manualControllers starts and stops the controllers of a cluster whose supervisor is paused.
type manualControllers struct {
	*testCluster
	store *etcdstore.Store
	pids  []int
}

func startManualControllers(t *testing.T) *manualControllers {
	t.Helper()
	shorttest.SkipServerTest(t)
	cluster := startCluster(t, "--replicas", "1")
	status := cluster.getStatus()
	sendSignal(t, syscall.SIGSTOP, status.SupervisorPID)
	controllers := &manualControllers{testCluster: cluster, store: cluster.openStore()}
	for _, controller := range status.Controllers {
		controllers.pids = append(controllers.pids, controller.PID)
	}
	return controllers
}

func (c *manualControllers) buildArguments(index int) []string {
	return []string{"controller", "--config", filepath.Join(c.directory, config.ClusterFileName), "--name", fmt.Sprint("controller", index)}
}

func (c *manualControllers) getNodeDirectory(index int) string {
	return filepath.Join(c.directory, "nodes", fmt.Sprint("controller", index))
}

// startControllers starts processes that `cluster down` stops.
func (c *manualControllers) startControllers(indexes ...int) {
	c.t.Helper()
	for _, index := range indexes {
		logFile, err := os.OpenFile(filepath.Join(c.directory, "logs", fmt.Sprintf("controller%d.log", index)), os.O_WRONLY|os.O_APPEND, 0)
		require.NoError(c.t, err)
		command := exec.Command(executable, c.buildArguments(index)...)
		command.Stderr = logFile
		started, err := process.Start(command)
		require.NoError(c.t, err)
		require.NoError(c.t, logFile.Close())
		c.pids[index] = started.PID
	}
}

// stopControllers returns when no thread of them is left to hold a port or to write a file.
func (c *manualControllers) stopControllers(indexes ...int) {
	c.t.Helper()
	for _, index := range indexes {
		sendSignal(c.t, syscall.SIGKILL, c.pids[index])
		waitUntil(c.t, "the controller has exited", func() bool {
			threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", c.pids[index]))
			return len(threads) <= 1 && process.ReadCommandLine(c.pids[index]) == ""
		})
	}
}

// storeValue commits value to etcd, in a field that a shard with one replica does not use.
func (c *manualControllers) storeValue(value uint32) {
	c.t.Helper()
	waitUntil(c.t, "etcd commits", func() bool {
		ctx, cancel := context.WithTimeout(c.t.Context(), 5*time.Second)
		defer cancel()
		_, err := c.store.UpdateGroup(ctx, "shard1_000", func(group *shardmap.Group) error {
			group.LastTimeline = value
			return nil
		})
		return err == nil
	})
}

// tryLoadValue returns the value of storeValue, or 0 if etcd has no quorum.
func (c *manualControllers) tryLoadValue() uint32 {
	ctx, cancel := context.WithTimeout(c.t.Context(), 2*time.Second)
	defer cancel()
	state, err := c.store.LoadState(ctx)
	if err != nil {
		return 0
	}
	return state.Groups["shard1_000"].LastTimeline
}

// waitForValue requires that the first answer of etcd is expected.
func (c *manualControllers) waitForValue(expected uint32) {
	c.t.Helper()
	var value uint32
	waitUntil(c.t, "etcd answers", func() bool {
		value = c.tryLoadValue()
		return value != 0
	})
	require.Equal(c.t, expected, value)
}

// startWaitingController requires that etcd has no quorum until the controller has logged that it waits.
func (c *manualControllers) startWaitingController(index int) {
	c.t.Helper()
	countWarnings := func() int { return c.countLogLines(fmt.Sprint("controller", index), "trust-disk") }
	warningCount := countWarnings()
	c.startControllers(index)
	waitUntil(c.t, "the controller logs that it waits", func() bool {
		require.Zero(c.t, c.tryLoadValue(), "a disk that may be old has voted")
		return countWarnings() > warningCount
	})
}

// The old disk and the lagging member are a majority, but only the absent member has the last commit.
func TestController_OldDiskAndLaggingMemberAreNoQuorum(t *testing.T) {
	t.Parallel()
	for name, isInPlace := range map[string]bool{"replaced directory": false, "changed files overwritten": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startManualControllers(t)
			c.storeValue(100)
			c.stopControllers(1)
			sendSignal(t, syscall.SIGSTOP, c.pids[0])
			restore := copyDirectory(t, c.getNodeDirectory(0))
			if isInPlace {
				paths, _ := filepath.Glob(filepath.Join(c.getNodeDirectory(0), "etcd", "member", "wal", "*.wal"))
				require.Len(t, paths, 1)
				copyPath := filepath.Join(t.TempDir(), "copy")
				require.NoError(t, exec.Command("cp", "-a", paths[0], copyPath).Run())
				restoreDatabase := copyFiles(t, filepath.Join(c.getNodeDirectory(0), "etcd", "member", "snap"))
				restore = func() {
					restoreDatabase()
					require.NoError(t, exec.Command("cp", "-a", copyPath, paths[0]).Run())
				}
			}
			sendSignal(t, syscall.SIGCONT, c.pids[0])
			c.storeValue(200)
			c.stopControllers(0, 2)
			restore()
			c.startControllers(1)
			c.startWaitingController(0)
			c.startControllers(2)
			c.waitForValue(200)
		})
	}
}

// A member that is never removed leaves three voters at all times.
func TestController_RestartKeepsItsVote(t *testing.T) {
	t.Parallel()
	if fileutil.ReadIdentity(t.TempDir()) == "" {
		t.Skip("this kernel or file system has no disk IDs")
	}
	c := startManualControllers(t)
	c.storeValue(100)
	joinCount := c.countLogLines("controller*", "as a learner")
	c.stopControllers(0)
	c.storeValue(200)
	c.startControllers(0)
	c.waitUntilHealthy()
	require.Equal(t, joinCount, c.countLogLines("controller*", "as a learner"))

	// controller2 does not return.
	c.stopControllers(2, 1, 0)
	c.startControllers(0, 1)
	c.waitForValue(200)
}

// To a controller, a reboot and a copy of its disk are the same.
func TestController_TrustsItsDiskOnCommandWhileAMemberIsAbsent(t *testing.T) {
	t.Parallel()
	c := startManualControllers(t)
	c.storeValue(100)
	c.stopControllers(2)
	runTrustDisk := func() {
		_, err := runCommand(slices.Insert(c.buildArguments(0), 1, "trust-disk")...)
		require.NoError(t, err)
	}
	runTrustDisk() // It does not apply to a later process.
	c.stopControllers(0)
	copyDirectory(t, c.getNodeDirectory(0))()
	c.startWaitingController(0)
	runTrustDisk()
	c.waitForValue(100)
}
