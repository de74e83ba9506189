package mover

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/datapath/bulkread"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

const (
	minRestartInterval = 20 * time.Millisecond
	maxRestartInterval = time.Second
	// errorRetention is how long a worker must run before its last error is no longer reported.
	errorRetention = 5 * time.Second
)

// worker repeats a function until it is stopped. Only the Mover's goroutine calls start and stop.
type worker struct {
	cancel  context.CancelFunc
	stopped chan struct{}
	failure atomic.Pointer[failure]
}

type failure struct {
	err        error
	expiryTime time.Time
}

// startTask does nothing if the worker is running.
func (w *worker) startTask(ctx context.Context, logger *slog.Logger, run func(context.Context) error) {
	if w.cancel != nil {
		return
	}
	ctx, w.cancel = context.WithCancel(ctx)
	w.stopped = make(chan struct{})
	go func() {
		defer close(w.stopped)
		for interval := minRestartInterval; ; interval = min(2*interval, maxRestartInterval) {
			startTime := time.Now()
			err := run(ctx)
			if ctx.Err() != nil {
				return
			}
			if previous := w.getError(); previous == nil {
				interval = minRestartInterval
				logger.Warn("restarting after an error", "error", err)
			} else if previous.Error() != err.Error() {
				logger.Warn("restarting after another error", "error", err)
			}
			w.recordFailure(err, time.Since(startTime))
			if timeutil.Sleep(ctx, interval) != nil {
				return
			}
		}
	}()
}

// recordFailure follows an attempt that lasted for duration. If the rows or the schema have caused
// the same error twice, it is reported for as long as the next attempt needs to reach it.
func (w *worker) recordFailure(err error, duration time.Duration) {
	retention := errorRetention
	isReproducible := postgres.IsStatementError(err) || errors.Is(err, bulkread.ErrSnapshotTooOld)
	if last := w.failure.Load(); isReproducible && last != nil && last.err.Error() == err.Error() {
		retention += duration
	}
	w.failure.Store(&failure{err: err, expiryTime: time.Now().Add(retention)})
}

func (w *worker) stopTask() {
	if w.cancel != nil {
		w.cancel()
		<-w.stopped
		w.cancel = nil
	}
}

// getError returns the worker's last error if it is recent.
func (w *worker) getError() error {
	if last := w.failure.Load(); last != nil && time.Now().Before(last.expiryTime) {
		return last.err
	}
	return nil
}
