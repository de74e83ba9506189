package router

import (
	"cmp"
	"errors"
	"strconv"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
	"github.com/pgrekey/pgrekey/internal/sql/txn"
)

// A router learns of a migration after the shards. A statement that would be wrong under a later schema therefore runs
// only if its shard has none. Any other write is checked only by objectdigest.go, so it continues on a router without controllers.
// The router reads views and functions from the shards, but the columns of tables from the map.

const schemaPortalName = "pgrekey_schema"

var errOutdatedSchema = &transientError{cause: errors.New("the router lacks the schema of the latest migration")}

// getPlanVersion returns the schema version of the statement's plan, which with usesColumns includes that of the map's tables.
// A transaction that keeps its snapshot also keeps its map, so the plan can be right under the later schema of latestMap too.
func (e *execution) getPlanVersion(latestMap *shardmap.Map, usesColumns bool) int64 {
	st := e.portal.statement
	switch {
	case !usesColumns:
		return st.definitionsVersion
	case latestMap.SchemaVersion > e.shardMap.SchemaVersion && st.plan.HasSameColumns(latestMap.Tables):
		return min(st.definitionsVersion, latestMap.SchemaVersion)
	}
	return min(st.definitionsVersion, e.shardMap.SchemaVersion)
}

func (e *execution) needsSchemaAssertion(tx *transaction) bool {
	plan := e.portal.statement.plan
	return (plan.UsesDefinitions() || plan.ExpandsColumns(e.route)) && e.computeRoute == nil && tx.migration == nil && !e.isShardCopy()
}

// canRefuseSchema reports whether a transaction needs a savepoint to repeat the statement after queueSchemaAssertion.
func (b *batchSender) canRefuseSchema(e *execution) bool {
	isOutdated := e.portal.statement.definitionsVersion != e.shardMap.SchemaVersion
	return (e.shardMap.Migration != nil || isOutdated) && (e.needsSchemaAssertion(b.transaction) || e.checksObjects(b.transaction))
}

// queueSchemaAssertion belongs between the Bind of the statement, which waits for the locks of a migration, and its Execute.
func (p *participant) queueSchemaAssertion(e *execution) {
	if e.needsSchemaAssertion(p.shards.transaction) {
		version := e.getPlanVersion(p.shards.router.View.GetState().Map, e.portal.statement.plan.ExpandsColumns(e.route))
		p.queueSchemaStep(fence.SchemaVersionAssertion, buildTextArguments(strconv.FormatInt(version, 10)))
	}
}

// queueSchemaStep is queueStep that keeps the unnamed portal.
func (p *participant) queueSchemaStep(sql string, arguments *pgwire.Arguments) {
	p.connection.QueueBind(schemaPortalName, pool.Statement{SQL: sql}, arguments)
	p.connection.QueueExecute(schemaPortalName, 0)
	p.connection.QueueClosePortal(schemaPortalName)
	p.stepCount++
}

// reviewSchema follows an attempt that ended with err. It returns err, unless the router would derive other statements from an outdated plan.
func (x *executor) reviewSchema(e *execution, err error) error {
	if transient, isFound := errors.AsType[*transientError](err); isFound {
		if refusal, isFound := errors.AsType[*pgwire.Error](transient.cause); isFound && refusal.TableName == fence.SchemaStateTable {
			shardVersion, _ := strconv.ParseInt(refusal.Detail, 10, 64) // Zero requests nothing.
			x.router.requestDefinitions(shardVersion)
		}
	}
	plan := e.portal.statement.plan
	version := min(e.portal.statement.definitionsVersion, e.shardMap.SchemaVersion)
	if !sqlroute.IsUnlistedKey(err) && !sqlroute.NeedsDrawnValues(err) {
		if !sqlroute.AllowsGather(err) || e.isStep || e.isGatherStep || e.isStreamed || !plan.UsesDefinitions() && !plan.HasImplicitColumns() {
			return err
		}
		version = e.getPlanVersion(x.router.View.GetState().Map, plan.HasImplicitColumns())
	}
	schemaError := x.preparer.confirmSchema(e.shardMap, version)
	if schemaError != nil && x.transaction.SnapshotMap != nil { // The transaction keeps its map.
		return refuseRetry(schemaError)
	}
	return cmp.Or(schemaError, err)
}

// confirmSchema returns a transientError if a shard has committed a migration after knownVersion.
func (sp *statementPreparer) confirmSchema(shardMap *shardmap.Map, knownVersion int64) error {
	if sp.transaction.migration != nil {
		return nil
	}
	text, err := sp.shards.queryAnyShard(shardMap, fence.SchemaVersionQuery)
	if err != nil {
		return err
	}
	shardVersion, err := strconv.ParseInt(text, 10, 64)
	if err != nil || shardVersion <= knownVersion {
		return err
	}
	sp.migrator.router.requestDefinitions(shardVersion)
	return errOutdatedSchema
}

// queryAnyShard returns the only value of sql, which sees the settings and the DDL of the session's transaction.
func (c *shardConnector) queryAnyShard(shardMap *shardmap.Map, sql string) (string, error) {
	p, err := c.getParticipant(c.selectAnyShard(shardMap), &statement{plan: &sqlroute.Plan{}}, txn.ModeAutocommit, false)
	if err != nil {
		return "", err
	}
	defer p.releaseUnlessPinned()
	return p.queryText(sql)
}

// refreshCopyPlan returns the plan of a COPY under the present schema, or plan with an error. The plan names its table and
// columns, and cannot change once the client has sent rows. The description waits for a migration that has locked the table.
func (sp *statementPreparer) refreshCopyPlan(plan *sqlroute.Plan) (*sqlroute.Plan, error) {
	st := &statement{plan: plan}
	err := sp.shards.runWithRetry(func(shardMap *shardmap.Map) error {
		if err := sp.refreshPlan(st, shardMap); err != nil {
			return err
		}
		version := min(st.definitionsVersion, shardMap.SchemaVersion)
		if err := sp.confirmSchema(shardMap, version); err != nil {
			return err
		}
		sql := st.plan.Copy.SelectSQL
		if st.plan.Kind == sqlroute.KindCopyIn {
			sql = st.plan.Copy.FormatInsert(1)
		}
		derived, err := sp.createStatement(sql, nil)
		if err == nil {
			err = sp.readDescription(derived, sp.shards.selectAnyShard(shardMap))
		}
		if err != nil {
			return err
		}
		return sp.confirmSchema(shardMap, version)
	})
	return st.plan, err
}
