package router

import (
	"cmp"
	"time"

	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// dispatcher passes each statement to the component that runs its kind.
type dispatcher struct {
	client        *clientConn
	transaction   *transaction
	statements    *preparedStatements
	migrator      *migrator
	executor      *executor
	copier        *copyRunner
	advisoryLocks *advisoryLocks
	settings      *sessionSettings
	control       *transactionControl
	ddl           *ddlRunner
	cursors       cursorSet
	listener      *sessionListener
}

// admitStatement precedes each statement of the client.
func (d *dispatcher) admitStatement(plan *sqlroute.Plan, requestStartTime time.Duration) error {
	d.transaction.clock.startTime = cmp.Or(d.transaction.clock.startTime, requestStartTime)
	d.transaction.RecordStatement(plan)
	d.transaction.lockedRows.beginStatement()
	if err := d.transaction.CheckAllowed(plan); err != nil {
		return err
	}
	if d.advisoryLocks.lockHolder != nil {
		if err := d.advisoryLocks.checkAdvisoryLocks(); err != nil {
			return err
		}
	}
	if d.transaction.migration != nil {
		if err := d.migrator.prepareMigrationFor(plan); err != nil {
			return err
		}
	}
	return nil
}

// runStatement appends the reply of a statement that is not empty to the output.
func (d *dispatcher) runStatement(e *execution) error {
	if len(d.listener.commands) > 0 { // sessionListener.prepareCommit must precede the commit.
		e.deferCommit()
	}
	switch plan := e.portal.statement.plan; {
	case plan.Kind == sqlroute.KindAdvisoryCall:
		return d.advisoryLocks.executeAdvisoryCall(e)
	case plan.Kind == sqlroute.KindEveryShard:
		return d.executor.executeOnEveryShard(e)
	case plan.ChangesSettings():
		return d.executeSetConfig(e)
	case len(d.cursors) > 0 && plan.GetEffects().ReadsCursorView:
		return pgwire.NewError(codeNotSupported, "pg_cursors is not supported while a cursor is open, because the router stores the cursors")
	case d.listener.subscription != nil && plan.GetEffects().ReadsChannels:
		return pgwire.NewError(codeNotSupported, "pg_listening_channels is not supported after LISTEN, because the router stores the channels")
	case e.portal.statement.runsOnShards():
		return d.executor.executeOnShards(e)
	}
	tag, err := d.executeInRouter(e)
	if err == nil {
		d.client.sendCommandTag(tag)
	}
	return err
}

// executeInRouter runs a statement that no shard receives as it is, and returns its command tag.
func (d *dispatcher) executeInRouter(e *execution) (tag string, err error) {
	st, plan, isLast := e.portal.statement, e.portal.statement.plan, e.isLast
	switch plan.Kind {
	case sqlroute.KindDDL:
		return d.ddl.executeDDL(st, isLast)
	case sqlroute.KindCommit, sqlroute.KindRollback:
		return d.control.endTransaction(plan)
	case sqlroute.KindCopyIn, sqlroute.KindCopyOut:
		return d.copier.executeCopy(plan, isLast)
	case sqlroute.KindFetch, sqlroute.KindMove:
		return cursorRunner{d.executor, d.cursors}.fetchRows(e)
	case sqlroute.KindDeclareCursor:
		err = cursorRunner{d.executor, d.cursors}.declareCursor(e)
	case sqlroute.KindCloseCursor:
		err = d.closeCursorOrPortal(plan.Name, e.portal)
	case sqlroute.KindBegin:
		err = d.control.beginTransaction(st)
	case sqlroute.KindSetTransaction:
		err = d.control.setTransactionModes(st)
	case sqlroute.KindSavepoint:
		err = d.transaction.CreateSavepoint(pinnedShards{}, plan)
	case sqlroute.KindRelease:
		err = d.transaction.ReleaseSavepoint(pinnedShards{}, plan)
		d.cursors.limitDepth(d.transaction.CountSavepoints())
		d.executor.portals.limitDepth(d.transaction.CountSavepoints())
		d.advisoryLocks.releaseSavepoints()
		d.listener.limitDepth(d.transaction.CountSavepoints())
	case sqlroute.KindRollbackTo:
		err = d.transaction.RollBackToSavepoint(pinnedShards{}, plan, d.transaction.countRetainedParticipants())
		if err == nil {
			d.cursors.closeFromDepth(d.transaction.CountSavepoints())
			d.executor.portals.closeFromDepth(d.transaction.CountSavepoints(), e.portal)
			d.advisoryLocks.rollBackLocks()
			d.listener.discardFromDepth(d.transaction.CountSavepoints())
		}
	case sqlroute.KindSet:
		err = d.settings.changeSettings(plan.Settings)
	case sqlroute.KindResetAll:
		err = d.settings.resetSettings(false)
	case sqlroute.KindDiscardAll:
		err = d.discardSessionState()
	case sqlroute.KindDeallocate:
		err = d.deallocateStatement(plan.Name)
	case sqlroute.KindListen, sqlroute.KindUnlisten:
		err = d.listener.queueCommand(plan.Kind, plan.Name)
	case sqlroute.KindNotify:
		err = d.executor.executeNotify(e)
	case sqlroute.KindNoOperation:
	default:
		err = pgwire.NewError(codeNotSupported, "the router does not support %s", plan.CommandTag)
	}
	return plan.CommandTag, err
}

func (d *dispatcher) discardSessionState() error {
	if !d.transaction.IsEmpty() {
		return pgwire.NewError(codeActiveTransaction, "DISCARD ALL cannot run inside a transaction block")
	}
	if err := cmp.Or(d.settings.resetSettings(true), d.listener.queueCommand(sqlroute.KindUnlisten, "")); err != nil {
		return err
	}
	if err := d.control.commitTransaction(); err != nil {
		return err
	}
	d.advisoryLocks.unlockAllLocks()
	d.cursors.closeFromDepth(committedDepth)
	return d.deallocateStatement("")
}

// deallocateStatement removes the named statement or, if name is empty, every named statement.
func (d *dispatcher) deallocateStatement(name string) error {
	if name == "" {
		d.statements.removeNamedStatements()
		return nil
	}
	_, err := d.statements.findStatement([]byte(name))
	d.statements.removeStatement(name)
	return err
}

// executeSetConfig runs a SELECT of set_config calls.
func (d *dispatcher) executeSetConfig(e *execution) error {
	changes, err := e.portal.statement.plan.ListSettings(new(e.portal.buildRequest()))
	if err == nil {
		err = d.settings.changeSettings(changes)
	}
	if err != nil {
		return err
	}
	return d.executor.executeOnShards(e)
}
