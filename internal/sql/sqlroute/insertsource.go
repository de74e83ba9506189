package sqlroute

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// The evaluations of an INSERT reduce it to a VALUES list whose keys are constants or parameters, which split.go divides among shards.

// insertEvaluator creates the next Evaluation of one execution of an INSERT.
type insertEvaluator struct {
	*insertClauses

	plan *Plan
	// keyColumns has the table's key columns in every layout that can own a row.
	keyColumns []*catalog.Column
	// rows has the client's SQL of each value of a VALUES list.
	rows [][]string
	// expressions has the SQL for the text of each value that must be evaluated.
	expressions []evaluatedExpression
}

type evaluatedExpression struct {
	sql string
	// value points into insertEvaluator.rows.
	value *string
	// isKey is true if sql returns the text of a key, and false if it returns an SQL constant.
	isKey bool
}

// newInsertEvaluator returns nil if no part of the statement can be evaluated.
func (p *Plan) newInsertEvaluator(shardMap *shardmap.Map) (*insertEvaluator, *Error) {
	clauses, err := p.getInsertClauses()
	if err != nil || clauses.table == nil {
		return nil, err
	}
	evaluator := &insertEvaluator{insertClauses: clauses, plan: p}
	for _, layout := range listOwningLayouts(shardMap) {
		for _, column := range layout.TableKeys[clauses.table.FormatName()].Columns {
			evaluator.keyColumns = appendDistinct(evaluator.keyColumns, clauses.table.FindColumn(column.Name))
		}
	}
	return evaluator, nil
}

func (p *Plan) evaluateInsert(shardMap *shardmap.Map, request *Request) (*Evaluation, *Error) {
	switch e, err := p.newInsertEvaluator(shardMap); {
	case e == nil:
		return nil, err
	case p.query.callsNextval && p.query.effects.ReadsSequenceState:
		return nil, errEvaluatedSequenceState
	case e.sourceSQL != "":
		return e.evaluateSource(), nil
	case !e.scanRows(request):
		return nil, nil
	case e.expressions != nil:
		return e.evaluateExpressions(), nil
	case len(e.listDefaultedKeys()) > 0:
		return e.evaluateDefaults(len(request.Values))
	default:
		return e.evaluateDraws(shardMap, request)
	}
}

// evaluateSource replaces the source query with constants of the same types, so that the same assignment casts apply.
func (e *insertEvaluator) evaluateSource() *Evaluation {
	names := listColumnNames(len(e.columnNames))
	if names == nil {
		return nil
	}
	const call = "pgrekey." + formatConstantName + "("
	sql := fmt.Sprintf("%sSELECT %s) FROM (%s) AS pgrekey_source (%s)",
		e.withSQL, call+strings.Join(names, "), "+call), e.sourceSQL, strings.Join(names, ", "))
	return &Evaluation{QuerySQL: e.plan.restoreLiterals(sql), NeedsDescription: true, formatWrite: e.formatSourceRows}
}

func (e *insertEvaluator) formatSourceRows(result EvaluationResult) EvaluatedWrite {
	if result.Values == nil { // The statement still checks privileges and fires its triggers. Null keys select one shard.
		omitted := e.listOmittedColumns(e.listDefaultedKeys())
		source := "SELECT NULL" + strings.Repeat(", NULL", len(e.columnNames)+len(omitted)-1) + " WHERE false"
		return EvaluatedWrite{SQL: e.plan.formatInsert(e.insertClauses, source, omitted, omitted)}
	}
	var rows [][]string
	for values := range slices.Chunk(result.Values, len(e.columnNames)) {
		row := make([]string, len(values))
		for index, value := range values {
			row[index] = cmp.Or(e.plan.restoreLiterals(e.untypedConstants[index]), string(value))
		}
		rows = append(rows, row)
	}
	return EvaluatedWrite{SQL: e.plan.formatInsert(e.insertClauses, formatValuesList(rows), nil, nil), HasSortedRows: e.hasSortedSource}
}

func formatValuesList(rows [][]string) string {
	texts := make([]string, len(rows))
	for index, row := range rows {
		texts[index] = strings.Join(row, ",")
	}
	return "VALUES (" + strings.Join(texts, "),(") + ")"
}

// scanRows sets rows and expressions from the client's text, and reports whether it has found every row.
func (e *insertEvaluator) scanRows(request *Request) bool {
	if e.valuesRowCount == 0 {
		e.rows = [][]string{nil}
		return true
	}
	bulk, references := e.plan.bulk, e.plan.query.references
	references, in := references[len(references)-e.valuesRowCount:], inputs{request: request, literals: e.plan.literals}
	if bulk != nil {
		in.literals = append([]literal{}, bulk.literals...)
	}
	for scanner := newRowScanner(cmp.Or(e.plan.hint.sharedSQL, e.plan.SQL)); scanner.scanRow(); {
		referenceIndex := len(e.rows)
		if bulk != nil {
			shape := bulk.shapes[string(scanner.shape)]
			copy(in.literals[shape.firstLiteralIndex:], scanner.literals)
			referenceIndex = shape.referenceIndex
		}
		values := splitValuesRow(scanner.tokens.sql[scanner.span.start:scanner.span.end])
		if referenceIndex >= len(references) || len(values) != len(e.columnNames) {
			return false
		}
		e.addRow(values, &references[referenceIndex], in)
	}
	return len(e.rows) >= e.valuesRowCount
}

// splitValuesRow returns the text of each value of a parenthesized row.
func splitValuesRow(row string) (values []string) {
	tokens, depth, start := lexer{sql: row}, 0, 1
	for current := tokens.readToken(); current.kind != tokenEnd; current = tokens.readToken() {
		if depth += measureDepthChange(current); depth == 0 || depth == 1 && current.isSymbol(",") {
			values, start = append(values, row[start:current.start]), tokens.offset
		}
	}
	return values
}

func isDefaultKeyword(value string) bool {
	tokens := lexer{sql: value}
	first := tokens.readToken()
	for first.isSymbol("(") {
		first = tokens.readToken()
	}
	return first.isWord("default")
}

// addRow adds the expressions for the keys that the router cannot compute, and for the values with a subquery.
func (e *insertEvaluator) addRow(values []string, reference *tableReference, in inputs) {
	e.rows = append(e.rows, values)
	for index, value := range values {
		keyIndex := slices.IndexFunc(e.keyColumns, func(column *catalog.Column) bool { return column.Name == e.columnNames[index] })
		expression := evaluatedExpression{value: &values[index], isKey: keyIndex >= 0}
		switch {
		case expression.isKey:
			if _, isExact := reference.findConstraint(e.columnNames[index]).evaluateSingle(in); isExact || isDefaultKeyword(value) {
				continue
			}
			expression.sql = "pgrekey." + formatKeyName + "(" + formatKeyCast(value, e.keyColumns[keyIndex]) + ")"
		case containsWord(value, "select"), containsWord(value, "table"):
			expression.sql = "pgrekey." + formatConstantName + "(" + value + ")"
		default:
			continue
		}
		e.expressions = append(e.expressions, expression)
	}
}

// formatKeyCast converts sql to the type of column without its modifier or domain, which the INSERT then applies.
func formatKeyCast(sql string, column *catalog.Column) string {
	typeName := "pg_catalog." + cmp.Or(hintTypeNames[column.KeyType], string(column.KeyType))
	if column.KeyType == keyspace.TypeInteger {
		typeName = column.GetBaseTypeName()
	}
	return "CAST(" + sql + " AS " + typeName + ")"
}

// formatUntypedConstant returns the SQL of text, which is nil for NULL.
func formatUntypedConstant(text []byte) string {
	if text == nil {
		return "NULL"
	}
	return "'" + strings.ReplaceAll(string(text), "'", "''") + "'"
}

func (e *insertEvaluator) evaluateExpressions() *Evaluation {
	elements := make([]string, len(e.expressions))
	for index, expression := range e.expressions {
		elements[index] = expression.sql + ` COLLATE pg_catalog."C"`
	}
	sql := e.plan.restoreLiterals(e.withSQL) + "SELECT pg_catalog.unnest(ARRAY[" + strings.Join(elements, ", ") + "])"
	return &Evaluation{QuerySQL: sql, NeedsDescription: true, formatWrite: func(result EvaluationResult) EvaluatedWrite {
		for index, expression := range e.expressions {
			if *expression.value = string(result.Values[index]); expression.isKey {
				*expression.value = formatUntypedConstant(result.Values[index])
			}
		}
		return EvaluatedWrite{SQL: e.plan.formatInsert(e.insertClauses, formatValuesList(e.rows), nil, nil)}
	}}
}
