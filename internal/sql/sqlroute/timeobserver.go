package sqlroute

import (
	"regexp"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// The fence corrects a timeAssignment after the last BEFORE trigger. Code that copies the column earlier gets the shard's own time.

const uncorrectedTimeRead = "computes a value from a column that is set to now()"

// computationPattern captures, in the result of normalizeCode, the expression of an assignment, a condition, PERFORM or SELECT.
var computationPattern = regexp.MustCompile(
	`(?: : =|` + statementStart + `(?:[\w.]+ =|perform|select|if|elsif|elseif|case|when|while)) (.*)`)

// linkBeforeTriggers sets CodeEffects.laterTriggers. PostgreSQL fires the triggers of a table in the order of their names.
func linkBeforeTriggers(codes []CodeEffects) {
	triggersOfTable := map[string][]*CodeEffects{}
	for index := range codes {
		if code := &codes[index]; code.IsBeforeRow {
			triggersOfTable[code.Table] = append(triggersOfTable[code.Table], code)
		}
	}
	for _, triggers := range triggersOfTable {
		for _, trigger := range triggers {
			hasEvent := func(event catalog.Event) bool { return slices.Contains(trigger.Events, event) }
			trigger.laterTriggers = slices.DeleteFunc(slices.Clone(triggers), func(other *CodeEffects) bool {
				return other.Name <= trigger.Name || !slices.ContainsFunc(other.Events, hasEvent)
			})
		}
	}
}

// scanLaterTriggers follows scanSources, and finds the later triggers that copy one of s.assignedColumns.
func (s *assignmentScanner) scanLaterTriggers() {
	if s.assignedColumns == nil {
		return
	}
	for _, later := range s.code.laterTriggers {
		scanner := assignmentScanner{schema: s.schema, code: later.maskCode(), assignedColumns: slices.Clone(s.assignedColumns)}
		scanner.scanSources()
		if scanner.effects.TransactionTimeRead == uncorrectedTimeRead {
			s.effects.TransactionTimeRead = "passes now() to trigger " + later.Name
		}
	}
}

// computesFromAssignedColumn reports whether text, a normalized statement that writes no column, uses one of s.assignedColumns.
func (s *assignmentScanner) computesFromAssignedColumn(text string) bool {
	match := computationPattern.FindStringSubmatch(text)
	if match == nil {
		return false
	}
	words := strings.Fields(match[1])
	return slices.ContainsFunc(s.assignedColumns, func(name string) bool {
		return slices.Contains(words, "new") || slices.Contains(words, "new.*") || slices.Contains(words, "new."+normalizeQuoted(name))
	})
}
