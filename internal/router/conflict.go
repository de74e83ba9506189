package router

import (
	"errors"
	"slices"

	"github.com/pgrekey/pgrekey/internal/catalog"
	"github.com/pgrekey/pgrekey/internal/fence"
	"github.com/pgrekey/pgrekey/internal/pgwire"
	"github.com/pgrekey/pgrekey/internal/shardmap"
	"github.com/pgrekey/pgrekey/internal/sqlroute"
)

// A unique index that lacks the new key also sees follower rows, which their owner may
// have deleted already. A conflict is an answer only after fence.RefreshFollowerRows:
// every follower row then existed at some time during the client's request. That takes
// a barrier through the streams, so a write first runs without it wherever a conflict can be undone.

const codeUniqueViolation, codeExclusionViolation = "23505", "23P01"

// queueFollowerRefresh precedes the write assertion, so that the wait holds no new range lock.
func (s *session) queueFollowerRefresh(e *execution, p *participant) {
	risk := s.route.ConflictRisk
	if e.hasConflicted || risk == sqlroute.ConflictIsSilent || risk == sqlroute.ConflictFails && p.isPinned() && !p.hasRetrySavepoint {
		p.queueCommand(fence.RefreshFollowerRows)
	}
}

// classifyConflict makes a statement's first conflict transient if the other row can be a follower row.
func (s *session) classifyConflict(e *execution, err error) error {
	serverError, isFound := errors.AsType[*pgwire.Error](err)
	if !isFound || serverError.Code != codeUniqueViolation && serverError.Code != codeExclusionViolation {
		return err
	}
	isRepeatable := !e.isStreamed && !slices.ContainsFunc(e.participants, func(p *participant) bool { return p.isPinned() && !p.hasRetrySavepoint })
	if !isRepeatable || e.hasConflicted || !canInvolveFollowerRow(e.shardMap, serverError) {
		return err
	}
	e.hasConflicted = true
	return &transientError{cause: err}
}

func canInvolveFollowerRow(shardMap *shardmap.Map, violation *pgwire.Error) bool {
	return shardMap.Move.IsFencedByRange() && slices.ContainsFunc(shardMap.Tables, func(table catalog.Table) bool {
		return table.Schema == violation.SchemaName && table.Name == violation.TableName && slices.ContainsFunc(table.UniqueIndexes, func(index catalog.UniqueIndex) bool {
			return index.Name == violation.ConstraintName && !index.CoversKey(shardMap.Move.Target.TableKeys[table.FormatName()])
		})
	})
}
