package shufflepb

import "math"

// HasLoadedTable reports whether the destination has every block of a table. s is a result of OpenStream.
func (s *StreamState) HasLoadedTable(tableIndex int) bool {
	loaded := s.GetTables()[int32(tableIndex)].GetLoadedBlocks() //nolint:gosec // A table index is small.
	return s.GetStage() != StreamState_STAGE_COPYING || len(loaded) == 1 && loaded[0].GetFirst() == 0 && loaded[0].GetEnd() == math.MaxInt64
}

// ListParts returns the request itself and its merged requests.
func (r *LoadRowsRequest) ListParts() []*LoadRowsRequest {
	return append([]*LoadRowsRequest{r}, r.GetMergedRequests()...)
}

// CountMergedRowBytes returns the size of the rows of all parts.
func (r *LoadRowsRequest) CountMergedRowBytes() (byteCount int) {
	for _, part := range r.ListParts() {
		byteCount += part.CountRowBytes()
	}
	return byteCount
}

// CountRowBytes returns the size of the rows of the request, without those of its merged requests.
func (r *LoadRowsRequest) CountRowBytes() int {
	byteCount := len(r.GetRows())
	for _, encoded := range r.GetRecentRows() {
		byteCount += len(encoded)
	}
	return byteCount
}
