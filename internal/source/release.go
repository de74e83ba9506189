package source

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/change"
)

const (
	// releasesPerSend is the number of releases in a send interval, unless a barrier or a backlog waits.
	releasesPerSend = 3
	// The standbys' positions are polled at an interval that doubles between these limits.
	minQuorumPollInterval = 200 * time.Microsecond
	maxQuorumPollInterval = 20 * time.Millisecond
	// burstLogBytes of log end every delay between the source and its slot, so that a burst of writes cannot outrun a small max_slot_wal_keep_size.
	burstLogBytes = 4 << 20
	// sampleInterval spaces the samples of the rates, and the releases of a stream without changes.
	sampleInterval = 250 * time.Millisecond
)

// logEndsQuery returns the flushed end of the log, the position that at least $1 synchronous standbys have flushed, and the restart position of slot $2.
const logEndsQuery = `SELECT pg_current_wal_flush_lsn()::text, CASE WHEN $1::integer = 0 THEN pg_current_wal_flush_lsn() ELSE coalesce(
	(SELECT flush_lsn FROM pg_stat_get_wal_senders() WHERE sync_state IN ('sync', 'quorum') AND flush_lsn IS NOT NULL
	 ORDER BY flush_lsn DESC LIMIT 1 OFFSET greatest($1::integer - 1, 0)), '0/0') END::text,
	coalesce((SELECT restart_lsn FROM pg_get_replication_slots() WHERE slot_name = $2), '0/0')::text`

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
		if err := t.releaseDecoded(ctx, conn); err != nil {
			return fmt.Errorf("read the positions of the standbys: %w", err)
		}
		t.flushSignal.waitUntil(ctx, time.Now().Add(t.getSendInterval()/releasesPerSend))
		select {
		case <-t.releaseSignal:
		case <-sampleTicker.C:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// releaseDecoded waits until everything decoded so far is durable, and releases it.
func (t *tail) releaseDecoded(ctx context.Context, conn *pgx.Conn) error {
	t.mutex.Lock()
	candidate, isBacklogged := t.decoded, t.isBacklogged()
	t.unreleasedBytes = 0
	t.flushSignal.consume()
	t.releaseSignal.consume()
	t.mutex.Unlock()
	var required pglogrepl.LSN
	slotName := formatSlotName(t.reader.Schema, t.reader.generation)
	for interval := minQuorumPollInterval; ; interval = min(2*interval, maxQuorumPollInterval) {
		var logEnd, durableEnd, restartLSN pglogrepl.LSN
		if err := conn.QueryRow(ctx, logEndsQuery, t.reader.SynchronousStandbyCount, slotName).Scan(&logEnd, &durableEnd, &restartLSN); err != nil {
			return err
		}
		t.recordLogEnd(logEnd, restartLSN)
		if required == 0 {
			// Inside a transaction only the start of its commit record is known; logEnd is past its end.
			if required = candidate.LSN; candidate.Ordinal > 0 {
				required = logEnd
			}
		}
		if durableEnd >= required {
			t.advanceReleased(candidate, isBacklogged)
			return nil
		}
		time.Sleep(interval)
	}
}

func (t *tail) advanceReleased(position change.Position, isBacklogged bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.releaseTime = time.Now()
	if t.hold != nil && position.IsAfter(*t.hold) {
		position = *t.hold
	}
	if !position.IsAfter(t.released) {
		return
	}
	isUrgent := isBacklogged || t.hasBarrierBetween(t.released, position)
	t.released = position
	t.wakeSenders(isUrgent)
	t.announceProgress()
}

// wakeSenders signals the queues that have changes. The caller holds t.mutex.
func (t *tail) wakeSenders(isUrgent bool) {
	for _, q := range t.queues {
		if len(q.entries) > 0 && isUrgent {
			q.flush()
		} else if len(q.entries) > 0 {
			q.sendSignal.notify()
		}
	}
}

// recordLogEnd updates the lag and the rates, and polls the destinations that would otherwise not be called.
func (t *tail) recordLogEnd(logEnd, restartLSN pglogrepl.LSN) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, delivered := t.findSlowestQueue()
	t.logEnd, t.restartLSN = logEnd, restartLSN
	t.clock.record(time.Now(), logEnd, delivered)
	if count := len(t.rateSamples); count == 0 || time.Since(t.rateSamples[count-1].time) >= sampleInterval {
		t.recordRates()
	}
	t.pollIdleQueues()
}
