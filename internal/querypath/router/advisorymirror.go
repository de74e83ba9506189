package router

import (
	"maps"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
	"github.com/pgrekey/pgrekey/internal/sql/txn"
)

// The connection of the advisory locks closes with a router that crashes, while the holder's commit can continue or stay
// prepared. So a statement under a transaction-level lock first takes a mirror of it on its own shard. That ends with the
// shard's part of the transaction, and the next holder's statements wait for it.
//
// A session-level lock can be released inside a transaction, which its mirror could not. So a statement under such a lock only
// waits for an earlier holder's mirror. The commit takes the mirror, in a round trip that precedes any that can commit.

const (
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
	a.recordSessionLocks()
}

// recordSessionLocks updates shardConnector.sessionMirrorKeys from heldKeys.
func (a *advisoryLocks) recordSessionLocks() {
	unlistedKeys := maps.Clone(a.heldKeys)
	keys := slices.DeleteFunc(a.shards.sessionMirrorKeys, func(key string) bool { return !a.heldKeys[key] })
	for _, key := range keys {
		delete(unlistedKeys, key)
	}
	if a.lockHolder != nil && a.lockHolder.connection.GetStatus() != pool.StatusIdle {
		for _, key := range a.transaction.mirrorKeys {
			delete(unlistedKeys, key)
		}
	}
	a.shards.sessionMirrorKeys = slices.AppendSeq(keys, maps.Keys(unlistedKeys))
}

// formatMirrorKeys returns the parameter of lockMirrorsSQL.
func formatMirrorKeys(keys []string) string {
	return "{" + strings.Join(keys, ",") + "}"
}

// queueMirrorWait precedes every other step of a statement on p, so that the transaction's snapshot follows the wait.
func (p *participant) queueMirrorWait() {
	keys := p.shards.sessionMirrorKeys
	switch {
	case len(keys) == 0:
	case p.isPinned():
		p.queueSavepointWait(keys)
	default:
		p.queueCommand(beginInternalWriteSQL)
		p.queueTextStep(lockMirrorsSQL, formatMirrorKeys(keys))
		p.queueCommand("COMMIT")
	}
}

// queueSavepointWait takes and releases the mirrors of keys inside a transaction.
func (p *participant) queueSavepointWait(keys []string) {
	id := p.queueNewSavepoint()
	p.queueTextStep(lockMirrorsSQL, formatMirrorKeys(keys))
	p.queueSavepointCommand(undoSavepointCommand, id)
	p.queueSavepointCommand(releaseSavepointCommand, id)
}

// lockMirrors takes the mirrors of keys on the pinned participants.
func (tx *transaction) lockMirrors(keys []string) error {
	if len(keys) == 0 {
		return nil
	}
	return tx.RunOnPinned(pinnedShards{}, strings.Replace(lockMirrorsSQL, "$1", sqltext.QuoteLiteral(formatMirrorKeys(keys)), 1))
}

// queueLockMirrors precedes every step of a statement on p that reads a table.
func (tx *transaction) queueLockMirrors(p *participant) {
	if len(tx.mirrorKeys) == 0 {
		return
	}
	if p.mode == txn.ModeCursor { // The connection of a cursor must not block the transaction's own statements.
		p.queueSavepointWait(tx.mirrorKeys)
	} else {
		p.queueTextStep(lockMirrorsSQL, formatMirrorKeys(tx.mirrorKeys))
	}
}
