package failover_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pgrekey/pgrekey/internal/model/failover"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// For any order of votes, with one disk old or empty, a winner has every acknowledged
// commit, and there is a winner once all have voted. That holds however long a replica is absent.
func TestDecider_WinnerHasAcknowledgedCommits(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		const acknowledgedLSN = 100
		group := newGroup(rapid.IntRange(2, 7).Draw(t, "replicaCount"))
		votes := make([]shardmap.Vote, len(group.Replicas))
		indexes := make([]int, len(votes))
		for index := range votes {
			minLSN := uint64(1)
			if index <= group.CountSynchronousStandbys() {
				minLSN = acknowledgedLSN
			}
			indexes[index], votes[index] = index, shardmap.Vote{
				Position:        shardmap.WALPosition{Timeline: 1, LSN: rapid.Uint64Range(minLSN, 2*acknowledgedLSN).Draw(t, "lsn")},
				IsCaughtUp:      index != group.PrimaryIndex && rapid.Bool().Draw(t, "isCaughtUp"),
				HasRecordedDisk: rapid.Bool().Draw(t, "hasRecordedDisk"),
			}
		}
		oldVote := shardmap.Vote{}
		if lsn := rapid.Uint64Range(0, acknowledgedLSN-1).Draw(t, "oldLSN"); lsn > 0 {
			oldVote.Position = shardmap.WALPosition{Timeline: 1, LSN: lsn}
		}
		votes[rapid.SampledFrom(indexes).Draw(t, "oldDiskIndex")] = oldVote

		watermark := shardmap.WALPosition{Timeline: 1, LSN: rapid.Uint64Range(1, acknowledgedLSN).Draw(t, "watermark")}
		voteInterval := time.Millisecond
		if rapid.Bool().Draw(t, "areVotesSlow") {
			voteInterval = time.Minute
		}
		decider, now := failover.NewDecider(len(votes)), time.Unix(1e9, 0)
		decider.RaiseWatermark(watermark)
		require.NoError(t, failover.StartElection(group.Term, true)(group))
		for _, index := range rapid.Permutation(indexes).Draw(t, "voteOrder") {
			require.NoError(t, failover.CastVote(group.Term, index, votes[index])(group))
			decider.Decide(now, group)
			now = now.Add(voteInterval)
			if decision := decider.Decide(now, group); decision.Step != nil {
				require.NoError(t, decision.Step(group))
				require.GreaterOrEqual(t, votes[*group.Election.WinnerIndex].Position.LSN, uint64(acknowledgedLSN))
				return
			}
		}
		require.Fail(t, "all replicas have voted, but there is no winner")
	})
}
