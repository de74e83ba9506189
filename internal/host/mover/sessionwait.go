package mover

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// sessionWaitQuery omits a wait for another session of pgrekey, such as an index build. A prepared transaction has process 0.
const sessionWaitQuery = `WITH activity AS MATERIALIZED (
	SELECT *, usename IN (current_user, $1) AND application_name LIKE 'pgrekey%' AS is_own FROM pg_stat_activity),
waiter AS MATERIALIZED (
	SELECT application_name, pg_blocking_pids(pid) AS holder_pids FROM activity
	WHERE is_own AND datname = current_database() AND backend_type = 'client backend' AND wait_event_type = 'Lock'
		AND query_start < clock_timestamp() - interval '3 s')
SELECT coalesce((SELECT 'its commits wait for a synchronous standby; start the standbys, or restore their connection' FROM activity
		WHERE is_own AND wait_event = 'SyncRep' AND query_start < clock_timestamp() - interval '3 s' LIMIT 1),
	min(format('session %s waits for a lock of process %s (role %L, application_name %L); end its transaction',
		waiter.application_name, holder_pid, holder.usename, holder.application_name)))
FROM waiter, unnest(holder_pids) AS holder_pid LEFT JOIN activity AS holder ON holder.pid = holder_pid WHERE holder.is_own IS NOT TRUE`

// describeSessionWait returns nil unless a statement of pgrekey has long waited for a lock of the application, or for a standby.
func describeSessionWait(ctx context.Context, conn *pgx.Conn) (description *string, err error) {
	err = conn.QueryRow(ctx, sessionWaitQuery, postgres.RestrictedRole).Scan(&description)
	return description, err
}
