package moverpb

import "time"

// NewWaitForBarrierRequest returns a request for a barrier that the agent of shard emits.
func NewWaitForBarrierRequest(shard string, ranges []int, timeout time.Duration) *WaitForBarrierRequest {
	request := &WaitForBarrierRequest{Shard: shard, TimeoutNanoseconds: int64(timeout)}
	for _, rangeIndex := range ranges {
		request.Ranges = append(request.Ranges, int32(rangeIndex)) //nolint:gosec // At most MaxRangeCount.
	}
	return request
}
