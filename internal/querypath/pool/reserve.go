package pool

import "sync"

// A transaction reaches its shards in the order of its statements, so transactions can fill all slots while each waits for a further shard.
//
// The slots beyond admission.lockingLimit are the reserve. A transaction may keep one only while it holds a token, and
// the Pool has fewer tokens than one reserve has slots. So a holder finds a slot on every shard, finishes, and frees
// its other slots, which go to the waiting transactions before any new one. See journal/decisions/lock-order.md.

func countReserveSlots(limit int) int { return max(1, limit/8) }

// countReserveTokens leaves a third of the reserve to reads, unless that has only one slot.
func countReserveTokens(limit int) int { return max(1, countReserveSlots(limit)*2/3) }

// ReserveClaim is the state of one session. It holds a token while slotCount is positive. The zero value is valid.
type ReserveClaim struct {
	mutex     sync.Mutex
	slotCount int
}

// addSlot counts one more slot, if hasNewToken or the claim holds a token, and reports whether it did.
func (c *ReserveClaim) addSlot(hasNewToken bool) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.slotCount == 0 && !hasNewToken {
		return false
	}
	c.slotCount++
	return true
}

// removeSlot gives the token back to tokens with the last slot. c may be nil.
func (c *ReserveClaim) removeSlot(tokens <-chan struct{}) {
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.slotCount--; c.slotCount == 0 {
		<-tokens
	}
}

// UsesReserve reports whether other transactions can be waiting for the token of the connection's holder.
func (c *Connection) UsesReserve() bool { return c.slot.reserveClaim != nil }

// CanOccupyReserve reports whether the slot of an acquired connection is an ordinary one that admission.lockingLimit does not count.
// Its holder must not wait for the reserve.
func (c *Connection) CanOccupyReserve() bool { return !c.slot.mayHoldLocks && !c.slot.isDedicated }
