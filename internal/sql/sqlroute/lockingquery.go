package sqlroute

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
)

// A job queue's UPDATE ... WHERE id IN (SELECT ... LIMIT n FOR UPDATE SKIP LOCKED) must lock n rows of all shards. So the
// subquery runs first, as a RowSelection. Its locks keep the rows unchanged until the write, which has a later snapshot.

// lockingQueryMarker stands for the subquery in the text of the write.
const lockingQueryMarker = "SELECT pgrekey_locked_rows"

// evaluateLockingQuery returns the evaluation of the first query that isEvaluableLockingQuery accepts, or nil.
func (p *Plan) evaluateLockingQuery(valueCount int) (*Evaluation, *Error) {
	var querySQL, typesSQL, writeSQL string
	err := p.inspectWrite(func(a *analyzer, statement *pg.Node) {
		if query := a.findLockingQuery(statement); query != nil {
			querySQL = a.formatTree(query)
			walkNodes(removeLockingClause, query)
			typesSQL = a.formatTree(query)
			query.Node = a.parseExpression("(" + lockingQueryMarker + ")").GetSubLink().GetSubselect().GetNode()
			writeSQL = a.formatTree(statement)
		}
	})
	if err != nil || strings.Count(writeSQL, lockingQueryMarker) != 1 {
		return nil, err
	}
	prefix, suffix, _ := strings.Cut(writeSQL, lockingQueryMarker)
	return &Evaluation{
		QuerySQL: p.restoreLiterals(querySQL), Format: pgtype.BinaryFormatCode, NeedsDescription: true,
		formatWrite: func(result EvaluationResult) EvaluatedWrite {
			write := formatResultQuery(result, p.restoreLiterals(typesSQL), valueCount)
			write.SQL = p.restoreLiterals(prefix) + write.SQL + p.restoreLiterals(suffix)
			return write
		},
	}, nil
}

// removeLockingClause is a visitor that makes every query a plain read.
func removeLockingClause(node *pg.Node) bool {
	if query := node.GetSelectStmt(); query != nil {
		query.LockingClause = nil
	}
	return true
}

// findLockingQuery returns nil for a statement with a system column, which would identify other rows on another shard.
func (a *analyzer) findLockingQuery(statement *pg.Node) (found *pg.Node) {
	for _, column := range a.trace.columns {
		if isSystemColumn(column.name) {
			return nil
		}
	}
	walkNodes(func(node *pg.Node) bool {
		if found == nil && a.isEvaluableLockingQuery(node) {
			found = node
		}
		return found == nil
	}, statement)
	return found
}

// isEvaluableLockingQuery reports whether node locks the same rows as a statement of its own.
// Without LIMIT, PostgreSQL could apply outer conditions before it locks.
func (a *analyzer) isEvaluableLockingQuery(node *pg.Node) bool {
	query := node.GetSelectStmt()
	if len(query.GetLockingClause()) == 0 || query.LimitCount == nil || len(query.TargetList) == 0 {
		return false
	}
	readsCommonTable := false
	walkNodes(func(inner *pg.Node) bool {
		readsCommonTable = readsCommonTable || a.trace.items[inner].isCommonTable
		return true
	}, node)
	return !readsCommonTable && a.trace.isUncorrelated(node)
}

// formatResultQuery returns a query for the rows of result, whose parameters follow the first valueCount.
// typesSQL never runs, but gives the columns their collations.
func formatResultQuery(result EvaluationResult, typesSQL string, valueCount int) EvaluatedWrite {
	columnCount, values := len(result.ColumnNames), result.Values
	if values == nil { // VALUES needs a row, which LIMIT 0 removes.
		values = make([][]byte, columnCount)
	}
	names, targets := listColumnNames(columnCount), make([]string, columnCount)
	for index, name := range names {
		targets[index] = fmt.Sprintf("COALESCE(%s.%s, pgrekey_locked.%[2]s) AS %s",
			typesAlias, name, sqltext.QuoteIdentifier(result.ColumnNames[index]))
	}
	rowCount := len(values) / columnCount
	sql := fmt.Sprintf("SELECT %s FROM (VALUES %s) AS pgrekey_locked (%s) LEFT JOIN (%s) AS %s (%[3]s) ON false LIMIT %[6]d",
		strings.Join(targets, ", "), formatParameterRows(valueCount, rowCount, columnCount), strings.Join(names, ", "),
		typesSQL, typesAlias, len(result.Values)/columnCount)
	return EvaluatedWrite{SQL: sql, Values: values, TypeOIDs: slices.Repeat(result.TypeOIDs, rowCount)}
}
