// Package txn has the state of a client's transaction and the decisions that follow from it. It does no I/O.
// The router applies the decisions to connections, and package shadow to shard names.
package txn

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

const (
	codeNotSupported         = "0A000"
	codeReadOnlyTransaction  = "25006"
	codeNoActiveTransaction  = "25P01"
	codeFailedTransaction    = "25P02"
	codeUndefinedSavepoint   = "3B001"
	codeSerializationFailure = "40001"
	codeLimitExceeded        = "54000"
)

// ErrFailed refuses a statement in a failed transaction. Every error of this package is a *sqlroute.Error.
var ErrFailed = newError(codeFailedTransaction, "", "current transaction is aborted, commands ignored until end of transaction block")

func newError(code, hint, format string, arguments ...any) error {
	return &sqlroute.Error{Code: code, Message: fmt.Sprintf(format, arguments...), Hint: hint}
}

// Participant is the part of a transaction on one shard.
type Participant interface{ GetShard() string }

// State is the client's transaction: explicit, or implicit up to the next ReadyForQuery.
//
// It exists only in the router until a statement needs a lock or a lasting
// snapshot. That statement replays Opening and Commands on its shard and, if it
// succeeds, pins the participant. So a refusal before then leaves nothing behind.
// Each further shard joins in the same way.
type State[P Participant] struct {
	IsExplicit, IsFailed bool
	// IsolationLevel and IsReadOnly include the session's defaults.
	IsolationLevel string
	IsReadOnly     bool
	// IsDeferrable is true after the mode DEFERRABLE, and HasCommonSnapshot once every owner is pinned with the snapshot of one instant.
	IsDeferrable, HasCommonSnapshot bool
	// Initial has the settings outside the transaction, Effective the current ones, and AfterCommit those that outlast a commit.
	Initial, Effective, AfterCommit *Environment
	// Opening has the BEGIN and SET TRANSACTION statements, which must precede the first snapshot.
	Opening []string
	// Commands has the open savepoints, and the other commands that are still in effect.
	Commands []Command
	// Pinned has the participants on which the transaction has locks or writes, in the order
	// in which they joined, or is nil. A transaction that keeps one snapshot has one, and a further one only for Statement.IsReferenceLock,
	// unless it HasCommonSnapshot.
	Pinned []P
	// SnapshotMap routes the statements of a pinned transaction that keeps one snapshot, or is nil.
	// In that snapshot the shard still owns what it owned then.
	SnapshotMap *shardmap.Map
	// HasQueried is true once PostgreSQL would have taken a snapshot.
	HasQueried bool
	// HasEarlierWrite is true if a statement before the running one can have changed rows. hasWrite includes the running one.
	HasEarlierWrite, hasWrite bool
	// lastSavepointID is the number of the client's SAVEPOINT commands so far.
	lastSavepointID int
	// settingShards has, for each setting that stored code has set, the shard, or "" if there are several.
	settingShards map[string]string
}

// NewState returns an empty, implicit transaction of a session with the settings of initial.
func NewState[P Participant](initial *Environment) State[P] {
	return State[P]{
		IsolationLevel: initial.IsolationLevel, IsReadOnly: initial.IsReadOnly, Initial: initial, Effective: initial, AfterCommit: initial,
	}
}

// GetStatus returns the transaction status of ReadyForQuery.
func (tx *State[P]) GetStatus() byte {
	switch {
	case tx.IsFailed:
		return 'E'
	case tx.IsExplicit:
		return 'T'
	}
	return 'I'
}

// KeepsSnapshot reports whether the level is REPEATABLE READ or SERIALIZABLE.
func (tx *State[P]) KeepsSnapshot() bool { return KeepsSnapshotAt(tx.IsolationLevel) }

// KeepsSnapshotAt is State.KeepsSnapshot for isolationLevel, in lower case.
func KeepsSnapshotAt(isolationLevel string) bool {
	return isolationLevel == "repeatable read" || isolationLevel == "serializable"
}

// IsSerializable reports whether the level is SERIALIZABLE.
func (tx *State[P]) IsSerializable() bool { return tx.IsolationLevel == "serializable" }

// CanOpenCommonSnapshot reports whether the next statement may take a snapshot of all owners for a whole block. isLast is Statement.IsLast.
// SERIALIZABLE would also need the predicate locks of all shards together.
func (tx *State[P]) CanOpenCommonSnapshot(isLast bool) bool {
	return tx.IsReadOnly && tx.KeepsSnapshot() && !tx.IsSerializable() && tx.Pinned == nil && !tx.IsSingleStatement(isLast)
}

// IsEmpty reports whether the transaction is implicit and has nothing to commit or replay.
func (tx *State[P]) IsEmpty() bool {
	return !tx.IsExplicit && tx.Pinned == nil && len(tx.Opening) == 0 && len(tx.Commands) == 0
}

// IsSingleStatement reports whether the next statement is the whole transaction. isLast is Statement.IsLast.
func (tx *State[P]) IsSingleStatement(isLast bool) bool { return isLast && tx.IsEmpty() }

// RecordStatement precedes each statement of the client.
func (tx *State[P]) RecordStatement(plan *sqlroute.Plan) {
	tx.HasQueried = tx.HasQueried || plan.Kind.IsRouted() || plan.Copy != nil || plan.Kind == sqlroute.KindAdvisoryCall
	tx.HasEarlierWrite, tx.hasWrite = tx.hasWrite, tx.hasWrite || plan.Kind == sqlroute.KindWrite || plan.Kind == sqlroute.KindCopyIn
}

var kindsAllowedAfterFailure = []sqlroute.Kind{sqlroute.KindCommit, sqlroute.KindRollback, sqlroute.KindRollbackTo, sqlroute.KindEmpty}

// CheckAllowed refuses, in a failed transaction, every statement that does not end the failure.
func (tx *State[P]) CheckAllowed(plan *sqlroute.Plan) error {
	if tx.IsFailed && !slices.Contains(kindsAllowedAfterFailure, plan.Kind) {
		return ErrFailed
	}
	return nil
}

// CheckExplicit refuses the command called commandName in an implicit transaction.
func (tx *State[P]) CheckExplicit(commandName string) error {
	if tx.IsExplicit {
		return nil
	}
	return newError(codeNoActiveTransaction, "", "%s can only be used in transaction blocks", commandName)
}

// DiscardSavepoints removes the commands from the first open savepoint on, as a ROLLBACK does before AND CHAIN reads the modes.
func (tx *State[P]) DiscardSavepoints() {
	if index := slices.IndexFunc(tx.Commands, func(replayed Command) bool { return replayed.savepoint != nil }); index >= 0 {
		tx.Commands = tx.Commands[:index]
	}
}

// BeginChain makes an empty transaction the one that AND CHAIN begins after ended.
func (tx *State[P]) BeginChain(ended *State[P]) {
	tx.IsExplicit, tx.IsolationLevel, tx.IsReadOnly, tx.Opening = true, ended.IsolationLevel, ended.IsReadOnly, ended.Opening
	tx.IsDeferrable = ended.IsDeferrable
	if !tx.IsReadOnly && slices.ContainsFunc(ended.Commands, func(replayed Command) bool { return replayed.setsReadOnly }) {
		if len(tx.Opening) == 0 {
			tx.Opening = []string{"BEGIN"}
		}
		tx.IsReadOnly, tx.Opening = true, append(tx.Opening, "SET TRANSACTION READ ONLY")
	}
}

// CanModeFail reports whether PostgreSQL can refuse plan, a BEGIN, SET TRANSACTION or SET CONSTRAINTS, although no shard would receive it.
func (tx *State[P]) CanModeFail(plan *sqlroute.Plan) bool {
	if plan.CommandTag == sqlroute.SetConstraintsTag {
		return tx.Pinned == nil && plan.Name != ""
	}
	return tx.Pinned == nil && (tx.HasQueried || tx.hasSavepoint())
}

// SetModes runs a BEGIN, SET TRANSACTION or SET CONSTRAINTS.
func (tx *State[P]) SetModes(shards Shards[P], plan *sqlroute.Plan) error {
	if tx.Pinned != nil || tx.hasSavepoint() || plan.CommandTag == sqlroute.SetConstraintsTag {
		if plan.IsReadOnly && tx.Pinned != nil && !tx.hasWritableParent() {
			if err := tx.runCommand(shards, Command{SQL: createReadOnlySavepointSQL, key: createReadOnlySavepointSQL, setsReadOnly: true}); err != nil {
				return err
			}
		}
		return tx.runCommand(shards, Command{SQL: plan.SQL, key: plan.SQL, resolvesNames: true, setsReadOnly: plan.IsReadOnly})
	}
	if len(tx.Opening) == 0 && plan.Kind != sqlroute.KindBegin {
		tx.Opening = append(tx.Opening, "BEGIN")
	}
	tx.Opening = append(tx.Opening, plan.SQL)
	tx.IsolationLevel, tx.IsReadOnly = cmp.Or(plan.IsolationLevel, tx.IsolationLevel), plan.ApplyAccessMode(tx.IsReadOnly)
	tx.IsDeferrable = tx.IsDeferrable || plan.IsDeferrable
	return tx.checkReplayLimit()
}

// A transaction that becomes read-only after a write must still store the router's records at its commit.
// PostgreSQL restores the access mode only at the end of a subtransaction, so the change runs in one.
const (
	createReadOnlySavepointSQL  = "SAVEPOINT pgrekey_read_only"
	releaseReadOnlySavepointSQL = "RELEASE pgrekey_read_only"
	// A constraint violation leaves the events pending, because only the commit can tell whether a follower row caused it.
	runReadOnlyTriggersSQL = "DO 'BEGIN SET CONSTRAINTS ALL IMMEDIATE; EXCEPTION WHEN integrity_constraint_violation THEN NULL; END'"
)

func (tx *State[P]) hasWritableParent() bool {
	return slices.ContainsFunc(tx.Commands, func(replayed Command) bool { return replayed.SQL == createReadOnlySavepointSQL })
}

// RestoreAccessMode precedes the commit. It undoes a SET TRANSACTION READ ONLY that followed a write.
// If hasDeferredWrite, the deferred triggers first run in that mode.
func (tx *State[P]) RestoreAccessMode(shards Shards[P], hasDeferredWrite bool) error {
	if !tx.hasWritableParent() {
		return nil
	}
	// A commit ends the client's savepoints, and a mode that was set in one, before it runs the triggers.
	index := slices.IndexFunc(tx.Commands, func(replayed Command) bool { return replayed.setsReadOnly || replayed.savepoint != nil })
	commitsReadOnly := tx.Commands[index].setsReadOnly
	// The clone leaves the commands in a copy of the state, which BeginChain reads.
	tx.Commands = slices.DeleteFunc(slices.Clone(tx.Commands), func(replayed Command) bool { return replayed.setsReadOnly })
	if hasDeferredWrite && commitsReadOnly {
		if err := tx.RunOnPinned(shards, runReadOnlyTriggersSQL); err != nil {
			return err
		}
	}
	return tx.RunOnPinned(shards, releaseReadOnlySavepointSQL)
}

// FindPinned returns the participant on shard, or the zero value.
func (tx *State[P]) FindPinned(shard string) (found P) {
	for _, p := range tx.Pinned {
		if p.GetShard() == shard {
			return p
		}
	}
	return found
}

// PinParticipant follows the first statement that has succeeded on p in ModeJoin, which shardMap has routed.
func (tx *State[P]) PinParticipant(p P, shardMap *shardmap.Map) {
	tx.Pinned = append(tx.Pinned, p)
	if tx.KeepsSnapshot() && len(tx.Pinned) == 1 {
		tx.SnapshotMap = shardMap
	}
}

// UnpinParticipants releases the participants after the first keptCount.
func (tx *State[P]) UnpinParticipants(shards Shards[P], keptCount int) {
	for _, p := range tx.Pinned[keptCount:] {
		shards.ReleaseParticipant(p)
	}
	tx.Pinned = tx.Pinned[:keptCount]
	if keptCount == 0 {
		tx.Pinned, tx.SnapshotMap, tx.HasCommonSnapshot = nil, nil, false
	}
}

// MarkFailed follows an error in an explicit transaction. Its locks remain only if ROLLBACK TO can end the failure.
func (tx *State[P]) MarkFailed(shards Shards[P]) {
	tx.IsFailed = true
	if !tx.hasSavepoint() {
		tx.UnpinParticipants(shards, 0)
	}
}
