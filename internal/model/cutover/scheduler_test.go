package cutover_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/cutover"
	"github.com/pgrekey/pgrekey/internal/model/placement"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// createMove returns a cutover of 1,024 ranges to 64 shards.
func createMove(t *testing.T, shardCount int) *shardmap.Move {
	uniform, err := placement.CreateUniformLayout(2, shardCount, []string{"tenant_id"}, nil)
	require.NoError(t, err)
	target := placement.BalanceRanges(*uniform, nil, true)
	return &shardmap.Move{Target: target, Moved: shardmap.NewRangeSet(target.CountRanges()), Request: &shardmap.Request{Percent: 100}}
}

func TestScheduler_SizesBatches(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]struct {
		writesPerSecond float64
		pausesMS        []int
		expectedSizes   []int
	}{
		"grows to a quarter":         {1000, []int{10, 10, 10, 10}, []int{8, 32, 64, 64}},
		"is limited by held writes":  {25_600, []int{10, 10, 10}, []int{8, 32, 32}},
		"keeps the minimum":          {180_000, []int{10, 10}, []int{8, 8}},
		"shrinks after a slow cut":   {100, []int{10, 10, 50, 50, 10}, []int{8, 32, 64, 32, 16}},
		"accepts a steady long path": {100, []int{60, 70, 70}, []int{8, 32, 64}},
	} {
		move := createMove(t, 16)
		var scheduler cutover.Scheduler
		var sizes []int
		for _, pauseMS := range scenario.pausesMS {
			sizes = append(sizes, len(scheduler.ChooseBatch(move, false).Ranges))
			scheduler.RecordCut(time.Duration(pauseMS)*time.Millisecond, scenario.writesPerSecond)
		}
		require.Equal(t, scenario.expectedSizes, sizes, name)
		scheduler.RecordFailure()
		require.Len(t, scheduler.ChooseBatch(move, false).Ranges, 8, name)
	}
}

func TestScheduler_DefersUnidentifiedFailure(t *testing.T) {
	t.Parallel()
	const unhealthyShard = "shard2_020"
	move := createMove(t, 64)
	var scheduler cutover.Scheduler
	failureCount := 0
	for move.Moved.CountRanges() < 1024-16 {
		batch := scheduler.ChooseBatch(move, false)
		if shards := move.Target.ListShards(batch.Ranges); (&shardmap.Layout{Shards: shards}).HasShard(unhealthyShard) {
			failureCount++
			require.LessOrEqual(t, failureCount, 8)
			scheduler.RecordFailure(shards...)
			continue
		}
		for _, rangeIndex := range batch.Ranges {
			move.Moved.Add(rangeIndex)
		}
		scheduler.RecordCut(time.Millisecond, 0)
	}
	require.Equal(t, []string{unhealthyShard}, move.Target.ListShards(scheduler.ChooseBatch(move, false).Ranges))
}

func TestScheduler_LimitsNewShardsOfABatch(t *testing.T) {
	t.Parallel()
	move := createMove(t, 64)
	uniform, err := placement.CreateUniformLayout(2, 256, []string{"tenant_id"}, nil)
	require.NoError(t, err)
	move.Target = placement.BalanceRanges(*uniform, nil, true)
	move.Moved = shardmap.NewRangeSet(move.Target.CountRanges())
	var scheduler cutover.Scheduler
	for range 4 {
		scheduler.ChooseBatch(move, false)
		scheduler.RecordCut(10*time.Millisecond, 100)
	}
	require.Len(t, move.Target.ListShards(scheduler.ChooseBatch(move, false).Ranges), 8)
}

func TestScheduler_KeepsItsBatchesAfterALateReport(t *testing.T) {
	t.Parallel()
	move, scheduler := createMove(t, 256), cutover.Scheduler{}
	scheduler.DeferShards(move.Target.Shards[:85]...)
	batchCount := 0
	for ; !move.IsFullyMoved(); batchCount++ {
		batch := scheduler.ChooseBatch(move, false)
		for _, rangeIndex := range batch.Ranges {
			move.Moved.Add(rangeIndex)
		}
		scheduler.RecordCut(50*time.Millisecond, 900)
	}
	require.LessOrEqual(t, batchCount, 34) // A batch for each deferred shard would make it over 85.
}
