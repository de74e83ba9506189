package router

import (
	"errors"
	"strings"

	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

// This file decides what the end of a batch means: an answer, a transientError
// if the batch provably had no effect, or an unknown outcome. It does no I/O.

// transactionFacts is what the meaning of a failed batch depends on outside that batch.
type transactionFacts struct {
	isAutocommit, hasPinnedShards bool
	// isAborted and isDeadlockVictim are true if the router has interrupted the transaction, for a cut or for a deadlock.
	isAborted, isDeadlockVictim bool
	// isCanceled is true if a CancelRequest or one of the session's timeouts has interrupted the request.
	isCanceled bool
}

// followUp is what a participant must do before it returns the error of a batch.
type followUp int

const (
	followUpNone followUp = iota
	followUpRecordRowReturn
	followUpClearStatements
)

// confirmation selects the method of pool.Connection that proves that an answer is not from a deposed primary.
type confirmation int

const (
	confirmationNone confirmation = iota
	confirmationLease
	confirmationRequiredLease
	confirmationRowAge
	confirmationHeartbeat
	confirmationPostmasterCheck
)

func (b *batch) hasFailed() bool { return b.serverError != nil || b.connectionError != nil }

// classifyFailure requires hasFailed.
func (b *batch) classifyFailure(transaction transactionFacts) (followUp, error) {
	if b.serverError != nil && !b.serverError.IsFatal() {
		return b.classifyServerError(transaction)
	}
	cause := b.connectionError
	if b.serverError != nil {
		cause = errors.Join(b.serverError, cause)
	}
	// A FATAL message follows all earlier output, so it shows how far the batch ran.
	endedBeforeCommit := b.serverError != nil && transaction.isAutocommit && b.completedCount <= b.statementStep
	switch {
	case b.commitsWrite && !endedBeforeCommit:
		return followUpNone, newOutcomeUnknownError(cause)
	case transaction.isAborted:
		return followUpNone, errBlockedCut
	}
	return followUpNone, &transientError{cause: cause}
}

func (b *batch) classifyServerError(transaction transactionFacts) (followUp, error) {
	err := b.serverError
	switch code := err.Code; {
	case code == fence.CodeFrozen && err.TableName == fence.RowReturnTable:
		return followUpRecordRowReturn, &transientError{cause: err}
	case err.ConstraintName == fence.FollowerRowConstraint: // A statement is repeated with reports, but a commit cannot be.
		return followUpNone, newRetryableError("could not serialize access: %s", err.Message)
	case code == fence.CodeNotOwner, code == fence.CodeFrozen,
		code == codeSerializationFailure && strings.Contains(err.Where, "pgrekey."):
		return followUpNone, &transientError{cause: err}
	case code == codeIOError && strings.Contains(err.Where, "assert_postmaster_alive()"): // The primary's disk has failed.
		return followUpNone, &transientError{cause: err}
	case code == codeLockNotAvailable && b.hasOwnLockTimeout && err.Routine == "ProcessInterrupts",
		code == codeQueryCanceled && b.hasWatchedLockTimeout && transaction.isDeadlockVictim && !transaction.isAborted:
		if b.probesLocks {
			return followUpNone, errLockContention
		}
		if transaction.hasPinnedShards { // A retry keeps the transaction's locks. See repeatUnlessBlocking.
			return followUpNone, errSuspectedDeadlock
		}
		return followUpNone, &transientError{cause: err}
	case code == codeQueryCanceled && transaction.isAborted:
		return followUpNone, errBlockedCut
	case code == codeQueryCanceled && transaction.isDeadlockVictim:
		return followUpNone, errDeadlock
	case code == codeQueryCanceled && b.probesLocks && b.hasOwnLockTimeout && !transaction.isCanceled:
		// PostgreSQL reports a lock timeout as a cancellation if the lock is granted as it expires, and the next wait restarts the timer.
		return followUpNone, errLockContention
	case code == fence.CodeMisplacedRow:
		return followUpNone, pgwire.NewError(codeNotSupported, "the write would leave a row on the wrong shard: %s", err.Message).
			AddHint("Change a shard key by a plain UPDATE at READ COMMITTED. Give an INSERT key values that its columns and " +
				"triggers store unchanged.")
	case isMissingSequenceState(err):
		return followUpNone, newSequenceStateError(err)
	case code == fence.CodeRefusedStatement:
		return followUpNone, pgwire.NewError(codeNotSupported, "%s", err.Message)
	case err.Routine == "RevalidateCachedQuery":
		// The schema has changed. The next attempt finds out whether the client must prepare its statement again too.
		return followUpClearStatements, &transientError{cause: err}
	}
	return followUpNone, err
}

// chooseConfirmation returns what must succeed before the client gets result, which is that of participant.getResult.
func (b *batch) chooseConfirmation(result error) confirmation {
	switch code := pgwire.GetCode(result); {
	case isTransient(result), b.connectionError != nil, code == codeQueryCanceled, code == codeOutcomeUnknown:
		return confirmationNone
	// An error has skipped fencesql.PostmasterCheck. One of class 40 only asks for a retry.
	// The WAL record that covers a sequence's value can belong to another transaction, which no standby may have yet.
	case result != nil && b.seesLaterCommits && !strings.HasPrefix(code, "40"), result == nil && b.readsSequence:
		return confirmationHeartbeat
	case result == nil && b.checksRowAge && isSingleRowTag(b.completion):
		return confirmationRowAge
	case result != nil, !b.isLoggedWrite, b.hasCheckedPostmaster:
		return confirmationLease
	case b.hasMatchedRows():
		return confirmationRequiredLease
	}
	// An UPDATE that finds its row deleted by another transaction has an ID but no WAL, so its commit does not wait.
	return confirmationPostmasterCheck
}

func isSingleRowTag(completion pgwire.Message) bool {
	return completion != nil && completion.GetType() == pgwire.TypeCommandComplete && parseRowCount(completion) == 1
}

// classifyUnconfirmed returns the error that replaces result if its confirmation has failed with cause.
func (b *batch) classifyUnconfirmed(result, cause error) error {
	if b.commitsWrite && result == nil {
		return newOutcomeUnknownError(cause)
	}
	return &transientError{cause: cause}
}
