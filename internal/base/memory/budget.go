// Package memory limits the memory that concurrent requests use together. Callers declare their estimates before they allocate.
package memory

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

var (
	// ErrExhausted means that other requests use the memory. A retry can succeed.
	ErrExhausted = errors.New("the memory budget is exhausted")
	// ErrTooLarge means that the request would not fit even if it ran alone.
	ErrTooLarge = errors.New("the request exceeds the memory budget")
)

// A holder of more than 1/smallHolderDivisor of the capacity leaves 1/reserveDivisor of it to the smaller ones.
const (
	smallHolderDivisor = 128
	reserveDivisor     = 8
)

// maxYieldDuration is how long a request that fits leaves the free memory to the waiters with priority.
// What they still lack then can belong to a blocked statement.
const maxYieldDuration = 250 * time.Millisecond

// Budget is safe for concurrent use. Memory is either acquired, by work that will finish, or retained for an unlimited time.
//
// Invariant: each waiter's request fits beside the memory of the waiters that preceded it. So the
// latest waiter can continue once the running work has finished, and waits form no cycle.
type Budget struct {
	capacity    int
	waitTimeout time.Duration

	mutex sync.Mutex
	// usedBytes includes retainedBytes, and blockedBytes, which the waiters hold.
	usedBytes, retainedBytes, blockedBytes int
	waiterCount                            int
	// released is closed and replaced when memory becomes free for a waiter.
	released chan struct{}
	// priorityWaiterCounts has the number of waiters with priority, by the limit that applies to them.
	priorityWaiterCounts map[int]int
	// hasPriorityWaiter is closed while priorityWaiterCounts is not empty.
	hasPriorityWaiter chan struct{}
}

// NewBudget returns a budget of capacity bytes, for which a request waits at most waitTimeout.
func NewBudget(capacity int, waitTimeout time.Duration) *Budget {
	return &Budget{
		capacity: capacity, waitTimeout: waitTimeout, released: make(chan struct{}),
		priorityWaiterCounts: map[int]int{}, hasPriorityWaiter: make(chan struct{}),
	}
}

// WatchPriorityWaiters returns a channel that is closed once an account with Account.HasPriority waits.
// A holder of memory that waits for anything else must then be served, since it can be waiting for that account.
func (b *Budget) WatchPriorityWaiters() <-chan struct{} {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.hasPriorityWaiter
}

// Acquire waits for byteCount more bytes for a caller that already has heldBytes.
// An error wraps ErrExhausted or ErrTooLarge, or is the cause of ctx.
func (b *Budget) Acquire(ctx context.Context, byteCount, heldBytes int) error {
	return b.acquireBytes(ctx, byteCount, heldBytes, false)
}

// acquireBytes is Acquire. A caller without priority or memory yields to a waiter with priority and the same limit.
func (b *Budget) acquireBytes(ctx context.Context, byteCount, heldBytes int, hasPriority bool) error {
	limit, totalBytes := b.capacity, heldBytes+byteCount
	if totalBytes > b.capacity/smallHolderDivisor {
		limit -= b.capacity / reserveDivisor
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if totalBytes > limit || heldBytes > 0 && totalBytes > limit-b.retainedBytes {
		return fmt.Errorf("%w: it needs %d bytes, and can get %d", ErrTooLarge, totalBytes, limit-b.retainedBytes)
	}
	mustYield := func() bool { return !hasPriority && heldBytes == 0 && b.priorityWaiterCounts[limit] > 0 }
	if b.usedBytes+byteCount > limit || mustYield() {
		if b.retainedBytes+b.blockedBytes+totalBytes > limit && heldBytes > 0 {
			return b.newExhaustedError(byteCount)
		}
		if hasPriority {
			b.addPriorityWaiter(limit)
			defer b.removePriorityWaiter(limit)
		}
		if err := b.waitForFreeBytes(ctx, mustYield, limit, byteCount, heldBytes); err != nil {
			return err
		}
	}
	b.usedBytes += byteCount
	return nil
}

// addPriorityWaiter requires mutex.
func (b *Budget) addPriorityWaiter(limit int) {
	if len(b.priorityWaiterCounts) == 0 {
		close(b.hasPriorityWaiter)
	}
	b.priorityWaiterCounts[limit]++
}

// removePriorityWaiter requires mutex.
func (b *Budget) removePriorityWaiter(limit int) {
	if b.priorityWaiterCounts[limit]--; b.priorityWaiterCounts[limit] > 0 {
		return
	}
	if delete(b.priorityWaiterCounts, limit); len(b.priorityWaiterCounts) == 0 {
		b.hasPriorityWaiter = make(chan struct{})
	}
	b.wakeWaiters()
}

// waitForFreeBytes requires mutex, and releases it while it waits.
func (b *Budget) waitForFreeBytes(ctx context.Context, mustYield func() bool, limit, byteCount, heldBytes int) error {
	b.blockedBytes, b.waiterCount = b.blockedBytes+heldBytes, b.waiterCount+1
	defer func() { b.blockedBytes, b.waiterCount = b.blockedBytes-heldBytes, b.waiterCount-1 }()
	ctx, cancel := context.WithTimeoutCause(ctx, b.waitTimeout, b.newExhaustedError(byteCount))
	defer cancel()
	var yieldTimeout <-chan time.Time // It is nil unless the request fits.
	for hasYielded := false; ; {
		switch {
		case b.usedBytes+byteCount > limit:
			yieldTimeout, hasYielded = nil, false
		case hasYielded || !mustYield():
			return nil
		case yieldTimeout == nil:
			yieldTimeout = time.After(maxYieldDuration)
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		released := b.released
		b.mutex.Unlock()
		select {
		case <-released:
		case <-yieldTimeout:
			hasYielded = true
		case <-ctx.Done():
		}
		b.mutex.Lock()
	}
}

func (b *Budget) newExhaustedError(byteCount int) error {
	return fmt.Errorf("%w: the request needs %d more bytes, but %d of %d are in use, %d of them by prepared statements",
		ErrExhausted, byteCount, b.usedBytes, b.capacity, b.retainedBytes)
}

// Release returns acquired memory.
func (b *Budget) Release(byteCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.releaseBytes(byteCount)
}

func (b *Budget) releaseBytes(byteCount int) {
	b.usedBytes -= byteCount
	b.wakeWaiters()
}

func (b *Budget) wakeWaiters() {
	if b.waiterCount > 0 {
		close(b.released)
		b.released = make(chan struct{})
	}
}

// Retain takes memory without waiting. A quarter of the capacity cannot be retained. An error wraps ErrExhausted.
func (b *Budget) Retain(byteCount int) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.usedBytes+byteCount > b.capacity || b.retainedBytes+byteCount > b.capacity-b.capacity/4 {
		return b.newExhaustedError(byteCount)
	}
	b.usedBytes, b.retainedBytes = b.usedBytes+byteCount, b.retainedBytes+byteCount
	return nil
}

// ReleaseRetained undoes Retain.
func (b *Budget) ReleaseRetained(byteCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.retainedBytes -= byteCount
	b.releaseBytes(byteCount)
}

// GetUsage returns the bytes in use and the number of waiting requests.
func (b *Budget) GetUsage() (usedBytes, waiterCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.usedBytes, b.waiterCount
}
