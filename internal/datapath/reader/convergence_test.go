package reader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/walpos"
	"github.com/pgrekey/pgrekey/internal/model/change"
)

func TestMeter_KeepsTheWriteRateWhileDecodingIsBlocked(t *testing.T) {
	t.Parallel()
	const intervalBytes, intervalCount = 1000, int(2 * rateWindow / sampleInterval)
	s := newOpenScenario()
	var logEnd walpos.LSN
	writeLog := func(isDecoded bool, changeCount int64) {
		logEnd += intervalBytes
		if isDecoded {
			s.decodedCount += changeCount
			s.advanceDecoded(change.Position{LSN: logEnd})
		}
		s.advanceClock(sampleInterval, logEnd)
	}
	for range intervalCount {
		writeLog(true, 25)
	}
	writeLog(true, 0)
	expectedRate := s.meter.measureConvergence(s.now, 0).WriteRate
	require.Positive(t, expectedRate)
	for range intervalCount {
		writeLog(false, 0)
		require.InEpsilon(t, expectedRate, s.meter.measureConvergence(s.now, 0).WriteRate, 0.001)
	}
}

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
