package reader

import (
	"slices"
	"sort"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/walpos"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle/shufflepb"
	"github.com/pgrekey/pgrekey/internal/model/change"
)

// queue has the changes that one destination has not acknowledged: those up to start in the spool, and the later ones in entries.
type queue struct {
	stream *shufflepb.Stream
	// start never decreases. The WAL before it is not needed for this destination.
	start   change.Position
	entries []queueEntry
	// byteCount is the cost of entries.
	byteCount int64
	// state is the destination's most recent reply. It is nil until the stream to it is open.
	state *shufflepb.StreamState
	// watermark is that of state or, without one, the position of the slot at the Reader's start.
	watermark change.Position
	// callTime is the start of the call that the destination has not answered, or zero.
	callTime time.Time
	spooled  spoolUsage
	// spoolTime is when the spool last received all released entries. No segment in the spool ends at or before trimmed.
	spoolTime time.Time
	trimmed   change.Position
	// shouldPoll requests a call even without changes, to advance the watermark or refresh state.
	shouldPoll bool
	// sendSignal wakes sendChanges, and flushSignal ends its wait for a send time.
	sendSignal, flushSignal signal
	// opened is closed when state is set.
	opened chan struct{}
	// sendOffset shifts the send times of the destination.
	sendOffset time.Duration
}

type queueEntry struct {
	position      change.Position
	transactionID uint32
	// weight is the result of change.Schema.Weigh.
	weight  int64
	encoded []byte
}

func (e *queueEntry) getCost() int64 { return int64(cap(e.encoded)) }

func (q *queue) isStreaming() bool {
	return q.state.GetStage() == shufflepb.StreamState_STAGE_STREAMING
}

// needsSpool reports whether the destination can lack changes that are not in entries.
func (q *queue) needsSpool() bool { return q.start.IsAfter(q.watermark) }

// findUndeliveredLSN returns the position of the oldest change that the destination can lack, or false if it has all that were queued.
func (q *queue) findUndeliveredLSN() (walpos.LSN, bool) {
	switch {
	case q.state == nil || q.needsSpool():
		return q.watermark.LSN, true
	case len(q.entries) > 0:
		return q.entries[0].position.LSN, true
	}
	return 0, false
}

// listChanges returns the entries up to limit, but no more after maxBytes, and the position up to which the result is complete.
func (q *queue) listChanges(limit change.Position, maxBytes int64) (changes [][]byte, end change.Position) {
	var byteCount int64
	for index, entry := range q.entries {
		if entry.position.IsAfter(limit) {
			break
		}
		if byteCount >= maxBytes {
			return changes, q.entries[index-1].position
		}
		changes = append(changes, entry.encoded)
		byteCount += entry.weight
	}
	return changes, limit
}

// advanceStart removes the entries up to position, and returns their cost.
func (q *queue) advanceStart(position change.Position) (cost int64) {
	if !position.IsAfter(q.start) {
		return 0
	}
	count := sort.Search(len(q.entries), func(index int) bool { return q.entries[index].position.IsAfter(position) })
	for index := range count {
		cost += q.entries[index].getCost()
	}
	q.start, q.entries, q.byteCount = position, slices.Delete(q.entries, 0, count), q.byteCount-cost
	return cost
}

// requestFlush makes sendChanges send the released changes of q without waiting for a send time.
func (q *queue) requestFlush() {
	q.flushSignal.notify()
	q.sendSignal.notify()
}

func (q *queue) requestPoll() {
	q.shouldPoll = true
	q.requestFlush()
}
