package router

import (
	"maps"

	"github.com/pgrekey/pgrekey/internal/pgwire"
	"github.com/pgrekey/pgrekey/internal/sqlroute"
)

// executeStatement runs one statement of either protocol and appends its reply to the output.
func (s *session) executeStatement(e *execution) error {
	plan := e.portal.statement.plan
	s.lastStatementKind = plan.Kind
	s.requestStatementCount++
	if err := s.transaction.checkAllowed(plan); err != nil {
		return err
	}
	if s.lockHolder != nil {
		if err := s.checkAdvisoryLocks(); err != nil {
			return err
		}
	}
	if s.migration != nil {
		if err := s.prepareMigrationFor(plan); err != nil {
			return err
		}
	}
	switch {
	case plan.Kind == sqlroute.KindAdvisoryCall:
		return s.executeAdvisoryCall(e)
	case plan.ChangesSettings():
		return s.executeSetConfig(e)
	case e.portal.statement.runsOnShards():
		return s.executeOnShards(e)
	case plan.Kind == sqlroute.KindEmpty:
		return s.answerEmptyQuery()
	}
	tag, err := s.executeInRouter(e.portal.statement, e.isLast)
	if err == nil {
		s.sendCommandTag(tag)
	}
	return err
}

// executeInRouter runs a statement that no shard receives as it is, and returns its command tag.
func (s *session) executeInRouter(st *statement, isLast bool) (tag string, err error) {
	plan := st.plan
	switch plan.Kind {
	case sqlroute.KindDDL:
		return s.executeDDL(st, isLast)
	case sqlroute.KindCommit, sqlroute.KindRollback:
		return s.endTransaction(plan)
	case sqlroute.KindCopyIn, sqlroute.KindCopyOut:
		return s.executeCopy(plan, isLast)
	case sqlroute.KindBegin:
		err = s.beginTransaction(plan)
	case sqlroute.KindSetTransaction:
		err = s.setTransactionModes(plan)
	case sqlroute.KindSavepoint:
		err = s.createSavepoint(plan)
	case sqlroute.KindRelease:
		err = s.transaction.releaseSavepoint(plan)
	case sqlroute.KindRollbackTo:
		err = s.transaction.rollBackToSavepoint(plan)
	case sqlroute.KindSet:
		err = s.changeSettings(plan.Settings)
	case sqlroute.KindResetAll:
		err = s.resetSettings(false)
	case sqlroute.KindDiscardAll:
		err = s.discardSessionState()
	case sqlroute.KindDeallocate:
		err = s.deallocateStatement(plan.Name)
	case sqlroute.KindNoOperation:
	default:
		err = pgwire.NewError(codeNotSupported, "the router does not support %s", plan.CommandTag)
	}
	return plan.CommandTag, err
}

func (s *session) discardSessionState() error {
	if !s.transaction.isEmpty() {
		return pgwire.NewError(codeActiveTransaction, "DISCARD ALL cannot run inside a transaction block")
	}
	if err := s.resetSettings(true); err != nil {
		return err
	}
	if err := s.commitTransaction(); err != nil {
		return err
	}
	s.dropAdvisoryLocks()
	return s.deallocateStatement("")
}

// deallocateStatement removes the named statement or, if name is empty, every named statement.
func (s *session) deallocateStatement(name string) error {
	if name == "" {
		maps.DeleteFunc(s.statements, func(name string, _ *statement) bool { return name != "" })
		return nil
	}
	_, err := s.findStatement([]byte(name))
	delete(s.statements, name)
	return err
}
