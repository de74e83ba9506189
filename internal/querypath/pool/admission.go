package pool

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

// Admission decides which request may hold one of a role's connections to a shard.
//
// Goal: a tenant whose statements are slow or blocked does not delay the other tenants.
// A statement cannot be preempted, so connections must be kept free in advance.
//
// A tenant's limit is proportional to the number of free slots (the dynamic threshold of
// shared switch buffers). Alone, a tenant gets four fifths of the slots. Each further heavy
// tenant lowers the limit of all, and the last slot goes only to a tenant below its minimum.
// Tenants that wait are served round-robin, so the length of one queue delays no other.

const (
	// slotsPerFreeSlot is the number of slots that a tenant may hold for each that stays free.
	slotsPerFreeSlot = 4
	// minTenantSlotCount lets a tenant read while it has an open transaction.
	minTenantSlotCount = 2
)

// countReserveSlots returns the number of slots that only requests without slot.mayHoldLocks may use.
func countReserveSlots(limit int) int { return max(1, limit/8) }

// slot is the right to hold one connection. Its fields are those of Request.
type slot struct {
	tenant                                                     uint64
	mayHoldLocks, isHolder, isDedicated, isShared, isSingleton bool
	// stepCount and holderTenant are 0 unless isHolder. holderTenant then replaces tenant, whose limit does not apply.
	stepCount    int
	holderTenant uint64
}

func newSlot(request *Request) slot {
	requested := slot{
		tenant: request.Tenant, mayHoldLocks: request.MayHoldLocks,
		isDedicated: request.IsDedicated, isShared: request.IsShared, isSingleton: request.IsSingleton,
	}
	if (request.IsHolder || request.IsInTransaction) && !request.IsSingleton {
		requested.isHolder, requested.tenant, requested.holderTenant, requested.stepCount = true, 0, request.Tenant, request.StepCount
	}
	return requested
}

// tenantUsage counts slots by tenant.
type tenantUsage struct {
	counts map[uint64]int
	// heavyCount is the number of slots of the tenants that have more than minTenantSlotCount.
	heavyCount int
}

func (u *tenantUsage) countHeavySlots(tenant uint64) int {
	if count := u.counts[tenant]; tenant != 0 && count > minTenantSlotCount {
		return count
	}
	return 0
}

func (u *tenantUsage) addUsage(tenant uint64, count int) {
	u.heavyCount -= u.countHeavySlots(tenant)
	if u.counts[tenant] += count; u.counts[tenant] == 0 {
		delete(u.counts, tenant)
	}
	u.heavyCount += u.countHeavySlots(tenant)
}

// slotWaiter is one queued request.
type slotWaiter struct {
	granted chan struct{}
	// startTime is a value of readClock.
	startTime time.Duration
}

// waitQueue has the requests for equal slots, oldest first. It is never empty.
type waitQueue struct {
	slot    slot
	waiters []slotWaiter
	// turn orders the queues. It is renewed after each grant, and always 0 if slot.isShared.
	turn int64
	// grantTime is the value of readClock at the last grant.
	grantTime time.Duration
}

// admission keeps the invariant that no queued request is admissible.
type admission struct {
	maxLimit int

	mutex sync.Mutex
	// burst.go and budget.go set these, which are at most maxLimit.
	burstLimit, budgetLimit int
	// limit is the lower of them. The counts can exceed a limit that has just been lowered.
	limit                   int
	meanUsedCount           float64
	usedCount, lockingCount int
	// tenants counts by slot.tenant, and holderTenants by slot.holderTenant.
	tenants, holderTenants tenantUsage
	queues                 map[slot]*waitQueue
	// lockingTurns and otherTurns have the queues by slot.mayHoldLocks, in ascending order of turn.
	lockingTurns, otherTurns []*waitQueue
	lastTurn                 int64
	// grantTimes has the value of readClock at the last grant to a queued request or a holder, by slot.mayHoldLocks.
	grantTimes map[bool]time.Duration
	// The holders are in these instead of queues.
	lockingHolders, otherHolders holderQueue
}

func newAdmission(maxLimit int) *admission {
	a := &admission{
		maxLimit: maxLimit, budgetLimit: maxLimit, queues: map[slot]*waitQueue{}, grantTimes: map[bool]time.Duration{},
		tenants: tenantUsage{counts: map[uint64]int{}}, holderTenants: tenantUsage{counts: map[uint64]int{}},
	}
	a.resetBurstLimit()
	return a
}

// requestSlot returns nil if it took the slot. Otherwise the caller must wait for the channel to close, or call cancelRequest.
// heldDuration is that of Request.
func (a *admission) requestSlot(requested slot, heldDuration time.Duration) chan struct{} {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if requested.isHolder {
		return a.requestHolderSlot(requested, heldDuration)
	}
	if a.isAdmissible(requested) {
		a.addUsage(requested, 1)
		return nil
	}
	queue := a.queues[requested]
	if queue == nil {
		queue = &waitQueue{slot: requested}
		a.insertQueue(queue)
	}
	granted := make(chan struct{})
	queue.waiters = append(queue.waiters, slotWaiter{granted, readClock()})
	return granted
}

// cancelRequest withdraws a request, and releases its slot if it has been granted.
func (a *admission) cancelRequest(requested slot, granted chan struct{}) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	select {
	case <-granted:
		a.addUsage(requested, -1)
		a.grantSlots()
	default:
		if requested.isHolder {
			a.removeHolderWaiter(requested.mayHoldLocks, granted)
			return
		}
		queue := a.queues[requested]
		if queue.waiters = slices.DeleteFunc(queue.waiters, func(waiter slotWaiter) bool {
			return waiter.granted == granted
		}); len(queue.waiters) == 0 {
			a.removeQueue(queue)
		}
	}
}

func (a *admission) releaseSlot(released slot) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.addUsage(released, -1)
	a.grantSlots()
}

// revokeSlot releases held and reports true, unless a request for it would still be admitted.
func (a *admission) revokeSlot(held slot) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.addUsage(held, -1); held.isHolder || a.isAdmissible(held) {
		a.addUsage(held, 1)
		return false
	}
	a.grantSlots()
	return true
}

// needsFirstConnection reports whether only heavy tenants have connections, and one of waiting is not theirs, or nobody has any.
// waiting are the slots without a connection.
func (a *admission) needsFirstConnection(waiting []slot) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	lightCount := 0
	for _, waiter := range waiting {
		if a.tenants.countHeavySlots(waiter.tenant) == 0 {
			lightCount++
		}
	}
	return len(waiting) > 0 && a.usedCount <= len(waiting) || lightCount > 0 && a.usedCount-a.tenants.heavyCount <= lightCount
}

func (a *admission) countSlots(tenant uint64) (usedCount, tenantCount int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.usedCount, a.tenants.counts[tenant]
}

// getGrantTime returns the value of readClock at which the queue of requested last advanced, or 0.
// Other tenants' grants do not count for a tenant that can be waiting for its own statements.
func (a *admission) getGrantTime(requested slot) time.Duration {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if queue := a.queues[requested]; queue != nil && !a.isWithinMinimum(requested.tenant) {
		return queue.grantTime
	}
	return a.grantTimes[requested.mayHoldLocks]
}

// hasWaiterSince reports whether a request has waited since startTime, a value of readClock.
func (a *admission) hasWaiterSince(startTime time.Duration) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, queue := range a.queues {
		if queue.waiters[0].startTime <= startTime {
			return true
		}
	}
	return a.hasHolderSince(startTime)
}

// The remaining methods require mutex.

func (a *admission) hasHolderSince(startTime time.Duration) bool {
	isEarlier := func(waiter holderWaiter) bool { return waiter.startTime <= startTime }
	return slices.ContainsFunc(a.lockingHolders.waiters, isEarlier) || slices.ContainsFunc(a.otherHolders.waiters, isEarlier)
}

func (a *admission) setLimit(burstLimit int) {
	a.burstLimit, a.limit = burstLimit, min(burstLimit, a.budgetLimit)
	a.grantSlots()
}

// countFreeSlots is negative if limit is exceeded. The excess of the slots with mayHoldLocks takes nothing from the reserve.
func (a *admission) countFreeSlots(mayHoldLocks bool, limit int) int {
	freeLockingCount := limit - countReserveSlots(limit) - a.lockingCount
	freeCount := limit - a.usedCount - min(0, freeLockingCount)
	if mayHoldLocks {
		return min(freeCount, freeLockingCount)
	}
	return freeCount
}

func (a *admission) isWithinMinimum(tenant uint64) bool {
	return tenant == 0 || a.tenants.counts[tenant] < minTenantSlotCount
}

// hasSlotWithinMinimum does not count against budgetLimit what heavy tenants took before it was lowered, since they can keep that for any time.
func (a *admission) hasSlotWithinMinimum(mayHoldLocks bool) bool {
	if a.countFreeSlots(mayHoldLocks, a.limit) > 0 || a.hasSlotBesideHeavyHolders() {
		return true
	}
	lightLimit := a.budgetLimit
	if mayHoldLocks {
		lightLimit -= countReserveSlots(lightLimit)
	}
	return a.tenants.heavyCount > 0 && a.usedCount-a.tenants.heavyCount < lightLimit && a.countFreeSlots(mayHoldLocks, a.burstLimit) > 0
}

// hasSlotBesideHeavyHolders keeps slots for other tenants if one tenant's holders, which no limit stops, have filled the pool.
// Twice the reserve is about what a heavy tenant leaves free otherwise.
func (a *admission) hasSlotBesideHeavyHolders() bool {
	return a.holderTenants.heavyCount > 0 && a.usedCount-a.tenants.heavyCount-a.holderTenants.heavyCount < 2*countReserveSlots(a.limit)
}

// isAdmissible is for a request that is no holder's.
func (a *admission) isAdmissible(requested slot) bool {
	if a.isWithinMinimum(requested.tenant) {
		return a.hasSlotWithinMinimum(requested.mayHoldLocks)
	}
	return a.tenants.counts[requested.tenant] < slotsPerFreeSlot*(a.countFreeSlots(requested.mayHoldLocks, a.limit)-1)
}

func (a *admission) addUsage(used slot, count int) {
	if a.usedCount += count; used.mayHoldLocks {
		a.lockingCount += count
	}
	if used.isHolder {
		a.getHolderQueue(used.mayHoldLocks).addUsage(used.stepCount, count)
		a.holderTenants.addUsage(used.holderTenant, count)
	}
	a.tenants.addUsage(used.tenant, count)
}

func (a *admission) grantSlots() {
	a.grantHolderSlots(true)
	a.grantHolderSlots(false)
	a.grantQueuedSlots()
}

// grantQueuedSlots serves the requests that are no holders'. A holder's slot can admit them too, by making its tenant heavy.
func (a *admission) grantQueuedSlots() {
	for len(a.queues) > 0 {
		queue := a.findAdmissibleQueue(true)
		if other := a.findAdmissibleQueue(false); queue == nil || other != nil && other.turn < queue.turn {
			queue = other
		}
		if queue == nil {
			return
		}
		a.grantFirstWaiter(queue)
	}
}

func (a *admission) grantFirstWaiter(queue *waitQueue) {
	a.addUsage(queue.slot, 1)
	close(queue.waiters[0].granted)
	queue.grantTime = readClock()
	a.grantTimes[queue.slot.mayHoldLocks] = queue.grantTime
	a.removeQueue(queue)
	if queue.waiters = queue.waiters[1:]; len(queue.waiters) > 0 {
		a.insertQueue(queue)
	}
}

// findAdmissibleQueue skips only tenants that hold a slot, so its time is bounded by limit.
func (a *admission) findAdmissibleQueue(mayHoldLocks bool) *waitQueue {
	if !a.hasSlotWithinMinimum(mayHoldLocks) {
		return nil
	}
	for _, queue := range *a.getTurns(mayHoldLocks) {
		if a.isAdmissible(queue.slot) {
			return queue
		}
	}
	return nil
}

func (a *admission) getTurns(mayHoldLocks bool) *[]*waitQueue {
	if mayHoldLocks {
		return &a.lockingTurns
	}
	return &a.otherTurns
}

func (a *admission) insertQueue(queue *waitQueue) {
	turns := a.getTurns(queue.slot.mayHoldLocks)
	a.queues[queue.slot] = queue
	if queue.slot.isShared {
		index, _ := slices.BinarySearchFunc(*turns, 1, func(other *waitQueue, turn int64) int { return cmp.Compare(other.turn, turn) })
		*turns = slices.Insert(*turns, index, queue)
		return
	}
	a.lastTurn++
	queue.turn, *turns = a.lastTurn, append(*turns, queue)
}

func (a *admission) removeQueue(queue *waitQueue) {
	delete(a.queues, queue.slot)
	turns := a.getTurns(queue.slot.mayHoldLocks)
	index := slices.Index(*turns, queue)
	*turns = slices.Delete(*turns, index, index+1)
}
