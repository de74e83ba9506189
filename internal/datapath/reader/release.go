package reader

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/walpos"
	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

const (
	// releasesPerSend is the number of releases in a send interval, unless a barrier or a backlog waits.
	releasesPerSend = 3
	// The standbys' positions are polled at an interval that doubles between these limits.
	minQuorumPollInterval = 200 * time.Microsecond
	maxQuorumPollInterval = 20 * time.Millisecond
	// sampleInterval spaces the samples of the rates, and the releases of a stream without changes.
	sampleInterval = 250 * time.Millisecond
)

// logEndsQuery returns the flushed end of the log, the position that at least $1
// synchronous standbys have flushed, the restart position of slot $2, and its snapshot.
const logEndsQuery = `SELECT pg_current_wal_flush_lsn()::text, CASE WHEN $1::integer = 0 THEN pg_current_wal_flush_lsn() ELSE coalesce(
	(SELECT flush_lsn FROM pg_stat_get_wal_senders() WHERE sync_state IN ('sync', 'quorum') AND flush_lsn IS NOT NULL
	 ORDER BY flush_lsn DESC LIMIT 1 OFFSET greatest($1::integer - 1, 0)), '0/0') END::text,
	coalesce((SELECT restart_lsn FROM pg_get_replication_slots() WHERE slot_name = $2), '0/0')::text, ` + postgres.SnapshotColumns

// releaseChanges lets decoded changes leave the source once the standbys have
// them. PostgreSQL decodes a commit before that, and a failover could lose it.
// It also waits until they are visible on the primary, so that no later snapshot is older than a destination.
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
		t.buffer.flushSignal.waitUntil(ctx, time.Now().Add(t.getSendInterval()/releasesPerSend))
		select {
		case <-t.buffer.releaseSignal:
		case <-sampleTicker.C:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// releaseDecoded waits until everything decoded so far is durable, and releases it.
func (t *tail) releaseDecoded(ctx context.Context, conn *pgx.Conn) error {
	t.mutex.Lock()
	candidate, isBacklogged := t.buffer.beginRelease()
	t.mutex.Unlock()
	var required walpos.LSN
	slotName := t.reader.getSlotName()
	for interval := minQuorumPollInterval; ; interval = min(2*interval, maxQuorumPollInterval) {
		var logEnd, durableEnd, restartLSN walpos.LSN
		var snapshot postgres.Snapshot
		targets := append([]any{&logEnd, &durableEnd, &restartLSN}, snapshot.ListScanTargets()...)
		if err := conn.QueryRow(ctx, logEndsQuery, t.reader.SynchronousStandbyCount, slotName).Scan(targets...); err != nil {
			return err
		}
		t.recordLogEnd(logEnd, restartLSN)
		if required == 0 {
			// Inside a transaction only the start of its commit record is known; logEnd is past its end.
			if required = candidate.LSN; candidate.Ordinal > 0 {
				required = logEnd
			}
		}
		if durableEnd >= required && t.releaseIfVisible(candidate, isBacklogged, &snapshot) {
			t.spoolSignal.notify()
			return nil
		}
		time.Sleep(interval)
	}
}

// releaseIfVisible reports whether snapshot has every change up to position, and then releases them.
func (t *tail) releaseIfVisible(position change.Position, isBacklogged bool, snapshot *postgres.Snapshot) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.buffer.isVisibleUpTo(position, snapshot.Contains) {
		return false
	}
	t.meter.releaseTime = time.Now()
	t.buffer.advanceReleased(position, isBacklogged)
	return true
}

// recordLogEnd updates the lag and the rates, and polls the destinations that would otherwise not be called.
func (t *tail) recordLogEnd(logEnd, restartLSN walpos.LSN) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	t.meter.recordLogEnd(now, logEnd, restartLSN)
	t.isBusy.Store(t.meter.isBusy(now))
	t.buffer.pollIdleQueues(now)
}
