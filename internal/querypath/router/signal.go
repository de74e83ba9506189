package router

import (
	"errors"

	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// A signal is an error that one PostgreSQL server would not raise: a refusal of the fence, or the router's cancellation.
// WHEN OTHERS catches none, but a handler that names it does, and so drops the writes of its block. The router
// knows its own cancellations, and a notice precedes each refusal. So a batch that succeeds after a signal still fails.

// failTransactionSQL leaves the transaction as the signal would have.
const failTransactionSQL = "SELECT pgrekey.raise_refusal('25000', 'an exception handler has caught an error of pgrekey')"

var errCaughtSignal = errors.New("it has committed, but an exception handler has caught an error of pgrekey, and its block was undone")

// canCatchSignal reports whether the commit must follow the reply to the statement of plan.
func canCatchSignal(plan *sqlroute.Plan) bool {
	effects := plan.GetEffects()
	return plan.Kind.NeedsWriteAssertion() && (effects.CanCatchSignal || effects.HasUnknownCode)
}

// storeSignal reports whether message announces a refusal.
func (b *batch) storeSignal(message pgwire.Message) bool {
	if pgwire.FindNoticeField(message, pgwire.FieldCode) != fence.CodeSignal {
		return false
	}
	if b.signal == nil {
		b.signal = decodeServerError(message)
		b.signal.SetSeverity(pgwire.SeverityError)
	}
	return true
}

// finishReply follows ReadyForQuery.
func (p *participant) finishReply() {
	wasCanceled := p.finishBatch()
	p.closeIfOriginIsHeld()
	isOpen := p.connection.GetStatus() == pool.StatusInTransaction
	if p.signal == nil && wasCanceled && p.canCatchSignal && isOpen {
		p.signal = convertError(errCanceled, pgwire.SeverityError)
	}
	switch {
	case p.signal == nil || p.hasFailed():
	case !isOpen: // The router did not know the handler.
		p.serverError = newOutcomeUnknownError(errCaughtSignal)
	default:
		p.serverError = p.signal
		_, _ = p.connection.Query(failTransactionSQL) // Any error ends the transaction.
	}
}
