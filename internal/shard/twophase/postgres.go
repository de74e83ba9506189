package twophase

import (
	"context"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/lockprobe"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

const maxCollectedCount = 10000

const codeInsufficientPrivilege = "42501"

// coordinatorLockSQL is true for the row of pg_locks by which a coordinator holds the lock of decision $1. A resolver's is exclusive.
const coordinatorLockSQL = `locktype = 'advisory' AND mode = 'ShareLock' AND granted
	AND (classid, objid, objsubid) = (1380339279, pgrekey.derive_decision_lock($1)::oid, 2)`

// terminateCoordinatorSQL ends the session that holds the lock of decision $1, unless it has begun to
// commit: a signal would then end its wait for the standbys, and expose a write that a failover can lose.
// Unless $2 is true, it also requires that the session's router is silent.
const terminateCoordinatorSQL = `SELECT CASE WHEN pg_try_advisory_xact_lock(` + postgres.CommitLockClass + `, pid)
		THEN pg_terminate_backend(pid, 1000) END
	FROM pg_locks JOIN pg_stat_activity USING (pid) WHERE ` + coordinatorLockSQL + " AND ($2 OR " + lockprobe.IsAbandonedSQL + ")"

// ConfirmationSQL commits only through the quorum. Afterwards every commit that was visible before it is durable.
const ConfirmationSQL = "SELECT pg_catalog.pg_logical_emit_message(true, 'pgrekey_decision', '')"

// PostgresShards implements Shards with a new connection for each call.
type PostgresShards struct {
	View      *shardmap.View
	Connector *postgres.Connector
}

// RunOnPrimary implements Shards.
func (s PostgresShards) RunOnPrimary(ctx context.Context, shard string, run func(context.Context, Session) error) error {
	return s.runAsRole(ctx, shard, "", func(ctx context.Context, conn *pgx.Conn) error { return run(ctx, postgresSession{conn}) })
}

// runAsRole connects as the administrator if role is empty.
func (s PostgresShards) runAsRole(ctx context.Context, shard, role string, run func(context.Context, *pgx.Conn) error) error {
	primaries := &shardconn.Primaries{View: s.View, Connector: s.Connector, Role: role}
	return primaries.RunOnShard(ctx, shard, func(ctx context.Context, conn *pgx.Conn, _ string) error { return run(ctx, conn) })
}

// IsFinishedError reports whether an error of COMMIT PREPARED or ROLLBACK PREPARED with code means that another session has run it.
func IsFinishedError(code string) bool { return code == "42704" }

// FinishPrepared needs a superuser or the transaction's owner. On an attached shard it logs in as a role that can become the owner.
func (s PostgresShards) FinishPrepared(ctx context.Context, shard string, prepared PreparedTransaction, isCommitted bool) error {
	command := "ROLLBACK PREPARED "
	if isCommitted {
		command = "COMMIT PREPARED "
	}
	finish := func(ctx context.Context, conn *pgx.Conn) error {
		if conn.PgConn().ParameterStatus("is_superuser") != "on" {
			if _, err := conn.Exec(ctx, "SET ROLE "+sqltext.QuoteIdentifier(prepared.Owner)); err != nil {
				return err
			}
		}
		return executeWithoutCancelRequest(ctx, conn, command+sqltext.QuoteLiteral(prepared.Name))
	}
	err := s.runAsRole(ctx, shard, "", finish)
	for _, role := range s.View.GetState().Map.Roles {
		if postgres.GetSQLState(err) == codeInsufficientPrivilege {
			err = s.runAsRole(ctx, shard, role.Name, finish)
		}
	}
	return err
}

// executeWithoutCancelRequest only closes the socket when ctx ends. The cancel request that pgx would
// send ends a wait for the standbys, which exposes a commit that they lack.
func executeWithoutCancelRequest(ctx context.Context, conn *pgx.Conn, sql string) error {
	hijacked, err := conn.PgConn().Hijack()
	if err != nil {
		return err
	}
	defer hijacked.Conn.Close()
	defer context.AfterFunc(ctx, func() { _ = hijacked.Conn.Close() })()
	hijacked.Frontend.Send(&pgproto3.Query{String: sql})
	for err = hijacked.Frontend.Flush(); err == nil; {
		var message pgproto3.BackendMessage
		switch message, err = hijacked.Frontend.Receive(); typed := message.(type) {
		case *pgproto3.ErrorResponse:
			return pgconn.ErrorResponseToPgError(typed)
		case *pgproto3.ReadyForQuery:
			return nil
		}
	}
	return err
}

// postgresSession implements Session.
type postgresSession struct{ conn *pgx.Conn }

func (s postgresSession) ListPrepared(ctx context.Context) ([]PreparedTransaction, error) {
	rows, _ := s.conn.Query(ctx, "SELECT gid, coalesce(owner, '') FROM pg_prepared_xacts WHERE database = current_database() AND gid ~ $1",
		"^"+namePrefix+"[0-9a-f]{32}:[^:]+:")
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (prepared PreparedTransaction, err error) {
		if err = row.Scan(&prepared.Name, &prepared.Owner); err == nil {
			parts := strings.Split(prepared.Name, ":")
			prepared.ID, prepared.Coordinator = parts[1], parts[2]
		}
		return prepared, err
	})
}

func (s postgresSession) ConfirmCommits(ctx context.Context) error {
	return postgres.ExecuteDurably(s.conn.PgConn(), func() error {
		_, err := s.conn.Exec(ctx, ConfirmationSQL)
		return err
	})
}

func (s postgresSession) ReadDecision(ctx context.Context, id string) (isCommitted *bool, err error) {
	err = postgres.ExecuteDurably(s.conn.PgConn(), func() error {
		return s.conn.QueryRow(ctx, "SELECT pgrekey.read_decision($1)", id).Scan(&isCommitted)
	})
	return isCommitted, err
}

func (s postgresSession) IsCoordinatorOpen(ctx context.Context, id string) (isOpen bool, err error) {
	err = s.conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_locks WHERE "+coordinatorLockSQL+")", id).Scan(&isOpen)
	return isOpen, err
}

func (s postgresSession) TerminateCoordinator(ctx context.Context, id string, isOverdue bool) (bool, error) {
	tag, err := s.conn.Exec(ctx, terminateCoordinatorSQL, id, isOverdue)
	return tag.RowsAffected() > 0, err
}

func (s postgresSession) ListDecisions(ctx context.Context, minAge time.Duration) ([]Decision, error) {
	rows, _ := s.conn.Query(ctx, `SELECT replace(transaction_id::text, '-', ''), participants FROM pgrekey.commit_decision
		WHERE record_time NOT BETWEEN now() - $1::interval AND now() + $1::interval LIMIT $2`, minAge, maxCollectedCount)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[Decision])
}

func (s postgresSession) DeleteDecisions(ctx context.Context, ids []string) error {
	_, err := s.conn.Exec(ctx, "DELETE FROM pgrekey.commit_decision WHERE transaction_id = ANY ($1::text[]::uuid[])", ids)
	return err
}

func (s postgresSession) SendAbandonedNotifications(ctx context.Context, earlierIDs []string) ([]string, error) {
	return sendAbandonedNotifications(ctx, s.conn, earlierIDs)
}
