package pool

import (
	"errors"
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// When a table or a primary stalls, requests queue in every router at once, and a new backend for each of them prolongs the stall.
// So on a congested primary, a role pool that has a connection in use opens another only for requests that
//
//   - belong to a transaction or a running statement, since others wait for its locks and connections;
//   - still wait although connections are being released, which shows a busy router and no stall; or
//   - have waited for selectReleaseTimeout while the primary confirms its heartbeats, since a client can hold a connection for any time.

const (
	// maxStallDuration exceeds the time for which a move's DDL or a cut ordinarily blocks statements.
	maxStallDuration = 250 * time.Millisecond
	// defaultReleaseTimeout is about the duration of a handshake. It keeps short overlaps from opening connections that close again.
	defaultReleaseTimeout = 10 * time.Millisecond
	dialPollInterval      = 5 * time.Millisecond
)

// selectReleaseTimeout returns how long a request waits for a connection in use. It is long only while a move can block statements.
func selectReleaseTimeout(shardMap *shardmap.Map) time.Duration {
	if shardMap != nil && shardMap.Move != nil && (shardMap.Move.Cut != nil || slices.Contains(liveDDLPhases, shardMap.Move.Phase)) {
		return maxStallDuration
	}
	return defaultReleaseTimeout
}

// dialState is what decides whether a role pool with waiters starts a handshake.
type dialState struct {
	// usedCount is the number of connections whose release would serve a waiter.
	usedCount, openCount, handshakeCount int
	// oldestWait is the time for which the first waiter has waited.
	oldestWait, sinceRelease, releaseTimeout           time.Duration
	hasPriorityWaiter, isCongested, isHeartbeatOverdue bool
}

func (s dialState) hasPriority() bool { return s.usedCount <= 0 || s.hasPriorityWaiter }

func (s dialState) allowsDial() bool {
	switch {
	case !s.isCongested:
		// The routers' connections at most double before each of them counts the sessions again.
		return s.handshakeCount <= s.openCount
	case s.handshakeCount > 0:
		return false
	}
	return s.hasPriority() || s.sinceRelease < s.oldestWait || s.oldestWait >= s.releaseTimeout && !s.isHeartbeatOverdue
}

// getDialState requires mutex, and a waiter.
func (r *rolePool) getDialState() dialState {
	now := readClock()
	slotCount, _ := r.admission.countSlots(0)
	return dialState{
		usedCount: slotCount - len(r.waiters), openCount: int(r.openCount.Load()), handshakeCount: r.handshakeCount,
		oldestWait: now - r.waiters[0].startTime, sinceRelease: now - r.growth.releaseTime,
		releaseTimeout:    selectReleaseTimeout(r.server.pool.options.View.GetState().Map),
		hasPriorityWaiter: slices.ContainsFunc(r.waiters, func(waiter connectionWaiter) bool { return waiter.hasPriority }),
		isCongested:       r.server.isCongested(), isHeartbeatOverdue: r.server.isHeartbeatOverdue(),
	}
}

// openForWaiter opens a connection when allowsDial and the budget permit it, unless the waiters have been served by then.
// The caller has counted it in dialCount.
func (r *rolePool) openForWaiter() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for len(r.waiters) > r.handshakeCount {
		state, hasPriority := r.getDialState(), r.hasBudgetPriority()
		isTimedOut, isOverBudget := state.oldestWait > r.server.pool.options.WaitTimeout, r.isBudgetUsedUp(hasPriority)
		now := readClock()
		isAllowed := state.allowsDial() && r.slowStart.allowsDial(state, now) && !r.growth.defersDial(state, now, time.Duration(r.loginDelay.Load()))
		switch {
		case isTimedOut && isOverBudget:
			r.deliverConnection(delivery{err: r.newBudgetError(ErrExhausted)})
		case isTimedOut || isAllowed && !isOverBudget || r.server.ctx.Err() != nil:
			if err := r.runHandshake(hasPriority); !errors.Is(err, errOverBudget) || r.server.ctx.Err() != nil {
				r.finishDial(err)
				return
			}
		default:
			r.mutex.Unlock()
			time.Sleep(dialPollInterval)
			r.mutex.Lock()
		}
	}
	r.dialCount--
}
