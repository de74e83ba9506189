package etcdstore_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/cluster/etcdstore"
	"github.com/pgrekey/pgrekey/internal/cluster/etcdstore/etcdstoretest"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/model/shardmap/shardmaptest"
)

// generateUpdate returns a deterministic update of the header, the definition or both. It modifies collections in place.
func generateUpdate(seed uint64) func(*shardmap.Map) error {
	return func(m *shardmap.Map) error {
		random, name := rand.New(rand.NewPCG(seed, 0)), fmt.Sprint(seed)
		if m.Current == nil {
			m.Current, m.Tables, m.Roles = generateLayout(random, 0, 2), []catalog.Table{{}}, []auth.Role{{}}
		}
		if m.Move == nil {
			m.LastLayoutID++
			m.Move = generateMove(random, m.LastLayoutID, 1+random.IntN(4))
		}
		move, layout := m.Move, m.ListLayouts()[random.IntN(2)]
		ranges := random.Perm(move.Target.CountRanges())[:1+random.IntN(move.Target.CountRanges())]
		rangeSet := shardmap.NewRangeSet(move.Target.CountRanges(), ranges...)
		changes := []func(){
			func() { move.Cut = &shardmap.Cut{ID: m.Epoch, Ranges: ranges} },
			func() { move.Cut = &shardmap.Cut{ID: m.Epoch, Ranges: move.Target.ListRangesByShard()[ranges[0]:]} },
			func() { move.Cut = nil },
			func() { move.Moved = rangeSet },
			func() { move.Moved.Remove(ranges[0]) },
			func() { move.EverMoved.Add(ranges[0]) },
			func() { move.Verification = &shardmap.Verification{ID: m.Epoch, Ranges: rangeSet} },
			func() { move.RecordRecopy(rangeSet) },
			func() { move.RecordComparison(move.Moved, rangeSet, name) },
			func() { move.BlockedReason = name },
			func() { move.WritePauses.AddCut(len(ranges), 1) },
			func() { move.VerifiedCatalogVersions[0]++ },
			func() { move.MinGenerations[name]++ },
			func() { m.Tables[0].Name = name },
			func() { m.Roles[0].Name = name },
			func() { layout.KeyColumns[0] = name },
			func() { layout.Shards[0] = name },
			func() { layout.LowerBounds[0]++ },
			func() { slices.Reverse(layout.RangeShards) },
			func() { layout.TableKeys[name] = keyspace.Key{Length: 1} },
			func() { m.LastMove, m.Move = move, nil },
		}
		for range random.IntN(3) {
			changes[random.IntN(len(changes))]()
		}
		if m.Move == nil && random.IntN(2) == 0 {
			m.Current = move.Target
		}
		return nil
	}
}

// mapHistory records the committed updates, and every map that a store returned.
type mapHistory struct {
	mutex        sync.Mutex
	seedsByEpoch map[int64]uint64
	observedMaps map[*shardmap.Map]bool
}

func (h *mapHistory) recordMap(shardMap *shardmap.Map) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if shardMap != nil {
		h.observedMaps[shardMap] = true
	}
}

// runUpdate commits the update of seed through writer, and then loads the map through reader.
func (h *mapHistory) runUpdate(ctx context.Context, writer, reader *etcdstore.Store, seed uint64) error {
	written, err := writer.UpdateMap(ctx, generateUpdate(seed))
	if err != nil {
		return err
	}
	h.mutex.Lock()
	h.seedsByEpoch[written.Epoch], h.observedMaps[written] = seed, true
	h.mutex.Unlock()
	state, err := reader.LoadState(ctx)
	if err != nil {
		return err
	}
	if h.recordMap(state.Map); state.Map.Epoch < written.Epoch {
		return fmt.Errorf("LoadState returned epoch %d after the write of epoch %d", state.Map.Epoch, written.Epoch)
	}
	return nil
}

// requireSerialEquivalence replays updateCount updates in memory, and compares each observed map with that of its epoch.
func (h *mapHistory) requireSerialEquivalence(t *testing.T, updateCount int64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	expectedMaps := []*shardmap.Map{{FormatVersion: shardmap.FormatVersion}}
	for epoch := range updateCount {
		require.Contains(t, h.seedsByEpoch, epoch+1)
		expected, err := shardmaptest.ApplyUpdate(expectedMaps[epoch], generateUpdate(h.seedsByEpoch[epoch+1]))
		require.NoError(t, err)
		expectedMaps = append(expectedMaps, expected)
	}
	for observed := range h.observedMaps {
		require.Equal(t, expectedMaps[observed.Epoch], observed)
	}
}

func TestStore_ReturnsOnlyMapsThatWereWritten(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			checkRandomUpdates(t, rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

// checkRandomUpdates runs rounds of concurrent updates.
// In some the watcher is disconnected, and the events that it missed may be compacted.
func checkRandomUpdates(t *testing.T, random *rand.Rand) {
	const roundCount = 25
	ctx := t.Context()
	store, node := etcdstoretest.StartStore(t)
	client, watcher := openClient(t, node), openProxiedStore(t, node)
	stores := []*etcdstore.Store{store, openStore(t, node), openStore(t, node)}
	history := &mapHistory{seedsByEpoch: map[int64]uint64{}, observedMaps: map[*shardmap.Map]bool{}}
	var views []*shardmap.View
	for _, watchingStore := range []*etcdstore.Store{store, watcher.Store} {
		view, err := watchingStore.Watch(ctx)
		require.NoError(t, err)
		views = append(views, view)
		go func() {
			_, _ = view.WaitUntil(ctx, func(state *shardmap.State) bool { history.recordMap(state.Map); return false })
		}()
	}

	var updateCount int64
	expectedGroups := map[string]bool{}
	for range roundCount {
		isDisconnected := random.IntN(3) == 0
		if isDisconnected {
			watcher.disconnect()
		}
		for range random.IntN(4) {
			if name := fmt.Sprint("group", random.IntN(3)); expectedGroups[name] {
				require.NoError(t, store.DeleteGroup(ctx, name))
				delete(expectedGroups, name)
			} else {
				require.NoError(t, store.PutGroup(ctx, &shardmap.Group{Name: name}))
				expectedGroups[name] = true
			}
		}
		var updates errgroup.Group
		for range 1 + random.IntN(12) {
			writer, reader, seed := stores[random.IntN(len(stores))], stores[random.IntN(len(stores))], random.Uint64()
			updates.Go(func() error { return history.runUpdate(ctx, writer, reader, seed) })
			updateCount++
		}
		require.NoError(t, updates.Wait())
		requireCurrentState := func(state *shardmap.State, err error) {
			require.NoError(t, err)
			require.Equal(t, updateCount, state.Map.Epoch)
			require.Equal(t, slices.Sorted(maps.Keys(expectedGroups)), slices.Sorted(maps.Keys(state.Groups)))
			history.recordMap(state.Map)
		}
		for _, reader := range stores {
			requireCurrentState(reader.LoadState(ctx))
		}
		if random.IntN(2) == 0 {
			response, err := client.Get(ctx, mapKey)
			require.NoError(t, err)
			_, err = client.Compact(ctx, response.Header.Revision)
			require.NoError(t, err)
		}
		if isDisconnected {
			watcher.acceptConnections(ctx)
		}
		for _, view := range views {
			requireCurrentState(view.WaitUntil(ctx, func(state *shardmap.State) bool { return state.Map != nil && state.Map.Epoch >= updateCount }))
		}
	}
	history.requireSerialEquivalence(t, updateCount)
}
