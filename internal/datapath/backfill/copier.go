// Package backfill copies the rows of one shard to the shards of the other layout.
//
// Each chunk of heap blocks has its own snapshot, which is at or after the start of the stream. A row that
// has not changed since then is in exactly one chunk. Any other can be in several or in none, and the stream
// repairs it. A Copier keeps no durable state: the destinations record the blocks that they have.
package backfill

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pgrekey/pgrekey/internal/datapath/bulkread"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle/shufflepb"
	"github.com/pgrekey/pgrekey/internal/model/change"
)

// Pacer tells the backfill when and how fast it may read.
type Pacer interface {
	// WaitForBytes blocks until the backfill may send byteCount more bytes.
	WaitForBytes(ctx context.Context, byteCount int) error
	// WaitUntilResumed blocks while the backfill is suspended.
	WaitUntilResumed(ctx context.Context) error
	// IsPaused reports whether WaitUntilResumed would block.
	IsPaused() bool
}

// Copier is one pass of a shard's backfill.
type Copier struct {
	Schema *change.Schema
	Sender *shuffle.Sender
	Budget *Budget
	Pacer  Pacer
	Logger *slog.Logger

	// ReadBytes is the COPY data that has been read.
	ReadBytes atomic.Int64

	destinations []*destination
	// deliveries has the calls in flight, so a worker reads on while earlier chunks commit.
	deliveries sync.WaitGroup
	// generationState is the state of any one destination. It is set before the first chunk is planned.
	generationState atomic.Pointer[shufflepb.StreamState]
	// purgeTime is when a destination last reported shufflepb.StreamState.IsPurging, or nil.
	purgeTime atomic.Pointer[time.Time]
	// copies is nil until the tables are planned.
	copies atomic.Pointer[[]*tableCopy]
	// batchTime is when a worker last submitted or spilled a batch.
	batchTime atomic.Pointer[time.Time]
	// readDuration is the time.Duration that the workers took, or 0 while they run.
	readDuration atomic.Int64
	// blockedWorkerCount is the number of workers that wait for memory or in spillOrWait.
	blockedWorkerCount atomic.Int64
	// isWaitingForBacklogs is true while the workers wait because isSpillUseful is false.
	isWaitingForBacklogs atomic.Bool
	spillWarning         sync.Once
}

// CopyTables reads the blocks of tables that a destination lacks once, and sends their rows. A destination that
// is absent for long is left out until it answers again, and needs another pass. CopyTables can be called once.
func (c *Copier) CopyTables(ctx context.Context, sessions []*bulkread.Session, tables []*change.Table) error {
	c.Budget.passCount.Add(1)
	defer c.Budget.passCount.Add(-1)
	c.batchTime.Store(new(time.Now()))
	for peerIndex := range c.Sender.Destinations {
		c.destinations = append(c.destinations, &destination{stream: c.Sender.CreateStream(peerIndex), window: semaphore.NewWeighted(windowUnits)})
	}
	var copies []*tableCopy
	schedule := newReadSchedule(len(sessions))
	for _, table := range tables {
		next := &tableCopy{copier: c, table: table, schedule: schedule}
		if err := next.planChunks(ctx, sessions[0]); err != nil {
			return fmt.Errorf("table %s: %w", table.QuotedName, err)
		}
		copies = append(copies, next)
	}
	c.copies.Store(&copies)

	var supervisors sync.WaitGroup
	defer supervisors.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	joins := make(chan struct{}, len(c.destinations))
	for peerIndex := range c.destinations {
		onJoin := sync.OnceFunc(func() { joins <- struct{}{} })
		supervisors.Go(func() { cancel(c.superviseDestination(ctx, peerIndex, copies, onJoin)) })
	}
	c.waitForJoins(ctx, joins)
	c.runCopies(ctx, cancel, sessions, copies)
	return context.Cause(ctx)
}

func (c *Copier) waitForJoins(ctx context.Context, joins <-chan struct{}) {
	startTime := time.Now()
	for status := (joinStatus{destinationCount: len(c.destinations)}); !status.canStart(); {
		isBelowHalf := 2*status.joinedCount < status.destinationCount
		select {
		case <-joins:
			status.joinedCount, status.lastJoinElapsed = status.joinedCount+1, time.Since(startTime)
		case <-time.After(maxPollInterval):
		case <-ctx.Done():
			return
		}
		purgeTime := c.purgeTime.Load()
		status.elapsed, status.hasPurge = time.Since(startTime), purgeTime != nil && time.Since(*purgeTime) < stallTimeout
		if isBelowHalf {
			status.halfJoinedElapsed = status.elapsed
		}
	}
}

// runCopies returns when every chunk has been read, and each of its batches delivered or discarded. It passes any error to cancel.
func (c *Copier) runCopies(ctx context.Context, cancel context.CancelCauseFunc, sessions []*bulkread.Session, copies []*tableCopy) {
	for _, next := range copies {
		next.skipLaterBlocks()
	}
	startTime := time.Now()
	var workers sync.WaitGroup
	for _, session := range sessions {
		workers.Go(func() {
			for _, next := range copies {
				if err := next.copyChunks(ctx, session); err != nil {
					cancel(fmt.Errorf("table %s: %w", next.table.QuotedName, err))
					return
				}
			}
		})
	}
	finished := make(chan struct{})
	go func() {
		workers.Wait()
		c.readDuration.Store(int64(time.Since(startTime)))
		c.waitUntilSpillsAreSent()
		close(finished)
	}()
	c.flushMergersUntil(finished)
	c.deliveries.Wait()
}

func (c *Copier) acquireMemory(ctx context.Context, byteCount int64) error {
	c.blockedWorkerCount.Add(1)
	defer c.blockedWorkerCount.Add(-1)
	return c.Budget.memory.Acquire(ctx, byteCount)
}

// EstimateRemainingBytes returns the size on disk of what has yet to be read, from the source or from spill files.
func (c *Copier) EstimateRemainingBytes() (byteCount int64) {
	copies := c.copies.Load()
	if copies == nil { // c.destinations is incomplete.
		return 0
	}
	for _, d := range c.destinations {
		byteCount += d.countSpilledBytes()
	}
	for _, next := range *copies {
		byteCount += next.planner.estimateRemainingBytes()
	}
	return byteCount
}

// getWindowBytes returns this source's share of the destinationBudgetBytes of d. A larger batch is sent alone.
// It grows as other sources finish, as far as the memory permits.
func (c *Copier) getWindowBytes(d *destination) int64 {
	windowBytes := destinationBudgetBytes / int64(len(c.Schema.OwnLayout.Shards))
	if sourceCount := d.copyingSourceCount.Load(); sourceCount > 0 {
		return max(windowBytes, min(destinationBudgetBytes/int64(sourceCount), 2*c.Budget.getDestinationShareBytes(len(c.destinations))))
	}
	return windowBytes
}
