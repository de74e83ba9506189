package router

import (
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
	"github.com/pgrekey/pgrekey/internal/sql/txn"
)

// transaction is the client's transaction, with the parts that need connections.
type transaction struct {
	txn.State[*participant]
	clock             transactionClock
	id                transactionID
	identity          backendIdentity
	referenceSnapshot referenceSnapshot
	lockedRows        lockedRowHistory
	// migration is nil unless the transaction has run DDL.
	migration *sessionMigration
	// hasVisibleConflict is true if a statement has reported fence.CodeVisibleConflict.
	hasVisibleConflict bool
	// hasLiveDeferredConflict is true if resolveDeferredConflicts has found a conflict with a row that its owner still has.
	hasLiveDeferredConflict bool
	// timeoutDeadline is the value of readClock at which transaction_timeout expires, or zero.
	timeoutDeadline time.Duration
	// hasAppliedInitialTimeout is true once timeoutDeadline includes the setting at the start of the transaction.
	hasAppliedInitialTimeout bool
	// formerKeyHolders has the shards that can have had a generated key which the transaction has supplied; see keyreuse.go.
	formerKeyHolders []string
	// hasReadSequence is true if a connection that is not pinned has called nextval.
	hasReadSequence bool
}

// pinnedShards implements txn.Shards.
type pinnedShards struct{}

func (pinnedShards) SendCommand(p *participant, sql string) { p.sendCommands(sql) }
func (pinnedShards) ReceiveResult(p *participant) error {
	err := p.receiveCommands()
	if pgwire.GetCode(err) == codeUndefinedSavepoint {
		return newRetryableError("could not continue the transaction: shard %s lacks the savepoint after a failed command", p.shard)
	}
	return err
}

func (pinnedShards) ForgetRangeLocks(p *participant) {
	p.lockedRanges, p.isTimeReportEnabled, p.hasAbandonedWrite = nil, false, false
}
func (pinnedShards) ReleaseParticipant(p *participant) { p.releaseConnection() }

// canContinue reports whether the transaction is still open and unfailed on each of its shards, and has no part of a failed statement.
func (tx *transaction) canContinue() bool {
	return !slices.ContainsFunc(tx.Pinned, func(p *participant) bool {
		return p.hasAbandonedWrite || p.connection.GetStatus() != pool.StatusInTransaction || !p.connection.IsAlive()
	})
}

func (tx *transaction) queueOpening(p *participant) {
	if len(tx.Opening) == 0 {
		p.queueCommand("BEGIN")
	}
	for _, sql := range tx.Opening {
		p.queueCommand(sql)
	}
}

// queueReplay opens the transaction on p, with its settings and savepoints.
func (tx *transaction) queueReplay(p *participant) {
	tx.queueOpening(p)
	if tx.Initial.IdleInTransactionTimeout > 0 {
		p.queueCommand(disableIdleTimeoutSQL)
	}
	for _, replayed := range tx.Commands {
		p.queueSingleUseCommand(replayed.SQL)
	}
}

// countRetainedParticipants returns the number of leading participants that must stay pinned for the clock and the identity.
func (tx *transaction) countRetainedParticipants() int {
	return max(slices.Index(tx.Pinned, tx.clock.owner), slices.Index(tx.Pinned, tx.identity.owner), slices.Index(tx.Pinned, tx.id.owner)) + 1
}
