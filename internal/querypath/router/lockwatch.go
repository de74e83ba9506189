package router

import (
	"cmp"
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/querypath/lockwatch"
)

var errDeadlock = newRetryableError("deadlock detected across shards")

// watchedBatch describes a cancelable batch to the lockwatch.Monitor. It is zero for an ordinary statement of one shard.
type watchedBatch struct {
	startTime                           time.Time
	holdsOtherShard, takesReferenceLock bool
	// referenceDelay is the time after which the batch counts as waiting for the reference lock.
	referenceDelay   time.Duration
	isDeadlockVictim bool
	// lockTimeout is zero unless the monitor enforces it. waitTime is the last time at which the batch waited for no lock.
	lockTimeout time.Duration
	waitTime    time.Time
}

// canCatchLockTimeout reports whether an exception handler can replace the error of a lock_timeout in the statement of e.
// A later statement of the transaction can be the router's repetition of this one, which runs the same triggers.
func (p *participant) canCatchLockTimeout(e *execution) bool {
	effects := e.portal.statement.plan.GetEffects()
	p.hasDeferredHandler = p.hasDeferredHandler || e.portal.statement.plan.CanRunDeferredHandler()
	p.hasRunHandler = p.hasRunHandler || effects.CanCatchLockTimeout || effects.HasUnknownCode
	return p.hasRunHandler || slices.ContainsFunc(p.shards.transaction.Pinned, func(pinned *participant) bool { return pinned.hasRunHandler })
}

// watchLocks follows the start of the batch of e, which takes locks.
func (p *participant) watchLocks(e *execution) {
	pinned, request := p.shards.transaction.Pinned, p.shards.request
	watched := watchedBatch{
		holdsOtherShard:    len(pinned) > 1 || len(pinned) == 1 && (pinned[0] != p || len(e.route.Targets) > 1),
		takesReferenceLock: e.route.WritesReferenceTable || e.holdsReferenceLock,
	}
	if p.hasWatchedLockTimeout {
		watched.holdsOtherShard, watched.lockTimeout = true, p.shards.transaction.chooseLockTimeout()
		if p.probesLocks {
			watched.lockTimeout = probeLockTimeout
		}
	}
	if !watched.holdsOtherShard && !watched.takesReferenceLock {
		return
	}
	watched.startTime = time.Now()
	watched.waitTime = watched.startTime
	if !e.wasHeld {
		watched.referenceDelay = lockwatch.PublicationDelay
	}
	request.mutex.Lock()
	p.watched = watched
	if e.route.WritesReferenceTable && p.blockingTime.IsZero() {
		p.blockingTime = watched.startTime
	}
	request.mutex.Unlock()
	p.shards.router.lockMonitor.AddTransaction(request)
}

// watchCoordinator keeps the agents from ending a slow commit early, as they do with that of a silent router.
func (p *participant) watchCoordinator() {
	request := p.shards.request
	request.mutex.Lock()
	p.blockingTime = cmp.Or(p.blockingTime, time.Now())
	request.mutex.Unlock()
	p.shards.router.lockMonitor.AddTransaction(request)
}

func (p *participant) isDeadlockVictim() bool {
	p.shards.request.mutex.Lock()
	defer p.shards.request.mutex.Unlock()
	return p.watched.isDeadlockVictim
}

// ListSlowBackends implements lockwatch.Transaction.
func (r *requestControl) ListSlowBackends(now time.Time) (backends []lockwatch.Backend, isActive bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	mayDeadlock := slices.ContainsFunc(r.participants, func(p *participant) bool { return p.mayDeadlock(now) })
	for _, p := range r.participants {
		isBlocking, isWatched := !p.blockingTime.IsZero(), p.isCancelable && !p.watched.startTime.IsZero()
		isActive = isActive || isBlocking || isWatched
		backend := lockwatch.Backend{
			Shard: p.shard, ProcessID: p.connection.GetProcessID(), MayDeadlock: p.mayDeadlock(now),
			WaitsForReferenceLock: isWatched && p.watched.takesReferenceLock && now.Sub(p.watched.startTime) >= p.watched.referenceDelay,
		}
		if mayDeadlock || backend.WaitsForReferenceLock || isBlocking && now.Sub(p.blockingTime) >= lockwatch.PublicationDelay {
			backends = append(backends, backend)
		}
	}
	return backends, isActive
}

// BreakDeadlock implements lockwatch.Transaction.
func (r *requestControl) BreakDeadlock(now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, p := range r.participants {
		if p.mayDeadlock(now) {
			p.watched.isDeadlockVictim = true
			p.cancelBatch()
		}
	}
}

// ObserveLockWait implements lockwatch.Transaction.
func (r *requestControl) ObserveLockWait(now time.Time, isWaiting bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, p := range r.participants {
		switch watched := &p.watched; {
		case watched.lockTimeout == 0 || !p.mayDeadlock(now):
		case !isWaiting:
			watched.waitTime = now
		case now.Sub(watched.waitTime) >= watched.lockTimeout:
			watched.isDeadlockVictim = true
			p.cancelBatch()
		}
	}
}
