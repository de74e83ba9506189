package replica

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/process"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/replicastep"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/physical"
)

// Commits wait only for a standby's flush, so its replay can be hours behind. A failover does not wait for that replay:
//
//  1. The standby votes with the end of its received WAL.
//  2. A voter that has finished its replay fetches any of that WAL that it lacks, and can then win.
//  3. The standby's agent receives and acknowledges the new primary's WAL, which PostgreSQL would request only after the replay.

const fetchTimeout = 5 * time.Second

// bypassBacklog requires that the standby is configured without a primary. conn is a replication connection to it.
func (d *detacher) bypassBacklog(ctx context.Context, group *shardmap.Group, conn *pgx.Conn, replayLSN uint64) error {
	if !d.supervisor.server.isCaughtUp || d.supervisor.server.hasUnreportedWAL {
		return d.fetcher.receiveDuringReplay(ctx, group)
	}
	if err := d.terminateWALReceiver(ctx, conn); err != nil {
		return err
	}
	receivedEnd, err := readReceivedEnd(ctx, conn)
	if err != nil {
		return err
	}
	// receivedEnd omits the WAL of a timeline that the replay has not reached.
	if laterFiles, err := d.timelines.listLaterHistoryFiles(receivedEnd.Timeline); err != nil || len(laterFiles) > 0 {
		return err
	}
	if group.Election != nil {
		position := shardmap.WALPosition{Timeline: receivedEnd.Timeline, LSN: replayLSN}
		vote := shardmap.Vote{Position: position, ReceivedLSN: receivedEnd.LSN, IsReplaying: true, IsCaughtUp: true}
		return d.self.castVote(ctx, group, vote)
	}
	if replicastep.CanAcknowledgeBeforeReplay(receivedEnd, group) {
		d.logger.Info("acknowledging commits while the standby replays its backlog", "backlog_bytes", receivedEnd.LSN-replayLSN)
		d.fetcher.startReceiver(ctx, group, physical.Position(receivedEnd), true)
	}
	return nil
}

// terminateWALReceiver does not depend on the startup process, which reloads primary_conninfo only between two records.
// A receiver that it starts later cannot authenticate, because the password file of a detached standby is empty.
func (d *detacher) terminateWALReceiver(ctx context.Context, conn *pgx.Conn) error {
	for {
		var pid int
		err := conn.QueryRow(ctx, "SELECT pid FROM pg_stat_activity WHERE backend_type = 'walreceiver'").Scan(&pid)
		if errors.Is(err, pgx.ErrNoRows) {
			return nil
		}
		if receiver := process.Adopt(pid, d.instance.BuildProcessFilter()); receiver != nil {
			receiver.Signal(syscall.SIGTERM)
		}
		if err := errors.Join(err, timeutil.Sleep(ctx, pollInterval)); err != nil {
			return err
		}
	}
}

// readReceivedEnd returns the timeline of the replay, and the end of what was replayed or streamed on it.
func readReceivedEnd(ctx context.Context, conn *pgx.Conn) (shardmap.WALPosition, error) {
	system, err := pglogrepl.IdentifySystem(ctx, conn.PgConn())
	return shardmap.WALPosition{Timeline: uint32(system.Timeline), LSN: uint64(system.XLogPos)}, err //nolint:gosec // It is positive.
}
