package maprestore

import (
	"fmt"
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// Fence is the fence of a shard that no longer accepts the steps of the lost map's cuts.
type Fence struct {
	// RangeLayoutID is the layout that defines Ranges, or 0 if there are none.
	RangeLayoutID int
	SchemaVersion int64
	// Ranges is by range index.
	Ranges map[int]Range
}

// Range is the state of one range on one shard.
type Range struct {
	IsServing, IsClosed bool
	// CutID is that of the last cut that changed the state, or 0.
	CutID int64
}

// GetRestoredEpoch returns the epoch of RestoreMap's result.
func (c *Copy) GetRestoredEpoch() int64 { return c.Map.Epoch + CounterIncrement }

// RestoreMap returns the successor of the lost map, without roles. c is the newest copy, and fences has c.ListFencedShards.
func (c *Copy) RestoreMap(fences map[string]Fence) (*shardmap.Map, error) {
	for _, shard := range c.ListFencedShards() {
		if err := checkFence(c.Map, fences[shard]); err != nil {
			return nil, fmt.Errorf("shard %s is from another time than the map of epoch %d: %w", shard, c.Map.Epoch, err)
		}
	}
	restored := new(*c.Map)
	restored.Epoch, restored.CommandEpoch, restored.Roles = c.GetRestoredEpoch(), c.GetRestoredEpoch(), nil
	if restored.Move == nil {
		return restored, nil
	}
	move := new(*restored.Move)
	restored.Move = move
	move.Cut, move.DiskLevels, move.IndexOutages, move.BlockedReason = nil, nil, nil, ""
	isEnding := move.Phase == shardmap.PhaseAborting || move.IsRetiring()
	if move.Request != nil && !move.Request.IsDone && !isEnding { // The operator may have replaced it after the copy.
		move.Request = new(*move.Request)
		move.Request.IsDone, move.Request.Error = true, "the map was restored from the shards; run the command again"
	}
	if move.Phase == shardmap.PhaseStreaming {
		if err := restoreOwners(restored, fences); err != nil {
			return nil, err
		}
		restoreIndexOutages(restored)
	}
	if move.IsFencedByRange() { // A stream may have begun a recopy after the copy.
		move.RecordRecopy(move.Moved.Subtract(move.DifferingRanges))
	}
	return restored, nil
}

// restoreIndexOutages assumes an outage of every index shard, because one can have begun after the copy.
func restoreIndexOutages(shardMap *shardmap.Map) {
	move := shardMap.Move
	if len(move.Target.Lookups) == 0 || move.IsPartial() || !move.HasMovedRanges() {
		return
	}
	move.IndexOutages = map[string]shardmap.IndexOutage{}
	for _, shard := range move.Target.Shards {
		move.IndexOutages[shard] = shardmap.IndexOutage{Stage: shardmap.OutageRecovering, Epoch: shardMap.Epoch, WasQueued: true}
	}
}

// checkFence can fail only if a shard was restored from a backup.
func checkFence(shardMap *shardmap.Map, fence Fence) error {
	move, migration := shardMap.Move, shardMap.Migration
	switch {
	case move == nil && fence.RangeLayoutID != 0:
		return fmt.Errorf("it is in a move to layout %d", fence.RangeLayoutID)
	case move.IsFencedByRange() && fence.RangeLayoutID != move.Target.ID:
		return fmt.Errorf("it is not in the move to layout %d", move.Target.ID)
	case migration != nil && fence.SchemaVersion == migration.ID:
		return nil
	case fence.SchemaVersion != 0 && fence.SchemaVersion != shardMap.SchemaVersion: // It is 0 until the shard's first migration.
		return fmt.Errorf("its schema version is %d, not %d", fence.SchemaVersion, shardMap.SchemaVersion)
	}
	return nil
}

// restoreOwners sets Moved and EverMoved, and commits a cut to the owners of the ranges that an unfinished cut has left frozen or closed.
func restoreOwners(shardMap *shardmap.Map, fences map[string]Fence) error {
	move := shardMap.Move
	move.Moved, move.EverMoved = shardmap.NewRangeSet(move.Target.CountRanges()), slices.Clone(move.EverMoved)
	cut := &shardmap.Cut{ID: shardMap.Epoch, Decision: shardmap.DecisionCommitted, DecisionEpoch: shardMap.Epoch}
	for _, rangeIndex := range move.Target.ListRangesByShard() {
		if move.Target.RangeShards[rangeIndex] == shardmap.NoShard {
			continue
		}
		oldShards, newShards := shardMap.ListOwnersAndFollowers([]int{rangeIndex}, false)
		oldState, newState := mergeStates(fences, oldShards, rangeIndex), mergeStates(fences, newShards, rangeIndex)
		if !oldState.IsClosed && !newState.IsClosed {
			return fmt.Errorf("range %d is open on shard %s and in the old layout, so the shards are from different times", rangeIndex, newShards[0])
		}
		// If every shard has closed the range, its last owner keeps it. A follower has never served it since.
		isMoved := !newState.IsClosed || oldState.IsClosed && newState.CutID > oldState.CutID
		if isMoved {
			move.Moved.Add(rangeIndex)
		}
		if newState.CutID != 0 {
			move.EverMoved.Add(rangeIndex)
			move.TransferEpoch = shardMap.Epoch
		}
		if oldState.IsServing || newState.IsServing {
			continue
		}
		if len(cut.Ranges) > 0 && cut.IsRollback == isMoved {
			return fmt.Errorf("ranges %d and %d are in two unfinished cuts, so the shards are from different times", cut.Ranges[0], rangeIndex)
		}
		cut.Ranges, cut.IsRollback = append(cut.Ranges, rangeIndex), !isMoved
		move.Cut = cut
	}
	return nil
}

// mergeStates returns what is true of a range on all of shards, with the highest CutID.
func mergeStates(fences map[string]Fence, shards []string, rangeIndex int) Range {
	merged := Range{IsServing: true, IsClosed: true}
	for _, shard := range shards {
		state := fences[shard].Ranges[rangeIndex]
		merged = Range{merged.IsServing && state.IsServing, merged.IsClosed && state.IsClosed, max(merged.CutID, state.CutID)}
	}
	return merged
}
