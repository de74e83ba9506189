package router

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
	"github.com/pgrekey/pgrekey/internal/sql/txn"
)

// A shard's timers measure one attempt on one connection. The router repeats attempts, and leaves a connection idle
// while its client works on another. So it enforces the session's timeouts itself, and disables the shards' idle timeouts.

const (
	idleInTransactionSetting = "idle_in_transaction_session_timeout"
	disableIdleTimeoutSQL    = "SET LOCAL " + idleInTransactionSetting + " = 0"
	// disableTransactionTimeoutSQL lasts for the session. The setting exists from PostgreSQL 17.
	disableTransactionTimeoutSQL = "SELECT pg_catalog.set_config('transaction_timeout', '0', false) " +
		"WHERE pg_catalog.current_setting('transaction_timeout', true) IS NOT NULL;"
	// timeoutMargin lets the shard's statement_timeout end a first attempt, which saves the connection that a cancellation opens.
	timeoutMargin = 50 * time.Millisecond

	codeTransactionTimeout = "25P04"
)

// These values are shared, and must not be modified.
var (
	errStatementTimeout         = pgwire.NewError(codeQueryCanceled, "canceling statement due to statement timeout")
	errTransactionTimeout       = newTimeoutError(codeTransactionTimeout, "transaction")
	errIdleInTransactionTimeout = newTimeoutError("25P03", "idle-in-transaction")
	errIdleSessionTimeout       = newTimeoutError("57P05", "idle-session")
)

func newTimeoutError(code, name string) *pgwire.Error {
	return convertError(pgwire.NewError(code, "terminating connection due to %s timeout", name), pgwire.SeverityFatal)
}

// parseTimeout parses the text of a setting whose unit is milliseconds.
func parseTimeout(text string) (time.Duration, error) {
	if digits, isDays := strings.CutSuffix(text, "d"); isDays {
		dayCount, err := strconv.Atoi(digits)
		return time.Duration(dayCount) * 24 * time.Hour, err
	}
	return time.ParseDuration(strings.TrimSuffix(text, "in")) // PostgreSQL writes minutes as "min".
}

// updateTimeoutDeadline returns transaction.timeoutDeadline. As in PostgreSQL, the timer starts with the
// transaction or when the setting becomes positive. Zero stops it, and another positive value does not change it.
func (s *session) updateTimeoutDeadline() time.Duration {
	tx := s.transaction
	if tx.clock.startTime == 0 {
		return 0
	}
	if !tx.hasAppliedInitialTimeout && tx.Initial.TransactionTimeout > 0 {
		tx.timeoutDeadline = tx.clock.startTime + tx.Initial.TransactionTimeout
	}
	tx.hasAppliedInitialTimeout = true
	if tx.Effective.TransactionTimeout == 0 {
		tx.timeoutDeadline = 0
	} else if tx.timeoutDeadline == 0 {
		tx.timeoutDeadline = s.router.readClock() + tx.Effective.TransactionTimeout
	}
	return tx.timeoutDeadline
}

// limitTimeout returns timeout and cause, or those of transaction_timeout if that expires first. Zero means no timeout.
func (s *session) limitTimeout(timeout time.Duration, cause *pgwire.Error) (time.Duration, *pgwire.Error) {
	if deadline := s.updateTimeoutDeadline(); deadline != 0 {
		if rest := max(1, deadline-s.router.readClock()); timeout == 0 || rest < timeout {
			return rest, errTransactionTimeout
		}
	}
	return timeout, cause
}

// runWithTimeout calls run, which executes plan, and cancels it after statement_timeout or transaction_timeout.
func (s *session) runWithTimeout(plan *sqlroute.Plan, run func() error) error {
	timeout, cause := s.limitTimeout(s.transaction.Effective.StatementTimeout, errStatementTimeout)
	canWait := plan.Kind.IsRouted() || plan.Copy != nil || plan.Kind == sqlroute.KindAdvisoryCall ||
		plan.Kind == sqlroute.KindDeclareCursor || plan.Kind == sqlroute.KindNotify
	if timeout == 0 || !canWait {
		return run()
	}
	if !cause.IsFatal() {
		timeout += timeoutMargin
	}
	isCanceled := make(chan struct{})
	timer := time.AfterFunc(timeout, func() {
		defer close(isCanceled)
		s.request.cancelWithCause(cause)
	})
	err := run()
	if timer.Stop() {
		return err
	}
	<-isCanceled
	if !errors.Is(context.Cause(s.request.ctx), cause) { // A CancelRequest came first.
		return err
	}
	s.request.forgetCancellation()
	if code := pgwire.GetCode(err); code == codeQueryCanceled || cause.IsFatal() && code == codeSerializationFailure {
		return cause
	}
	return err
}

// waitForRequest follows ReadyForQuery. It returns an error if the client exceeds one of the session's timeouts.
func (s *session) waitForRequest() error {
	timeout, cause := s.transaction.Effective.IdleSessionTimeout, errIdleSessionTimeout
	if s.transaction.IsExplicit {
		timeout, cause = s.limitTimeout(s.transaction.Effective.IdleInTransactionTimeout, errIdleInTransactionTimeout)
	}
	if timeout == 0 || s.dump.participant != nil { // The server of a dump has its transaction.
		return s.shards.listener.relayUntilRequest()
	}
	timer := time.AfterFunc(timeout, s.client.interruptRead)
	err := s.shards.listener.relayUntilRequest()
	if err == nil {
		_, _ = s.client.reader.PeekType() // The next read reports an error again.
	}
	if !timer.Stop() {
		return cause
	}
	return err
}

// readsIdleTimeout reports whether the statement of e can return the value of idleInTransactionSetting.
func readsIdleTimeout(e *execution) bool {
	names := e.portal.statement.plan.GetEffects().ReadSettings
	return e.getKind() == sqlroute.KindShow || slices.Contains(names, idleInTransactionSetting) || slices.Contains(names, sqlroute.AnySetting)
}

// queueIdleTimeout precedes the statement of e on p, and queueIdleTimeoutEnd follows it.
func (tx *transaction) queueIdleTimeout(e *execution, p *participant) {
	if timeout := tx.Effective.IdleInTransactionTimeout; timeout > 0 && p.mode == txn.ModeJoin && readsIdleTimeout(e) {
		p.queueSingleUseCommand(fmt.Sprintf("SET LOCAL %s = %d", idleInTransactionSetting, timeout.Milliseconds()))
	}
}

func (tx *transaction) queueIdleTimeoutEnd(e *execution, p *participant) {
	if tx.Effective.IdleInTransactionTimeout > 0 && (p.mode == txn.ModeCursor || p.mode == txn.ModeJoin && readsIdleTimeout(e)) {
		p.queueCommand(disableIdleTimeoutSQL)
	}
}
