package throttle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/model/throttle"
)

func TestMeter_MeasuresTheRateAndItsLimit(t *testing.T) {
	t.Parallel()
	const stepInterval = 10 * time.Millisecond
	limits := shardmap.Throttle{MinRate: 10e6, MaxRate: 100e6}
	var meter throttle.Meter
	now := time.Unix(0, 0)
	for _, test := range []struct {
		bytesPerSecond int
		waitTime       time.Duration
		expected       throttle.Limit
	}{
		{96e6, stepInterval, throttle.LimitMaxRate},
		{50e6, stepInterval, throttle.LimitLatency},
		{10e6, stepInterval, throttle.LimitMinRate},
		{50e6, stepInterval / 10, throttle.LimitShards},
	} {
		for range 600 {
			meter.RecordStep(now, now.Add(test.waitTime), test.bytesPerSecond/100)
			now = now.Add(stepInterval)
		}
		usage := meter.MeasureUsage(now)
		require.InEpsilon(t, test.bytesPerSecond, usage.BytesPerSecond, 0.01)
		require.Equal(t, test.expected, usage.FindLimit(limits))
	}
	require.Zero(t, meter.MeasureUsage(now.Add(time.Minute)))
}
