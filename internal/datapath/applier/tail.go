package applier

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/datapath/shuffle"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle/shufflepb"
	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	// idleCommitInterval is how often parked rows are retried without other work.
	idleCommitInterval = 500 * time.Millisecond
	// Idle watermarks alone are committed less often the more sources there are, because some source has always just polled.
	watermarkIntervalPerSource, maxWatermarkInterval = 30 * time.Millisecond, 2 * time.Second
	// groupDelay is how long a request waits for those of other sources, which send at the same times.
	groupDelay = 3 * time.Millisecond
	// maxGroupBytes is the change.Schema.Weigh from which no further request joins a transaction.
	maxGroupBytes = 8 << 20
)

// ApplyChanges implements shufflepb.ShuffleServer. A request without changes
// returns at once, and a later reply has its watermark.
func (a *Applier) ApplyChanges(ctx context.Context, request *shufflepb.ApplyChangesRequest) (*shufflepb.StreamState, error) {
	lock, err := a.findSourceLock(request.GetStream())
	if err != nil {
		return nil, err
	}
	if len(request.GetChanges()) == 0 {
		err = a.streams.advanceIdleStream(request)
	} else {
		lock.tail.Lock()
		defer lock.tail.Unlock()
		err = a.tail.commitRequest(ctx, request)
	}
	if err != nil {
		return nil, err
	}
	state := a.streams.describeStream(request.GetStream().GetSource())
	if state.GetGeneration() != request.GetStream().GetGeneration() {
		return nil, fmt.Errorf("%w: generation %d has ended", shuffle.ErrStreamMismatch, request.GetStream().GetGeneration())
	}
	return state, nil
}

// tailWriter commits the waiting changes of all sources together, with their watermarks.
type tailWriter struct {
	*environment
	changes *changeApplier
	fetcher *rowFetcher
	// calls has at most one call of each source.
	calls callQueue[*tailBatch]

	// mutex guards session, and is held by every transaction that changes a stream's row or appends to the inbox.
	mutex   sync.Mutex
	session *session
	// watermarkTime is when the idle watermarks were last included in a transaction. mutex guards it.
	watermarkTime time.Time
}

// tailBatch is the part of a request that one transaction commits.
type tailBatch struct {
	request *shufflepb.ApplyChangesRequest
	// delivery is nil until request is decoded.
	delivery *delivery
	// stored has the changes that go to the inbox.
	stored [][]byte
}

func (t *tailWriter) commitRequest(ctx context.Context, request *shufflepb.ApplyChangesRequest) error {
	first := &tailBatch{request: request}
	if err := t.calls.submitRequest(ctx, t.environment, first); err != nil {
		return err
	}
	return t.fetcher.completeDelivery(ctx, first.delivery.getRemainder(t.Schema), func(next *delivery) error {
		return t.calls.submitRequest(ctx, t.environment, &tailBatch{request: request, delivery: next})
	})
}

func (t *tailWriter) serveCalls(ctx context.Context) error {
	for {
		interval := idleCommitInterval
		if t.changes.hasSweepBacklog.Load() {
			interval = sweepSpacing
		}
		var calls []*call[*tailBatch]
		select {
		case first := <-t.calls:
			calls = t.collectBatches(first)
		case <-time.After(interval):
		case <-ctx.Done():
			return nil
		}
		if err := t.commitBatches(ctx, calls); err != nil {
			return fmt.Errorf("apply changes: %w", err)
		}
		completeCalls(calls)
	}
}

func (t *tailWriter) collectBatches(first *call[*tailBatch]) []*call[*tailBatch] {
	calls, timeout := []*call[*tailBatch]{first}, time.After(groupDelay)
	for weight, isUrgent := int64(0), false; ; {
		last := calls[len(calls)-1].request.request
		if weight += t.Schema.Weigh(last.GetChanges()...); weight >= maxGroupBytes || len(calls) == len(t.Schema.PeerLayout.Shards) {
			return calls
		}
		isUrgent = isUrgent || last.GetIsUrgent()
		select {
		case next := <-t.calls:
			calls = append(calls, next)
			continue
		default:
			if isUrgent {
				return calls
			}
		}
		select {
		case next := <-t.calls:
			calls = append(calls, next)
		case <-timeout:
			return calls
		}
	}
}

// tailCommit is one transaction of the tail.
type tailCommit struct {
	batches    []*tailBatch
	deliveries []*delivery
	// idleWatermarks has those of listIdleWatermarks that are due, and watermarks all that were stored. Both are by source.
	idleWatermarks, watermarks map[string]*shufflepb.Watermark
}

// commitBatches applies the new changes of calls, or stores them in the inbox, and advances the watermarks.
func (t *tailWriter) commitBatches(ctx context.Context, calls []*call[*tailBatch]) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	commit := &tailCommit{}
	for _, next := range calls {
		if err := t.addCall(commit, next); err != nil {
			return err
		}
	}
	if err := t.runTransaction(ctx, commit); err != nil {
		return err
	}
	for source, watermark := range commit.watermarks {
		t.streams.updateStream(source, func(s *stream) { s.watermark = watermark })
	}
	for _, next := range commit.batches {
		t.streams.updateStream(next.delivery.source, func(s *stream) { s.inboxChangeCount += int64(len(next.stored)) })
	}
	return nil
}

func (t *tailWriter) runTransaction(ctx context.Context, commit *tailCommit) error {
	interval := min(watermarkIntervalPerSource*time.Duration(len(t.Schema.PeerLayout.Shards)), maxWatermarkInterval)
	if len(commit.batches) > 0 || time.Since(t.watermarkTime) >= interval {
		commit.idleWatermarks, t.watermarkTime = t.streams.listIdleWatermarks(), time.Now()
	}
	hasWork := len(commit.batches) > 0 || len(commit.idleWatermarks) > 0
	recordProgress := func() error { return t.recordProgress(ctx, commit) }
	// From the first cut on, writers can park rows that only a sweep finds. Without such rows the transaction writes nothing.
	move := t.Shuffle.View.GetState().Map.Move
	needsSweep := t.changes.hasParkedRows() || move != nil && move.Phase == shardmap.PhaseStreaming && move.EverMoved.CountRanges() > 0
	switch {
	case (hasWork || needsSweep) && t.streams.hasStreamingSource():
		return t.changes.commitDeliveries(ctx, t.session, commit.deliveries, recordProgress)
	case hasWork: // Everything goes to the inbox, so a slow drain or index build does not hold back the sources' slots.
		return t.session.runTransaction(ctx, recordProgress)
	}
	return nil
}

// addCall adds next to commit, unless it is refused.
func (t *tailWriter) addCall(commit *tailCommit, next *call[*tailBatch]) error {
	batch := next.request
	s, err := t.streams.findStream(batch.request.GetStream().GetSource())
	if err != nil {
		return err
	}
	next.err = s.checkContinuity(batch.request)
	if next.err != nil {
		return nil //nolint:nilerr // The refusal concerns this call alone.
	}
	if batch.delivery == nil {
		err = batch.decodeRequest(t.Schema, s.streamRecord)
	}
	commit.batches, commit.deliveries = append(commit.batches, batch), append(commit.deliveries, batch.delivery)
	return err
}

// decodeRequest divides the changes after the watermark of record between delivery and stored.
func (b *tailBatch) decodeRequest(schema *change.Schema, record streamRecord) error {
	source, coalescer := b.request.GetStream().GetSource(), change.NewCoalescer(schema)
	for _, encoded := range b.request.GetChanges() {
		decoded, err := schema.Decode(encoded)
		switch {
		case err != nil:
			return err
		case !decoded.Position.IsAfter(record.getPosition()):
		case record.stage == stageStreaming:
			coalescer.AddChange(source, decoded)
		default:
			b.stored = append(b.stored, encoded)
		}
	}
	b.delivery = newDelivery(source, coalescer)
	return nil
}

// recordProgress stores the inbox's changes and the watermarks, and sets commit.watermarks.
func (t *tailWriter) recordProgress(ctx context.Context, commit *tailCommit) error {
	statements := &pgx.Batch{}
	commit.watermarks = map[string]*shufflepb.Watermark{}
	maps.Copy(commit.watermarks, commit.idleWatermarks)
	for _, next := range commit.batches {
		if len(next.stored) > 0 {
			if statements.Len() == 0 { // It has the effect of stopIdleTimer, also after the driver has prepared the others.
				statements.Queue("SELECT")
			}
			queueInboxRow(statements, next.request.GetStream(), next.stored, false)
		}
		s, err := t.streams.findStream(next.delivery.source)
		if err != nil {
			return err
		}
		if end := next.request.GetTo(); next.delivery.isComplete() && end.GetPosition().Decode().IsAfter(s.getPosition()) {
			commit.watermarks[next.delivery.source] = end
		}
	}
	queueWatermarks(statements, commit.watermarks)
	return t.session.conn.SendBatch(ctx, statements).Close()
}
