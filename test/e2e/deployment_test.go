package e2e_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/test/deployment"
	"github.com/pgrekey/pgrekey/test/harness"
	"github.com/pgrekey/pgrekey/test/workload"
)

func TestDeployment_MeasuresAndChecksAMove(t *testing.T) {
	t.Parallel()
	clusterSlots <- struct{}{}
	defer func() { <-clusterSlots }()
	result, err := deployment.Run(interruptContext, deployment.Config{
		Cluster: harness.ClusterOptions{Binary: binaryPath, ShardCount: 2, ReplicaCount: 1}, TargetShardCount: 2,
		Dataset:   workload.DatasetOptions{Shape: workload.ShapeNarrow, ByteCount: 1e6},
		WriteRate: 50, ReadRate: 100, LoadFactors: []float64{1}, BaselineDuration: 500 * time.Millisecond,
		Script: "run", StepTimeout: 5 * time.Minute, Progress: t.Output(),
	})
	require.NoError(t, err)
	require.True(t, result.Report.HasPassed(), result.Report.String())
	move := result.Moves[0]
	require.True(t, move.IsCutOver)
	require.InEpsilon(t, 1.5e6, move.CopiedBytes, 0.5)
	require.Positive(t, move.PredictedSeconds)
	for _, interval := range []deployment.Interval{move.Bare, move.Before, move.During} {
		require.Positive(t, interval.Latency.All.Count)
	}
}
