package router

import (
	"errors"
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/sql/txn"
)

// Stored code gets one transaction ID on all shards. If the first statement that reads it has rows on one shard,
// it is the real ID of that shard, and statements there run as they are. Otherwise one shard issues it before the statement runs.
// See journal/decisions/transaction-id.md.

const (
	readIDSQL = "SELECT pg_catalog.pg_current_xact_id()"
	setIDSQL  = "SELECT pg_catalog.set_config('" + fencesql.TransactionIDSetting + "', $1, true)"
)

var errNeedsSharedID = errors.New("the statement has read the transaction ID on several shards")

// transactionID is undecided while owner is nil and isShared is false.
type transactionID struct {
	// owner is the participant whose own ID is the transaction's, or nil. It stays pinned.
	owner *participant
	// isShared is true if there is no owner, and every shard gets value.
	isShared bool
	// value is the text of the ID. It is empty until a shard other than the owner needs it.
	value string
}

// idSource says which ID the code of one attempt reads.
type idSource int

const (
	// idUnused also stands for a statement on the owner.
	idUnused idSource = iota
	idShared
	// idOfShard is each shard's own. confirmSource accepts it if only one shard had rows.
	idOfShard
)

func newShardIDError(shardRead string) error {
	return pgwire.NewError(codeNotSupported, "%s, and would get the ID of one shard instead of that of the transaction", shardRead).
		AddHint("Read the ID in a default or a function, outside of dynamic SQL and without snapshots or xmin, or keep its uses on one shard.")
}

// forgetUndoneOwner removes an owner whose attempt was undone. A value that was read from it stays the transaction's.
func (t *transactionID) forgetUndoneOwner() {
	if t.owner != nil && !t.owner.isPinned() {
		t.owner, t.isShared = nil, t.value != ""
	}
}

// selectSource sets e.idSource. It follows selectMode, and can change e.mode.
func (t *transactionID) selectSource(shards *shardConnector, e *execution) error {
	reads, targets := &e.getTimeEffects().TransactionID, e.route.Targets
	if e.idSource = idUnused; !reads.IsRead {
		return nil
	}
	t.forgetUndoneOwner()
	shardRead, isDecided := reads.ExplainShardRead(), t.owner != nil || t.isShared
	switch isSingleShard := len(targets) == 1; {
	case isSingleShard && (!isDecided && e.mode == txn.ModeAutocommit || t.owner != nil && t.owner.shard == targets[0].Shard):
	case isSingleShard && !isDecided:
		e.idSource, e.mode = idOfShard, txn.ModeJoin
	case isSingleShard && shardRead != "":
		return newShardIDError(shardRead)
	case shardRead != "", !isDecided && e.mode == txn.ModeJoin && e.route.RowTargets == nil && e.copy == nil:
		e.idSource = idOfShard
	case len(targets) > 0:
		e.idSource = idShared
		return t.readValue(shards, targets[0].Shard)
	}
	return nil
}

// readValue sets t.value. Without an owner or a pinned participant, fallbackShard issues the ID in a transaction of its own.
func (t *transactionID) readValue(shards *shardConnector, fallbackShard string) (err error) {
	t.forgetUndoneOwner()
	switch pinned := shards.transaction.Pinned; {
	case t.value != "":
	case t.owner != nil:
		t.value, err = t.owner.queryPinnedValue(readIDSQL)
	case len(pinned) > 0:
		t.value, err = pinned[0].queryPinnedValue(readIDSQL)
	default:
		t.value, err = issueTransactionID(shards, fallbackShard)
	}
	t.isShared = t.isShared || t.owner == nil && err == nil
	return err
}

func issueTransactionID(shards *shardConnector, shard string) (string, error) {
	p, err := shards.acquireOutsideTransaction(shard)
	if err != nil {
		return "", err
	}
	defer p.connection.Release()
	values, err := p.connection.Query(readIDSQL)
	if err != nil {
		return "", &transientError{cause: err}
	}
	return values[0], nil
}

// queueID precedes the statement of e on p.
func (t *transactionID) queueID(e *execution, p *participant) {
	if e.idSource == idShared {
		p.queueTextStep(setIDSQL, t.value)
	}
}

// confirmSource follows a successful attempt. It repeats or refuses one whose rows have several IDs, and else adopts the ID that they have.
func (t *transactionID) confirmSource(e *execution) error {
	if e.idSource != idOfShard {
		return nil
	}
	sources := slices.DeleteFunc(slices.Clone(e.participants), func(p *participant) bool { return len(e.participants) > 1 && !p.hasEffect() })
	switch shardRead := e.getTimeEffects().TransactionID.ExplainShardRead(); {
	case len(sources) == 0, len(sources) == 1 && sources[0] == t.owner:
	case len(sources) == 1 && t.owner == nil && !t.isShared:
		t.owner = sources[0]
	case shardRead != "":
		return newShardIDError(shardRead)
	default:
		t.isShared = true
		return &transientError{cause: errNeedsSharedID}
	}
	return nil
}
