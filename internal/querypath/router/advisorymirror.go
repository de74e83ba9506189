package router

import (
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
)

// The connection of the advisory locks closes with a router that crashes, while the holder's commit can continue or stay prepared.
// So each lock has a mirror, a transaction-level lock on another key, with two rules for all levels and orders of calls:
//
//  1. A commit takes the mirrors of all the session's locks on all its participants, before the proof of advisoryproof.go.
//     No rollback to a savepoint follows, so they end with each shard's part of the transaction.
//  2. Each statement of a holder waits for those mirrors on its shard before it takes a snapshot. It releases them at once,
//     because a session-level lock can end before the transaction.

const (
	// mirrorKeysSQL aggregates rows of pg_locks. A key is twice the hash of a lock, plus 1 if that is shared.
	mirrorKeysSQL = `pg_catalog.string_agg((pg_catalog.hashtext(pg_catalog.concat_ws(' ', classid, objid, objsubid))::bigint * 2 +
		(mode = 'ShareLock')::integer)::pg_catalog.text, ' ')`
	lockMirrorsSQL = `SELECT CASE key & 1 WHEN 1 THEN pg_catalog.pg_advisory_xact_lock_shared(1380339290, (key >> 1)::integer)
		ELSE pg_catalog.pg_advisory_xact_lock(1380339290, (key >> 1)::integer) END FROM pg_catalog.unnest($1::bigint[]) AS key`
)

// recordHeldLocks follows each change of the locks. keysText is the result of mirrorKeysSQL.
func (a *advisoryLocks) recordHeldLocks(keysText string) {
	a.shards.mirrorKeys = slices.Sorted(strings.FieldsSeq(keysText))
}

// formatMirrorKeys returns the parameter of lockMirrorsSQL.
func formatMirrorKeys(keys []string) string {
	return "{" + strings.Join(keys, ",") + "}"
}

// queueMirrorWait precedes every other step of a statement on p, so that the transaction's snapshot follows the wait.
func (p *participant) queueMirrorWait() {
	keys := p.shards.mirrorKeys
	switch {
	case len(keys) == 0:
	case p.isPinned():
		id := p.queueNewSavepoint()
		p.queueTextStep(lockMirrorsSQL, formatMirrorKeys(keys))
		p.queueSavepointCommand(undoSavepointCommand, id)
		p.queueSavepointCommand(releaseSavepointCommand, id)
	default:
		p.queueCommand(beginInternalWriteSQL)
		p.queueTextStep(lockMirrorsSQL, formatMirrorKeys(keys))
		p.queueCommand("COMMIT")
	}
}

// lockMirrors takes the mirrors of keys on the pinned participants.
func (tx *transaction) lockMirrors(keys []string) error {
	return tx.RunOnPinned(pinnedShards{}, strings.Replace(lockMirrorsSQL, "$1", sqltext.QuoteLiteral(formatMirrorKeys(keys)), 1))
}
