// Package restore repairs a shard that has lost acknowledged commits, as in a restore from a backup. The leading controller runs it.
//
// Whatever detects such a loss calls shardmap.Restore.MarkRestored before a router can use the server, which closes the shard.
// A restart that cannot be told from a restore calls MarkUnproven, with the same effect.
// The repair makes it agree with the other shards wherever they still have the lost information, and records the transactions
// of which they have only a part. Every step is idempotent. See journal/decisions/restore-repair.md.
package restore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/cluster/eventlog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
	"github.com/pgrekey/pgrekey/internal/shard/twophase"
)

const (
	retryInterval = 250 * time.Millisecond
	storeTimeout  = 2 * time.Second
)

var errUnchanged = errors.New("the group is unchanged")

// GroupStore changes a group by compare-and-set, and has the watermarks of the sequences.
type GroupStore interface {
	eventlog.Store
	UpdateGroup(ctx context.Context, name string, update func(*shardmap.Group) error) (*shardmap.Group, error)
}

// Repairer repairs and reopens the shards with shardmap.Restore.NeedsRepair.
type Repairer struct {
	Store     GroupStore
	Primaries *shardconn.Primaries
	Logger    *slog.Logger

	// lossBounds has a value of that type for each shard whose sequences a repair has begun to advance.
	lossBounds sync.Map
}

// repair is one attempt for several closed shards.
type repair struct {
	*Repairer
	shardMap *shardmap.Map
	groups   map[string]*shardmap.Group
	// owners has the shards that serve rows. Only their data matters: a follower's is verified before it serves.
	owners []string
	// restoredOwners has those of owners that are closed.
	restoredOwners []string
}

// Run returns when ctx ends.
func (r *Repairer) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { r.rebuildIndexes(ctx) })
	tasks.Go(func() { r.repairClosedShards(ctx, false) })
	r.repairClosedShards(ctx, true)
}

// repairClosedShards repairs the owners if selectsOwners, and otherwise the other shards, so that none of those delays an owner.
func (r *Repairer) repairClosedShards(ctx context.Context, selectsOwners bool) {
	for {
		var shards []string
		state, err := r.Primaries.View.WaitUntil(ctx, func(state *shardmap.State) bool {
			if shards = listClosedShards(state); len(shards) > 0 {
				owners := listOwners(state.Map)
				shards = slices.DeleteFunc(shards, func(shard string) bool { return slices.Contains(owners, shard) != selectsOwners })
			}
			return len(shards) > 0
		})
		if err != nil {
			return
		}
		partialCommits, err := r.repairShards(ctx, state, shards)
		for _, shard := range shards {
			r.storeOutcome(ctx, state.Groups[shard], partialCommits[shard], err)
		}
		if timeutil.Sleep(ctx, retryInterval) != nil {
			return
		}
	}
}

// canGuideRepair accepts a nil shardMap.
func canGuideRepair(shardMap *shardmap.Map) bool {
	return shardMap != nil && !shardMap.IsDetached && !shardMap.IsUnconfirmed && shardMap.StaleReason == "" && !shardMap.NeedsUpgrade()
}

// listClosedShards returns nothing while the map cannot guide a repair.
func listClosedShards(state *shardmap.State) []string {
	if !canGuideRepair(state.Map) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(state.Map.ListShards()), func(shard string) bool {
		return state.Groups[shard] == nil || !state.Groups[shard].NeedsRepair
	})
}

func listOwners(shardMap *shardmap.Map) []string {
	if !shardMap.Move.IsFencedByRange() {
		return shardMap.GetServingLayout().Shards
	}
	return slices.DeleteFunc(slices.Clone(shardMap.ListShards()), func(shard string) bool {
		return shardMap.Move.GetOwnedRanges(shard).CountRanges() == 0
	})
}

// repairShards returns the partial commits of each of shards.
func (r *Repairer) repairShards(ctx context.Context, state *shardmap.State, shards []string) (map[string][]shardmap.PartialCommit, error) {
	shardMap := state.Map
	attempt := &repair{Repairer: r, shardMap: shardMap, groups: state.Groups, owners: listOwners(shardMap)}
	attempt.restoredOwners = slices.DeleteFunc(slices.Clone(shards), func(shard string) bool { return !slices.Contains(attempt.owners, shard) })
	if err := r.Primaries.RunOnShards(ctx, shards, attempt.upgradeShard); err != nil {
		return nil, err
	}
	followers := slices.DeleteFunc(slices.Clone(shards), func(shard string) bool { return !isFollower(shardMap, shard) })
	if err := attempt.checkSchemaVersions(ctx, followers, followers); err != nil {
		return nil, err
	}
	if len(attempt.restoredOwners) == 0 {
		return nil, attempt.skipLostValues(ctx, slices.DeleteFunc(followers, func(shard string) bool {
			return !shardMap.Move.IsFencedByRange() || !attempt.hasKnownLoss(shard)
		}))
	}
	// No transaction with a closed shard can begin to commit, so the tags of its pairs are final afterwards.
	err := r.Primaries.RunOnShards(ctx, attempt.owners, func(ctx context.Context, conn *pgx.Conn, _ string) error {
		return twophase.WaitUntilFinished(ctx, conn, twophase.ResolutionTimeout)
	})
	if err != nil {
		return nil, err
	}
	if err := attempt.checkSchemaVersions(ctx, attempt.restoredOwners, attempt.owners); err != nil {
		return nil, err
	}
	partialCommits, err := attempt.findPartialCommits(ctx)
	if err != nil {
		return nil, err
	}
	if err := attempt.copyReferenceTables(ctx, partialCommits); err != nil {
		return nil, err
	}
	if err := attempt.skipLostValues(ctx, attempt.restoredOwners); err != nil {
		return nil, err
	}
	if err := attempt.openSequences().SkipStoredValues(ctx, attempt.owners); err != nil {
		return nil, err
	}
	return partialCommits, nil
}

// storeOutcome reopens the shard of seen, or stores repairErr. After a failure to store it, the repair is repeated.
func (r *Repairer) storeOutcome(ctx context.Context, seen *shardmap.Group, partialCommits []shardmap.PartialCommit, repairErr error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	_, err := r.Store.UpdateGroup(ctx, seen.Name, func(group *shardmap.Group) error {
		switch {
		case !group.NeedsRepair, group.Term != seen.Term, group.RepairID != seen.RepairID,
			repairErr != nil && repairErr.Error() == group.RepairError:
			return errUnchanged
		case repairErr != nil:
			group.RepairError = repairErr.Error()
		default:
			group.Restore = shardmap.Restore{
				IsRestored: group.IsRestored || len(partialCommits) > 0, RepairID: group.RepairID, PartialCommits: partialCommits,
			}
		}
		return nil
	})
	switch {
	case err != nil:
	case repairErr != nil:
		r.Logger.Warn("the repair of a shard is waiting", "shard", seen.Name, "error", repairErr)
	case len(partialCommits) > 0:
		r.Logger.Error("reopened a restored shard with partial transactions", "shard", seen.Name, "partial_commits", fmt.Sprint(partialCommits))
	case seen.IsOnlyUnproven:
		r.Logger.Info("reopened a shard after an unproven restart; no other shard shows a lost commit", "shard", seen.Name)
	default:
		r.Logger.Info("repaired and reopened a restored shard", "shard", seen.Name)
	}
}
