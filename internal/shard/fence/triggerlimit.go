package fence

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
)

// This file recognizes the queries of a trigger whose result depends only on their first rows: EXISTS, min, max, and ORDER BY with LIMIT.

// insertedRowMargin extends a limit, because the second enclosing trigger also finds the rows that the application's has inserted.
const insertedRowMargin = 16

const (
	// operandListPattern matches no alias, DISTINCT or function call.
	operandListPattern = `[\w."*]+(?:\s*[,+-]\s*[\w."*]+)*`
	intoPattern        = `(?:into\s+(?:strict\s+)?` + operandListPattern + `\s*)?`
)

// A prefix pattern matches the text before FROM, and a suffix pattern the text after the condition.
var (
	existsPrefixPattern   = regexp.MustCompile(`(?i)\bexists\s*\(\s*select\s+(?:` + operandListPattern + `\s+)?$`)
	extremumPrefixPattern = regexp.MustCompile(`(?i)\bselect\s+(?:coalesce\s*\(\s*)?(min|max)\s*\(\s*([\w."]+)\s*\)\s*` +
		`(?:,\s*-?\d+\s*\)\s*)?(?:[+-]\s*\d+\s*)?(?:,\s*-?\d+\s*\)\s*)?` + intoPattern + `$`)
	plainSuffixPattern   = regexp.MustCompile(`(?i)^(?:limit\s+1\s*)?` + intoPattern + `[;)]`)
	orderedPrefixPattern = regexp.MustCompile(`(?i)\bselect\s+` + operandListPattern + `\s+` + intoPattern + `$`)
	orderedSuffixPattern = regexp.MustCompile(`(?i)^order\s+by\s+([^;()]+?)\s+limit\s+(\d{1,6})\s*` + intoPattern + `(?:for\s+update\s*)?[;)]`)
	sortKeyPattern       = regexp.MustCompile(`(?i)^\s*([\w."]+)((?:\s+(?:asc|desc))?(?:\s+nulls\s+(?:first|last))?)\s*$`)
	// The groups of writePattern are INSERT and the table's name.
	writePattern = regexp.MustCompile(`(?i)\b(?:(insert)\s+into|merge\s+into|delete\s+from|update)\s+(?:only\s+)?` +
		`(?:` + namePattern + `\.)?(` + namePattern + `)`)
)

// formatLimitClause returns q.limitClause for the query of body between prefix and suffix. q.condition must have all of its terms.
// The result is empty if body updates or deletes rows of tableName, which can make any row the first.
func (q *triggerQuery) formatLimitClause(body, tableName, prefix, suffix string) string {
	margin := 0
	for _, match := range writePattern.FindAllStringSubmatch(body, -1) {
		if parseName(match[2]) != tableName {
			continue
		} else if match[1] == "" {
			return ""
		}
		margin = insertedRowMargin
	}
	if plainSuffixPattern.MatchString(suffix) {
		if existsPrefixPattern.MatchString(prefix) {
			return fmt.Sprintf("LIMIT %d", 1+margin)
		}
		if match := extremumPrefixPattern.FindStringSubmatch(prefix); match != nil && q.findColumn(match[2]) != nil {
			return fmt.Sprintf("AND pgrekey_other.%s IS NOT NULL ORDER BY pgrekey_other.%[1]s %s LIMIT %d",
				sqltext.QuoteIdentifier(q.findColumn(match[2]).Name), map[string]string{"min": "ASC", "max": "DESC"}[strings.ToLower(match[1])], 1+margin)
		}
	}
	match := orderedSuffixPattern.FindStringSubmatch(suffix)
	if match == nil || !orderedPrefixPattern.MatchString(prefix) {
		return ""
	}
	var sortKeys []string
	for text := range strings.SplitSeq(match[1], ",") {
		sortKey := sortKeyPattern.FindStringSubmatch(text)
		if sortKey == nil || q.findColumn(sortKey[1]) == nil {
			return ""
		}
		sortKeys = append(sortKeys, "pgrekey_other."+sqltext.QuoteIdentifier(q.findColumn(sortKey[1]).Name)+sortKey[2])
	}
	rowCount, _ := strconv.Atoi(match[2]) // It has at most 6 digits.
	return fmt.Sprintf("ORDER BY %s FETCH FIRST %d ROWS WITH TIES", strings.Join(sortKeys, ", "), rowCount+margin)
}
