package catalog

import (
	"slices"

	"github.com/pgrekey/pgrekey/internal/keyspace"
)

// ListIdentityColumns returns the columns that identify a row during a move
// between keys: the primary key, then the other columns of each key.
func (t *Table) ListIdentityColumns(keys ...keyspace.Key) []string {
	names := slices.Clone(t.PrimaryKey)
	for _, key := range keys {
		for _, column := range key.Columns {
			if !slices.Contains(names, column.Name) {
				names = append(names, column.Name)
			}
		}
	}
	return names
}
