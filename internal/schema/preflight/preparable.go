package preflight

import (
	"fmt"
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// checkCodeLimits refuses the code that routers run only on one shard, if a statement or
// transaction that is on one shard of current can be on several during or after the move to newKeyColumns.
func (c *constraintChecker) checkCodeLimits(current *shardmap.Layout, newKeyColumns []string, first *source) {
	addsColumn := slices.ContainsFunc(newKeyColumns, func(column string) bool { return !slices.Contains(current.KeyColumns, column) })
	if len(current.Shards) > 1 && !addsColumn {
		return
	}
	for _, limit := range sqlroute.ListCodeLimits(first.tables, first.definitions, c.tableKeys) {
		c.addCodeLimit(first.tables, limit)
	}
}

// checkPreparable refuses the code whose transactions would fail only at a commit on several shards.
func (c *constraintChecker) checkPreparable(tables []catalog.Table, definitions *catalog.Definitions) {
	for _, limit := range sqlroute.ListCodeLimits(tables, definitions, c.tableKeys) {
		if limit.FailsCommit {
			c.addCodeLimit(tables, limit)
		}
	}
}

func (c *constraintChecker) addCodeLimit(tables []catalog.Table, limit sqlroute.CodeLimit) {
	if code := limit.Code; !c.colocated.matchConstraint(findCodeTable(tables, code), code.Name) {
		c.addProblem(describeCode(code)+" "+limit.Cause+", so routers would refuse it in a transaction on several shards",
			limit.Remedy+"; or, if each such transaction stays on one shard, "+fmt.Sprintf(c.colocated.remedyFormat, code.Name))
	}
}

func describeCode(code *sqlroute.CodeEffects) string {
	subject := fmt.Sprintf("%s %q", code.Kind, code.Name)
	if code.Table != "" {
		subject += " of table " + code.Table
	}
	return subject
}

// findCodeTable returns an unnamed reference table for the code of a view or of no relation, which can also run on any shard.
func findCodeTable(tables []catalog.Table, code *sqlroute.CodeEffects) *catalog.Table {
	if index := slices.IndexFunc(tables, func(table catalog.Table) bool { return table.FormatName() == code.Table }); index >= 0 {
		return &tables[index]
	}
	return &catalog.Table{IsReference: true}
}
