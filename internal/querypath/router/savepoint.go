package router

import (
	"errors"
	"strconv"

	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// This file has the router's own savepoints. Package txn has the client's.
//
// Any step of a batch can fail, also a SAVEPOINT or a RELEASE, and PostgreSQL resolves a name to the newest savepoint that has it.
// So no name is used twice in a shard's transaction. A ROLLBACK TO that succeeds then proves which state it has restored, and
// one that fails leaves that transaction failed.

// maxCachedSavepointID keeps a long transaction from evicting the connection's other prepared statements.
const maxCachedSavepointID = 8

// savepointID identifies a savepoint among those of one participant.
type savepointID int

const (
	createSavepointCommand  = "SAVEPOINT"
	releaseSavepointCommand = "RELEASE"
	undoSavepointCommand    = "ROLLBACK TO"
)

func (id savepointID) formatCommand(command string) string {
	return command + " pgrekey_internal_" + strconv.Itoa(int(id))
}

func (p *participant) allocateSavepointID() savepointID {
	p.lastSavepointID++
	return p.lastSavepointID
}

// queueNewSavepoint queues a SAVEPOINT.
func (p *participant) queueNewSavepoint() savepointID {
	id := p.allocateSavepointID()
	p.queueSavepointCommand(createSavepointCommand, id)
	return id
}

func (p *participant) queueSavepointCommand(command string, id savepointID) {
	p.queueStep(pool.Statement{SQL: id.formatCommand(command), IsSingleUse: id > maxCachedSavepointID}, &pgwire.Arguments{})
}

// rollBackAndRelease ends a savepoint without its effects. A failure leaves the connection failed or closed.
func (p *participant) rollBackAndRelease(id savepointID) {
	_ = p.runCommands(id.formatCommand(undoSavepointCommand), id.formatCommand(releaseSavepointCommand))
}

// undoStatement follows the reply to an attempt of e that has ended with cause. Afterwards the transaction of p is
// as it was before the attempt, or transaction.canContinue is false.
func (p *participant) undoStatement(e *execution, cause error) {
	switch {
	case !p.isPinned():
	case p.hasRetrySavepoint && (isTransient(cause) || errors.Is(cause, errSuspectedDeadlock)):
		failedBatch := p.suspendBatch().batch
		p.rollBackAndRelease(p.retrySavepointID)
		p.batch = failedBatch
	case e.getKind() == sqlroute.KindWrite && !errors.Is(cause, errUnprovedAnswer): // See mustUndoTentativeAttempt.
		p.hasAbandonedWrite = true
	}
}
