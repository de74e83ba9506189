package shardmap

import "github.com/pgrekey/pgrekey/internal/model/catalog"

// NeedsKeyCheck reports whether the values of index, a generated key of table, must be compared across the shards of the layout.
func (l *Layout) NeedsKeyCheck(table *catalog.Table, index *catalog.UniqueIndex) bool {
	return len(l.Shards) > 1 && l.canSeparateDuplicates(table, index)
}

// NeedsKeyCheck is Layout.NeedsKeyCheck for the shards that own rows.
// A move divides the ranges even of a single target shard between two layouts.
func (m *Map) NeedsKeyCheck(table *catalog.Table, index *catalog.UniqueIndex) bool {
	move := m.Move
	if !move.IsFencedByRange() {
		return m.GetServingLayout().NeedsKeyCheck(table, index)
	}
	return move.Target.canSeparateDuplicates(table, index) || m.Current.NeedsKeyCheck(table, index) && !move.IsFullyMoved()
}

func (l *Layout) canSeparateDuplicates(table *catalog.Table, index *catalog.UniqueIndex) bool {
	return !index.IsAssumed && !table.IsPartitioned && !index.CoversKey(l.TableKeys[table.FormatName()])
}
