package shardmap_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// AppendDestinations, which is on the path of every statement, has its own code.
func TestOwnership_AgreesWithRouting(t *testing.T) {
	t.Parallel()
	first := keyspace.FullInterval.First
	current := &shardmap.Layout{ID: 1, Shards: []string{"old0", "old1"}, LowerBounds: []keyspace.ID{first, 50}, RangeShards: []int{0, 1}}
	target := &shardmap.Layout{
		ID: 2, Shards: []string{"new0", "new1"}, LowerBounds: []keyspace.ID{first, 10, 20}, RangeShards: []int{0, 1, 0},
	}
	move := &shardmap.Move{Target: target, Phase: shardmap.PhaseStreaming, Moved: shardmap.NewRangeSet(3, 2)}
	shardMap := &shardmap.Map{Current: current, Move: move}
	for _, rangeIndex := range target.ListAllRanges() {
		owners, followers := shardMap.ListOwnersAndFollowers([]int{rangeIndex}, move.Moved.Contains(rangeIndex))
		var routed []string
		for _, destination := range shardMap.AppendDestinations(nil, keyspace.FullInterval, target.GetInterval(rangeIndex)) {
			routed = append(routed, destination.Shard)
		}
		require.Equal(t, routed, owners)
		require.Equal(t, owners[len(owners)-1], shardMap.FindOwner(rangeIndex, 60))
		for _, shard := range shardMap.ListShards() {
			owned := move.GetOwnedRanges(shard)
			require.Equal(t, slices.Contains(owners, shard), owned.Contains(rangeIndex), shard)
			require.Equal(t, slices.Contains(followers, shard), move.GetAssignedRanges(shard).Subtract(owned).Contains(rangeIndex), shard)
		}
	}
}

func TestView_RunInTerms(t *testing.T) {
	t.Parallel()
	deposed := &shardmap.Group{Name: "shard", Term: 1, TimelineStart: shardmap.WALPosition{Timeline: 1}}
	electing := &shardmap.Group{Name: "shard", Term: 2, TimelineStart: deposed.TimelineStart, Election: &shardmap.Election{}}
	view := shardmap.NewView(&shardmap.State{Groups: map[string]*shardmap.Group{"shard": deposed}})
	err := view.RunInTerms(t.Context(), []*shardmap.Group{deposed}, func(ctx context.Context) error {
		view.SetState(&shardmap.State{Groups: map[string]*shardmap.Group{"shard": electing}})
		<-ctx.Done()
		return nil
	})
	require.ErrorIs(t, err, shardmap.ErrPrimaryChanged)
	err = view.RunInTerms(t.Context(), []*shardmap.Group{electing}, func(context.Context) error { return errors.New("called") })
	require.ErrorContains(t, err, "has no primary")
}
