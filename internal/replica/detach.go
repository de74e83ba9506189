package replica

import (
	"bytes"
	"context"
	"errors"
	"os"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/shardmap"
	"github.com/pgrekey/pgrekey/internal/timeutil"
)

const pollInterval = 2 * time.Millisecond

// replayQuery reports whether the startup process has found no source of WAL. It also
// terminates the slot synchronization worker, which would block a promotion while it waits for a silent primary.
const replayQuery = `
SELECT NOT EXISTS (SELECT FROM pg_stat_wal_receiver)
           AND EXISTS (SELECT FROM pg_stat_activity WHERE backend_type = 'startup' AND wait_event = 'RecoveryRetrieveRetryInterval'),
       pg_get_wal_replay_pause_state(), coalesce(pg_last_wal_receive_lsn() - '0/0', 0)::bigint, (pg_last_wal_replay_lsn() - '0/0')::bigint,
       (SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity WHERE backend_type = 'slotsync worker')`

var errStillAttached = errors.New("the standby has not yet reloaded primary_conninfo")

// detachStandby leaves a running standby that receives no WAL and has replayed all that it has, and returns its position.
func (r *replica) detachStandby(ctx context.Context, group *shardmap.Group) (shardmap.WALPosition, error) {
	for {
		if err := r.ensureStandby(ctx, group); err != nil {
			return shardmap.WALPosition{}, err
		}
		if r.server.detachedPosition != nil {
			return *r.server.detachedPosition, nil
		}
		position, err := r.stopReceiving(ctx, group)
		if errors.Is(err, errStillAttached) {
			continue
		}
		if err != nil {
			return position, err
		}
		if err := r.invalidateRestoredDisk(position); err != nil {
			return position, err
		}
		// A standby that knows of a timeline that it has not reached would name that one as the parent of its own.
		laterFiles, err := r.listLaterHistoryFiles(position.Timeline)
		if err != nil {
			return position, err
		}
		if len(laterFiles) == 0 {
			r.server.detachedPosition = &position
			continue
		}
		err = r.killServer()
		for _, path := range laterFiles {
			err = errors.Join(err, os.Remove(path))
		}
		if err != nil {
			return position, err
		}
	}
}

func (r *replica) stopReceiving(ctx context.Context, group *shardmap.Group) (position shardmap.WALPosition, err error) {
	r.server.attachment = nil
	if err := r.resetManualConnection(ctx); err != nil {
		return position, err
	}
	if err := r.reloadConfiguration(group, ""); err != nil {
		return position, err
	}
	// A new session has the new setting only after the postmaster has signaled the startup process.
	// Only a replication connection can read the timeline of the replay.
	connConfig := r.manager.Connector.BuildConfig(r.instance.Address, r.database)
	connConfig.RuntimeParams["replication"], connConfig.DefaultQueryExecMode = "database", pgx.QueryExecModeSimpleProtocol
	conn, err := pgx.ConnectConfig(ctx, connConfig)
	if err != nil {
		return position, err
	}
	defer conn.Close(ctx)
	var isAttached bool
	if err := conn.QueryRow(ctx, "SELECT current_setting('primary_conninfo') <> ''").Scan(&isAttached); err != nil {
		return position, err
	}
	if isAttached {
		return position, errors.Join(errStillAttached, timeutil.Sleep(ctx, pollInterval))
	}
	if position.LSN, err = waitForEndOfReplay(ctx, conn); err != nil {
		return position, err
	}
	system, err := pglogrepl.IdentifySystem(ctx, conn.PgConn())
	position.Timeline = uint32(system.Timeline) //nolint:gosec // A timeline is positive.
	return position, err
}

// resetManualConnection removes a primary_conninfo that was set by ALTER SYSTEM, which overrides the agent's.
func (r *replica) resetManualConnection(ctx context.Context) error {
	content, _ := os.ReadFile(r.instance.GetDataPath("postgresql.auto.conf")) // A missing file has no setting.
	if !bytes.Contains(content, []byte("primary_conninfo")) {
		return nil
	}
	conn, err := r.getConnection(ctx)
	if err == nil {
		_, err = conn.Exec(ctx, "ALTER SYSTEM RESET primary_conninfo")
	}
	return err
}

// waitForEndOfReplay returns the end of the last complete WAL record of a detached standby.
//
// An idle standby can be behind the received WAL for two reasons: that WAL ends within a record, or the startup
// process went to sleep before it read the rest. It reads pg_wal between any two sleeps, so the sleep after the
// one that was seen decides. A confirmed pause proves that the first sleep has ended, which no timeout could.
func waitForEndOfReplay(ctx context.Context, conn *pgx.Conn) (uint64, error) {
	for wasIdle, hasWoken := false, false; ; {
		var isIdle bool
		var pauseState string
		var receiveLSN, replayLSN uint64
		err := conn.QueryRow(ctx, replayQuery).Scan(&isIdle, &pauseState, &receiveLSN, &replayLSN, nil)
		switch {
		case err != nil:
		case pauseState == "paused": // Also after an interrupted call.
			hasWoken = wasIdle
			_, err = conn.Exec(ctx, "SELECT pg_wal_replay_resume()")
		case !isIdle || pauseState == "pause requested":
			err = timeutil.Sleep(ctx, pollInterval)
		case replayLSN >= receiveLSN || hasWoken:
			return replayLSN, nil
		default:
			wasIdle = true
			_, err = conn.Exec(ctx, "SELECT pg_wal_replay_pause()")
		}
		if err != nil {
			return 0, err
		}
	}
}
