package latency_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pgrekey/pgrekey/internal/cluster/latency"
)

func TestHistogram_QuantileIsInTheBucketOfTheExactOne(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		var recorder latency.Recorder
		durations := rapid.SliceOfN(rapid.Int64Range(1, int64(10*time.Second)), 1, 300).Draw(t, "durations")
		var sum time.Duration
		for index, duration := range durations {
			recorder.RecordRequest(uint32(index), latency.KindWrite, time.Duration(duration))
			sum += time.Duration(duration)
		}
		report := recorder.BuildReport()
		slices.Sort(durations)
		expectedIndex, _ := slices.BinarySearch(latency.UpperBounds[:], time.Duration(durations[(len(durations)-1)/2]).Seconds())
		actualIndex, _ := slices.BinarySearch(latency.UpperBounds[:], report[latency.KindWrite].ComputeQuantile(0.5)-1e-12)
		require.Equal(t, expectedIndex, actualIndex)
		require.Equal(t, sum, report[latency.KindWrite].Sum)
		require.Zero(t, report[latency.KindRead].ComputeQuantile(0.99))
	})
}

func TestReport_AddIncreaseIgnoresARestartedRouter(t *testing.T) {
	t.Parallel()
	var running, restarted latency.Recorder
	running.RecordRequest(1, latency.KindWrite, time.Second)
	earlier := running.BuildReport()
	running.RecordRequest(1, latency.KindWrite, time.Minute)
	restarted.RecordRequest(1, latency.KindRead, time.Millisecond)

	var increase latency.Report
	increase.AddIncrease(earlier, restarted.BuildReport())
	require.Zero(t, increase)
	increase.AddIncrease(earlier, running.BuildReport())
	require.Equal(t, time.Minute, increase[latency.KindWrite].Sum)
	require.Equal(t, 10.0, increase[latency.KindWrite].ComputeQuantile(0.01), "the overflow bucket has the highest bound")
}

func TestHistory_StaysBoundedAndKeepsPeaks(t *testing.T) {
	t.Parallel()
	var history latency.History
	startTime, now := time.Unix(0, 0), time.Unix(0, 0)
	addSamples := func(sampleCount int, interval time.Duration, milliseconds float64) {
		for range sampleCount {
			now = now.Add(interval)
			history.AddSample(latency.Sample{Time: now, WriteP99MS: milliseconds})
		}
	}
	hasPeak := func() bool {
		return slices.ContainsFunc(history.ListSamples(), func(sample latency.Sample) bool {
			return sample.WriteP99MS == 900 && sample.Time.Sub(startTime) < 7*time.Minute
		})
	}
	addSamples(150, 2*time.Second, 1)
	addSamples(1, 2*time.Second, 900)
	addSamples(3000, 2*time.Second, 1)
	samples := history.ListSamples()
	require.Len(t, samples, latency.MaxSampleCount)
	require.Equal(t, now.Add(-time.Minute), samples[len(samples)-31].Time, "recent samples keep their resolution")
	require.True(t, hasPeak())
	addSamples(12, time.Hour, 1)
	require.False(t, hasPeak())
}

// BenchmarkRecorder_RecordRequest includes the two reads of the clock that a router adds to a request.
func BenchmarkRecorder_RecordRequest(b *testing.B) {
	var recorder latency.Recorder
	var lastSessionID atomic.Uint32
	processStartTime := time.Now()
	b.RunParallel(func(iterations *testing.PB) {
		for sessionID := lastSessionID.Add(1); iterations.Next(); {
			startTime := time.Since(processStartTime)
			recorder.RecordRequest(sessionID, latency.KindRead, time.Since(processStartTime)-startTime)
		}
	})
}
