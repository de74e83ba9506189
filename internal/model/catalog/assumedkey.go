package catalog

import (
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
)

// ListAssumedKeys returns the unique indexes of t that only the application enforces across shards, if t is divided by each of shardKeys.
func (t *Table) ListAssumedKeys(shardKeys []keyspace.Key) (indexes []*UniqueIndex) {
	for position := range t.UniqueIndexes {
		index := &t.UniqueIndexes[position]
		if !index.IsExclusion && (index.IsAssumed || t.FindGeneratedColumn(index) == nil) &&
			slices.ContainsFunc(shardKeys, func(key keyspace.Key) bool { return !index.CoversKey(key) }) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
