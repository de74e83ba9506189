package source

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/change"
)

const (
	// batchInterval spaces releases while no barrier waits, so that changes share requests and commits.
	batchInterval = 10 * time.Millisecond
	// The standbys' positions are polled at an interval that doubles between these limits.
	minQuorumPollInterval = 200 * time.Microsecond
	maxQuorumPollInterval = 20 * time.Millisecond
	// sampleInterval is the resolution of the reported lag.
	sampleInterval = 250 * time.Millisecond
	// samplesPerPoll is the number of samples between empty requests to one destination.
	samplesPerPoll = 4
	// maxLogSampleCount bounds tail.logSamples. Beyond it the lag is overestimated.
	maxLogSampleCount = 4096
	// idleAdvanceBytes is how far the log may pass a destination's watermark before an
	// empty request advances it. It bounds the WAL that the slot retains for idle
	// destinations, and it exceeds the WAL that such requests themselves cause, so
	// that the forward and reverse streams of an idle cluster stop.
	idleAdvanceBytes = 256 << 10
)

// logEndsQuery returns the flushed end of the log, and the position that at least $1 synchronous standbys have flushed.
const logEndsQuery = `SELECT pg_current_wal_flush_lsn()::text, CASE WHEN $1::integer = 0 THEN pg_current_wal_flush_lsn() ELSE coalesce(
	(SELECT flush_lsn FROM pg_stat_get_wal_senders() WHERE sync_state IN ('sync', 'quorum') AND flush_lsn IS NOT NULL
	 ORDER BY flush_lsn DESC LIMIT 1 OFFSET greatest($1::integer - 1, 0)), '0/0') END::text`

// releaseChanges lets decoded changes leave the source once the standbys have
// them. PostgreSQL decodes a commit before that, and a failover could lose it.
func (t *tail) releaseChanges(ctx context.Context) error {
	conn, err := pgx.ConnectConfig(ctx, t.reader.Config)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	sampleTicker := time.NewTicker(sampleInterval)
	defer sampleTicker.Stop()
	for {
		isSampleDue := false
		select {
		case <-t.releaseSignal:
		case <-sampleTicker.C:
			isSampleDue = true
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		logEnd, err := t.releaseDecoded(ctx, conn)
		if err != nil {
			return fmt.Errorf("read the positions of the standbys: %w", err)
		}
		if isSampleDue {
			t.recordSample(logEnd)
		}
		t.waitForBatch(ctx)
	}
}

// releaseDecoded waits until everything decoded so far is durable, releases it, and returns the end of the log.
func (t *tail) releaseDecoded(ctx context.Context, conn *pgx.Conn) (pglogrepl.LSN, error) {
	t.mutex.Lock()
	candidate := t.decoded
	t.mutex.Unlock()
	var required pglogrepl.LSN
	for interval := minQuorumPollInterval; ; interval = min(2*interval, maxQuorumPollInterval) {
		var logEnd, durableEnd pglogrepl.LSN
		if err := conn.QueryRow(ctx, logEndsQuery, t.reader.SynchronousStandbyCount).Scan(&logEnd, &durableEnd); err != nil {
			return 0, err
		}
		if required == 0 {
			// Inside a transaction only the start of its commit record is known; logEnd is past its end.
			if required = candidate.LSN; candidate.Ordinal > 0 {
				required = logEnd
			}
		}
		if durableEnd >= required {
			t.advanceReleased(candidate)
			return logEnd, nil
		}
		time.Sleep(interval)
	}
}

func (t *tail) advanceReleased(position change.Position) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.hold != nil && position.IsAfter(*t.hold) {
		position = *t.hold
	}
	if !position.IsAfter(t.released) {
		return
	}
	t.released = position
	for _, q := range t.queues {
		if len(q.entries) > 0 {
			q.sendSignal.notify()
		}
	}
	t.announceProgress()
}

// waitForBatch sleeps for batchInterval, or until a barrier waits.
func (t *tail) waitForBatch(ctx context.Context) {
	t.mutex.Lock()
	isUrgent := t.waiterCount > 0
	t.mutex.Unlock()
	if isUrgent {
		return
	}
	select {
	case <-time.After(batchInterval):
	case <-t.waiterSignal:
	case <-ctx.Done():
	}
}

// recordSample updates the lag, and polls the destinations that would otherwise not be called.
func (t *tail) recordSample(logEnd pglogrepl.LSN) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delivered := t.released.LSN
	for _, q := range t.queues {
		delivered = min(delivered, t.findDeliveredLSN(q))
		isBehind := q.state.GetWatermark().GetPosition().Decode().LSN+idleAdvanceBytes <= t.released.LSN
		if t.sampleCount%samplesPerPoll == 0 && (isBehind || !q.isStreaming() || len(q.state.GetParkedRanges()) > 0) {
			q.requestPoll()
		}
	}
	t.sampleCount++
	t.sampleTime, t.logEnd = time.Now(), logEnd
	t.logSamples = slices.DeleteFunc(t.logSamples, func(sample logSample) bool { return sample.end <= delivered })
	if len(t.logSamples) == maxLogSampleCount {
		t.logSamples[maxLogSampleCount-1].end = logEnd
	} else if logEnd > delivered {
		t.logSamples = append(t.logSamples, logSample{time: time.Now(), end: logEnd})
	}
}
