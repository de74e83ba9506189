package shardmap

// AssumptionCheck is the state of the comparison of a move's assumed constraints with the rows. It is zero if there are none.
type AssumptionCheck struct {
	// CheckedCount is the part of ConstraintCount that the present pass has scanned.
	ConstraintCount int `json:"constraint_count"`
	CheckedCount    int `json:"checked_count"`
	// ScannedPrimaryCount is the number of shards that the pass reads on their primary.
	ScannedPrimaryCount int `json:"scanned_primary_count,omitempty"`
	// Violations names each known pair of rows.
	Violations []string `json:"violations,omitempty"`
	// Error is why the pass does not advance, or empty.
	Error string `json:"error,omitempty"`
	// RequestID is that of the request for which Violations is the result, under the map's SchemaVersion. It is 0 without a result.
	RequestID     int64 `json:"request_id,omitempty"`
	SchemaVersion int64 `json:"schema_version,omitempty"`
}

// HasAssumptionResult reports whether the check has passed or failed since the move's request was recorded.
func (m *Map) HasAssumptionResult() bool {
	move := m.Move
	return move != nil && move.Request != nil &&
		move.AssumptionCheck.RequestID == move.Request.ID && move.AssumptionCheck.SchemaVersion == m.SchemaVersion
}
