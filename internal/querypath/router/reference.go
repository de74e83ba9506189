package router

import (
	"encoding/json"
	"errors"
	"strconv"
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// errWritesReferenceTable ends an execution that must be repeated by writeReferenceTable.
var errWritesReferenceTable = errors.New("the statement writes a reference table")

// admitReferenceWrite follows the routing of a write to a reference table.
func admitReferenceWrite(e *execution) error {
	if !e.isStep {
		return errWritesReferenceTable
	}
	e.prologueSQL = fence.FormatReferenceWriteStart(e.shardMap.Move)
	return e.portal.statement.plan.ReferenceWrite.CheckCode(e.shardMap)
}

func hasSameOwners(earlier, later *shardmap.Move) bool {
	if !earlier.IsFencedByRange() {
		return !later.IsFencedByRange() || !later.HasMovedRanges()
	}
	return later.IsFencedByRange() && earlier.HasSameOwners(later)
}

// referenceWriter writes a reference table on every shard.
type referenceWriter struct {
	steps  stepRunner
	client *clientConn
}

// writeReferenceTable runs the statement on the leader, and stores the rows that it changed on every other shard.
func (w *referenceWriter) writeReferenceTable(e *execution) error {
	step := e.deriveStep(stepOptions{})
	step.keys.postponesSearch = true // The other shards still have the keys that their own triggers will change.
	reply, err := w.steps.runStep(step)
	if err != nil {
		return err
	}
	var changes []string
	var hasNewCopies bool
	for _, message := range reply {
		switch pgwire.FindNoticeField(message, pgwire.FieldCode) {
		case fencesql.CodeReferenceChange:
			changes = append(changes, pgwire.FindNoticeField(message, pgwire.FieldMessage))
		case fencesql.CodeNewReferenceCopies:
			hasNewCopies = true
		default:
			w.client.output = append(w.client.output, message...)
		}
	}
	leader, reportedKeys := step.participants[0].shard, step.route.ReportedKeys
	computeRoute := func(shardMap *shardmap.Map, route *sqlroute.Route) {
		if sqlroute.RouteReferenceCopies(shardMap, leader, hasNewCopies, route); len(route.Targets) == 0 { // The move has ended since.
			sqlroute.RouteReferenceCopies(step.shardMap, leader, hasNewCopies, route)
		}
		route.ReportedKeys = reportedKeys
	}
	if computeRoute(step.shardMap, e.route); len(e.route.Targets) == 0 {
		return nil
	}
	plan := e.portal.statement.plan
	outcome := sqlroute.ReferenceOutcome{ShardMap: step.shardMap, RowCount: step.countWrittenRows(), ChangeCount: len(changes)}
	if err := plan.ReferenceWrite.CheckCopies(outcome); err != nil {
		return err
	}
	if err := step.participants[0].runCommands(fence.FormatReferenceWriteEnd(len(changes))); err != nil || len(changes) == 0 {
		return err
	}
	effects := plan.GetEffects()
	bound := bindInternalCall(fencesql.ApplyReferenceChanges, "["+strings.Join(changes, ",")+"]", strconv.FormatBool(effects.HasShardedReferenceCode),
		plan.ReferenceWrite.AssignedColumns)
	copies := &execution{portal: bound, stepOptions: stepOptions{computeRoute: computeRoute, holdsReferenceLock: true, rowMove: &rowMoveStep{}}}
	copies.repeatsNotifications, copies.timeEffects = effects.HasOverridableNotify, &plan.ReferenceWrite.TimeEffects
	copies.keys.earlierReports, copies.statementTime = step.keys.reports, decodeStatementTime(changes[0])
	_, err = w.steps.runStep(copies)
	if exception, isFound := errors.AsType[*pgwire.Error](err); isFound && strings.HasPrefix(exception.Routine, "exec_stmt_") {
		if refusal := plan.ReferenceWrite.CheckCopyException(exception.Message, exception.Where); refusal != nil {
			return refusal
		}
	}
	omitContext(err)
	// A shard that was a follower in its step has left the actions and the triggers to the owner, which can have been a follower too.
	skipsFollowerRows := step.conflicts.hasParkedRows || copies.conflicts.hasParkedRows || effects.HasShardedReferenceCode
	if err == nil && skipsFollowerRows && !hasSameOwners(step.shardMap.Move, copies.shardMap.Move) {
		return newRetryableError("a cutover changed the owner of rows that refer to the reference table while the statement ran")
	}
	if pgwire.GetCode(err) == codeForeignKeyViolation && plan.CommandTag == "INSERT" {
		return pgwire.NewError(codeNotSupported, "the copies of a reference table store its rows one at a time, "+
			"so a row cannot refer to a later one: %v", err).
			AddHint("Put referenced rows first, or defer the constraint.")
	}
	if pgwire.GetCode(err) == codeInsufficientPrivilege {
		return pgwire.NewError(codeNotSupported, "the other shards store the changed rows of reference tables with the client's privileges: %v", err).
			AddHint("Grant the role that privilege.")
	}
	if violation, isFound := errors.AsType[*pgwire.Error](err); isFound && violation.DataTypeName != "" {
		return explainCheckViolation(err)
	}
	return err
}

// decodeStatementTime returns the leader's statement_timestamp() from one of its reports, or nil.
func decodeStatementTime(report string) []byte {
	var fields struct {
		StatementTime string `json:"statement_time"`
	}
	if json.Unmarshal([]byte(report), &fields) != nil || fields.StatementTime == "" {
		return nil
	}
	return []byte(fields.StatementTime)
}

// omitContext removes the context from the error of a statement whose parameter has whole rows.
// log_parameter_max_length_on_error puts it there, and the client may not be allowed to read every column.
func omitContext(err error) {
	if serverError, isFound := errors.AsType[*pgwire.Error](err); isFound {
		serverError.Where = ""
	}
}
