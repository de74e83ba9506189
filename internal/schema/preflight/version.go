package preflight

import (
	"fmt"
	"regexp"
	"slices"
)

// textSearchCallPattern matches a deparsed call that parses words, and captures its configuration if that has no stemmer.
var textSearchCallPattern = regexp.MustCompile(`\b(?:\w*to_tsvector|\w*to_tsquery|ts_lexize|ts_headline)\(('simple'::)?`)

// checkMajorVersion sets plan.EarlierMajorVersion, and refuses the stored columns whose values depend on the major version.
func (r *report) checkMajorVersion(plan *Plan, sourceVersion, targetVersion int) {
	if targetVersion == sourceVersion {
		return
	} else if targetVersion > sourceVersion {
		plan.EarlierMajorVersion = sourceVersion
	}
	usesStemmer := func(match []string) bool { return match[1] == "" }
	for _, table := range plan.Tables {
		for _, column := range table.Columns {
			calls := textSearchCallPattern.FindAllStringSubmatch(column.GenerationSQL, -1)
			if table.Root != "" || column.IsVirtual || !slices.ContainsFunc(calls, usesStemmer) {
				continue
			}
			r.addProblem(fmt.Sprintf("generated column %q of table %s uses a stemmer, whose results differ between PostgreSQL %d and %d",
				column.Name, table.FormatName(), sourceVersion, targetVersion),
				"keep the major version, or index the expression instead, or run ALTER COLUMN ... DROP EXPRESSION and fill the column by a trigger")
		}
	}
}
