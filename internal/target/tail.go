package target

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/change"
	"github.com/pgrekey/pgrekey/internal/shuffle"
	"github.com/pgrekey/pgrekey/internal/shuffle/shufflepb"
)

const (
	// idleCommitInterval is how often idle watermarks are recorded and parked rows retried without other work.
	idleCommitInterval = 500 * time.Millisecond
	// groupDelay is how long a request waits for those of other sources, which send at the same times.
	groupDelay = 3 * time.Millisecond
)

// ApplyChanges implements shufflepb.ShuffleServer. A request without changes
// returns at once, and a later reply has its watermark.
func (a *Applier) ApplyChanges(ctx context.Context, request *shufflepb.ApplyChangesRequest) (*shufflepb.StreamState, error) {
	var err error
	if len(request.GetChanges()) > 0 {
		err = submitCall(ctx, a, a.batches, request)
	} else if err = a.checkRunning(); err == nil {
		err = a.advanceIdleStream(request)
	}
	if err != nil {
		return nil, err
	}
	state := a.describeStream(request.GetStream().GetSource())
	if state.GetGeneration() != request.GetStream().GetGeneration() {
		return nil, fmt.Errorf("%w: generation %d has ended", shuffle.ErrStreamMismatch, request.GetStream().GetGeneration())
	}
	return state, nil
}

// checkContinuity returns the stream of request, unless changes before request are missing.
func (a *Applier) checkContinuity(request *shufflepb.ApplyChangesRequest) (stream, error) {
	s, err := a.findGeneration(request.GetStream())
	if from := request.GetFrom().Decode(); err == nil && from.IsAfter(s.getPosition()) {
		err = fmt.Errorf("%w: the changes start after %s, but the watermark is %s", shuffle.ErrStreamMismatch, from, s.getPosition())
	}
	return s, err
}

func (a *Applier) advanceIdleStream(request *shufflepb.ApplyChangesRequest) error {
	if _, err := a.checkContinuity(request); err != nil {
		return err
	}
	a.updateStream(request.GetStream().GetSource(), func(s *stream) {
		if s.generation == request.GetStream().GetGeneration() && request.GetTo().GetPosition().Decode().IsAfter(s.getPosition()) {
			s.idleWatermark = request.GetTo()
		}
	})
	return nil
}

// runTail commits the waiting requests of all sources together.
func (a *Applier) runTail(ctx context.Context) error {
	ticker := time.NewTicker(idleCommitInterval)
	defer ticker.Stop()
	for {
		var calls []*call[*shufflepb.ApplyChangesRequest]
		select {
		case first := <-a.batches:
			calls = a.collectBatches(first)
		case <-ticker.C:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if err := a.commitBatches(ctx, calls); err != nil {
			return fmt.Errorf("apply changes: %w", err)
		}
		completeCalls(calls)
		ticker.Reset(idleCommitInterval)
	}
}

func (a *Applier) collectBatches(first *call[*shufflepb.ApplyChangesRequest]) []*call[*shufflepb.ApplyChangesRequest] {
	calls, timeout := []*call[*shufflepb.ApplyChangesRequest]{first}, time.After(groupDelay)
	for len(calls) < len(a.Schema.PeerLayout.Shards) && !calls[len(calls)-1].request.GetIsUrgent() {
		select {
		case next := <-a.batches:
			calls = append(calls, next)
		case <-timeout:
			return calls
		}
	}
	return appendWaitingCalls(calls, a.batches)
}

// tailCommit is what one transaction of the tail changes in the streams, by source.
type tailCommit struct {
	watermarks map[string]*shufflepb.Watermark
	// storedCounts has the number of changes that go to the inbox.
	storedCounts map[string]int64
}

// commitBatches applies the new changes of calls, or stores them in the inbox, and advances the watermarks.
func (a *Applier) commitBatches(ctx context.Context, calls []*call[*shufflepb.ApplyChangesRequest]) error {
	a.writeMutex.Lock()
	defer a.writeMutex.Unlock()
	var commit tailCommit
	collect := func(batch *pgx.Batch, coalescer *change.Coalescer) error {
		commit = tailCommit{watermarks: a.getIdleWatermarks(), storedCounts: map[string]int64{}}
		for _, next := range calls {
			if err := a.addBatch(next, commit, batch, coalescer); err != nil {
				return err
			}
		}
		queueWatermarks(batch, commit.watermarks)
		return nil
	}
	hasWork := len(calls) > 0 || len(a.getIdleWatermarks()) > 0
	var err error
	if len(a.listSources(shufflepb.StreamState_STAGE_STREAMING)) > 0 {
		a.applyMutex.Lock()
		defer a.applyMutex.Unlock()
		if hasWork || a.mayHaveParkedRows {
			err = a.commitChanges(ctx, a.tailSession, collect)
		}
	} else if hasWork {
		// Everything goes to the inbox, so a slow drain or index build does not hold back the sources' slots.
		err = a.tailSession.runTransaction(ctx, func() error {
			batch := &pgx.Batch{}
			if err := collect(batch, nil); err != nil {
				return err
			}
			return a.tailSession.conn.SendBatch(ctx, batch).Close()
		})
	}
	if err != nil {
		return err
	}
	for source, watermark := range commit.watermarks {
		a.updateStream(source, func(s *stream) {
			s.watermark, s.inboxChangeCount = watermark, s.inboxChangeCount+commit.storedCounts[source]
		})
	}
	return nil
}

func (a *Applier) getIdleWatermarks() map[string]*shufflepb.Watermark {
	a.stateMutex.Lock()
	defer a.stateMutex.Unlock()
	watermarks := map[string]*shufflepb.Watermark{}
	for source, s := range a.streams {
		if s.idleWatermark.GetPosition().Decode().IsAfter(s.getPosition()) {
			watermarks[source] = s.idleWatermark
		}
	}
	return watermarks
}

// addBatch adds the changes of one call that are after its source's watermark in commit, and advances that watermark.
func (a *Applier) addBatch(next *call[*shufflepb.ApplyChangesRequest], commit tailCommit, batch *pgx.Batch, coalescer *change.Coalescer) error {
	request := next.request
	source := request.GetStream().GetSource()
	var s stream
	if s, next.err = a.checkContinuity(request); next.err != nil {
		return nil //nolint:nilerr // The refusal concerns this call alone.
	}
	if watermark := commit.watermarks[source]; watermark != nil {
		s.watermark = watermark
	}
	var deferred [][]byte
	var deferredBytes int
	for _, encoded := range request.GetChanges() {
		decoded, err := a.Schema.Decode(encoded)
		switch {
		case err != nil:
			return err
		case !decoded.Position.IsAfter(s.getPosition()):
		case s.stage == shufflepb.StreamState_STAGE_STREAMING:
			coalescer.AddChange(source, decoded)
		default:
			deferred, deferredBytes = append(deferred, encoded), deferredBytes+len(encoded)
		}
	}
	if len(deferred) > 0 {
		batch.Queue("INSERT INTO pgrekey.inbox (source, byte_count, change_count, changes) VALUES ($1, $2, $3, $4)", source, deferredBytes, len(deferred), deferred)
		commit.storedCounts[source] += int64(len(deferred))
	}
	if request.GetTo().GetPosition().Decode().IsAfter(s.getPosition()) {
		commit.watermarks[source] = request.GetTo()
	}
	return nil
}

func queueWatermarks(batch *pgx.Batch, watermarks map[string]*shufflepb.Watermark) {
	for source, watermark := range watermarks {
		position := watermark.GetPosition()
		batch.Queue("UPDATE pgrekey.stream SET timeline = $2, lsn = $3, ordinal = $4 WHERE source = $1 AND (lsn, ordinal) < ($3, $4) RETURNING true",
			source, watermark.GetTimeline(), position.GetLsn(), position.GetOrdinal()).QueryRow(func(row pgx.Row) error {
			if err := row.Scan(new(bool)); err != nil {
				return fmt.Errorf("advance the watermark of source %s: %w", source, err)
			}
			return nil
		})
	}
}
