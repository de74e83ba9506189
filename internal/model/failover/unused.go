package failover

import (
	"fmt"
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// DecideForUnusedGroup returns decision, which is the result of Decide, unless it leaves an election without a winner for good.
// It requires that no client had written to group when that election began. Any copy of it is then complete, and so is a new instance.
func (d *Decider) DecideForUnusedGroup(now time.Time, group *shardmap.Group, decision Decision) Decision {
	if decision.Step != nil || group.Election == nil || group.Election.WinnerIndex != nil || countVotes(group) < len(group.Replicas) {
		return decision
	}
	// A base backup that is still replaying votes again.
	if measureSince(now, &d.quorumTime) <= missingVoteTimeout {
		return decision
	}
	if withData := listVoters(group, func(vote *shardmap.Vote) bool { return vote.HasData() && !vote.HasForeignWAL }); len(withData) > 0 {
		winner := findLongestWAL(group, withData)
		return Decision{Step: nameWinner(group.Term, winner), Reason: fmt.Sprintf("replica %d has a copy of the unused shard", winner)}
	}
	return Decision{Step: recreatePrimary(group.Term), Reason: "no replica has a copy of the unused shard, so it is created again"}
}

// recreatePrimary ends an election in which no voter has data.
// The next first primary gets a new timeline, so that no replica continues a base backup of the previous one.
func recreatePrimary(term int64) Step {
	return newStep(term, func(group *shardmap.Group) {
		if !slices.ContainsFunc(group.Election.Votes, (*shardmap.Vote).HasData) {
			group.Term, group.Election, group.DiskIDs = term+1, nil, nil
			group.TimelineStart, group.ParentEnd, group.LastTimeline = shardmap.WALPosition{}, shardmap.WALPosition{}, group.LastTimeline+1
		}
	})
}
