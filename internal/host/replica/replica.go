package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/fileutil"
	"github.com/pgrekey/pgrekey/internal/cluster/clusterstatus"
	"github.com/pgrekey/pgrekey/internal/model/failover"
	"github.com/pgrekey/pgrekey/internal/model/replicastep"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// maxFailureCount is the number of failed starts, or of stalls, after which a standby's data is replaced.
const maxFailureCount = 3

// replica reconciles one instance with its group: replicastep.ChooseAction decides, and a component acts.
type replica struct {
	shard    string
	manager  *Manager
	logger   *slog.Logger
	instance *postgres.Instance
	// Except for health, the components belong to the goroutine of run.
	archive    *walArchive
	self       *groupMember
	health     *health
	files      *dataFiles
	settings   *configurator
	supervisor *supervisor
	disk       *diskIdentity
	fetcher    *walFetcher
	voter      *voter
	restarter  *restarter
	replacer   *replacer
	standby    *standbyRole
	primary    *primaryRole

	mutex sync.Mutex
	// group is nil once it has been deleted or no longer has the member.
	group *shardmap.Group
	// cancelTerm interrupts the reconciliation when the term changes.
	cancelTerm   context.CancelFunc
	groupChanged chan struct{}
}

func (r *replica) setGroup(group *shardmap.Group) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if group == r.group || r.group == nil {
		return
	}
	if group != nil {
		if member, _ := group.FindMember(r.self.member.Host); member != r.self.member {
			group = nil
		}
	}
	if group == nil || group.Term != r.group.Term {
		r.cancelTerm()
		r.health.clearReadiness()
	}
	r.group = group
	sendWithoutBlocking(r.groupChanged)
}

// run reconciles the instance until ctx ends or the group is deleted.
func (r *replica) run(ctx context.Context) {
	r.supervisor.server.postmaster = r.instance.FindPostmaster()
	defer r.supervisor.closeConnections()
	var backoff replicastep.Backoff
	for ctx.Err() == nil {
		termCtx, cancel := context.WithCancel(ctx)
		r.mutex.Lock()
		group := r.group
		r.cancelTerm = cancel
		r.mutex.Unlock()
		if group == nil {
			cancel()
			return
		}
		isReady, err := r.reconcileInstance(termCtx, group)
		if isReady {
			r.supervisor.applyRetention(group)
			if err := r.files.recordSystemID(); err != nil {
				r.logger.Debug("cannot record the system identifier", "error", err)
			}
			r.disk.recordDisk(termCtx, group)
			r.standby.rewinder.recordRewindEnd(termCtx, group)
			r.replacer.finishReplacement(termCtx, group)
			r.checkArchive(termCtx, group)
			isReady = !r.archive.isCopying
		}
		if termCtx.Err() == nil {
			r.health.recordResult(isReady, group.Election != nil, err)
		}
		cancel()
		r.waitForChange(ctx, backoff.ChooseDelay(time.Now(), group.Term, isReady, r.supervisor.server.attachment))
	}
}

func (r *replica) checkArchive(ctx context.Context, group *shardmap.Group) {
	if !r.archive.isDue(r.supervisor.server.attachment) {
		return
	}
	var primaryConfig *pgx.ConnConfig
	if r.self.index != group.PrimaryIndex {
		primaryConfig = r.self.buildConnConfig(group.GetPrimary())
	}
	err := r.archive.runCheck(ctx, r.self.buildConnConfig(r.self.member), primaryConfig, group.TimelineStart.Timeline)
	if err := errors.Join(err, r.clearArchiveGap(ctx, group)); err != nil {
		r.logger.Warn("cannot check the WAL archive; retrying", "error", err)
	}
}

func (r *replica) waitForChange(ctx context.Context, timeout time.Duration) {
	var exited <-chan struct{}
	if r.supervisor.server.postmaster != nil {
		exited = r.supervisor.server.postmaster.Exited
	}
	select {
	case <-ctx.Done():
	case <-r.groupChanged:
	case <-exited:
	case <-time.After(timeout):
	}
}

// reconcileInstance takes the next steps that group requires of this replica, and reports whether it is ready.
func (r *replica) reconcileInstance(ctx context.Context, group *shardmap.Group) (bool, error) {
	if err := r.manager.inventory.checkOrigin(group); err != nil {
		return false, err
	}
	if err := errors.Join(r.discardReaddressedServer(), r.supervisor.discardFailedServer(), r.files.installSyncedCopy()); err != nil {
		return false, err
	}
	defer r.fetcher.stopReceiver()
	r.replacer.applyMembership(group)
	if group.TimelineStart.Timeline != 0 {
		if err := r.files.setMarker(unpublishedMarker, false); err != nil {
			return false, err
		}
	}
	if err := r.recordRestore(ctx, group); err != nil {
		return false, err
	}
	if len(group.Replicas) == 1 && !r.supervisor.server.isConfigured {
		if err := r.archive.queueRecoveredHistory(); err != nil {
			r.logger.Warn("cannot archive the timeline history; take a new base backup", "error", err)
		}
	}
	if len(group.Replicas) == 1 && r.supervisor.server.postmaster == nil && !r.files.getDataDirectory().IsShutDown() {
		if err := r.archive.markReadyFilesInherited(); err != nil {
			r.logger.Warn("cannot mark the unarchived WAL, so archive_command can fail on a duplicate", "error", err)
		}
	}
	return r.executeAction(ctx, group, replicastep.ChooseAction(r.observeInstance(), group))
}

// discardReaddressedServer kills an adopted postmaster that listens on a former address of the host, where no client looks for it.
func (r *replica) discardReaddressedServer() error {
	if server := &r.supervisor.server; server.postmaster == nil || server.logOffset != nil || !r.instance.ListensOnOtherHost() {
		return nil
	}
	r.logger.Warn("PostgreSQL listens on a former address of the host; restarting it", "address", r.instance.Address)
	return r.supervisor.killServer()
}

// recordRestore precedes the start of a data directory, and so the election that would adopt its timeline.
func (r *replica) recordRestore(ctx context.Context, group *shardmap.Group) error {
	if r.supervisor.server.postmaster != nil {
		return nil
	}
	directory := r.files.getDataDirectory()
	isOnlyReplica := len(group.Replicas) == 1 && r.self.member == group.GetPrimary() // Its agent takes no base backup.
	isBackup := directory.HasReadArchive() || isOnlyReplica && fileutil.IsPresent(r.instance.GetDataPath("backup_label"))
	if timeline := directory.FindLastTimeline(); failover.IsUnrecordedRestore(group, timeline, isBackup) {
		return r.self.updateGroup(ctx, failover.RecordRestore(timeline, isBackup))
	}
	if isOnlyReplica {
		return r.disk.recordOldDisk(ctx, group)
	}
	return nil
}

func (r *replica) observeInstance() replicastep.Observation {
	return replicastep.Observation{
		Member: r.self.member, Index: r.self.index, FailedSwitchoverID: r.primary.failedSwitchoverID,
		HasCompleteData: r.files.hasCompleteData(), IsReplacingEmptyDisk: r.files.hasMarker(wasEmptyMarker),
		IsRunningAsPrimary: r.supervisor.server.postmaster != nil && !r.instance.IsStandby() && !r.primary.isPausedTooLong(),
	}
}

func (r *replica) executeAction(ctx context.Context, group *shardmap.Group, action replicastep.Action) (isReady bool, err error) {
	switch action {
	case replicastep.Wait:
		err = r.files.checkShard()
	case replicastep.Follow:
		return r.standby.followPrimary(ctx, group)
	case replicastep.ServePrimary:
		if err := r.replacer.promoteLearner(ctx, group); err != nil {
			r.logger.Debug("cannot make the new replica a voter yet", "error", err)
		}
		return true, r.primary.servePrimary(ctx, group)
	case replicastep.StartOnlyReplica:
		if err = r.primary.ensurePrimary(ctx, group); err == nil {
			return true, r.primary.servePrimary(ctx, group)
		}
	case replicastep.ReportLostData:
		err = fmt.Errorf("%s has no data and the shard has no other replica; restore it from a backup", r.instance.GetDataPath())
	case replicastep.CreatePrimary:
		err = r.primary.createPrimary(ctx, group)
	case replicastep.StartElection:
		r.logger.Info("the primary is not running; starting an election", "term", group.Term+1)
		err = r.killAndUpdateGroup(ctx, failover.StartElection(group.Term, true))
	case replicastep.ConfirmStopped:
		err = r.killAndUpdateGroup(ctx, failover.ConfirmPrimaryStopped(group.Term))
	case replicastep.HandOver:
		err = r.primary.handOverPrimary(ctx, group)
	case replicastep.Vote:
		err = r.voter.voteWithData(ctx, group)
	case replicastep.VoteEmpty:
		err = r.voter.voteWithoutData(ctx, group)
	case replicastep.Promote:
		err = r.voter.becomePrimary(ctx, group)
	case replicastep.FollowLearner:
		err = r.standby.followAsLearner(ctx, group)
	case replicastep.RestartStandby:
		err = r.restarter.restartStandby(ctx, group)
	}
	return false, err
}

func (r *replica) killAndUpdateGroup(ctx context.Context, step failover.Step) error {
	if err := r.supervisor.killServer(); err != nil {
		return err
	}
	return r.self.updateGroup(ctx, step)
}

func (r *replica) buildReport() clusterstatus.ReplicaReport {
	report := clusterstatus.ReplicaReport{PID: r.instance.FindPostmasterPID(), DataDirectory: r.instance.GetDataPath()}
	report.HasUnarchivedWAL = r.archive.hasUnarchivedSegments()
	return r.health.completeReport(report)
}
