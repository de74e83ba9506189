package router

import (
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
	"github.com/pgrekey/pgrekey/internal/sql/txn"
)

// confirmResult is getResult, but only accepts an answer from within the read lease.
func (p *participant) confirmResult() error {
	result := p.getResult()
	var err error
	switch ctx := p.shards.request.routerCtx; p.chooseConfirmation(result) {
	case confirmationLease:
		err = p.connection.ConfirmLease(ctx)
	case confirmationRowAge:
		err = p.connection.ConfirmByRowAge(ctx)
	case confirmationRequiredLease:
		err = p.connection.RequireLease(ctx)
	case confirmationHeartbeat:
		err = p.connection.ConfirmByHeartbeat(ctx)
	case confirmationPostmasterCheck:
		err = p.connection.ConfirmByPostmasterCheck(ctx)
	}
	if err != nil {
		return p.classifyUnconfirmed(result, err)
	}
	return result
}

// selectRowAgeShards returns the value of sqlroute.Request.RowAgeShards. A statement that is planned each time would gain nothing.
func (e *execution) selectRowAgeShards(r *router, tx *transaction) sqlroute.RowAgeShards {
	if !e.usesAttachedShards || e.portal.statement.isSingleUse || tx.canKeepSnapshot() || tx.migration != nil {
		return nil
	}
	return r.pool
}

// getResult classifies the outcome of the batch, and runs its followUp.
func (p *participant) getResult() error {
	if p.connection.IsCommitNotReplicated() {
		return newOutcomeUnknownError(postgres.ErrCommitNotReplicated)
	}
	if !p.hasFailed() {
		return nil
	}
	p.forgetRefusedSecret()
	action, err := p.classifyFailure(transactionFacts{
		isAutocommit: p.mode == txn.ModeAutocommit, hasPinnedShards: p.shards.transaction.Pinned != nil,
		isAborted: p.wasAborted(), isDeadlockVictim: p.isDeadlockVictim(), isCanceled: p.shards.request.ctx.Err() != nil,
	})
	switch action {
	case followUpRecordRowReturn:
		p.shards.router.rowReturnHistory.recordReturn()
	case followUpClearStatements:
		p.connection.ClearStatementCache()
		p.shards.onResultTypeChange()
	}
	return err
}
