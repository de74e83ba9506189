// Package target merges the streams of all shards of the other layout into one
// shard: it loads their rows, builds the indexes, and applies their changes.
//
// Every transaction records the blocks or the watermark that it covers, so each
// row and change takes effect exactly once however often it is sent. An Applier
// that meets an unexpected error stops, and a new one continues from those records.
package target

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/change"
	"github.com/pgrekey/pgrekey/internal/fence"
	"github.com/pgrekey/pgrekey/internal/shuffle"
	"github.com/pgrekey/pgrekey/internal/shuffle/shufflepb"
)

// Options configures an Applier.
type Options struct {
	Schema *change.Schema
	// Config connects to the shard's primary as the administrator.
	Config  *pgx.ConnConfig
	Shuffle *shuffle.Client
	Logger  *slog.Logger
}

// Applier is one run of a shard's incoming streams. Its mutexes are acquired in the order of their fields.
type Applier struct {
	Options

	// isRunning is set when ctx, fail and the sessions are.
	isRunning atomic.Bool
	// ctx bounds the statements of requests: a caller that gives up must not close a shared session.
	ctx  context.Context
	fail context.CancelCauseFunc

	batches chan *call[*shufflepb.ApplyChangesRequest]
	pieces  chan *call[*shufflepb.LoadRowsRequest]
	// copyFinished wakes the loader.
	copyFinished chan struct{}
	copiedBytes  atomic.Int64
	// isDraining is true from the first transaction that drains the inbox until one finds it empty.
	isDraining atomic.Bool

	// loadMutex guards loadSession, adminSession, isDrainedForDDL and lastDrainedCount. BeginGeneration excludes the loader
	// in shared mode, so that many sources can share one commit. control.commitMutex serializes their changes.
	loadMutex   sync.RWMutex
	loadSession *session
	// adminSession runs the pending statements and VACUUM, in which PostgreSQL or postgres.FormatOwnerDDL leaves the superuser.
	adminSession *session
	// isDrainedForDDL is true if the inbox was empty at some time after the last index was built.
	isDrainedForDDL bool
	// lastDrainedCount is the number of changes of the last transaction that drained the inbox.
	lastDrainedCount int64

	control controlQueue

	// writeMutex guards tailSession, and is held by every transaction that changes a stream's row or fills the inbox.
	writeMutex  sync.Mutex
	tailSession *session

	// applyMutex guards the two fields below, and is held by every transaction that applies changes.
	applyMutex        sync.Mutex
	workers           workerPool
	mayHaveParkedRows bool

	// stateMutex guards the fields below. They change only after the commit that they reflect.
	stateMutex   sync.Mutex
	streams      map[string]*stream
	pendingDDL   []pendingStatement
	parkedRanges []int32
	// ddlError is why the next pending statement last failed, or nil.
	ddlError error
}

// call is a request that a goroutine of the Applier commits together with others.
type call[Request any] struct {
	request Request
	// err is the refusal of this request alone. It is read after done is closed.
	err  error
	done chan struct{}
}

var errNotRunning = errors.New("the applier is not running")

// NewApplier returns an Applier on which Run can be called once.
func NewApplier(options Options) *Applier {
	return &Applier{
		Options: options, copyFinished: make(chan struct{}, 1),
		batches: make(chan *call[*shufflepb.ApplyChangesRequest]), pieces: make(chan *call[*shufflepb.LoadRowsRequest]),
	}
}

// Run serves requests until ctx ends or an error requires a new Applier.
func (a *Applier) Run(ctx context.Context) (err error) {
	a.ctx, a.fail = context.WithCancelCause(ctx)
	defer a.closeSessions(ctx)
	defer a.fail(errNotRunning)
	if err := a.openAdminSession(ctx); err != nil {
		return err
	}
	if a.tailSession, err = a.openSession(ctx, tailOrigin); err != nil {
		return err
	}
	if a.loadSession, err = a.openSession(ctx, loadOrigin); err != nil {
		return err
	}
	if err := a.terminateEarlierWorkers(ctx); err != nil {
		return err
	}
	if err := a.loadState(ctx); err != nil {
		return err
	}
	// An earlier Applier's last commit can be visible here although no standby has it.
	if _, err := fence.EmitBarrier(ctx, a.tailSession.conn); err != nil {
		return err
	}
	parkedTables, err := a.listParkedTables(ctx, a.tailSession)
	if err != nil {
		return err
	}
	a.mayHaveParkedRows = len(parkedTables) > 0
	if err := a.commitBatches(ctx, nil); err != nil { // Finds the parked ranges before any reply to a streaming source.
		return err
	}
	a.isRunning.Store(true)
	var group errgroup.Group
	for _, run := range []func(context.Context) error{a.runTail, a.runLoader} {
		group.Go(func() error {
			a.fail(run(a.ctx))
			return context.Cause(a.ctx)
		})
	}
	return group.Wait()
}

func (a *Applier) closeSessions(ctx context.Context) {
	a.loadMutex.Lock()
	defer a.loadMutex.Unlock()
	a.writeMutex.Lock()
	defer a.writeMutex.Unlock()
	for _, s := range append([]*session{a.tailSession, a.loadSession, a.adminSession}, a.workers.sessions...) {
		if s != nil {
			_ = s.conn.Close(ctx) // Nothing uncommitted was acknowledged.
		}
	}
}

func (a *Applier) checkRunning() error {
	if !a.isRunning.Load() {
		return errNotRunning
	}
	return context.Cause(a.ctx)
}

// submitCall hands request to the goroutine that receives from calls, and waits for its commit.
func submitCall[Request any](ctx context.Context, a *Applier, calls chan<- *call[Request], request Request) error {
	if err := a.checkRunning(); err != nil {
		return err
	}
	pending := &call[Request]{request: request, done: make(chan struct{})}
	for {
		select {
		case calls <- pending:
			calls = nil
		case <-pending.done:
			return pending.err
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-a.ctx.Done():
			return context.Cause(a.ctx)
		}
	}
}

// appendWaitingCalls appends the calls that are waiting. The readers' budgets bound their size.
func appendWaitingCalls[Request any](collected []*call[Request], calls <-chan *call[Request]) []*call[Request] {
	const maxCount = 64
	for len(collected) < maxCount {
		select {
		case next := <-calls:
			collected = append(collected, next)
		default:
			return collected
		}
	}
	return collected
}

func completeCalls[Request any](calls []*call[Request]) {
	for _, completed := range calls {
		close(completed.done)
	}
}

// Progress describes a running Applier.
type Progress struct {
	// CopiedBytes is the COPY data that the current generations have committed.
	CopiedBytes     int64
	PendingDDLCount int
	// DDLError is why the next pending statement last failed, or nil.
	DDLError error
	// ParkedRanges has the range of each parked row at least once.
	ParkedRanges []int32
}

// GetProgress returns nil while the Applier is not running.
func (a *Applier) GetProgress() *Progress {
	if a.checkRunning() != nil {
		return nil
	}
	a.stateMutex.Lock()
	defer a.stateMutex.Unlock()
	return &Progress{CopiedBytes: a.copiedBytes.Load(), PendingDDLCount: len(a.pendingDDL), DDLError: a.ddlError, ParkedRanges: a.parkedRanges}
}
