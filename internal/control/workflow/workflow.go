// Package workflow drives a move from start to abort or retirement.
//
// An operator's command only changes the map. The leading controller then runs one
// idempotent step after another, chosen from the map alone, so any controller can
// continue where another stopped. Steps stay safe when a deposed leader repeats
// them: map updates check the phase, and shards check the epoch.
package workflow

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/cluster/eventlog"
	"github.com/pgrekey/pgrekey/internal/control/traffic"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/sequence"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

const (
	// retryInterval also lets the writes that a failed cut held pass before the next one.
	retryInterval = 250 * time.Millisecond
	// storeTimeout bounds one update of the map, which an etcd election can leave unanswered.
	storeTimeout = 2 * time.Second
)

// Store is the durable shared state.
type Store interface {
	shardmap.MapStore
	eventlog.Store
	LoadState(ctx context.Context) (*shardmap.State, error)
	CreateGroups(ctx context.Context, layout *shardmap.Layout) error
	UpdateGroup(ctx context.Context, name string, update func(*shardmap.Group) error) (*shardmap.Group, error)
	DeleteGroup(ctx context.Context, name string) error
}

// Workflow has the operator's commands, which any controller serves, and Run, for the leader.
type Workflow struct {
	Store     Store
	Shuffle   *shuffle.Client
	Connector *postgres.Connector
	// Traffic is nil if the routers are not asked about a plan.
	Traffic *traffic.Collector
	// Installation has pg_dump.
	Installation *postgres.Installation
	// PostgresSettings has the configuration's overrides for managed instances.
	PostgresSettings map[string]string
	// WaitUntilReady returns when each of shards has a primary and a quorum.
	WaitUntilReady func(ctx context.Context, shards []string) error
	Logger         *slog.Logger
}

// driver is the state of one leadership. It implements cutover.Cluster.
type driver struct {
	*Workflow
	connections shardconn.Cache
	waits       waitRegistry
	// writtenEpoch is the epoch of this driver's last update of the map.
	writtenEpoch  int64
	cuts          cutHistory
	earlyDump     earlyDump
	passedStreams passedStreams
	// passedBounds has the values that the followers of the next cut have passed.
	passedBounds sequence.Bounds
	// firstOwners has the followers of the next cut that own no range before it.
	firstOwners []string
	parity      parityState
	mapCopies   copyBarrier
	failovers   failoverTracker
	// consumerRequestID is the cutover that has passed requireConsumers.
	consumerRequestID int64
	// checkedShards has the shards that compareEpochs has read.
	checkedShards map[string]bool
	// trafficVerdict is the newest result of judgeTraffic, or nil.
	trafficVerdict atomic.Pointer[trafficVerdict]
}

// step advances the move of a map by one unit.
type step func(d *driver, ctx context.Context, shardMap *shardmap.Map) error

var (
	// errSuperseded means that the map has changed in a way that makes the step obsolete.
	errSuperseded = errors.New("the step was superseded")
	// errUnchanged makes an update of the map write nothing.
	errUnchanged = errors.New("the map is unchanged")
)

// waitingError is the reason for a wait that belongs to normal progress.
type waitingError struct{ error }

// Run drives moves and ends migrations until ctx ends.
func (w *Workflow) Run(ctx context.Context) {
	d := &driver{Workflow: w, checkedShards: map[string]bool{}}
	d.mapCopies.primaries = w.getPrimaries(&d.connections)
	defer d.connections.CloseConnections(ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { w.resolveMigrations(ctx) })
	tasks.Go(func() { w.confirmMaps(ctx) })
	tasks.Go(func() { d.failovers.watchFailovers(ctx, w.Shuffle.View) })
	// A restore can write the first map, in the format of an earlier release.
	if _, err := w.Shuffle.View.WaitUntil(ctx, func(state *shardmap.State) bool { return state.Map != nil }); err != nil {
		return
	}
	d.upgradeFormats(ctx)
	tasks.Go(func() { w.detectStaleMap(ctx) })
	tasks.Go(func() { w.repairLostCuts(ctx) })
	tasks.Go(func() { w.maintainExclusion(ctx) })
	tasks.Go(func() { w.recordOutcomes(ctx) })
	tasks.Go(func() { w.paceHosts(ctx) })
	tasks.Go(func() { w.distributeMapCopies(ctx) })
	tasks.Go(func() { w.balanceSequences(ctx) })
	tasks.Go(func() { w.maintainRecordedSQL(ctx) })
	tasks.Go(func() { w.checkAssumptions(ctx) })
	tasks.Go(func() { w.manageIndexOutages(ctx) })
	tasks.Go(func() { w.judgeTraffic(ctx, &d.trafficVerdict) })
	for {
		state, err := w.Shuffle.View.WaitUntil(ctx, func(state *shardmap.State) bool {
			return state.Map != nil && !state.Map.IsUnconfirmed && state.Map.Epoch >= d.writtenEpoch &&
				(state.Map.Move == nil && d.connections.IsInUse() || chooseStep(state.Map.Move) != nil)
		})
		if err != nil || ctx.Err() != nil {
			return
		}
		if state.Map.Move == nil {
			d.connections.CloseConnections(ctx)
			d.parity = parityState{}
			continue
		}
		d.runStep(ctx, state.Map)
	}
}

// chooseStep returns nil if move needs nothing.
func chooseStep(move *shardmap.Move) step {
	if move == nil {
		return nil
	}
	var command shardmap.Command
	if move.Request != nil && !move.Request.IsDone {
		command = move.Request.Command
	}
	switch {
	case move.Cut != nil:
		return (*driver).resolveCut
	case move.Phase == shardmap.PhaseAborting, move.Phase == shardmap.PhaseRetiring:
		return (*driver).removeMove
	case move.Phase == shardmap.PhasePurging:
		return (*driver).waitForPurge
	case command == shardmap.CommandAbort:
		return (*driver).abortMove
	case needsRollbackRequest(move):
		return (*driver).requestRollback
	}
	switch move.Phase {
	case shardmap.PhaseProvisioning:
		return requireMapCopy((*driver).provisionTargets)
	case shardmap.PhasePreparing:
		return (*driver).prepareShards
	case shardmap.PhaseCopying, shardmap.PhaseReversing:
		return (*driver).waitForStreams
	default:
		return commandSteps[command]
	}
}

var commandSteps = map[shardmap.Command]step{
	shardmap.CommandVerify:   requireAssumptions((*driver).verifyMove),
	shardmap.CommandCutover:  requireHealthyTraffic(requireConsumers(requireAssumptions((*driver).cutOver))),
	shardmap.CommandRollback: (*driver).rollBack,
	shardmap.CommandRetire:   (*driver).retireMove,
}

func getRequestID(move *shardmap.Move) int64 {
	if move == nil || move.Request == nil {
		return 0
	}
	return move.Request.ID
}

// runStep runs the next step until it returns or the operator issues another command, and records why it failed.
func (d *driver) runStep(ctx context.Context, shardMap *shardmap.Map) {
	stepCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		_, _ = d.Shuffle.View.WaitUntil(stepCtx, func(state *shardmap.State) bool {
			return getRequestID(state.Map.Move) != getRequestID(shardMap.Move) || isInterruptedByMigration(shardMap, state.Map)
		})
		cancel(errSuperseded)
	}()
	next := chooseStep(shardMap.Move)
	if isHeldByMigration(shardMap) {
		next = (*driver).waitForMigration
	}
	err := checkNotStale(shardMap)
	if shardMap.Move.Cut == nil { // A cut holds writes, and the shards refuse the steps of an old one.
		err = d.compareEpochs(stepCtx, shardMap, d.checkedShards)
	}
	if err == nil {
		stopWatching := d.watchStalledShards(ctx, shardMap)
		err = next(d, stepCtx, shardMap)
		stopWatching()
	}
	if stepCtx.Err() != nil {
		return
	}
	if _, isWaiting := errors.AsType[waitingError](err); isWaiting || err == nil || errors.Is(err, errSuperseded) {
		d.setBlockedReason(ctx, shardMap, "")
		if err == nil || isWaiting {
			return
		}
	} else if d.setBlockedReason(ctx, shardMap, err.Error()) {
		d.Logger.Warn("the move is blocked", "phase", shardMap.Move.Phase, "error", err)
	}
	if cut := d.Shuffle.View.GetState().Map.Move.GetCut(); cut != nil && shardMap.Move.Cut == nil {
		return // The cut that this step left holds writes.
	}
	_ = timeutil.Sleep(stepCtx, retryInterval)
}

// setBlockedReason reports whether reason is new. A failure is ignored, since the next step repeats the call.
func (d *driver) setBlockedReason(ctx context.Context, shardMap *shardmap.Map, reason string) bool {
	if shardMap.Move.BlockedReason == reason {
		return false
	}
	_, _ = d.UpdateMap(ctx, func(newest *shardmap.Map) error {
		if newest.Move == nil || newest.Move.Target.ID != shardMap.Move.Target.ID || newest.Move.BlockedReason == reason {
			return errUnchanged
		}
		newest.Move.BlockedReason = reason
		return nil
	})
	return true
}

// UpdateMap implements shardmap.MapStore.
func (d *driver) UpdateMap(ctx context.Context, update func(*shardmap.Map) error) (*shardmap.Map, error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	written, err := d.Store.UpdateMap(ctx, update)
	if err == nil {
		d.writtenEpoch = written.Epoch
	}
	return written, err
}

// updateMove applies update if the move still has the phase and the request of expected, and no cut.
func (d *driver) updateMove(ctx context.Context, expected *shardmap.Map, update func(*shardmap.Map)) error {
	err := d.mapCopies.updateMap(ctx, d, func(newest *shardmap.Map) error {
		move := newest.Move
		if move == nil || move.Target.ID != expected.Move.Target.ID || move.Phase != expected.Move.Phase ||
			getRequestID(move) != getRequestID(expected.Move) || move.Cut != nil || !move.HasSameOwners(expected.Move) {
			return errSuperseded
		}
		move.BlockedReason = ""
		update(newest)
		return checkUpdateDuringMigration(expected, newest)
	})
	if err != nil {
		return fmt.Errorf("update the map: %w", err)
	}
	return nil
}

func setPhase(shardMap *shardmap.Map, phase shardmap.Phase) {
	move := shardMap.Move
	move.Phase, move.PhaseEpoch, move.PhaseStartTimes[phase] = phase, shardMap.Epoch, time.Now()
	if move.Result = nil; phase == shardmap.PhaseRetiring && move.IsPartial() {
		move.Result = move.Target.BuildResult(shardMap.Current)
	}
	if phase != shardmap.PhaseProvisioning {
		move.AttachedGroups, move.ReplicaLimits = nil, nil
	}
}

func (d *driver) enterPhase(ctx context.Context, shardMap *shardmap.Map, phase shardmap.Phase) error {
	d.Logger.Info("the move enters a phase", "phase", phase)
	return d.updateMove(ctx, shardMap, func(newest *shardmap.Map) { setPhase(newest, phase) })
}
