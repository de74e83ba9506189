package preflight

import (
	"fmt"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// maxTableCount limits the tables and partitions of a move. See journal/decisions/large-schemas.md.
const maxTableCount = 6000

func (r *report) checkTableCount(tables []catalog.Table) {
	if len(tables) > maxTableCount {
		r.addProblem(fmt.Sprintf("the schema has %d tables and partitions, but a move can have at most %d", len(tables), maxTableCount),
			"drop or merge partitions")
	}
}

// checkConstraintNames refuses a deferred trigger that another one can fire, and that a commit on several shards cannot keep deferred.
// That commit restores the modes by SET CONSTRAINTS, which changes every constraint of one name.
func (c *constraintChecker) checkConstraintNames(tables []catalog.Table, definitions *catalog.Definitions) {
	for _, code := range definitions.ImplicitCode {
		if code.IsInitiallyDeferred && code.HasImmediateNamesake && sqlroute.CanFireAtCommit(tables, definitions, &code) {
			c.addProblem(fmt.Sprintf("trigger %q of table %s, which a deferred trigger can fire, has the name of an initially immediate "+
				"constraint, so a commit on several shards cannot defer it", code.Name, code.Table), "rename one of them")
		}
	}
}

// checkAppliedCode refuses an index or a generated column that an applier could not compute, even if its table is still empty.
func (r *report) checkAppliedCode(tables []catalog.Table, definitions *catalog.Definitions) {
	for _, code := range sqlroute.AnalyzeImplicitCode(tables, definitions) {
		name := code.FindUnqualifiedName()
		if name == "" {
			continue
		}
		column := findCodeTable(tables, &code).FindColumn(code.Name)
		if code.Kind == "index" || code.Kind == "default of column" && column != nil && column.IsGenerated {
			r.addProblem(fmt.Sprintf("%s calls a function that depends on search_path to find %q", describeCode(&code), name),
				"qualify the names in the function, or give it SET search_path")
		}
	}
}
