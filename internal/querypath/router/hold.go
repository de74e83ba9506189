package router

import (
	"context"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// A thaw does not change the map, and a new owner opens after the map has changed. So a held request also polls.
const (
	minRetryDelay = 2 * time.Millisecond
	maxRetryDelay = 20 * time.Millisecond
)

// runWithRetry calls attempt with the newest map until it returns something other than a transientError.
func (c *shardConnector) runWithRetry(attempt func(*shardmap.Map) error) error {
	state, replaced := c.router.View.WatchState()
	err := attempt(c.transaction.applyMigration(state.Map))
	if !isTransient(err) {
		return err
	}
	defer c.router.heldRequestCount.Add(-1)
	if c.router.heldRequestCount.Add(1) > int64(c.router.MaxHeldRequestCount) {
		return newRetryableError("the router already holds %d requests, which is its limit: %v", c.router.MaxHeldRequestCount, err)
	}
	c.isRetrying = true
	defer func() { c.isRetrying = false }()
	deadline := time.Now().Add(c.router.HoldTimeout)
	for delay := minRetryDelay; isTransient(err); delay = min(delay*3/2, maxRetryDelay) {
		if !c.transaction.canContinue() {
			return refuseRetry(err)
		}
		if time.Now().After(deadline) {
			c.router.Logger.Warn("a held request timed out", "epoch", state.Map.Epoch, "error", err)
			return newRetryableError("no shard accepted the request within %s, at map epoch %d: %v", c.router.HoldTimeout,
				state.Map.Epoch, err)
		}
		select {
		case <-replaced:
			delay = minRetryDelay / 2 // If this is the decision of a cut, the owner opens one commit later.
		case <-time.After(delay):
		case <-c.request.ctx.Done():
			return context.Cause(c.request.ctx)
		}
		c.preferredShard = ""
		state, replaced = c.router.View.WatchState()
		err = attempt(c.transaction.applyMigration(state.Map))
	}
	return err
}
