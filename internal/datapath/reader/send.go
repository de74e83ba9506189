package reader

import (
	"context"
	"fmt"
	"time"

	"github.com/pgrekey/pgrekey/internal/datapath/shuffle"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle/shufflepb"
)

const (
	// The requests to one destination that nothing waits for are spaced, because each costs it a quorum commit.
	// The second interval is a multiple of the first, so that the send times of all sources coincide.
	busySendInterval  = 30 * time.Millisecond
	quietSendInterval = 8 * busySendInterval
	// busyChangeRate is the changes per second and destination from which busySendInterval yields useful batches.
	busyChangeRate = 100
	// minBusyDuration keeps a short stall of a busy source from delaying the burst that follows it by quietSendInterval.
	minBusyDuration = 2 * time.Second
)

// sendChanges opens the stream of q and keeps one request in flight, so batches grow with the destination's latency.
func (t *tail) sendChanges(ctx context.Context, q *queue) error {
	state, err := t.reader.openStream(ctx, q.stream)
	if err != nil {
		return err
	}
	t.runLocked(func() { t.buffer.recordReply(q, state, 0) })
	for sendTime := (time.Time{}); ; {
		if err := t.sendSpool(ctx, q); err != nil {
			return err
		}
		// Changes that arrived during the last request are due at the first send time after its start.
		if !q.sendSignal.consume() {
			select {
			case <-q.sendSignal:
				sendTime = time.Now()
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
		isUrgent := q.flushSignal.waitUntil(ctx, t.findNextSendTime(q, sendTime))
		sendTime = time.Now()
		t.mutex.Lock()
		next, exists := t.buffer.takeRequest(q)
		t.mutex.Unlock()
		if !exists {
			continue
		}
		if err := t.sendSegment(ctx, q, next, isUrgent); err != nil {
			return err
		}
	}
}

// sendSpool returns when the destination of q has every change up to q.start.
func (t *tail) sendSpool(ctx context.Context, q *queue) error {
	for {
		t.mutex.Lock()
		if !q.needsSpool() {
			t.mutex.Unlock()
			return nil
		}
		watermark, maxBytes := q.watermark, t.buffer.getSpoolReadBytes()
		t.mutex.Unlock()
		next, err := t.spool.readSegments(ctx, q.stream.GetDestination(), watermark, maxBytes)
		if err != nil {
			return fmt.Errorf("read the spool: %w", err)
		}
		if err := t.sendSegment(ctx, q, next, true); err != nil {
			return err
		}
		t.spoolSignal.notify()
	}
}

func (t *tail) sendSegment(ctx context.Context, q *queue, next segment, isUrgent bool) error {
	request := &shufflepb.ApplyChangesRequest{
		Stream: q.stream, From: shufflepb.EncodePosition(next.from), To: t.reader.createWatermark(next.to),
		Changes: next.changes, IsUrgent: isUrgent,
	}
	t.runLocked(func() { q.callTime = time.Now() })
	state, err := shuffle.CallAgent(ctx, t.reader.Shuffle, q.stream.GetDestination(), shufflepb.ShuffleClient.ApplyChanges, request)
	if err != nil {
		return err
	}
	t.reader.RecordInboxBytes(shuffle.CountInboxBytes(request, state))
	t.runLocked(func() { t.buffer.recordReply(q, state, len(next.changes)) })
	return nil
}

// waitUntilOpen returns when every stream is open, after openTimeout, or when ctx ends.
func (t *tail) waitUntilOpen(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, openTimeout)
	defer cancel()
	for _, q := range t.buffer.queues {
		select {
		case <-q.opened:
		case <-ctx.Done():
		}
	}
	t.runLocked(func() { t.meter.releaseTime = time.Now() })
}

// findNextSendTime returns the same times on every source, so that the destination commits their requests
// together, and different ones for each destination. Clocks that disagree only cost more commits.
func (t *tail) findNextSendTime(q *queue, after time.Time) time.Time {
	interval, shifted := t.getSendInterval(), after.Add(-q.sendOffset)
	return after.Add(interval - shifted.Sub(shifted.Truncate(interval)))
}

func (t *tail) getSendInterval() time.Duration {
	if t.isBusy.Load() {
		return busySendInterval
	}
	return quietSendInterval
}

// computeSendOffset spreads the send times of the destinations over both intervals.
func computeSendOffset(peerIndex, peerCount int) time.Duration {
	return busySendInterval*time.Duration(peerIndex) + busySendInterval*time.Duration(peerIndex)/time.Duration(peerCount)
}
