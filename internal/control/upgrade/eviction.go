package upgrade

import "github.com/pgrekey/pgrekey/internal/model/shardmap"

// DistrustFollowerRows makes the next cut in either direction wait for a verification, if a range has ever moved. A key update of
// version 1 deleted its follower row by a change that the streams carry, which can have removed another follower row, or still can.
// move may be nil.
func DistrustFollowerRows(move *shardmap.Move) {
	if move != nil && move.Phase == shardmap.PhaseStreaming && move.EverMoved.CountRanges() > 0 {
		move.RequireVerification(move.EverMoved)
		move.MayHaveEvictions = true
	}
}
