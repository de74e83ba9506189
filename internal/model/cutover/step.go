package cutover

import "github.com/pgrekey/pgrekey/internal/model/shardmap"

// findEndOfStep returns the lowest count of moved ranges, from minCount, at which the cutover of move is held.
// The steps are the multiples of Request.StepPercent. Without any, and in a single cut, the only step has all ranges.
func findEndOfStep(move *shardmap.Move, minCount int) int {
	rangeCount, stepPercent := move.Target.CountAssignedRanges(), move.Request.StepPercent
	for percent := stepPercent; stepPercent > 0 && percent < 100 && !move.NeedsSingleCut(); percent += stepPercent {
		if count := CountRangesAtPercent(rangeCount, percent); count >= minCount {
			return count
		}
	}
	return rangeCount
}

// IsAtEndOfStep reports whether the cutover of move needs a hold before it continues or ends.
func IsAtEndOfStep(move *shardmap.Move) bool {
	_, pendingCount := ListPendingRanges(move, move.Request, false)
	movedCount := move.CountMovedRanges()
	return move.Request.Hold > 0 && (pendingCount == 0 || findEndOfStep(move, movedCount) == movedCount)
}
