package mover

import (
	"context"
	"errors"
	"slices"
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

// The watchdogs keep a dead or paused process from holding a range. None of these
// durations affects safety.
const (
	watchdogInterval = 200 * time.Millisecond
	// decisionGracePeriod leaves a decided cut to a live controller first.
	decisionGracePeriod = 100 * time.Millisecond
	// abortTimeout bounds one attempt to abort a cut, which an etcd election can delay.
	abortTimeout = 300 * time.Millisecond
	// thawDelay is how long a shard stays frozen when no decision reaches it.
	thawDelay = cutover.Deadline + watchdogInterval
	// maxBlockerIdleDuration is how long a silent client's transaction may block the move.
	maxBlockerIdleDuration = postgres.MaxBlockerIdleDuration
	// housekeepingInterval spaces the searches for idle blockers and the advances of restart points.
	housekeepingInterval = time.Second
)

func getCut(state *shardmap.State) *shardmap.Cut {
	if state.Map == nil {
		return nil
	}
	return state.Map.Move.GetCut()
}

// abortOverdueCuts aborts each cut that is still pending at its deadline.
func (m *Mover) abortOverdueCuts(ctx context.Context) {
	view := m.Shuffle.View
	for {
		state, err := view.WaitUntil(ctx, func(state *shardmap.State) bool {
			return getCut(state) != nil && getCut(state).Decision == shardmap.DecisionPending
		})
		if err != nil || ctx.Err() != nil { // The view stops with ctx, so its cut can stay pending.
			return
		}
		cutID := getCut(state).ID
		isDecided := func(state *shardmap.State) bool {
			cut := getCut(state)
			return cut == nil || cut.ID != cutID || cut.Decision != shardmap.DecisionPending
		}
		for timeout := cutover.Deadline; !view.WaitWithTimeout(ctx, timeout, isDecided) && ctx.Err() == nil; timeout = minRestartInterval {
			abortCtx, cancel := context.WithTimeout(ctx, abortTimeout)
			if _, err := cutover.DecideCut(abortCtx, m.Store, cutID, shardmap.DecisionAborted); err != nil && !errors.Is(err, cutover.ErrNoSuchCut) {
				m.Logger.Warn("cannot abort an overdue cut", "cut_id", cutID, "error", err)
			}
			cancel()
		}
	}
}

// watchdog is the state of one connection's watch over a primary.
type watchdog struct {
	*shardWorkers
	conn         *pgx.Conn
	appliedCutID int64
	// hasSeenThawed is true once this connection has found no frozen range. A server
	// that restarted or was promoted with a frozen range waits for the map's decision.
	hasSeenThawed           bool
	frozenCutID             int64
	frozenTime              time.Time
	canAdvanceRestartPoints bool
	housekeepingTime        time.Time
	copies                  copyActivity
}

func (w *shardWorkers) runWatchdog(ctx context.Context) error {
	view := w.mover.Shuffle.View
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
	for ctx.Err() == nil {
		if view.WaitWithTimeout(ctx, watchdogInterval, d.hasDecisionToApply) {
			if err := d.applyDecision(ctx); err != nil {
				return err
			}
			continue
		}
		if err := errors.Join(d.thawOverdueRanges(ctx), d.runHousekeeping(ctx), d.dropSlotsOnCriticalDisk(ctx, d.conn)); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

func (d *watchdog) hasDecisionToApply(state *shardmap.State) bool {
	cut := getCut(state)
	return cut != nil && cut.Decision != shardmap.DecisionPending && cut.ID != d.appliedCutID &&
		slices.Contains(cutover.ListServingShards(state.Map), d.shard)
}

func (d *watchdog) applyDecision(ctx context.Context) error {
	view := d.mover.Shuffle.View
	state := view.GetState()
	if !d.hasDecisionToApply(state) {
		return nil
	}
	cut := getCut(state)
	isFinished := func(state *shardmap.State) bool { return getCut(state) == nil || getCut(state).ID != cut.ID }
	if !view.WaitWithTimeout(ctx, decisionGracePeriod, isFinished) {
		if err := fence.ApplyDecision(ctx, d.conn, cut); err != nil {
			return err
		}
	}
	d.appliedCutID = cut.ID
	return nil
}

// thawOverdueRanges ends a freeze even if the map is unreachable.
func (d *watchdog) thawOverdueRanges(ctx context.Context) error {
	if !d.mover.Shuffle.View.GetState().Map.Move.IsFencedByRange() {
		return nil
	}
	cut, err := fence.FindFrozenCut(ctx, d.conn)
	switch {
	case err != nil:
		return err
	case cut == nil:
		d.hasSeenThawed = true
	case cut.ID != d.frozenCutID:
		d.frozenCutID, d.frozenTime = cut.ID, time.Now()
	case d.hasSeenThawed && time.Since(d.frozenTime) >= thawDelay:
		d.logger.Warn("thawing the ranges of an undecided cut", "cut_id", cut.ID)
		return fence.ThawRanges(ctx, d.conn, cut)
	}
	return nil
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
	return errors.Join(err, d.terminateIdleBlockers(ctx))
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
			AND (state <> 'active' OR pid NOT IN (`+lockprobe.StreamingQuery+`)))
		SELECT pid FROM blocker WHERE pg_terminate_backend(pid)`,
		maxBlockerIdleDuration, postgres.RestrictedRole, copyingPIDs)
	pids, err := pgx.CollectRows(rows, pgx.RowTo[int32])
	if len(pids) > 0 {
		d.logger.Warn("terminated idle transactions that blocked the move", "pids", pids)
	}
	return err
}
