package router

import (
	"errors"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
	"github.com/pgrekey/pgrekey/internal/sql/txn"
)

// A router that shuts down drains its sessions. The protocol has no message that asks a client
// to reconnect, and a client learns of a closed connection only when it uses it. So the router
// closes a session at the points where a client's pool finds out before the application does:
//
//   - after drainIdleDuration without a request, because pools check such a connection before they reuse it;
//   - at that check, an empty query;
//   - after a single read, with a transaction status that makes pools discard the connection on its return.
//     Never after a write, whose client could conclude from that status that it has not committed.
//
// A request that arrives after the close does not run, so it is safe to repeat.

const (
	// drainIdleDuration exceeds the idle time from which pgx (1 s) and HikariCP (0.5 s) check a connection.
	drainIdleDuration = 1500 * time.Millisecond
	// drainGraceDuration is the time in which a client that holds its connection across statements can finish with it.
	drainGraceDuration = 2 * time.Second
	// drainCommitTimeout is the time that commits in progress get after Options.DrainTimeout.
	drainCommitTimeout = 2 * time.Second
	drainScanInterval  = 20 * time.Millisecond
	// drainingParameter is reported as "on" to each session of a draining router.
	drainingParameter = "pgrekey.draining"
)

// The values of session.idleSince other than a time.
const (
	sessionBusy    = 0
	sessionDrained = -1
)

// errDrained ends a session. It is not a *pgwire.Error, which would end only the statement.
var errDrained = errors.New("terminating connection because the router is shutting down")

func newDrainedError() *pgwire.Error {
	return pgwire.NewError(codeAdminShutdown, "%v", errDrained).
		AddHint("Uncommitted work had no effect. Connect to another router and retry it.")
}

// readClock returns the monotonic time since the router's start, which is positive.
func (r *router) readClock() time.Duration { return time.Since(r.startTime) + 1 }

// drainSessions returns when no client is left, or drainCommitTimeout after DrainTimeout.
func (r *router) drainSessions() {
	startTime := r.readClock()
	r.drainStartTime.Store(int64(startTime))
	r.Logger.Info("draining", "client_count", r.clientCount.Load(), "timeout", r.DrainTimeout)
	for ; r.clientCount.Load() > 0; time.Sleep(drainScanInterval) {
		now := r.readClock()
		if now-startTime > r.DrainTimeout+drainCommitTimeout {
			r.Logger.Warn("closing sessions that did not drain", "client_count", r.clientCount.Load())
			return
		}
		for _, s := range r.listSessions() {
			if now-startTime > r.DrainTimeout {
				s.idleSince.Store(sessionDrained)
				s.cancelRequest(s.cancelKey[:])
				s.client.interruptRead()
			} else if since := s.idleSince.Load(); since > 0 && now-time.Duration(since) > drainIdleDuration &&
				s.idleSince.CompareAndSwap(since, sessionDrained) {
				s.client.interruptRead()
			}
		}
	}
}

// isDrainable reports whether the end of the session would undo no work and release no lock.
func (s *session) isDrainable() bool {
	return s.transaction.IsEmpty() && s.advisoryLocks.lockHolder == nil && len(s.cursors) == 0 && s.dump.participant == nil
}

// readClientMessage returns the next message, or errDrained. isBetweenRequests is true after ReadyForQuery.
func (s *session) readClientMessage(isBetweenRequests bool) (pgwire.Message, error) {
	var since int64
	if isBetweenRequests && s.isDrainable() {
		since = int64(s.router.readClock())
		s.idleSince.CompareAndSwap(sessionBusy, since)
	}
	s.client.waitForCopyReader()
	if isBetweenRequests {
		if err := s.waitForRequest(); err != nil {
			return nil, err
		}
	}
	message, err := s.client.reader.ReadMessage()
	reportsCommit := err == nil && message.GetType() == pgwire.TypeSync && s.request.mayHaveCommitted
	if !s.idleSince.CompareAndSwap(since, sessionBusy) && !reportsCommit {
		return nil, errDrained
	}
	return message, err
}

// convertFatalError is convertError for the error that ends the session. Clients repeat a request after 57P01.
func (r *requestControl) convertFatalError(err error) *pgwire.Error {
	if pgwire.GetCode(err) == codeAdminShutdown && r.mayHaveCommitted {
		err = newOutcomeUnknownError(err)
	}
	return convertError(err, pgwire.SeverityFatal)
}

// answerEmptyQuery fails the check with which a pool validates a connection, if the router is draining.
func (s *session) answerEmptyQuery() error {
	if s.router.drainStartTime.Load() != 0 && s.isDrainable() {
		return errDrained
	}
	s.client.sendEmpty(pgwire.TypeEmptyQueryResponse)
	return nil
}

// isSingleRead reports whether the request that is ending was one read outside a transaction.
func (e *execution) isSingleRead() bool {
	return e.portal != nil && e.portal.statement != nil && e.getKind() == sqlroute.KindRead && e.isLast && e.mode == txn.ModeAutocommit
}

// sendReadyWhileDraining is sendReady for a draining router.
func (s *session) sendReadyWhileDraining(wasSingleRead bool) error {
	if !s.knowsOfDrain {
		s.knowsOfDrain = true
		s.client.sendMessage(&pgproto3.ParameterStatus{Name: drainingParameter, Value: "on"})
	}
	if !wasSingleRead || !s.isDrainable() || s.router.readClock()-time.Duration(s.router.drainStartTime.Load()) < drainGraceDuration {
		return s.sendReady()
	}
	s.client.output = pgwire.AppendMessage(s.client.output, pgwire.TypeReadyForQuery, pool.StatusFailed)
	// A driver may report an error that arrives with the result. So the next message, or the idle time, ends the session.
	if err := s.client.flushOutput(); err != nil {
		return err
	}
	_, _ = s.readClientMessage(true) // Any result ends the session.
	return errDrained
}
