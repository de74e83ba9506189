package endurance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
)

func TestHorizonLog_ChargesOnlyWhatTheApplicationDoesNotHold(t *testing.T) {
	t.Parallel()
	for heldID, expectedSeconds := range map[int64]float64{10: 4, 20: 1, 55: 0, 60: 0} {
		var horizons horizonLog
		var duration time.Duration
		// The application's transaction 20 stays open from second 1 to second 3.
		for second, applicationID := range []int64{10, 20, 20, 20, 50, 60} {
			duration = horizons.recordSample(time.Unix(int64(second), 0), applicationID, min(heldID, applicationID))
		}
		require.InDelta(t, expectedSeconds, duration.Seconds(), 0, "ID %d", heldID)
		require.Zero(t, horizons.recordSample(time.Unix(30, 0), 45, 45), "after a failover")
	}
}

func TestHorizonLog_ChargesAnOldXminFromItsAppearance(t *testing.T) {
	t.Parallel()
	var horizons horizonLog
	for _, sample := range []struct{ second, heldID, expectedSeconds int64 }{{1, 1, 0}, {2, 2, 0}, {40, 40, 0}, {41, 1, 0}, {60, 20, 19}} {
		duration := horizons.recordSample(time.Unix(sample.second, 0), sample.second, sample.heldID)
		require.Equal(t, time.Duration(sample.expectedSeconds)*time.Second, duration, "second %d", sample.second)
	}
}

func TestHotRow_AcceptCounter(t *testing.T) {
	t.Parallel()
	row := hotRow{counter: 5, unknownCount: 1}
	require.True(t, row.acceptCounter(6, 1))
	require.True(t, row.acceptCounter(8, 1), "the update without a reply may commit late")
	require.False(t, row.acceptCounter(10, 1), "a duplicated update")
	require.False(t, row.acceptCounter(10, 1), "a lost update")
	require.True(t, row.acceptCounter(10, 0))
}

func TestMemoryLog_DistinguishesGrowthFromPeaks(t *testing.T) {
	t.Parallel()
	samples := memoryLog{}
	for index := range 120 {
		samples["growing"] = append(samples["growing"], 100e6+3e6*float64(index))
		samples["oscillating"] = append(samples["oscillating"], 100e6+50e6*float64(index%4))
	}
	trends := samples.computeTrends()
	require.False(t, trends[0].isFlat(), trends[0])
	require.True(t, trends[1].isFlat(), trends[1])
}

func TestSourceRecord_UpdateRecord(t *testing.T) {
	t.Parallel()
	var record sourceRecord
	for _, step := range []struct {
		second, generation, term       int64
		isCopiedAgain, followsFailover bool
	}{{0, 1, 1, false, false}, {10, 0, 2, false, true}, {20, 1, 2, false, true}, {30, 2, 2, true, true}, {300, 3, 2, true, false}} {
		isCopiedAgain, followsFailover := record.updateRecord(time.Unix(step.second, 0), step.generation, step.term)
		require.Equal(t, []bool{step.isCopiedAgain, step.followsFailover}, []bool{isCopiedAgain, followsFailover}, "second %d", step.second)
	}
}

func TestRepetitionMonitor_MeasuresTheTimeBelowEarlierProgress(t *testing.T) {
	t.Parallel()
	for _, state := range []string{"copying", "streaming"} {
		monitor := newRepetitionMonitor()
		for index, step := range []struct {
			scannedRole                string
			byteCount, expectedSeconds int64
		}{{"standby", 50, 0}, {"", 0, 0}, {"standby", 10, 10}, {"primary", 50, 20}, {"standby", 51, 0}} {
			monitor.setCopiedBytes("new", map[string]int64{"old": step.byteCount})
			repeated := monitor.recordStatus(time.Unix(10*int64(index), 0), &tempcluster.MoveStatus{Sources: []tempcluster.SourceStatus{
				{Shard: "old", State: state, ScannedRole: step.scannedRole, ScannedBytes: step.byteCount, TotalBytes: 100},
			}})
			require.Equal(t, time.Duration(step.expectedSeconds)*time.Second, repeated.duration, "step %d in state %s", index, state)
		}
		require.Equal(t, 20*time.Second, monitor.longest.duration)
	}
}
