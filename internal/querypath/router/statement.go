package router

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/querypath/oidmap"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
	"github.com/pgrekey/pgrekey/internal/sql/txn"
)

// fenceParameterTypes follow the client's parameter types.
var fenceParameterTypes = [...]uint32{pgtype.Int8OID, pgtype.Int4OID, pgtype.VarbitOID}

// statement is a prepared statement of the client.
type statement struct {
	plan *sqlroute.Plan
	// planner and searchPath are those that plan was made with. After dropStalePlans, planner is nil and plan has only SQL.
	planner        *sqlroute.Planner
	searchPath     sqlroute.SearchPath
	parameterCount int
	// parameterTypes has parameterCount elements. Zero lets the shard infer the type.
	parameterTypes []uint32
	// valueTypes is parameterTypes with the user-defined types that a shard has inferred.
	valueTypes []uint32
	// hasRepeatedParameter is the result of repeatsUntypedParameter, and declaresUserTypes is true after declareUserTypes or a changed inference.
	hasRepeatedParameter, declaresUserTypes bool
	// hasLostParameterType is true if a migration has renamed or dropped a type of valueTypes.
	hasLostParameterType bool
	// shardParameterTypes is the wire form of getDeclaredTypes and fenceParameterTypes.
	shardParameterTypes string
	// isSingleUse keeps the statement out of the connections' caches.
	isSingleUse bool
	// parameterDescription and rowDescription are complete messages, or nil until describeStatement.
	parameterDescription, rowDescription pgwire.Message
	// definitionsVersion is a schema version that the definitions of plan include. refreshPlan sets it.
	definitionsVersion int64
	// describedVersion is the shardmap.Map.SchemaVersion at which rowDescription was last right, or unknownVersion.
	describedVersion int64
	// canReturnEmbeddedOIDs is true if a binary value of a column of rowDescription can contain an OID.
	canReturnEmbeddedOIDs bool
	// original is nil unless the parameters stand for the literals of that statement.
	original *statement
	// tenant is the pool.Request.Tenant of the latest execution.
	tenant uint64
	// hasOversizedReply is true once a reply was too large for a readBatch.
	hasOversizedReply bool
	charge            planCharge
	// droppedResolutionHash is the GetResolutionHash of the plan that dropStalePlans has dropped.
	droppedResolutionHash uint64
}

// statementPreparer plans and describes statements.
type statementPreparer struct {
	view        *shardmap.View
	transaction *transaction
	shards      *shardConnector
	migrator    *migrator
	cursors     cursorSet
}

// createStatement plans sql. declaredTypes has four bytes for each OID.
func (sp *statementPreparer) createStatement(sql string, declaredTypes []byte) (*statement, error) {
	searchPath := sp.transaction.Effective.SearchPath
	plan, err := sp.migrator.planStatement(searchPath, sql)
	if err != nil {
		return nil, err
	}
	created := &statement{
		plan: plan, planner: sp.migrator.getPlanner(), searchPath: searchPath,
		parameterCount: max(plan.ParameterCount, len(declaredTypes)/4),
	}
	if limit := pgwire.MaxParameterCount - len(fenceParameterTypes); created.parameterCount > limit {
		return nil,
			pgwire.NewError(codeLimitExceeded, "the statement has %d parameters, but the limit is %d", created.parameterCount, limit)
	}
	created.parameterTypes = make([]uint32, created.parameterCount)
	for index := range len(declaredTypes) / 4 {
		created.parameterTypes[index] = binary.BigEndian.Uint32(declaredTypes[4*index:])
	}
	created.valueTypes = slices.Clone(created.parameterTypes)
	created.encodeShardParameterTypes()
	return created, nil
}

// createSimpleStatement is createStatement for the text of a simple query, which has no parameters and runs once.
func (sp *statementPreparer) createSimpleStatement(sql string) (*statement, error) {
	created, err := sp.createStatement(sql, nil)
	if err != nil {
		return nil, err
	}
	if created.parameterCount > 0 {
		return nil, pgwire.NewError(codeUndefinedParameter, "there is no parameter $%d", created.parameterCount)
	}
	created.isSingleUse = true
	return created, nil
}

// createSimplePortal binds the literals of parsed as parameters if it can, so that the shards need not plan it each time.
func (sp *statementPreparer) createSimplePortal(parsed *statement) *portal {
	if sql, values, types := parsed.plan.ParameterizeLiterals(); values != nil && !sqlroute.HasRelativeTimeConstant(sql) {
		if bound, err := sp.createStatement(sql, types); err == nil {
			bound.original = parsed
			return &portal{statement: bound, arguments: pgwire.Arguments{Values: values, Formats: make([]int16, len(values))}}
		}
	}
	return &portal{statement: parsed}
}

func (st *statement) encodeShardParameterTypes() {
	st.shardParameterTypes = string(encodeOIDs(encodeOIDs(make([]byte, 0, 64), st.getDeclaredTypes()), fenceParameterTypes[:]))
}

// encodeOIDs appends the wire form of oids to encoded.
func encodeOIDs(encoded []byte, oids []uint32) []byte {
	for _, oid := range oids {
		encoded = binary.BigEndian.AppendUint32(encoded, oid)
	}
	return encoded
}

// getClientParameterTypes returns the wire form of getDeclaredTypes alone.
func (st *statement) getClientParameterTypes() string {
	return st.shardParameterTypes[:4*st.parameterCount]
}

// refreshPlan plans the statement again if the tables or the search path have changed.
func (sp *statementPreparer) refreshPlan(st *statement, shardMap *shardmap.Map) error {
	searchPath, err := sp.migrator.resolveSearchPath(shardMap)
	if err != nil {
		return err
	}
	planner := sp.migrator.getPlanner()
	st.definitionsVersion = sp.migrator.router.definitionsVersion.Load()
	if st.planner != planner || st.searchPath != searchPath || !st.plan.IsCurrent(shardMap) {
		plan, err := planner.GetPlan(shardMap, searchPath, st.plan.SQL)
		if err != nil {
			return err
		}
		st.replacePlan(plan, planner, searchPath)
	}
	if st.rowDescription != nil &&
		(st.describedVersion != shardMap.SchemaVersion || shardMap.IsSchemaChanging() || sp.transaction.migration != nil) {
		return sp.checkDescription(st, shardMap)
	}
	return nil
}

func (st *statement) replacePlan(plan *sqlroute.Plan, planner *sqlroute.Planner, searchPath sqlroute.SearchPath) {
	// Under another hash the pool prepares the statement again, so no shard would report its changed result type.
	if st.searchPath != searchPath || cmp.Or(st.plan.GetResolutionHash(), st.droppedResolutionHash) != plan.GetResolutionHash() {
		st.describedVersion = unknownVersion
	}
	st.plan, st.planner, st.searchPath, st.droppedResolutionHash = plan, planner, searchPath, 0
}

// runsOnShards reports whether the statement's reply comes from a shard, not from the router.
func (st *statement) runsOnShards() bool {
	return st.plan.Kind.IsRouted() || st.plan.Kind == sqlroute.KindShow || st.plan.Kind == sqlroute.KindAdvisoryCall ||
		st.plan.Kind == sqlroute.KindEveryShard
}

// describeStatement validates the client's text on any shard and stores its description.
func (sp *statementPreparer) describeStatement(st *statement) error {
	switch {
	case st.rowDescription != nil && st.plan.Kind != sqlroute.KindFetch:
		return nil
	case !st.runsOnShards() && st.plan.Kind != sqlroute.KindDeclareCursor:
		st.parameterDescription = pgwire.AppendEncoded(nil, &pgproto3.ParameterDescription{ParameterOIDs: st.parameterTypes})
		st.rowDescription = sp.cursors.describeResult(st.plan)
		return nil
	case sp.transaction.IsFailed:
		return txn.ErrFailed
	}
	if err := sp.shards.runWithRetry(func(shardMap *shardmap.Map) error {
		st.describedVersion = sp.getDescribedVersion(shardMap)
		return sp.readOwnerDescription(st, shardMap)
	}); err != nil {
		st.rowDescription = nil
		return err
	}
	// The rewritten text must get the types that the client was told, even if it does not imply them.
	var description pgproto3.ParameterDescription
	if err := description.Decode(st.parameterDescription.GetBody()); err != nil {
		return err
	}
	for index, oid := range description.ParameterOIDs[:min(st.parameterCount, len(description.ParameterOIDs))] {
		if st.valueTypes[index] = oid; oid < oidmap.FirstUserOID {
			st.parameterTypes[index] = oid
		}
	}
	st.encodeShardParameterTypes()
	return nil
}

// readOwnerDescription is readDescription on any shard, whose error counts only if that shard still serves its ranges of shardMap.
func (sp *statementPreparer) readOwnerDescription(st *statement, shardMap *shardmap.Map) error {
	shard := sp.shards.selectAnyShard(shardMap)
	err := sp.readDescription(st, shard)
	if err == nil {
		return nil
	}
	for _, owner := range shardMap.AppendDestinations(nil, keyspace.FullInterval, keyspace.FullInterval) {
		if owner.Shard == shard {
			return sp.shards.confirmPlanningError(shardMap, &owner, err)
		}
	}
	return err
}

func (sp *statementPreparer) readDescription(st *statement, shard string) error {
	p, err := sp.shards.getParticipant(shard, st, txn.ModeAutocommit, false)
	if err != nil {
		return err
	}
	defer p.releaseUnlessPinned()
	if err := p.beginCancelableBatch(); err != nil {
		return err
	}
	name := p.connection.QueueParse(p.oids.translateStatement(st, pool.Statement{
		SQL: st.plan.SQL, ParameterTypes: st.getClientParameterTypes(), IsSingleUse: true,
	}))
	p.connection.QueueDescribe(pgwire.ObjectStatement, name)
	p.markStatement()
	p.sendBatch()
	for message := p.readMessage(); message != nil; message = p.readMessage() {
		switch message.GetType() {
		case pgwire.TypeParameterDescription:
			p.oids.ToClient.TranslateOIDList(message.GetBody()[2:])
			st.parameterDescription = bytes.Clone(message)
		case pgwire.TypeRowDescription:
			st.canReturnEmbeddedOIDs = p.oids.translateDescription(message, false) != nil
			st.rowDescription = bytes.Clone(message)
		case pgwire.TypeNoData:
			st.rowDescription = bytes.Clone(message)
		}
	}
	return p.getResult()
}

// correctPosition replaces an error whose position refers to the rewritten text.
func (sp *statementPreparer) correctPosition(failed *statement, serverError *pgwire.Error) error {
	if failed = cmp.Or(failed.original, failed); sp.transaction.Pinned == nil {
		original := statement{
			plan: failed.plan, parameterCount: failed.parameterCount, parameterTypes: failed.parameterTypes,
			valueTypes: failed.valueTypes, declaresUserTypes: failed.declaresUserTypes, shardParameterTypes: failed.shardParameterTypes,
		}
		if err := sp.readDescription(&original, sp.shards.selectAnyShard(sp.view.GetState().Map)); pgwire.GetCode(err) == serverError.Code {
			return err
		}
	}
	serverError.Position = 0
	return serverError
}
