package router

import (
	"time"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
	"github.com/pgrekey/pgrekey/internal/sql/txn"
)

// transactionControl begins and ends the transactions of a session.
type transactionControl struct {
	router        *router
	client        *clientConn
	request       *requestControl
	transaction   *transaction
	portals       *portalSet
	cursors       cursorSet
	shards        *shardConnector
	migrator      *migrator
	observer      *trafficObserver
	advisoryLocks *advisoryLocks
	coordinator   *commitCoordinator
}

// resetTransaction discards the transaction and starts an empty, implicit one.
func (tc *transactionControl) resetTransaction() {
	tc.observer.finishObservation()
	tc.portals.closePortals()
	tc.cursors.closeFromDepth(0)
	tx := tc.transaction
	tx.UnpinParticipants(pinnedShards{}, 0)
	tc.migrator.closeMigration()
	tc.advisoryLocks.endAdvisoryTransaction()
	tc.shards.listener.endTransaction()
	*tx = transaction{State: txn.NewState[*participant](tx.Initial)}
}

// failTransaction follows every error that the client receives.
func (tc *transactionControl) failTransaction() {
	tx := tc.transaction
	if !tx.IsExplicit {
		tc.rollBackTransaction()
		return
	}
	tx.MarkFailed(pinnedShards{})
	tc.advisoryLocks.rollBackLocks()
}

func (tc *transactionControl) commitTransaction() error {
	if err := tc.transaction.RestoreAccessMode(pinnedShards{}, tc.transaction.hasDeferredWrite()); err != nil {
		tc.rollBackTransaction()
		return err
	}
	if tc.transaction.migration != nil {
		return tc.commitMigration()
	}
	defer tc.resetTransaction()
	if err := tc.shards.listener.prepareCommit(); err != nil {
		return err
	}
	if tc.transaction.Pinned == nil || tc.transaction.HasCommonSnapshot {
		if err := tc.advisoryLocks.proveLocksForReads(); err != nil {
			return err
		}
	}
	if tc.transaction.Pinned != nil {
		if err := tc.coordinator.resolveDeferredConflicts(); err != nil {
			return err
		}
		startTime := time.Now()
		if err := tc.shards.runDeferredChecks(tc.coordinator.commitPinned); err != nil {
			err = tc.coordinator.reviewDeferredForeignKeys(startTime, err)
			return tc.transaction.reviewCommitFailure(tc.router.View.GetState().Map, err)
		}
	}
	tc.transaction.Initial = tc.transaction.AfterCommit
	tc.cursors.commitCursors()
	tc.shards.listener.confirmCommit()
	return nil
}

func (tc *transactionControl) rollBackTransaction() {
	_ = tc.transaction.RunOnPinned(pinnedShards{}, "ROLLBACK") // After a failure the connection is closed, which also rolls back.
	tc.resetTransaction()
}

// endTransaction runs COMMIT or ROLLBACK and returns its command tag.
func (tc *transactionControl) endTransaction(plan *sqlroute.Plan) (string, error) {
	ended := tc.transaction.State
	if !ended.IsExplicit {
		if plan.IsChained {
			return "", ended.CheckExplicit(plan.CommandTag + " AND CHAIN")
		}
		tc.client.sendWarning(codeNoActiveTransaction, "there is no transaction in progress")
	}
	tag := "COMMIT"
	if plan.Kind == sqlroute.KindRollback || ended.IsFailed {
		tag = "ROLLBACK"
		ended.DiscardSavepoints()
		tc.rollBackTransaction()
	} else if err := tc.commitTransaction(); err != nil {
		return "", err
	}
	if plan.IsChained {
		tc.transaction.BeginChain(&ended)
	}
	return tag, nil
}

func (tc *transactionControl) beginTransaction(st *statement) error {
	tx := tc.transaction
	if tx.IsExplicit {
		tc.client.sendWarning(codeActiveTransaction, "there is already a transaction in progress")
	}
	wasExplicit := tx.IsExplicit
	tx.IsExplicit = true
	err := tc.setTransactionModes(st)
	if err != nil { // A failed BEGIN opens no transaction block.
		tx.IsExplicit = wasExplicit
	}
	return err
}

// setTransactionModes runs a BEGIN, SET TRANSACTION or SET CONSTRAINTS.
func (tc *transactionControl) setTransactionModes(st *statement) error {
	if err := tc.checkTransactionMode(st); err != nil {
		return err
	}
	if st.plan.CommandTag == sqlroute.SetConstraintsTag {
		return tc.coordinator.setConstraintModes(st.plan)
	}
	return tc.transaction.SetModes(pinnedShards{}, st.plan)
}

// checkTransactionMode returns PostgreSQL's error for st, from a replay of the transaction that is rolled back.
func (tc *transactionControl) checkTransactionMode(st *statement) error {
	tx := tc.transaction
	if !tx.CanModeFail(st.plan) {
		return nil
	}
	return tc.shards.runWithRetry(func(shardMap *shardmap.Map) error {
		p, err := tc.shards.getParticipant(tc.shards.selectAnyShard(shardMap), st, txn.ModeJoin, false)
		if err != nil {
			return err
		}
		defer p.releaseConnection()
		p.beginBatch()
		if tx.queueReplay(p); tx.HasQueried {
			p.queueCommand("SELECT")
		}
		p.queueSingleUseCommand(st.plan.SQL)
		p.queueCommand("ROLLBACK")
		p.sendBatch()
		p.drainBatch()
		return p.getResult()
	})
}

// commitMigration returns when this router plans for the new schema.
func (tc *transactionControl) commitMigration() error {
	committed := tc.transaction.migration
	if err := committed.ProposeSchema(tc.request.ctx, transactionClient{tc.migrator}); err != nil {
		err = tc.migrator.convertMigrationError(err)
		tc.rollBackTransaction()
		return err
	}
	tc.transaction.migration, tc.transaction.Pinned[0].isMigrating = nil, true
	err := tc.commitTransaction()
	if committed.Close(tc.request.routerCtx); err != nil {
		return err
	}
	if committed.WaitUntilResolved(tc.request.routerCtx, tc.router.HoldTimeout) != nil {
		tc.client.sendWarning(codeWarning,
			"the migration has committed, but routers use the new schema only when a controller and every shard are available")
	} else {
		tc.router.waitForSchema(tc.request.routerCtx)
	}
	return nil
}
