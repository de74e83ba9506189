package router

import (
	"errors"
	"fmt"

	"github.com/pgrekey/pgrekey/internal/pgwire"
	"github.com/pgrekey/pgrekey/internal/pool"
	"github.com/pgrekey/pgrekey/internal/shardmap"
	"github.com/pgrekey/pgrekey/internal/sqlroute"
)

// All advisory locks are on the first shard of the current layout. A session keeps one connection
// to it for as long as it holds any. That connection is not part of the client's transaction, so
// a transaction-level lock is released only after the commit has reached every shard.

const (
	// A waiting statement has a snapshot, for which a CREATE INDEX CONCURRENTLY of the lock's holder
	// would wait forever. So the wait is interrupted and repeated, after the server's check for a deadlock.
	advisoryWaitSQL = "SELECT pg_catalog.set_config('lock_timeout', '1500', true)"
	// advisoryStateSQL returns whether the connection holds a lock, and whether that has one of pgrekey's classes.
	advisoryStateSQL = `SELECT pg_catalog.count(*) > 0, coalesce(pg_catalog.bool_or(objsubid = 2 AND classid BETWEEN 1380339267 AND 1380339299), false)
		FROM pg_catalog.pg_locks WHERE locktype = 'advisory' AND pid = pg_catalog.pg_backend_pid()`
)

// errAdvisoryLocksLost is not a *pgwire.Error, so it ends the session, as the loss of a server would.
var errAdvisoryLocksLost = errors.New("the session lost its advisory locks, because their shard failed over or was retired")

func getLockShard(shardMap *shardmap.Map) string { return shardMap.Current.Shards[0] }

// executeAdvisoryCall runs a statement with Plan.AdvisoryScope.
func (s *session) executeAdvisoryCall(e *execution) error {
	if s.lockHolder == nil {
		err := s.retry(func(shardMap *shardmap.Map) error {
			connection, err := s.acquireConnection(pool.Request{Shard: getLockShard(shardMap), SettingsSQL: s.transaction.effective.settingsSQL, MayHoldLocks: true})
			if err != nil {
				return err
			}
			s.lockHolder = &participant{session: s, connection: connection, shard: getLockShard(shardMap)}
			s.addParticipant(s.lockHolder)
			return nil
		})
		if err != nil {
			return err
		}
	}
	outputStart := len(s.output)
	err := s.attemptAdvisoryCall(e)
	for ; pgwire.GetCode(err) == codeLockNotAvailable && !s.transaction.effective.hasLockTimeout; err = s.attemptAdvisoryCall(e) {
		s.output = s.output[:outputStart]
	}
	if stateErr := s.releaseUnusedLockHolder(); stateErr != nil {
		s.output = s.output[:outputStart]
		return stateErr
	}
	return refuseRetry(err)
}

func (s *session) attemptAdvisoryCall(e *execution) error {
	p, st := s.lockHolder, e.portal.statement
	if p.oids == nil {
		if err := p.loadOIDMap(false); err != nil {
			return err
		}
	}
	if err := p.beginCancelableBatch(); err != nil {
		return err
	}
	isOpen := p.connection.GetStatus() != pool.StatusIdle
	if !isOpen && st.plan.AdvisoryScope == sqlroute.ScopeTransaction {
		isOpen = true
		p.queueCommand("BEGIN ISOLATION LEVEL READ COMMITTED")
	}
	if isOpen {
		p.queueCommand(createSavepointSQL)
	}
	if !s.transaction.effective.hasLockTimeout {
		p.queueCommand(advisoryWaitSQL)
	}
	p.connection.QueueBind("", pool.Statement{SQL: st.plan.SQL, ParameterTypes: st.getClientParameterTypes(), IsSingleUse: true}, &e.portal.arguments)
	if e.needsDescription {
		p.connection.QueueDescribe(pgwire.ObjectPortal, "")
	}
	p.connection.QueueExecute("", 0)
	p.markStatement()
	p.sendBatch()
	e.participants, e.outputStart = append(e.participantArray[:0], p), len(s.output)
	err := s.relayReply(e, p)
	if p.connection.GetStatus() == pool.StatusFailed {
		_ = p.runCommands(undoSavepointSQL) // releaseUnusedLockHolder reports a failure.
	}
	return err
}

// releaseUnusedLockHolder returns the connection of the advisory locks to the pool if it holds none.
func (s *session) releaseUnusedLockHolder() error {
	values, err := s.lockHolder.connection.Query(advisoryStateSQL)
	switch {
	case err != nil:
		return s.endSessionWithoutLocks(fmt.Errorf("%w: %s", errAdvisoryLocksLost, err.Error()))
	case values[1] == "t":
		return s.endSessionWithoutLocks(errors.New("advisory lock classes 1380339267 to 1380339299 are reserved for pgrekey"))
	case values[0] == "f":
		s.lockHolder.release()
		s.lockHolder = nil
	}
	return nil
}

// checkAdvisoryLocks precedes each statement of a session that holds a lock.
func (s *session) checkAdvisoryLocks() error {
	if p := s.lockHolder; !p.connection.IsAlive() || p.shard != getLockShard(s.router.View.GetState().Map) {
		return s.endSessionWithoutLocks(errAdvisoryLocksLost)
	}
	return nil
}

// endSessionWithoutLocks sends cause to the client, and returns it.
func (s *session) endSessionWithoutLocks(cause error) error {
	s.dropAdvisoryLocks()
	s.send(convertError(pgwire.NewError(codeAdminShutdown, "%v", cause), pgwire.SeverityFatal))
	return errors.Join(cause, s.flush())
}

// endAdvisoryTransaction releases the transaction-level locks. checkAdvisoryLocks reports a failure.
func (s *session) endAdvisoryTransaction() {
	if p := s.lockHolder; p != nil && p.connection.GetStatus() != pool.StatusIdle {
		if values, err := p.connection.Query("COMMIT; " + advisoryStateSQL); err == nil && values[0] == "f" {
			p.release()
			s.lockHolder = nil
		}
	}
}

// dropAdvisoryLocks releases every lock by closing its connection.
func (s *session) dropAdvisoryLocks() {
	if p := s.lockHolder; p != nil {
		p.connection.Interrupt()
		p.release()
		s.lockHolder = nil
	}
}
