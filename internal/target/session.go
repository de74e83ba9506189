package target

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/change"
	"github.com/pgrekey/pgrekey/internal/fence"
	"github.com/pgrekey/pgrekey/internal/postgres"
)

// The replication origins of an Applier's two permanent sessions. PostgreSQL lends an
// origin to one session at a time, so a server has at most one Applier.
const (
	tailOrigin = change.OriginPrefix + "tail"
	loadOrigin = change.OriginPrefix + "load"
)

// adminSessionName is the application_name of Applier.adminSession, which has no origin.
const adminSessionName = change.OriginPrefix + "ddl"

const sessionTerminationTimeoutMilliseconds = 2000

// originSessionsSource selects the other sessions that have one of the names in $1.
const originSessionsSource = "FROM pg_stat_activity WHERE application_name = ANY ($1) AND usename IN (current_user, '" + postgres.RestrictedRole +
	"') AND pid <> pg_backend_pid()"

// session is a connection whose writes carry an origin and fire no triggers, so
// neither the fence nor the application's triggers and foreign keys see them.
// It is no superuser's, because the tables' constraints and index expressions still run in it.
type session struct {
	conn *pgx.Conn
	// statementNames has the name of each prepared row statement.
	statementNames map[rowStatement]string
}

// openSession fails if the shard has a later schema than the Applier. A migration terminates the session.
func (a *Applier) openSession(ctx context.Context, origin string) (*session, error) {
	s, err := connectSession(ctx, a.Config, origin)
	if err != nil {
		return nil, err
	}
	if err := fence.HoldSchema(ctx, s.conn, a.Schema.Version); err != nil {
		_ = s.conn.Close(ctx) // err is the cause.
		return nil, err
	}
	return s, nil
}

// openAdminSession sets adminSession, and creates what the other sessions need.
func (a *Applier) openAdminSession(ctx context.Context) error {
	conn, err := connectAsReplica(ctx, a.Config, adminSessionName)
	if err != nil {
		return err
	}
	a.adminSession = &session{conn: conn}
	if err := terminateSessions(ctx, conn, adminSessionName); err != nil {
		return err
	}
	if err := fence.HoldSchema(ctx, conn, a.Schema.Version); err != nil {
		return err
	}
	return prepareOrigins(ctx, conn, append(listWorkerOrigins(), tailOrigin, loadOrigin)...)
}

// prepareOrigins lets connectSession use origins. An origin takes none of the server's limited states before its first session.
func prepareOrigins(ctx context.Context, adminConn *pgx.Conn, origins ...string) error {
	_, err := adminConn.Exec(ctx, "SELECT pg_replication_origin_create(origin) FROM unnest($1::text[]) AS origin WHERE pg_replication_origin_oid(origin) IS NULL", origins)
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
	if applicationName == loadOrigin {
		config.RuntimeParams["backend_flush_after"] = postgres.BulkFlushSize
	}
	return pgx.ConnectConfig(ctx, config)
}

func connectSession(ctx context.Context, adminConfig *pgx.ConnConfig, origin string) (*session, error) {
	conn, err := connectAsReplica(ctx, postgres.BuildRestrictedConfig(adminConfig), origin)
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
	return &session{conn: conn, statementNames: map[rowStatement]string{}}, nil
}

// RunWithOrigin calls write with a session like an Applier's, for a shard whose Applier has not started.
func RunWithOrigin(ctx context.Context, adminConn *pgx.Conn, write func(*pgx.Conn) error) error {
	if err := prepareOrigins(ctx, adminConn, loadOrigin); err != nil {
		return err
	}
	s, err := connectSession(ctx, adminConn.Config(), loadOrigin)
	if err != nil {
		return err
	}
	defer s.conn.Close(ctx)
	return write(s.conn)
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
