package router

import (
	"errors"
	"strings"

	"github.com/pgrekey/pgrekey/internal/fence"
	"github.com/pgrekey/pgrekey/internal/pgwire"
	"github.com/pgrekey/pgrekey/internal/pool"
	"github.com/pgrekey/pgrekey/internal/postgres"
)

// This file decides what the end of a batch means: an answer, a transientError
// if the batch provably had no effect, or an unknown outcome.

// confirmResult is getResult, but only accepts an answer from within the read lease.
func (p *participant) confirmResult() error {
	result := p.getResult()
	code := pgwire.GetCode(result)
	if isTransient(result) || p.connectionError != nil || code == codeQueryCanceled || code == codeOutcomeUnknown {
		return result
	}
	confirm := (*pool.Connection).ConfirmLease
	// An error has skipped fence.PostmasterCheck. One of class 40 only asks for a retry.
	// The WAL record that covers a sequence's value can belong to another transaction, which no standby may have yet.
	if result != nil && p.seesLaterCommits && !strings.HasPrefix(code, "40") || result == nil && p.readsSequence {
		confirm = (*pool.Connection).ConfirmByHeartbeat
	}
	if err := confirm(p.connection, p.session.ctx); err != nil {
		if p.commitsWrite && result == nil {
			return newOutcomeUnknownError(err)
		}
		return &transientError{cause: err}
	}
	return result
}

// getResult classifies the outcome of the batch.
func (p *participant) getResult() error {
	switch {
	case p.connection.IsCommitNotReplicated():
		return newOutcomeUnknownError(postgres.ErrCommitNotReplicated)
	case p.serverError != nil && !p.serverError.IsFatal():
		return p.classifyServerError()
	case p.serverError == nil && p.connectionError == nil:
		return nil
	}
	cause := p.connectionError
	if p.serverError != nil {
		cause = errors.Join(p.serverError, cause)
	}
	// A FATAL message follows all earlier output, so it shows how far the batch ran.
	endedBeforeCommit := p.serverError != nil && p.mode == modeAutocommit && p.completedCount <= p.statementStep
	switch {
	case p.commitsWrite && !endedBeforeCommit:
		return newOutcomeUnknownError(cause)
	case p.wasAborted():
		return errBlockedCut
	}
	return &transientError{cause: cause}
}

func (p *participant) classifyServerError() error {
	err := p.serverError
	switch code := err.Code; {
	case code == fence.CodeNotOwner, code == fence.CodeFrozen,
		code == codeSerializationFailure && strings.Contains(err.Where, "pgrekey."):
		return &transientError{cause: err}
	case code == codeLockNotAvailable && p.hasOwnLockTimeout && err.Routine == "ProcessInterrupts":
		if p.session.transaction.pinned != nil { // A retry would keep the locks that the other transaction waits for.
			return errSuspectedDeadlock
		}
		return &transientError{cause: err}
	case code == codeQueryCanceled && p.wasAborted():
		return errBlockedCut
	case code == fence.CodeMisplacedRow:
		return pgwire.NewError(codeNotSupported, "the write would leave a row on the wrong shard: %s", err.Message).
			AddHint("Change a shard key by a plain UPDATE at READ COMMITTED. Give an INSERT key values that its columns and triggers store unchanged.")
	case code == fence.CodeRefusedStatement:
		return pgwire.NewError(codeNotSupported, "%s", err.Message)
	case err.Routine == "RevalidateCachedQuery":
		// The schema has changed. The next attempt finds out whether the client must prepare its statement again too.
		p.connection.ClearStatementCache()
		p.session.forgetDescribedVersion()
		return &transientError{cause: err}
	}
	return err
}
