package source

import (
	"context"
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/shuffle"
	"github.com/pgrekey/pgrekey/internal/shuffle/shufflepb"
)

const (
	// maxBatchBytes bounds one ApplyChanges request, unless a single change is larger.
	maxBatchBytes = 8 << 20
	// The requests to one destination that nothing waits for are spaced, because each costs it a quorum commit.
	// The second interval is a multiple of the first, so that the send times of all sources coincide.
	busySendInterval  = 30 * time.Millisecond
	quietSendInterval = 8 * busySendInterval
	// busyChangeRate is the changes per second and destination from which busySendInterval yields useful batches.
	busyChangeRate = 100
	// minBusyDuration keeps a short stall of a busy source from delaying the burst that follows it by quietSendInterval.
	minBusyDuration = 2 * time.Second
)

// sendChanges keeps one request in flight, so batches grow with the destination's latency.
func (t *tail) sendChanges(ctx context.Context, q *queue) error {
	var sendTime time.Time
	for {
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
		request := t.createRequest(q)
		if request == nil {
			continue
		}
		request.IsUrgent = isUrgent
		state, err := shuffle.Call(ctx, t.reader.Shuffle, q.stream.GetDestination(), shufflepb.ShuffleClient.ApplyChanges, request)
		if err != nil {
			return err
		}
		t.reader.Pacer.RecordInboxBytes(shuffle.CountInboxBytes(request, state))
		t.acknowledgeRequest(q, request, state)
	}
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

// createRequest returns the next request for q, or nil if there is nothing to send.
func (t *tail) createRequest(q *queue) *shufflepb.ApplyChangesRequest {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	q.sendSignal.consume()
	var changes [][]byte
	end, byteCount := t.released, 0
	for index, entry := range q.entries {
		if entry.position.IsAfter(t.released) {
			break
		}
		// The other half of the budget lets decoding continue meanwhile.
		if int64(byteCount) >= min(maxBatchBytes, t.reader.TailBudgetBytes/2) {
			end = q.entries[index-1].position
			q.flush()
			break
		}
		changes = append(changes, entry.encoded)
		byteCount += len(entry.encoded)
	}
	if len(changes) == 0 && !q.shouldPoll {
		return nil
	}
	q.shouldPoll = false
	return &shufflepb.ApplyChangesRequest{Stream: q.stream, From: shufflepb.EncodePosition(q.acknowledged), To: t.reader.createWatermark(end), Changes: changes}
}

func (t *tail) acknowledgeRequest(q *queue, request *shufflepb.ApplyChangesRequest, state *shufflepb.StreamState) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if changes := request.GetChanges(); len(changes) > 0 {
		var cost int64
		for _, encoded := range changes {
			cost += t.computeCost(encoded)
		}
		t.budget.Release(cost)
		t.queuedBytes -= cost
		t.acknowledgedCount += int64(len(changes))
		q.entries = slices.Delete(q.entries, 0, len(changes))
		q.acknowledged = request.GetTo().GetPosition().Decode()
	}
	if state.GetWatermark().GetPosition().Decode().LSN >= q.state.GetWatermark().GetPosition().Decode().LSN+burstLogBytes {
		t.confirmSignal.notify()
	}
	previousStage := q.state.GetStage()
	if q.state = state; state.GetStage() > previousStage {
		t.pollEarlierStages(state.GetStage())
	}
	t.announceProgress()
}

// flush makes sendChanges send the released changes of q without waiting for a send time.
func (q *queue) flush() {
	q.flushSignal.notify()
	q.sendSignal.notify()
}
