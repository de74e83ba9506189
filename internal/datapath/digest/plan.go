package digest

import (
	"cmp"
	"maps"
	"slices"
)

const maxPartCount = 256

// Plan has the stored bytes of each interval that is not yet compared. It divides
// the comparison into steps that fit in memory, as an external hash join does.
type Plan map[Interval]int64

// Step is the next unit of a Plan.
type Step struct {
	// PartCount is 0 if all digests before Interval.End are to be compared.
	// Otherwise the batches of exactly Interval are to be divided into that many parts.
	PartCount int
	Interval  Interval
	// ByteCount is the size of those digests.
	ByteCount int64
}

// ChooseStep returns a comparison of at most maxBytes, unless one hash has more, or else the partitioning that leads to one.
func (p Plan) ChooseStep(maxBytes int64) Step {
	intervals := slices.SortedFunc(maps.Keys(p), func(a, b Interval) int {
		return cmp.Or(cmp.Compare(a.First, b.First), cmp.Compare(b.End, a.End))
	})
	var step Step
	for len(intervals) > 0 {
		outer, byteCount := intervals[0], int64(0)
		for ; len(intervals) > 0 && intervals[0].First < outer.End; intervals = intervals[1:] {
			byteCount += p[intervals[0]]
		}
		switch length := outer.End - outer.First; {
		case step.ByteCount+byteCount <= maxBytes || step.ByteCount == 0 && length == 1:
			step.Interval.End, step.ByteCount = outer.End, step.ByteCount+byteCount
		case step.ByteCount > 0:
			return step
		default:
			partCount := 2
			for int64(partCount) < min(maxPartCount, length, 2*byteCount/maxBytes) {
				partCount *= 2
			}
			return Step{PartCount: partCount, Interval: outer, ByteCount: p[outer]}
		}
	}
	step.Interval.End = EndOfHashes
	return step
}

// TakeComparisons returns and records up to maxCount results of ChooseStep. It stops before a partitioning, and at EndOfHashes.
func (p Plan) TakeComparisons(maxBytes int64, maxCount int) (steps []Step) {
	for endHash := int64(0); len(steps) < maxCount && endHash < EndOfHashes; {
		step := p.ChooseStep(maxBytes)
		if step.PartCount > 0 {
			break
		}
		steps, endHash = append(steps, step), step.Interval.End
		p.RecordComparison(endHash)
	}
	return steps
}

// RecordPartitioning notes that the digests of parts have left interval. If there are none, interval is empty.
func (p Plan) RecordPartitioning(interval Interval, parts *Partitioner) {
	var movedBytes int64
	for partIndex, batch := range parts.Batches {
		if len(batch) > 0 {
			p[parts.getInterval(partIndex)] += int64(len(batch))
			movedBytes += int64(len(batch))
		}
	}
	p[interval] -= movedBytes
	if movedBytes == 0 || p[interval] <= 0 {
		delete(p, interval)
	}
}

// RecordComparison notes that the digests before endHash are compared.
func (p Plan) RecordComparison(endHash int64) {
	maps.DeleteFunc(p, func(interval Interval, _ int64) bool { return interval.End <= endHash })
}
