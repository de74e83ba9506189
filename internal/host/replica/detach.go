package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

const pollInterval = 2 * time.Millisecond

var errStillAttached = errors.New("the standby has not yet reloaded primary_conninfo")

// detacher stops a standby from receiving WAL, and finds the end of what it has.
type detacher struct {
	manager    *Manager
	logger     *slog.Logger
	instance   *postgres.Instance
	self       *groupMember
	files      *dataFiles
	timelines  *historyFiles
	supervisor *supervisor
	disk       *diskIdentity
	fetcher    *walFetcher
	archive    *walArchive
}

// detachStandby leaves a running standby that receives no WAL and has replayed all that it has, and returns its position.
func (d *detacher) detachStandby(ctx context.Context, group *shardmap.Group) (shardmap.WALPosition, error) {
	for {
		if err := d.ensureStandby(ctx, group); err != nil {
			return shardmap.WALPosition{}, err
		}
		if d.supervisor.server.detachedVote != nil {
			return d.supervisor.server.detachedVote.Position, nil
		}
		vote, err := d.stopReceiving(ctx, group)
		position := vote.Position
		if errors.Is(err, errStillAttached) {
			continue
		}
		if err != nil {
			return position, err
		}
		err = errors.Join(d.disk.invalidateRestoredDisk(position),
			d.files.setMarker(restoringMarker, false), d.files.setMarker(wasEmptyMarker, false))
		if err != nil {
			return position, err
		}
		// A standby that knows of a timeline that it has not reached would name that one as the parent of its own.
		laterFiles, err := d.timelines.listLaterHistoryFiles(position.Timeline)
		if err != nil {
			return position, err
		}
		if len(laterFiles) == 0 {
			d.supervisor.server.detachedVote = &vote
			continue
		}
		err = d.supervisor.killServer()
		for _, path := range laterFiles {
			err = errors.Join(err, os.Remove(path))
		}
		if err != nil {
			return position, err
		}
	}
}

func (d *detacher) stopReceiving(ctx context.Context, group *shardmap.Group) (vote shardmap.Vote, err error) {
	if d.supervisor.server.lacksSnapshot {
		return d.readPositionWithoutSQL(ctx, group)
	}
	d.supervisor.server.attachment = nil
	if err := d.resetManualConnection(ctx); err != nil {
		return vote, err
	}
	if err := d.supervisor.reloadConfiguration(group, ""); err != nil {
		return vote, err
	}
	// A new session has the new setting only after the postmaster has signaled the startup process.
	// Only a replication connection can read the timeline of the replay.
	connConfig := d.manager.Connector.BuildConfig(d.instance.Address, d.self.database)
	connConfig.RuntimeParams["replication"], connConfig.DefaultQueryExecMode = "database", pgx.QueryExecModeSimpleProtocol
	conn, err := pgx.ConnectConfig(ctx, connConfig)
	if err != nil {
		return vote, err
	}
	defer conn.Close(ctx)
	var isAttached bool
	if err := conn.QueryRow(ctx, "SELECT current_setting('primary_conninfo') <> ''").Scan(&isAttached); err != nil {
		return vote, err
	}
	if isAttached {
		return vote, errors.Join(errStillAttached, timeutil.Sleep(ctx, pollInterval))
	}
	replayLSN, err := d.waitForEndOfReplay(ctx, group, conn)
	if err != nil {
		return vote, err
	}
	receivedEnd, err := readReceivedEnd(ctx, conn)
	return shardmap.Vote{Position: shardmap.WALPosition{Timeline: receivedEnd.Timeline, LSN: replayLSN}, ReceivedLSN: receivedEnd.LSN}, err
}

// resetManualConnection removes a primary_conninfo that was set by ALTER SYSTEM, which overrides the agent's.
func (d *detacher) resetManualConnection(ctx context.Context) error {
	content, _ := os.ReadFile(d.instance.GetDataPath("postgresql.auto.conf")) // A missing file has no setting.
	if !bytes.Contains(content, []byte("primary_conninfo")) {
		return nil
	}
	conn, err := d.supervisor.getConnection(ctx)
	if err == nil {
		_, err = conn.Exec(ctx, "ALTER SYSTEM RESET primary_conninfo")
	}
	return err
}

// ensureStandby leaves a standby that accepts connections, or lacks only a snapshot for that. One that it has to start is detached.
// The instance never starts as a primary, because its disk may be old and its last commits unreplicated.
func (d *detacher) ensureStandby(ctx context.Context, group *shardmap.Group) error {
	if d.supervisor.server.postmaster == nil || !d.instance.IsStandby() {
		if err := errors.Join(d.supervisor.killServer(), d.files.checkShard()); err != nil {
			return err
		}
		if isMarked, err := d.files.markForeignWAL(d.disk.hasRecordedDisk(group)); err != nil {
			return err
		} else if isMarked {
			d.logger.Warn("the data ran as a primary without an election, or is of another cluster; a base backup replaces it " +
				"unless no other replica has data")
		}
		if !d.files.hasForeignWAL() {
			if err := d.archive.keepReadySegments(); err != nil {
				d.logger.Warn("cannot keep the unarchived WAL; take a new base backup", "error", err)
			}
		}
		if err := d.supervisor.startStandby(group, ""); err != nil {
			return err
		}
	}
	return d.waitForStandby(ctx, func() error { return d.fetcher.receiveDuringReplay(ctx, group) })
}

// waitForStandby is supervisor.waitForConsistency for ensureStandby.
func (d *detacher) waitForStandby(ctx context.Context, onDelay func() error) error {
	server := &d.supervisor.server
	if server.lacksSnapshot = server.lacksSnapshot && !d.instance.IsReady(server.postmaster); server.lacksSnapshot {
		return nil
	}
	err := d.supervisor.waitForConsistency(ctx, walEndedMessage, onDelay)
	if errors.Is(err, errLacksWAL) && d.supervisor.hasLoggedConsistency() {
		server.lacksSnapshot = true
		return nil
	}
	if err != nil && ctx.Err() == nil {
		d.supervisor.failureCount++
		cleanupErr := d.supervisor.killServer()
		if cleanupErr == nil && errors.Is(err, errLacksWAL) {
			var isRemoved bool
			if isRemoved, cleanupErr = d.files.getDataDirectory().RemoveUnfinishedSegment(); isRemoved {
				d.logger.Warn("removed the unfinished first segment of the last timeline", "error", cleanupErr)
			}
		}
		return errors.Join(fmt.Errorf("start the standby: %w", err), cleanupErr)
	}
	return err
}
