package router

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/shardmap"
)

// A thaw does not change the map, and a new owner opens after the map has changed. So a held request also polls.
const (
	minRetryDelay = 2 * time.Millisecond
	maxRetryDelay = 20 * time.Millisecond
)

// retry calls attempt with the newest map until it returns something other than a transientError.
func (s *session) retry(attempt func(*shardmap.Map) error) error {
	state, replaced := s.router.View.WatchState()
	err := attempt(s.applyMigration(state.Map))
	if !isTransient(err) {
		return err
	}
	defer s.router.heldRequestCount.Add(-1)
	if s.router.heldRequestCount.Add(1) > int64(s.router.MaxHeldRequestCount) {
		return newRetryableError("the router already holds %d requests, which is its limit: %v", s.router.MaxHeldRequestCount, err)
	}
	deadline := time.Now().Add(s.router.HoldTimeout)
	for delay := minRetryDelay; isTransient(err); delay = min(delay*3/2, maxRetryDelay) {
		if !s.transaction.canContinue() {
			return refuseRetry(err)
		}
		if time.Now().After(deadline) {
			s.router.Logger.Warn("a held request timed out", "epoch", state.Map.Epoch, "error", err)
			return newRetryableError("no shard accepted the request within %s, at map epoch %d: %v", s.router.HoldTimeout, state.Map.Epoch, err)
		}
		select {
		case <-replaced:
			delay = minRetryDelay / 2 // If this is the decision of a cut, the owner opens one commit later.
		case <-time.After(delay):
		case <-s.requestCtx.Done():
			return context.Cause(s.requestCtx)
		}
		s.preferredShard = ""
		state, replaced = s.router.View.WatchState()
		err = attempt(s.applyMigration(state.Map))
	}
	return err
}

// selectAnyShard returns a shard that has the schema. The choice is stable until a request
// is held or the shard stops answering, which must not delay the statements of other shards.
func (s *session) selectAnyShard(shardMap *shardmap.Map) string {
	if pinned := s.transaction.pinned; pinned != nil {
		return pinned[0].shard
	}
	if layout := shardMap.GetServingLayout(); !layout.HasShard(s.preferredShard) || s.router.pool.IsUnresponsive(s.preferredShard) {
		candidates := slices.DeleteFunc(slices.Clone(layout.Shards), s.router.pool.IsUnresponsive)
		if len(candidates) == 0 {
			candidates = layout.Shards
		}
		s.preferredShard = candidates[rand.IntN(len(candidates))]
	}
	return s.preferredShard
}
