package source

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pglogrepl"
	"golang.org/x/sync/semaphore"

	"github.com/pgrekey/pgrekey/internal/change"
	"github.com/pgrekey/pgrekey/internal/shuffle"
	"github.com/pgrekey/pgrekey/internal/shuffle/shufflepb"
)

// maxBatchBytes bounds one ApplyChanges request, unless a single change is larger.
const maxBatchBytes = 2 << 20

// tail carries decoded changes to the destinations in three stages: decodeLog
// appends them to one queue per destination, releaseChanges advances the position
// up to which they may leave the source, and sendChanges delivers each queue.
type tail struct {
	reader  *Reader
	stopped <-chan struct{}
	budget  *semaphore.Weighted
	// queues is in the order of the peer layout's shards.
	queues []*queue
	// releaseSignal wakes releaseChanges, and waiterSignal ends its pause between releases.
	releaseSignal, waiterSignal signal

	mutex sync.Mutex
	// decoded is the position up to which every change is in a queue or acknowledged.
	decoded change.Position
	// released never passes decoded, hold, or the position that the standbys have.
	released change.Position
	// lastQueued is the position of the newest change of any queue.
	lastQueued change.Position
	// hold is set while a verification pins the stream.
	hold *change.Position
	// waiterCount is the number of running calls of waitUntilApplied.
	waiterCount int
	// progressed is closed and replaced when released or a queue's state changes.
	progressed chan struct{}
	// logSamples has the ends of the log that were not yet applied everywhere at the last sample, oldest first.
	logSamples  []logSample
	sampleCount int
	sampleTime  time.Time
	// logEnd is the end of the log at the last sample.
	logEnd pglogrepl.LSN
}

type logSample struct {
	time time.Time
	end  pglogrepl.LSN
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
	sendSignal signal
}

type queueEntry struct {
	position change.Position
	encoded  []byte
}

// signal wakes one goroutine, and remembers a notification that arrives early.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

func newTail(ctx context.Context, reader *Reader, states []*shufflepb.StreamState) *tail {
	t := &tail{
		reader: reader, stopped: ctx.Done(), budget: semaphore.NewWeighted(reader.TailBudgetBytes),
		releaseSignal: newSignal(), waiterSignal: newSignal(), progressed: make(chan struct{}), sampleTime: time.Now(),
	}
	for peerIndex, state := range states {
		t.queues = append(t.queues, &queue{
			stream: reader.createStream(peerIndex), acknowledged: state.GetWatermark().GetPosition().Decode(), state: state, sendSignal: newSignal(),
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
	if err := t.budget.Acquire(ctx, t.computeCost(encoded)); err != nil {
		return err
	}
	t.mutex.Lock()
	if q := t.queues[peerIndex]; next.Position.IsAfter(q.acknowledged) {
		q.entries = append(q.entries, queueEntry{position: next.Position, encoded: encoded})
		t.lastQueued = next.Position
	} else {
		t.budget.Release(t.computeCost(encoded)) // The slot was behind this destination.
	}
	t.mutex.Unlock()
	t.advanceDecoded(next.Position)
	return nil
}

func (t *tail) advanceDecoded(position change.Position) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if position.IsAfter(t.decoded) {
		t.decoded = position
		if t.waiterCount > 0 || t.lastQueued.IsAfter(t.released) {
			t.releaseSignal.notify()
		}
	}
}

// announceProgress wakes the calls of waitUntilApplied. The caller holds t.mutex.
func (t *tail) announceProgress() {
	if t.waiterCount > 0 {
		close(t.progressed)
		t.progressed = make(chan struct{})
	}
}

// sendChanges keeps one request in flight, so batches grow with the destination's latency.
func (t *tail) sendChanges(ctx context.Context, q *queue) error {
	for {
		request := t.createRequest(q)
		if request == nil {
			select {
			case <-q.sendSignal:
				continue
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
		state, err := shuffle.Call(ctx, t.reader.Shuffle, q.stream.GetDestination(), shufflepb.ShuffleClient.ApplyChanges, request)
		if err != nil {
			return err
		}
		t.acknowledgeRequest(q, request, state)
	}
}

// createRequest returns the next request for q, or nil if there is nothing to send.
func (t *tail) createRequest(q *queue) *shufflepb.ApplyChangesRequest {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var changes [][]byte
	end, byteCount := t.released, 0
	for index, entry := range q.entries {
		if entry.position.IsAfter(t.released) {
			break
		}
		if byteCount >= maxBatchBytes {
			end = q.entries[index-1].position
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
		for _, encoded := range changes {
			t.budget.Release(t.computeCost(encoded))
		}
		q.entries = slices.Delete(q.entries, 0, len(changes))
		q.acknowledged = request.GetTo().GetPosition().Decode()
	}
	q.state = state
	t.announceProgress()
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

func (q *queue) requestPoll() {
	q.shouldPoll = true
	q.sendSignal.notify()
}
