package sqlroute

import (
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// InsertsRows reports whether the statement has an INSERT into a sharded table.
func (p *Plan) InsertsRows() bool {
	return p.query != nil && len(p.query.references) > 0 && p.query.references[len(p.query.references)-1].isInserted
}

// CanLockRowOfAnyRange reports whether ON CONFLICT can lock a row without writing it, through an index that lacks the new key of move.
// It includes the upserts of triggers, and requires a move that is fenced by range.
func (p *Plan) CanLockRowOfAnyRange(move *shardmap.Move) bool {
	return p.query != nil && slices.ContainsFunc(p.query.indexedWrites, func(write indexedWrite) bool {
		return write.canLockWithoutWrite && !write.index.CoversKey(move.Target.TableKeys[write.tableName])
	})
}
