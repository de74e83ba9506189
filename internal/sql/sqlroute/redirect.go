package sqlroute

import (
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// FindRedirectObstacle returns the name of a BEFORE INSERT trigger of table whose effect on the statement can change if
// Redirects sends the row to another shard than that of its key, or "". With DO NOTHING, only the trigger's writes remain.
func (p *Plan) FindRedirectObstacle(table *catalog.Table) string {
	isUpdate := p.query.assignedColumns != nil
	usesShardedRows := func(use TableUse) bool { return !use.Table.IsReference && !use.IsInsert && (isUpdate || use.IsWrite) }
	for _, fired := range p.schema.effects.ofEvent[tableEvent{table.GetRootName(), catalog.EventInsert}] {
		if code := fired.code; code != nil && code.IsBeforeRow && (code.UnsafeCause != "" || slices.ContainsFunc(code.Uses, usesShardedRows)) {
			return code.Name
		}
	}
	return ""
}
