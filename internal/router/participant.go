package router

import (
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/lookup"
	"github.com/pgrekey/pgrekey/internal/oidmap"
	"github.com/pgrekey/pgrekey/internal/pgwire"
	"github.com/pgrekey/pgrekey/internal/pool"
)

// participantMode says which transaction a connection runs its statement in.
type participantMode int

const (
	// modeAutocommit is the implicit transaction of one batch.
	modeAutocommit participantMode = iota
	// modeRead is a read-only transaction of one batch, on behalf of a READ COMMITTED transaction.
	modeRead
	// modeCursor is modeRead, but stays open for a suspended portal.
	modeCursor
	// modeJoin is the client's transaction, which becomes pinned if the statement succeeds.
	modeJoin
)

const (
	createSavepointSQL  = "SAVEPOINT pgrekey_retry"
	releaseSavepointSQL = "RELEASE pgrekey_retry"
	undoSavepointSQL    = "ROLLBACK TO pgrekey_retry"
	// disableTimeoutSQL precedes COMMIT. A timeout that expires as the commit begins would cancel its wait
	// for the standbys, and so expose it. A commit at Sync needs none: no timer runs for that message.
	disableTimeoutSQL = "SET LOCAL statement_timeout = 0"
)

// participant is a connection that a session holds.
type participant struct {
	session *session
	// connection is nil after release.
	connection *pool.Connection
	shard      string
	mode       participantMode
	oids       *oidmap.Map
	batch
	// hasRetrySavepoint is true until the next batch releases the savepoint, which saves a round trip.
	hasRetrySavepoint bool
	closedPortalNames []string
	// lockedRanges has the range locks that are certainly held. shardmap.NoRange stands for the whole shard.
	lockedRanges []int
	// isMigrating is true in the transaction of a migration, which a controller can terminate.
	isMigrating bool
	// movesRows is true if the transaction has moved a row to or from the shard.
	movesRows bool
	// changedTables has the tables in which the transaction may have updated or deleted rows during a move.
	changedTables []string
	// reportedEntries must be stored before the transaction commits.
	reportedEntries []lookup.Entry

	// The remaining fields are written under session.mutex.
	cancellation *cancellation
	isCancelable bool
	isCommitting bool
	// isAborted is true if the router rolled the transaction back for a cut.
	isAborted bool
	// requestedRanges has the range locks that may be held since lockTime. shardmap.NoRange stands for any range.
	requestedRanges []int
	lockTime        time.Time
}

// getParticipant returns the pinned participant if it is on shard, or else acquires one for st in mode.
func (s *session) getParticipant(shard string, st *statement, mode participantMode, mayHoldLocks bool) (*participant, error) {
	tx := &s.transaction
	if pinned := tx.findPinned(shard); pinned != nil {
		return pinned, nil
	}
	settings := tx.effective
	if mode == modeJoin {
		settings = s.environment
	}
	// A pinned session must be able to finish while others wait for its locks, so it may use the reserve.
	request := pool.Request{Shard: shard, SettingsSQL: settings.settingsSQL}
	if tx.pinned == nil {
		request.MayHoldLocks, request.Tenant = mayHoldLocks, st.tenant
	}
	connection, err := s.acquireConnection(request)
	if err != nil {
		return nil, err
	}
	p := &participant{session: s, connection: connection, shard: shard, mode: mode}
	if err := p.loadOIDMap(st.plan.UsesCatalog); err != nil {
		connection.Release()
		return nil, err
	}
	s.addParticipant(p)
	return p, nil
}

// acquireConnection completes request with the session's role and state. A switchover waits for
// the connections in use, so it must admit the requests that their session needs to release them.
func (s *session) acquireConnection(request pool.Request) (*pool.Connection, error) {
	request.User = s.user
	request.IsInTransaction = s.transaction.pinned != nil || s.lockHolder != nil && s.lockHolder.shard == request.Shard
	connection, err := s.router.pool.Acquire(s.requestCtx, request)
	if err != nil {
		return nil, classifyPoolError(err)
	}
	return connection, nil
}

// addParticipant makes p visible to a CancelRequest and to a blocked cut, until its release.
func (s *session) addParticipant(p *participant) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.participants = append(s.participants, p)
}

func (p *participant) isPinned() bool { return slices.Contains(p.session.transaction.pinned, p) }

func (p *participant) isSuspended() bool {
	return p.completion != nil && p.completion.GetType() == pgwire.TypePortalSuspended
}

// release returns the connection to the pool, which rolls back an open transaction. It is idempotent.
func (p *participant) release() {
	if p.connection == nil {
		return
	}
	p.finishBatch()
	s := p.session
	s.mutex.Lock()
	s.participants = slices.DeleteFunc(s.participants, func(other *participant) bool { return other == p })
	s.mutex.Unlock()
	p.connection.Release()
	p.connection = nil
}

func (p *participant) releaseUnlessPinned() {
	if !p.isPinned() {
		p.release()
	}
}
