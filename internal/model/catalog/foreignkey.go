package catalog

import "slices"

// RefersToIndex reports whether a foreign key of the table refers to the columns of index, which belongs to parent.
func (t *Table) RefersToIndex(parent *Table, index *UniqueIndex) bool {
	return slices.ContainsFunc(t.ForeignKeys, func(key ForeignKey) bool {
		return (key.ReferencedTable == parent.FormatName() || key.ReferencedTable == parent.Root) &&
			slices.Equal(slices.Sorted(slices.Values(key.ReferencedColumns)), slices.Sorted(slices.Values(index.Columns)))
	})
}
