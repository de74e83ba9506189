package sqlroute

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// A hint is a predicate: the statement sees only the rows that equal the hint's values, in each
// sharded table that has such a column. Its result therefore depends on no layout, whether
// the hint is right or wrong. An inserted row is routed by the hint where the statement has no
// computable value, and the fence refuses the row if it belongs to another shard.
//
// The analysis is shared with the statement without the hint. The values travel as one
// array parameter, so a shard prepares one text for each list of hinted columns.

// hintSeparator cannot occur in an identifier.
const hintSeparator = "\x00"

var (
	arrayElementEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`)
	// hintTypeNames has the types whose name is not their keyspace.Type.
	hintTypeNames = map[keyspace.Type]string{keyspace.TypeInteger: "int8", keyspace.TypeCharacter: "bpchar", keyspace.TypeBoolean: "bool"}
)

// appliedHint is the part of a Plan that depends on its hints.
type appliedHint struct {
	values Hint
	// columns has the columns of values, and argument their texts as an array. Both are empty if no existing rows are restricted.
	columns  string
	argument []byte
	// sharedSQL is the text without hint comments, or empty if that is Plan.SQL.
	sharedSQL string
}

// getHintedPlan returns the plan of a statement that sets or contains a hint, or nil for any other. The plan is not cached.
func (p *Planner) getHintedPlan(shardMap *shardmap.Map, tables *schema, searchPath SearchPath, sql string) (*Plan, error) {
	if value, isHintSetting := parseHintSetting(sql); isHintSetting {
		settings := []Setting{{Name: HintSetting, Value: value, IsLocal: true}}
		return &Plan{Kind: KindSet, SQL: sql, CommandTag: "SET", Name: HintSetting, Settings: settings, planner: p, schema: tables}, nil
	}
	sharedSQL, hintTexts := cutHintComments(sql)
	if hintTexts == nil {
		return nil, nil
	}
	if len(hintTexts) > 1 {
		return nil, &Error{
			Code: codeSyntaxError, Message: fmt.Sprintf("the statement has %d routing hints", len(hintTexts)),
			Hint: "Put all columns in one comment.",
		}
	}
	hint, err := ParseHint(hintTexts[0])
	if err != nil {
		return nil, err
	}
	shared, err := p.GetPlan(shardMap, searchPath, sharedSQL)
	if err != nil {
		if _, originalErr := p.createPlan(tables, searchPath, sql); originalErr != nil { // It has the position in the client's text.
			return nil, originalErr
		}
		return nil, err
	}
	if shared.Copy != nil {
		return nil, newRefusal("Use SET LOCAL "+HintSetting+" in the transaction.", "a routing hint in a comment of COPY is not supported")
	}
	plan := *shared
	plan.SQL, plan.hint.sharedSQL = sql, sharedSQL
	return plan.WithHint(hint)
}

// WithHint returns a plan that also has the predicates of hint. It does not parse the statement.
func (p *Plan) WithHint(hint Hint) (*Plan, error) {
	if len(hint) == 0 || p.query == nil || len(p.query.references) == 0 {
		return p, nil
	}
	if p.ParameterCount >= MaxParameterCount {
		return nil, &Error{
			Code: codeLimitExceeded, Message: fmt.Sprintf("a statement with a routing hint can have at most %d parameters", MaxParameterCount-1),
		}
	}
	if err := p.schema.checkHint(hint); err != nil {
		return nil, err
	}
	plan, hinted := *p, *p.query
	plan.query, plan.hint.values, hinted.references = &hinted, slices.Concat(p.hint.values, hint), slices.Clone(hinted.references)
	isRestricted := p.hint.columns != ""
	for index := range hinted.references {
		reference := &hinted.references[index]
		for _, value := range hint {
			if column := findHintedColumn(reference.table, value.Column); column != nil {
				reference.addHint(column, value.Text)
				isRestricted = isRestricted || !reference.isInserted || slices.Contains(hinted.upsertedTables, reference.table)
			}
		}
	}
	if isRestricted {
		plan.hint.encodeValues()
		hinted.skippableColumns = hinted.hintedSkippableColumns
	}
	return &plan, nil
}

// findHintedColumn returns the column of table that a hint on name restricts, or nil.
func findHintedColumn(table *catalog.Table, name string) *catalog.Column {
	if column := table.FindColumn(name); column != nil && column.KeyType != "" {
		return column
	}
	return nil
}

// checkHint refuses a column that no statement could be routed by, such as a misspelled one.
func (s *schema) checkHint(hint Hint) *Error {
	for _, value := range hint {
		if !slices.ContainsFunc(s.tables, func(table catalog.Table) bool {
			return !table.IsReference && findHintedColumn(&table, value.Column) != nil
		}) {
			return &Error{
				Code:    codeUndefinedColumn,
				Message: fmt.Sprintf("no sharded table has column %q of the routing hint with a type that a shard key can have", value.Column),
				Hint:    "Name a column of a shard key or of a lookup index. A name with upper-case letters needs double quotes.",
			}
		}
	}
	return nil
}

// addHint constrains column to text, unless the statement has a value for it. Then that value selects the shard.
func (r *tableReference) addHint(column *catalog.Column, text string) {
	if existing := r.findConstraint(column.Name); existing.isSingleValue() || existing != nil && r.isInserted {
		return
	}
	value := operand{constant: datum{text: []byte(text)}, casts: []keyspace.Type{column.KeyType}}
	r.constraints = slices.Concat([]columnConstraint{{column.Name, constraint{value}}}, r.constraints)
}

func (h *appliedHint) encodeValues() {
	columns, elements := make([]string, len(h.values)), make([]string, len(h.values))
	for index, value := range h.values {
		columns[index], elements[index] = value.Column, value.Text
	}
	h.columns, h.argument = strings.Join(columns, hintSeparator), []byte(formatTextArray(elements))
}

// inlineArgument returns sql with the hint's values in place of the parameter that follows the fence's.
// It is for the parts of a split INSERT, which number their parameters independently.
func (h *appliedHint) inlineArgument(sql string, firstFenceParameter int) string {
	if h.columns == "" {
		return sql
	}
	var inlined strings.Builder
	tokens, copiedLength, parameter := lexer{sql: sql}, 0, "$"+strconv.Itoa(firstFenceParameter+3)
	for current := tokens.readToken(); current.kind != tokenEnd; current = tokens.readToken() {
		if current.text == parameter {
			inlined.WriteString(sql[copiedLength:current.start] + sqltext.QuoteLiteral(string(h.argument)))
			copiedLength = tokens.offset
		}
	}
	return inlined.String() + sql[copiedLength:]
}

// addHintConditions restricts every relation by the hinted columns that it has. Their values are in parameter $hintParameter.
func (a *analyzer) addHintConditions(hintColumns string, hintParameter int) {
	for relationIndex, restricted := range slices.Concat(a.relations, a.conflictTargets) {
		var conditions []string
		for index, name := range strings.Split(hintColumns, hintSeparator) {
			if column := findHintedColumn(restricted.table, name); column != nil {
				typeName, isRenamed := hintTypeNames[column.KeyType]
				if !isRenamed {
					typeName = string(column.KeyType)
				}
				conditions = append(conditions, fmt.Sprintf("%s OPERATOR(pg_catalog.=) ($%d::pg_catalog.text[])[%d]::pg_catalog.%s",
					a.formatQualifier(restricted)+sqltext.QuoteIdentifier(restricted.findColumnAlias(name)), hintParameter, index+1, typeName))
			}
		}
		if conditions != nil {
			a.restrictRelation(restricted, fmt.Sprintf("pgrekey_hint_%d", relationIndex), strings.Join(conditions, " AND "))
		}
	}
}
