package localcluster_test

import (
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// The primary returns with a copy that is newer than the watermark, while the only standby with the last rows is absent.
func TestFailover_RecentCopyAndStaleStandbyAreNoQuorum(t *testing.T) {
	t.Parallel()
	for name, isInPlace := range map[string]bool{"replaced directory": false, "changed files overwritten": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t)
			primary, standbys := cluster.getReplicas()
			var controllerPIDs []int
			for _, controller := range cluster.getStatus().Controllers {
				controllerPIDs = append(controllerPIDs, controller.PID)
			}
			cluster.insertRows(1)
			standbys[1].takeOffline()
			sendSignal(t, syscall.SIGSTOP, controllerPIDs...) // The watermark stays before the copy.
			primary.signalHost(syscall.SIGSTOP)
			restorePrimary := copyDirectory(t, primary.instance.Directory)
			if isInPlace {
				restorePrimary = copyFiles(t, primary.instance.GetDataPath("pg_wal"))
			}
			primary.signalHost(syscall.SIGCONT)
			cluster.insertRows(20)
			primary.takeOffline()
			standbys[0].takeOffline()
			sendSignal(t, syscall.SIGCONT, controllerPIDs...)
			restorePrimary()
			primary.bringOnline()
			standbys[1].bringOnline()
			cluster.waitForLog("controller*", "may have been restored from an old disk")
			require.True(t, cluster.getStatus().Shards[0].IsElecting)
			standbys[0].bringOnline()
			cluster.requireConsistency()
		})
	}
}

// copyFiles returns a function that overwrites the files in directory with their present content and times, as rsync does.
func copyFiles(t *testing.T, directory string) (restore func()) {
	t.Helper()
	copyPath := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, exec.Command("cp", "-a", directory, copyPath).Run())
	return func() { require.NoError(t, exec.Command("cp", "-a", copyPath+"/.", directory).Run()) }
}
