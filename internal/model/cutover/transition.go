// Package cutover is the protocol that transfers a batch of ranges from their
// owners to their followers. Cutover and rollback differ only in direction.
// It does no I/O of its own; model/cutover.pml checks the same steps.
package cutover

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// Deadline is how long a cut may stay pending before any process aborts it. It
// affects only how long writes wait: no step relies on a clock for safety.
const Deadline = time.Second

// ErrNoSuchCut means that the map no longer has the cut: another process finished it.
var ErrNoSuchCut = errors.New("the cut is no longer in the map")

// errDecided makes an update of the map write nothing.
var errDecided = errors.New("the cut is already decided")

// Batch is the subject of a cut.
type Batch struct {
	// LayoutID is the ID of the move's target layout.
	LayoutID   int
	Ranges     []int
	IsRollback bool
	// BlockedCount and FollowsBlockedCut are as in shardmap.Cut.
	BlockedCount      int
	FollowsBlockedCut bool
}

// ListServingShards returns the shards that must apply the decided cut of shardMap.
func ListServingShards(shardMap *shardmap.Map) []string {
	cut := shardMap.Move.Cut
	owners, followers := shardMap.ListOwnersAndFollowers(cut.Ranges, cut.IsRollback)
	if cut.Decision == shardmap.DecisionCommitted {
		return followers
	}
	return owners
}

// beginCut records batch as a pending cut, whose ID is the map's new epoch.
func beginCut(shardMap *shardmap.Map, batch Batch) error {
	move := shardMap.Move
	switch {
	case move == nil || move.Target.ID != batch.LayoutID || move.Phase != shardmap.PhaseStreaming:
		return fmt.Errorf("the move to layout %d is not streaming", batch.LayoutID)
	case move.Cut != nil:
		return fmt.Errorf("cut %d is not finished", move.Cut.ID)
	case slices.ContainsFunc(batch.Ranges, func(rangeIndex int) bool { return move.IsMoved(rangeIndex) != batch.IsRollback }):
		return errors.New("a range of the batch has another owner")
	case shardMap.ForbidsPartialCuts() && move.IsPartialCut(batch.Ranges, batch.IsRollback):
		return fmt.Errorf("the move must cut all ranges at once, but the batch has %d", len(batch.Ranges))
	case !batch.IsRollback && (move.IsPaused || !move.IsVerified || move.Request == nil || move.Request.Command != shardmap.CommandCutover):
		return errors.New("a forward cut needs a cutover request and a verified move that is not paused")
	case batch.IsRollback && slices.ContainsFunc(batch.Ranges, move.ListUnverifiedRanges().Contains):
		return fmt.Errorf("the old layout's rows of one of the ranges %v need a verification", batch.Ranges)
	}
	move.Verification = nil
	move.Cut = &shardmap.Cut{
		ID: shardMap.Epoch, Ranges: batch.Ranges, IsRollback: batch.IsRollback, Decision: shardmap.DecisionPending,
		BlockedCount: batch.BlockedCount, FollowsBlockedCut: batch.FollowsBlockedCut,
	}
	return nil
}

func findCut(shardMap *shardmap.Map, cutID int64) (*shardmap.Cut, error) {
	if shardMap.Move == nil || shardMap.Move.Cut == nil || shardMap.Move.Cut.ID != cutID {
		return nil, ErrNoSuchCut
	}
	return shardMap.Move.Cut, nil
}

// setDecision is the commit point: the first decision stands, and a commit changes the owner in the same write.
func setDecision(shardMap *shardmap.Map, cutID int64, decision shardmap.Decision) error {
	cut, err := findCut(shardMap, cutID)
	if err != nil {
		return err
	}
	if cut.Decision != shardmap.DecisionPending {
		return errDecided
	}
	cut.Decision, cut.DecisionEpoch = decision, shardMap.Epoch
	if decision != shardmap.DecisionCommitted {
		return nil
	}
	shardMap.Move.TransferRanges(cut.Ranges, cut.IsRollback)
	shardMap.Move.TransferEpoch = shardMap.Epoch
	return nil
}

// finishCut removes a cut whose decision every shard has applied.
func finishCut(shardMap *shardmap.Map, cutID int64, writePause time.Duration) error {
	cut, err := findCut(shardMap, cutID)
	if err != nil {
		return err
	}
	if writePause > 0 {
		shardMap.Move.WritePauses.AddCut(len(cut.Ranges), writePause)
	}
	shardMap.Move.Cut, shardMap.Move.MaxWritePause = nil, max(shardMap.Move.MaxWritePause, writePause)
	return nil
}
