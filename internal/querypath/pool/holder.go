package pool

import (
	"cmp"
	"slices"
	"time"
)

// A holder is a session that requests a connection while other sessions can be waiting for what it has: a connection, a lock or memory.
// Every cycle of waits contains a holder's request, so one rule prevents all of them: no limit of a role pool stops the holders' queue.
//
//   - Holders are served before other requests, the oldest session first, so that some session gets all that it needs.
//   - They may exceed the limit by a headroom. Other requests wait meanwhile, so a saturated pool has room for them.
//     The exception is hasSlotBesideHeavyHolders.
//   - One that is further in its transaction than all in the pool exceeds that too: they can be waiting for a lock that it has just got.
//   - If their queue does not advance, its first request exceeds the headroom too, after a delay that grows with the excess.
//
// Only the primary's budget bounds that excess. See journal/decisions/connection-holders.md.

const (
	// overdraftDelay is the delay of the first slot beyond the headroom. That of slot n is n times as long.
	overdraftDelay = 20 * time.Millisecond
	// maxOvertakingDuration is how much later than a queued request a holder may have begun, and still be served without it.
	maxOvertakingDuration = 500 * time.Millisecond
)

// holderQueue has the holders' requests with one value of slot.mayHoldLocks. It requires admission.mutex.
type holderQueue struct {
	// waiters are in ascending order of sessionStartTime.
	waiters []holderWaiter
	// usedStepCounts has the slot.stepCount of each slot that a holder has, in ascending order.
	usedStepCounts []int
	// overdraftTimer is nil if waiters is empty.
	overdraftTimer *time.Timer
}

type holderWaiter struct {
	slotWaiter
	slot slot
	// sessionStartTime is the value of readClock at which the session requested the first of its connections.
	sessionStartTime time.Duration
}

// addUsage counts or, if count is negative, returns a slot with stepCount.
func (q *holderQueue) addUsage(stepCount, count int) {
	if index, _ := slices.BinarySearch(q.usedStepCounts, stepCount); count > 0 {
		q.usedStepCounts = slices.Insert(q.usedStepCounts, index, stepCount)
	} else {
		q.usedStepCounts = slices.Delete(q.usedStepCounts, index, index+1)
	}
}

// The methods of admission require mutex.

func (a *admission) getHolderQueue(mayHoldLocks bool) *holderQueue {
	if mayHoldLocks {
		return &a.lockingHolders
	}
	return &a.otherHolders
}

// countOverdraft returns the number of holders' slots beyond the headroom, or a negative number if that has room.
// The slots that other requests took under an earlier, higher limit do not count.
func (a *admission) countOverdraft(mayHoldLocks bool) int {
	return min(len(a.getHolderQueue(mayHoldLocks).usedStepCounts), -a.countFreeSlots(mayHoldLocks, a.limit)) - countReserveSlots(a.budgetLimit)
}

func (a *admission) isHolderAdmissible(requested slot) bool {
	used := a.getHolderQueue(requested.mayHoldLocks).usedStepCounts
	return a.countOverdraft(requested.mayHoldLocks) < 0 || requested.stepCount > used[len(used)-1]
}

// requestHolderSlot is requestSlot for a holder.
func (a *admission) requestHolderSlot(requested slot, heldDuration time.Duration) chan struct{} {
	now := readClock()
	waiter := holderWaiter{slotWaiter{startTime: now}, requested, now - heldDuration}
	if a.isHolderAdmissible(requested) {
		a.admitHolder(waiter)
		a.grantQueuedSlots()
		return nil
	}
	waiter.granted = make(chan struct{})
	queue := a.getHolderQueue(requested.mayHoldLocks)
	index, _ := slices.BinarySearchFunc(queue.waiters, waiter.sessionStartTime+1, func(other holderWaiter, startTime time.Duration) int {
		return cmp.Compare(other.sessionStartTime, startTime)
	})
	if queue.waiters = slices.Insert(queue.waiters, index, waiter); len(queue.waiters) == 1 {
		a.restartOverdraftTimer(requested.mayHoldLocks)
	}
	return waiter.granted
}

func (a *admission) removeHolderWaiter(mayHoldLocks bool, granted chan struct{}) {
	queue := a.getHolderQueue(mayHoldLocks)
	queue.waiters = slices.DeleteFunc(queue.waiters, func(waiter holderWaiter) bool { return waiter.granted == granted })
	if len(queue.waiters) == 0 {
		a.restartOverdraftTimer(mayHoldLocks)
	}
}

func (a *admission) grantHolderSlots(mayHoldLocks bool) {
	queue := a.getHolderQueue(mayHoldLocks)
	for index := 0; index < len(queue.waiters); {
		if a.isHolderAdmissible(queue.waiters[index].slot) {
			a.grantHolderSlot(mayHoldLocks, index)
		} else {
			index++
		}
	}
}

func (a *admission) grantHolderSlot(mayHoldLocks bool, index int) {
	queue := a.getHolderQueue(mayHoldLocks)
	waiter := queue.waiters[index]
	queue.waiters = slices.Delete(queue.waiters, index, index+1)
	a.admitHolder(waiter)
	if close(waiter.granted); index == 0 {
		a.restartOverdraftTimer(mayHoldLocks)
	}
}

// admitHolder also admits a request that the holder has overtaken.
// Otherwise transactions that begin on other shards could keep those that begin on this one waiting forever.
func (a *admission) admitHolder(holder holderWaiter) {
	a.addUsage(holder.slot, 1)
	a.grantTimes[holder.slot.mayHoldLocks] = readClock() // The transactions that have the slots can be queued behind it on another shard.
	a.admitOvertakenRequest(true, holder)
	if !holder.slot.mayHoldLocks { // Only such a holder can use the reserve.
		a.admitOvertakenRequest(false, holder)
	}
}

// admitOvertakenRequest does nothing if the requests that are no holders' have half of the slots.
func (a *admission) admitOvertakenRequest(mayHoldLocks bool, holder holderWaiter) {
	if a.usedCount-len(a.lockingHolders.usedStepCounts)-len(a.otherHolders.usedStepCounts) >= a.limit/2 {
		return
	}
	turns := *a.getTurns(mayHoldLocks)
	index := slices.IndexFunc(turns, func(queue *waitQueue) bool { return a.isWithinMinimum(queue.slot.tenant) })
	if index >= 0 && turns[index].waiters[0].startTime+maxOvertakingDuration < holder.sessionStartTime {
		a.grantFirstWaiter(turns[index])
	}
}

func (a *admission) restartOverdraftTimer(mayHoldLocks bool) {
	queue := a.getHolderQueue(mayHoldLocks)
	if queue.overdraftTimer != nil {
		queue.overdraftTimer.Stop()
		queue.overdraftTimer = nil
	}
	if len(queue.waiters) == 0 {
		return
	}
	var timer *time.Timer
	timer = time.AfterFunc(time.Duration(1+max(0, a.countOverdraft(mayHoldLocks)))*overdraftDelay, func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if queue.overdraftTimer == timer {
			a.grantHolderSlot(mayHoldLocks, 0)
			a.grantQueuedSlots()
		}
	})
	queue.overdraftTimer = timer
}
