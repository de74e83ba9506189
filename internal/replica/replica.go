package replica

import (
	"context"
	"errors"
	"log/slog"
	"math/bits"
	"path/filepath"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgrekey/pgrekey/internal/clusterstatus"
	"github.com/pgrekey/pgrekey/internal/failover"
	"github.com/pgrekey/pgrekey/internal/postgres"
	"github.com/pgrekey/pgrekey/internal/process"
	"github.com/pgrekey/pgrekey/internal/shardmap"
)

const (
	// checkInterval is the time between two reconciliations of a ready replica.
	checkInterval = 500 * time.Millisecond
	// minRetryDelay doubles up to checkInterval while a replica is not ready.
	minRetryDelay = 10 * time.Millisecond
	// errorReportDelay keeps the errors of an ordinary failover out of the status.
	errorReportDelay = 3 * time.Second
	// maxFailureCount is the number of failed starts, or of stalls, after which a standby's data is replaced.
	maxFailureCount = 3
)

// replica controls one instance.
type replica struct {
	manager  *Manager
	logger   *slog.Logger
	instance *postgres.Instance
	shard    string
	database string
	// member is, or as a learner will be, at index in Group.Replicas.
	member shardmap.Replica
	index  int

	mutex sync.Mutex
	// group is nil once it has been deleted or no longer has member.
	group *shardmap.Group
	// cancelTerm interrupts the reconciliation when the term changes.
	cancelTerm   context.CancelFunc
	groupChanged chan struct{}
	isReady      bool
	// persistentError is the last error, once errors have repeated for errorReportDelay.
	persistentError error

	// The remaining fields belong to the goroutine of run.
	server       server
	failureCount int
	// knownReplicas is Group.Replicas at the last reconciliation.
	knownReplicas []shardmap.Replica
	// failedSwitchoverID keeps a late view from repeating a switchover after the routers have resumed.
	failedSwitchoverID string
	// errorCount is the number of consecutive failed reconciliations, which began at errorSince.
	errorCount int
	errorSince time.Time
}

// server is the knowledge about one postmaster. It is reset when the postmaster exits.
type server struct {
	// postmaster is nil if none is running.
	postmaster   *process.Process
	isAccepting  bool
	isConfigured bool
	pausedSince  time.Time
	// promotedTerm is the term in which this agent promoted the postmaster, or 0.
	promotedTerm int64
	// isCaughtUp is shardmap.Vote.IsCaughtUp.
	isCaughtUp bool
	// detachedPosition is the end of the WAL while the standby receives none, or nil.
	detachedPosition *shardmap.WALPosition
	// attachment is nil unless the standby is configured to stream.
	attachment *attachment
	// conn is a cached connection to the instance, or nil.
	conn *pgx.Conn
	// primaryConn is the connection of accelerateSlotSync, or nil.
	primaryConn *pgx.Conn
}

func newReplica(manager *Manager, state *shardmap.State, group *shardmap.Group, member shardmap.Replica, index int) *replica {
	return &replica{
		manager: manager, logger: manager.Logger.With("shard", group.Name), shard: group.Name, database: state.Settings.Database, index: index,
		member: member, knownReplicas: group.Replicas,
		instance: manager.newInstance(filepath.Join(manager.getShardsDirectory(), group.Name), state.FormatReplicaAddress(member)),
		group:    group, cancelTerm: func() {}, groupChanged: make(chan struct{}, 1),
	}
}

func (r *replica) setGroup(group *shardmap.Group) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if group == r.group || r.group == nil {
		return
	}
	if group != nil {
		if member, _ := group.FindMember(r.member.Host); member != r.member {
			group = nil
		}
	}
	if group == nil || group.Term != r.group.Term {
		r.cancelTerm()
		r.isReady = false
	}
	r.group = group
	select {
	case r.groupChanged <- struct{}{}:
	default:
	}
}

// run reconciles the instance until ctx ends or the group is deleted.
func (r *replica) run(ctx context.Context) {
	r.server.postmaster = r.instance.FindPostmaster()
	defer r.closeConnections()
	for delay, term := minRetryDelay, int64(0); ctx.Err() == nil; {
		termCtx, cancel := context.WithCancel(ctx)
		r.mutex.Lock()
		group := r.group
		r.cancelTerm = cancel
		r.mutex.Unlock()
		if group == nil {
			cancel()
			return
		}
		isReady, err := r.reconcile(termCtx, group)
		if isReady {
			r.recordDisk(termCtx, group)
			r.finishReplacement(termCtx, group)
		}
		if termCtx.Err() == nil {
			r.recordResult(isReady, err)
		}
		cancel()
		switch {
		case isReady:
			delay = checkInterval
		case group.Term != term || r.server.attachment != nil && time.Since(r.server.attachment.startTime) < checkInterval:
			delay, term = minRetryDelay, group.Term
		default:
			delay = min(2*delay, checkInterval)
		}
		r.waitForChange(ctx, delay)
	}
}

func (r *replica) waitForChange(ctx context.Context, timeout time.Duration) {
	var exited <-chan struct{}
	if r.server.postmaster != nil {
		exited = r.server.postmaster.Exited
	}
	select {
	case <-ctx.Done():
	case <-r.groupChanged:
	case <-exited:
	case <-time.After(timeout):
	}
}

// reconcile takes the next steps that group requires of this replica, and reports whether it is ready.
func (r *replica) reconcile(ctx context.Context, group *shardmap.Group) (bool, error) {
	if err := errors.Join(r.discardFailedServer(), r.installSyncedCopy()); err != nil {
		return false, err
	}
	if r.applyMembership(group); r.isLearner(group) {
		return false, r.followAsLearner(ctx, group)
	}
	isPrimary := r.index == group.PrimaryIndex
	if group.TimelineStart.Timeline == 0 {
		if isPrimary {
			return false, r.createPrimary(ctx, group)
		}
		return false, nil
	}
	if err := r.setMarker(unpublishedMarker, false); err != nil {
		return false, err
	}
	switch {
	case group.Election != nil:
		return false, r.takePartInElection(ctx, group)
	case isPrimary:
		return r.servePrimary(ctx, group)
	case group.RestartIndex != nil && *group.RestartIndex == r.index:
		return false, r.restartStandby(ctx, group)
	default:
		return r.followPrimary(ctx, group)
	}
}

func (r *replica) updateGroup(ctx context.Context, step failover.Step) error {
	_, err := r.manager.Store.UpdateGroup(ctx, r.shard, step)
	if errors.Is(err, failover.ErrObsolete) {
		return nil // The view is about to deliver the newer group.
	}
	return err
}

func (r *replica) recordResult(isReady bool, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isReady = isReady
	if err == nil {
		r.errorCount, r.persistentError = 0, nil
		return
	}
	if r.errorCount++; r.errorCount == 1 {
		r.errorSince = time.Now()
	}
	if bits.OnesCount(uint(r.errorCount)) == 1 { //nolint:gosec // It is positive.
		r.logger.Warn("cannot reconcile the instance; retrying", "attempt", r.errorCount, "error", err)
	}
	if r.errorCount > 2*maxFailureCount && time.Since(r.errorSince) > errorReportDelay {
		r.persistentError = err
	}
}

func (r *replica) buildReport() clusterstatus.ReplicaReport {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	report := clusterstatus.ReplicaReport{PID: r.instance.FindPostmasterPID(), DataDirectory: r.instance.GetDataPath()}
	report.IsReady = r.isReady && report.PID != 0
	if r.persistentError != nil {
		report.Error = r.persistentError.Error()
		_, report.IsWaitingForPeer = errors.AsType[*pgconn.ConnectError](r.persistentError)
	}
	return report
}
