// Package source reads one shard once, by snapshot and by logical decoding, and
// fans its rows and changes out to every shard of the other layout.
//
// A Reader keeps no durable state besides its slot. The destinations record what
// they have, and a new Reader continues from their records.
package source

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/pgrekey/pgrekey/internal/change"
	"github.com/pgrekey/pgrekey/internal/drift"
	"github.com/pgrekey/pgrekey/internal/failpoint"
	"github.com/pgrekey/pgrekey/internal/fence"
	"github.com/pgrekey/pgrekey/internal/postgres"
	"github.com/pgrekey/pgrekey/internal/shuffle"
	"github.com/pgrekey/pgrekey/internal/shuffle/shufflepb"
)

// Pacer tells the backfill when and how fast it may read.
type Pacer interface {
	// WaitForBytes blocks until the backfill may send byteCount more bytes.
	WaitForBytes(ctx context.Context, byteCount int) error
	// RecordInboxBytes reports that the tail has added byteCount bytes to an inbox.
	RecordInboxBytes(byteCount int64)
	// WaitUntilResumed blocks while the backfill is suspended.
	WaitUntilResumed(ctx context.Context) error
	GetMaxSnapshotAge() time.Duration
}

// Options configures a Reader.
type Options struct {
	Schema *change.Schema
	// Config connects to the shard's primary as the administrator.
	Config *pgx.ConnConfig
	// WalsenderConfig does so over TCP, because unreadDataTimeout has no effect on a Unix socket.
	WalsenderConfig *pgx.ConnConfig
	// Term is the term of the shard's replica group.
	Term int64
	// SynchronousStandbyCount is the number of standbys that make a commit durable.
	SynchronousStandbyCount int
	// MinGeneration forces a new generation if the destinations have a lower one.
	MinGeneration int64
	Shuffle       *shuffle.Client
	// CopyBudget has CopyBudgetBytes, and is shared by all Readers of a process.
	CopyBudget *semaphore.Weighted
	// TailBudgetBytes bounds the decoded changes that are not yet acknowledged.
	TailBudgetBytes int64
	Pacer           Pacer
	Logger          *slog.Logger
}

// Reader is one run of a shard's outgoing stream.
type Reader struct {
	Options

	// history and generation are constant once tail is set.
	history    *logHistory
	generation int64
	// copyWorkerCount is the number of parallel COPY statements.
	copyWorkerCount int
	// destinationBudgets has the rows in flight to each destination.
	destinationBudgets []*semaphore.Weighted
	// copies has the tables of the newest snapshot, or is nil.
	copies atomic.Pointer[[]*tableCopy]
	// tail is nil until the stream is open.
	tail atomic.Pointer[tail]
	// readBytes is the COPY data that this Reader has read.
	readBytes atomic.Int64
	fetcher   rowFetcher
}

var errNotRunning = errors.New("the stream is not running")

// NewReader returns a Reader on which Run can be called once.
func NewReader(options Options) *Reader {
	r := &Reader{Options: options}
	for range r.Schema.PeerLayout.Shards {
		r.destinationBudgets = append(r.destinationBudgets, semaphore.NewWeighted(r.getPairBudgetBytes()))
	}
	return r
}

// Run sends the shard's rows and changes until ctx ends or an error requires a new Reader.
func (r *Reader) Run(ctx context.Context) error {
	conn, err := pgx.ConnectConfig(ctx, r.Config)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	defer r.fetcher.close(ctx)
	if err := createPublication(ctx, conn, r.Schema); err != nil {
		return err
	}
	var databaseBytes int64
	if err := conn.QueryRow(ctx, "SELECT pg_database_size(current_database())").Scan(&databaseBytes); err != nil {
		return err
	}
	r.copyWorkerCount = postgres.ChooseScanWorkerCount(databaseBytes)
	states, copySnapshot, err := r.openStreams(ctx, conn)
	if err != nil {
		return err
	}
	err = r.runStreams(ctx, states, copySnapshot)
	if errors.Is(err, errSchemaChanged) {
		// The lock waits for a migration whose commit is decoded but not yet visible.
		if err := fence.HoldSchema(ctx, conn, r.Schema.Version); err != nil {
			return err
		}
	}
	// The log keeps the rows of a change that was undone, so only a new copy gets past them.
	if errors.Is(err, errGap) || errors.Is(err, errSchemaChanged) && drift.Check(ctx, conn) == nil {
		return errors.Join(err, dropSlots(ctx, conn, r.Schema))
	}
	return err
}

// openStreams resumes the current generation or begins a new one. It returns each
// destination's state, and a snapshot if one of them needs rows.
func (r *Reader) openStreams(ctx context.Context, conn *pgx.Conn) ([]*shufflepb.StreamState, *snapshot, error) {
	if err := releaseSlots(ctx, conn, r.Schema); err != nil {
		return nil, nil, err
	}
	states, err := r.readDestinationStates(ctx)
	if err != nil {
		return nil, nil, err
	}
	if r.history, err = readLogHistory(ctx, r.Config); err != nil {
		return nil, nil, err
	}
	for _, state := range states {
		r.generation = max(r.generation, state.GetGeneration())
	}
	if err := r.checkResumable(ctx, conn, states); errors.Is(err, errGap) {
		if r.generation > 0 {
			r.Logger.Warn("resynchronizing the stream", "reason", err)
		}
		return r.beginGeneration(ctx, conn)
	} else if err != nil {
		return nil, nil, err
	}
	if !slices.ContainsFunc(states, func(state *shufflepb.StreamState) bool {
		return state.GetStage() == shufflepb.StreamState_STAGE_COPYING
	}) {
		return states, nil, nil
	}
	// The copy continues from a newer snapshot. It is exact for the rows that did
	// not change since the generation's start, and the log repairs all others.
	copySnapshot, err := r.openDurableSnapshot(ctx, "")
	return states, copySnapshot, err
}

func (r *Reader) readDestinationStates(ctx context.Context) ([]*shufflepb.StreamState, error) {
	return callDestinations(ctx, r, shufflepb.ShuffleClient.OpenStream, func(stream *shufflepb.Stream) *shufflepb.Stream { return stream })
}

func (r *Reader) beginGeneration(ctx context.Context, conn *pgx.Conn) ([]*shufflepb.StreamState, *snapshot, error) {
	if err := dropSlots(ctx, conn, r.Schema); err != nil {
		return nil, nil, err
	}
	// A cut whose barrier the previous generation delivered must not commit while the
	// destinations discard and reload its ranges. After a thaw its close is refused.
	frozenCut, err := fence.FindFrozenCut(ctx, conn)
	if err == nil && frozenCut != nil {
		err = fence.Thaw(ctx, conn, frozenCut)
	}
	if err != nil {
		return nil, nil, err
	}
	r.generation = max(r.generation+1, r.MinGeneration)
	copySnapshot, err := r.openDurableSnapshot(ctx, formatSlotName(r.Schema, r.generation))
	if err != nil {
		return nil, nil, err
	}
	failpoint.Reach("snapshot-taken")
	var states []*shufflepb.StreamState
	ownedRanges, err := fence.ReadOwnedRanges(ctx, copySnapshot.conns[0], r.Schema.RangeLayout.ID)
	if err == nil {
		states, err = callDestinations(ctx, r, shufflepb.ShuffleClient.BeginGeneration, func(stream *shufflepb.Stream) *shufflepb.BeginGenerationRequest {
			return &shufflepb.BeginGenerationRequest{Stream: stream, Start: r.createWatermark(copySnapshot.position), CopiedRanges: ownedRanges}
		})
	}
	if err != nil {
		copySnapshot.close(ctx)
		return nil, nil, err
	}
	failpoint.Reach("generation-begun")
	return states, copySnapshot, nil
}

// openDurableSnapshot is openSnapshot, but returns only when the standbys have
// every commit in the snapshot: decoding sees commits that a failover could lose.
func (r *Reader) openDurableSnapshot(ctx context.Context, slotName string) (*snapshot, error) {
	result, err := openSnapshot(ctx, r.Config, slotName, r.copyWorkerCount)
	if err != nil {
		return nil, err
	}
	if _, err := r.EmitBarrier(ctx); err != nil {
		result.close(ctx)
		return nil, err
	}
	return result, nil
}

func (r *Reader) runStreams(ctx context.Context, states []*shufflepb.StreamState, copySnapshot *snapshot) error {
	group, ctx := errgroup.WithContext(ctx)
	t := newTail(ctx, r, states)
	r.tail.Store(t)
	group.Go(func() error { return t.decodeLog(ctx) })
	group.Go(func() error { return t.releaseChanges(ctx) })
	for _, queue := range t.queues {
		group.Go(func() error { return t.sendChanges(ctx, queue) })
	}
	if copySnapshot != nil {
		group.Go(func() error {
			if err := r.runBackfill(ctx, copySnapshot, states); err != nil {
				return fmt.Errorf("backfill: %w", err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (r *Reader) createStream(peerIndex int) *shufflepb.Stream {
	return &shufflepb.Stream{Source: r.Schema.Shard, Destination: r.Schema.PeerLayout.Shards[peerIndex], Term: r.Term, Generation: r.generation}
}

func (r *Reader) createWatermark(position change.Position) *shufflepb.Watermark {
	return &shufflepb.Watermark{SystemId: r.history.systemID, Timeline: r.history.timeline, Position: shufflepb.EncodePosition(position)}
}

// callDestinations calls method on every destination in parallel, and returns the states in layout order.
func callDestinations[Request any](ctx context.Context, r *Reader, method shuffle.Method[Request, *shufflepb.StreamState],
	createRequest func(*shufflepb.Stream) Request,
) ([]*shufflepb.StreamState, error) {
	states := make([]*shufflepb.StreamState, len(r.Schema.PeerLayout.Shards))
	group, ctx := errgroup.WithContext(ctx)
	for peerIndex, destination := range r.Schema.PeerLayout.Shards {
		group.Go(func() (err error) {
			states[peerIndex], err = shuffle.Call(ctx, r.Shuffle, destination, method, createRequest(r.createStream(peerIndex)))
			return err
		})
	}
	return states, group.Wait()
}

// getTail returns the tail of a running Reader.
func (r *Reader) getTail() (*tail, error) {
	t := r.tail.Load()
	if t == nil || t.hasStopped() {
		return nil, errNotRunning
	}
	return t, nil
}
