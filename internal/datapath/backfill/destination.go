package backfill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	pool "github.com/libp2p/go-buffer-pool"
	"golang.org/x/sync/semaphore"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle/shufflepb"
)

const (
	// stallTimeout is how long a destination may leave all calls unanswered while it keeps another waiting.
	// It is far above the usual latency, because the blocks that a suspended destination misses are read again.
	stallTimeout = 3 * time.Second
	// spilledStallTimeout replaces it during the reading if a suspension would discard spilled rows.
	spilledStallTimeout = 3 * stallTimeout
	// maxCallDuration applies otherwise, so that a pass ends although its last destination is absent.
	maxCallDuration = 10 * stallTimeout
	// stallCheckInterval spaces the checks of an unanswered call. Waiting workers count as blocked once no batch has passed for as long.
	stallCheckInterval = time.Second
	// windowUnits is the size of destination.window, whatever the bytes that it stands for.
	windowUnits = 1 << 20
	// rejoinDelay keeps a destination that answers, but loads too slowly, from stopping the others most of the time.
	rejoinDelay = 3 * stallTimeout
	// A destination that has not begun the generation, or purges, is polled at an interval that doubles between these limits.
	minPollInterval = 10 * time.Millisecond
	maxPollInterval = 500 * time.Millisecond
)

var errStalled = errors.New("it does not load its rows in time")

// destination is one shard's part in a pass.
type destination struct {
	stream *shufflepb.Stream
	// window has the rows in flight, as shares of getWindowBytes.
	window *semaphore.Weighted
	// copyingSourceCount is that of the last shufflepb.LoadRowsResponse.
	copyingSourceCount atomic.Int32
	// membership is nil until the destination has joined the pass.
	membership atomic.Pointer[membership]
	// pendingCount is the number of batches that are in flight or wait for the window, and pendingBytes their size.
	pendingCount, pendingBytes atomic.Int64
	// activityTime is when the destination last answered, or received a batch while none was pending.
	activityTime atomic.Pointer[time.Time]
	// recentBytes is the decaying sum of its rows in the last chunks. readSchedule.deliveryMutex guards it.
	recentBytes float64
	merger      requestMerger
}

// membership lasts from a destination's joining a pass to its suspension, which cancels ctx and so discards its batches.
type membership struct {
	ctx     context.Context
	suspend context.CancelCauseFunc
	// lacksRows is false if the destination had all tables when it joined.
	lacksRows bool
	spill     spillQueue
	// spilledBytes is the size of the records of spill, until they are submitted. spillSignal follows each increase.
	spilledBytes     atomic.Int64
	spillSignal      chan struct{}
	isSpillDiscarded atomic.Bool
}

// findActiveMembership returns nil unless d takes part in the pass.
func (d *destination) findActiveMembership() *membership {
	if joined := d.membership.Load(); joined != nil && joined.ctx.Err() == nil {
		return joined
	}
	return nil
}

func (d *destination) countSpilledBytes() int64 {
	if joined := d.findActiveMembership(); joined != nil {
		return joined.spilledBytes.Load()
	}
	return 0
}

// measureSilence returns for how long d has had pending batches, and has answered no call.
func (d *destination) measureSilence() time.Duration {
	if activityTime := d.activityTime.Load(); activityTime != nil && d.pendingCount.Load() > 0 {
		return time.Since(*activityTime)
	}
	return 0
}

// isIdle reports whether d takes part in the pass and waits for rows.
func (d *destination) isIdle() bool {
	joined := d.findActiveMembership()
	return joined != nil && joined.lacksRows && d.pendingCount.Load() == 0 && joined.spilledBytes.Load() == 0 && d.merger.isEmpty()
}

// superviseDestination includes the destination at peerIndex in the pass whenever it answers, until ctx ends. It calls onJoin each time.
func (c *Copier) superviseDestination(ctx context.Context, peerIndex int, copies []*tableCopy, onJoin func()) error {
	d := c.destinations[peerIndex]
	for {
		state, err := c.waitForGeneration(ctx, d.stream)
		if err != nil {
			return err
		}
		c.generationState.CompareAndSwap(nil, state)
		isMissing := func(next *tableCopy) bool { return !state.HasLoadedTable(next.table.Index) }
		joined := &membership{
			lacksRows: slices.ContainsFunc(copies, isMissing), spill: spillQueue{budget: c.Budget}, spillSignal: make(chan struct{}, 1),
		}
		joined.ctx, joined.suspend = context.WithCancelCause(ctx)
		d.membership.Store(joined)
		for _, next := range copies {
			if err := next.addDestination(peerIndex, state); err != nil {
				joined.discardSpill()
				return fmt.Errorf("table %s: %w", next.table.QuotedName, err)
			}
		}
		onJoin()
		c.sendSpilledRequests(d, joined)
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		c.Logger.Warn("the backfill continues without a destination", "destination", d.stream.GetDestination(),
			"reason", context.Cause(joined.ctx))
		for _, next := range copies {
			next.planner.setLoaded(peerIndex, allBlocks)
		}
		if err := timeutil.Sleep(ctx, rejoinDelay); err != nil {
			return err
		}
	}
}

func (c *Copier) waitForGeneration(ctx context.Context, stream *shufflepb.Stream) (*shufflepb.StreamState, error) {
	for interval := minPollInterval; ; interval = min(2*interval, maxPollInterval) {
		state, err := shuffle.CallAgent(ctx, c.Sender.Client, stream.GetDestination(), shufflepb.ShuffleClient.OpenStream, stream)
		switch {
		case state.GetIsPurging():
			c.purgeTime.Store(new(time.Now()))
		case err != nil || state.GetGeneration() == stream.GetGeneration():
			return state, err
		case state.GetGeneration() > stream.GetGeneration():
			return nil, fmt.Errorf("%w: generation %d has ended", shuffle.ErrStreamMismatch, stream.GetGeneration())
		}
		if err := timeutil.Sleep(ctx, interval); err != nil {
			return nil, err
		}
	}
}

// startDelivery sends the request of next to d in the background, and then releases its resources.
func (c *Copier) startDelivery(d *destination, next delivery) {
	next.request.Stream = d.stream
	byteCount := int64(next.request.CountMergedRowBytes())
	if d.pendingCount.Load() == 0 {
		d.activityTime.Store(new(time.Now()))
	}
	d.pendingCount.Add(1)
	d.pendingBytes.Add(byteCount)
	c.deliveries.Go(func() {
		defer c.Budget.memory.Release(next.budgetBytes)
		defer c.Budget.spillMemory.Release(next.spillBudgetBytes)
		defer pool.Put(next.pooledRows) // The request has been encoded when its call returns.
		defer d.pendingCount.Add(-1)
		defer d.pendingBytes.Add(-byteCount)
		c.sendRows(d, next.request, byteCount)
	})
}

// sendRows delivers request to d, or suspends d. The blocks of a discarded request remain missing there, so a later pass reads them.
func (c *Copier) sendRows(d *destination, request *shufflepb.LoadRowsRequest, byteCount int64) {
	joined, unitCount := d.membership.Load(), min(byteCount*windowUnits/c.getWindowBytes(d), windowUnits)
	if d.window.Acquire(joined.ctx, unitCount) != nil {
		return
	}
	defer d.window.Release(unitCount)
	result := make(chan error, 1)
	go func() {
		response, err := shuffle.CallAgent(joined.ctx, c.Sender.Client, d.stream.GetDestination(), shufflepb.ShuffleClient.LoadRows, request)
		if err == nil {
			d.activityTime.Store(new(time.Now()))
			d.copyingSourceCount.Store(response.GetCopyingSourceCount())
		}
		result <- err
	}()
	for startTime := time.Now(); ; {
		select {
		case err := <-result:
			// A request is refused if a discarded one has loaded a part of its blocks after all.
			if err != nil {
				joined.suspend(err)
			}
			return
		case <-time.After(stallCheckInterval):
			if c.isBlockingOthers(d) || time.Since(startTime) >= maxCallDuration {
				joined.suspend(errStalled)
			}
		}
	}
}

// isBlockingOthers reports whether d has stalled, and keeps another destination waiting.
func (c *Copier) isBlockingOthers(d *destination) bool {
	silence := d.measureSilence()
	if silence < stallTimeout || !slices.ContainsFunc(c.destinations, (*destination).isIdle) {
		return false
	}
	// The others finish their copies only after the pass. They wait for at most as long as reading again would take.
	if readDuration := time.Duration(c.readDuration.Load()); readDuration > 0 {
		return silence >= readDuration && (readDuration >= stallTimeout || d.countSpilledBytes() > 0)
	}
	if d.countSpilledBytes() > 0 && silence < spilledStallTimeout {
		return false
	}
	return c.blockedWorkerCount.Load() > 0 && !c.isWaitingForBacklogs.Load() && time.Since(*c.batchTime.Load()) >= stallCheckInterval
}
