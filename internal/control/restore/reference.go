package restore

import (
	"cmp"
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/datapath/verify"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// countLackedPeers returns, for each shard that has one of partialCommits, with how many peers it can lack its part.
func countLackedPeers(partialCommits map[string][]shardmap.PartialCommit) map[string]int {
	peerCounts := map[string]int{}
	for shard, partials := range partialCommits {
		for _, partial := range partials {
			for _, side := range []pair{{shard, partial.Peer}, {partial.Peer, shard}} {
				peerCount := peerCounts[side.shard]
				if len(partial.Parts) == 0 || slices.ContainsFunc(partial.Parts, func(part shardmap.CommittedPart) bool { return part.Shard == side.peer }) {
					peerCount++
				}
				peerCounts[side.shard] = peerCount
			}
		}
	}
	return peerCounts
}

// chooseReferenceSource returns the first open owner, or else the first one that is least likely to have lost a commit.
func (r *repair) chooseReferenceSource(lackedPeerCounts map[string]int) string {
	candidates := r.owners
	if move := r.shardMap.Move; move.IsFencedByRange() { // The shard that orders the reference writes has each of them first.
		candidates = append([]string{move.ChooseOwner(move.Target.FindLeaderRange(), r.shardMap.Current.Shards[0])}, candidates...)
	}
	rankShard := func(shard string) int {
		switch {
		case !slices.Contains(r.restoredOwners, shard):
			return -1
		case r.groups[shard].IsOnlyUnproven:
			return lackedPeerCounts[shard]
		}
		return 2*len(r.owners) + lackedPeerCounts[shard]
	}
	return slices.MinFunc(candidates, func(a, b string) int { return cmp.Compare(rankShard(a), rankShard(b)) })
}

// copyReferenceTables skips an unproven shard without any of partialCommits, because each reference write commits on all owners.
func (r *repair) copyReferenceTables(ctx context.Context, partialCommits map[string][]shardmap.PartialCommit) error {
	lackedPeerCounts := countLackedPeers(partialCommits)
	source := r.chooseReferenceSource(lackedPeerCounts)
	destinations := slices.DeleteFunc(slices.Clone(r.restoredOwners), func(shard string) bool {
		_, hasPartialCommit := lackedPeerCounts[shard]
		return shard == source || r.groups[shard].IsOnlyUnproven && !hasPartialCommit
	})
	return r.Primaries.RunOnShards(ctx, []string{source}, func(ctx context.Context, sourceConn *pgx.Conn, _ string) error {
		for _, shard := range destinations {
			err := r.Primaries.RunOnShards(ctx, []string{shard}, func(ctx context.Context, conn *pgx.Conn, _ string) error {
				keyCount, err := verify.RepairReferenceTables(ctx, sourceConn, conn, r.shardMap.Tables)
				if keyCount > 0 {
					r.Logger.Warn("replaced the reference rows of a restored shard", "shard", shard, "source", source, "key_count", keyCount)
				}
				return err
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
}
