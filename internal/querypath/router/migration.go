package router

import (
	"errors"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgrekey/pgrekey/internal/base/refusal"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/schema/migration"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// A transaction becomes a migration at its first DDL statement. It then has a connection
// to every shard, and its statements are planned for the schema that it has made.

// sessionMigration is the migration of a session's transaction.
type sessionMigration struct {
	*migration.Migration
	// planner keeps the uncommitted schema out of the router's cache.
	planner *sqlroute.Planner
	// changedDomains has the sqlroute.DDL.ChangedDomain of the transaction's statements.
	changedDomains []string
}

// needsPresentSchema reports whether the plan or the check of statement needs the present names and definitions.
func (m *sessionMigration) needsPresentSchema(statement *sqlroute.DDL) bool {
	return len(statement.RetypedColumns) > 0 || statement.CallsUserFunction ||
		slices.ContainsFunc(statement.AddedTypes, func(name string) bool { return slices.Contains(m.changedDomains, name) })
}

// migrator keeps the statements of a transaction consistent with the schema that it has made.
type migrator struct {
	router      *router
	client      *clientConn
	request     *requestControl
	transaction *transaction
	shards      *shardConnector
	searchPath  resolvedSearchPath
}

// prepareMigrationFor precedes every statement of a migration.
func (m *migrator) prepareMigrationFor(plan *sqlroute.Plan) error {
	usesTables := plan.Kind.IsRouted() && !plan.ChangesSettings() && (plan.Kind != sqlroute.KindAnyShard || !plan.UsesCatalog) ||
		plan.Copy != nil || plan.ReadsSequence() || plan.Kind == sqlroute.KindEveryShard
	readsOnlyCatalogs := !usesTables && (plan.Kind == sqlroute.KindAnyShard && !plan.ChangesSettings() || plan.Kind == sqlroute.KindShow)
	if usesTables {
		if err := m.transaction.migration.SynchronizeSchema(m.request.ctx, transactionClient{m}); err != nil {
			return m.convertMigrationError(err)
		}
	}
	if !readsOnlyCatalogs && plan.Kind != sqlroute.KindDDL && plan.Kind != sqlroute.KindCommit {
		m.transaction.migration.ForgetSteps()
	}
	return nil
}

// applyMigration returns shardMap as the transaction sees it.
func (tx *transaction) applyMigration(shardMap *shardmap.Map) *shardmap.Map {
	if tx.migration == nil {
		return shardMap
	}
	return tx.migration.ApplySchema(shardMap)
}

// getPlanner returns the planner for the maps of applyMigration.
func (m *migrator) getPlanner() *sqlroute.Planner {
	if m.transaction.migration == nil {
		return m.router.planner
	}
	m.transaction.migration.planner.SetDefinitions(m.transaction.migration.GetDefinitions())
	return m.transaction.migration.planner
}

// planStatement plans sql. Before it reports an unknown object it waits for the schema
// of the session's own DDL, or of a migration that another router has committed.
func (m *migrator) planStatement(searchPath sqlroute.SearchPath, sql string) (*sqlroute.Plan, error) {
	seen := m.router.View.GetState().Map
	wasCurrent := m.router.hasCurrentSchema(seen)
	plan, err := m.getPlanner().GetPlan(m.transaction.applyMigration(seen), searchPath, sql)
	switch {
	case err == nil && plan.WritesUnknownColumn() && m.transaction.migration == nil && !m.transaction.IsFailed:
		m.router.waitForDefinitionsRead(m.request.ctx)
	case !sqlroute.IsUnknownObject(err), m.transaction.IsFailed:
		return plan, err
	case m.transaction.migration == nil && wasCurrent:
	case m.transaction.migration == nil:
		m.router.waitForSchema(m.request.ctx)
	default:
		if err := m.transaction.migration.SynchronizeSchema(m.request.ctx, transactionClient{m}); err != nil {
			return nil, m.convertMigrationError(err)
		}
	}
	if err := m.shards.runWithRetry(func(shardMap *shardmap.Map) (err error) {
		searchPath, err = m.resolveSearchPath(shardMap)
		return err
	}); err != nil {
		return nil, err
	}
	return m.getPlanner().GetPlan(m.transaction.applyMigration(m.router.View.GetState().Map), searchPath, sql)
}

// closeMigration follows the end of the transaction on the shards.
func (m *migrator) closeMigration() {
	if m.transaction.migration != nil {
		m.transaction.migration.Close(m.request.routerCtx)
		m.transaction.migration = nil
	}
}

// convertMigrationError returns err for the client.
// An error that is neither the server's nor a refusal has ended the transaction without effect.
func (m *migrator) convertMigrationError(err error) error {
	if refusal, isFound := errors.AsType[*refusal.Error](err); isFound {
		var reasons, remedies []string
		for _, problem := range refusal.Problems {
			reasons, remedies = append(reasons, problem.Reason), append(remedies, problem.Remedy)
		}
		return pgwire.NewError(codeNotSupported, "the DDL is refused: %s", strings.Join(reasons, "; ")).
			AddHint("Remedy: " + strings.Join(remedies, "; ") + ".")
	}
	if _, isStage := errors.AsType[migration.StageError](err); isStage {
		return pgwire.NewError(codeLockNotAvailable, "%v", err).AddHint("Retry it.")
	}
	if _, isBusy := errors.AsType[migration.BusyError](err); isBusy {
		return pgwire.NewError(codeLockNotAvailable, "could not begin the DDL within %s: %v", m.router.HoldTimeout, err).
			AddHint("Retry it.")
	}
	if serverError, isFound := errors.AsType[*pgconn.PgError](err); isFound && serverError.SeverityUnlocalized != pgwire.SeverityFatal {
		return &pgwire.Error{ErrorResponse: convertPgError(serverError)}
	}
	if err == nil || convertError(err, pgwire.SeverityError) != nil {
		return err
	}
	return newRetryableError("could not continue the migration: %v", err)
}
