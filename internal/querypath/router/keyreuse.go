package router

import (
	"slices"
	"strconv"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/model/visibility"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
	"github.com/pgrekey/pgrekey/internal/shard/routerproof"
	"github.com/pgrekey/pgrekey/internal/sql/txn"
)

// One transaction can delete a generated key on shard A, and a later one supply it on shard B. A read whose snapshots are
// before the first on A and after the second on B has that key twice. See journal/decisions/key-reuse.md.
//
//   - The read keeps each snapshot until it has all of them, so that no vacuum removes the deleted row's index entry.
//     For a write, writeCheckPortal does that.
//   - The second transaction's search therefore finds that entry, and commits on A too. The read then sees a part of that commit.
//   - If A has lost its last range, the search omits it, and records the epoch of the last cut on B. B then reports that the read's map is older.

// retainedPortalName is a portal that outlives its execution, and so does its snapshot.
const retainedPortalName = "pgrekey_retained"

// retainSnapshot returns the name of the portal for the statement of e, which has several targets.
func (p *participant) retainSnapshot(e *execution) (portalName string) {
	if !e.route.ReadsGeneratedKey || p.shards.transaction.KeepsSnapshot() {
		return ""
	}
	p.closedPortalNames = append(p.closedPortalNames, retainedPortalName)
	p.omitsSync = p.mode != txn.ModeJoin
	return retainedPortalName
}

// endReplyWithoutSync follows each completed step.
func (p *participant) endReplyWithoutSync() {
	if !p.omitsSync || p.completedCount < p.stepCount {
		return
	}
	if p.mode == txn.ModeAutocommit {
		p.connection.EndReply(pool.StatusIdle)
	} else {
		p.connection.EndReply(pool.StatusInTransaction)
	}
	p.finishReply()
}

// getRecordedEpoch returns the epoch that a search records on the shards of its written keys, or 0 if it omits no former owner.
// The old shards lose their last range together, and a new shard only in a rollback. A source of a partial move can lose it in any cut.
func getRecordedEpoch(move *shardmap.Move) int64 {
	if move != nil && move.TransferEpoch != 0 && (move.IsPartial() || move.IsFullyMoved() || move.CountMovedRanges() < move.EverMoved.CountRanges()) {
		return move.TransferEpoch
	}
	return 0
}

// queueEpochRecord requires loadShardSecret.
func (s *shardSearch) queueEpochRecord() {
	s.participant.queueTextStep(visibility.RecordTransferEpochSQL,
		s.participant.computeProof(routerproof.PurposeCommit), strconv.FormatInt(s.recordedEpoch, 10))
}

// recordFormerKeyHolders takes the second round of a search, whose shards have an index entry of a written key.
func (tx *transaction) recordFormerKeyHolders(searches []*shardSearch) {
	for _, search := range searches {
		if shard := search.destination.Shard; !slices.Contains(tx.formerKeyHolders, shard) {
			tx.formerKeyHolders = append(tx.formerKeyHolders, shard)
		}
	}
}

// joinFormerKeyHolders precedes the commit.
func (c *shardConnector) joinFormerKeyHolders() error {
	tx := c.transaction
	if tx.formerKeyHolders == nil {
		return nil
	}
	slices.Sort(tx.formerKeyHolders)
	return c.runWithRetry(func(shardMap *shardmap.Map) error {
		for _, shard := range tx.formerKeyHolders {
			isInMap := shardMap.Current.HasShard(shard) || shardMap.Move != nil && shardMap.Move.Target.HasShard(shard)
			if tx.FindPinned(shard) != nil || !isInMap {
				continue
			}
			if _, err := c.joinShard(shard); err != nil {
				return err
			}
		}
		return nil
	})
}
