package router

import "github.com/pgrekey/pgrekey/internal/sql/sqlroute"

// The lock of an updated row keeps the row and its range on their shard, and the rows that reference it are in that range.
// So a probe of that shard for the same key is complete even without a row. A later statement of the transaction can
// move the row or release the lock, so only the next one has this proof. See journal/decisions/old-key-writes.md.

// lockedRow is a row that a statement has updated without a change of its keys. The zero value is none.
type lockedRow struct {
	row         sqlroute.LocatedRow
	participant *participant
}

// lockedRowHistory has the lockedRow of a transaction's previous statement and of its running one.
type lockedRowHistory struct{ previous, running lockedRow }

// beginStatement precedes each statement of the client.
func (h *lockedRowHistory) beginStatement() { *h = lockedRowHistory{previous: h.running} }

// recordAttempt follows an attempt that has succeeded on p.
func (h *lockedRowHistory) recordAttempt(e *execution, p *participant) {
	if route := e.route; route.IsProbe && route.KeepsKeys && route.IsLocatedRowTarget && p.isPinned() && p.hasMatchedRows() {
		h.running = lockedRow{route.LocatedRow, p}
	}
}

// probesLockedRow reports whether the attempt is a probe for the key of the previous statement's lockedRow, in the transaction that has the lock.
func (e *execution) probesLockedRow() bool {
	return e.route.IsProbe && len(e.participants) == 1 && e.participants[0].hasLockedLocatedRow(e)
}

func (p *participant) hasLockedLocatedRow(e *execution) bool {
	return p.shards.transaction.lockedRows.previous == lockedRow{e.route.LocatedRow, p}
}
