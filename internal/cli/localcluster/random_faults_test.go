package localcluster_test

import (
	"flag"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/cluster/clusterstatus"
)

var (
	faultSeed  = flag.Uint64("fault-seed", 1, "seed of TestFailover_OverlappingFaults")
	faultCount = flag.Int("fault-count", 20, "number of faults in TestFailover_OverlappingFaults")
)

// Faults follow each other without waiting for recovery, so they interrupt elections, promotions and rewinds.
func TestFailover_OverlappingFaults(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	random := rand.New(rand.NewPCG(*faultSeed, 0))
	stopWriters := cluster.startWriters()
	for range *faultCount {
		status := cluster.getStatus()
		replicas := status.Shards[0].Replicas
		primaryIndex := slices.IndexFunc(replicas, func(replica clusterstatus.Replica) bool { return replica.Role == clusterstatus.RolePrimary })
		index := random.IntN(len(replicas))
		pids := []int{
			replicas[primaryIndex].PID, replicas[primaryIndex].PID, replicas[index].PID, status.Agents[index].PID, status.Controllers[index].PID,
		}
		pid, isPause := pids[random.IntN(len(pids))], random.IntN(4) == 0
		delay := time.Duration(random.IntN(600)) * time.Millisecond
		switch {
		case pid == 0:
		case isPause:
			sendSignal(t, syscall.SIGSTOP, pid)
			time.Sleep(4 * delay)
			sendSignal(t, syscall.SIGCONT, pid)
		default:
			sendSignal(t, syscall.SIGKILL, pid)
			time.Sleep(delay)
		}
	}
	stopWriters()
	cluster.requireConsistency()
	require.Greater(t, cluster.getStatus().Shards[0].Term, int64(1))
}
