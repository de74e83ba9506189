package deployment_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/demo/experiment"
	"github.com/pgrekey/pgrekey/test/deployment"
	"github.com/pgrekey/pgrekey/test/faults"
)

const millisecond = int64(time.Millisecond)

func newProbe(shard string, startMS, endMS int64) faults.Probe {
	return faults.Probe{Shard: shard, StartTime: startMS * millisecond, EndTime: endMS * millisecond}
}

func TestMeasureProbes(t *testing.T) {
	t.Parallel()
	timeline := experiment.Timeline{
		Phases: []experiment.PhaseChange{{Time: 5000 * millisecond, Phase: "cutover"}},
		Elections: []experiment.Election{
			{Time: 1050 * millisecond, Shard: "a", IsCrash: true},
			{Time: 7500 * millisecond, Shard: "b"},
		},
	}
	result := deployment.MeasureProbes([]faults.Probe{
		newProbe("a", 0, 1), newProbe("a", 1010, 1150), newProbe("a", 1000, 1200), newProbe("b", 1100, 1102),
		newProbe("b", 6000, 8700), newProbe("b", 6010, 8800), newProbe("a", 7000, 7003), newProbe("a", 9000, 9004),
		newProbe("", 9000, 9100), newProbe("", 9200, 9700),
	}, timeline)

	require.Equal(t, []deployment.Outage{
		{Shard: "a", Cause: deployment.CauseCrash, Phase: experiment.PhaseNone, StartTime: 1000 * millisecond, Duration: 200 * time.Millisecond},
		{Shard: "b", Cause: deployment.CauseSilence, Phase: "cutover", StartTime: 6010 * millisecond, Duration: 2790 * time.Millisecond},
		{Shard: "", Cause: deployment.CauseOther, Phase: "cutover", StartTime: 9200 * millisecond, Duration: 500 * time.Millisecond},
	}, result.Outages)
	require.Equal(t, deployment.Latencies{
		DuringFailover: []time.Duration{2 * time.Millisecond}, Otherwise: []time.Duration{time.Millisecond},
	}, result.WithoutMove)
	require.Equal(t, deployment.Latencies{
		DuringFailover: []time.Duration{3 * time.Millisecond}, Otherwise: []time.Duration{4 * time.Millisecond},
	}, result.DuringMove)
}
