package reader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMeter_PredictDelivery(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		backlogs     []int64
		expectedTime time.Duration // 0 for no prediction.
	}{
		"a burst after an empty backlog":                  {[]int64{0, 0, 100, 95, 90, 85, 80}, 4 * time.Second},
		"a recovery after a stall":                        {[]int64{10, 20, 30, 25, 20, 15, 10}, time.Second / 2},
		"a growing backlog that falls with each delivery": {[]int64{10, 20, 15, 25, 20, 30, 25}, 0},
		"a constant backlog":                              {[]int64{10, 10, 10, 10, 10, 10, 10}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var m meter
			for _, backlogBytes := range test.backlogs {
				m.releaseTime = m.releaseTime.Add(sampleInterval)
				m.rateSamples = append(m.rateSamples, rateSample{time: m.releaseTime, backlogBytes: backlogBytes})
			}
			remainingTime, isShrinking := m.predictDelivery(m.releaseTime)
			require.Equal(t, test.expectedTime, remainingTime)
			require.Equal(t, test.expectedTime > 0, isShrinking)
		})
	}
}
