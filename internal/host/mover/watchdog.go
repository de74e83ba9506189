package mover

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/datapath/bulkread"
	"github.com/pgrekey/pgrekey/internal/datapath/reader"
	"github.com/pgrekey/pgrekey/internal/model/cutover"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/shard/lockprobe"
)

const (
	// maxBlockerIdleDuration is how long a silent client's transaction may block the move.
	maxBlockerIdleDuration = postgres.MaxBlockerIdleDuration
	// housekeepingInterval spaces the searches for idle blockers and the advances of restart points.
	housekeepingInterval = time.Second
)

// connectedFence implements cutover.Fence.
type connectedFence struct{ conn *pgx.Conn }

func (f connectedFence) ApplyDecision(ctx context.Context, cut *shardmap.Cut) error {
	return fence.ApplyDecision(ctx, f.conn, cut)
}

func (f connectedFence) FindFrozenCut(ctx context.Context) (*shardmap.Cut, error) {
	return fence.FindFrozenCut(ctx, f.conn)
}

func (f connectedFence) ThawRanges(ctx context.Context, cut *shardmap.Cut) error {
	return fence.ThawRanges(ctx, f.conn, cut)
}

// watchdog is the state of one connection's watch over a primary.
type watchdog struct {
	*shardWorkers
	conn                    *pgx.Conn
	canAdvanceRestartPoints bool
	housekeepingTime        time.Time
	copies                  copyActivity
}

func (w *shardWorkers) runWatchdog(ctx context.Context) error {
	conn, err := w.connectWhen(ctx, func(state *shardmap.State) bool {
		return state.Map.Move == nil || state.Map.Move.Phase != shardmap.PhaseProvisioning
	})
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	d := &watchdog{shardWorkers: w, conn: conn}
	if err := d.terminateReplacedWorkers(ctx); err != nil {
		return err
	}
	if d.canAdvanceRestartPoints, err = reader.CanAdvanceRestartPoints(ctx, conn); err != nil {
		return err
	}
	cuts := &cutover.Watchdog{Shard: w.shard, View: w.mover.Shuffle.View, Fence: connectedFence{conn}, Logger: w.logger}
	for ctx.Err() == nil {
		if err := errors.Join(cuts.CheckFence(ctx), d.runHousekeeping(ctx), d.dropSlotsOnCriticalDisk(ctx, d.conn)); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

func (d *watchdog) runHousekeeping(ctx context.Context) error {
	if time.Since(d.housekeepingTime) < housekeepingInterval {
		return nil
	}
	d.housekeepingTime = time.Now()
	if d.canAdvanceRestartPoints {
		if err := reader.AdvanceRestartPoints(ctx, d.conn, d.primary.layoutID); err != nil {
			return err
		}
	}
	slotStatus, err := reader.ReadSlotStatus(ctx, d.conn, d.primary.layoutID)
	d.slotStatus.Store(slotStatus)
	sessionWait, waitErr := describeSessionWait(ctx, d.conn)
	d.sessionWait.Store(sessionWait)
	return errors.Join(err, waitErr, d.terminateIdleBlockers(ctx))
}

// terminateReplacedWorkers ends the sessions of an agent that has lost an attached shard.
// Those of a paused one would keep their snapshots and locks.
func (d *watchdog) terminateReplacedWorkers(ctx context.Context) error {
	_, err := d.conn.Exec(ctx, `SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE CASE WHEN usename = current_user
		THEN substring(application_name FROM '^' || $1 || '(\d{1,18})$')::bigint < $2 END`,
		strings.Replace(termNamePrefix, "pgrekey", "(?:pgrekey|"+bulkread.SessionName+")", 1), d.primary.term)
	return err
}

// terminateIdleBlockers ends the application's transactions that a step of the move
// waits for and whose client has long been silent, as behind a paused router.
// After a backward step of the wall clock, the silence seems to begin in the future.
func (d *watchdog) terminateIdleBlockers(ctx context.Context) error {
	copyingPIDs, err := d.copies.listActiveProcesses(ctx, d.conn)
	if err != nil {
		return err
	}
	rows, _ := d.conn.Query(ctx, `WITH activity AS MATERIALIZED (SELECT * FROM pg_stat_activity),
		blocker AS MATERIALIZED (
			SELECT pid FROM activity
			WHERE usename NOT IN (current_user, $2) AND wait_event IN ('ClientRead', 'ClientWrite') AND pid <> ALL ($3)
			AND state_change NOT BETWEEN clock_timestamp() - $1::interval AND clock_timestamp() + $1::interval
			AND pid IN (SELECT unnest(pg_blocking_pids(pid)) FROM activity
			            WHERE wait_event_type = 'Lock' AND usename IN (current_user, $2) AND application_name LIKE 'pgrekey%')
			AND pid NOT IN (`+lockprobe.StreamingQuery+`))
		SELECT pid FROM blocker WHERE pg_terminate_backend(pid)`,
		maxBlockerIdleDuration, postgres.RestrictedRole, copyingPIDs)
	pids, err := pgx.CollectRows(rows, pgx.RowTo[int32])
	if len(pids) > 0 {
		d.logger.Warn("terminated idle transactions that blocked the move", "pids", pids)
	}
	return err
}
