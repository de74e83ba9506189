package applier

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// minAdmittedDatabaseBytes is the size from which the statements take long enough to delay other work.
const minAdmittedDatabaseBytes = 32 << 20

// pendingStatement is one row of pgrekey.pending_ddl.
type pendingStatement struct {
	Ordinal int
	IsIndex bool
	SQL     string
	// LookupScan replaces SQL if it is not nil.
	LookupScan *lookupScanPosition
}

// schemaBuilder runs the statements of DeferredDDL.
type schemaBuilder struct {
	*environment
	changes *changeApplier
	lookups *lookupExchange
	// hasIndexes is true unless the tables are certain to have no index, as in the first backfill.
	hasIndexes atomic.Bool

	// sessionMutex guards the fields up to mutex. In session, PostgreSQL or postgres.FormatOwnerDDL leaves the superuser.
	sessionMutex sync.Mutex
	session      *session
	// isSerial is true after concurrent statements have failed.
	isSerial bool
	// databaseBytes is the size after the load, or 0 before the first statement.
	databaseBytes int64
	violation     foreignKeyViolation

	mutex sync.Mutex
	// pending is replaced, never modified.
	pending []pendingStatement
	// err is why the first pending statement last failed, or nil.
	err error
}

func (b *schemaBuilder) readPendingStatements(ctx context.Context) (err error) {
	rows, _ := b.session.conn.Query(ctx, "SELECT ordinal, is_index, statement, lookup_scan FROM pgrekey.pending_ddl ORDER BY ordinal")
	b.pending, err = pgx.CollectRows(rows, pgx.RowToStructByPos[pendingStatement])
	b.hasIndexes.Store(len(b.pending) == 0 || b.pending[len(b.pending)-1].Ordinal > len(b.pending))
	return err
}

func (b *schemaBuilder) listPendingStatements() []pendingStatement {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.pending
}

func (b *schemaBuilder) getError() error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.err
}

// runStatements makes progress with the first of pending. needsChanges is true if the rows do not satisfy it yet.
func (b *schemaBuilder) runStatements(ctx context.Context, pending []pendingStatement) (needsChanges bool, err error) {
	b.hasIndexes.Store(true)
	// A loader that has read hasIndexes earlier belongs to a generation that began after the step was chosen.
	if len(b.streams.selectDraining()) < len(b.Schema.PeerLayout.Shards) {
		return false, nil
	}
	b.sessionMutex.Lock()
	defer b.sessionMutex.Unlock()
	if b.databaseBytes == 0 {
		if err := b.session.conn.QueryRow(ctx, "SELECT pg_database_size(current_database())").Scan(&b.databaseBytes); err != nil {
			return false, err
		}
	}
	switch first := pending[0]; {
	case first.IsIndex:
		return false, b.buildIndexes(ctx, pending)
	case first.LookupScan != nil:
		if err := b.runAdmitted(ctx, func() error { return b.lookups.scanTables(ctx, *first.LookupScan) }); err != nil {
			return false, err
		}
		return false, b.commitStatement(ctx, b.session, first)
	default:
		return b.runCheckedStatement(ctx, first)
	}
}

// runCheckedStatement runs a statement that can validate a foreign key.
// The inbox can end inside a transaction, and the sources are mutually unordered, so a violation can be transient.
func (b *schemaBuilder) runCheckedStatement(ctx context.Context, statement pendingStatement) (needsChanges bool, err error) {
	if isViolated, err := b.violation.isPresent(ctx, b.sessions); err != nil {
		return false, err
	} else if isViolated {
		return true, timeutil.Sleep(ctx, violationPollInterval)
	}
	startTime := time.Now()
	statementErr := b.commitStatement(ctx, b.session, statement)
	if postgres.GetSQLState(statementErr) != codeForeignKeyViolation {
		b.violation = foreignKeyViolation{}
		return false, statementErr
	}
	if hasParked, err := b.parkBlockingRows(ctx, statementErr); hasParked || err != nil {
		return false, err
	}
	b.mutex.Lock()
	b.err = statementErr
	b.mutex.Unlock()
	b.violation.postponeValidation(time.Now(), time.Since(startTime))
	if err := b.violation.findRow(ctx, b.sessions, b.AllTables, statementErr); err != nil {
		b.Logger.Warn("cannot find the row that violates a foreign key", "violation", statementErr, "error", err)
	}
	return true, nil
}

// runAdmitted calls run when the machine has cores for it.
func (b *schemaBuilder) runAdmitted(ctx context.Context, run func() error) error {
	if b.AdmitBuild == nil || b.databaseBytes < minAdmittedDatabaseBytes {
		return run()
	}
	finish, err := b.AdmitBuild(ctx)
	if err != nil {
		return err
	}
	defer finish()
	return run()
}

func (b *schemaBuilder) commitStatement(ctx context.Context, s *session, statement pendingStatement) error {
	err := b.runAdmitted(ctx, func() error {
		return s.runTransaction(ctx, func() error {
			if _, err := s.conn.PgConn().Exec(ctx, statement.SQL).ReadAll(); err != nil {
				return err
			}
			_, err := s.conn.Exec(ctx, "DELETE FROM pgrekey.pending_ddl WHERE ordinal = $1", statement.Ordinal)
			return err
		})
	})
	if err != nil {
		return err
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.err = nil
	b.pending = slices.DeleteFunc(slices.Clone(b.pending), func(other pendingStatement) bool { return other.Ordinal == statement.Ordinal })
	return nil
}
