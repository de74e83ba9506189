package reader

import (
	"cmp"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/walpos"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle/shufflepb"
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
	// SpooledBytes is the size of the changes that the source stores for absent and slow destinations.
	SpooledBytes int64
	// HasUnopenedStream is true if a destination has not answered this Reader. Stage is then the first.
	HasUnopenedStream bool
	Convergence
}

// GetProgress returns nil while the stream is not open.
func (r *Reader) GetProgress() *Progress {
	t, err := r.getTail()
	if err != nil {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	progress := t.meter.measureProgress(time.Now())
	progress.Generation = r.sender.Generation
	return progress
}

func (m *meter) measureProgress(now time.Time) *Progress {
	confirmed := m.buffer.findConfirmedLSN()
	retainedStart := min(confirmed, cmp.Or(m.restartLSN, confirmed))
	progress := &Progress{
		Stage: shufflepb.StreamState_STAGE_STREAMING, Lag: m.measureLag(now), SpooledBytes: m.buffer.countSpooledBytes(),
		RetainedWALBytes: int64(max(m.logEnd, confirmed) - retainedStart), //nolint:gosec // A difference of positions is small.
	}
	for _, q := range m.buffer.queues {
		progress.Stage = min(progress.Stage, q.state.GetStage())
		progress.HasUnopenedStream = progress.HasUnopenedStream || q.state == nil
	}
	progress.Convergence = m.measureConvergence(now, progress.Lag)
	return progress
}

// GetDelivery returns the end of the log that every destination has, and whether that is known
// to be all of it. It works after Run has returned, and returns zero values if the stream never opened.
func (r *Reader) GetDelivery() (delivered walpos.LSN, isComplete bool) {
	t := r.tail.Load()
	if t == nil {
		return 0, false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, delivered = t.buffer.findSlowestQueue()
	return delivered, t.meter.logEnd != 0 && delivered >= t.meter.logEnd
}

// IsBeginningGeneration reports whether the Reader is creating a slot, or waits for the transactions that were running then.
func (r *Reader) IsBeginningGeneration() bool { return r.isBeginningGeneration.Load() }
