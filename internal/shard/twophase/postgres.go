package twophase

import (
	"context"
	"fmt"
	"net"
	"slices"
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

const (
	maxCollectedCount = 10000
	exitPollInterval  = 200 * time.Microsecond
)

const (
	codeInsufficientPrivilege = "42501"
	codeTooManyConnections    = "53300"
)

// freeConnectionSQL ends one session of role $1 if that can become role $2, and returns its process ID. That session is idle and has
// no lock, or else waits for a prepared transaction, which has the process ID 0.
const freeConnectionSQL = `WITH victim AS MATERIALIZED (
		SELECT pid FROM pg_stat_activity
		WHERE usename = $1 AND datname = current_database() AND backend_type = 'client backend' AND pg_has_role(usesysid, $2::name, 'MEMBER')
			AND CASE WHEN wait_event_type = 'Lock' THEN 0 = ANY (pg_blocking_pids(pid))
				ELSE state = 'idle' AND state_change < now() - interval '1 s' AND pid NOT IN (SELECT pid FROM pg_locks WHERE pid IS NOT NULL) END
		ORDER BY state = 'idle' DESC, state_change LIMIT 1)
	SELECT pid FROM victim WHERE CASE WHEN pg_try_advisory_xact_lock(` + postgres.CommitLockClass + `, pid) THEN pg_terminate_backend(pid) END`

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
	if postgres.GetSQLState(err) != codeInsufficientPrivilege {
		return err
	}
	for _, role := range s.listFinishingRoles(prepared.Owner) {
		roleErr := s.runAsRole(ctx, shard, role, finish)
		if postgres.GetSQLState(roleErr) == codeTooManyConnections {
			roleErr = s.runInFreedConnection(ctx, shard, role, prepared.Owner, finish)
		}
		if roleErr == nil || IsFinishedError(postgres.GetSQLState(roleErr)) {
			return roleErr
		}
		err = fmt.Errorf("%w; as role %s: %w", err, role, roleErr)
	}
	return err
}

// runInFreedConnection is runAsRole after freeConnectionSQL: the sessions that use up a CONNECTION LIMIT can all be waiting for
// the prepared transaction. The session ends after the TLS handshake, so that the login precedes that of a router that replaces it.
func (s PostgresShards) runInFreedConnection(ctx context.Context, shard, role, owner string, run func(context.Context, *pgx.Conn) error) error {
	return s.runAsRole(ctx, shard, "", func(ctx context.Context, administrator *pgx.Conn) error {
		primaries := &shardconn.Primaries{View: s.View, Connector: s.Connector, Role: role}
		primaries.AfterNetConnect = func(ctx context.Context, _ *pgconn.Config, socket net.Conn) (net.Conn, error) {
			var pid int
			err := administrator.QueryRow(ctx, freeConnectionSQL, role, owner).Scan(&pid)
			for isRunning := true; err == nil && isRunning; time.Sleep(exitPollInterval) {
				err = administrator.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_stat_get_activity($1))", pid).Scan(&isRunning)
			}
			if err != nil {
				return nil, fmt.Errorf("the role has no free connection, and none of its sessions can be ended: %w", err)
			}
			return socket, nil
		}
		return primaries.RunOnShard(ctx, shard, func(ctx context.Context, conn *pgx.Conn, _ string) error { return run(ctx, conn) })
	})
}

// listFinishingRoles returns the names of the application's roles, owner first.
func (s PostgresShards) listFinishingRoles(owner string) (names []string) {
	for _, role := range s.View.GetState().Map.Roles {
		if role.Name == owner {
			names = slices.Insert(names, 0, role.Name)
		} else {
			names = append(names, role.Name)
		}
	}
	return names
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
