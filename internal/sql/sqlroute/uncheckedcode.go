package sqlroute

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// DDL without a router can add a trigger or the like that no plan and no migration has checked. Most such code uses only
// the rows of its statement's key, and works. A write is refused if it runs unchecked code that nothing ties to that key.

const uncheckedCodeHint = "Drop it, or rename it through a router, which checks it."

// ListShardDependentCode returns the value of shardmap.Map.CheckedCode that accepts all code of definitions. It is not nil.
func ListShardDependentCode(tables []catalog.Table, definitions *catalog.Definitions) []string {
	names := []string{}
	for _, code := range AnalyzeImplicitCode(tables, definitions) {
		if slices.ContainsFunc(code.Uses, isShardDependent) {
			names = appendDistinct(names, code.Name)
		}
	}
	return names
}

// isShardDependent reports whether use silently omits the rows of other shards. The fence refuses a misplaced insert.
func isShardDependent(use TableUse) bool { return !use.IsInsert && !use.Table.IsReference }

// inspectShardDependentCode records the code with such a use that node can run, if it is a write.
func (a *analyzer) inspectShardDependentCode(node *pg.Node) {
	table := a.findWrittenTable(node)
	if table == nil {
		return
	}
	_, events := a.schema.effects.collectFiredEffects(firedCode{writes: listOwnEvents(node, table)})
	for _, event := range events {
		for _, fired := range a.schema.effects.ofEvent[event] {
			// The planner checks a policy in each statement.
			if code := fired.code; code != nil && code.Kind != "policy" && slices.ContainsFunc(code.Uses, isShardDependent) {
				a.dependence.shardDependentCode = appendDistinct(a.dependence.shardDependentCode, code)
			}
		}
	}
}

// checkShardDependentCode refuses the statement if it runs unchecked code that needs the rows of several shards of shardMap.
func (q *query) checkShardDependentCode(shardMap *shardmap.Map) *Error {
	if q.dependence.shardDependentCode == nil {
		return nil
	}
	layout := shardMap.GetServingLayout()
	if shardMap.Move.IsFencedByRange() && shardMap.Move.IsFullyMoved() {
		layout = shardMap.Move.Target
	}
	for _, code := range q.dependence.shardDependentCode {
		if len(layout.Shards) == 1 || shardMap.CheckedCode == nil || slices.Contains(shardMap.CheckedCode, code.Name) {
			continue
		}
		position := slices.IndexFunc(shardMap.Tables, func(table catalog.Table) bool { return table.FormatName() == code.Table })
		for _, use := range code.Uses {
			if position >= 0 && isShardDependent(use) && !code.canBeColocated(layout, &shardMap.Tables[position], use.Table) {
				return newRefusal(uncheckedCodeHint,
					"%s %q of table %s was created or changed without a router, and would use only one shard's rows of table %s",
					code.Kind, code.Name, code.Table, use.Table.FormatName())
			}
		}
	}
	return nil
}

// canBeColocated reports whether the code of table names the key of used in layout, or a foreign key joins the two tables.
func (c *CodeEffects) canBeColocated(layout *shardmap.Layout, table, used *catalog.Table) bool {
	key, usedKey := layout.TableKeys[table.FormatName()].Columns, layout.TableKeys[used.FormatName()].Columns
	if len(key) == 0 || len(usedKey) == 0 {
		return !table.IsReference && len(key) == len(usedKey)
	}
	return strings.Contains(c.Text, strings.ToLower(usedKey[0].Name)) || table.HasForeignKeyTo(used) || used.HasForeignKeyTo(table)
}
