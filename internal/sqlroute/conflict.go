package sqlroute

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/catalog"
	"github.com/pgrekey/pgrekey/internal/shardmap"
)

// ConflictRisk says how a follower row, which may lag, can change the result of
// a write. That takes a move, and a unique index that lacks its new key.
type ConflictRisk int

// The risks, in ascending order.
const (
	ConflictImpossible ConflictRisk = iota
	// ConflictFails makes the statement fail, after which it can be repeated.
	ConflictFails
	// ConflictIsSilent makes the statement skip a row, or makes its commit fail.
	ConflictIsSilent
)

// indexedWrite is a unique index that a statement may add an entry to.
type indexedWrite struct {
	tableName string
	index     *catalog.UniqueIndex
	risk      ConflictRisk
}

// addIndexedWrites records the unique indexes of table and its partitions for an INSERT or UPDATE. Either argument may be nil.
func (a *analyzer) addIndexedWrites(table *catalog.Table, conflict *pg.OnConflictClause) {
	if table == nil {
		return
	}
	// DO UPDATE without a condition writes the other row, which the fence refuses for a follower row.
	canSkip := conflict != nil && (conflict.Action == pg.OnConflictAction_ONCONFLICT_NOTHING || conflict.WhereClause != nil)
	rootName := table.GetRootName()
	for tableIndex := range a.schema.tables {
		member := &a.schema.tables[tableIndex]
		if member != table && (!table.IsPartitioned || member.Root != rootName) {
			continue
		}
		for position := range member.UniqueIndexes {
			write := indexedWrite{tableName: member.FormatName(), index: &member.UniqueIndexes[position], risk: ConflictFails}
			if write.index.IsDeferrable || canSkip && canBeArbiter(write.index, conflict.Infer) {
				write.risk = ConflictIsSilent
			}
			a.indexedWrites = append(a.indexedWrites, write)
		}
	}
}

// canBeArbiter is false only if the conflict target names a column that index lacks.
func canBeArbiter(index *catalog.UniqueIndex, target *pg.InferClause) bool {
	return !slices.ContainsFunc(target.GetIndexElems(), func(element *pg.Node) bool {
		name := element.GetIndexElem().GetName()
		return name != "" && !slices.Contains(index.Columns, name)
	})
}

func (q *query) assessConflictRisk(move *shardmap.Move) (risk ConflictRisk) {
	if !move.IsFencedByRange() {
		return ConflictImpossible
	}
	for _, write := range q.indexedWrites {
		if !write.index.CoversKey(move.Target.TableKeys[write.tableName]) {
			risk = max(risk, write.risk)
		}
	}
	return risk
}
