package shardmap

import "time"

// RegressionAction is what a cutover does when statements get worse on the new layout.
type RegressionAction string

// The values of Request.OnRegression. An empty one is RegressionStop.
const (
	RegressionStop     RegressionAction = "stop"
	RegressionRollback RegressionAction = "rollback"
	RegressionContinue RegressionAction = "continue"
)

// Hold is the wait after a step of a cutover. It belongs to the moved ranges, not to a request, so a later command does not repeat it.
type Hold struct {
	// TransferEpoch is that of the move at StartTime.
	TransferEpoch int64     `json:"transfer_epoch"`
	StartTime     time.Time `json:"start_time"`
}

// GetRemainingHold returns the time until the running cutover continues, or 0 if it holds no step.
func (m *Move) GetRemainingHold(now time.Time) time.Duration {
	if m.Request == nil || m.Request.IsDone || m.Hold.StartTime.IsZero() || m.Hold.TransferEpoch != m.TransferEpoch {
		return 0
	}
	return max(0, m.Request.Hold-now.Sub(m.Hold.StartTime))
}
