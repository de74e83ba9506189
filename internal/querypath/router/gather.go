package router

import (
	"encoding/binary"
	"errors"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgrekey/pgrekey/internal/base/memory"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

const (
	codeInsufficientPrivilege = "42501"
	// maxLockAttemptCount limits the reads of a write after each of which a matching row changes before it is locked.
	maxLockAttemptCount = 64
	// exactLockAttemptCount is the number of those reads that lock only matching rows. A new row can change sooner than a read ends,
	// so each later read follows a lock of the recently written rows.
	exactLockAttemptCount = 4
)

// gatherer runs an execution as the statements of a sqlroute.Gather.
type gatherer struct {
	*executor

	execution *execution
	gather    *sqlroute.Gather
	memory    memory.Reservation
	// readError is nil unless gather omits the fragments that have caused it.
	readError error
}

// runStatement returns refusal, with which the execution has ended, if the statement cannot be divided.
func (g *gatherer) runStatement(refusal error) (err error) {
	defer g.memory.Release()
	e, st := g.execution, g.execution.portal.statement
	for isDivided := false; !isDivided; {
		shardMap, newGather := e.shardMap, st.plan.NewGather
		if g.transaction.HasEarlierWrite {
			newGather = st.plan.NewGatherAfterWrite
		}
		if g.gather, err = newGather(shardMap, st.parameterCount); err != nil {
			return err
		} else if g.gather == nil {
			return refusal
		}
		// It has PostgreSQL's errors for the client's text, and the types of the parameters that a step does not use.
		if err := g.preparer.describeStatement(st); err != nil {
			return err
		}
		if g.readError, err = nil, g.readAndLockRows(); isEvaluationError(err) && g.omitFailingFragments() {
			g.readError, err = err, g.readAndLockRows()
			if errors.Is(err, sqlroute.ErrGatherLimit) {
				return g.readError
			}
		}
		isDivided = !sqlroute.AllowsGather(err) || e.shardMap.Epoch == shardMap.Epoch // A cut can separate the tables of a fragment.
	}
	if err == nil {
		err = g.runFinalStatement()
	}
	if g.readError != nil && isEvaluationError(err) && sqlroute.IsOmissionError(err.Error()) {
		return g.readError
	}
	if code := pgwire.GetCode(err); strings.HasPrefix(code, "42") && code != codeInsufficientPrivilege && convertError(err, "").Where == "" {
		return pgwire.NewError(codeNotSupported, "the router cannot divide this syntax in a statement that uses several shards: %v", err)
	}
	return err
}

// omitFailingFragments reads each fragment by itself, and reports whether the read can succeed without those that fail.
func (g *gatherer) omitFailingFragments() bool {
	fragments := g.gather.ListOmittableFragments()
	var all, failing sqlroute.FragmentSet
	for _, fragment := range fragments {
		all |= fragment
	}
	for _, fragment := range fragments {
		if !g.transaction.canContinue() || g.gather.OmitFragments(all&^fragment) != nil {
			return false
		}
		if _, err := g.runRead(); isEvaluationError(err) {
			failing |= fragment
		} else if err != nil {
			return false
		}
	}
	return failing != 0 && g.transaction.canContinue() && g.gather.OmitFragments(failing) == nil
}

// bindStatement returns sql with the client's arguments, and then values.
func (g *gatherer) bindStatement(sql string, values [][]byte) (*statement, pgwire.Arguments, error) {
	client := g.execution.portal
	arguments := pgwire.Arguments{Values: slices.Clone(client.arguments.Values), Formats: slices.Clone(client.arguments.Formats)}
	for _, value := range values {
		arguments.Append(value, pgwire.FormatText)
	}
	st, err := g.preparer.createStatement(sql, encodeOIDs(nil, client.statement.valueTypes))
	if err == nil {
		st.isSingleUse = client.statement.isSingleUse || values != nil // Only a custom plan knows the sizes of the arrays.
	}
	return st, arguments, err
}

// readAndLockRows is readRows, repeated until the matching rows of a write are locked in the versions that it has returned.
func (g *gatherer) readAndLockRows() error {
	outputLength := len(g.client.output)
	for attemptIndex := range maxLockAttemptCount {
		g.client.output = g.client.output[:outputLength]
		if attemptIndex >= exactLockAttemptCount {
			if err := g.lockRecentRows(); err != nil {
				return err
			}
		}
		if err := g.readRows(); err != nil || !g.gather.NeedsLock() {
			return err
		}
		if err := g.lockRows(); err != nil || g.gather.FinishLock() {
			return err
		}
	}
	return newRetryableError("concurrent transactions keep changing the rows that the statement selects")
}

func (g *gatherer) lockRecentRows() error {
	st, arguments, err := g.bindStatement(g.gather.FormatRecentLock())
	if err == nil {
		_, err = g.runStep(&execution{portal: &portal{statement: st, arguments: arguments}, isGatherStep: true})
	}
	return err
}

func (g *gatherer) lockRows() error {
	st, arguments, err := g.bindStatement(g.gather.FormatLock())
	if err != nil {
		return err
	}
	reply, err := g.runStep(&execution{portal: &portal{statement: st, arguments: arguments}, isGatherStep: true})
	var row pgproto3.DataRow
	for _, message := range reply {
		if err == nil && message.GetType() == pgwire.TypeDataRow {
			err = row.Decode(message.GetBody())
			g.gather.AddLockedRow(row.Values)
		}
	}
	return err
}

// readRows repeats the read until its rows are complete. It passes on the notices of the last one.
func (g *gatherer) readRows() error {
	for {
		reply, err := g.runRead()
		if errors.Is(err, errResultTooLarge) {
			return sqlroute.ErrGatherLimit
		}
		var notices []byte
		var row pgproto3.DataRow
		for _, message := range reply {
			if message.GetType() == pgwire.TypeNoticeResponse {
				notices = append(notices, message...)
			} else if err == nil && message.GetType() == pgwire.TypeDataRow {
				if err = row.Decode(message.GetBody()); err == nil {
					err = g.gather.AddRow(row.Values)
				}
			}
		}
		if err == nil {
			err = g.client.memory.reserveBytes(g.shards.request.ctx, &g.memory, valueCopyCount*g.gather.GetByteCount())
		}
		if err != nil || g.gather.FinishRead() {
			g.client.output = append(g.client.output, notices...)
			return err
		}
	}
}

func (g *gatherer) runRead() ([]pgwire.Message, error) {
	e, plan := g.execution, g.execution.portal.statement.plan
	st, arguments, err := g.bindStatement(g.gather.FormatRead())
	if err != nil {
		return nil, err
	}
	// A lone read needs no transaction, unless the final statement must share the time of one of its shards.
	step := &execution{portal: &portal{statement: st, arguments: arguments}, isGatherStep: true}
	effects := plan.GetEffects()
	step.isGatherRead = true
	step.isLast = e.isLast && plan.Kind == sqlroute.KindRead && effects.TransactionTimeRead == ""
	if step.isLast && effects.SetTimeSQL != "" {
		if step.isLast = !effects.CanNeedShardTime() && g.transaction.IsSingleStatement(true); step.isLast {
			if err := g.transaction.clock.readValue(g.router); err != nil {
				return nil, err
			}
		}
	}
	reply, err := g.runStep(step)
	e.shardMap = step.shardMap
	return reply, err
}

func (g *gatherer) runFinalStatement() error {
	st, arguments, err := g.bindStatement(g.gather.FormatFinal())
	if err != nil {
		return err
	}
	description := g.execution.portal.statement.rowDescription
	if description.GetType() == pgwire.TypeRowDescription && !g.gather.HasColumnCount(int(binary.BigEndian.Uint16(description.GetBody()))) {
		return newRetryableError("the columns of a table changed while the statement ran")
	}
	if err := g.sendClientDescription(g.execution); err != nil {
		return err
	}
	return g.runReplacement(g.execution, &execution{}, st, arguments)
}

// runReplacement completes final, and runs it with st in place of the statement of e. It uses the portal of e,
// which a row limit can leave suspended.
func (x *executor) runReplacement(e, final *execution, st *statement, arguments pgwire.Arguments) error {
	bound := e.portal
	clientStatement, clientArguments := bound.statement, bound.arguments
	defer func() { bound.statement, bound.arguments = clientStatement, clientArguments }()
	arguments.ResultFormats = clientArguments.ResultFormats
	bound.statement, bound.arguments = st, arguments
	final.portal, final.rowLimit, final.isSimpleQuery, final.isLast, final.copy = bound, e.rowLimit, e.isSimpleQuery, e.isLast, e.copy
	final.declaredCursor, final.stepOptions, final.isGatherStep = e.declaredCursor, e.stepOptions, true
	err := x.executeOnShards(final)
	e.outputStart, e.isStreamed, e.mode = final.outputStart, final.isStreamed, final.mode
	return err
}

// sendClientDescription sends that of the statement of e, because that of its replacement lacks table columns and type modifiers.
func (x *executor) sendClientDescription(e *execution) error {
	description := e.portal.statement.rowDescription
	if !e.needsDescription || e.isSimpleQuery && description.GetType() != pgwire.TypeRowDescription {
		return nil
	}
	e.outputStart = len(x.client.output)
	if err := x.client.sendPortalDescription(description, e.portal.arguments.ResultFormats); err != nil {
		return err
	}
	return x.relay.convertReply(e)
}
