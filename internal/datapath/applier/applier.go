// Package applier merges the streams of all shards of the other layout into one
// shard: it loads their rows, builds the indexes, and applies their changes.
//
// Every transaction records the blocks or the watermark that it covers, so each
// row and change takes effect exactly once however often it is sent. An Applier
// that meets an unexpected error stops, and a new one continues from those records.
//
// A generation of a stream passes through these types, of which streamTable decides and has no I/O:
//
//	controlQueue   records its start, and the end of its copy
//	purger         deletes the rows of earlier generations
//	loader         stores the copied rows
//	tailWriter     stores its changes in the inbox, and later passes them to changeApplier
//	schemaBuilder  builds the indexes and foreign keys of a new shard
//	drainer        passes the inbox to changeApplier
//
// Locks are acquired in this order: sourceLock, a session of sessionPool, controlQueue, tailWriter, changeApplier, streamTable.
package applier

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/blocker"
	"github.com/pgrekey/pgrekey/internal/datapath/bulkread"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

// Pacer tells the purger when and how fast it may work.
type Pacer interface {
	// WaitForBytes blocks until work that costs as much as copying byteCount bytes may run.
	WaitForBytes(ctx context.Context, byteCount int) error
	// WaitUntilResumed blocks while the copy to the shard is suspended.
	WaitUntilResumed(ctx context.Context) error
}

// Options configures an Applier.
type Options struct {
	Schema *change.Schema
	// AllTables also has the partitioned tables and the reference tables.
	AllTables []catalog.Table
	// Config connects to the shard's primary as the administrator.
	Config *pgx.ConnConfig
	// Servers and Pacer serve the deletion of an earlier generation's rows.
	Servers *bulkread.Shard
	Pacer   Pacer
	Shuffle *shuffle.Client
	Logger  *slog.Logger
	// OnRunning is called when Run begins to serve requests.
	OnRunning func()
	// AdmitBuild, unless nil, precedes each deferred statement of a large shard. finish follows it.
	AdmitBuild func(context.Context) (finish func(), err error)
}

// environment is what the parts of an Applier share.
type environment struct {
	Options
	// ctx bounds the statements of requests: a caller that gives up must not close a shared session.
	ctx   context.Context
	fail  context.CancelCauseFunc
	tasks sync.WaitGroup

	streams *streamTable
	// sourceLocks is by source, and constant.
	sourceLocks map[string]*sourceLock
	sessions    *sessionPool
	exemptions  exempter
}

// sourceLock orders the work of one source. It never delays another source.
type sourceLock struct {
	// generation is shared by the transactions that load or drain, and exclusive while a generation begins or its copy ends.
	generation sync.RWMutex
	// tail is held while a request of changes is applied, which can take several transactions.
	tail sync.Mutex
}

// startTask calls run in a goroutine, and stops the Applier if it fails.
func (e *environment) startTask(run func(context.Context) error) {
	e.tasks.Go(func() {
		if err := run(e.ctx); err != nil {
			e.fail(err)
		}
	})
}

// Applier is one run of a shard's incoming streams.
type Applier struct {
	*environment
	// isRunning is set when all other fields are.
	isRunning atomic.Bool

	control *controlQueue
	purger  *purger
	loader  *loader
	tail    *tailWriter
	builder *schemaBuilder
	drainer *drainer
	changes *changeApplier
	fetcher *rowFetcher
	lookups *lookupExchange
}

var errNotRunning = errors.New("the applier is not running")

// NewApplier returns an Applier on which Run can be called once.
func NewApplier(options Options) *Applier {
	e := &environment{Options: options, sourceLocks: map[string]*sourceLock{}, exemptions: exempter{Options: options}}
	for _, source := range options.Schema.PeerLayout.Shards {
		e.sourceLocks[source] = &sourceLock{}
	}
	a := &Applier{environment: e, changes: &changeApplier{environment: e}, fetcher: newRowFetcher(options), lookups: newLookupExchange(e)}
	a.tail = &tailWriter{environment: e, changes: a.changes, fetcher: a.fetcher, calls: make(callQueue[*tailBatch])}
	a.control = &controlQueue{environment: e, tail: a.tail}
	a.purger = &purger{environment: e, changes: a.changes, control: a.control}
	a.builder = &schemaBuilder{environment: e, changes: a.changes, lookups: a.lookups}
	a.loader = newLoader(e, a.changes, a.builder)
	a.drainer = newDrainer(e, a.tail)
	return a
}

// Run serves requests until ctx ends or an error requires a new Applier.
func (a *Applier) Run(ctx context.Context) error {
	a.ctx, a.fail = context.WithCancelCause(ctx)
	a.changes.refusedRows = blocker.NewWait(ctx)
	defer a.changes.refusedRows.End()
	defer a.closeSessions(ctx)
	defer a.fail(errNotRunning)
	if err := a.openSessions(ctx); err != nil {
		return err
	}
	if err := a.readState(ctx); err != nil {
		return err
	}
	a.isRunning.Store(true)
	a.OnRunning()
	for _, run := range []func(context.Context) error{
		a.purger.purgeStreams, a.loader.serveCalls, a.loader.vacuum.freezeLoadedRows, a.tail.serveCalls, a.runCatchUp,
		a.lookups.serveCalls, a.lookups.forwardQueue,
	} {
		a.startTask(run)
	}
	a.tasks.Wait()
	return context.Cause(a.ctx)
}

func (a *Applier) openSessions(ctx context.Context) (err error) {
	if a.builder.session, err = a.replaceAdminSession(ctx); err != nil {
		return err
	}
	if a.tail.session, err = a.openSession(ctx, tailOrigin); err != nil {
		return err
	}
	if a.sessions, err = openSessionPool(ctx, a.Options, a.tail.session); err != nil {
		return err
	}
	return a.reserveParkingOrigin(ctx)
}

// reserveParkingOrigin precedes the workers, which can exhaust the server's origins.
func (a *Applier) reserveParkingOrigin(ctx context.Context) error {
	var isReserved bool
	if err := a.builder.session.conn.QueryRow(ctx, fence.ReserveParkingOrigin).Scan(&isReserved); err != nil {
		return fmt.Errorf("reserve replication origin %s: %w", change.ParkingOrigin, err)
	}
	// The standbys of an attached shard may be unable to track another origin.
	if isAttached := postgres.BuildRestrictedConfig(a.Config).User == a.Config.User; isReserved && isAttached {
		a.sessions.unusedOrigins = a.sessions.unusedOrigins[:maxWorkerCount-1]
	}
	return nil
}

func (a *Applier) readState(ctx context.Context) (err error) {
	conn := a.tail.session.conn
	if a.streams, err = readStreams(ctx, conn); err != nil {
		return err
	}
	if err := a.builder.readPendingStatements(ctx); err != nil {
		return err
	}
	if err := a.loader.vacuum.readThreshold(ctx, conn); err != nil {
		return err
	}
	// An earlier Applier's last commit can be visible here although no standby has it.
	if _, err := fence.EmitBarrier(ctx, conn); err != nil {
		return err
	}
	parkedTables, err := listParkedTables(ctx, conn, a.Schema)
	if err != nil {
		return err
	}
	if len(parkedTables) > 0 {
		a.changes.recordParkedRows()
	}
	return a.tail.commitBatches(ctx, nil) // Finds the parked ranges before any reply to a streaming source.
}

func (a *Applier) closeSessions(ctx context.Context) {
	a.tail.mutex.Lock()
	defer a.tail.mutex.Unlock()
	closeSessions(ctx, a.tail.session, a.builder.session)
	if a.sessions != nil {
		closeSessions(ctx, a.sessions.opened...)
	}
	a.lookups.conn.Close(ctx)
}

func (a *Applier) checkRunning() error {
	if !a.isRunning.Load() {
		return errNotRunning
	}
	return context.Cause(a.ctx)
}

// IsRunning reports whether the Applier serves requests.
func (a *Applier) IsRunning() bool { return a.checkRunning() == nil }

// Progress describes a running Applier.
type Progress struct {
	// CopiedBytes is the COPY data that the current generations have committed.
	CopiedBytes     int64
	PendingDDLCount int
	// DDLError is why the next pending statement last failed, and FetchError names a source that is slow to return rows. Both can be nil.
	DDLError, FetchError error
	// ParkedRanges has the range of each parked row at least once.
	ParkedRanges []int32
}

// GetPurgeCost returns what Options.Pacer has yet to admit for the scan of the table whose earlier rows are being deleted.
func (a *Applier) GetPurgeCost() int64 { return a.purger.remainingCost.Load() }

// GetProgress returns nil while the Applier is not running.
func (a *Applier) GetProgress() *Progress {
	if a.checkRunning() != nil {
		return nil
	}
	return &Progress{
		CopiedBytes: a.streams.sumCopiedBytes(), ParkedRanges: a.streams.getParkedRanges(),
		PendingDDLCount: len(a.builder.listPendingStatements()), DDLError: a.builder.getError(), FetchError: a.fetcher.checkProgress(),
	}
}
