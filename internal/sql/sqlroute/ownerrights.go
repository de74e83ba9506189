package sqlroute

import (
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// A move, and a row move under row-level security, store rows as a role with the rights of all owners.
// That role runs the checks, index expressions and generated columns of every owner.

// FindOwnerExcess completes the sentence "it ..." if code needs a right that its owner can lack, or returns "".
// It is lexical, and does not inspect dynamic SQL.
func FindOwnerExcess(code catalog.ImplicitCode, definitions *catalog.Definitions) string {
	if code.OwnerLimits == nil {
		return ""
	}
	forbidden := code.OwnerLimits.ForbiddenNames
	invoked := catalog.Definitions{
		Relations: definitions.Relations, Functions: slices.Clone(definitions.Functions), ImplicitCode: []catalog.ImplicitCode{code},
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
	effects := AnalyzeImplicitCode(tables, &invoked)[0]
	for _, use := range effects.Uses {
		if slices.Contains(forbidden, use.Table.Name) || use.IsWrite && slices.Contains(code.OwnerLimits.UnwritableNames, use.Table.Name) {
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
