package router

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/memory"
)

// Two statements that lock the same rows on two shards can each get one shard's rows. So a statement
// waits for a lock only if it runs on its shards one at a time, in the order of their names, which all routers share.
// That costs round trips, so a first attempt runs in parallel as a probe, which gives up instead of waiting.
//
// An ordered statement that compares snapshots takes them all first, and then pauses as turngate.go describes. As on one
// server, it thus waits with one snapshot, and needs no repetition after the commit that it waited for. See journal/decisions/lock-order.md.

const (
	probeLockTimeout = 20 * time.Millisecond
	// probeLockTimeoutSQL sets probeLockTimeout.
	probeLockTimeoutSQL = "SET LOCAL lock_timeout = 20"
	// limitLockTimeoutSQL replaces it if the client has set a timeout. restoreLockTimeoutSQL must follow.
	limitLockTimeoutSQL = `SELECT pg_catalog.set_config('lock_timeout', '20', true)
		WHERE pg_catalog.set_config('pgrekey.lock_timeout', pg_catalog.current_setting('lock_timeout'), true)::interval > '20 ms'`
	// contentionDuration is the time after a failed probe for which equal statements omit theirs, which would delay the ordered ones.
	contentionDuration    = time.Second
	contentionBucketCount = 4096
)

var errLockContention = &transientError{cause: errors.New("another transaction has a lock that the statement needs")}

// contentionHistory has, by a hash of statement and tenant, the value of router.readClock until which there is no probe.
type contentionHistory [contentionBucketCount]atomic.Int64

func (h *contentionHistory) getEndTime(e *execution) *atomic.Int64 {
	return &h[(e.portal.statement.plan.Fingerprint.Hash^e.route.Tenant)%contentionBucketCount]
}

// runInLockOrder is runOnMultipleShards, and decides whether this attempt and the next are ordered.
func (x *executor) runInLockOrder(e *execution) error {
	if !e.takesLock {
		return x.runOnMultipleShards(e)
	}
	endTime := x.router.contentionHistory.getEndTime(e)
	e.isOrdered = e.isOrdered || x.router.readClock() < time.Duration(endTime.Load())
	err := x.runOnMultipleShards(e)
	if errors.Is(err, errLockContention) {
		e.isOrdered = true
		endTime.Store(int64(x.router.readClock() + contentionDuration))
	}
	return err
}

// queueLockTimeout limits the waits of the statement of e, which takes locks. queueLockTimeoutEnd follows the statement.
func (p *participant) queueLockTimeout(e *execution) {
	tx, isMultiShard := p.shards.transaction, len(e.route.Targets) > 1
	locksOtherShard := isMultiShard || len(tx.Pinned) > 1 || len(tx.Pinned) == 1 && tx.Pinned[0] != p
	p.probesLocks = isMultiShard && !e.isOrdered && (tx.Pinned == nil || !tx.KeepsSnapshot())
	needsLockTimeout := p.probesLocks || locksOtherShard && !tx.Effective.HasLockTimeout
	// Only the router learns whether an ordered statement has locked anything on the earlier shards.
	dependsOnEarlierShards := isMultiShard && !p.probesLocks && tx.Pinned == nil
	p.hasWatchedLockTimeout = (p.canCatchLockTimeout(e) || dependsOnEarlierShards) && needsLockTimeout
	p.hasOwnLockTimeout = needsLockTimeout && !p.hasWatchedLockTimeout
	p.watchLocks(e)
	switch {
	case !p.hasOwnLockTimeout:
	case !p.probesLocks:
		p.queueTextStep(setLockTimeoutSQL, tx.formatLockTimeout())
	case tx.Effective.HasLockTimeout:
		p.queueCommand(limitLockTimeoutSQL)
	default:
		p.queueCommand(probeLockTimeoutSQL)
	}
}

func (p *participant) queueLockTimeoutEnd() {
	if p.shards.transaction.Effective.HasLockTimeout {
		p.queueCommand(restoreLockTimeoutSQL)
	} else {
		p.queueCommand("SET LOCAL lock_timeout = 0")
	}
}

// orderedRun lets the shards of one attempt lock rows one after another.
type orderedRun struct {
	shards    *shardConnector
	execution *execution
	// turns is nil unless the statement is sent to all shards at once, and pauses there.
	turns *turnSet
	// replyMemory covers replyBytes, the size of the buffered replies.
	replyMemory memory.Reservation
	replyBytes  int
}

// runTurns follows the check of the snapshots.
func (o *orderedRun) runTurns() error {
	participants := o.execution.participants
	for _, p := range participants {
		if p.hasFailed() {
			p.drainBatch()
			return p.confirmResult()
		}
		o.setWatched(p, false)
	}
	for index, p := range participants {
		o.turns.openTurn(p.shard)
		if err := o.finishShard(index); err != nil {
			return err
		}
	}
	return nil
}

// finishShard reads the whole reply of the participant at index, which readMessage returns later.
func (o *orderedRun) finishShard(index int) error {
	p := o.execution.participants[index]
	o.setWatched(p, slices.ContainsFunc(o.execution.participants[:index], (*participant).hasEffect))
	for message := p.receiveMessage(); message != nil; message = p.receiveMessage() {
		if p.storeReport(message) {
			continue
		}
		if o.replyBytes += len(message); o.replyBytes > maxBufferedResultBytes {
			return errResultTooLarge
		}
		if err := o.shards.memory.reserveBytes(o.shards.request.ctx, &o.replyMemory, valueCopyCount*o.replyBytes); err != nil {
			return err
		}
		p.pendingMessages = append(p.pendingMessages, bytes.Clone(message))
	}
	if p.hasFailed() {
		return p.confirmResult()
	}
	return nil
}

// setWatched restarts or suspends the lock timeout of p, unless the session has locks from before the statement.
func (o *orderedRun) setWatched(p *participant, holdsOtherShard bool) {
	request := o.shards.request
	if !p.hasWatchedLockTimeout || o.shards.transaction.Pinned != nil || o.hasOtherConnection() {
		return
	}
	request.mutex.Lock()
	defer request.mutex.Unlock()
	p.watched.holdsOtherShard, p.watched.startTime, p.watched.waitTime = holdsOtherShard, time.Now(), time.Now()
}

// hasOtherConnection reports whether the session holds a connection that is not the statement's, as for a cursor.
func (o *orderedRun) hasOtherConnection() bool {
	return len(o.shards.request.participants) > len(o.execution.route.Targets)
}

// cancelTurns fails the statement on the shards on which it still pauses. o may be nil.
func (o *orderedRun) cancelTurns() {
	if o == nil || o.turns == nil {
		return
	}
	o.turns.cancelTurns(func() {
		unfailed := slices.DeleteFunc(slices.Clone(o.execution.participants), (*participant).hasFailed)
		abandonReplies(unfailed)
		for _, p := range unfailed {
			p.serverError = nil // It must not be taken for the cause of the failure.
		}
	})
}
