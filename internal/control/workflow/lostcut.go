package workflow

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/maprestore"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

// An asynchronous failover of an attached shard can lose the steps of finished cuts, so that its fence contradicts the map.
// The leader therefore compares the two once in each term of such a shard.
// A managed shard can lose them to a snapshot, or to an archive that lacks the end of the last move.

// fenceRepairTimeout bounds one attempt on one shard.
const fenceRepairTimeout = 5 * time.Second

// fenceRecheckInterval applies to a restored shard with one replica, whose term does not change when it is restored again.
const fenceRecheckInterval = 5 * time.Second

// repairLostCuts returns when ctx ends.
func (w *Workflow) repairLostCuts(ctx context.Context) {
	d, checkedTerms, checkedEpochs := &driver{Workflow: w}, map[string]int64{}, map[string]bool{}
	defer d.connections.CloseConnections(ctx)
	listUncheckedShards := func(state *shardmap.State) []string {
		if state.Map == nil || !isBetweenCuts(state.Map.Move) && !hasEndedMove(state.Map) {
			return nil
		}
		return slices.DeleteFunc(state.Map.ListShards(), func(shard string) bool {
			group := state.Groups[shard]
			return group == nil || !canLoseCuts(group) || group.Term == checkedTerms[shard]
		})
	}
	for {
		hasUncheckedShards := w.Shuffle.View.WaitWithTimeout(ctx, fenceRecheckInterval,
			func(state *shardmap.State) bool { return len(listUncheckedShards(state)) > 0 })
		if ctx.Err() != nil {
			return
		}
		state := w.Shuffle.View.GetState()
		if !hasUncheckedShards {
			maps.DeleteFunc(checkedTerms, func(shard string, _ int64) bool {
				group := state.Groups[shard]
				return group != nil && group.Attachment == nil && len(group.Replicas) == 1
			})
		}
		for _, shard := range listUncheckedShards(state) {
			if state := w.Shuffle.View.GetState(); slices.Contains(listUncheckedShards(state), shard) {
				if isConsistent, err := d.repairFence(ctx, state.Map, shard, checkedEpochs); isConsistent {
					checkedTerms[shard] = state.Groups[shard].Term
				} else if err != nil {
					w.Logger.Debug("cannot compare the fence with the map yet", "shard", shard, "error", err)
				}
			}
		}
		d.connections.CloseConnections(ctx)
		if timeutil.Sleep(ctx, retryInterval) != nil {
			return
		}
	}
}

func canLoseCuts(group *shardmap.Group) bool {
	return group.Attachment != nil || group.CanHaveLostCommits()
}

// isBetweenCuts accepts a nil move.
func isBetweenCuts(move *shardmap.Move) bool {
	return move != nil && move.Phase == shardmap.PhaseStreaming && move.Cut == nil
}

func hasEndedMove(shardMap *shardmap.Map) bool {
	return shardMap.Move == nil && shardMap.LastMove != nil && shardMap.Migration == nil && !shardMap.IsDetached && !shardMap.NeedsUpgrade()
}

// repeatMoveRemoval ends the last move on shard, whose fence still has its ranges.
func (d *driver) repeatMoveRemoval(ctx context.Context, shardMap *shardmap.Map, shard string, checkedEpochs map[string]bool) error {
	if err := d.compareEpochs(ctx, shardMap, checkedEpochs); err != nil {
		return err
	}
	d.Logger.Warn("repeating the end of a move that a failover or a restore has lost", "shard", shard)
	ending := *shardMap
	ending.Move = new(*shardMap.LastMove)
	ending.Move.Phase = shardmap.PhaseAborting
	if shardMap.LastMove.Phase == shardmap.PhaseRetired {
		ending.Move.Phase, ending.Move.Result = shardmap.PhaseRetiring, shardMap.Current
	}
	return d.removeMoveFromShards(ctx, &ending, []string{shard})
}

// repairFence removes one kind of contradiction between the fence of shard and shardMap, which has no cut, or reports that there is none.
// checkedEpochs is the argument of compareEpochs.
func (d *driver) repairFence(ctx context.Context, shardMap *shardmap.Map, shard string, checkedEpochs map[string]bool) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, fenceRepairTimeout)
	defer cancel()
	var state maprestore.Fence
	err := d.runOnPrimary(ctx, shard, func(ctx context.Context, conn *pgx.Conn, _ string) (err error) {
		state, err = fence.ReadState(ctx, conn)
		return err
	})
	if err != nil {
		return false, err
	}
	move := shardMap.Move
	if move == nil && state.RangeLayoutID == shardMap.LastMove.Target.ID {
		return false, d.repeatMoveRemoval(ctx, shardMap, shard, checkedEpochs)
	} else if move == nil {
		return true, nil
	}
	owned, rangeCount := move.GetOwnedRanges(shard), move.Target.CountRanges()
	unserved, unclosed, returnable := shardmap.NewRangeSet(rangeCount), shardmap.NewRangeSet(rangeCount), shardmap.NewRangeSet(rangeCount)
	for rangeIndex, fenced := range state.Ranges {
		switch {
		case state.RangeLayoutID != move.Target.ID, fenced.CutID > shardMap.Epoch:
			return false, fmt.Errorf("the fence is not that of epoch %d", shardMap.Epoch)
		case !owned.Contains(rangeIndex) && !fenced.IsClosed:
			unclosed.Add(rangeIndex)
		case owned.Contains(rangeIndex) && !fenced.IsServing:
			unserved.Add(rangeIndex)
			// The new shard has no write of its own since the cut, and can lack earlier ones. The old layout has followed them all.
			if fenced.IsClosed && move.Target.HasShard(shard) {
				returnable.Add(rangeIndex)
			}
		}
	}
	if unserved.CountRanges()+unclosed.CountRanges() == 0 {
		return true, nil
	}
	if err := d.compareEpochs(ctx, shardMap, checkedEpochs); err != nil {
		return false, err
	}
	switch returnable = returnable.Subtract(move.DifferingRanges).Subtract(move.RecopiedRanges); {
	case returnable.CountRanges() > 0:
		return false, d.openRanges(ctx, shardMap, shard, returnable, true)
	case unserved.CountRanges() > 0:
		return false, d.openRanges(ctx, shardMap, shard, unserved, shardMap.Current.HasShard(shard))
	}
	return false, d.closeRanges(ctx, shardMap, shard, unclosed)
}

// recordLostCut requires a verification of ranges, and applies update. It fails if the map has changed
// since shardMap, because a cut can then have caused what the fence of shard has shown.
func (d *driver) recordLostCut(ctx context.Context, shardMap *shardmap.Map, shard string, ranges shardmap.RangeSet,
	update func(*shardmap.Map),
) (*shardmap.Map, error) {
	written, err := d.UpdateMap(ctx, func(newest *shardmap.Map) error {
		if newest.Epoch != shardMap.Epoch+1 {
			return errSuperseded
		}
		newest.Move.RequireVerification(ranges)
		if request := newest.Move.Request; request != nil && request.IsDone && request.Error == "" && request.Command == shardmap.CommandCutover {
			request.Error = fmt.Sprintf("a failover of shard %s has lost the cut of %d ranges", shard, ranges.CountRanges())
		}
		update(newest)
		return nil
	})
	if err == nil {
		d.Logger.Warn("repairing ranges whose cut a failover has lost", "shard", shard, "range_count", ranges.CountRanges())
	}
	return written, err
}

// openRanges records a committed cut of ranges, which no shard but the receivers serves.
func (d *driver) openRanges(ctx context.Context, shardMap *shardmap.Map, shard string, ranges shardmap.RangeSet, isRollback bool) error {
	if err := d.prepareLookups(ctx, shardMap, ranges.ListRanges(), isRollback); err != nil {
		return err
	}
	_, err := d.recordLostCut(ctx, shardMap, shard, ranges, func(newest *shardmap.Map) {
		newest.Move.TransferRanges(ranges.ListRanges(), isRollback)
		newest.Move.TransferEpoch = newest.Epoch
		newest.RollBackExposedMove()
		newest.Move.Cut = &shardmap.Cut{
			ID: newest.Epoch, Ranges: ranges.ListRanges(), IsRollback: isRollback, Decision: shardmap.DecisionCommitted, DecisionEpoch: newest.Epoch,
		}
	})
	return err
}

// closeRanges closes ranges on their follower shard. The steps of any later cut have higher versions.
func (d *driver) closeRanges(ctx context.Context, shardMap *shardmap.Map, shard string, ranges shardmap.RangeSet) error {
	written, err := d.recordLostCut(ctx, shardMap, shard, ranges, func(*shardmap.Map) {})
	if err != nil {
		return err
	}
	cut := &shardmap.Cut{ID: written.Epoch, Ranges: ranges.ListRanges()}
	return d.runOnPrimary(ctx, shard, func(ctx context.Context, conn *pgx.Conn, _ string) error {
		if _, err := fence.FreezeRanges(ctx, conn, cut, freezeTimeout); err != nil {
			return err
		}
		return fence.CloseRanges(ctx, conn, cut)
	})
}
