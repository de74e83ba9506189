package router

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

// runBatchScript returns a batch of an assertion, the client's statement and a check, after the events of script.
// An event is a command tag, "EOF", or a severity with a code and an optional routine or table name.
func runBatchScript(t *testing.T, flags, script string) (*batch, transactionFacts) {
	t.Helper()
	b, transaction := newBatch(), transactionFacts{}
	b.stepCount, b.statementStep = 3, 1
	fields := map[string]*bool{
		"autocommit": &transaction.isAutocommit, "pinned": &transaction.hasPinnedShards,
		"aborted": &transaction.isAborted, "victim": &transaction.isDeadlockVictim, "canceled": &transaction.isCanceled,
		"commits": &b.commitsWrite, "locks": &b.seesLaterCommits, "logged": &b.isLoggedWrite, "sequence": &b.readsSequence,
		"lock_timeout": &b.hasOwnLockTimeout, "probe": &b.probesLocks,
	}
	for flag := range strings.FieldsSeq(flags) {
		require.Contains(t, fields, flag)
		*fields[flag] = true
	}
	for event := range strings.SplitSeq(script, "; ") {
		switch words := append(strings.Fields(event), ""); words[0] {
		case "EOF":
			b.connectionError = io.EOF
		case "ERROR", "FATAL":
			b.recordServerError(pgwire.AppendEncoded(nil, &pgproto3.ErrorResponse{
				Severity: words[0], SeverityUnlocalized: words[0], Code: words[1], Routine: words[2], TableName: words[2],
			}))
		default:
			b.recordCompletion(pgwire.AppendEncoded(nil, &pgproto3.CommandComplete{CommandTag: []byte(event)}))
		}
	}
	return &b, transaction
}

func TestBatch_ClassifyFailure(t *testing.T) {
	t.Parallel()
	sentinelNames := map[error]string{
		errBlockedCut: "blocked cut", errDeadlock: "deadlock", errLockContention: "contention", errSuspectedDeadlock: "suspected deadlock",
	}
	for _, test := range []struct {
		flags, script, expected string
		expectedFollowUp        followUp
	}{
		{"autocommit", "SELECT 1; SELECT 1; EOF", "transient", followUpNone},
		{"autocommit commits", "EOF", codeOutcomeUnknown, followUpNone},
		{"autocommit commits", "SELECT 1; FATAL 57P01; EOF", "transient", followUpNone},
		{"autocommit commits", "SELECT 1; UPDATE 1; FATAL 57P01; EOF", codeOutcomeUnknown, followUpNone},
		{"pinned commits", "SET; FATAL 57P01; EOF", codeOutcomeUnknown, followUpNone},
		{"autocommit commits aborted", "EOF", codeOutcomeUnknown, followUpNone},
		{"pinned aborted", "EOF", "blocked cut", followUpNone},
		{"autocommit commits", "ERROR " + fence.CodeNotOwner, "transient", followUpNone},
		{"autocommit commits", "ERROR " + fence.CodeFrozen, "transient", followUpNone},
		{"autocommit", "ERROR " + fence.CodeFrozen + " " + fence.RowReturnTable, "transient", followUpRecordRowReturn},
		{"autocommit commits", "SELECT 1; ERROR 23505", "23505", followUpNone},
		{"autocommit commits", "SELECT 1; ERROR " + fence.CodeMisplacedRow, codeNotSupported, followUpNone},
		{"autocommit", "SELECT 1; ERROR 0A000 RevalidateCachedQuery", "transient", followUpClearStatements},
		{"autocommit", "SELECT 1; ERROR 57014", "57014", followUpNone},
		{"autocommit aborted", "SELECT 1; ERROR 57014", "blocked cut", followUpNone},
		{"pinned victim", "SELECT 1; ERROR 57014", "deadlock", followUpNone},
		{"autocommit", "SELECT 1; ERROR 55P03 ProcessInterrupts", "55P03", followUpNone},
		{"autocommit lock_timeout", "SELECT 1; ERROR 55P03 heap_lock_tuple", "55P03", followUpNone},
		{"autocommit lock_timeout", "SELECT 1; ERROR 55P03 ProcessInterrupts", "transient", followUpNone},
		{"pinned lock_timeout", "SELECT 1; ERROR 55P03 ProcessInterrupts", "suspected deadlock", followUpNone},
		{"lock_timeout probe", "SELECT 1; ERROR 57014 ProcessInterrupts", "contention", followUpNone},
		{"lock_timeout probe canceled", "SELECT 1; ERROR 57014 ProcessInterrupts", "57014", followUpNone},
		{"pinned lock_timeout probe", "SELECT 1; ERROR 55P03 ProcessInterrupts", "contention", followUpNone},
	} {
		b, transaction := runBatchScript(t, test.flags, test.script)
		require.True(t, b.hasFailed(), "%+v", test)
		action, err := b.classifyFailure(transaction)
		actual := pgwire.GetCode(err)
		if name, isSentinel := sentinelNames[err]; isSentinel {
			actual = name
		} else if isTransient(err) {
			actual = "transient"
		}
		require.Equal(t, test.expected, actual, "%+v", test)
		require.Equal(t, test.expectedFollowUp, action, "%+v", test)
	}
}

func TestBatch_ChooseConfirmation(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		flags, script string
		expected      confirmation
	}{
		{"", "SELECT 1; SELECT 1", confirmationLease},
		{"", "SELECT 1; ERROR 22012", confirmationLease},
		{"", "SELECT 1; EOF", confirmationNone},
		{"sequence", "SELECT 1; SELECT 1", confirmationHeartbeat},
		{"locks", "SELECT 1; ERROR 23505", confirmationHeartbeat},
		{"locks", "SELECT 1; ERROR 40P01", confirmationLease},
		{"locks", "SELECT 1; ERROR 57014", confirmationNone},
		{"locks", "ERROR " + fence.CodeFrozen, confirmationNone},
		{"locks commits logged", "SELECT 1; UPDATE 1; SELECT 0", confirmationRequiredLease},
		{"locks commits logged", "SELECT 1; UPDATE 0; SELECT 1", confirmationLease},
		{"locks commits logged", "SELECT 1; UPDATE 0; SELECT 0", confirmationPostmasterCheck},
	} {
		b, transaction := runBatchScript(t, test.flags, test.script)
		var result error
		if b.hasFailed() {
			_, result = b.classifyFailure(transaction)
		}
		require.Equal(t, test.expected, b.chooseConfirmation(result), "%+v", test)
	}
}

func TestBatch_NeverRepeatsAnUnconfirmedCommit(t *testing.T) {
	t.Parallel()
	write, read := &batch{commitsWrite: true}, &batch{}
	require.Equal(t, codeOutcomeUnknown, pgwire.GetCode(write.classifyUnconfirmed(nil, io.EOF)))
	require.True(t, isTransient(write.classifyUnconfirmed(pgwire.NewError("23505", "duplicate key"), io.EOF)))
	require.True(t, isTransient(read.classifyUnconfirmed(nil, io.EOF)))
}

func TestInterruptState_BlocksCut(t *testing.T) {
	t.Parallel()
	now := time.Unix(1000, 0)
	for name, test := range map[string]struct {
		state    interruptState
		expected bool
	}{
		"a range of the cut": {interruptState{requestedRanges: []int{1, 7}}, true},
		"any range":          {interruptState{requestedRanges: []int{shardmap.NoRange}}, true},
		"another range":      {interruptState{requestedRanges: []int{1}}, false},
		"a recent lock":      {interruptState{requestedRanges: []int{7}, lockTime: now.Add(-longTransactionAge / 2)}, false},
		"committing":         {interruptState{requestedRanges: []int{7}, isCommitting: true}, false},
		"already aborted":    {interruptState{requestedRanges: []int{7}, isAborted: true}, false},
	} {
		require.Equal(t, test.expected, test.state.blocksCut([]int{7, 8}, now), name)
	}
}
