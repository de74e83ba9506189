package router

import (
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/sql/txn"
)

// The connection of the advisory locks closes with a router that crashes, while the holder's commit can continue or stay
// prepared. So a statement under a transaction-level lock first takes a mirror of it on its own shard. That ends with the
// shard's part of the transaction, and the next holder's statements wait for it.

const (
	// maxMirroredLockCount bounds the work of a statement. The latest locks are mirrored.
	maxMirroredLockCount = 16
	// mirrorKeysSQL aggregates rows of pg_locks. A key is twice the hash of a lock, plus 1 if that is shared.
	mirrorKeysSQL = `pg_catalog.string_agg((pg_catalog.hashtext(pg_catalog.concat_ws(' ', classid, objid, objsubid))::bigint * 2 +
		(mode = 'ShareLock')::integer)::pg_catalog.text, ' ')`
	lockMirrorsSQL = `SELECT CASE key & 1 WHEN 1 THEN pg_catalog.pg_advisory_xact_lock_shared(1380339290, (key >> 1)::integer)
		ELSE pg_catalog.pg_advisory_xact_lock(1380339290, (key >> 1)::integer) END FROM pg_catalog.unnest($1::bigint[]) AS key`
)

// recordHeldLocks follows each change of the locks. keysText is the result of mirrorKeysSQL.
func (a *advisoryLocks) recordHeldLocks(keysText string, isTransactionScope bool) {
	tx, heldKeys := a.transaction, map[string]bool{}
	for key := range strings.FieldsSeq(keysText) {
		if heldKeys[key] = true; isTransactionScope && !a.heldKeys[key] {
			tx.mirrorKeys = append(tx.mirrorKeys, key)
		}
	}
	a.heldKeys, tx.mirrorKeys = heldKeys, slices.DeleteFunc(tx.mirrorKeys, func(key string) bool { return !heldKeys[key] })
}

// queueLockMirrors precedes every step of a statement on p that reads a table.
func (tx *transaction) queueLockMirrors(p *participant) {
	if len(tx.mirrorKeys) == 0 {
		return
	}
	// The connection of a cursor must not block the transaction's own statements.
	if p.mode == txn.ModeCursor {
		p.queueCommand(createSavepointSQL)
	}
	p.queueTextStep(lockMirrorsSQL, "{"+strings.Join(tx.mirrorKeys[max(0, len(tx.mirrorKeys)-maxMirroredLockCount):], ",")+"}")
	if p.mode == txn.ModeCursor {
		p.queueCommand(undoSavepointSQL)
		p.queueCommand(releaseSavepointSQL)
	}
}
