package router

import (
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/visibility"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

// This file tracks the reply to a batch. It does no I/O.

const noStep = -1

// batch is one round trip: a list of statements, called steps, of which the client sees at most one.
type batch struct {
	stepCount, completedCount int
	// statementStep is the index of the step that the client sees, or noStep.
	statementStep int
	// laterStatementSteps has the next values of statementStep in a statement batch.
	laterStatementSteps []int
	// effectCheckStep is the index of the step whose result is hasTransactionID, or noStep.
	effectCheckStep  int
	hasTransactionID bool
	// hasEffectSavepoint is true if that step must ignore the transaction ID of the steps before queueEffectSavepoint.
	hasEffectSavepoint bool
	// commitsWrite is true if the batch can make a write durable.
	commitsWrite bool
	// isLoggedWrite is true if the last step is loggedWriteCheckSQL, whose result is hasCheckedPostmaster.
	isLoggedWrite, hasCheckedPostmaster bool
	// seesLaterCommits is true if the batch writes or locks rows, so that its answer can depend on commits after its snapshot.
	seesLaterCommits bool
	// readsSequence is sqlroute.Plan.ReadsSequence of the client's statement.
	readsSequence bool
	// hasOwnLockTimeout is true if a lock timeout is the router's, not the client's.
	hasOwnLockTimeout bool
	// hasWatchedLockTimeout replaces it for code that could catch its error. The router then cancels the batch, which WHEN OTHERS cannot catch.
	hasWatchedLockTimeout bool
	// probesLocks is true if the router's lock timeout is probeLockTimeout.
	probesLocks bool
	isReading   bool
	// omitsSync is true if the transaction of the batch lasts until the connection is released; see keyreuse.go.
	omitsSync bool
	// defersExecute is true if the client's statement is only bound, and statementStep is an empty query.
	defersExecute bool
	// reportsEntries is true if the client's statement can report lookup entries.
	reportsEntries bool
	// keyCheck is nil unless it can report supplied keys.
	keyCheck *keyCheck
	// hidesDescription is true if the client does not get this participant's RowDescription or NoData.
	hidesDescription bool
	// columns is nil unless the rows can contain OIDs.
	columns []resultColumn
	// completion is the message that ended the client's statement.
	completion      pgwire.Message
	completionArray [32]byte
	serverError     *pgwire.Error
	connectionError error
	// rejection is the shard's own error by which the statement has failed without an effect, or nil.
	rejection *pgwire.Error
	// signal is the first error of the batch that an exception handler must not catch, or nil. See signal.go.
	signal *pgwire.Error
	// conflictReports is nil unless the statement has a fence.ReportLevel.
	conflictReports *conflictReports
	// mayHoldOrigin is true between two reports of fence.CodeParkingOrigin.
	mayHoldOrigin bool
	// commitReport is nil until the shard has sent one.
	commitReport *visibility.Report
	// pendingMessages were read by waitForReport.
	pendingMessages []pgwire.Message
	// holdReleaseStep is the index of the step that ends a commitHold, or noStep.
	holdReleaseStep int
	// preparedCheckStep is the index of the step whose result is hasPreparedTransaction, or noStep.
	preparedCheckStep      int
	hasPreparedTransaction bool
	// objectCheckStep is the index of the step whose result is objectToken, or noStep.
	objectCheckStep int
	// relationCheckStep is the index of the step after the Bind of bindRelationCheck, or noStep.
	relationCheckStep int
	// checksRowAge is sqlroute.Target.ChecksRowAge.
	checksRowAge bool
	// discardsPlans is true if the batch has DISCARD PLANS.
	discardsPlans bool
	objectToken   string
}

func newBatch() batch {
	return batch{
		statementStep: noStep, effectCheckStep: noStep, holdReleaseStep: noStep, objectCheckStep: noStep, preparedCheckStep: noStep,
		relationCheckStep: noStep,
	}
}

// markStatement counts the messages that were just queued as the step that the client sees.
func (b *batch) markStatement() {
	b.statementStep = b.stepCount
	b.stepCount++
}

// recordCompletion counts the step that message, a CommandComplete or PortalSuspended, ends.
func (b *batch) recordCompletion(message pgwire.Message) (endsCommitHold bool) {
	switch b.completedCount {
	case b.statementStep:
		b.completion = append(b.completionArray[:0], message...)
		if b.defersExecute {
			b.completion = pgwire.AppendMessage(b.completionArray[:0], pgwire.TypePortalSuspended)
		}
	case b.holdReleaseStep:
		endsCommitHold = true
	case b.preparedCheckStep:
		b.hasPreparedTransaction = parseRowCount(message) > 0
	case b.effectCheckStep:
		b.hasTransactionID = parseRowCount(message) > 0
	case b.stepCount - 1:
		b.hasCheckedPostmaster = b.isLoggedWrite && parseRowCount(message) > 0
	}
	b.completedCount++
	return endsCommitHold
}

// advanceStatement follows recordCompletion, and reports whether that has ended a statement of the client which another follows.
func (b *batch) advanceStatement() bool {
	if len(b.laterStatementSteps) == 0 || b.completedCount != b.statementStep+1 {
		return false
	}
	b.statementStep, b.laterStatementSteps = b.laterStatementSteps[0], b.laterStatementSteps[1:]
	return true
}

// recordServerError keeps the first ErrorResponse.
func (b *batch) recordServerError(message pgwire.Message) {
	if b.serverError != nil {
		return
	}
	b.serverError = decodeServerError(message)
	if !b.serverError.IsFatal() && b.completedCount <= b.statementStep {
		b.rejection = b.serverError
	}
	// The signal stands if a handler has caught it. Only pgrekey's errors have such a constraint name.
	if b.signal != nil && !b.serverError.IsFatal() && !strings.HasPrefix(b.serverError.ConstraintName, "pgrekey_") {
		b.serverError = b.signal
	}
}

func decodeServerError(message pgwire.Message) *pgwire.Error {
	err := pgwire.DecodeError(message)
	if code, isRefusal := fence.DecodeRefusal(err.ConstraintName); isRefusal {
		err.Code, err.ConstraintName = code, ""
	}
	return err
}

// isClientMessage reports whether a description, row or notice that arrives now belongs to the client's statement.
func (b *batch) isClientMessage(messageType byte) bool {
	if b.serverError != nil || b.signal != nil { // A message was refused, or the statement will fail.
		return false
	}
	return b.completedCount == b.statementStep || messageType == pgwire.TypeNoticeResponse && b.completedCount > b.statementStep
}

// failRefusedReply makes the batch fail with cause, for which one of its messages was discarded.
func (b *batch) failRefusedReply(cause error) {
	if b.serverError == nil {
		b.serverError = convertError(cause, pgwire.SeverityError)
	}
	if b.commitsWrite || b.serverError == nil {
		b.serverError = newOutcomeUnknownError(cause)
	}
}

// storeReport reports whether message is a visibility.Report.
func (b *batch) storeReport(message pgwire.Message) bool {
	if pgwire.FindNoticeField(message, pgwire.FieldCode) != visibility.CodeReport {
		return false
	}
	b.commitReport = visibility.ParseReport(pgwire.FindNoticeField(message, pgwire.FieldMessage))
	if b.commitReport != nil {
		b.commitReport.Snapshot = pgwire.FindNoticeField(message, pgwire.FieldDetail)
	}
	return true
}

// wasRejected is false if the router has replaced the shard's error, as for an unknown outcome.
func (b *batch) wasRejected() bool { return b.rejection != nil && b.serverError == b.rejection }

func (b *batch) isSuspended() bool {
	return b.completion != nil && b.completion.GetType() == pgwire.TypePortalSuspended
}

func (b *batch) hasMatchedRows() bool { return parseRowCount(b.completion) > 0 }

// hasEffect requires a successful batch with queueEffectCheck. A write to a foreign table has a row count but no transaction ID.
func (b *batch) hasEffect() bool { return b.hasTransactionID || b.hasMatchedRows() }
