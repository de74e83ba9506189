package directclient

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// registrationDelay is the time in which a router's new session registers. The router replaces one that is ended before that.
const registrationDelay = 200 * time.Millisecond

// EndSessions ends the direct sessions of the denied roles on the primary or standby of the administrator's conn, and describes their clients.
func EndSessions(ctx context.Context, conn *pgx.Conn, shardMap *shardmap.Map) (clients []string, err error) {
	var hasRoutedSessions bool
	err = conn.QueryRow(ctx, "SELECT to_regclass('pgrekey.routed_session') IS NOT NULL AND NOT pg_is_in_recovery()").Scan(&hasRoutedSessions)
	if err != nil {
		return nil, err
	}
	sessionsSQL := `SELECT * FROM pg_stat_activity WHERE datname = current_database() AND backend_type = 'client backend'
		AND NOT starts_with(application_name, 'pgrekey') AND usesysid IN (SELECT oid FROM (` + rolesQuery + `) AS role)`
	if hasRoutedSessions {
		sessionsSQL += " AND NOT EXISTS (SELECT FROM pgrekey.routed_session WHERE process_id = pid AND registration_time >= backend_start)"
	}
	var processIDs []int32
	err = conn.QueryRow(ctx, "SELECT array_agg(pid) FROM ("+sessionsSQL+") AS session", listRoleNames(shardMap.Roles)).Scan(&processIDs)
	if err != nil || len(processIDs) == 0 {
		return nil, err
	}
	if err := timeutil.Sleep(ctx, registrationDelay); err != nil {
		return nil, err
	}
	rows, _ := conn.Query(ctx, `WITH session AS MATERIALIZED (`+sessionsSQL+` AND pid = ANY ($2))
		SELECT DISTINCT format('role %I with application_name %L from %s', usename, application_name, coalesce(host(client_addr), 'a Unix socket'))
		FROM session WHERE pg_terminate_backend(pid)`, listRoleNames(shardMap.Roles), processIDs)
	return pgx.CollectRows(rows, pgx.RowTo[string])
}
