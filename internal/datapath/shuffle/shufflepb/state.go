package shufflepb

import "math"

// HasLoadedTable reports whether the destination has every block of a table. s is a result of OpenStream.
func (s *StreamState) HasLoadedTable(tableIndex int) bool {
	loaded := s.GetTables()[int32(tableIndex)].GetLoadedBlocks() //nolint:gosec // A table index is small.
	return s.GetStage() != StreamState_STAGE_COPYING || len(loaded) == 1 && loaded[0].GetFirst() == 0 && loaded[0].GetEnd() == math.MaxInt64
}

// CountRowBytes returns the size of all rows of the request.
func (r *LoadRowsRequest) CountRowBytes() int {
	byteCount := len(r.GetRows())
	for _, encoded := range r.GetRecentRows() {
		byteCount += len(encoded)
	}
	return byteCount
}
