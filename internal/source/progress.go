package source

import (
	"cmp"
	"time"

	"github.com/pgrekey/pgrekey/internal/shuffle/shufflepb"
)

// Progress describes an open stream.
type Progress struct {
	Generation int64
	// Stage is the earliest stage of any destination.
	Stage shufflepb.StreamState_Stage
	// Lag is the age of the oldest part of the log that some destination lacks.
	Lag time.Duration
	// RetainedWALBytes is the log that the slot retains.
	RetainedWALBytes int64
	// ReadBytes is the COPY data that this Reader has read.
	ReadBytes int64
	Convergence
}

// GetProgress returns nil while the stream is not open.
func (r *Reader) GetProgress() *Progress {
	t, err := r.getTail()
	if err != nil {
		return nil
	}
	confirmed := t.findConfirmedLSN()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	retainedStart := min(confirmed, cmp.Or(t.restartLSN, confirmed))
	progress := &Progress{
		Generation: r.generation, Stage: shufflepb.StreamState_STAGE_STREAMING, ReadBytes: r.readBytes.Load(), Lag: t.measureLag(),
		RetainedWALBytes: int64(max(t.logEnd, confirmed) - retainedStart), //nolint:gosec // A difference of positions is small.
	}
	for _, q := range t.queues {
		progress.Stage = min(progress.Stage, q.state.GetStage())
	}
	progress.Convergence = t.measureConvergence(progress.Lag)
	return progress
}

// HasOpened reports whether the stream is or was open.
func (r *Reader) HasOpened() bool { return r.tail.Load() != nil }
