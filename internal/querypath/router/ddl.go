package router

import (
	"strings"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/schema/migration"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// maxStageTimeout ends the wait of a client whose other connection blocks the move with an open transaction.
const maxStageTimeout = time.Hour

// ddlRunner runs the DDL statements of a session.
type ddlRunner struct {
	router      *router
	request     *requestControl
	transaction *transaction
	shards      *shardConnector
	migrator    *migrator
	preparer    *statementPreparer
	control     *transactionControl
}

// executeDDL returns the statement's command tag.
func (d *ddlRunner) executeDDL(st *statement, isLast bool) (tag string, err error) {
	tx := d.transaction
	isAlone := tx.IsSingleStatement(isLast)
	switch {
	case d.router.Credentials.IsRouterOnly(): // A migration runs a script as the shards' administrator, and writes the map.
		return "", pgwire.NewError(codeNotSupported, "this router's credentials do not allow %s", st.plan.CommandTag).
			AddHint("Run migrations through a router that has the cluster's credentials.")
	case tx.KeepsSnapshot():
		return "", pgwire.NewError(codeNotSupported, "DDL is not supported in a %s transaction", strings.ToUpper(tx.IsolationLevel)).
			AddHint("Use READ COMMITTED.")
	case tx.IsReadOnly:
		return "", pgwire.NewError(codeReadOnlyTransaction, "cannot execute %s in a read-only transaction", st.plan.CommandTag)
	case st.plan.DDL.BuildsIndexConcurrently && !isAlone:
		return "", pgwire.NewError(codeActiveTransaction, "CREATE INDEX CONCURRENTLY cannot run inside a transaction block")
	}
	if err := d.beginMigration(st); err != nil {
		return "", d.migrator.convertMigrationError(err)
	}
	if st.plan.DDL.BuildsIndexConcurrently {
		tag, err = "CREATE INDEX", d.buildIndex(st.plan.DDL)
	} else {
		tag, err = d.executeOnShards(st.plan.DDL)
	}
	if err == nil && isLast && !tx.IsExplicit { // A refusal must precede the command tag.
		return tag, d.control.commitTransaction()
	}
	return tag, d.migrator.convertMigrationError(err)
}

func (d *ddlRunner) executeOnShards(statement *sqlroute.DDL) (tag string, err error) {
	// During a move, the migration refuses a column whose initial value is the time.
	if clock := &d.transaction.clock; statement.StoresTime() && d.router.View.GetState().Map.Move == nil {
		clock.forgetUndoneOwner()
		if err := clock.readValue(d.router); err != nil {
			return "", err
		}
		if err := d.readTransactionID(statement); err != nil {
			return "", err
		}
		statementTime := clock.formatStatementTime(d.router, d.request.startTime)
		statement = statement.ShareTime(string(clock.value), string(statementTime), d.transaction.id.value)
	}
	return d.transaction.migration.ExecuteStatement(d.request.ctx, transactionClient{d.migrator}, statement)
}

// readTransactionID sets transactionID.value if statement stores it.
func (d *ddlRunner) readTransactionID(statement *sqlroute.DDL) error {
	if !statement.ReadsTransactionID() {
		return nil
	}
	return d.shards.runWithRetry(func(shardMap *shardmap.Map) error {
		id, shards := &d.transaction.id, shardMap.Current.Shards
		if shardRead := statement.ExplainShardIDRead(); shardRead != "" && len(shards) > 1 {
			return newShardIDError(shardRead)
		}
		if d.transaction.Pinned == nil { // The migration joins every shard anyway.
			if _, err := d.shards.joinShard(shards[0]); err != nil {
				return err
			}
		}
		return id.readValue(d.shards, shards[0])
	})
}

// beginMigration makes the transaction a migration if it is none yet, and checks st against the migration's schema.
func (d *ddlRunner) beginMigration(st *statement) error {
	if d.transaction.migration == nil {
		if err := migration.CheckStatement(d.router.View.GetState().Map, st.plan.DDL); err != nil {
			return err
		}
		cluster := &migration.Cluster{View: d.router.View, Store: d.router.Store, Connector: d.router.Connector}
		begun, err := migration.WaitAndBegin(d.request.ctx, cluster, d.shards.user, d.router.HoldTimeout, d.chooseStageTimeout())
		if err != nil {
			return err
		}
		d.transaction.migration = &sessionMigration{Migration: begun, planner: sqlroute.NewPlanner()}
	} else if d.transaction.migration.needsPresentSchema(st.plan.DDL) {
		if err := d.transaction.migration.SynchronizeSchema(d.request.ctx, transactionClient{d.migrator}); err != nil {
			return err
		}
	}
	if name := st.plan.DDL.ChangedDomain; name != "" {
		d.transaction.migration.changedDomains = append(d.transaction.migration.changedDomains, name)
	}
	shardMap := d.transaction.applyMigration(d.router.View.GetState().Map)
	if err := d.preparer.refreshPlan(st, shardMap); err != nil {
		return err
	}
	return migration.CheckStatement(shardMap, st.plan.DDL)
}

// chooseStageTimeout is short if the client has asked for a timeout, or has locks for which the move may wait.
func (d *ddlRunner) chooseStageTimeout() time.Duration {
	if tx := d.transaction; tx.Pinned != nil || tx.Effective.HasLockTimeout || tx.Effective.HasStatementTimeout {
		return d.router.HoldTimeout
	}
	return maxStageTimeout
}

// buildIndex returns an error only when no shard has the index any more, or after HoldTimeout.
func (d *ddlRunner) buildIndex(statement *sqlroute.DDL) error {
	builder := &builderClient{migrator: d.migrator}
	err := d.transaction.migration.BuildIndex(d.request.ctx, builder, transactionClient{d.migrator}, statement)
	for _, p := range builder.participants {
		p.connection.Interrupt() // It holds a session-level lock.
		p.releaseConnection()
	}
	if failed := d.transaction.migration; err != nil {
		d.control.rollBackTransaction()
		_ = failed.WaitUntilResolved(d.request.routerCtx, d.router.HoldTimeout) // The controller continues in any case.
	}
	return err
}
