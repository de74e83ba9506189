package mover

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/blocker"
	"github.com/pgrekey/pgrekey/internal/base/walpos"
	"github.com/pgrekey/pgrekey/internal/cluster/moverpb"
	"github.com/pgrekey/pgrekey/internal/datapath/applier"
	"github.com/pgrekey/pgrekey/internal/datapath/reader"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	// tailBudgetBytes is divided among a host's readers, so that a held stream cannot block another.
	tailBudgetBytes    = 96 << 20
	minTailBudgetBytes = 1 << 20
	// storeTimeout bounds one update of the map, which an etcd election can leave unanswered.
	storeTimeout = 2 * time.Second
)

// primaryKey identifies one primary's part in one move, under one schema. The zero value is no part.
type primaryKey struct {
	layoutID      int
	term          int64
	replicaIndex  int
	schemaVersion int64
}

// assignment is what a host runs for one shard.
type assignment struct {
	primary               primaryKey
	hasReader, hasApplier bool
	minGeneration         int64
	hasVerifier           bool
	verification          verificationKey
	// purgeEpoch is the epoch at which shardmap.PhasePurging began if the shard must delete moved rows, and otherwise 0.
	purgeEpoch int64
}

// shardWorkers are the workers of one primary.
type shardWorkers struct {
	*shardAccess
	primary primaryKey

	// minGeneration is that of the running reader.
	minGeneration int64
	// verification is that of the running verifier.
	verification verificationKey

	readerWorker, applierWorker, verifierWorker, deleterWorker, watchdogWorker worker
	// blockers has the errors that the workers retry without returning.
	blockers blocker.Registry
	// sessionWait is the last result of describeSessionWait.
	sessionWait atomic.Pointer[string]

	reader  atomic.Pointer[reader.Reader]
	applier atomic.Pointer[applier.Applier]
	// lastDelivery is from the end of the last reader that made progress, or from when the stream was first required.
	lastDelivery atomic.Pointer[delivery]
	// slotStatus is the watchdog's last reading, or nil.
	slotStatus atomic.Pointer[reader.SlotStatus]
	// readBytes is the COPY data that has been read since the reader started.
	readBytes                      atomic.Int64
	backfillScan, verificationScan scanTracker
	verificationResult             atomic.Pointer[moverpb.VerificationResult]
}

func (w *shardWorkers) stopUnassigned(next assignment) {
	isReplaced := next.primary != w.primary
	if isReplaced || !next.hasVerifier || next.verification != w.verification {
		w.verifierWorker.stopTask()
		w.verifierWorker.failure.Store(nil) // The end of its verification can have caused the error.
	}
	if isReplaced || !next.hasReader || next.minGeneration != w.minGeneration {
		w.readerWorker.stopTask()
	}
	if isReplaced || !next.hasApplier {
		w.applierWorker.stopTask()
	}
	if isReplaced || next.purgeEpoch == 0 {
		w.deleterWorker.stopTask()
	}
	if isReplaced {
		w.watchdogWorker.stopTask()
		w.close()
	}
}

func (w *shardWorkers) startAssigned(ctx context.Context, next assignment, shardCount int, epoch int64) {
	w.watchdogWorker.startTask(ctx, w.logger.With("worker", "watchdog"), w.runWatchdog)
	if next.hasApplier {
		w.applierWorker.startTask(w.blockers.AttachTo(ctx, "applier"), w.logger.With("worker", "applier"), w.runApplier)
	}
	if next.purgeEpoch != 0 {
		w.deleterWorker.startTask(w.blockers.AttachTo(ctx, "deleter"), w.logger.With("worker", "deleter"), func(ctx context.Context) error {
			return w.runDeleter(ctx, next.purgeEpoch)
		})
	}
	if next.hasVerifier {
		w.verification = next.verification
		w.verifierWorker.startTask(w.blockers.AttachTo(ctx, "verifier"), w.logger.With("worker", "verifier"), func(ctx context.Context) error {
			return w.runVerifier(ctx, next.verification, epoch)
		})
	}
	if next.hasReader {
		w.minGeneration = next.minGeneration
		w.lastDelivery.CompareAndSwap(nil, &delivery{time: time.Now()})
		w.readerWorker.startTask(w.blockers.AttachTo(ctx, "reader"), w.logger.With("worker", "reader"), func(ctx context.Context) error {
			return w.runReader(ctx, next.minGeneration, max(tailBudgetBytes/int64(shardCount), minTailBudgetBytes))
		})
	}
}

// confirmAssignment precedes each start of a reader or applier, which ends the sessions of any other. An agent that
// is partitioned from the controllers still reaches an attached shard, and would otherwise stop its successor forever.
func (w *shardWorkers) confirmAssignment(ctx context.Context) error {
	if group := w.mover.Shuffle.View.GetState().Groups[w.shard]; group != nil && group.Attachment == nil {
		return nil
	}
	state, err := w.mover.Store.LoadState(ctx)
	if err == nil && w.mover.listAssignments(state)[w.shard].primary != w.primary {
		return errors.New("the shard is no longer assigned to this agent")
	}
	return err
}

func (w *shardWorkers) runReader(ctx context.Context, minGeneration, tailBudgetBytes int64) error {
	if err := w.confirmAssignment(ctx); err != nil {
		return err
	}
	schema, err := w.getSchema()
	if err != nil {
		return err
	}
	reader := reader.NewReader(reader.Options{
		Schema: schema, Config: w.config, WalsenderConfig: w.buildTCPConfig(w.servers.Primary.Address), IsAttached: w.group.Attachment != nil,
		Term: w.primary.term, SynchronousStandbyCount: w.group.CountSynchronousStandbys(), MinGeneration: minGeneration,
		Shuffle: w.mover.Shuffle, Servers: w.servers, Backfill: w, TailBudgetBytes: tailBudgetBytes, Logger: w.logger,
		OnWalsenderStart: w.raiseWalsenderPriority,
		RecordRecopy:     w.recordRecopy, IsDiskLow: func() bool { return w.findDiskLevel() != shardmap.DiskNormal },
		RecordInboxBytes: func(byteCount int64) { w.mover.pacer.inboxSentBytes.Add(byteCount) },
	})
	w.readBytes.Store(0)
	w.reader.Store(reader)
	err = reader.Run(ctx)
	if position, hasProgressed := w.lastDelivery.Load().compareWithReader(reader); hasProgressed {
		w.lastDelivery.Store(&delivery{position: position, time: time.Now()})
	}
	return err
}

// delivery states that the destinations had the log up to position at time. It carries the lag over restarts of the reader.
type delivery struct {
	position walpos.LSN
	time     time.Time
}

func (d *delivery) compareWithReader(current *reader.Reader) (position walpos.LSN, hasProgressed bool) {
	position, isComplete := current.GetDelivery()
	return position, isComplete || position > d.position
}

func (w *shardWorkers) recordRecopy(ctx context.Context, ranges shardmap.RangeSet) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	_, err := w.mover.Store.UpdateMap(ctx, func(shardMap *shardmap.Map) error {
		if shardMap.Move == nil || shardMap.Move.Target.ID != w.primary.layoutID {
			return fmt.Errorf("the move to layout %d has ended", w.primary.layoutID)
		}
		if ranges.Intersect(shardMap.Move.ProtectedRanges).CountRanges() > 0 {
			return errors.New(shardmap.ProtectedRowsRemedy)
		}
		shardMap.Move.RecordRecopy(ranges)
		return nil
	})
	return err
}
