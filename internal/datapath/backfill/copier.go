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

// BudgetBytes bounds the rows that a process has read and its destinations have not committed.
const BudgetBytes = 96 << 20

// Pacer tells the backfill when and how fast it may read.
type Pacer interface {
	// WaitForBytes blocks until the backfill may send byteCount more bytes.
	WaitForBytes(ctx context.Context, byteCount int) error
	// WaitUntilResumed blocks while the backfill is suspended.
	WaitUntilResumed(ctx context.Context) error
}

// Copier is one pass of a shard's backfill.
type Copier struct {
	Schema *change.Schema
	Sender *shuffle.Sender
	// Budget has BudgetBytes, and is shared by all Copiers of a process.
	Budget *semaphore.Weighted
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
}

// CopyTables reads the blocks of tables that a destination lacks once, and sends their rows. A destination that
// is absent or stalls is left out until it answers again, and needs another pass. CopyTables can be called once.
func (c *Copier) CopyTables(ctx context.Context, sessions []*bulkread.Session, tables []*change.Table) error {
	for peerIndex := range c.Sender.Destinations {
		budget := semaphore.NewWeighted(c.getPairBudgetBytes())
		c.destinations = append(c.destinations, &destination{stream: c.Sender.CreateStream(peerIndex), budget: budget})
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
		close(finished)
	}()
	c.flushMergersUntil(finished)
	c.deliveries.Wait()
}

// EstimateRemainingBytes returns the size on disk of what has yet to be read.
func (c *Copier) EstimateRemainingBytes() (byteCount int64) {
	if copies := c.copies.Load(); copies != nil {
		for _, next := range *copies {
			byteCount += next.planner.estimateRemainingBytes()
		}
	}
	return byteCount
}

// getPairBudgetBytes returns this source's share of destinationBudgetBytes. A larger batch is sent alone.
func (c *Copier) getPairBudgetBytes() int64 {
	return destinationBudgetBytes / int64(len(c.Schema.OwnLayout.Shards))
}
