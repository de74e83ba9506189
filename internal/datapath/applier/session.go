package applier

import (
	"context"
	"errors"
	"fmt"
	"maps"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/exemption"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

// The replication origins of an Applier's two permanent sessions. PostgreSQL lends an
// origin to one session at a time, so a server has at most one Applier.
const (
	tailOrigin = change.OriginPrefix + "tail"
	loadOrigin = change.OriginPrefix + "load"
)

// adminSessionName is the application_name of the administrator's sessions, which have no origin.
const adminSessionName = change.OriginPrefix + "ddl"

const sessionTerminationTimeoutMilliseconds = 2000

// originSessionsSource selects the other sessions that have one of the names in $1.
const originSessionsSource = "FROM pg_stat_activity WHERE application_name = ANY ($1) AND usename IN (current_user, '" +
	postgres.RestrictedRole + "') AND pid <> pg_backend_pid()"

// session is a connection whose writes carry an origin and fire no triggers, so
// neither the fence nor the application's triggers and foreign keys see them.
// It is no superuser's, because the tables' constraints and index expressions still run in it.
type session struct {
	conn *pgx.Conn
	// statementNames has the name of each prepared row statement.
	statementNames map[rowStatement]string
	// variantCounts has the number of those whose text depends on the row.
	variantCounts map[*change.Table]int
	// indexedColumns caches the results of indexedColumnsQuery.
	indexedColumns map[*change.Table][]string
	// isWorker is true while the session has workerSettings.
	isWorker bool
}

// openSession fails if the shard has a later schema than the Applier. A migration terminates the session.
func (o *Options) openSession(ctx context.Context, origin string) (*session, error) {
	s, err := connectSession(ctx, o.Config, origin)
	if err != nil {
		return nil, err
	}
	return o.holdSchema(ctx, s)
}

// openAdminSession is openSession for the administrator.
func (o *Options) openAdminSession(ctx context.Context) (*session, error) {
	conn, err := connectAsReplica(ctx, o.Config, adminSessionName)
	if err != nil {
		return nil, err
	}
	return o.holdSchema(ctx, &session{conn: conn})
}

func (o *Options) holdSchema(ctx context.Context, s *session) (*session, error) {
	if err := fence.HoldSchema(ctx, s.conn, o.Schema.Version); err != nil {
		closeSessions(ctx, s)
		return nil, err
	}
	return s, nil
}

// replaceAdminSession ends those of an earlier Applier, and creates what the other sessions need. It can return a session with an error.
func (o *Options) replaceAdminSession(ctx context.Context) (*session, error) {
	s, err := o.openAdminSession(ctx)
	if err == nil {
		err = terminateSessions(ctx, s.conn, adminSessionName)
	}
	if err == nil {
		err = prepareOrigins(ctx, s.conn, append(listWorkerOrigins(), tailOrigin, loadOrigin, change.ParkingOrigin)...)
	}
	return s, err
}

// closeSessions skips nil.
func closeSessions(ctx context.Context, sessions ...*session) {
	for _, s := range sessions {
		if s != nil {
			_ = s.conn.Close(ctx) // Nothing uncommitted was acknowledged.
		}
	}
}

// prepareOrigins lets connectSession use origins. An origin takes none of the server's limited states before its first session.
func prepareOrigins(ctx context.Context, adminConn *pgx.Conn, origins ...string) error {
	_, err := adminConn.Exec(ctx, `SELECT pg_replication_origin_create(origin) FROM unnest($1::text[]) AS origin
		WHERE pg_replication_origin_oid(origin) IS NULL`, origins)
	if err != nil {
		return fmt.Errorf("create the replication origins: %w", err)
	}
	return postgres.PrepareRestrictedRole(ctx, adminConn)
}

func connectAsReplica(ctx context.Context, config *pgx.ConnConfig, applicationName string) (*pgx.Conn, error) {
	config = config.Copy()
	config.RuntimeParams["application_name"] = applicationName
	config.RuntimeParams["session_replication_role"] = "replica"
	config.RuntimeParams["jit"] = "off" // With enable_seqscan off, any scan would exceed its cost threshold.
	return pgx.ConnectConfig(ctx, config)
}

func connectSession(ctx context.Context, adminConfig *pgx.ConnConfig, origin string) (*session, error) {
	config := postgres.BuildRestrictedConfig(adminConfig)
	maps.Copy(config.RuntimeParams, change.PlannerSettings)
	conn, err := connectAsReplica(ctx, config, origin)
	if err != nil {
		return nil, err
	}
	if err = terminateSessions(ctx, conn, origin); err == nil {
		_, err = conn.Exec(ctx, "SELECT pg_replication_origin_session_setup($1)", origin)
	}
	if err != nil {
		_ = conn.Close(ctx) // err is the cause.
		return nil, fmt.Errorf("acquire replication origin %s: %w", origin, err)
	}
	return &session{
		conn: conn, statementNames: map[rowStatement]string{},
		variantCounts: map[*change.Table]int{}, indexedColumns: map[*change.Table][]string{},
	}, nil
}

// RunWithOrigin calls write with a session like an Applier's, for a shard whose Applier has not started.
// write runs one transaction, which is repeated if a constraint has refused a row.
func RunWithOrigin(ctx context.Context, adminConn *pgx.Conn, write func(*pgx.Conn) error) error {
	if err := prepareOrigins(ctx, adminConn, loadOrigin); err != nil {
		return err
	}
	s, err := connectSession(ctx, adminConn.Config(), loadOrigin)
	if err != nil {
		return err
	}
	defer s.conn.Close(ctx)
	for {
		writeErr := write(s.conn)
		if names, err := exemption.ExemptConstraints(ctx, adminConn, writeErr); len(names) == 0 {
			return errors.Join(writeErr, err)
		}
	}
}

// terminateSessions ends the sessions of an earlier Applier, which may still be running a statement.
func terminateSessions(ctx context.Context, conn *pgx.Conn, origins ...string) error {
	_, err := conn.Exec(ctx, "SELECT pg_terminate_backend(pid, $2) "+originSessionsSource, origins, sessionTerminationTimeoutMilliseconds)
	return err
}

// runTransaction runs body in a transaction, and succeeds only if the standbys have its commit.
func (s *session) runTransaction(ctx context.Context, body func() error) error {
	return postgres.ExecuteDurably(s.conn.PgConn(), func() error {
		return pgx.BeginFunc(ctx, s.conn, func(pgx.Tx) error { return body() })
	})
}

// executeDurably runs one statement in its own transaction.
func (s *session) executeDurably(ctx context.Context, statement string, arguments ...any) error {
	return postgres.ExecuteDurably(s.conn.PgConn(), func() error {
		_, err := s.conn.Exec(ctx, statement, arguments...)
		return err
	})
}

// isConflict reports whether err is the violation of a unique index or an exclusion constraint.
func isConflict(err error) bool {
	const codeUniqueViolation, codeExclusionViolation = "23505", "23P01"
	code := postgres.GetSQLState(err)
	return code == codeUniqueViolation || code == codeExclusionViolation
}
