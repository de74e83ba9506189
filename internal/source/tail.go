package source

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pglogrepl"
	"golang.org/x/sync/semaphore"

	"github.com/pgrekey/pgrekey/internal/change"
	"github.com/pgrekey/pgrekey/internal/shuffle/shufflepb"
)

// flushDivisor is the fraction of the budget from which unreleased changes are sent without delay.
const flushDivisor = 8

// tail carries decoded changes to the destinations in three stages: decodeLog
// appends them to one queue per destination, releaseChanges advances the position
// up to which they may leave the source, and sendChanges delivers each queue.
type tail struct {
	reader  *Reader
	stopped <-chan struct{}
	budget  *semaphore.Weighted
	// queues is in the order of the peer layout's shards.
	queues []*queue
	// releaseSignal wakes releaseChanges, and flushSignal ends its pause between releases.
	releaseSignal, flushSignal signal
	// confirmSignal advances the slot before the next statusInterval.
	confirmSignal signal
	// isBusy is true for minBusyDuration after busyTime.
	isBusy atomic.Bool

	mutex sync.Mutex
	// decoded is the position up to which every change is in a queue or acknowledged.
	decoded change.Position
	// released never passes decoded, hold, or the position that the standbys have.
	released change.Position
	// lastQueued is the position of the newest change of any queue.
	lastQueued change.Position
	// hold is set while a verification pins the stream.
	hold *change.Position
	// interruptionCount is the number of pins that were interrupted since the last complete one.
	interruptionCount int
	// barriers has the barrier of each running call of waitUntilApplied.
	barriers []pglogrepl.LSN
	// queuedBytes is the used part of budget, and unreleasedBytes what was queued since the last release began.
	queuedBytes, unreleasedBytes int64
	// pollTime is when idle destinations were last polled, and pollIndex is the last queue that was considered.
	pollTime  time.Time
	pollIndex int
	// pollLSN is released at pollTime.
	pollLSN pglogrepl.LSN
	// progressed is closed and replaced when released or a queue's state changes.
	progressed chan struct{}

	// The remaining fields serve GetProgress.
	clock logClock
	// logEnd is the end of the log at the last sample, and releaseTime the end of the last release.
	logEnd      pglogrepl.LSN
	releaseTime time.Time
	// restartLSN is the start of the log that the slot retained at the last sample, or 0.
	restartLSN pglogrepl.LSN
	// decodedCount and acknowledgedCount are numbers of changes.
	decodedCount, acknowledgedCount int64
	// rateSamples covers rateWindow, oldest first.
	rateSamples       []rateSample
	changesPerLogByte float64
	// busyTime is when the changes between two rateSamples last reached busyChangeRate.
	busyTime time.Time
}

// queue has the changes of one destination that it has not acknowledged. tail.mutex guards it.
type queue struct {
	stream  *shufflepb.Stream
	entries []queueEntry
	// acknowledged is a durable position of the destination that covers every removed entry.
	acknowledged change.Position
	// state is the destination's most recent reply.
	state *shufflepb.StreamState
	// shouldPoll requests a call even without changes, to advance the watermark or refresh state.
	shouldPoll bool
	// sendSignal wakes sendChanges, and flushSignal ends its wait for a send time.
	sendSignal, flushSignal signal
	// sendOffset shifts the send times of the destination.
	sendOffset time.Duration
}

type queueEntry struct {
	position change.Position
	encoded  []byte
}

func newTail(ctx context.Context, reader *Reader, states []*shufflepb.StreamState) *tail {
	t := &tail{
		reader: reader, stopped: ctx.Done(), budget: semaphore.NewWeighted(reader.TailBudgetBytes),
		releaseSignal: newSignal(), flushSignal: newSignal(), confirmSignal: newSignal(),
		progressed: make(chan struct{}), releaseTime: time.Now(),
	}
	for peerIndex, state := range states {
		t.queues = append(t.queues, &queue{
			stream: reader.createStream(peerIndex), acknowledged: state.GetWatermark().GetPosition().Decode(), state: state,
			sendSignal: newSignal(), flushSignal: newSignal(), sendOffset: computeSendOffset(peerIndex, len(states)),
		})
	}
	t.decoded = change.Position{LSN: t.findConfirmedLSN()}
	t.released = t.decoded
	return t
}

func (t *tail) hasStopped() bool {
	select {
	case <-t.stopped:
		return true
	default:
		return false
	}
}

// findConfirmedLSN returns the position before which no destination needs the log.
func (t *tail) findConfirmedLSN() pglogrepl.LSN {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	confirmed := ^pglogrepl.LSN(0)
	for _, q := range t.queues {
		confirmed = min(confirmed, q.state.GetWatermark().GetPosition().Decode().LSN)
	}
	return confirmed
}

func (t *tail) computeCost(encoded []byte) int64 {
	return min(int64(cap(encoded)), t.reader.TailBudgetBytes)
}

// enqueueChange appends a change to the queue at peerIndex. It blocks while the budget is exhausted.
func (t *tail) enqueueChange(ctx context.Context, peerIndex int, next *change.Change) error {
	encoded := next.Encode()
	cost := t.computeCost(encoded)
	if err := t.budget.Acquire(ctx, cost); err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if q := t.queues[peerIndex]; next.Position.IsAfter(q.acknowledged) {
		q.entries = append(q.entries, queueEntry{position: next.Position, encoded: encoded})
		t.lastQueued = next.Position
		if t.queuedBytes, t.unreleasedBytes = t.queuedBytes+cost, t.unreleasedBytes+cost; t.isBacklogged() {
			t.flushSignal.notify()
		}
	} else {
		t.budget.Release(cost) // The slot was behind this destination.
	}
	t.decodedCount++
	t.setDecoded(next.Position)
	return nil
}

// isBacklogged reports whether the budget would run out before the next release and send times. The caller holds t.mutex.
func (t *tail) isBacklogged() bool {
	return t.unreleasedBytes >= t.reader.TailBudgetBytes/flushDivisor || t.hold == nil && t.decoded.LSN >= t.released.LSN+burstLogBytes
}

func (t *tail) advanceDecoded(position change.Position) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.setDecoded(position)
}

// setDecoded ignores an earlier position. The caller holds t.mutex.
func (t *tail) setDecoded(position change.Position) {
	if !position.IsAfter(t.decoded) {
		return
	}
	if t.hasBarrierBetween(t.decoded, position) || t.isBacklogged() {
		t.flushSignal.notify()
		t.releaseSignal.notify()
	} else if t.lastQueued.IsAfter(t.released) {
		t.releaseSignal.notify()
	}
	t.decoded = position
}

// hasBarrierBetween reports whether advancing from start to end passes a barrier that a caller waits for. The caller holds t.mutex.
func (t *tail) hasBarrierBetween(start, end change.Position) bool {
	return slices.ContainsFunc(t.barriers, func(barrier pglogrepl.LSN) bool { return start.LSN < barrier && barrier <= end.LSN })
}

// announceProgress wakes the calls of waitUntilApplied. The caller holds t.mutex.
func (t *tail) announceProgress() {
	if len(t.barriers) > 0 {
		close(t.progressed)
		t.progressed = make(chan struct{})
	}
}

// findDeliveredLSN returns the position before which the destination of q has every change. The caller holds t.mutex.
func (t *tail) findDeliveredLSN(q *queue) pglogrepl.LSN {
	if len(q.entries) > 0 {
		return min(t.released.LSN, q.entries[0].position.LSN)
	}
	return t.released.LSN
}

func (q *queue) isStreaming() bool {
	return q.state.GetStage() == shufflepb.StreamState_STAGE_STREAMING
}
