package fence

import (
	"regexp"
	"slices"
	"strings"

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
		`(?:\s+(?:as\s+)?` + namePattern + `)??\s+(?:where|set\s(?:[^;()]|\((?:[^;()]|\((?:[^;()]|\([^;()]*\))*\))*\))*?\bwhere)\b`)
	conditionEndPattern = regexp.MustCompile(`(?i)[;()]|\b(?:order|group|limit|into|for|returning|loop)\b|$`)
	conjunctionPattern  = regexp.MustCompile(`(?i)\band\b`)
	// The first group of columnPattern is the qualifier.
	columnPattern  = regexp.MustCompile(`^(?:(` + namePattern + `)\.)?(` + namePattern + `)$`)
	literalPattern = regexp.MustCompile(`^(?:'[^'\\]*'|-?\d+)$`)
	// restrictionPattern matches a term that can be omitted, because it does not decide to which tenant a row belongs.
	restrictionPattern = regexp.MustCompile(`(?i)^(?:not\s+)?[\w."]+(?:\s+is\s+(?:not\s+)?(?:null|true|false)|\s*(?:<>|!=|[<>]=?)\s*[\w."'-]+)?$`)
)

// triggerQuery selects the rows of table, which are called pgrekey_other, by the row pgrekey_row.
type triggerQuery struct {
	table *catalog.Table
	// variable is "new" or "old".
	variable  string
	condition string
}

func parseName(text string) string {
	if quoted, isQuoted := strings.CutPrefix(text, `"`); isQuoted {
		return strings.ReplaceAll(strings.TrimSuffix(quoted, `"`), `""`, `"`)
	}
	return strings.ToLower(text)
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
		offset += match[5] // The assignments can have a subquery.
		end := conditionEndPattern.FindStringIndex(rest)[0]
		if strings.HasPrefix(rest[end:], "(") {
			continue
		}
		for index := range tables {
			read, key := &tables[index], keys[tables[index].FormatName()]
			fullName := sqltext.Identifier{schema, name}.Sanitize()
			if read.IsPartitioned || read.IsReference || len(key.Columns) == 0 || read.FormatName() != fullName && read.Root != fullName {
				continue
			}
			if query, isFound := parseCondition(rest[:end], table, read, key); isFound && !slices.Contains(queries, query) {
				queries = append(queries, query)
			}
		}
	}
}

// parseCondition accepts a conjunction that compares no column of key. The result has the same value in every session.
func parseCondition(text string, written, read *catalog.Table, key keyspace.Key) (query triggerQuery, isFound bool) {
	var terms []string
	query.table = read
	for _, term := range conjunctionPattern.Split(text, -1) {
		left, right, isEquality := strings.Cut(term, "=")
		if restrictionPattern.MatchString(strings.TrimSpace(term)) {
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
		case !literalPattern.MatchString(right):
			return query, false
		case column.KeyType == keyspace.TypeText || column.KeyType == keyspace.TypeInteger:
			terms = append(terms, operand+"::text = "+sqltext.QuoteLiteral(strings.Trim(right, "'")))
		}
	}
	query.condition = strings.Join(terms, " AND ")
	return query, query.variable != ""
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
