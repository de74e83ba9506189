package router

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// All advisory locks are on the first shard of the current layout. A session keeps one connection
// to it for as long as it holds any. That connection is not part of the client's transaction, so
// a transaction-level lock is released only after the commit has reached every shard.

const (
	// A waiting statement has a snapshot, for which a CREATE INDEX CONCURRENTLY of the lock's holder
	// would wait forever. So the wait is interrupted and repeated, after the server's check for a deadlock.
	advisoryWaitTimeout = 1500 * time.Millisecond
	advisoryWaitSQL     = "SELECT pg_catalog.set_config('lock_timeout', $1, true)"
	// advisorySettingsSQL keeps the server from ending the connection of the locks while the client works on another; see timeout.go.
	advisorySettingsSQL = "SET statement_timeout = 0; SET idle_session_timeout = 0; SET " + idleInTransactionSetting + " = 0;" +
		disableTransactionTimeoutSQL
	// advisoryStateSQL returns whether the connection holds a lock, whether that has one of pgrekey's classes, and mirrorKeysSQL.
	// advisoryGrantSQL also returns closedLayoutSQL.
	advisoryStateSQL = `SELECT pg_catalog.count(*) > 0,
		coalesce(pg_catalog.bool_or(objsubid = 2 AND classid BETWEEN 1380339267 AND 1380339299), false), ` + mirrorKeysSQL + `
		FROM pg_catalog.pg_locks WHERE locktype = 'advisory' AND pid = pg_catalog.pg_backend_pid()`
	advisoryGrantSQL = "SELECT *, " + closedLayoutSQL + " FROM (" + advisoryStateSQL + ") AS state"
)

// errAdvisoryLocksLost is not a *pgwire.Error, so it ends the session, as the loss of a server would.
var errAdvisoryLocksLost = errors.New("the session lost its advisory locks, because their shard failed over or was retired")

func getLockShard(shardMap *shardmap.Map) string { return shardMap.Current.Shards[0] }

// advisoryLocks has the advisory locks of one session.
type advisoryLocks struct {
	view        *shardmap.View
	client      *clientConn
	request     *requestControl
	transaction *transaction
	shards      *shardConnector
	relay       *replyRelay

	// lockHolder is nil unless the session holds an advisory lock.
	lockHolder *participant
	// savepointIDs has a savepoint of lockHolder for each of the client's open savepoints that precede the last call.
	savepointIDs []savepointID
	// proofTime precedes the last reply on lockHolder; see advisoryproof.go.
	proofTime time.Time
	// holderSettingsSQL has the settings with which lockHolder was acquired, or is nil once it has had others, which a rollback can undo.
	holderSettingsSQL *string
}

// executeAdvisoryCall runs a statement with Plan.AdvisoryScope.
func (a *advisoryLocks) executeAdvisoryCall(e *execution) error {
	for {
		if err := a.callOnLockShard(e); !errors.Is(err, errLockShardChanged) {
			return err
		}
	}
}

// callOnLockShard returns errLockShardChanged if the session held no lock, and the call must be repeated under a newer map.
func (a *advisoryLocks) callOnLockShard(e *execution) error {
	hadLocks := a.lockHolder != nil
	if !hadLocks {
		err := a.shards.runWithRetry(func(shardMap *shardmap.Map) error {
			connection, err := a.shards.acquireConnection(pool.Request{
				Shard: getLockShard(shardMap), SettingsSQL: a.transaction.Effective.SettingsSQL + advisorySettingsSQL, IsDedicated: true,
			})
			if err != nil {
				return err
			}
			a.lockHolder = &participant{shards: a.shards, connection: connection, shard: getLockShard(shardMap)}
			a.holderSettingsSQL = new(a.transaction.Effective.SettingsSQL)
			a.request.addParticipant(a.lockHolder)
			a.shards.advisoryLockShard = a.lockHolder.shard
			return nil
		})
		if err != nil {
			return err
		}
	}
	outputStart := len(a.client.output)
	e.isBuffered = true
	err := a.attemptAdvisoryCall(e)
	for ; pgwire.GetCode(err) == codeLockNotAvailable && !a.transaction.Effective.HasLockTimeout; err = a.attemptAdvisoryCall(e) {
		a.client.output = a.client.output[:outputStart]
		if a.lockHolder.shard != getLockShard(a.view.GetState().Map) {
			return a.abandonLockShard(a.view.GetState().Map, hadLocks, errLockShardRetired)
		}
	}
	reply := slices.Clone(a.client.output[outputStart:]) // It must not precede an error that ends the session.
	a.client.output = a.client.output[:outputStart]
	if stateErr := a.releaseUnusedLockHolder(hadLocks); stateErr != nil {
		return stateErr
	}
	a.client.output = append(a.client.output, reply...)
	return refuseRetry(err)
}

// applySessionSettings gives lockHolder the session's present settings, from which a call can compute its key.
func (a *advisoryLocks) applySessionSettings() error {
	p, settingsSQL := a.lockHolder, a.transaction.Effective.SettingsSQL
	if a.holderSettingsSQL != nil && *a.holderSettingsSQL == settingsSQL {
		return nil
	}
	a.holderSettingsSQL = nil
	isOpen, id := p.connection.GetStatus() != pool.StatusIdle, p.allocateSavepointID()
	if isOpen { // A failure must keep the transaction-level locks.
		if err := p.runCommands(id.formatCommand(createSavepointCommand)); err != nil {
			return err
		}
	}
	err := classifyPoolError(p.connection.ReplaceSettings(settingsSQL + advisorySettingsSQL))
	if p.connection.GetStatus() == pool.StatusFailed {
		p.rollBackAndRelease(id) // releaseUnusedLockHolder reports a failure.
	} else if isOpen && err == nil {
		err = p.runCommands(id.formatCommand(releaseSavepointCommand))
	}
	return err
}

func (a *advisoryLocks) attemptAdvisoryCall(e *execution) error {
	p, st := a.lockHolder, e.portal.statement
	if err := a.applySessionSettings(); err != nil {
		return err
	}
	if p.oids == nil {
		if err := p.loadOIDMap(false); err != nil {
			return err
		}
	}
	if err := p.beginCancelableBatch(); err != nil {
		return err
	}
	p.watchOtherConnections(e, a.request.startTime)
	isOpen := p.connection.GetStatus() != pool.StatusIdle
	if !isOpen && st.plan.AdvisoryScope == sqlroute.ScopeTransaction {
		isOpen, a.savepointIDs = true, nil
		p.queueCommand("BEGIN ISOLATION LEVEL READ COMMITTED")
	}
	var callSavepointID savepointID
	if isOpen {
		for len(a.savepointIDs) < a.transaction.CountSavepoints() {
			a.savepointIDs = append(a.savepointIDs, p.queueNewSavepoint())
		}
		callSavepointID = p.queueNewSavepoint()
	}
	p.queueTextStep(advisoryWaitSQL, strconv.FormatInt(cmp.Or(a.transaction.Effective.LockTimeout, advisoryWaitTimeout).Milliseconds(), 10))
	p.connection.QueueBind("", pool.Statement{SQL: st.plan.SQL, ParameterTypes: st.getClientParameterTypes(), IsSingleUse: true},
		&e.portal.arguments)
	if e.needsDescription {
		p.connection.QueueDescribe(pgwire.ObjectPortal, "")
	}
	p.connection.QueueExecute("", 0)
	p.markStatement()
	p.sendBatch()
	e.participants, e.outputStart = append(e.participantArray[:0], p), len(a.client.output)
	err := a.relay.relayReply(e, p)
	if p.connection.GetStatus() == pool.StatusFailed {
		p.rollBackAndRelease(callSavepointID) // releaseUnusedLockHolder reports a failure.
	}
	return err
}

// releaseUnusedLockHolder returns the connection of the advisory locks to the pool if it holds none after a call.
func (a *advisoryLocks) releaseUnusedLockHolder(hadLocks bool) error {
	sql := advisoryGrantSQL
	if a.lockHolder.connection.GetStatus() != pool.StatusIdle { // The transaction can be long, and must not keep the fence's table locked.
		id := a.lockHolder.allocateSavepointID()
		sql = id.formatCommand(createSavepointCommand) + ";" + sql + ";" + id.formatCommand(undoSavepointCommand) + ";" +
			id.formatCommand(releaseSavepointCommand)
	}
	a.proofTime = time.Now()
	values, err := a.lockHolder.connection.Query(sql)
	switch {
	case err != nil:
		return a.endSessionWithoutLocks(fmt.Errorf("%w: %s", errAdvisoryLocksLost, err.Error()))
	case values[1] == "t":
		return a.endSessionWithoutLocks(errors.New("advisory lock classes 1380339267 to 1380339299 are reserved for pgrekey"))
	case values[0] == "f":
		a.releaseHolder()
	default:
		shardMap := a.view.GetState().Map
		if err := a.confirmLockShard(shardMap, values[3]); err != nil {
			return a.abandonLockShard(shardMap, hadLocks, err)
		}
	}
	a.recordHeldLocks(values[2])
	return nil
}

// endSessionWithoutLocks sends cause to the client, and returns it.
func (a *advisoryLocks) endSessionWithoutLocks(cause error) error {
	a.dropAdvisoryLocks()
	a.client.sendMessage(a.request.convertFatalError(pgwire.NewError(codeAdminShutdown, "%v", cause)))
	return errors.Join(cause, a.client.flushOutput())
}

// endAdvisoryTransaction releases the transaction-level locks. checkAdvisoryLocks reports a failure.
func (a *advisoryLocks) endAdvisoryTransaction() {
	if p := a.lockHolder; p != nil && p.connection.GetStatus() != pool.StatusIdle {
		a.releaseLocks("COMMIT")
	}
}

// releaseSavepoints follows the client's RELEASE.
func (a *advisoryLocks) releaseSavepoints() {
	a.savepointIDs = a.savepointIDs[:min(len(a.savepointIDs), a.transaction.CountSavepoints())]
}

// rollBackLocks follows a ROLLBACK TO or an error, and releases the transaction-level locks since the client's last open savepoint.
func (a *advisoryLocks) rollBackLocks() {
	if a.lockHolder == nil || a.lockHolder.connection.GetStatus() == pool.StatusIdle {
		return
	}
	if depth := a.transaction.CountSavepoints(); depth == 0 {
		a.endAdvisoryTransaction()
	} else if depth <= len(a.savepointIDs) {
		a.savepointIDs = a.savepointIDs[:depth]
		a.releaseLocks(a.savepointIDs[depth-1].formatCommand(undoSavepointCommand))
	}
}

// releaseLocks runs sql, and returns the connection to the pool if no lock remains.
func (a *advisoryLocks) releaseLocks(sql string) {
	values, err := a.lockHolder.connection.Query(sql + "; " + advisoryStateSQL)
	if err != nil {
		return
	}
	if a.recordHeldLocks(values[2]); values[0] == "f" {
		a.releaseHolder()
	}
}

// unlockAllLocks is dropAdvisoryLocks outside a transaction, but returns only after the shard has released the locks.
func (a *advisoryLocks) unlockAllLocks() {
	if a.lockHolder != nil {
		a.releaseLocks("SELECT pg_catalog.pg_advisory_unlock_all()")
	}
	a.dropAdvisoryLocks()
}

// dropAdvisoryLocks releases every lock by closing its connection.
func (a *advisoryLocks) dropAdvisoryLocks() {
	if p := a.lockHolder; p != nil {
		p.connection.Interrupt()
		a.releaseHolder()
	}
}

func (a *advisoryLocks) releaseHolder() {
	a.lockHolder.releaseConnection()
	a.lockHolder, a.shards.advisoryLockShard, a.shards.mirrorKeys = nil, "", nil
}
