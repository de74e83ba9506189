package router

import (
	"slices"

	"github.com/pgrekey/pgrekey/internal/base/memory"
	"github.com/pgrekey/pgrekey/internal/model/lookupindex"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
	"github.com/pgrekey/pgrekey/internal/sql/txn"
)

const (
	// beginInternalWriteSQL overrides the default modes of the connection, which are those of the client.
	beginInternalWriteSQL = "BEGIN ISOLATION LEVEL READ COMMITTED READ WRITE"
	// disableTimeoutSQL precedes COMMIT. A timeout that expires as the commit begins would cancel its wait
	// for the standbys, and so expose it. A commit at Sync needs none: no timer runs for that message.
	disableTimeoutSQL = "SET LOCAL statement_timeout = 0"
)

// participant is a connection that a session holds.
type participant struct {
	shards *shardConnector
	// connection is nil after release.
	connection *pool.Connection
	shard      string
	mode       txn.Mode
	oids       *oidTranslator
	batch
	// replyMemory covers the largest message of the batch.
	replyMemory memory.Reservation
	// hasRetrySavepoint is true until the next batch releases retrySavepointID, which saves a round trip.
	hasRetrySavepoint                 bool
	retrySavepointID, lastSavepointID savepointID
	// hasAbandonedWrite is true from a failed attempt whose write was not undone until the client's ROLLBACK TO.
	hasAbandonedWrite bool
	closedPortalNames []string
	// lockedRanges has the range locks that are certainly held. shardmap.NoRange stands for the whole shard.
	lockedRanges []int
	// isMigrating is true in the transaction of a migration, which a controller can terminate.
	isMigrating bool
	// movesRows is true if the transaction has moved a row from the shard.
	movesRows bool
	// hasRunHandler is true once a statement could run an exception handler that catches a lock timeout.
	hasRunHandler bool
	// hasDeferredHandler is true if the commit can run one.
	hasDeferredHandler bool
	// canCatchSignal is true once a statement could run a handler of signal.go, and hasDeferredSignalHandler if the commit can.
	canCatchSignal, hasDeferredSignalHandler bool
	// hasDeferredMarker is true once a statement was preceded by fence.QueueDeferredMarker.
	hasDeferredMarker bool
	// needsDeferredWriteCheck is true if a commit on one shard first runs the deferred triggers, to check for returned rows.
	// With needsPlainCommit, which is true once a statement had sqlroute.Plan.NeedsPlainCommit, the commit itself checks instead.
	needsDeferredWriteCheck, needsPlainCommit bool
	deferredModes                             sqlroute.DeferredModes
	// hasDeferredCommitSetting is true if the commit can run a trigger that changes synchronous_commit.
	hasDeferredCommitSetting bool
	deferredAssertions       deferredAssertions
	serializableReads        serializableReads
	relocationRole
	notifierRole
	timeReport
	// savepointCount is the number of retry savepoints so far.
	savepointCount int
	// holdsCommits is true if the connection may have the session locks of a commitHold.
	holdsCommits bool
	// deferredConflicts has the texts of fence.CodeDeferredConflict that the transaction has received.
	deferredConflicts []string
	// reportedEntries must be stored before the transaction commits.
	reportedEntries []lookupindex.Entry

	interruptState
}

func (p *participant) isPinned() bool { return slices.Contains(p.shards.transaction.Pinned, p) }

// releaseConnection returns the connection to the pool, which rolls back an open transaction. It is idempotent.
func (p *participant) releaseConnection() {
	if p.connection == nil {
		return
	}
	p.finishBatch()
	p.shards.request.mutex.Lock()
	p.shards.request.participants = slices.DeleteFunc(p.shards.request.participants, func(other *participant) bool { return other == p })
	p.shards.request.mutex.Unlock()
	if p.holdsCommits { // The reset releases the hold's locks. Closing would cost a new backend for each retry of a held request.
		p.connection.RequireReset()
	}
	if p.connection.ForgetUndefinedSettings(p.shards.customSettings.isDefined); p.isMigrating { // DDL can run any code.
		p.connection.RequireReset()
	}
	if p.releaseClaim != nil {
		p.releaseClaim()
	}
	p.connection.Release()
	p.connection = nil
}

func (p *participant) releaseUnlessPinned() {
	if !p.isPinned() {
		p.releaseConnection()
	}
}

// GetShard implements txn.Participant.
func (p *participant) GetShard() string { return p.shard }
