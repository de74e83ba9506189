package e2e_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/shorttest"
	"github.com/pgrekey/pgrekey/internal/demo/experiment"
	"github.com/pgrekey/pgrekey/internal/demo/measure"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/internal/demo/workload"
	"github.com/pgrekey/pgrekey/test/deployment"
	"github.com/pgrekey/pgrekey/test/peer"
)

func TestDeployment_MeasuresAndChecksAMove(t *testing.T) {
	shorttest.SkipServerTest(t)
	t.Parallel()
	clusterSlots <- struct{}{}
	defer func() { <-clusterSlots }()
	steps, err := experiment.ParseScript("run", 2, "--hosts=host1,host2")
	require.NoError(t, err)
	checkHosts := experiment.Step{Text: "check the hosts", Action: func(_ context.Context, connection *experiment.Connection) error {
		hosts := map[string]string{}
		for name, group := range connection.View.GetState().Groups {
			hosts[name] = group.GetPrimary().Host
		}
		assert.Equal(t, map[string]string{"shard1_000": "host0", "shard1_001": "host0", "shard3_000": "host1", "shard3_001": "host2"}, hosts)
		return nil
	}}
	loads := []experiment.Load{{WriteRate: 50, ReadRate: 100}}
	config := experiment.Config{
		Passes: []experiment.Pass{
			peer.BuildPass(peer.Options{Shape: workload.ShapeNarrow, TargetShardCount: 2}, loads), {Loads: loads, Steps: append(steps, checkHosts)},
		},
		BaselineDuration: 500 * time.Millisecond, FinalDuration: 500 * time.Millisecond, MeasuresReferences: true,
		StepTimeout: 5 * time.Minute, Progress: t.Output(),
	}
	options := deployment.Options{
		Cluster: tempcluster.ClusterOptions{
			Binary: binaryPath, ReplicaCount: 1, ExtraArguments: append(peer.FormatUpArguments(2, 2), "--hosts=host0"),
		},
		Dataset: workload.DatasetOptions{Shape: workload.ShapeNarrow, ByteCount: 1e6, ShardCount: 2},
	}
	var result *deployment.Result
	require.NoError(t,
		deployment.UseCluster(interruptContext, options, t.Output(), func(ctx context.Context, cluster *deployment.Cluster) error {
			result, err = cluster.Run(ctx, config, false)
			return err
		}))
	for _, move := range result.Moves {
		require.True(t, move.Report.HasPassed(), move.Report.String())
		require.True(t, move.IsComplete)
		require.InEpsilon(t, 1.5e6, move.CopiedBytes, 0.5)
		for _, interval := range []measure.Interval{move.Bare, move.Before, move.During, move.After} {
			require.Positive(t, interval.Latency.All.Count)
		}
	}
	require.Positive(t, result.Moves[1].PredictedSeconds)
}
