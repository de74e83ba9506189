package source

import (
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
	// RetainedWALBytes is the log between the slowest destination's watermark and the end.
	RetainedWALBytes int64
	// ReadBytes is the COPY data that this Reader has read.
	ReadBytes int64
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
	progress := &Progress{
		Generation: r.generation, Stage: shufflepb.StreamState_STAGE_STREAMING, ReadBytes: r.readBytes.Load(),
		RetainedWALBytes: int64(max(t.logEnd, confirmed) - confirmed), //nolint:gosec // A difference of positions is small.
	}
	delivered := t.released.LSN
	for _, q := range t.queues {
		progress.Stage = min(progress.Stage, q.state.GetStage())
		delivered = min(delivered, t.findDeliveredLSN(q))
	}
	for _, sample := range t.logSamples {
		if sample.end > delivered {
			progress.Lag = time.Since(sample.time)
			return progress
		}
	}
	// Sampling stops while the standbys confirm nothing. Unknown lag is not zero lag.
	progress.Lag = max(0, time.Since(t.sampleTime)-2*sampleInterval)
	return progress
}

// HasOpened reports whether the stream is or was open.
func (r *Reader) HasOpened() bool { return r.tail.Load() != nil }
