package preflight

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoadHistory_ComputeObservation(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		history  loadHistory
		expected time.Duration
	}{
		"short history":  {loadHistory{writeCount: 4384, writesPerSecond: 1000, diskBytes: 1e12}, 12 * time.Second},
		"long history":   {loadHistory{writeCount: 20000, writesPerSecond: 1000, diskBytes: 1e12}, 0},
		"slow writes":    {loadHistory{writeCount: 100, writesPerSecond: 50, diskBytes: 1e12}, maxObservation},
		"rare writes":    {loadHistory{writeCount: 600, writesPerSecond: 1, diskBytes: 1e12}, 0},
		"idle cluster":   {loadHistory{writeCount: 5, writesPerSecond: 10, diskBytes: 1e12}, 0},
		"small database": {loadHistory{writeCount: 4384, writesPerSecond: 1000, diskBytes: 200e6}, 4 * time.Second},
		"tiny database":  {loadHistory{writeCount: 100, writesPerSecond: 1000, diskBytes: 40e6}, 0},
	} {
		require.Equal(t, testCase.expected, testCase.history.computeObservation(64), name)
	}
}
