package shardmap

import "github.com/pgrekey/pgrekey/internal/model/keyspace"

// LookupIndex maps the values of columns outside a layout's key to the ranges that can have rows with them.
type LookupIndex struct {
	// Name is for display.
	Name string `json:"name"`
	// TableKeys has the indexed columns by catalog.Table.FormatName, for partitions too. The tables share their entries.
	TableKeys map[string]keyspace.Key `json:"table_keys"`
	// IsUnique is true if each inserted row is expected to need a new entry. It affects only the cost.
	IsUnique bool `json:"is_unique,omitempty"`
}

// HasLookups reports whether Current or Move.Target has a lookup index.
func (m *Map) HasLookups() bool {
	return len(m.Current.Lookups) > 0 || m.Move != nil && len(m.Move.Target.Lookups) > 0
}
