package fence

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
)

// This file finds the queries of a trigger function that select the rows of one table by columns of NEW or OLD.
// It is lexical. A missed query stays unprotected, and a wrong one costs only questions to the owners.

const namePattern = `(?:"(?:[^"]|"")+"|[\pL_][\pL\d_$]*)`

var (
	commentPattern = regexp.MustCompile(`(?s)('[^']*')|--[^\n]*|/\*.*?\*/`)
	// sourcePattern matches a table, its alias and the start of its condition.
	sourcePattern = regexp.MustCompile(`(?is)\b(?:from|update)\s+(?:only\s+)?(?:(` + namePattern + `)\.)?(` + namePattern + `)` +
		`(?:\s+(?:as\s+)?(` + namePattern + `))??\s+(?:where|set\s(?:[^;()]|\((?:[^;()]|\((?:[^;()]|\([^;()]*\))*\))*\))*?\bwhere)\b`)
	// quotedPattern matches the text that is no keyword: a string, a quoted name, or a name after a dot.
	quotedPattern       = regexp.MustCompile(`'[^']*'|"[^"]*"|\.` + namePattern)
	conditionEndPattern = regexp.MustCompile(`(?i)[;()]|\b(?:order|group|limit|into|for|returning|loop)\b|$`)
	conjunctionPattern  = regexp.MustCompile(`(?i)\band\b`)
	// eventTestPattern matches a branch that does not depend on the row's values, and branchPattern any branch.
	eventTestPattern = regexp.MustCompile(`(?i)\b(?:els|else)?if\b(?:\b(?:tg_op|in|or)\b|'\w+'|[\s(),=<>!])+then\b`)
	branchPattern    = regexp.MustCompile(`(?i)\b(?:then|loop)\b`)
	// The first group of columnPattern is the qualifier.
	columnPattern  = regexp.MustCompile(`^(?:(` + namePattern + `)\.)?(` + namePattern + `)$`)
	literalPattern = regexp.MustCompile(`^(?:'[^'\\]*'|-?\d+)$`)
	// labelPattern matches a constant that is no array, record or range with bounds.
	labelPattern = regexp.MustCompile(`^'[\pL\d_ -]+'$`)
	// inequalityPattern has the groups of the two operands.
	inequalityPattern = regexp.MustCompile(`^\s*([\w."]+)\s*(?:<>|!=)\s*('[^']*')\s*$`)
	// restrictionPattern matches a term that does not decide to which tenant a row belongs.
	// Its groups are a negation, the operand, a test of that alone, and the second operand of a comparison.
	restrictionPattern = regexp.MustCompile(`(?i)^(not\s+)?([\w."]+)` +
		`(?:(\s+is\s+(?:not\s+)?(?:null|true|false)|\s*=\s*(?:true|false))|\s*(?:<>|!=|[<>]=?)\s*([\w."'-]+))?$`)
)

// triggerQuery selects the rows of table, which are called pgrekey_other, by the row pgrekey_row.
type triggerQuery struct {
	table *catalog.Table
	// alias is the name of table in the trigger's query.
	alias string
	// variable is "new" or "old".
	variable  string
	condition string
	// omittedColumns has the columns of table that the trigger's query tests in a term that condition lacks.
	omittedColumns []string
	// parameterColumns has the columns of pgrekey_row in condition.
	parameterColumns []string
	// isExact is false if condition lacks a term, or the trigger may not reach the query.
	isExact bool
	// labelTests has a condition for each enum label in condition. It is false if the type lacks the label, so that condition would fail.
	labelTests []string
	// limitClause follows condition, and selects the rows that determine the result of the trigger's query. It is empty if all do.
	limitClause string
}

func parseName(text string) string {
	if quoted, isQuoted := strings.CutPrefix(text, `"`); isQuoted {
		return strings.ReplaceAll(strings.TrimSuffix(quoted, `"`), `""`, `"`)
	}
	return strings.ToLower(text)
}

// maskQuotedText replaces the matches of quotedPattern by as many spaces.
func maskQuotedText(text string) string {
	return quotedPattern.ReplaceAllStringFunc(text, func(match string) string { return strings.Repeat(" ", len(match)) })
}

// listTriggerQueries returns the queries in body, which is code of table, that lack the table's key in keys.
func listTriggerQueries(body string, table *catalog.Table, tables []catalog.Table, keys map[string]keyspace.Key) (queries []triggerQuery) {
	body = commentPattern.ReplaceAllString(body, "$1 ")
	for offset := 0; ; {
		match := sourcePattern.FindStringSubmatchIndex(body[offset:])
		if match == nil {
			return queries
		}
		schema := table.Schema
		if match[2] >= 0 {
			schema = parseName(body[offset+match[2] : offset+match[3]])
		}
		name, rest := parseName(body[offset+match[4]:offset+match[5]]), body[offset+match[1]:]
		alias := name
		if match[6] >= 0 {
			alias = parseName(body[offset+match[6] : offset+match[7]])
		}
		end := conditionEndPattern.FindStringIndex(maskQuotedText(rest))[0]
		prefix := body[:offset+match[0]]
		offset += match[5] // The assignments can have a subquery.
		isAfterBranch := branchPattern.MatchString(eventTestPattern.ReplaceAllString(body[:offset], ""))
		if strings.HasPrefix(rest[end:], "(") {
			continue
		}
		for index := range tables {
			read, key := &tables[index], keys[tables[index].FormatName()]
			fullName := sqltext.Identifier{schema, name}.Sanitize()
			if read.IsPartitioned || read.IsReference || len(key.Columns) == 0 || read.FormatName() != fullName && read.Root != fullName {
				continue
			}
			if query, isFound := parseCondition(rest[:end], alias, table, read, key); isFound {
				if query.isExact {
					query.limitClause = query.formatLimitClause(body, name, prefix, rest[end:])
				}
				query.isExact = query.isExact && !isAfterBranch
				queries = append(queries, query)
			}
		}
	}
}

// parseCondition accepts a conjunction that compares no column of key. The result has the same value in every session.
func parseCondition(text, alias string, written, read *catalog.Table, key keyspace.Key) (query triggerQuery, isFound bool) {
	var terms []string
	query.table, query.alias, query.isExact = read, alias, true
	for _, term := range conjunctionPattern.Split(text, -1) {
		if match := inequalityPattern.FindStringSubmatch(term); match != nil && isEnumComparison(query.findColumn(match[1]), match[2]) {
			terms = append(terms, query.addEnumTerm(query.findColumn(match[1]), "<>", match[2]))
			continue
		}
		left, right, isEquality := strings.Cut(term, "=")
		if match := restrictionPattern.FindStringSubmatch(strings.TrimSpace(term)); match != nil {
			terms = append(terms, query.parseRestriction(match[1], match[2], match[3], match[4])...)
			continue
		} else if !isEquality {
			return query, false
		}
		left, right = strings.TrimSpace(left), strings.TrimSpace(right)
		if variable, _ := parseRowColumn(left, written); variable != "" {
			left, right = right, left
		}
		match := columnPattern.FindStringSubmatch(left)
		if match == nil {
			return query, false
		}
		column := read.FindColumn(parseName(match[2]))
		if column == nil || slices.ContainsFunc(key.Columns, func(other keyspace.Column) bool { return other.Name == column.Name }) {
			return query, false
		}
		operand := "pgrekey_other." + sqltext.QuoteIdentifier(column.Name)
		switch variable, source := parseRowColumn(right, written); {
		case source != nil && column.KeyType != "" && source.KeyType == column.KeyType && (query.variable == "" || query.variable == variable):
			field := "pgrekey_row." + sqltext.QuoteIdentifier(source.Name)
			query.variable, terms = variable, append(terms, field+" IS NOT NULL", operand+" = "+field)
			query.parameterColumns = append(query.parameterColumns, source.Name)
		case !literalPattern.MatchString(right):
			return query, false
		case isEnumComparison(query.findColumn(left), right):
			terms = append(terms, query.addEnumTerm(column, "=", right))
		case column.KeyType == keyspace.TypeInteger && !strings.HasPrefix(right, "'"):
			terms = append(terms, operand+" = "+right)
		case column.KeyType == keyspace.TypeText || column.KeyType == keyspace.TypeInteger:
			terms = append(terms, operand+"::text = "+sqltext.QuoteLiteral(strings.Trim(right, "'")))
		default:
			query.omitTerm(left)
		}
	}
	query.condition = strings.Join(terms, " AND ")
	return query, query.variable != ""
}

func isEnumComparison(column *catalog.Column, literal string) bool {
	return column != nil && column.BuiltInTypeOID == 0 && column.BaseTypeName == "" && column.EqualityOperator == "" &&
		column.KeyType == "" && labelPattern.MatchString(literal)
}

// addEnumTerm extends q.labelTests, and returns a term without a cast, so that the indexes of the trigger's query apply.
func (q *triggerQuery) addEnumTerm(column *catalog.Column, operator, literal string) string {
	q.labelTests = append(q.labelTests, fmt.Sprintf(
		"EXISTS (SELECT FROM pg_attribute JOIN pg_enum ON enumtypid = atttypid WHERE attrelid = %s::regclass AND attname = %s AND enumlabel = %s)",
		sqltext.QuoteLiteral(q.table.FormatName()), sqltext.QuoteLiteral(column.Name), literal))
	return fmt.Sprintf("pgrekey_other.%s %s %s", sqltext.QuoteIdentifier(column.Name), operator, literal)
}

// parseRestriction returns the terms for the groups of restrictionPattern. It omits a comparison, which can depend on the session.
func (q *triggerQuery) parseRestriction(negation, operand, test, secondOperand string) []string {
	column := q.findColumn(operand)
	if column == nil || secondOperand != "" || column.BuiltInTypeOID != pgtype.BoolOID && !strings.HasSuffix(strings.ToLower(test), "null") {
		q.omitTerm(operand, secondOperand)
		return nil
	}
	return []string{negation + "pgrekey_other." + sqltext.QuoteIdentifier(column.Name) + test}
}

func (q *triggerQuery) omitTerm(operands ...string) {
	q.isExact = false
	for _, operand := range operands {
		if column := q.findColumn(operand); column != nil {
			q.omittedColumns = append(q.omittedColumns, column.Name)
		}
	}
}

// findColumn returns nil unless text is a column of q.table.
func (q *triggerQuery) findColumn(text string) *catalog.Column {
	match := columnPattern.FindStringSubmatch(text)
	if match == nil || match[1] != "" && parseName(match[1]) != q.alias {
		return nil
	}
	return q.table.FindColumn(parseName(match[2]))
}

// parseRowColumn returns "" and nil unless text is a stored column of NEW or OLD.
func parseRowColumn(text string, table *catalog.Table) (variable string, column *catalog.Column) {
	match := columnPattern.FindStringSubmatch(text)
	if match == nil {
		return "", nil
	}
	variable, column = parseName(match[1]), table.FindColumn(parseName(match[2]))
	if variable != "new" && variable != "old" || column == nil || column.IsGenerated {
		return "", nil
	}
	return variable, column
}
