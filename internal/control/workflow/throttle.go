package workflow

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// ThrottleChange is the argument of SetThrottle.
type ThrottleChange struct {
	// Limits replaces the stored limits with its non-zero fields.
	Limits shardmap.Throttle `json:"limits"`
	// IsReset first restores the defaults.
	IsReset bool `json:"is_reset"`
}

// SetThrottle changes the limits of the running and of later moves, and returns those in force.
func (w *Workflow) SetThrottle(ctx context.Context, seenEpoch int64, change ThrottleChange) (limits shardmap.Throttle, err error) {
	err = w.recordCommand(ctx, seenEpoch, func(shardMap *shardmap.Map) error {
		if limits = change.Limits; !change.IsReset {
			limits = limits.WithFallback(shardMap.Throttle)
		}
		if err := limits.Validate(); err != nil {
			return RefusedError{err}
		}
		if change == (ThrottleChange{}) {
			return errUnchanged
		}
		shardMap.Throttle = limits
		// This forgets a host that is gone for good. A live one reports its level again.
		if change.IsReset && shardMap.Move != nil {
			shardMap.Move.DiskLevels = nil
		}
		return nil
	})
	return limits.WithDefaults(), err
}

// describeFullDisks names the hosts whose disk holds back any copy of move, or returns "".
func describeFullDisks(move *shardmap.Move) string {
	if !move.IsFencedByRange() || len(move.DiskLevels) == 0 {
		return ""
	}
	return fmt.Sprintf("the free disk space of host %s is below the reserve; free some, "+
		"lower it with `pgrekey reshard throttle --disk-reserve`, or abort the move",
		strings.Join(slices.Sorted(maps.Keys(move.DiskLevels)), ", "))
}
