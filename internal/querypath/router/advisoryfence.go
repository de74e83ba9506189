package router

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// A retirement moves the advisory locks to another shard, and the old one still grants them: to a call that was waiting, and to a router
// with a stale map. So each grant is confirmed afterwards. A shard that serves a range is not retired. One that serves none cannot tell,
// because a retirement skips it if it is unreachable. But every new shard leaves the move before the map does, so any of them can.

const (
	// closedLayoutSQL is the ID of the move's target layout if the shard serves no range, or else NULL.
	closedLayoutSQL = `(SELECT range_layout_id FROM pgrekey.shard_state WHERE pg_catalog.bit_count(readable) = 0)`
	rangeLayoutSQL  = "SELECT range_layout_id FROM pgrekey.shard_state"
)

// errLockShardRetired means that the shard of lockHolder is retired, or that the router's map is too old to tell.
var errLockShardRetired = errors.New("the shard of the advisory locks is being retired")

var errLockShardChanged = errors.New("the advisory call must be repeated under a newer map")

// confirmLockShard follows a call on lockHolder. closedLayout is the result of closedLayoutSQL after that call.
func (a *advisoryLocks) confirmLockShard(shardMap *shardmap.Map, closedLayout string) error {
	switch {
	case a.lockHolder.shard != getLockShard(shardMap):
		return errLockShardRetired
	case closedLayout == "":
		return nil
	case shardMap.Move == nil || strconv.Itoa(shardMap.Move.Target.ID) != closedLayout:
		return errLockShardRetired
	}
	shards, attemptCount := shardMap.Move.Target.Shards, 0
	return a.shards.runWithRetry(func(*shardmap.Map) error {
		candidates := slices.DeleteFunc(slices.Clone(shards), a.shards.router.pool.IsUnresponsive)
		if len(candidates) == 0 {
			candidates = shards
		}
		p, err := a.shards.acquireOutsideTransaction(candidates[attemptCount%len(candidates)])
		if attemptCount++; err != nil {
			return err
		}
		defer p.releaseConnection()
		rangeLayout, err := p.queryText(rangeLayoutSQL)
		if err == nil && rangeLayout != closedLayout {
			return errLockShardRetired
		}
		return err
	})
}

// abandonLockShard follows a call that confirmLockShard has refused under shardMap with cause. A session that held locks before the call ends.
func (a *advisoryLocks) abandonLockShard(shardMap *shardmap.Map, hadLocks bool, cause error) error {
	if hadLocks {
		return a.endSessionWithoutLocks(fmt.Errorf("%w: %s", errAdvisoryLocksLost, cause.Error()))
	}
	shard := a.lockHolder.shard
	if a.dropAdvisoryLocks(); !errors.Is(cause, errLockShardRetired) {
		return cause
	}
	return a.shards.runWithRetry(func(*shardmap.Map) error {
		if newest := a.view.GetState().Map; newest == shardMap && getLockShard(newest) == shard {
			return &transientError{cause: errLockShardRetired}
		}
		return errLockShardChanged
	})
}
