package sqlroute

import (
	"regexp"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/fencesql"
)

// The compiled trigger function moddatetime can have neither a wrapper nor an override.
// So the fence corrects its column after the last BEFORE trigger. Code that reads the column earlier gets the shard's own time.

var moddatetimePattern = regexp.MustCompile(`\bmoddatetime\('([^']+)'\)$`)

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

// scanTimeAssignment returns the effects of code if that is a trigger which calls moddatetime.
func (s *schema) scanTimeAssignment(code *CodeEffects) (effects Effects) {
	match := moddatetimePattern.FindStringSubmatch(code.SQL)
	if match == nil {
		return effects
	}
	for _, table := range s.listTables(func(table *catalog.Table) bool { return table.FormatName() == code.Table }) {
		if column := table.FindColumn(match[1]); column != nil && table.HasTimeWriter {
			effects.timeAssignments = append(effects.timeAssignments, fencesql.TimeCorrection{Table: table, Column: column})
		} else {
			effects.TransactionTimeRead = "stores now()"
		}
	}
	for _, later := range code.laterTriggers {
		if later.readsNewColumn(match[1]) {
			effects.TransactionTimeRead = "passes now() to trigger " + later.Name
		}
	}
	return effects
}

// readsNewColumn reports whether the code uses the column of NEW that is called name, or the whole row other than as its result.
func (c *CodeEffects) readsNewColumn(name string) bool {
	return slices.ContainsFunc(c.sources, func(reached reachedSQL) bool {
		words := strings.Fields(strings.ReplaceAll(normalizeCode(reached.sql), " return new ", " "))
		return slices.Contains(words, "new") || slices.Contains(words, "new.*") || slices.Contains(words, "new."+normalizeQuoted(name))
	})
}
