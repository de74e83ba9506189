package localcluster_test

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/process"
	"github.com/pgrekey/pgrekey/internal/cluster/config"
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
		isListening := func() bool {
			conn, err := net.Dial("tcp", cluster.loadNode().Controllers[0].FormatAPIAddress())
			return err == nil && conn.Close() == nil
		}
		// A killed process loses its command line before its sockets.
		waitUntil(t, "the killed controller has closed its port", func() bool { return !isListening() })
		var err error
		survivor, err = process.Start(exec.Command(executable, "controller", "--config", configPath,
			"--name", "controller0", "--force-new-cluster"))
		require.NoError(t, err)
		t.Cleanup(func() {
			survivor.Signal(syscall.SIGKILL)
			<-survivor.Exited
		})
		// Its port keeps the supervisor's own controller0 from starting.
		waitUntil(t, "the survivor listens", isListening)
	}, 0, 1, 2)
	primary, _ := cluster.getReplicas()

	// The two new members are now the quorum.
	survivor.Signal(syscall.SIGKILL)
	cluster.requireFailover(primary)
	cluster.requireConsistency()

	<-survivor.Exited
	cluster.stopCluster()
	cluster.startCluster()
	cluster.requireConsistency()

	// After the loss of the third disk too, only the shards have the map.
	cluster.killControllers(func() {
		for _, controller := range cluster.loadNode().Controllers {
			require.NoError(t, os.RemoveAll(filepath.Join(cluster.directory, "nodes", controller.Name)))
		}
	}, 0, 1, 2)
	cluster.insertRows(1)
	_, err := runCommand("cluster", "init", "--config", filepath.Join(cluster.directory, config.ClusterFileName), "--shards=1", "--key=id")
	require.ErrorContains(t, err, "has shard shard1_000 of a cluster whose map is lost; run `pgrekey cluster restore`")
	_, err = cluster.run("restore")
	require.NoError(t, err)
	primary, _ = cluster.getReplicas()
	cluster.requireFailover(primary)
	cluster.requireConsistency()
}
