package router

import (
	"errors"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// minSkippedCandidateCount is the number of candidates that the first list for SKIP LOCKED has beyond the LIMIT.
const minSkippedCandidateCount = 16

// maxSelectionAttemptCount limits the selections of a read without locks whose candidates change before they are fetched.
const maxSelectionAttemptCount = 16

// maxFetchCount limits the fetches of a candidate that they miss and that later lists still have. Either its key has changed
// and changed back in between, or a policy for UPDATE hides it.
const maxFetchCount = 2

// errNeedsRowSelection ends an execution that must be repeated by a rowSelector.
var errNeedsRowSelection = errors.New("the statement must select its rows before it locks or computes them")

// rowSelector runs a SELECT with LIMIT as the steps of a sqlroute.RowSelection. Like PostgreSQL, it takes the
// candidates in order, and replaces one that is locked or no longer matches with the next.
type rowSelector struct {
	*sqlroute.RowSelection
	steps       stepRunner
	client      *clientConn
	transaction *transaction
	preparer    *statementPreparer
	execution   *execution
	// candidates are the untried identities of the latest list, and isComplete is true if no other exists.
	candidates []string
	isComplete bool
	// fetchCounts has the number of fetches to which each identity was added.
	fetchCounts map[string]int
	// hasUnfetchedRow is true if a list has had a candidate after maxFetchCount fetches have missed it.
	hasUnfetchedRow bool
	// listedCount is the LIMIT of the latest list.
	listedCount int
	// reply is that of the latest fetch, and fetched has the identity of each of its rows.
	reply   []pgwire.Message
	fetched []string
	// digests has those of the latest fetch, by identity.
	digests map[string]string
}

// classifyMergeError returns what replaces err, if a shard may have failed on a value that the client's statement does not compute.
func classifyMergeError(e *execution, err error) error {
	if err == nil {
		return nil
	}
	serverError, isFound := errors.AsType[*pgwire.Error](err)
	if isFound && len(e.route.Targets) > 1 && serverError.Code != codeQueryCanceled {
		division := sqlroute.Division{ShardMap: e.shardMap, ErrorContext: serverError.Where}
		if refusal := e.portal.statement.plan.CheckDivisible(division); refusal != nil {
			return refusal
		}
	}
	switch {
	case !isEvaluationError(err):
		return nil
	case e.route.DiscardsRows() && !e.isStep && !e.isStreamed && !e.takesLock:
		return errNeedsRowSelection
	case e.route.CastsPartialResults():
		return sqlroute.ErrPartialCast
	case e.isGatherRead: // The caller restores the pinned participants, so that the read can be repeated.
		return err
	}
	return nil
}

// isEvaluationError accepts the classes of data exceptions, domain constraints, scalar subqueries and PL/pgSQL.
func isEvaluationError(err error) bool {
	hasClass := func(class string) bool { return strings.HasPrefix(pgwire.GetCode(err), class) }
	return !isTransient(err) && slices.ContainsFunc([]string{"21", "22", "23", "P0"}, hasClass)
}

// selectRows runs the execution, which has been routed.
func (r *rowSelector) selectRows() error {
	e, st := r.execution, r.execution.portal.statement
	selection, err := st.plan.NewRowSelection(e.shardMap, e.route, st.parameterCount)
	if err == nil && st.parameterCount > 0 {
		err = r.preparer.describeStatement(st) // The list of candidates may not imply the type of every parameter.
	}
	if err != nil {
		return err
	}
	r.RowSelection = selection
	for range maxSelectionAttemptCount {
		if err := r.fetchCandidates(); err != nil {
			return err
		} else if r.hasUnfetchedRow {
			return r.runUndivided()
		}
		switch isMissing, err := r.findMissingRow(); {
		case err != nil:
			return err
		case !isMissing:
			return r.sendReply()
		case e.getKind() == sqlroute.KindLockingRead:
			return r.runUndivided()
		}
	}
	return newRetryableError("concurrent transactions keep changing the rows that the statement selects")
}

// findMissingRow reports whether a row that was no candidate now belongs to the result. The snapshot of the fetch can then
// have had that row, and the other changes of its transaction. PostgreSQL shows such changes only in the rows that it locks.
// It repeats a fetch whose values differ from those in the list's snapshot, because the row can have left the result again.
func (r *rowSelector) findMissingRow() (isMissing bool, err error) {
	for range maxSelectionAttemptCount {
		if !r.ReadsUnlockedRows || len(r.fetched) == 0 || !r.IsOrdered && len(r.fetched) >= r.RowCount {
			return false, nil
		}
		identities, digests, err := r.readFinalList(max(r.listedCount, len(r.fetchCounts)+1))
		if isMissing := r.hasUntriedRow(identities); isMissing || err != nil {
			return isMissing, err
		}
		if !slices.ContainsFunc(r.fetched, func(identity string) bool { return digests[identity] != r.digests[identity] }) {
			return false, nil
		}
		fetchedCount := len(r.fetched)
		if err := r.fetchRows(nil); err != nil || len(r.fetched) < fetchedCount {
			return true, err
		}
	}
	return true, nil
}

func (r *rowSelector) readFinalList(rowCount int) (identities []string, digests map[string]string, err error) {
	sql, values, err := r.FormatFinalList(rowCount, r.fetched)
	if err == nil {
		_, identities, err = r.runStep(&execution{}, sql, values, nil)
	}
	return identities, r.CutDigests(identities), err
}

// hasUntriedRow reports whether identities, a list, has a row of the result that no fetch has tried.
func (r *rowSelector) hasUntriedRow(identities []string) bool {
	isFetched, fetchedCount := r.indexFetchedRows(), 0
	for _, identity := range identities {
		if fetchedCount >= r.RowCount {
			break
		}
		if r.fetchCounts[identity] == 0 {
			return true
		}
		if isFetched[identity] {
			fetchedCount++
		}
	}
	return false
}

// runUndivided runs the client's statement, which has one snapshot, although each shard then locks up to LIMIT rows.
func (r *rowSelector) runUndivided() error {
	reply, err := r.steps.runStep(r.execution.deriveStep(stepOptions{}))
	for _, message := range reply {
		r.client.output = append(r.client.output, message...)
	}
	return err
}

// fetchCandidates sets r.reply.
func (r *rowSelector) fetchCandidates() (err error) {
	r.candidates, r.isComplete, r.fetchCounts, r.listedCount, r.reply, r.fetched = nil, false, map[string]int{}, 0, nil, nil
	for err == nil && !r.hasUnfetchedRow && len(r.fetched) < r.RowCount && (len(r.candidates) > 0 || !r.isComplete) {
		if len(r.candidates) == 0 {
			err = r.listCandidates()
		} else {
			err = r.fetchRows(r.takeCandidates())
		}
	}
	if err == nil && r.reply == nil {
		err = r.fetchRows(nil) // It has the description, and any error of the select list.
	}
	return err
}

func (r *rowSelector) listCandidates() error {
	r.listedCount = max(2*r.listedCount, r.RowCount)
	if r.SkipsLocked {
		r.listedCount += minSkippedCandidateCount
	}
	identities, err := r.readCandidates(r.listedCount)
	r.isComplete = len(identities) < r.listedCount
	isFetched := r.indexFetchedRows()
	r.candidates = slices.DeleteFunc(identities, func(identity string) bool {
		fetchCount := r.fetchCounts[identity]
		if fetchCount == 0 || isFetched[identity] || r.SkipsLocked {
			return fetchCount > 0
		}
		r.hasUnfetchedRow = r.hasUnfetchedRow || fetchCount >= maxFetchCount && r.execution.getKind() == sqlroute.KindLockingRead
		return fetchCount >= maxFetchCount
	})
	return err
}

func (r *rowSelector) indexFetchedRows() map[string]bool {
	isFetched := map[string]bool{}
	for _, identity := range r.fetched {
		isFetched[identity] = true
	}
	return isFetched
}

func (r *rowSelector) readCandidates(rowCount int) (identities []string, err error) {
	sql, values, err := r.FormatCandidates(rowCount)
	if err == nil {
		_, identities, err = r.runStep(&execution{}, sql, values, nil)
	}
	return identities, err
}

// takeCandidates removes as many candidates as can be locked without exceeding the LIMIT.
func (r *rowSelector) takeCandidates() []string {
	count := min(r.RowCount-len(r.fetched), len(r.candidates))
	// One shard applies the LIMIT itself, so it can get every consecutive candidate of the same key.
	hasOtherKeys := func(identity string) bool { return !r.HasEqualKeys(r.candidates[0], identity) }
	if !slices.ContainsFunc(r.fetched, hasOtherKeys) && !slices.ContainsFunc(r.candidates[:count], hasOtherKeys) {
		for count < len(r.candidates) && !hasOtherKeys(r.candidates[count]) {
			count++
		}
	}
	taken := r.candidates[:count]
	r.candidates = r.candidates[count:]
	for _, identity := range taken {
		r.fetchCounts[identity]++
	}
	return taken
}

// fetchRows runs the statement for added and for the rows that it already has, so that the shards and the merge order them all.
func (r *rowSelector) fetchRows(added []string) error {
	sql, values, err := r.FormatFetch(slices.Concat(r.fetched, added))
	if err != nil {
		return err
	}
	resultFormats := r.execution.portal.arguments.ResultFormats
	if len(resultFormats) > 1 {
		resultFormats = append(slices.Clone(resultFormats), pgwire.FormatText)
	}
	tx := r.transaction
	pinnedCount := len(tx.Pinned)
	if r.reply, r.fetched, err = r.runStep(r.execution.deriveStep(stepOptions{}), sql, values, resultFormats); err != nil {
		return err
	}
	if r.digests = r.CutDigests(r.fetched); len(r.fetched) == 0 {
		// The transaction needs no shard on which it only skipped rows.
		tx.UnpinParticipants(pinnedShards{}, max(pinnedCount, tx.countRetainedParticipants()))
	}
	if !r.SkipsLocked && len(r.fetched) < len(r.fetchCounts) {
		// A row has changed since the list was read, and can have another identity now.
		r.candidates, r.isComplete, r.listedCount = nil, false, len(r.fetchCounts)
	}
	return nil
}

// runStep runs sql as step, with the client's arguments and then values.
func (r *rowSelector) runStep(
	step *execution, sql string, values []string, formats []int16,
) (reply []pgwire.Message, identities []string, err error) {
	client := r.execution.portal
	step.portal = &portal{arguments: pgwire.Arguments{
		Values: slices.Clone(client.arguments.Values), Formats: slices.Clone(client.arguments.Formats), ResultFormats: formats,
	}}
	for _, value := range values {
		step.portal.arguments.Append([]byte(value), pgwire.FormatText)
	}
	if step.portal.statement, err = r.preparer.createStatement(sql, encodeOIDs(nil, client.statement.valueTypes)); err != nil {
		return nil, nil, err
	}
	step.portal.statement.isSingleUse = true // Only a custom plan searches the arrays by hash.
	if reply, err = r.steps.runStep(step); err != nil {
		return nil, nil, err
	}
	var row pgproto3.DataRow
	for _, message := range reply {
		if message.GetType() == pgwire.TypeDataRow {
			if err := row.Decode(message.GetBody()); err != nil {
				return nil, nil, err
			}
			identities = append(identities, string(row.Values[len(row.Values)-1]))
		}
	}
	return reply, identities, nil
}

// sendReply sends the latest fetch without its last column and without the rows of the OFFSET.
func (r *rowSelector) sendReply() (err error) {
	rowIndex := 0
	var row pgproto3.DataRow
	for _, message := range r.reply {
		switch message.GetType() {
		case pgwire.TypeRowDescription:
			err = r.client.sendRowDescription(message, func(fields []pgproto3.FieldDescription) []pgproto3.FieldDescription {
				return fields[:len(fields)-1]
			})
		case pgwire.TypeDataRow:
			_ = row.Decode(message.GetBody()) // runStep has decoded it.
			if rowIndex++; rowIndex > r.Offset {
				r.client.sendMessage(&pgproto3.DataRow{Values: row.Values[:len(row.Values)-1]})
			}
		case pgwire.TypeCommandComplete: // Its count includes the rows of the OFFSET.
		default:
			r.client.output = append(r.client.output, message...)
		}
	}
	r.client.sendCommandTag(formatCommandTag(selectCommandTag, max(0, rowIndex-r.Offset)))
	return err
}
