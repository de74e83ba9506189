package router

import (
	"errors"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgrekey/pgrekey/internal/migration"
	"github.com/pgrekey/pgrekey/internal/pgwire"
	"github.com/pgrekey/pgrekey/internal/preflight"
	"github.com/pgrekey/pgrekey/internal/shardmap"
	"github.com/pgrekey/pgrekey/internal/sqlroute"
)

// A transaction becomes a migration at its first DDL statement. It then has a connection
// to every shard, and its statements are planned for the schema that it has made.

// sessionMigration is the migration of a session's transaction.
type sessionMigration struct {
	*migration.Migration
	// planner keeps the uncommitted schema out of the router's cache.
	planner *sqlroute.Planner
}

// executeDDL returns the statement's command tag.
func (s *session) executeDDL(st *statement, isLast bool) (tag string, err error) {
	tx := &s.transaction
	isAlone := tx.isSingleStatement(isLast)
	switch {
	case tx.keepsSnapshot():
		return "", pgwire.NewError(codeNotSupported, "DDL is not supported in a %s transaction", strings.ToUpper(tx.isolationLevel)).AddHint("Use READ COMMITTED.")
	case tx.isReadOnly:
		return "", pgwire.NewError(codeReadOnlyTransaction, "cannot execute %s in a read-only transaction", st.plan.CommandTag)
	case st.plan.DDL.BuildsIndexConcurrently && !isAlone:
		return "", pgwire.NewError(codeActiveTransaction, "CREATE INDEX CONCURRENTLY cannot run inside a transaction block")
	}
	if err := s.beginMigration(st); err != nil {
		return "", s.convertMigrationError(err)
	}
	if st.plan.DDL.BuildsIndexConcurrently {
		tag, err = "CREATE INDEX", s.buildIndex(st.plan.DDL)
	} else {
		tag, err = s.migration.Execute(s.requestCtx, transactionClient{s}, st.plan.DDL)
	}
	if err == nil && isLast && !tx.isExplicit { // A refusal must precede the command tag.
		return tag, s.commitTransaction()
	}
	return tag, s.convertMigrationError(err)
}

// beginMigration makes the transaction a migration if it is none yet, and checks st against the migration's schema.
func (s *session) beginMigration(st *statement) error {
	if s.migration == nil {
		if err := migration.CheckStatement(s.router.View.GetState().Map, st.plan.DDL); err != nil {
			return err
		}
		cluster := &migration.Cluster{View: s.router.View, Store: s.router.Store, Connector: s.router.Connector}
		begun, err := migration.Begin(s.requestCtx, cluster, s.user, s.router.HoldTimeout)
		if err != nil {
			return err
		}
		s.migration = &sessionMigration{Migration: begun, planner: sqlroute.NewPlanner()}
	} else if len(st.plan.DDL.RetypedColumns) > 0 { // The check needs the table's present name.
		if err := s.migration.Synchronize(s.requestCtx, transactionClient{s}); err != nil {
			return err
		}
	}
	shardMap := s.applyMigration(s.router.View.GetState().Map)
	if err := s.refreshPlan(st, shardMap); err != nil {
		return err
	}
	return migration.CheckStatement(shardMap, st.plan.DDL)
}

// buildIndex returns an error only when no shard has the index any more, or after HoldTimeout.
func (s *session) buildIndex(statement *sqlroute.DDL) error {
	builder := &builderClient{session: s}
	err := s.migration.BuildIndex(s.requestCtx, builder, transactionClient{s}, statement)
	for _, p := range builder.participants {
		p.connection.Interrupt() // It holds a session-level lock.
		p.release()
	}
	if failed := s.migration; err != nil {
		s.rollBackTransaction()
		_ = failed.WaitUntilResolved(s.ctx, s.router.HoldTimeout) // The controller continues in any case.
	}
	return err
}

// prepareMigrationFor precedes every statement of a migration.
func (s *session) prepareMigrationFor(plan *sqlroute.Plan) error {
	isRead := plan.Kind == sqlroute.KindRead || plan.Kind == sqlroute.KindAnyShard && !plan.ChangesSettings() || plan.Kind == sqlroute.KindShow
	usesTables := plan.Kind.IsRouted() && !plan.ChangesSettings() && (plan.Kind != sqlroute.KindAnyShard || !plan.UsesCatalog) || plan.Copy != nil
	if usesTables {
		if err := s.migration.Synchronize(s.requestCtx, transactionClient{s}); err != nil {
			return s.convertMigrationError(err)
		}
	}
	if !isRead && plan.Kind != sqlroute.KindDDL && plan.Kind != sqlroute.KindCommit {
		s.migration.ForgetSteps()
	}
	return nil
}

// applyMigration returns shardMap as the session's transaction sees it.
func (s *session) applyMigration(shardMap *shardmap.Map) *shardmap.Map {
	if s.migration == nil {
		return shardMap
	}
	return s.migration.ApplySchema(shardMap)
}

// getPlanner returns the planner for the maps of applyMigration.
func (s *session) getPlanner() *sqlroute.Planner {
	if s.migration == nil {
		return s.router.planner
	}
	s.migration.planner.SetDefinitions(s.migration.GetDefinitions())
	return s.migration.planner
}

// planStatement plans sql. Before it reports an unknown object it waits for the schema
// of the session's own DDL, or of a migration that another router has committed.
func (s *session) planStatement(searchPath sqlroute.SearchPath, sql string) (*sqlroute.Plan, error) {
	seen := s.router.View.GetState().Map
	wasCurrent := s.router.hasCurrentSchema(seen)
	plan, err := s.getPlanner().GetPlan(s.applyMigration(seen), searchPath, sql)
	switch {
	case !sqlroute.IsUnknownObject(err), s.transaction.isFailed, s.migration == nil && wasCurrent:
		return plan, err
	case s.migration == nil:
		s.router.waitForSchema(s.requestCtx)
	default:
		if err := s.migration.Synchronize(s.requestCtx, transactionClient{s}); err != nil {
			return nil, s.convertMigrationError(err)
		}
	}
	return s.getPlanner().GetPlan(s.applyMigration(s.router.View.GetState().Map), searchPath, sql)
}

// commitMigration returns when this router plans for the new schema.
func (s *session) commitMigration() error {
	committed := s.migration
	if err := committed.Propose(s.requestCtx, transactionClient{s}); err != nil {
		err = s.convertMigrationError(err)
		s.rollBackTransaction()
		return err
	}
	s.migration, s.transaction.pinned[0].isMigrating = nil, true
	err := s.commitTransaction()
	if committed.Close(s.ctx); err != nil {
		return err
	}
	if committed.WaitUntilResolved(s.ctx, s.router.HoldTimeout) != nil {
		s.sendWarning(codeWarning, "the migration has committed, but routers use the new schema only when a controller and every shard are available")
	} else {
		s.router.waitForSchema(s.ctx)
	}
	return nil
}

// closeMigration follows the end of the transaction on the shards.
func (s *session) closeMigration() {
	if s.migration != nil {
		s.migration.Close(s.ctx)
		s.migration = nil
	}
}

// convertMigrationError returns err for the client. An error that is neither the server's nor a refusal has ended the transaction without effect.
func (s *session) convertMigrationError(err error) error {
	if refusal, isFound := errors.AsType[*preflight.RefusalError](err); isFound {
		var reasons, remedies []string
		for _, problem := range refusal.Problems {
			reasons, remedies = append(reasons, problem.Reason), append(remedies, problem.Remedy)
		}
		return pgwire.NewError(codeNotSupported, "the DDL is refused: %s", strings.Join(reasons, "; ")).AddHint("Remedy: " + strings.Join(remedies, "; ") + ".")
	}
	if _, isBusy := errors.AsType[migration.BusyError](err); isBusy {
		return pgwire.NewError(codeLockNotAvailable, "could not begin the DDL within %s: %v", s.router.HoldTimeout, err).AddHint("Retry it.")
	}
	if serverError, isFound := errors.AsType[*pgconn.PgError](err); isFound && serverError.SeverityUnlocalized != pgwire.SeverityFatal {
		return &pgwire.Error{ErrorResponse: convertPgError(serverError)}
	}
	if err == nil || convertError(err, pgwire.SeverityError) != nil {
		return err
	}
	return newRetryableError("could not continue the migration: %v", err)
}
