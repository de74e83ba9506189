package catalog

import (
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
)

// ListIdentityColumns returns the columns that identify a row during a move
// between keys: the primary key, then the other columns of each key.
// For a keyless table they are all stored columns.
func (t *Table) ListIdentityColumns(keys ...keyspace.Key) []string {
	names := slices.Clone(t.PrimaryKey)
	if t.IsKeyless() {
		for _, column := range t.ListStoredColumns() {
			names = append(names, column.Name)
		}
	}
	for _, key := range keys {
		for _, column := range key.Columns {
			if !slices.Contains(names, column.Name) {
				names = append(names, column.Name)
			}
		}
	}
	return names
}
