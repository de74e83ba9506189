package etcdstore_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/cluster/etcdstore/etcdstoretest"
	"github.com/pgrekey/pgrekey/internal/model/cutover"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/placement"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// generateLayout returns a layout with incompressible bounds, in which the ranges of a shard are scattered.
func generateLayout(random *rand.Rand, id, shardCount int) *shardmap.Layout {
	layout := &shardmap.Layout{ID: id, KeyColumns: []string{"key"}, TableKeys: map[string]keyspace.Key{}}
	for shardIndex := range shardCount {
		layout.Shards = append(layout.Shards, shardmap.FormatShardName(id, shardIndex))
	}
	for _, index := range random.Perm(shardCount * placement.RangesPerShard) {
		layout.LowerBounds, layout.RangeShards =
			append(layout.LowerBounds, keyspace.ID(random.Uint64())), append(layout.RangeShards, index%shardCount)
	}
	slices.Sort(layout.LowerBounds)
	layout.LowerBounds[0] = keyspace.FullInterval.First
	return layout
}

// generateMove returns a verified move with a cutover request.
func generateMove(random *rand.Rand, layoutID, shardCount int) *shardmap.Move {
	target := generateLayout(random, layoutID, shardCount)
	move := &shardmap.Move{
		Target: target, Phase: shardmap.PhaseStreaming, IsVerified: true, MinGenerations: map[string]int64{},
		Moved: shardmap.NewRangeSet(target.CountRanges()), EverMoved: shardmap.NewRangeSet(target.CountRanges()),
		Request: &shardmap.Request{Command: shardmap.CommandCutover, Percent: 100},
	}
	for _, shard := range target.Shards {
		move.VerifiedCatalogVersions, move.MinGenerations[shard] = append(move.VerifiedCatalogVersions, random.Int32()), random.Int64()
	}
	return move
}

// measureCutover returns the bytes that etcd exchanges in each cut with a writer, a watcher, and a reader that loads every version.
func measureCutover(t *testing.T, shardCount, targetShardCount int) (byteCounts []int64) {
	ctx, random := t.Context(), rand.New(rand.NewPCG(1, 1))
	store, node := etcdstoretest.StartStore(t)
	shardMap, err := store.UpdateMap(ctx, func(m *shardmap.Map) error {
		m.Current, m.Move = generateLayout(random, 1, shardCount), generateMove(random, 2, targetShardCount)
		return nil
	})
	require.NoError(t, err)
	writer, watcher, reader := openProxiedStore(t, node), openProxiedStore(t, node), openProxiedStore(t, node)
	view, err := watcher.Watch(ctx)
	require.NoError(t, err)
	updateMove := func(update func(*shardmap.Move)) (byteCount int64) {
		shardMap, err = writer.UpdateMap(ctx, func(m *shardmap.Map) error { update(m.Move); return nil })
		require.NoError(t, err)
		watched, err := view.WaitUntil(ctx, func(state *shardmap.State) bool { return state.Map.Epoch == shardMap.Epoch })
		require.NoError(t, err)
		require.Equal(t, shardMap, watched.Map)
		loaded, err := reader.LoadState(ctx)
		require.NoError(t, err)
		require.Equal(t, shardMap, loaded.Map)
		return writer.byteCount.Swap(0) + watcher.byteCount.Swap(0) + reader.byteCount.Swap(0)
	}
	updateMove(func(*shardmap.Move) {}) // It fills the caches.

	var scheduler cutover.Scheduler
	for !shardMap.Move.IsFullyMoved() {
		ranges, writePause := scheduler.ChooseBatch(shardMap.Move, false).Ranges, time.Duration(100+len(byteCounts))*time.Millisecond
		byteCount := updateMove(func(move *shardmap.Move) {
			move.Cut = &shardmap.Cut{Ranges: ranges, Decision: shardmap.DecisionPending}
		})
		byteCount += updateMove(func(move *shardmap.Move) {
			move.Cut.Decision = shardmap.DecisionCommitted
			for _, rangeIndex := range ranges {
				move.Moved.Add(rangeIndex)
				move.EverMoved.Add(rangeIndex)
			}
		})
		byteCount += updateMove(func(move *shardmap.Move) {
			move.Cut = nil
			move.WritePauses.AddCut(len(ranges), writePause)
		})
		byteCounts = append(byteCounts, byteCount)
		scheduler.RecordCut(writePause, 900)
	}
	return byteCounts
}

func TestStore_UpdateMap_TrafficOfACutIsIndependentOfTheShardCount(t *testing.T) {
	t.Parallel()
	// A cut transfers each of its 3 versions to 3 clients. The limit applies to the median, because a timeout repeats a request.
	const maxCutByteCount = 3 * 3 * 1500
	totalByteCounts := map[int]int64{}
	for _, targetShardCount := range []int{64, 256, shardmap.MaxShardCount} {
		byteCounts := measureCutover(t, targetShardCount/4, targetShardCount)
		for _, byteCount := range byteCounts {
			totalByteCounts[targetShardCount] += byteCount
		}
		t.Logf("%d shards: %d bytes, by cut %v", targetShardCount, totalByteCounts[targetShardCount], byteCounts)
		slices.Sort(byteCounts)
		require.LessOrEqual(t, byteCounts[len(byteCounts)/2], int64(maxCutByteCount))
	}
	require.LessOrEqual(t, totalByteCounts[256], 4*totalByteCounts[64])
	require.LessOrEqual(t, totalByteCounts[shardmap.MaxShardCount], 4*totalByteCounts[256])
}

func TestStore_UpdateMap_StoresTheLargestLayouts(t *testing.T) {
	t.Parallel()
	store, node := etcdstoretest.StartStore(t)
	random := rand.New(rand.NewPCG(1, 1))
	generateFragmentedMove := func(layoutID int) *shardmap.Move {
		move := generateMove(random, layoutID, shardmap.MaxShardCount)
		for rank, rangeIndex := range move.Target.ListRangesByShard() {
			[]shardmap.RangeSet{move.Moved, move.EverMoved}[rank%2].Add(rangeIndex)
		}
		move.Cut = &shardmap.Cut{Ranges: random.Perm(shardmap.MaxRangeCount)}
		return move
	}
	written, err := store.UpdateMap(t.Context(), func(m *shardmap.Map) error {
		m.Current, m.LastMove, m.Move = generateLayout(random, 1, shardmap.MaxShardCount), generateFragmentedMove(2), generateFragmentedMove(3)
		return nil
	})
	require.NoError(t, err)
	state, err := openStore(t, node).LoadState(t.Context())
	require.NoError(t, err)
	require.Equal(t, written, state.Map)
}
