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
	// stallTimeout is how long a destination may leave a call unanswered while another waits for rows that are still unread.
	// It is far above the usual latency, because the blocks that a suspended destination misses are read again.
	stallTimeout = 3 * time.Second
	// maxCallDuration applies otherwise, so that a pass ends although its last destination is absent.
	maxCallDuration = 10 * stallTimeout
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
	// budget has the rows in flight.
	budget *semaphore.Weighted
	// membership is nil until the destination has joined the pass.
	membership atomic.Pointer[membership]
	// pendingCount is the number of batches that are in flight or wait for budget.
	pendingCount atomic.Int64
	merger       requestMerger
}

// membership lasts from a destination's joining a pass to its suspension, which cancels ctx and so discards its batches.
type membership struct {
	ctx     context.Context
	suspend context.CancelCauseFunc
	// lacksRows is false if the destination had all tables when it joined.
	lacksRows bool
}

// isIdle reports whether d takes part in the pass and waits for rows.
func (d *destination) isIdle() bool {
	joined := d.membership.Load()
	return joined != nil && joined.ctx.Err() == nil && joined.lacksRows && d.pendingCount.Load() == 0 && d.merger.isEmpty()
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
		joined := &membership{lacksRows: slices.ContainsFunc(copies, isMissing)}
		joined.ctx, joined.suspend = context.WithCancelCause(ctx)
		d.membership.Store(joined)
		for _, next := range copies {
			if err := next.addDestination(peerIndex, state); err != nil {
				return fmt.Errorf("table %s: %w", next.table.QuotedName, err)
			}
		}
		onJoin()
		<-joined.ctx.Done()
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
	d.pendingCount.Add(1)
	c.deliveries.Go(func() {
		defer c.Budget.Release(next.budgetBytes)
		defer pool.Put(next.pooledRows) // The request has been encoded when its call returns.
		defer d.pendingCount.Add(-1)
		c.sendRows(d, next.request)
	})
}

// sendRows delivers request to d, or suspends d. The blocks of a discarded request remain missing there, so a later pass reads them.
func (c *Copier) sendRows(d *destination, request *shufflepb.LoadRowsRequest) {
	joined, byteCount := d.membership.Load(), min(int64(request.CountMergedRowBytes()), c.getPairBudgetBytes())
	if d.budget.Acquire(joined.ctx, byteCount) != nil {
		return
	}
	defer d.budget.Release(byteCount)
	result := make(chan error, 1)
	go func() {
		_, err := shuffle.CallAgent(joined.ctx, c.Sender.Client, d.stream.GetDestination(), shufflepb.ShuffleClient.LoadRows, request)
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
		case <-time.After(stallTimeout):
			isBlocking := c.EstimateRemainingBytes() > 0 && slices.ContainsFunc(c.destinations, (*destination).isIdle)
			if isBlocking || time.Since(startTime) >= maxCallDuration {
				joined.suspend(errStalled)
			}
		}
	}
}
