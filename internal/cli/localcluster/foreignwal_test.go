package localcluster_test

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A promoted standby has the highest timeline. After a full restart, it must not win over the replicas that have the later rows.
func TestFailover_StandbyThatWasPromotedByHandDoesNotWin(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.insertRows(3)
	primary, standbys := cluster.getReplicas()
	sendSignal(t, syscall.SIGSTOP, standbys[0].agentPID)
	require.True(t, requireValue[bool](t, standbys[0].DSN, "SELECT pg_promote()"))
	cluster.insertRows(3)
	standbys[0].takeOffline()
	standbys[1].takeOffline()
	primary.takeOffline()
	for _, replica := range append(standbys, primary) {
		// A new change time ends the proof that the disk is not old, as a reboot does.
		require.NoError(t, os.Chtimes(replica.instance.GetDataPath("PG_VERSION"), time.Now(), time.Now()))
		replica.bringOnline()
	}
	cluster.requireConsistency()
	require.Positive(t, cluster.countLogLines(standbys[0].Host, "ran as a primary without an election"))
}
