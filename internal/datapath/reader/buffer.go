package reader

import (
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/walpos"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle/shufflepb"
	"github.com/pgrekey/pgrekey/internal/model/change"
)

const (
	// flushDivisor is the fraction of the budget from which unreleased changes are sent without delay.
	flushDivisor = 8
	// maxBatchBytes bounds one ApplyChanges request, unless a single change is larger.
	maxBatchBytes = 8 << 20
	// burstLogBytes of WAL end every delay between the source and its slot,
	// so that a burst of writes cannot outrun a small max_slot_wal_keep_size.
	burstLogBytes = 4 << 20
)

// buffer has the queues and the positions of a tail, and makes its decisions.
// It does no I/O, never blocks, reads no clock, and is not safe for concurrent use.
type buffer struct {
	// queues is in the order of the peer layout's shards.
	queues []*queue
	// budgetBytes bounds queuedBytes, the cost of all entries, unless a single change is larger.
	budgetBytes, queuedBytes int64
	// isBudgetExhausted is true from a refusal by addEntry until queuedBytes decreases.
	isBudgetExhausted bool
	// unreleasedBytes is what was queued since the last release began.
	unreleasedBytes int64
	// decoded is the position up to which every change is queued or acknowledged.
	decoded change.Position
	// transactionEnd is the last value of decoded that is not inside a transaction. completeBytes is the part of unreleasedBytes before it.
	transactionEnd change.Position
	completeBytes  int64
	// released never passes decoded, the position that the standbys have, or a change that is invisible on the primary.
	released change.Position
	// lastQueued is the position of the newest change of any queue.
	lastQueued change.Position
	// hold, unless nil, is a position beyond which released does not advance.
	hold *change.Position
	// barriers has the barrier of each running call of waitForCondition.
	barriers []*barrierWait
	// requiredStartLSN is a position that the start of every queue should reach, also without changes.
	requiredStartLSN walpos.LSN
	polls            pollSchedule
	// decodedCount and acknowledgedCount are numbers of changes.
	decodedCount, acknowledgedCount int64

	// releaseSignal wakes releaseChanges, and flushSignal ends its pause between releases.
	releaseSignal, flushSignal signal
	// confirmSignal advances the slot before the next statusInterval, and spaceSignal follows a decrease of queuedBytes.
	confirmSignal, spaceSignal signal
	// progressed is closed and replaced when released or a queue's state changes.
	progressed chan struct{}
}

// segment has all changes of one destination after from, up to to.
type segment struct {
	from, to change.Position
	changes  [][]byte
}

// newBuffer returns a buffer whose slot is at slotLSN, and whose streams are being opened since now.
func newBuffer(now time.Time, streams []*shufflepb.Stream, slotLSN walpos.LSN, budgetBytes int64) *buffer {
	start := change.Position{LSN: slotLSN}
	b := &buffer{
		budgetBytes: budgetBytes, decoded: start, transactionEnd: start, released: start, progressed: make(chan struct{}),
		releaseSignal: newSignal(), flushSignal: newSignal(), confirmSignal: newSignal(), spaceSignal: newSignal(),
	}
	for peerIndex, stream := range streams {
		b.queues = append(b.queues, &queue{
			stream: stream, start: start, watermark: start, callTime: now, opened: make(chan struct{}),
			sendSignal: newSignal(), flushSignal: newSignal(), sendOffset: computeSendOffset(peerIndex, len(streams)),
		})
	}
	return b
}

// findConfirmedLSN returns the position before which no destination needs the WAL.
func (b *buffer) findConfirmedLSN() walpos.LSN {
	confirmed := ^walpos.LSN(0)
	for _, q := range b.queues {
		confirmed = min(confirmed, q.start.LSN)
	}
	return confirmed
}

// addEntry returns false, and adds nothing, if the budget is exhausted.
func (b *buffer) addEntry(q *queue, entry queueEntry) bool {
	if cost := entry.getCost(); entry.position.IsAfter(q.start) { // Otherwise the slot was behind this queue.
		if b.queuedBytes > 0 && b.queuedBytes+cost > b.budgetBytes {
			b.isBudgetExhausted = true
			return false
		}
		q.entries, b.lastQueued = append(q.entries, entry), entry.position
		q.byteCount += cost
		b.queuedBytes += cost
		b.unreleasedBytes += cost
	}
	b.decodedCount++
	b.advanceDecoded(entry.position)
	return true
}

// isDecodingBlockedByRelease reports whether unreleased changes alone exhaust the budget, so that only a release lets decoding continue.
func (b *buffer) isDecodingBlockedByRelease() bool {
	return b.isBudgetExhausted && !slices.ContainsFunc(b.queues, func(q *queue) bool {
		return len(q.entries) > 0 && !q.entries[0].position.IsAfter(b.released)
	})
}

// isBacklogged reports whether the budget would run out before the next release and send times.
func (b *buffer) isBacklogged() bool {
	return b.unreleasedBytes >= b.budgetBytes/flushDivisor || b.hold == nil && b.decoded.LSN >= b.released.LSN+burstLogBytes
}

// advanceDecoded ignores an earlier position.
func (b *buffer) advanceDecoded(position change.Position) {
	if !position.IsAfter(b.decoded) {
		return
	}
	if b.hasBarrierBetween(b.decoded, position) || b.isBacklogged() {
		b.flushSignal.notify()
		b.releaseSignal.notify()
	} else if b.lastQueued.IsAfter(b.released) {
		b.releaseSignal.notify()
	}
	if b.hold != nil && b.hasBarrierBetween(b.decoded, position) {
		b.announceProgress()
	}
	if b.decoded = position; position.Ordinal == 0 {
		b.transactionEnd, b.completeBytes = position, b.unreleasedBytes
	}
}

// beginRelease returns the arguments of the next advanceReleased. It divides a transaction only if something waits for that,
// because a part of one can leave a follower row without its parent, whose key a writer can then take unnoticed.
func (b *buffer) beginRelease() (candidate change.Position, isBacklogged bool) {
	candidate, isBacklogged = b.transactionEnd, b.isBacklogged()
	b.unreleasedBytes, b.completeBytes = b.unreleasedBytes-b.completeBytes, 0
	if isBacklogged || b.isBudgetExhausted || len(b.barriers) > 0 {
		candidate, b.unreleasedBytes = b.decoded, 0
	}
	b.flushSignal.consume()
	b.releaseSignal.consume()
	return candidate, isBacklogged
}

// isVisibleUpTo reports whether isVisible accepts the transaction of every unreleased change up to end.
func (b *buffer) isVisibleUpTo(end change.Position, isVisible func(transactionID uint32) bool) bool {
	for _, q := range b.queues {
		for _, entry := range slices.Backward(q.entries) {
			if !entry.position.IsAfter(b.released) {
				break
			}
			if !entry.position.IsAfter(end) && !isVisible(entry.transactionID) {
				return false
			}
		}
	}
	return true
}

func (b *buffer) advanceReleased(position change.Position, isBacklogged bool) {
	if b.hold != nil && position.IsAfter(*b.hold) {
		position = *b.hold
	}
	if !position.IsAfter(b.released) {
		return
	}
	for _, barrier := range b.barriers {
		if barrier.isBetween(b.released, position) {
			wakeSenders(barrier.queues, true)
		}
	}
	b.released = position
	wakeSenders(b.queues, isBacklogged)
	b.announceProgress()
}

// wakeSenders signals the queues that have changes.
func wakeSenders(queues []*queue, isUrgent bool) {
	for _, q := range queues {
		if len(q.entries) > 0 && isUrgent {
			q.requestFlush()
		} else if len(q.entries) > 0 {
			q.sendSignal.notify()
		}
	}
}

// getBatchBytes leaves half of the budget, so that decoding continues during a request.
func (b *buffer) getBatchBytes() int64 { return min(maxBatchBytes, b.budgetBytes/2) }

// takeRequest returns the entries to send to q next, or false if there is nothing to send or the spool comes first.
func (b *buffer) takeRequest(q *queue) (segment, bool) {
	if q.needsSpool() {
		return segment{}, false
	}
	q.sendSignal.consume()
	changes, end := q.listChanges(b.released, b.getBatchBytes())
	if end != b.released {
		q.requestFlush()
	}
	exists := len(changes) > 0 || q.shouldPoll
	q.shouldPoll = false
	return segment{from: q.start, to: end, changes: changes}, exists
}

// recordReply handles the destination's answer to a call with changeCount changes.
func (b *buffer) recordReply(q *queue, state *shufflepb.StreamState, changeCount int) {
	previous, hadSpool := q.state, q.needsSpool()
	q.state, q.watermark, q.callTime = state, state.GetWatermark().GetPosition().Decode(), time.Time{}
	b.acknowledgedCount += int64(changeCount)
	b.advanceStart(q, q.watermark)
	if previous == nil {
		close(q.opened)
	} else if state.GetStage() > previous.GetStage() {
		b.pollEarlierStages(state.GetStage())
	}
	if hadSpool {
		q.requestFlush()
	}
}

// advanceStart follows the durable storage of the changes of q up to position, on the destination or in the spool.
func (b *buffer) advanceStart(q *queue, position change.Position) {
	if position.LSN >= q.start.LSN+burstLogBytes {
		b.confirmSignal.notify()
	}
	if cost := q.advanceStart(position); cost > 0 {
		b.queuedBytes -= cost
		b.isBudgetExhausted = false
		b.spaceSignal.notify()
	}
	b.announceProgress()
}

// findDeliveredLSN returns the position before which the destination of q has every change.
func (b *buffer) findDeliveredLSN(q *queue) walpos.LSN {
	if undelivered, exists := q.findUndeliveredLSN(); exists {
		return min(b.released.LSN, undelivered)
	}
	return b.released.LSN
}

// findSlowestQueue returns the queue that has the oldest change, or nil, and the position before which every destination has every change.
func (b *buffer) findSlowestQueue() (slowest *queue, delivered walpos.LSN) {
	delivered = b.decoded.LSN
	for _, q := range b.queues {
		if undelivered, exists := q.findUndeliveredLSN(); exists && undelivered <= delivered {
			slowest, delivered = q, undelivered
		}
	}
	return slowest, delivered
}

func (b *buffer) listQueues(destinations []string) []*queue {
	return slices.DeleteFunc(slices.Clone(b.queues), func(q *queue) bool {
		return !slices.Contains(destinations, q.stream.GetDestination())
	})
}
