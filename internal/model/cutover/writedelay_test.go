package cutover_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/cutover"
)

// The lag of each case changes by a constant amount in each of 60 seconds.
func TestDelayController_ChooseDelay(t *testing.T) {
	const maxDelay = 500 * time.Millisecond
	for name, test := range map[string]struct {
		initialDelay, initialLag, lagChange time.Duration
		writeRate                           float64
		expectedDelay                       time.Duration
	}{
		"overloaded":                  {0, time.Second, 900 * time.Millisecond, 1000, maxDelay},
		"constant lag":                {0, time.Second, 0, 100, maxDelay},
		"stalled from the beginning":  {0, time.Second, time.Second, 1000, 0},
		"stalled later":               {maxDelay, time.Second, time.Second, 1000, 0},
		"backlog with few writers":    {0, time.Hour, -time.Second, 10, 0},
		"backlog with slowed writers": {maxDelay / 4, time.Hour, -time.Second, 10, maxDelay / 4},
		"caught up":                   {maxDelay, 0, 0, 100, 0},
	} {
		var controller cutover.DelayController
		delay, sample := test.initialDelay, cutover.StreamSample{Time: time.Now(), Lag: test.initialLag, WriteRate: test.writeRate, ApplyRate: 100}
		for range 60 {
			delay = controller.ChooseDelay(delay, sample)
			sample.Time, sample.Lag = sample.Time.Add(time.Second), sample.Lag+test.lagChange
		}
		require.Equal(t, test.expectedDelay, delay, name)
	}
}

// Each batch has all changes that were written before it began, so the batches of an overloaded applier grow.
func TestDelayController_DrainsApplierWithGrowingBatches(t *testing.T) {
	const clientCount, pause, step = 4, 20 * time.Millisecond, 100 * time.Millisecond
	for _, applyRate := range []float64{25, 50, 100} {
		var controller cutover.DelayController
		var delay time.Duration
		now := time.Now()
		appliedTime, batchStartTime, batchRowCount, queuedRowCount := now.Add(-time.Second), now, 200.0, 0.0
		for deadline := now.Add(10 * time.Minute); now.Sub(appliedTime) > 2*step; now = now.Add(step) {
			require.True(t, now.Before(deadline), "the lag is %s at an applyRate of %g", now.Sub(appliedTime), applyRate)
			writeRate := clientCount / (pause + delay).Seconds()
			queuedRowCount += writeRate * step.Seconds()
			if batchRowCount -= applyRate * step.Seconds(); batchRowCount <= 0 {
				appliedTime, batchStartTime, batchRowCount, queuedRowCount = batchStartTime, now, queuedRowCount, 0
			}
			delay = controller.ChooseDelay(delay, cutover.StreamSample{Time: now, Lag: now.Sub(appliedTime), WriteRate: writeRate, ApplyRate: applyRate})
		}
	}
}

func TestDelayController_RecoveryFromOutageRaisesDelayByOneStep(t *testing.T) {
	var controller cutover.DelayController
	startTime := time.Now()
	controller.ChooseDelay(0, cutover.StreamSample{Time: startTime})
	sample := cutover.StreamSample{Time: startTime.Add(10 * time.Second), Lag: time.Second, WriteRate: 100, ApplyRate: 100}
	require.Equal(t, cutover.Deadline/32, controller.ChooseDelay(0, sample))
}

// The applier commits one short batch, and none in the following 10 seconds.
func TestDelayController_DelayKeepsRisingDuringLongBatch(t *testing.T) {
	var controller cutover.DelayController
	sample := cutover.StreamSample{Time: time.Now(), Lag: 2 * time.Second, WriteRate: 180, ApplyRate: 25}
	delay := controller.ChooseDelay(0, sample)
	sample.Lag -= time.Second
	for range 6 {
		sample.Time, sample.Lag = sample.Time.Add(2*time.Second), sample.Lag+2*time.Second
		delay = controller.ChooseDelay(delay, sample)
	}
	require.Equal(t, cutover.Deadline/2, delay)
}
