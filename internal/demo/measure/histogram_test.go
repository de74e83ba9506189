package measure_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/demo/measure"
)

func TestLatencies_ComputePercentiles(t *testing.T) {
	t.Parallel()
	reads, merged := measure.NewLatencies(), measure.NewLatencies()
	for index := range 100 {
		reads.AddRequest(false, time.Duration(index+1)*time.Millisecond)
	}
	merged.AddRequest(true, time.Second)
	merged.AddLatencies(reads)
	latency := merged.ComputePercentiles()
	require.Equal(t, 101, latency.All.Count)
	for expected, actual := range map[float64]float64{
		50: latency.Reads.P50, 99: latency.Reads.P99, 100: latency.All.P99, 1000: latency.Writes.Max,
	} {
		require.InEpsilon(t, expected*1.005, actual, 0.005)
	}
}
