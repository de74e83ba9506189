package failover_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/failover"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

func newServingGroup() *shardmap.Group {
	return &shardmap.Group{
		Replicas: []shardmap.Replica{{Host: "a"}, {Host: "b"}, {Host: "c"}}, Term: 1,
		TimelineStart: shardmap.WALPosition{Timeline: 1}, DiskIDs: map[int]string{1: "disk of b"},
	}
}

func TestReplacement_KeepsTheOldReplicaUntilItsSuccessorHasCaughtUpAsAVoter(t *testing.T) {
	t.Parallel()
	group := newServingGroup()
	require.NoError(t, failover.BeginReplacement(1, 1, shardmap.Replica{Host: "d"})(group))
	abandoned, _ := group.GetLearner()
	require.ErrorContains(t, failover.BeginReplacement(1, 2, shardmap.Replica{Host: "e"})(group), "finish that replacement first")
	require.NoError(t, failover.BeginReplacement(1, 1, shardmap.Replica{Host: "e"})(group))
	learner, _ := group.GetLearner()
	require.Greater(t, learner.Generation, abandoned.Generation)
	require.Equal(t, newServingGroup().Replicas, group.Replicas)
	require.ErrorIs(t, failover.PromoteLearner(1, abandoned)(group), failover.ErrObsolete)
	require.ErrorIs(t, failover.FinishReplacement(1, learner)(group), failover.ErrObsolete)

	group.PrimaryIndex = 1
	require.ErrorIs(t, failover.PromoteLearner(1, learner)(group), failover.ErrObsolete)
	group.PrimaryIndex, group.Election = 0, &shardmap.Election{}
	require.ErrorIs(t, failover.PromoteLearner(1, learner)(group), failover.ErrObsolete)
	group.Election = nil

	require.NoError(t, failover.PromoteLearner(1, learner)(group))
	require.Equal(t, learner, group.Replicas[1])
	require.Empty(t, group.DiskIDs)
	require.Equal(t, []string{"d"}, group.RemovedHosts)
	require.NoError(t, failover.FinishReplacement(1, learner)(group))
	require.Equal(t, []string{"d", "b"}, group.RemovedHosts)
	require.EqualValues(t, 1, group.Term)
}

func TestReplacement_OfAGroupWithoutDataIsImmediate(t *testing.T) {
	t.Parallel()
	group := newServingGroup()
	group.TimelineStart = shardmap.WALPosition{}
	require.NoError(t, failover.BeginReplacement(1, 0, shardmap.Replica{Host: "d"})(group))
	require.Equal(t, "d", group.GetPrimary().Host)
	require.ErrorIs(t, failover.PublishFirstPrimary(1, 1, 300)(group), failover.ErrObsolete)
}

func TestRecordRestore_RequiresAnUnassignedTimeline(t *testing.T) {
	t.Parallel()
	group := newServingGroup()
	group.LastTimeline = 3
	require.ErrorIs(t, failover.RecordRestore(3, false)(group), failover.ErrObsolete)
	require.False(t, group.IsRestored)
	require.NoError(t, failover.RecordRestore(4, false)(group))
	require.True(t, group.IsRestored)
}
