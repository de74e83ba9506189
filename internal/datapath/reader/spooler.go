package reader

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

// loadSpool tells the queues what earlier Readers have spooled.
func (t *tail) loadSpool(ctx context.Context, conn *pgx.Conn) error {
	err := t.spool.readUsage(ctx, conn, func(destination string, usage spoolUsage, end change.Position) {
		for _, q := range t.buffer.listQueues([]string{destination}) {
			t.buffer.addSpooled(q, usage, end)
		}
	})
	if err == nil && t.buffer.countSpooledBytes() > 0 {
		// The slot must not pass a segment that is visible here but that the standbys lack.
		_, err = fence.EmitBarrier(ctx, conn)
	}
	return err
}

// maintainSpool moves the changes of absent and slow destinations from memory to the spool, and deletes the acknowledged segments.
func (t *tail) maintainSpool(ctx context.Context, conn *pgx.Conn) error {
	for {
		select {
		case <-t.spoolSignal:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if err := t.writeSegments(ctx, conn); err != nil {
			return fmt.Errorf("write to the spool: %w", err)
		}
		if err := t.trimSpool(ctx, conn); err != nil {
			return fmt.Errorf("delete from the spool: %w", err)
		}
	}
}

func (t *tail) writeSegments(ctx context.Context, conn *pgx.Conn) error {
	t.mutex.Lock()
	writes := t.buffer.planSpoolWrites(time.Now(), t.meter.isDecodingFallingBehind(time.Now()))
	spooledBytes := t.buffer.countSpooledBytes()
	t.mutex.Unlock()
	if len(writes) == 0 || t.reader.IsDiskLow() {
		return nil
	}
	// Beyond the limit the slot retains the changes, until the server invalidates it.
	if limit, err := readSpoolLimit(ctx, conn); err != nil || spooledBytes >= limit {
		return err
	}
	if err := t.spool.insertSegments(ctx, conn, writes); err != nil {
		return err
	}
	// A commit whose wait for the standbys is cancelled also succeeds, but a barrier does not.
	if _, err := fence.EmitBarrier(ctx, conn); err != nil {
		return err
	}
	t.runLocked(func() { t.buffer.recordSpoolWrites(time.Now(), writes) })
	t.spoolSignal.notify()
	return nil
}

func (t *tail) trimSpool(ctx context.Context, conn *pgx.Conn) error {
	t.mutex.Lock()
	trims := t.buffer.planSpoolTrims()
	t.mutex.Unlock()
	for q, bounds := range trims {
		deleted, err := t.spool.deleteSegments(ctx, conn, q.stream.GetDestination(), bounds)
		if err != nil {
			return err
		}
		t.runLocked(func() { q.recordSpoolTrim(bounds.to, deleted) })
	}
	return nil
}
