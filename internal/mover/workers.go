package mover

import (
	"context"
	"errors"
	"log/slog"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/change"
	"github.com/pgrekey/pgrekey/internal/postgres"
	"github.com/pgrekey/pgrekey/internal/shardmap"
	"github.com/pgrekey/pgrekey/internal/source"
	"github.com/pgrekey/pgrekey/internal/target"
	"github.com/pgrekey/pgrekey/internal/throttle"
	"github.com/pgrekey/pgrekey/internal/verify"
)

const (
	// tailBudgetBytes is divided among a host's readers, so that a held stream cannot block another.
	tailBudgetBytes    = 96 << 20
	minTailBudgetBytes = 1 << 20

	// termNamePrefix and the term form the application_name of the workers of an attached shard.
	termNamePrefix = "pgrekey_term_"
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
}

// shardWorkers are the workers of one primary.
type shardWorkers struct {
	mover   *Mover
	shard   string
	primary primaryKey
	// shardMap is any version of the map during the move that has primary.schemaVersion.
	shardMap *shardmap.Map
	// config uses the Unix socket of a managed instance.
	config, tcpConfig       *pgx.ConnConfig
	synchronousStandbyCount int
	logger                  *slog.Logger

	// window bounds the reads of the backfill and the verification, with the commits of windowSession.
	window        *throttle.Window
	windowSession *windowSession

	// minGeneration is that of the running reader.
	minGeneration                                             int64
	readerWorker, applierWorker, watchdogWorker, ticketWorker worker

	reader       atomic.Pointer[source.Reader]
	applier      atomic.Pointer[target.Applier]
	verification atomic.Pointer[verify.Session]
	// readerSeenTime is when the outgoing stream was last known to be open, or was first required.
	readerSeenTime atomic.Pointer[time.Time]
}

func newShardWorkers(m *Mover, state *shardmap.State, shard string, primary primaryKey) *shardWorkers {
	group := state.Groups[shard]
	config := m.Connector.WithLogin(group.GetLogin()).BuildConfig(state.FormatPrimaryAddress(group), state.Map.Database)
	tcpConfig := config
	if group.Attachment != nil {
		config.RuntimeParams["application_name"] = termNamePrefix + strconv.FormatInt(group.Term, 10)
	} else {
		config = config.Copy()
		postgres.UseLocalSocket(config)
	}
	session := newWindowSession(config)
	return &shardWorkers{
		mover: m, shard: shard, primary: primary, shardMap: state.Map, logger: m.Logger.With("shard", shard),
		config: config, tcpConfig: tcpConfig, window: throttle.NewWindow(session.runCommit), windowSession: session,
		synchronousStandbyCount: group.CountSynchronousStandbys(),
	}
}

func (w *shardWorkers) stopUnassigned(next assignment) {
	isReplaced := next.primary != w.primary
	if isReplaced || !next.hasReader || next.minGeneration != w.minGeneration {
		w.readerWorker.stop()
	}
	if isReplaced || !next.hasApplier {
		w.applierWorker.stop()
		w.ticketWorker.stop()
	}
	if isReplaced {
		w.watchdogWorker.stop()
		w.windowSession.close()
	}
}

func (w *shardWorkers) startAssigned(ctx context.Context, next assignment, shardCount int) {
	w.watchdogWorker.start(ctx, w.logger.With("worker", "watchdog"), w.runWatchdog)
	if next.hasApplier {
		w.applierWorker.start(ctx, w.logger.With("worker", "applier"), w.runApplier)
		w.ticketWorker.start(ctx, w.logger.With("worker", "tickets"), w.confirmTickets)
	}
	if next.hasReader {
		w.minGeneration = next.minGeneration
		w.readerSeenTime.CompareAndSwap(nil, new(time.Now()))
		w.readerWorker.start(ctx, w.logger.With("worker", "reader"), func(ctx context.Context) error {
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
	schema, err := change.NewSchema(w.shardMap, w.shard)
	if err != nil {
		return err
	}
	reader := source.NewReader(source.Options{
		Schema: schema, Config: w.config, WalsenderConfig: w.tcpConfig,
		Term: w.primary.term, SynchronousStandbyCount: w.synchronousStandbyCount, MinGeneration: minGeneration,
		Shuffle: w.mover.Shuffle, CopyBudget: w.mover.copyBudget, TailBudgetBytes: tailBudgetBytes, Logger: w.logger,
		Pacer: &readerPacer{workers: w, isForward: schema.IsForward()},
	})
	w.reader.Store(reader)
	err = reader.Run(ctx)
	if reader.HasOpened() {
		w.readerSeenTime.Store(new(time.Now()))
	}
	return err
}

func (w *shardWorkers) runApplier(ctx context.Context) error {
	if err := w.confirmAssignment(ctx); err != nil {
		return err
	}
	schema, err := change.NewSchema(w.shardMap, w.shard)
	if err != nil {
		return err
	}
	applier := target.NewApplier(target.Options{Schema: schema, Config: w.config, Shuffle: w.mover.Shuffle, Logger: w.logger})
	w.applier.Store(applier)
	return applier.Run(ctx)
}
