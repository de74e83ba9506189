package restore

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/model/visibility"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

// maxListedPartCount bounds shardmap.PartialCommit.Parts, because every node stores each group.
const maxListedPartCount = 20

// pair is a shard and one of its peers.
type pair struct{ shard, peer string }

// findPartialCommits compares the commit tags of each restored owner with those of all other owners.
// Of two restored shards, the one with the lower name gets the result.
func (r *repair) findPartialCommits(ctx context.Context) (map[string][]shardmap.PartialCommit, error) {
	tags, err := r.readTags(ctx)
	if err != nil {
		return nil, fmt.Errorf("compare the transactions on several shards: %w", err)
	}
	partialCommits := map[string][]shardmap.PartialCommit{}
	for _, shard := range r.restoredOwners {
		for _, peer := range r.owners {
			partial := shardmap.PartialCommit{Peer: peer, Residue: tags[pair{shard, peer}].Checksum ^ tags[pair{peer, shard}].Checksum}
			if partial.Residue == 0 || peer < shard && slices.Contains(r.restoredOwners, peer) {
				continue
			}
			for _, side := range []pair{{peer, shard}, {shard, peer}} {
				for _, id := range tags[side].ListSurplusIDs(tags[pair{side.peer, side.shard}].Checksum) {
					partial.Parts = append(partial.Parts, shardmap.CommittedPart{Shard: side.shard, TransactionID: id})
				}
			}
			if len(partial.Parts) > maxListedPartCount {
				partial.Parts = nil // An incomplete list would mislead.
			}
			partialCommits[shard] = append(partialCommits[shard], partial)
		}
	}
	return partialCommits, nil
}

// readTags returns the tags of both directions of each pair of owners with a restored one.
func (r *repair) readTags(ctx context.Context) (map[pair]*visibility.PairTags, error) {
	var mutex sync.Mutex
	tags := map[pair]*visibility.PairTags{}
	return tags, r.Primaries.RunOnShards(ctx, r.owners, func(ctx context.Context, conn *pgx.Conn, shard string) error {
		peers := r.restoredOwners
		if slices.Contains(peers, shard) {
			peers = r.owners
		}
		rows, _ := conn.Query(ctx, visibility.PairTagsSQL, visibility.FormatPeerSets(r.shardMap, peers))
		results, err := pgx.CollectRows(rows, pgx.RowToAddrOfStructByPos[visibility.PairTags])
		mutex.Lock()
		defer mutex.Unlock()
		for index, result := range results {
			tags[pair{shard, peers[index]}] = result
		}
		return err
	})
}

// AcknowledgeLosses removes the archive gap and the partial commits of shard from the status, and returns the latter.
// It cancels their residues on the shard, so that neither a router nor a later repair finds them again.
func AcknowledgeLosses(ctx context.Context, store GroupStore, primaries *shardconn.Primaries, shard string,
) ([]shardmap.PartialCommit, error) {
	state := primaries.View.GetState()
	seen, err := state.FindGroup(shard)
	if err != nil {
		return nil, fmt.Errorf("%w; `pgrekey cluster status` lists the shards", err)
	} else if seen.NeedsRepair {
		return nil, fmt.Errorf("the repair of shard %s has not finished; `pgrekey cluster status` names what it waits for", shard)
	}
	err = primaries.RunOnShard(ctx, shard, func(ctx context.Context, conn *pgx.Conn, _ string) error {
		batch := &pgx.Batch{}
		for _, partial := range seen.PartialCommits {
			batch.Queue(visibility.CancelResidueSQL, visibility.FormatShardSet(state.Map, []string{partial.Peer}), partial.Residue)
		}
		return postgres.ExecuteDurably(conn.PgConn(), func() error { return conn.SendBatch(ctx, batch).Close() })
	})
	if err != nil {
		return nil, err
	}
	_, err = store.UpdateGroup(ctx, shard, func(group *shardmap.Group) error {
		group.HasArchiveGap = group.HasArchiveGap && group.Term != seen.Term
		group.PartialCommits = slices.DeleteFunc(group.PartialCommits, func(stored shardmap.PartialCommit) bool {
			return slices.ContainsFunc(seen.PartialCommits, func(partial shardmap.PartialCommit) bool { return partial.Residue == stored.Residue })
		})
		return nil
	})
	return seen.PartialCommits, err
}
