package e2e_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/internal/demo/workload"
)

func TestMove_RunRetireAndMoveAgain(t *testing.T) {
	f := startLoadedFixture(t)
	f.runScript("plan")
	require.Equal(t, tempcluster.PhaseNone, f.getMoveStatus().Phase)
	f.runScript("run")
	status := f.getMoveStatus()
	require.True(t, status.IsVerified)
	require.Greater(t, status.CopiedBytes, int64(datasetBytes*0.9))
	require.Less(t, status.MaxWritePauseMS, float64(tempcluster.WriteWaitLimit.Milliseconds()))
	f.requireMatch(tempcluster.LayoutTarget, newShardCount)

	f.startLoad()
	f.runScript("retire --yes")
	require.Equal(t, tempcluster.PhaseRetired, f.getMoveStatus().Phase)
	require.Len(t, f.getClusterStatus().ListShards(tempcluster.LayoutRetired), oldShardCount)
	f.runScript("cleanup --yes")
	require.Empty(t, f.getClusterStatus().ListShards(tempcluster.LayoutRetired))
	f.requireMatch(tempcluster.LayoutCurrent, newShardCount)

	f.startLoad()
	f.runScript("run --shards 2 --key " + workload.OldKey + "; sleep 1s; retire --yes")
	f.requireMatch(tempcluster.LayoutCurrent, 2)
}

func TestMove_Abort(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		script       string
		movedPercent int
	}{
		"before the copy ends": {"start", 0},
		"at 0 percent":         {"start --wait; verify", 0},
		"at 50 percent":        {"start --wait; verify; cutover --percent 50; sleep 2s", 50},
		"at 100 percent":       {"run; sleep 2s", 100},
	} {
		t.Run(name, func(t *testing.T) {
			f := startLoadedFixture(t)
			f.runScript(test.script)
			status := f.getMoveStatus()
			require.InDelta(t, status.RangeCount*test.movedPercent/100, status.MovedRangeCount, 1)
			f.runScript("abort")
			require.Equal(t, tempcluster.PhaseAborted, f.getMoveStatus().Phase)
			f.requireMatch(tempcluster.LayoutCurrent, oldShardCount)
			require.Empty(t, queryColumn[string](f, f.connectPrimaries(tempcluster.LayoutCurrent),
				"SELECT slot_name FROM pg_replication_slots WHERE slot_type = 'logical' UNION ALL SELECT pubname FROM pg_publication"))
		})
	}
}

func TestMove_RollbackThenSecondCutover(t *testing.T) {
	f := startFixture(t, oldShardCount, workload.ShapeJSONB)
	f.startLoad()
	f.runScript("run; sleep 1s; rollback")
	require.Equal(t, tempcluster.PhaseStreaming, f.getMoveStatus().Phase)
	f.requireMatch(tempcluster.LayoutCurrent, oldShardCount)
	f.startLoad()
	f.requireMatchAfterCutoverAndAbort()
}

func TestMove_SplitOnTheSameKey(t *testing.T) {
	f := startFixture(t, oldShardCount, workload.ShapeNarrow)
	f.startLoad()
	f.runScript("start --wait --key " + workload.OldKey + "; verify; cutover --percent 50; sleep 2s")
	f.requireMatchAfterCutoverAndAbort()
}

func TestMove_FromOneShard(t *testing.T) {
	f := startFixture(t, 1, workload.ShapeRandomText)
	f.startLoad()
	f.runScript("start --wait; verify; cutover --percent 50; sleep 2s")
	output, err := f.createCommand("reshard", "cutover", "--percent", "10").CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "which is more than --percent 10")
	f.runScript("cutover; sleep 1s; retire --yes")
	f.requireMatch(tempcluster.LayoutCurrent, newShardCount)
}

func TestMove_ContinuesAfterClusterRestart(t *testing.T) {
	f := startLoadedFixture(t)
	restartCluster := func() {
		f.StopLoad()
		_, err := f.RunCommand(f.ctx, "cluster", "down")
		require.NoError(t, err)
		require.NoError(t, f.Start(f.ctx))
		f.startLoad()
	}
	f.runScript("start")
	f.waitUntil("the copy has begun", func() bool {
		status := f.getMoveStatus()
		return status.Phase == "copying" || status.CopiedBytes > 0
	})
	restartCluster()
	f.waitUntilStreaming()
	f.runScript("verify; cutover --percent 50; sleep 1s")
	movedRangeCount := f.getMoveStatus().MovedRangeCount
	restartCluster()
	require.Equal(t, movedRangeCount, f.getMoveStatus().MovedRangeCount)
	f.requireMatchAfterCutoverAndAbort()
}

func TestMove_PauseStopsTheCopyAndTheCutsButNotTheTail(t *testing.T) {
	f := startLoadedFixture(t)
	f.runScript("start; pause")
	f.waitUntil("the move has reached the copy", func() bool { return f.getMoveStatus().Phase == "copying" })
	f.waitForDuration(3 * soakDuration)
	status := f.getMoveStatus()
	require.Equal(t, "copying", status.Phase)
	require.Less(t, status.CopiedBytes, int64(datasetBytes/2))
	f.runScript("resume")
	f.waitUntilStreaming()

	f.runScript("verify; pause")
	pausedCutover := f.startScript("cutover")
	f.waitForDuration(2 * soakDuration)
	f.waitUntilFollowersMatch(tempcluster.LayoutTarget)
	require.Zero(t, f.getMoveStatus().MovedRangeCount)
	f.startLoad()
	f.runScript("resume")
	if err := <-pausedCutover; err != nil {
		require.ErrorContains(t, err, "paused")
	}
	f.requireMatchAfterCutoverAndAbort()
}
