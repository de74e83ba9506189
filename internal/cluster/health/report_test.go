package health_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/cluster/health"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

func TestBuildReport_FollowsAFailoverAndDropsOldObservations(t *testing.T) {
	t.Parallel()
	group := &shardmap.Group{Attachment: &shardmap.Attachment{Addresses: []string{"a:1", "b:1"}, Timeline: 1}}
	state := &shardmap.State{
		Map:    &shardmap.Map{Current: &shardmap.Layout{Shards: []string{"shard1_000"}, KeyColumns: []string{"id"}}},
		Groups: map[string]*shardmap.Group{"shard1_000": group},
	}
	now, last := time.Unix(1e9, 0), &health.Observation{}
	var events []health.Event
	observeState := func(shardState health.ShardState) {
		next := &health.Observation{Time: now, Shards: health.ListShards(state)}
		next.Shards[0].State = shardState
		events, last = append(next.CompareWith(last), events...), next
	}
	summarizeAfter := func(delay time.Duration) string {
		now = now.Add(delay)
		return health.BuildReport(state, last, events, now).FormatSummary()
	}

	observeState(health.StateHealthy)
	require.Equal(t, "1 shard on (id): 1 healthy", summarizeAfter(time.Second))
	require.Contains(t, summarizeAfter(time.Minute), "1 unknown\nthe health is unknown")

	observeState(health.StateNoPrimary)
	now = now.Add(39 * time.Second)
	observeState(health.StateNoPrimary)
	require.Equal(t, "1 shard on (id): 1 without a primary\nshard1_000 has no primary (for 40 s)", summarizeAfter(time.Second))

	group.PrimaryIndex, group.Attachment.Timeline = 1, 2
	require.Contains(t, summarizeAfter(0), "1 unknown", "the observation is of another primary")
	observeState(health.StateHealthy)
	now = now.Add(30 * time.Minute)
	observeState(health.StateHealthy)
	require.Equal(t, "1 shard on (id): 1 healthy\nshard1_000 changed its primary from a:1 to b:1 (30 min ago)", summarizeAfter(0))
	now = now.Add(time.Hour)
	observeState(health.StateHealthy)
	require.Equal(t, "1 shard on (id): 1 healthy", summarizeAfter(0))
	require.Len(t, events, 2)
}
