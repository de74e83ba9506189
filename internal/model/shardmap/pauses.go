package shardmap

import (
	"maps"
	"slices"
	"time"
)

// PauseHistogram has the number of cut ranges by their write pause in milliseconds, rounded up.
type PauseHistogram map[int64]int

// AddCut records a cut of rangeCount ranges.
func (h *PauseHistogram) AddCut(rangeCount int, writePause time.Duration) {
	if *h == nil {
		*h = PauseHistogram{}
	}
	(*h)[(writePause + time.Millisecond - 1).Milliseconds()] += rangeCount
}

// ComputeMedianMS returns the median pause of a range, or 0 if there was no cut.
func (h PauseHistogram) ComputeMedianMS() int64 {
	remainingCount := 0
	for _, rangeCount := range h {
		remainingCount += rangeCount
	}
	for _, milliseconds := range slices.Sorted(maps.Keys(h)) {
		if remainingCount -= 2 * h[milliseconds]; remainingCount <= 0 {
			return milliseconds
		}
	}
	return 0
}
