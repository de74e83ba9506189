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
	switch {
	case !canInvolveFollowerRow(e.shardMap, serverError):
		return err
	case isRepeatable && !e.hasConflicted:
		e.hasConflicted = true
		return &transientError{cause: err}
	case !e.isStep && s.hasChangedOtherLayout(e, serverError):
		return newRetryableError("could not continue the transaction: the conflict in %q can be with the follower row of a row that the transaction "+
			"has changed in the other layout of the move", serverError.ConstraintName)
	}
	return err
}

func (p *participant) recordChangedTables(e *execution) {
	if e.mode == modeJoin && e.getKind() == sqlroute.KindWrite && e.shardMap.Move.IsFencedByRange() {
		p.changedTables = e.portal.statement.plan.AppendChangedTables(p.changedTables)
	}
}

// hasChangedOtherLayout reports whether the other row of violation can be one whose owner has an uncommitted change
// of this transaction. No stream carries that change before the commit, so the violation is no answer.
func (s *session) hasChangedOtherLayout(e *execution, violation *pgwire.Error) bool {
	target := e.shardMap.Move.Target
	failed := e.participants[max(0, slices.IndexFunc(e.participants, func(p *participant) bool { return p.serverError == violation }))]
	return slices.ContainsFunc(e.shardMap.Tables, func(table catalog.Table) bool {
		return table.Schema == violation.SchemaName && table.Name == violation.TableName && slices.ContainsFunc(s.transaction.pinned, func(p *participant) bool {
			return target.HasShard(p.shard) != target.HasShard(failed.shard) && slices.Contains(p.changedTables, table.GetRootName())
		})
	})
}

func canInvolveFollowerRow(shardMap *shardmap.Map, violation *pgwire.Error) bool {
	return shardMap.Move.IsFencedByRange() && slices.ContainsFunc(shardMap.Tables, func(table catalog.Table) bool {
		return table.Schema == violation.SchemaName && table.Name == violation.TableName && slices.ContainsFunc(table.UniqueIndexes, func(index catalog.UniqueIndex) bool {
			return index.Name == violation.ConstraintName && !index.CoversKey(shardMap.Move.Target.TableKeys[table.FormatName()])
		})
	})
}
