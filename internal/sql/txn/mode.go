package txn

import (
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// Mode says which transaction a connection runs its statement in.
type Mode int

const (
	// ModeAutocommit is the implicit transaction of one batch.
	ModeAutocommit Mode = iota
	// ModeRead is a read-only transaction of one batch, on behalf of a READ COMMITTED transaction.
	ModeRead
	// ModeCursor is ModeRead, but stays open for a suspended portal.
	ModeCursor
	// ModeJoin is the client's transaction, which becomes pinned if the statement succeeds.
	ModeJoin
)

// Statement describes one attempt of a routed statement.
type Statement struct {
	Kind    sqlroute.Kind
	Targets []sqlroute.Target
	// IsLast is true if an implicit transaction may commit with the statement.
	IsLast      bool
	HasRowLimit bool
	// WasHeld is true if an earlier attempt failed.
	WasHeld bool
	// ReadsReferenceTable is true if a KindAnyShard statement reads rows that a snapshot must keep.
	ReadsReferenceTable bool
	// IsReferenceLock is true if the statement only repeats the locks of reference rows on another shard, so that its snapshot is irrelevant.
	IsReferenceLock bool
	// OpensCommonSnapshot is true for the step that follows ErrNeedsCommonSnapshot.
	OpensCommonSnapshot bool
}

// ErrNeedsCommonSnapshot asks the caller to pin every owner, and to repeat the statement.
var ErrNeedsCommonSnapshot = newError(codeNotSupported, "", "the statement needs one snapshot of all shards")

// SelectMode decides in which transaction st runs on the shards other than the pinned ones, and whether it locks its ranges.
func (tx *State[P]) SelectMode(st Statement) (mode Mode, takesLock bool, err error) {
	isSingleShard, isAlone := len(st.Targets) == 1, tx.IsSingleStatement(st.IsLast)
	takesLock = st.Kind.NeedsWriteAssertion()
	// A write's predicate locks would end on the shards where it changes nothing, which allows write skew.
	needsPredicateLocks := takesLock && tx.IsSerializable()
	needsSnapshot := (!isAlone || needsPredicateLocks) && tx.KeepsSnapshot() && !st.IsReferenceLock && (takesLock || st.Kind == sqlroute.KindRead)
	switch {
	case isAlone && (isSingleShard || !takesLock):
		return ModeAutocommit, takesLock, nil
	case st.OpensCommonSnapshot:
		return ModeJoin, false, nil
	case tx.HasCommonSnapshot:
		return tx.selectCommonSnapshotMode(st)
	case !takesLock && tx.CanOpenCommonSnapshot(st.IsLast) && (!isSingleShard || tx.IsDeferrable && (needsSnapshot || st.ReadsReferenceTable)):
		return ModeJoin, false, ErrNeedsCommonSnapshot
	case needsSnapshot && !isSingleShard:
		return ModeJoin, takesLock, newError(codeNotSupported, "Restrict the statement by its shard key, or use READ COMMITTED."+commonSnapshotHint,
			"a %s transaction must stay on one shard, but the statement addresses %d shards", strings.ToUpper(tx.IsolationLevel),
			len(st.Targets))
	case needsSnapshot && tx.Pinned != nil && tx.Pinned[0].GetShard() != st.Targets[0].Shard:
		return ModeJoin, takesLock, tx.NewSpanError(st.WasHeld, tx.Pinned[0].GetShard(), st.Targets[0].Shard)
	case takesLock || needsSnapshot:
		// The early lock makes a cut wait for the transaction. A later write with a stale snapshot would fail.
		return ModeJoin, takesLock || tx.Pinned == nil && !tx.IsReadOnly, nil
	case !isAlone && tx.KeepsSnapshot() && st.ReadsReferenceTable && tx.Pinned == nil:
		return ModeJoin, false, nil
	case st.HasRowLimit && isSingleShard:
		return ModeCursor, false, nil
	}
	return ModeRead, false, nil
}

const commonSnapshotHint = " A transaction that only reads can begin as REPEATABLE READ, READ ONLY, DEFERRABLE."

// selectCommonSnapshotMode is SelectMode after State.HasCommonSnapshot.
func (tx *State[P]) selectCommonSnapshotMode(st Statement) (mode Mode, takesLock bool, err error) {
	isUnpinned := func(target sqlroute.Target) bool {
		return !slices.ContainsFunc(tx.Pinned, func(p P) bool { return p.GetShard() == target.Shard })
	}
	switch {
	case st.Kind.NeedsWriteAssertion():
		return ModeJoin, false, newError(codeReadOnlyTransaction, "", "cannot write, lock rows or notify in a read-only transaction on several shards")
	case !slices.ContainsFunc(st.Targets, isUnpinned):
		return ModeJoin, false, nil
	case st.Kind == sqlroute.KindRead || st.ReadsReferenceTable:
		return ModeJoin, false, newError(codeSerializationFailure, "Retry the transaction.", "the statement needs a shard that the snapshot lacks")
	}
	return ModeRead, false, nil
}

// NewSpanError refuses a second shard in a transaction that keeps one snapshot. wasHeld is Statement.WasHeld.
func (tx *State[P]) NewSpanError(wasHeld bool, firstShard, secondShard string) error {
	if wasHeld {
		return newError(codeSerializationFailure, "The transaction had no effect. Retry it.",
			"a cutover moved rows while the transaction ran, so it would span shards %s and %s", firstShard, secondShard)
	}
	return newError(codeNotSupported, "Use READ COMMITTED, or one transaction for each shard key."+commonSnapshotHint,
		"the transaction would span shards %s and %s, which %s does not allow", firstShard, secondShard, strings.ToUpper(tx.IsolationLevel))
}
