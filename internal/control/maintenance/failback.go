package maintenance

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	// readinessCheckCount is the number of times that a shard is checked during the delay of its failback.
	readinessCheckCount = 10
	// failbackReadyTimeout is Operator.ReadyTimeout. It is short, because the other failbacks wait meanwhile.
	failbackReadyTimeout = 30 * time.Second
)

// groupTerm identifies one primary of a shard.
type groupTerm struct {
	shard string
	term  int64
}

// RunFailbacks reverses, one at a time, the failovers that have left the primaries uneven, until ctx ends. It owns o.
// A shard's replicas must have been ready for delay. With a delay of 0 it returns at once.
func (o *Operator) RunFailbacks(ctx context.Context, delay time.Duration, logger *slog.Logger) {
	o.ReadyTimeout, o.Progress = failbackReadyTimeout, io.Discard
	var readyTimes map[groupTerm]time.Time
	for delay > 0 && timeutil.Sleep(ctx, delay/readinessCheckCount) == nil {
		earlierTimes := readyTimes
		readyTimes = map[groupTerm]time.Time{}
		for _, group := range o.View.GetState().ListFailbacks() {
			if o.checkReady(ctx, group) != nil {
				continue
			}
			key := groupTerm{group.Name, group.Term}
			if readyTime := cmp.Or(earlierTimes[key], time.Now()); time.Since(readyTime) < delay || !canFailBack(o.View.GetState(), group) {
				readyTimes[key] = readyTime
			} else if err := o.switchPrimary(ctx, group.Name, group.GetFailbackHost()); err != nil {
				logger.Warn("the failback is postponed", "shard", group.Name, "host", group.GetFailbackHost(), "error", err)
			} else {
				logger.Info("the primary has returned to its host", "shard", group.Name, "host", group.GetFailbackHost())
			}
		}
	}
}

// canFailBack reports whether the failback of group is still useful in state, and would delay no other operation.
func canFailBack(state *shardmap.State, group *shardmap.Group) bool {
	if state.Map == nil || state.Map.IsUnconfirmed || state.Map.Migration != nil {
		return false
	}
	if move := state.Map.Move; move != nil && (move.Cut != nil || move.Request != nil && !move.Request.IsDone) {
		return false
	}
	return slices.ContainsFunc(state.ListFailbacks(), func(newest *shardmap.Group) bool {
		return newest.Name == group.Name && newest.Term == group.Term && newest.Replacement == nil && newest.GetSwitchoverID() == "" &&
			!newest.NeedsRepair
	})
}
