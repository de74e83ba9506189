package sqlroute

import (
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// A value of a unique index without the shard key can be deleted on one shard and then inserted on another, between the snapshots
// of a statement. The writer of a generated key exposes that, and the shards log the removal of an assumed key. See journal/decisions/key-reuse.md.

// selectKeyChecks sets the fields of route, which has several destinations, that keep a statement from having a key twice.
func (p *Plan) selectKeyChecks(shardMap *shardmap.Map, route *Route) {
	if p.locksEveryUsedRow() {
		return
	}
	needsCheck := func(key *generatedKey) bool { return shardMap.NeedsKeyCheck(key.table, key.index) }
	for _, reference := range p.query.references {
		rootName := reference.table.GetRootName()
		route.ReadsGeneratedKey = route.ReadsGeneratedKey || p.Kind != KindWrite && slices.ContainsFunc(p.schema.generatedKeys[rootName], needsCheck)
		if !reference.isInserted && !slices.Contains(route.AssumedKeyTables, rootName) && hasAssumedKey(shardMap, reference.table) {
			route.AssumedKeyTables = append(route.AssumedKeyTables, rootName)
		}
	}
}

// locksEveryUsedRow reports whether the only sharded table of p is the target of its UPDATE or DELETE. No used key can then be removed.
func (p *Plan) locksEveryUsedRow() bool {
	return p.Kind == KindWrite && len(p.query.references) == 1 && (p.CommandTag == "UPDATE" || p.CommandTag == "DELETE")
}

// hasAssumedKey reports whether table or, if it is partitioned, any table of its tree has an assumed key in a layout that owns rows.
func hasAssumedKey(shardMap *shardmap.Map, table *catalog.Table) bool {
	layouts := listOwningLayouts(shardMap)
	hasOwnKey := func(candidate *catalog.Table) bool {
		var shardKeys []keyspace.Key
		for _, layout := range layouts {
			shardKeys = append(shardKeys, layout.TableKeys[table.FormatName()])
		}
		return candidate.ListAssumedKeys(shardKeys) != nil
	}
	if hasOwnKey(table) {
		return true
	}
	for index := 0; table.IsPartitioned && index < len(shardMap.Tables); index++ {
		candidate := &shardMap.Tables[index]
		if slices.ContainsFunc(candidate.UniqueIndexes, func(own catalog.UniqueIndex) bool { return !own.IsInherited }) &&
			candidate.GetRootName() == table.GetRootName() && hasOwnKey(candidate) {
			return true
		}
	}
	return false
}
