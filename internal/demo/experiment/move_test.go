package experiment_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/demo/checker"
	"github.com/pgrekey/pgrekey/internal/demo/experiment"
	"github.com/pgrekey/pgrekey/internal/demo/measure"
)

func TestMove_IsWithinLatencyLimit(t *testing.T) {
	t.Parallel()
	buildInterval := func(readP99, writeP99, allP99 float64) measure.Interval {
		return measure.Interval{Latency: checker.Latency{
			Reads: checker.Percentiles{P99: readP99}, Writes: checker.Percentiles{P99: writeP99}, All: checker.Percentiles{P99: allP99},
		}}
	}
	fast, slow := buildInterval(3, 9, 6), buildInterval(4, 16, 8)
	for name, test := range map[string]struct {
		bare, during measure.Interval
		expected     bool
	}{
		"under 10 ms":                     {fast, buildInterval(9, 9.9, 9), true},
		"over 10 ms on fast machines":     {fast, slow, false},
		"within 1.25x on slow machines":   {slow, buildInterval(5, 20, 9.9), true},
		"reads over 1.25x":                {slow, buildInterval(5.1, 20, 9.9), false},
		"writes over 1.25x":               {slow, buildInterval(5, 21, 9.9), false},
		"all requests together over 10ms": {slow, buildInterval(5, 20, 10), false},
	} {
		move := experiment.Move{Bare: test.bare, Before: slow, During: test.during}
		require.Equal(t, test.expected, move.IsWithinLatencyLimit(), name)
	}
}
