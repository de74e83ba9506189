package replica

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/failover"
	"github.com/pgrekey/pgrekey/internal/model/replicastep"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// standbyRole keeps a standby streaming from the primary.
type standbyRole struct {
	manager               *Manager
	logger                *slog.Logger
	instance              *postgres.Instance
	self                  *groupMember
	files                 *dataFiles
	supervisor            *supervisor
	slots                 *slotKeeper
	fetcher               *walFetcher
	detacher              *detacher
	rebuilder             *rebuilder
	rewinder              *rewinder
	restarter             *restarter
	replacer              *replacer
	requestReconciliation func()
}

// followPrimary keeps the standby streaming from the primary, and reports whether it has caught up.
func (s *standbyRole) followPrimary(ctx context.Context, group *shardmap.Group) (bool, error) {
	attached := s.supervisor.server.attachment
	if attached == nil || attached.Term != group.Term || !s.instance.IsStandby() {
		return false, s.attachStandby(ctx, group)
	}
	conn, err := s.supervisor.getConnection(ctx)
	if err != nil {
		return false, err
	}
	var isStreaming bool
	var replayLSN uint64
	err = conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_stat_wal_receiver WHERE status = 'streaming' AND strpos(conninfo, $1) = 0),
		(pg_last_wal_replay_lsn() - '0/0')::bigint`, s.self.formatOwnName()+incompleteNameSuffix).Scan(&isStreaming, &replayLSN)
	if err != nil {
		return false, err
	}
	switch attached.RecordCheck(time.Now(), isStreaming, replayLSN) {
	case replicastep.CaughtUp:
		if !attached.HasCaughtUp {
			attached.HasCaughtUp = true
			if err := requestAcknowledgement(ctx, s.self.buildConnConfig(group.GetPrimary()), s.self.formatOwnApplicationName()); err != nil {
				s.logger.Debug("cannot make the standby report its position", "error", err)
			}
		}
		s.supervisor.server.isCaughtUp, s.supervisor.server.hasUnreportedWAL, s.supervisor.failureCount = true, false, 0
		err = s.restarter.restartForSpareSlot(ctx, group, conn)
		return !conn.IsClosed(), err
	case replicastep.Replaying:
		s.supervisor.failureCount = 0
	case replicastep.Stalled:
		err = s.attachStandby(ctx, group)
	}
	return false, err
}

// attachStandby makes the instance a standby of the primary, after a rewind or a base backup if it needs one.
func (s *standbyRole) attachStandby(ctx context.Context, group *shardmap.Group) error {
	if s.supervisor.hasUsableData() {
		if err := s.fetcher.redirectRestore(ctx, group); err != nil {
			return err
		}
		if err := s.detacher.ensureStandby(ctx, group); err != nil {
			return err
		}
	}
	primaryAddress := s.self.formatPrimaryAddress(group)
	primary, err := s.self.buildConnector().Connect(ctx, primaryAddress, s.self.database)
	if err != nil {
		return err
	}
	defer primary.Close(ctx)
	if err := s.replacer.fencePredecessors(ctx, group, primary); err != nil {
		return err
	}
	catchUpLSN, err := readPrimaryLSN(ctx, primary, group.TimelineStart.Timeline)
	if err != nil {
		return err
	}
	if attached := s.supervisor.server.attachment; attached != nil && attached.Term == group.Term {
		s.logger.Warn("the standby does not stream although the primary is reachable")
		s.supervisor.failureCount++
	}
	if !s.isAlreadyStreaming(ctx, primary) {
		if isConnected, err := s.connectToPrimary(ctx, group, primary, primaryAddress); !isConnected || err != nil {
			return err
		}
	}
	s.supervisor.server.detachedVote = nil
	s.supervisor.server.attachment = &replicastep.Attachment{
		Term: group.Term, CatchUpLSN: catchUpLSN, StartTime: time.Now(), ProgressTime: time.Now(),
	}
	// The staging directory has what an interrupted agent left.
	return s.files.removeStaging()
}

// isAlreadyStreaming reports whether a standby that an earlier agent started streams from the primary.
func (s *standbyRole) isAlreadyStreaming(ctx context.Context, primary *pgx.Conn) bool {
	if s.supervisor.server.isConfigured || !s.supervisor.server.isAccepting {
		return false
	}
	var isStreaming bool
	err := primary.QueryRow(ctx, isStreamingQuery, s.self.formatOwnApplicationName()).Scan(&isStreaming)
	s.supervisor.server.isConfigured = err == nil && isStreaming
	return s.supervisor.server.isConfigured
}

// connectToPrimary returns false after a base backup, which the next reconciliation starts like any other data.
func (s *standbyRole) connectToPrimary(ctx context.Context, group *shardmap.Group, primary *pgx.Conn, primaryAddress string) (bool, error) {
	repair, reason := replicastep.BaseBackup, ""
	if s.supervisor.hasUsableData() {
		standby, err := s.compareWithPrimary(ctx, group, primary)
		if err != nil {
			return false, err
		}
		repair, reason = replicastep.ChooseRepair(standby)
	}
	switch repair {
	case replicastep.NoRepair:
		return true, s.supervisor.reloadConfiguration(group, primaryAddress)
	case replicastep.DropSlots:
		return true, s.restartWithoutSlots(ctx, group, primaryAddress)
	case replicastep.Rewind:
		return true, s.rewinder.rewindData(ctx, group, primary, primaryAddress)
	}
	if reason != "" {
		s.logger.Warn(reason, "position", s.supervisor.server.detachedVote.Position)
	}
	err := s.rebuilder.replaceWithBaseBackup(ctx, group, primary)
	if err == nil {
		s.requestReconciliation()
	}
	return false, err
}

// compareWithPrimary detaches the standby, and prepares its slot so that the result stays true.
func (s *standbyRole) compareWithPrimary(ctx context.Context, group *shardmap.Group, primary *pgx.Conn) (replicastep.Standby, error) {
	standby := replicastep.Standby{WasPromoted: s.files.hasMarker(promotedMarker)}
	position, err := s.detacher.detachStandby(ctx, group)
	if err != nil {
		return standby, err
	}
	if err := s.slots.prepareSlot(ctx, primary, group.TimelineStart.Timeline); err != nil {
		return standby, err
	}
	commonLSN, firstSegment, err := s.rewinder.findFork(ctx, group, primary)
	standby.HasDiverged = commonLSN != position.LSN
	if err == nil && standby.HasDiverged {
		standby.IsBelowWatermark, err = s.rewinder.waitForWatermark(ctx, group, primary, position)
	}
	if err != nil {
		return standby, err
	}
	err = primary.QueryRow(ctx, `SELECT min(right(name, 16) COLLATE "C") <= $1
		FROM pg_ls_dir('pg_wal') AS name WHERE name ~ '^[0-9A-F]{24}$'`, firstSegment).Scan(&standby.IsWALRetained)
	return standby, err
}

// restartWithoutSlots removes the slots of a demoted primary. They would retain WAL forever and
// block the synchronization of slots with the same names. SQL cannot drop one that was once synchronized.
func (s *standbyRole) restartWithoutSlots(ctx context.Context, group *shardmap.Group, primaryAddress string) error {
	if err := s.supervisor.stopServer(ctx); err != nil {
		return err
	}
	slots, err := os.ReadDir(s.instance.GetDataPath("pg_replslot"))
	isArchiveSlot := func(slot os.DirEntry) bool { return strings.HasSuffix(slot.Name(), archiveSlotSuffix) } // A standby advances that one.
	for _, slot := range slices.DeleteFunc(slots, isArchiveSlot) {
		err = errors.Join(err, os.RemoveAll(s.instance.GetDataPath("pg_replslot", slot.Name())))
	}
	if err != nil {
		return err
	}
	if err := errors.Join(s.files.setMarker(promotedMarker, false), s.supervisor.startStandby(group, primaryAddress)); err != nil {
		return err
	}
	return s.supervisor.waitUntilAccepting(ctx)
}

// followAsLearner builds the replica, and reports when it has caught up.
func (s *standbyRole) followAsLearner(ctx context.Context, group *shardmap.Group) error {
	if isReady, err := s.followPrimary(ctx, group); !isReady || group.Replacement.HasCaughtUp {
		return err
	}
	return s.self.updateGroup(ctx, failover.ReportLearnerCaughtUp(group.Term, s.self.member))
}
