package sqlroute

import (
	"regexp"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// A move, and a row move under row-level security, store rows as a role with the rights of all owners.
// That role runs the checks, index expressions and generated columns of every owner.

// ListOwnerExcesses has an element for each of definitions.ImplicitCode. It completes the sentence "it ..." if that code
// needs a right that its owner can lack, and is "" otherwise. The analysis is lexical, and does not inspect dynamic SQL.
func ListOwnerExcesses(definitions *catalog.Definitions) []string {
	excesses := make([]string, len(definitions.ImplicitCode))
	if len(definitions.OwnerLimits) == 0 {
		return excesses
	}
	invoked := catalog.Definitions{
		Relations: definitions.Relations, Functions: slices.Clone(definitions.Functions), ImplicitCode: definitions.ImplicitCode,
	}
	for index := range invoked.Functions {
		if function := &invoked.Functions[index]; function.IsDefiner { // It has the same rights for every caller.
			function.Language, function.Body = "sql", "/* "+function.Name+" */"
		}
	}
	tables := make([]catalog.Table, len(definitions.Relations))
	for index, relation := range definitions.Relations {
		tables[index] = catalog.Table{Schema: relation.Schema, Name: relation.Name}
	}
	for index, effects := range AnalyzeImplicitCode(tables, &invoked) {
		if limits, isLimited := definitions.OwnerLimits[effects.LimitedOwner]; isLimited {
			excesses[index] = findOwnerExcess(&effects, limits)
		}
	}
	return excesses
}

// canNameRelation reports whether the code can mean table, and not a column or a permitted relation with the same name.
func (c *CodeEffects) canNameRelation(table *catalog.Table, hasPermittedMatch bool) bool {
	text, name := strings.ReplaceAll(c.Text, `"`, ""), table.Name
	if hasPermittedMatch && !c.hasOwnSearchPath {
		name = table.Schema + "." + name
	}
	quotedName := regexp.QuoteMeta(strings.ToLower(strings.ReplaceAll(name, `"`, "")))
	isMatch, err := regexp.MatchString(`(?s)\b(from|into|update|table|truncate|lock) .*`+quotedName, text)
	return isMatch || err != nil
}

func findOwnerExcess(effects *CodeEffects, limits catalog.OwnerLimits) string {
	forbidden := limits.ForbiddenNames
	isPermitted := func(use TableUse) bool {
		name := use.Table.FormatName()
		return !slices.Contains(forbidden, name) && (!use.IsWrite || !slices.Contains(limits.UnwritableNames, name))
	}
	for _, use := range effects.Uses {
		isPermittedMatch := func(other TableUse) bool {
			return other.Table.Name == use.Table.Name && other.IsWrite == use.IsWrite && isPermitted(other)
		}
		if !isPermitted(use) && effects.canNameRelation(use.Table, slices.ContainsFunc(effects.Uses, isPermittedMatch)) {
			return "uses " + use.Table.FormatName() + " beyond the rights of its owner"
		}
	}
	usesSequence := strings.Contains(effects.Text, "nextval (") || strings.Contains(effects.Text, "setval (")
	for _, name := range forbidden {
		isCall := func(reached reachedSQL) bool { return reached.functionName == name && reached.sql == "/* "+name+" */" }
		if slices.ContainsFunc(effects.sources, isCall) || usesSequence && strings.Contains(effects.Text, strings.ToLower(name)) {
			return "uses " + name + ", which belongs to another owner"
		}
	}
	if slices.ContainsFunc(effects.sources, hasPrivilegeStatement) {
		return "changes privileges"
	}
	return ""
}
