package replica

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/failover"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

const (
	// switchoverNoticeDelay lets a router that has no connection to the primary see the switchover before it opens one.
	switchoverNoticeDelay = 30 * time.Millisecond
	// switchoverShutdownTimeout ends a slow shutdown checkpoint. The standbys have every commit by then, and the instance is rewound.
	switchoverShutdownTimeout = 400 * time.Millisecond
)

// openSessionsQuery describes the application's sessions that a shutdown could fail, or returns ”.
// A router closes its connections once it has read its last reply, and sends heartbeats until then.
// So a session that has been idle for longer than a heartbeat interval is of a client that is not active.
const openSessionsQuery = `
SELECT coalesce(string_agg(format('pid %s of role %I (%s)', pid, usename, state), ', '), '')
FROM (SELECT pid, usename, state FROM pg_stat_activity
      WHERE backend_type = 'client backend' AND usename NOT IN (current_user, '` + postgres.RestrictedRole + `')
          AND (state <> 'idle' OR state_change > clock_timestamp() - interval '400 ms'
               OR pid IN (SELECT pid FROM pg_locks WHERE locktype = 'advisory'))
      ORDER BY xact_start LIMIT 3) AS sessions`

// handOverPrimary stops the primary once the routers have left it, and starts the election. If they do not, it fails the switchover.
func (p *primaryRole) handOverPrimary(ctx context.Context, group *shardmap.Group) error {
	conn, err := p.supervisor.getConnection(ctx)
	if err != nil {
		return err
	}
	openSessions, err := waitUntilDrained(ctx, conn)
	if err != nil {
		return err
	}
	if openSessions != "" && !group.Switchover.IsForced {
		p.failedSwitchoverID = group.Switchover.ID
		reason := "these sessions did not finish: " + openSessions
		return p.self.updateGroup(ctx, failover.FailSwitchover(group.Term, group.Switchover.ID, reason))
	}
	// A shutdown would wait until each logical consumer has confirmed all WAL.
	_, err = conn.Exec(ctx, "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots WHERE slot_type = 'logical' AND active")
	if err != nil {
		return err
	}
	// A clean shutdown sends all WAL to the standbys, so the target ties for the longest.
	stopCtx, cancel := context.WithTimeout(ctx, switchoverShutdownTimeout)
	defer cancel()
	if err := p.supervisor.stopServer(stopCtx); err != nil {
		return err
	}
	p.logger.Info("stopped the primary for a switchover", "term", group.Term+1)
	return p.self.updateGroup(ctx, failover.StartElection(group.Term, true))
}

// waitUntilDrained returns "", or the sessions that are open after shardmap.SwitchoverDrainTimeout.
func waitUntilDrained(ctx context.Context, conn *pgx.Conn) (openSessions string, err error) {
	deadline := time.Now().Add(shardmap.SwitchoverDrainTimeout)
	for delay := switchoverNoticeDelay; ; delay = pollInterval {
		if err := timeutil.Sleep(ctx, delay); err != nil {
			return "", err
		}
		err := conn.QueryRow(ctx, openSessionsQuery).Scan(&openSessions)
		if err != nil || openSessions == "" || time.Now().After(deadline) {
			return openSessions, err
		}
	}
}
