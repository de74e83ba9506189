package sqlroute

import (
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// A write whose shards depend on values that only PostgreSQL can compute runs in two steps. A query evaluates one part of it,
// exactly once. The write then runs with the result in place of that part, and can need another evaluation. The parts are,
// in this order: a locking subquery (lockingquery.go), the source query of an INSERT, the expressions in its VALUES
// (insertsource.go), the defaults of its key columns (keydefault.go), and its other sequence values (valueorder.go).
// See journal/decisions/evaluated-writes.md.

// The functions of schema pgrekey that those queries call.
const (
	formatConstantName   = "format_constant"
	formatKeyName        = "format_key"
	generateIdentityName = "generate_identity_values"
	approachValueName    = "approach_value"
)

var evaluationFunctionNames = []string{formatConstantName, formatKeyName, generateIdentityName, approachValueName}

// ErrEvaluationLimit is the refusal of a write whose evaluated rows are too large.
var ErrEvaluationLimit = &Error{
	Code: codeLimitExceeded,
	Message: fmt.Sprintf("the write uses rows of several shards, which exceed %d bytes as SQL or, in a locking subquery, %d values",
		MaxStatementBytes, MaxParameterCount),
	Hint: "Divide it into several statements, or use COPY. They can share one transaction.",
}

// Evaluation is one such division of a write.
type Evaluation struct {
	// QuerySQL has the parameters of the write.
	QuerySQL string
	// Shards is the query's Request.DrawShards.
	Shards *DrawShards
	// Format is the format code of the query's result, and of EvaluatedWrite.Values.
	Format int16
	// NeedsDescription is true if a shard must first describe the write, for its errors and the types of its parameters.
	NeedsDescription bool

	plan        *Plan
	formatWrite func(EvaluationResult) EvaluatedWrite
}

// EvaluationResult is the reply to Evaluation.QuerySQL.
type EvaluationResult struct {
	ColumnNames []string
	TypeOIDs    []uint32
	// Values has the values of all rows, in order.
	Values [][]byte
}

// EvaluatedWrite replaces a write. Its parameters are those of that write, followed by Values.
type EvaluatedWrite struct {
	SQL    string
	Values [][]byte
	// TypeOIDs is nil if SQL implies the types of Values.
	TypeOIDs []uint32
	// PrologueSQL precedes the write on each of its shards, unless it is empty.
	PrologueSQL string
	// HasSortedRows is the Request.HasSortedRows of the write, and of those that replace it.
	HasSortedRows bool
	// Next is not nil if the result was insufficient. It then replaces the Evaluation, and the other fields are empty.
	Next *Evaluation
}

// NewEvaluation divides a write for whose refusal AllowsGather is true. It returns nil if the statement has no part to evaluate.
func (p *Plan) NewEvaluation(shardMap *shardmap.Map, request *Request) (*Evaluation, error) {
	if p.Kind != KindWrite || !slices.Contains([]string{"INSERT", "UPDATE", "DELETE"}, p.CommandTag) {
		return nil, nil
	}
	var evaluation *Evaluation
	var err *Error
	if p.query.hasLockingClause {
		evaluation, err = p.evaluateLockingQuery(len(request.Values))
	}
	if evaluation == nil && err == nil && p.query.insert != nil {
		evaluation, err = p.evaluateInsert(shardMap, request)
	}
	if err != nil {
		return nil, err
	}
	if evaluation != nil {
		evaluation.plan, evaluation.QuerySQL = p, p.addHintComment(evaluation.QuerySQL)
	}
	return evaluation, nil
}

// FormatWrite returns the write with result in place of the evaluated part.
func (e *Evaluation) FormatWrite(result EvaluationResult) (EvaluatedWrite, error) {
	write := e.formatWrite(result)
	if len(write.SQL) > MaxStatementBytes || len(write.Values) > MaxParameterCount {
		return EvaluatedWrite{}, ErrEvaluationLimit
	}
	write.SQL = e.plan.addHintComment(write.SQL)
	return write, nil
}

// inspectWrite calls inspect with a new analysis of p.query.sql, unless the statement has several writes or fires a rule.
// A rule evaluates the statement's expressions again, which the result of one evaluation would hide.
func (p *Plan) inspectWrite(inspect func(a *analyzer, statement *pg.Node)) *Error {
	release, err := p.planner.reserveTrees(p.query.sql, rewriteBytesPerToken)
	if err != nil {
		return err
	}
	defer release()
	statement, err := parseStatement(p.query.sql)
	if err != nil {
		return err
	}
	normalizeMessage(statement.ProtoReflect())
	a, _ := runTracingAnalyzer(statement, p.schema, p.query.searchPath, newNameTrace())
	if a.writeCount == 1 && !a.writtenTable.HasRules {
		inspect(a, statement)
	}
	return a.err
}

// restoreLiterals converts a part of p.query.sql to the corresponding part of the client's statement.
func (p *Plan) restoreLiterals(template string) string {
	if p.literals == nil {
		return template
	}
	return insertLiterals(template, p.literals, 1)
}
