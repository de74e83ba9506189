package sqlroute

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// AddsColumn reports whether the statement has an ADD COLUMN.
func (d *DDL) AddsColumn() bool {
	statement, err := parseStatement(d.SQL)
	return err != nil || slices.ContainsFunc(statement.GetAlterTableStmt().GetCmds(), func(node *pg.Node) bool {
		return node.GetAlterTableCmd().GetSubtype() == pg.AlterTableType_AT_AddColumn
	})
}

// collectTruncateEffects returns the effects of the writing statement triggers that truncation can fire. Their events do not include TRUNCATE.
func (s *schema) collectTruncateEffects(truncation *pg.TruncateStmt, searchPath SearchPath) (effects Effects) {
	for rootName, codes := range s.implicitCode {
		isNamed := func(node *pg.Node) bool {
			table := s.findRelation(node.GetRangeVar(), searchPath).table
			return table != nil && table.GetRootName() == rootName
		}
		if truncation.Behavior != pg.DropBehavior_DROP_CASCADE && !slices.ContainsFunc(truncation.Relations, isNamed) {
			continue
		}
		for index := range codes {
			if codes[index].isStatementTrigger() {
				fired, _ := s.effects.collectFiredEffects(s.scanImplicitCode(&codes[index]))
				effects.addEffects(fired, "")
			}
		}
	}
	return effects
}
