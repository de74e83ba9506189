package applier

import (
	"context"
	"fmt"
	"time"

	"github.com/pgrekey/pgrekey/internal/datapath/shuffle"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle/shufflepb"
)

// LoadRows implements shufflepb.ShuffleServer.
func (a *Applier) LoadRows(ctx context.Context, request *shufflepb.LoadRowsRequest) (*shufflepb.LoadRowsResponse, error) {
	for _, part := range request.ListParts() {
		if tableIndex := int(part.GetTableIndex()); tableIndex < 0 || tableIndex >= len(a.Schema.Tables) {
			return nil, fmt.Errorf("%w: table index %d does not exist", shuffle.ErrStreamMismatch, tableIndex)
		}
		part.Stream = request.GetStream()
	}
	lock, err := a.findSourceLock(request.GetStream())
	if err != nil {
		return nil, err
	}
	return &shufflepb.LoadRowsResponse{CopyingSourceCount: a.streams.countCopyingSources()}, a.repeatAfterPurge(ctx, func() error {
		lock.generation.RLock()
		defer lock.generation.RUnlock()
		s, err := a.streams.findStream(request.GetStream().GetSource())
		if err == nil {
			err = s.checkLoad(request.GetStream())
		}
		if err != nil {
			return err
		}
		return a.loader.calls.submitRequest(ctx, a.environment, request)
	})
}

type loadCall = call[*shufflepb.LoadRowsRequest]

// loader merges the waiting rows of all sources into large COPY statements, and runs several of them at once.
type loader struct {
	*environment
	changes *changeApplier
	builder *schemaBuilder
	vacuum  *loadVacuum
	calls   callQueue[*shufflepb.LoadRowsRequest]
}

func newLoader(e *environment, changes *changeApplier, builder *schemaBuilder) *loader {
	return &loader{
		environment: e, changes: changes, builder: builder, vacuum: newLoadVacuum(builder), calls: make(callQueue[*shufflepb.LoadRowsRequest]),
	}
}

func (l *loader) serveCalls(ctx context.Context) error {
	var calls []*loadCall
	schedule, durations := loadSchedule{spacing: maxLoadSpacing}, make(chan time.Duration, maxLoadCount)
	for {
		var timeout <-chan time.Time
		if delay, canStart := schedule.getStartDelay(time.Now()); canStart && delay <= 0 {
			schedule.recordStart(time.Now())
			l.startBatch(calls, durations)
			calls = nil
		} else if canStart {
			timeout = time.After(delay)
		}
		queue := l.calls
		if schedule.isFull() {
			queue = nil
		}
		select {
		case next := <-queue:
			calls = append(calls, next)
			schedule.recordRequest(next.request.CountMergedRowBytes())
		case duration := <-durations:
			schedule.recordEnd(duration)
		case <-timeout:
		case <-ctx.Done():
			return nil
		}
	}
}

// startBatch commits calls in the background, and then sends its duration to durations.
func (l *loader) startBatch(calls []*loadCall, durations chan<- time.Duration) {
	l.startTask(func(ctx context.Context) error {
		startTime := time.Now()
		err := l.sessions.runWithSession(ctx, func(s *session) error { return newLoadBatch(l, s, calls).commitRows(ctx) })
		if isLockFailure(err) { // The sources repeat the requests. A wait here would hold their sourceLock.
			refuseCalls(calls, err)
		} else if err != nil {
			return fmt.Errorf("load rows: %w", err)
		}
		durations <- time.Since(startTime)
		completeCalls(calls)
		return nil
	})
}
