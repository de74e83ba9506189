// Package reader decodes the WAL of one shard once, and fans its changes out to
// every shard of the other layout. It also decides when the shard is copied.
//
// The durable state of a Reader is on its shard: the slot, the generation, and the spool of the changes that a
// destination did not accept in time. The destinations record what they have, and a new Reader continues from there.
package reader

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/base/walpos"
	"github.com/pgrekey/pgrekey/internal/datapath/bulkread"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle/shufflepb"
	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/drift"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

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
	// IsAttached lets PostgreSQL synchronize the slot, for standbys that the map does not list. All others have a spare slot.
	IsAttached bool
	// OnWalsenderStart, unless nil, receives the process ID of each walsender that decodes the slot.
	OnWalsenderStart func(pid int)
	// MinGeneration forces a new generation if the destinations have a lower one.
	MinGeneration int64
	Shuffle       *shuffle.Client
	Servers       *bulkread.Shard
	Backfill      Backfill
	// RecordRecopy must succeed before the destinations replace their rows of ranges.
	RecordRecopy func(ctx context.Context, ranges shardmap.RangeSet) error
	// RecordInboxBytes reports that the tail has added byteCount bytes to an inbox.
	RecordInboxBytes func(byteCount int64)
	// IsDiskLow reports that the spool must not grow.
	IsDiskLow func() bool
	// TailBudgetBytes bounds the decoded changes that are neither acknowledged nor spooled.
	TailBudgetBytes int64
	Logger          *slog.Logger
}

// Reader is one run of a shard's outgoing stream.
type Reader struct {
	Options

	// These four are constant once tail is set. keyless is nil unless this Reader copies keyless tables.
	history *logHistory
	sender  shuffle.Sender
	keyless *keylessSnapshot
	// beginRequest has no stream. It is nil if the generation has no record, and every destination must then have begun it.
	beginRequest *shufflepb.BeginGenerationRequest

	// hasBegunGeneration is true if this Reader has created the slot. It too is constant once tail is set.
	hasBegunGeneration bool

	isBeginningGeneration atomic.Bool
	// tail is nil until the stream is open.
	tail atomic.Pointer[tail]
}

// openTimeout is how long decoding waits for the watermarks of all destinations, which can be ahead of the slot.
const openTimeout = time.Second

var errNotRunning = errors.New("the stream is not running")

// NewReader returns a Reader on which Run can be called once.
func NewReader(options Options) *Reader {
	schema := options.Schema
	return &Reader{
		Options: options,
		sender:  shuffle.Sender{Client: options.Shuffle, Source: schema.Shard, Destinations: schema.PeerLayout.Shards, Term: options.Term},
	}
}

// Run sends the shard's rows and changes until ctx ends or an error requires a new Reader.
func (r *Reader) Run(ctx context.Context) error {
	conn, err := pgx.ConnectConfig(ctx, r.Config)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	if err := createPublication(ctx, conn, r.Schema); err != nil {
		return err
	}
	if err := createStateTables(ctx, conn); err != nil {
		return err
	}
	slotLSN, err := r.openGeneration(ctx, conn)
	if r.keyless != nil {
		defer bulkread.CloseSessions(ctx, r.keyless.session)
	}
	if err != nil {
		return err
	}
	err = r.runStreams(ctx, conn, slotLSN)
	if errors.Is(err, errGap) || errors.Is(err, errSchemaChanged) {
		return r.abandonGeneration(ctx, err)
	}
	return err
}

// abandonGeneration drops the slot if no later Reader could get past cause, and returns the error of Run.
func (r *Reader) abandonGeneration(ctx context.Context, cause error) error {
	conn, err := pgx.ConnectConfig(ctx, r.Config) // The end of the streams can have closed their connection.
	if err != nil {
		return errors.Join(cause, err)
	}
	defer conn.Close(ctx)
	if errors.Is(cause, errSchemaChanged) {
		// The lock waits for a migration whose commit is decoded but not yet visible.
		if err := fence.HoldSchema(ctx, conn, r.Schema.Version); err != nil {
			return err
		}
		// The WAL keeps the rows of a change that was undone, so only a new copy gets past them.
		if drift.CheckRecords(ctx, conn) != nil {
			return cause
		}
	}
	if gap, isOfDestination := errors.AsType[*destinationGapError](cause); isOfDestination {
		if err := r.storeGeneration(ctx, conn, gap.generation, nil); err != nil {
			return errors.Join(cause, err)
		}
	}
	return errors.Join(cause, discardSlots(ctx, conn, r.Schema))
}

func (r *Reader) runStreams(ctx context.Context, conn *pgx.Conn, slotLSN walpos.LSN) error {
	group, ctx := errgroup.WithContext(ctx)
	t := newTail(ctx, r, slotLSN)
	defer t.spool.readSession.Close(ctx)
	group.Go(func() error {
		if err := t.loadSpool(ctx, conn); err != nil {
			return err
		}
		for _, q := range t.buffer.queues {
			group.Go(func() error { return t.sendChanges(ctx, q) })
		}
		if t.waitUntilOpen(ctx); ctx.Err() != nil {
			return context.Cause(ctx)
		}
		r.tail.Store(t)
		group.Go(func() error { return t.decodeLog(ctx) })
		group.Go(func() error { return t.releaseChanges(ctx) })
		group.Go(func() error { return t.completeCopies(ctx) })
		return t.maintainSpool(ctx, conn)
	})
	return group.Wait()
}

func (r *Reader) getSlotName() string { return formatSlotName(r.Schema, r.sender.Generation) }

func (r *Reader) createWatermark(position change.Position) *shufflepb.Watermark {
	return &shufflepb.Watermark{SystemId: r.history.systemID, Timeline: r.history.timeline, Position: shufflepb.EncodePosition(position)}
}

// getTail returns the tail of a running Reader.
func (r *Reader) getTail() (*tail, error) {
	t := r.tail.Load()
	if t == nil || t.hasStopped() {
		return nil, errNotRunning
	}
	return t, nil
}
