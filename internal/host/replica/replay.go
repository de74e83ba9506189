package replica

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/datapath/bulkread"
	"github.com/pgrekey/pgrekey/internal/model/replicastep"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// backlogDelay is the replay time after which a detached standby votes and acknowledges with its received WAL.
const backlogDelay = 50 * time.Millisecond

// replayQuery returns a replicastep.ReplayState and the replay position. It also terminates the scans of a move,
// and the slot synchronization worker, which would block a promotion while it waits for a silent primary.
const replayQuery = `
SELECT NOT EXISTS (SELECT FROM pg_stat_wal_receiver)
           AND EXISTS (SELECT FROM pg_stat_activity WHERE backend_type = 'startup' AND wait_event = 'RecoveryRetrieveRetryInterval'),
       EXISTS (SELECT FROM pg_stat_activity
               WHERE backend_type = 'startup' AND (wait_event_type IN ('Lock', 'BufferPin') OR wait_event LIKE 'RecoveryConflict%')),
       pg_get_wal_replay_pause_state(), (pg_last_wal_replay_lsn() - '0/0')::bigint,
       (SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity
        WHERE backend_type = 'slotsync worker' OR application_name = '` + bulkread.SessionName + `')`

// endQueriesSQL does what max_standby_streaming_delay would do later. A blocked startup process does not reload that setting.
const endQueriesSQL = `SELECT pg_terminate_backend(pid) FROM pg_stat_activity
	WHERE backend_type = 'client backend' AND state <> 'idle' AND application_name <> 'pgrekey_probe'`

// waitForEndOfReplay returns the end of the last complete WAL record of a detached standby. No walReceiver runs afterwards.
func (d *detacher) waitForEndOfReplay(ctx context.Context, group *shardmap.Group, conn *pgx.Conn) (uint64, error) {
	var watch replicastep.ReplayWatch
	for startTime, isBacklogHandled := time.Now(), false; ; {
		replayLSN, isAtEnd, err := advanceReplay(ctx, conn, &watch, min(max(time.Since(startTime)/100, pollInterval), 10*pollInterval))
		switch {
		case err != nil || isAtEnd && d.fetcher.receiver == nil:
			return replayLSN, err
		case isAtEnd:
			d.fetcher.stopReceiver()
			watch, isBacklogHandled = replicastep.ReplayWatch{}, true
		case d.fetcher.receiver != nil:
			d.fetcher.receiver.reportReplay(replayLSN)
		case !isBacklogHandled && time.Since(startTime) > backlogDelay:
			isBacklogHandled = true
			if err := d.bypassBacklog(ctx, group, conn, replayLSN); err != nil {
				return 0, err
			}
		}
	}
}

// advanceReplay executes one step of watch.
func advanceReplay(ctx context.Context, conn *pgx.Conn, watch *replicastep.ReplayWatch, pollDelay time.Duration) (uint64, bool, error) {
	var state replicastep.ReplayState
	var pauseState string
	var replayLSN uint64
	err := conn.QueryRow(ctx, replayQuery).Scan(&state.IsIdle, &state.IsBlocked, &pauseState, &replayLSN, nil)
	if err != nil {
		return 0, false, err
	}
	state.IsPaused, state.IsPauseRequested = pauseState == "paused", pauseState == "pause requested"
	step := watch.ChooseStep(state)
	switch step {
	case replicastep.PauseReplay:
		_, err = conn.Exec(ctx, "SELECT pg_wal_replay_pause()")
	case replicastep.ResumeReplay:
		_, err = conn.Exec(ctx, "SELECT pg_wal_replay_resume()")
	case replicastep.EndQueries:
		if _, err = conn.Exec(ctx, endQueriesSQL); err == nil {
			err = timeutil.Sleep(ctx, pollDelay)
		}
	case replicastep.PollReplay:
		err = timeutil.Sleep(ctx, pollDelay)
	}
	return replayLSN, step == replicastep.AcceptPosition, err
}
