package reader

import (
	"time"

	"github.com/pgrekey/pgrekey/internal/model/change"
)

const (
	// spoolDelay is how long a call must be unanswered before its destination's changes are spooled. It also spaces the segments.
	spoolDelay = time.Second
	// maxSegmentBytes bounds a segment, and maxSpoolWriteBytes the WAL that the application's commits can queue behind.
	maxSegmentBytes    = 256 << 10
	maxSpoolWriteBytes = 2 << 20
	// segmentOverheadBytes is the size on disk of a segment without changes.
	segmentOverheadBytes = 200
)

// spoolUsage is the size of a set of segments.
type spoolUsage struct{ segmentCount, byteCount int64 }

// spoolWrite is a segment that is to be added to the spool.
type spoolWrite struct {
	queue *queue
	segment
	// isLast is true if the segment ends at the released position.
	isLast bool
}

func (s *segment) countBytes() int64 {
	byteCount := int64(segmentOverheadBytes)
	for _, encoded := range s.changes {
		byteCount += int64(len(encoded))
	}
	return byteCount
}

func (b *buffer) countSpooledBytes() (byteCount int64) {
	for _, q := range b.queues {
		byteCount += q.spooled.byteCount
	}
	return byteCount
}

// planSpoolWrites returns the segments to write now. isFallingBehind is the result of meter.isDecodingFallingBehind.
func (b *buffer) planSpoolWrites(now time.Time, isFallingBehind bool) (writes []spoolWrite) {
	var byteCount int64
	for _, q := range b.queues {
		if !b.shouldSpool(now, q, isFallingBehind) {
			continue
		}
		for rest := (queue{start: q.start, entries: q.entries}); b.released.IsAfter(rest.start) && byteCount < maxSpoolWriteBytes; {
			next := spoolWrite{queue: q, segment: segment{from: rest.start}}
			next.changes, next.to = rest.listChanges(b.released, maxSegmentBytes)
			next.isLast = next.to == b.released
			rest.start, rest.entries = next.to, rest.entries[len(next.changes):]
			writes, byteCount = append(writes, next), byteCount+next.countBytes()
		}
	}
	return writes
}

// shouldSpool selects the queue of a destination that is absent, that is reading
// its spool, or that is among those that keep the stream from converging.
func (b *buffer) shouldSpool(now time.Time, q *queue, isFallingBehind bool) bool {
	isBudgetLow := b.queuedBytes >= b.budgetBytes/2
	isAbsent := !q.callTime.IsZero() && now.Sub(q.callTime) >= spoolDelay
	isSlow := isFallingBehind && isBudgetLow && q.byteCount*int64(len(b.queues)) > b.queuedBytes
	if !isAbsent && !isSlow && !q.needsSpool() {
		return false
	}
	isDue := now.Sub(q.spoolTime) >= spoolDelay
	if len(q.entries) > 0 && !q.entries[0].position.IsAfter(b.released) {
		return isDue || isBudgetLow
	}
	return isDue && (b.released.LSN >= q.start.LSN+idleAdvanceBytes || q.start.LSN < b.requiredStartLSN)
}

// recordSpoolWrites follows the commit of the result of planSpoolWrites.
func (b *buffer) recordSpoolWrites(now time.Time, writes []spoolWrite) {
	for _, write := range writes {
		q := write.queue
		if q.trimmed.IsAfter(write.from) { // The destination answered during the write.
			q.trimmed = write.from
		}
		if write.isLast {
			q.spoolTime = now
		}
		b.addSpooled(q, spoolUsage{segmentCount: 1, byteCount: write.countBytes()}, write.to)
	}
}

// addSpooled records that the spool has segments of q, the last of which ends at end.
func (b *buffer) addSpooled(q *queue, usage spoolUsage, end change.Position) {
	q.spooled.segmentCount += usage.segmentCount
	q.spooled.byteCount += usage.byteCount
	b.advanceStart(q, end)
	q.requestFlush()
}

// planSpoolTrims returns, for each queue that can have acknowledged segments, the positions between which those end.
func (b *buffer) planSpoolTrims() map[*queue]segment {
	trims := map[*queue]segment{}
	for _, q := range b.queues {
		if q.state != nil && q.spooled.segmentCount > 0 && q.watermark.IsAfter(q.trimmed) {
			trims[q] = segment{from: q.trimmed, to: q.watermark}
		}
	}
	return trims
}

func (q *queue) recordSpoolTrim(end change.Position, deleted spoolUsage) {
	q.trimmed = end
	q.spooled.segmentCount -= deleted.segmentCount
	q.spooled.byteCount -= deleted.byteCount
}

// getSpoolReadBytes divides the memory of one request among the destinations that are reading their spools.
func (b *buffer) getSpoolReadBytes() int64 {
	var readerCount int64
	for _, q := range b.queues {
		if q.needsSpool() {
			readerCount++
		}
	}
	return min(maxBatchBytes, b.budgetBytes/max(readerCount, 1))
}
