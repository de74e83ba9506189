package localcluster_test

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/config"
	"github.com/pgrekey/pgrekey/internal/process"
)

func TestController_ForcesANewClusterAfterTwoLostDisks(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.insertRows(3)
	var survivor *process.Process
	cluster.killControllers(func() {
		for _, name := range []string{"controller1", "controller2"} {
			require.NoError(t, os.RemoveAll(filepath.Join(cluster.directory, "nodes", name)))
		}
		configPath := filepath.Join(cluster.directory, config.ClusterFileName)
		var err error
		survivor, err = process.Start(exec.Command(executable, "controller", "--config", configPath, "--name", "controller0", "--force-new-cluster"))
		require.NoError(t, err)
		t.Cleanup(func() {
			survivor.Signal(syscall.SIGKILL)
			<-survivor.Exited
		})
		// Its port keeps the supervisor's own controller0 from starting.
		waitUntil(t, "the survivor listens", func() bool {
			conn, err := net.Dial("tcp", cluster.loadNode().Controllers[0].FormatAPIAddress())
			return err == nil && conn.Close() == nil
		})
	}, 0, 1, 2)
	cluster.waitUntilHealthy()

	survivor.Signal(syscall.SIGKILL)
	<-survivor.Exited
	cluster.stop()
	cluster.start()
	cluster.requireConsistency()
}
