package router

import (
	"fmt"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
)

// A server releases the locks of a session whose link has failed, and a new primary has none, without a message to the router.
// So only a reply on the locks' own connection, from a server that still has its read lease, proves that the session holds them.
//
// A commit needs a proof that follows its mirrors: a later holder then waits for those, and there has been no earlier one since the grant.

// maxAdvisoryProofAge is the time for which a proof serves the statements of a holder. No commit relies on it.
const maxAdvisoryProofAge = shardmap.ReadLeaseDuration

// checkAdvisoryLocks precedes each statement of a session that holds a lock. A concurrent index build commits without proveLocksForCommit.
func (a *advisoryLocks) checkAdvisoryLocks() error {
	return a.proveAdvisoryLocks(a.transaction.migration != nil || time.Since(a.proofTime) > maxAdvisoryProofAge)
}

// proveLocksForCommit precedes the commit of the pinned participants.
func (a *advisoryLocks) proveLocksForCommit() error {
	if a.lockHolder == nil {
		return nil
	}
	if err := a.transaction.lockMirrors(a.shards.mirrorKeys); err != nil {
		return err
	}
	return a.proveAdvisoryLocks(true)
}

// proveLocksForReads precedes the commit of a transaction that has written nothing. A single read under a session-level lock needs no proof.
func (a *advisoryLocks) proveLocksForReads() error {
	if a.lockHolder == nil || !a.transaction.HasQueried || !a.transaction.IsExplicit && a.lockHolder.connection.GetStatus() == pool.StatusIdle {
		return nil
	}
	return a.proveAdvisoryLocks(true)
}

// proveAdvisoryLocks ends the session unless it provably holds its locks. Without needsReply, it relies on the last reply.
func (a *advisoryLocks) proveAdvisoryLocks(needsReply bool) (err error) {
	connection := a.lockHolder.connection
	if !connection.IsAlive() || a.lockHolder.shard != getLockShard(a.view.GetState().Map) {
		return a.endSessionWithoutLocks(errAdvisoryLocksLost)
	}
	if needsReply {
		a.proofTime = time.Now()
		timeout := time.AfterFunc(a.shards.router.HoldTimeout, connection.Interrupt)
		_, err = connection.Query("SELECT 1")
		timeout.Stop()
	}
	if err == nil {
		err = connection.RequireLease(a.request.routerCtx)
	}
	if err != nil {
		return a.endSessionWithoutLocks(fmt.Errorf("%w: %s", errAdvisoryLocksLost, err.Error()))
	}
	return nil
}
