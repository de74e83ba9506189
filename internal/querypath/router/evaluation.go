package router

import (
	"errors"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgrekey/pgrekey/internal/base/memory"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

const (
	codeDatatypeMismatch = "42804"
	// maxEvaluationCount ends the evaluations of a key whose text the router cannot decode either.
	maxEvaluationCount = 6
)

// evaluator runs a write as the two statements of a sqlroute.Evaluation.
type evaluator struct {
	*executor
	*sqlroute.Evaluation

	execution *execution
}

// divideStatement continues an execution that ended with refusal, for which sqlroute.AllowsGather is true.
func (x *executor) divideStatement(e *execution, refusal error) error {
	st := e.portal.statement
	if st.plan.Kind == sqlroute.KindWrite && !e.isStep && !e.isShardCopy() && e.evaluationCount < maxEvaluationCount {
		evaluation, err := st.plan.NewEvaluation(e.shardMap, new(e.portal.buildRequest()))
		if err == nil && (evaluation == nil || evaluation.NeedsDescription) { // The statement can be invalid.
			err = x.preparer.describeStatement(st)
		}
		if err != nil {
			return err
		} else if evaluation != nil {
			return x.runDividedWrite(e, (&evaluator{executor: x, Evaluation: evaluation, execution: e}).runStatement)
		}
	}
	return (&gatherer{executor: x, execution: e}).runStatement(refusal)
}

func (v *evaluator) runStatement() error {
	write, err := v.evaluateWrite()
	isInvalidText := strings.HasPrefix(pgwire.GetCode(err), "42") && pgwire.GetCode(err) != codeInsufficientPrivilege
	if err == nil {
		err = v.runWrite(write)
		isInvalidText = v.NeedsDescription && pgwire.GetCode(err) == codeDatatypeMismatch
	}
	converted := convertError(err, pgwire.SeverityError)
	switch {
	case converted == nil:
		return err
	case isInvalidText && converted.Where == "":
		return pgwire.NewError(codeNotSupported, "the router cannot divide this syntax in a statement that uses several shards: %v", err)
	}
	converted.Position = 0 // It refers to a generated statement.
	return converted
}

// evaluateWrite runs queries until their result suffices.
func (v *evaluator) evaluateWrite() (write sqlroute.EvaluatedWrite, err error) {
	for write.Next = v.Evaluation; err == nil && write.Next != nil; {
		evaluation := write.Next
		var result sqlroute.EvaluationResult
		if result, err = v.runQuery(evaluation); err == nil {
			write, err = evaluation.FormatWrite(result)
		}
	}
	return write, err
}

func (v *evaluator) runQuery(evaluation *sqlroute.Evaluation) (sqlroute.EvaluationResult, error) {
	query, err := v.bindStatement(sqlroute.EvaluatedWrite{SQL: evaluation.QuerySQL})
	if err != nil {
		return sqlroute.EvaluationResult{}, err
	}
	query.arguments.ResultFormats = []int16{v.Format}
	query.statement.isSingleUse = v.NeedsDescription && v.execution.portal.statement.isSingleUse || evaluation != v.Evaluation
	return v.evaluateQuery(query, evaluation.Shards)
}

// evaluateQuery runs query as a step, and passes on its notices. drawShards may be nil.
func (x *executor) evaluateQuery(query *portal, drawShards *sqlroute.DrawShards) (result sqlroute.EvaluationResult, err error) {
	reply, err := x.runStep(&execution{
		portal: query, needsDescription: true, usesSequence: query.statement.plan.ReadsSequence(), isEvaluationQuery: true,
		stepOptions: stepOptions{drawShards: drawShards},
	})
	if errors.Is(err, errResultTooLarge) {
		return result, sqlroute.ErrEvaluationLimit
	}
	var description pgproto3.RowDescription
	var row pgproto3.DataRow
	for _, message := range reply {
		switch messageType := message.GetType(); {
		case messageType == pgwire.TypeNoticeResponse:
			x.client.output = append(x.client.output, message...)
		case err == nil && messageType == pgwire.TypeRowDescription:
			err = description.Decode(message.GetBody())
		case err == nil && messageType == pgwire.TypeDataRow:
			err = row.Decode(message.GetBody())
			result.Values = append(result.Values, row.Values...)
		}
	}
	for _, field := range description.Fields {
		result.ColumnNames, result.TypeOIDs = append(result.ColumnNames, string(field.Name)), append(result.TypeOIDs, field.DataTypeOID)
	}
	return result, err
}

// bindStatement binds the client's arguments and then derived.Values, unless derived.SQL has no parameter.
func (v *evaluator) bindStatement(derived sqlroute.EvaluatedWrite) (*portal, error) {
	client := v.execution.portal
	st, err := v.preparer.createStatement(derived.SQL, encodeOIDs(encodeOIDs(nil, client.statement.valueTypes), derived.TypeOIDs))
	if err != nil {
		return nil, err
	}
	bound := &portal{statement: st}
	if st.plan.ParameterCount == 0 {
		st.parameterCount, st.parameterTypes, st.valueTypes = 0, nil, nil
		st.encodeShardParameterTypes()
		return bound, nil
	}
	bound.arguments.Values, bound.arguments.Formats = slices.Clone(client.arguments.Values), slices.Clone(client.arguments.Formats)
	for _, value := range derived.Values {
		bound.arguments.Append(value, v.Format)
	}
	return bound, nil
}

func (v *evaluator) runWrite(write sqlroute.EvaluatedWrite) error {
	e, client := v.execution, v.execution.portal.statement
	var reservation memory.Reservation
	defer reservation.Release()
	if err := v.client.memory.reserveBytes(v.shards.request.ctx, &reservation, textCopyCount*len(write.SQL)); err != nil {
		return err
	}
	bound, err := v.bindStatement(write)
	if err != nil {
		return err
	}
	bound.statement.isSingleUse = client.isSingleUse || write.Values == nil
	final := &execution{needsDescription: e.needsDescription && !v.NeedsDescription, evaluationCount: e.evaluationCount + 1}
	if v.NeedsDescription {
		if err := v.sendClientDescription(e); err != nil {
			return err
		}
	}
	defer func(options stepOptions) { e.stepOptions = options }(e.stepOptions)
	e.prologueSQL, e.hasSortedRows = write.PrologueSQL, e.hasSortedRows || write.HasSortedRows
	return v.runReplacement(e, final, bound.statement, bound.arguments)
}
