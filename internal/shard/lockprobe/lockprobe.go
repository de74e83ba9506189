// Package lockprobe runs the statements of package lockwatch in an administrator's sessions.
package lockprobe

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/visibility"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

const (
	// publishSQL replaces the keys $2 with $1. A key that is in both stays locked.
	publishSQL = `SELECT set_config('application_name', 'pgrekey lock watch', false),
		(SELECT count(pg_try_advisory_lock_shared(key)) FROM unnest($1::bigint[]) AS key WHERE array_position($2::bigint[], key) IS NULL),
		(SELECT count(pg_advisory_unlock_shared(key)) FROM unnest($2) AS key WHERE array_position($1, key) IS NULL)`
	// keysQuery returns the keys that any router has published within the last second.
	keysQuery = `SELECT classid::bigint::integer AS pid, objid::bigint AS label FROM pg_locks JOIN pg_stat_activity USING (pid)
		WHERE locktype = 'advisory' AND objsubid = 1 AND application_name = 'pgrekey lock watch' AND usename = session_user
			AND state_change > clock_timestamp() - interval '1 s'`
	// publishedQuery returns the backends of slow transactions.
	publishedQuery = keysQuery + " AND objid <> 0"
	// StreamingQuery returns the process ID of each backend of a long transaction whose client still sends or reads.
	StreamingQuery = "SELECT pid FROM (" + keysQuery + " AND objid = 0) AS streaming"
	// isUnpublishedSQL excludes the administrator's sessions, which have their own timeouts.
	isUnpublishedSQL = "usename <> session_user AND pid NOT IN (SELECT pid FROM (" + publishedQuery + ") AS published)"
	// IsAbandonedSQL is a condition on pg_stat_activity: the backend has waited a second for its router, which has not published it.
	IsAbandonedSQL = "wait_event_type = 'Client' AND state_change < now() - interval '1 s' AND " + isUnpublishedSQL
	// edgesQuery follows only the waits of published backends, because each call of pg_blocking_pids locks the whole lock table.
	// A statement that pauses for its turn waits for its own work on another shard, and for no transaction.
	edgesQuery = `WITH RECURSIVE published AS (` + publishedQuery + `), edges (waiter, blocker) AS (
			SELECT pid, unnest(pg_blocking_pids(pid)) FROM published JOIN pg_stat_activity USING (pid) WHERE wait_event_type = 'Lock'
			UNION SELECT blocker, next FROM (SELECT DISTINCT blocker FROM edges) AS blockers, unnest(pg_blocking_pids(blocker)) AS next)
		SELECT waiter, coalesce(waiting.label, 0), blocker, coalesce(blocking.label, 0) FROM edges
		LEFT JOIN published AS waiting ON waiting.pid = waiter LEFT JOIN published AS blocking ON blocking.pid = blocker
		WHERE waiter NOT IN (SELECT pid FROM pg_locks
			WHERE NOT granted AND locktype = 'advisory' AND (classid, objsubid) = (` + visibility.TurnLockClass + `, 2))`
	// terminateHolderSQL ends the unpublished session that has the reference lock and has waited a second for its router,
	// and first the unpublished ones that would get the lock next. It spares a commit; see postgres.CommitGuard.
	terminateHolderSQL = `WITH abandoned AS MATERIALIZED (
			SELECT pid, granted FROM pg_locks JOIN pg_stat_activity USING (pid)
			WHERE locktype = 'advisory' AND (classid, objid, objsubid) = (1380339267, (-7)::oid, 2)
				AND datname = current_database() AND (` + IsAbandonedSQL + `
					OR waitstart < now() - interval '0.7 s' AND ` + isUnpublishedSQL + `) ORDER BY granted)
		SELECT CASE WHEN pg_try_advisory_xact_lock(` + postgres.CommitLockClass + `, pid) THEN pg_terminate_backend(pid) END
		FROM abandoned WHERE EXISTS (SELECT FROM abandoned WHERE granted)`
)

// Request is the work of one scan on one shard.
type Request struct {
	// SessionID selects the session whose earlier Keys this request replaces.
	SessionID string `json:"session_id"`
	// Keys are advisory locks: a process ID in the upper half, and the label of its transaction in the lower, or 0 for StreamingQuery.
	Keys                []int64 `json:"keys"`
	ReadsEdges          bool    `json:"reads_edges"`
	ChecksReferenceLock bool    `json:"checks_reference_lock"`
}

// Edge is the wait of one backend for another on the same shard. The label of an unpublished backend is 0.
type Edge struct {
	WaiterID, WaiterLabel, BlockerID, BlockerLabel uint32
}

// Result is the response to a Request.
type Result struct {
	Edges []Edge `json:"edges"`
	// HasTerminatedHolder is true if the holder of the reference lock was abandoned.
	HasTerminatedHolder bool `json:"has_terminated_holder"`
}

// executeRequest runs request on conn, which holds publishedKeys.
func executeRequest(ctx context.Context, conn *pgx.Conn, publishedKeys []int64, request Request) (result Result, err error) {
	if _, err := conn.Exec(ctx, publishSQL, request.Keys, publishedKeys); err != nil {
		return result, err
	}
	if request.ChecksReferenceLock {
		tag, err := conn.Exec(ctx, terminateHolderSQL)
		if err != nil {
			return result, err
		}
		result.HasTerminatedHolder = tag.RowsAffected() > 0
	}
	if request.ReadsEdges {
		rows, _ := conn.Query(ctx, edgesQuery)
		result.Edges, err = pgx.CollectRows(rows, pgx.RowToStructByPos[Edge])
	}
	return result, err
}
