package replica

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/shardmap"
)

// stallTimeout is how long an attached standby may neither stream nor replay before it is attached again.
const stallTimeout = 5 * time.Second

// attachment describes a standby that is configured to stream from the primary of term.
type attachment struct {
	term int64
	// catchUpLSN is a flushed position of the primary, read after the standby started.
	catchUpLSN uint64
	replayLSN  uint64
	startTime  time.Time
	// progressTime is when the standby last was ready or replayed a record.
	progressTime time.Time
	// slotMissingSince is when the standby was first found without the slot of a move, or zero.
	slotMissingSince time.Time
}

// followPrimary keeps the standby streaming from the primary, and reports whether it has caught up.
func (r *replica) followPrimary(ctx context.Context, group *shardmap.Group) (bool, error) {
	attached := r.server.attachment
	if attached == nil || attached.term != group.Term || !r.instance.IsStandby() {
		return false, r.attachStandby(ctx, group)
	}
	conn, err := r.getConnection(ctx)
	if err != nil {
		return false, err
	}
	var isStreaming bool
	var replayLSN uint64
	err = conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_stat_wal_receiver WHERE status = 'streaming' AND strpos(conninfo, $1) = 0),
		(pg_last_wal_replay_lsn() - '0/0')::bigint`, r.formatOwnName()+incompleteNameSuffix).Scan(&isStreaming, &replayLSN)
	if err != nil {
		return false, err
	}
	isReady := isStreaming && replayLSN >= attached.catchUpLSN
	r.server.isCaughtUp = r.server.isCaughtUp || isReady
	if isReady || attached.replayLSN != 0 && replayLSN != attached.replayLSN {
		attached.progressTime, r.failureCount = time.Now(), 0
	}
	attached.replayLSN = replayLSN
	if time.Since(attached.progressTime) > stallTimeout {
		return false, r.attachStandby(ctx, group)
	}
	if isReady {
		r.accelerateSlotSync(ctx, group, conn)
	}
	return isReady, nil
}

// attachStandby makes the instance a standby of the primary, after a rewind or a base backup if it needs one.
func (r *replica) attachStandby(ctx context.Context, group *shardmap.Group) error {
	if r.hasUsableData() {
		if err := r.ensureStandby(ctx, group); err != nil {
			return err
		}
	}
	primaryAddress := r.manager.View.GetState().FormatReplicaAddress(group.GetPrimary())
	primary, err := r.manager.Connector.Connect(ctx, primaryAddress, r.database)
	if err != nil {
		return err
	}
	defer primary.Close(ctx)
	if err := r.fencePredecessors(ctx, group, primary); err != nil {
		return err
	}
	catchUpLSN, err := readPrimaryLSN(ctx, primary, group.TimelineStart.Timeline)
	if err != nil {
		return err
	}
	if attached := r.server.attachment; attached != nil && attached.term == group.Term {
		r.logger.Warn("the standby does not stream although the primary is reachable")
		r.failureCount++
	}
	if !r.isAlreadyStreaming(ctx, primary) {
		if err := r.connectToPrimary(ctx, group, primary, primaryAddress); err != nil {
			return err
		}
	}
	r.server.detachedPosition = nil
	r.server.attachment = &attachment{term: group.Term, catchUpLSN: catchUpLSN, startTime: time.Now(), progressTime: time.Now()}
	// The staging directory has the replaced data, or what an interrupted agent left.
	return os.RemoveAll(r.getStagingPath())
}

// isAlreadyStreaming reports whether a standby that an earlier agent started streams from the primary.
func (r *replica) isAlreadyStreaming(ctx context.Context, primary *pgx.Conn) bool {
	if r.server.isConfigured || !r.server.isAccepting {
		return false
	}
	var isStreaming bool
	err := primary.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_stat_replication WHERE application_name = $1 AND state = 'streaming')",
		r.formatOwnName()).Scan(&isStreaming)
	r.server.isConfigured = err == nil && isStreaming
	return r.server.isConfigured
}

func (r *replica) connectToPrimary(ctx context.Context, group *shardmap.Group, primary *pgx.Conn, primaryAddress string) error {
	if !r.hasUsableData() {
		return r.replaceWithBaseBackup(ctx, group, primary, primaryAddress)
	}
	position, err := r.detachStandby(ctx, group)
	if err != nil {
		return err
	}
	if err := r.prepareSlot(ctx, primary); err != nil {
		return err
	}
	commonLSN, err := r.findCommonLSN(ctx, primary, group.TimelineStart.Timeline, position)
	if err != nil {
		return err
	}
	hasDiverged := commonLSN != position.LSN
	if hasDiverged {
		canRewind, err := r.waitForWatermark(ctx, group, primary, position)
		if err != nil {
			return err
		}
		if !canRewind {
			r.logger.Warn("the standby has diverged, but no quorum of other replicas is known to have its acknowledged commits", "position", position)
			return r.replaceWithBaseBackup(ctx, group, primary, primaryAddress)
		}
		// Before version 16, pg_rewind reads the primary's timeline from its last checkpoint. A checkpoint also removes WAL.
		if _, err := primary.Exec(ctx, "CHECKPOINT"); err != nil {
			return err
		}
	}
	// pg_rewind would succeed without that WAL, but its result could not start.
	var firstSegment string
	var hasWAL bool
	err = primary.QueryRow(ctx, `SELECT segment, (SELECT min(right(name, 16) COLLATE "C") FROM pg_ls_waldir() WHERE name ~ '^[0-9A-F]{24}$') <= segment
		FROM right(pg_walfile_name('0/0'::pg_lsn + $1::bigint::numeric + 1), 16) AS segment`, commonLSN).Scan(&firstSegment, &hasWAL)
	switch {
	case err != nil:
		return err
	case !hasWAL:
		r.logger.Warn("the primary no longer has the WAL that the standby needs", "position", position)
		return r.replaceWithBaseBackup(ctx, group, primary, primaryAddress)
	case hasDiverged:
		return r.rewind(ctx, group, primaryAddress, firstSegment)
	case r.hasMarker(promotedMarker):
		return r.restartWithoutSlots(ctx, group, primaryAddress)
	default:
		return r.reloadConfiguration(group, primaryAddress)
	}
}

// prepareSlot leaves a valid, unused physical slot for this standby on the primary.
func (r *replica) prepareSlot(ctx context.Context, primary *pgx.Conn) error {
	for _, statement := range []string{
		// The sender may be serving a connection that this host no longer has.
		"SELECT pg_terminate_backend(active_pid, 1000) FROM pg_replication_slots WHERE slot_name = $1 AND active",
		"SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = $1 AND wal_status = 'lost'",
		"SELECT pg_create_physical_replication_slot($1, true) WHERE NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = $1)",
	} {
		if _, err := primary.Exec(ctx, statement, r.formatOwnName()); err != nil {
			return fmt.Errorf("prepare the replication slot: %w", err)
		}
	}
	return nil
}

// restartWithoutSlots removes the slots of a demoted primary. They would retain WAL forever and
// block the synchronization of slots with the same names. SQL cannot drop one that was once synchronized.
func (r *replica) restartWithoutSlots(ctx context.Context, group *shardmap.Group, primaryAddress string) error {
	if err := r.stopServer(ctx); err != nil {
		return err
	}
	slots, err := os.ReadDir(r.instance.GetDataPath("pg_replslot"))
	for _, slot := range slots {
		err = errors.Join(err, os.RemoveAll(r.instance.GetDataPath("pg_replslot", slot.Name())))
	}
	if err != nil {
		return err
	}
	if err := errors.Join(r.setMarker(promotedMarker, false), r.startStandby(group, primaryAddress)); err != nil {
		return err
	}
	return r.waitUntilAccepting(ctx)
}
