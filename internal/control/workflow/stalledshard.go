package workflow

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/fanout"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// A call to a shard can take long for good reasons, so most have no timeout. This file finds those that wait for a shard that does not commit.

const (
	// stallCheckInterval is also the age from which a wait is checked.
	stallCheckInterval = 2 * time.Second
	// maxStallCheckInterval applies to a long step, such as a verification. The interval reaches it in a minute.
	maxStallCheckInterval, stallCheckAgeDivisor = 15 * time.Second, 4
)

var errStalled = errors.New("it does not answer, or cannot commit")

// shardWait is one wait of a step for shard.
type shardWait struct {
	shard     string
	startTime time.Time
	// cancel is nil if the wait cannot be interrupted.
	cancel context.CancelCauseFunc
}

// waitRegistry has the running waits of a driver. The zero value is empty. It is safe for concurrent use.
type waitRegistry struct {
	mutex sync.Mutex
	waits map[*shardWait]struct{}
}

// beginWait returns the function that ends the wait, which may be called repeatedly.
func (r *waitRegistry) beginWait(shard string, cancel context.CancelCauseFunc) (endWait func()) {
	wait := &shardWait{shard: shard, startTime: time.Now(), cancel: cancel}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.waits == nil {
		r.waits = map[*shardWait]struct{}{}
	}
	r.waits[wait] = struct{}{}
	return func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		delete(r.waits, wait)
	}
}

// listOldWaits returns the waits that have lasted for stallCheckInterval.
func (r *waitRegistry) listOldWaits() (waits []*shardWait) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for wait := range r.waits {
		if time.Since(wait.startTime) >= stallCheckInterval {
			waits = append(waits, wait)
		}
	}
	return waits
}

// findStalledWaits returns the old waits whose shard lets a commit time out. A refused connection says nothing about an open one.
func (d *driver) findStalledWaits(ctx context.Context) []*shardWait {
	var shards []string
	for _, wait := range d.waits.listOldWaits() {
		shards = append(shards, wait.shard)
	}
	ctx, cancel := context.WithTimeout(ctx, absenceTimeout)
	defer cancel()
	isStalled := fanout.CollectResults(slices.Compact(slices.Sorted(slices.Values(shards))), func(shard string) (bool, error) {
		return d.commitProbe(ctx, shard) != nil && ctx.Err() != nil, nil
	})
	return slices.DeleteFunc(d.waits.listOldWaits(), func(wait *shardWait) bool { return !isStalled[wait.shard] })
}

// watchStalledShards names a stalled shard in Move.BlockedReason until the returned function is called.
// In a cutover it interrupts the call instead, so that the ranges of other shards come first.
func (d *driver) watchStalledShards(ctx context.Context, shardMap *shardmap.Map) (stop func()) {
	move := shardMap.Move
	isCutover := move.Phase == shardmap.PhaseStreaming && move.Request != nil && move.Request.Command == shardmap.CommandCutover
	watchCtx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	var publishedReason string
	watching.Go(func() {
		for startTime, interval := time.Now(), stallCheckInterval; timeutil.Sleep(watchCtx, interval) == nil; {
			interval = min(max(stallCheckInterval, time.Since(startTime)/stallCheckAgeDivisor), maxStallCheckInterval)
			waits := d.findStalledWaits(watchCtx)
			if watchCtx.Err() != nil { // The probes were interrupted.
				return
			}
			var shards []string
			for _, wait := range waits {
				if isCutover && wait.cancel != nil {
					wait.cancel(errStalled)
				} else {
					shards = append(shards, wait.shard)
				}
			}
			var reason string
			if len(shards) > 0 {
				reason = fmt.Sprintf("waiting for shard %s: %v; %s", slices.Min(shards), errStalled, serverRemedy)
			}
			d.replaceBlockedReason(ctx, publishedReason, reason)
			publishedReason = reason
		}
	})
	return func() {
		cancel()
		watching.Wait()
		d.replaceBlockedReason(ctx, publishedReason, "")
	}
}

// replaceBlockedReason sets Move.BlockedReason to reason, but clears only formerReason. A failure is ignored, as in setBlockedReason.
func (w *Workflow) replaceBlockedReason(ctx context.Context, formerReason, reason string) {
	if formerReason == "" && reason == "" {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	_, _ = w.Store.UpdateMap(ctx, func(newest *shardmap.Map) error {
		move := newest.Move
		if move == nil || move.BlockedReason == reason || reason == "" && move.BlockedReason != formerReason {
			return errUnchanged
		}
		move.BlockedReason = reason
		return nil
	})
}
