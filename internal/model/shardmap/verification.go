package shardmap

import (
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// VerificationStep is what the agents do for a Verification. The leading controller advances it when every shard has finished.
type VerificationStep string

// The steps of a Verification, in order.
const (
	// StepRecord makes the appliers record which rows they change.
	StepRecord VerificationStep = "record"
	// StepScan sends a digest of every row of both layouts to the row's follower.
	StepScan VerificationStep = "scan"
	// StepCompare compares the digests, and reads the unmatched rows again.
	StepCompare VerificationStep = "compare"
)

// Verification is one comparison of the layouts. Its progress is stored in the shards, so any process can restart during it.
type Verification struct {
	// ID is the epoch at which it began.
	ID            int64            `json:"id"`
	RequestID     int64            `json:"request_id"`
	SchemaVersion int64            `json:"schema_version"`
	Ranges        RangeSet         `json:"ranges"`
	Step          VerificationStep `json:"step"`
	// IsForRollback is true if a rollback or an abort began it. It can omit shards and checks, so its result serves no other command.
	IsForRollback bool `json:"is_for_rollback,omitempty"`
	// WasPaused is true if it has continued after a pause. Its digests can then be of any age, so its result permits no cut.
	WasPaused bool `json:"was_paused,omitempty"`
	// OmittedShards has new shards that did not answer, and to which none of Ranges is assigned. Reference tables are then not compared.
	OmittedShards []string `json:"omitted_shards,omitempty"`
	// AddedColumnCounts is the result of Map.CountAddedColumns at the beginning, and from StepCompare on at the start of that step.
	AddedColumnCounts map[string]int `json:"added_column_counts,omitempty"`
	// ReferencePosition is stored during the comparison of a large reference table.
	ReferencePosition ReferencePosition `json:"reference_position,omitzero"`
	// OldestServerVersion is the lowest major version of any shard, which selects the hash function.
	OldestServerVersion int `json:"oldest_server_version"`
	// CatalogVersions becomes Move.VerifiedCatalogVersions.
	CatalogVersions []int32   `json:"catalog_versions"`
	StartTime       time.Time `json:"start_time"`
}

// ReferencePosition follows the reference rows that a verification has found equal. The zero value precedes all.
type ReferencePosition struct {
	// TableIndex is in Map.Tables. Remainder is the SQL condition of that table's later rows, or empty for all.
	TableIndex int    `json:"table_index"`
	Remainder  string `json:"remainder"`
}

// CountAddedColumns returns the number of columns with IsAdded, by the name of each table that has one.
func (m *Map) CountAddedColumns() map[string]int {
	counts := map[string]int{}
	for tableIndex := range m.Tables {
		for _, column := range m.Tables[tableIndex].Columns {
			if column.IsAdded {
				counts[m.Tables[tableIndex].FormatName()]++
			}
		}
	}
	return counts
}

// ListShards returns the shards of shardMap that take part in v, in the order of Map.ListMoveShards.
func (v *Verification) ListShards(shardMap *Map) []string {
	return slices.DeleteFunc(shardMap.ListMoveShards(), func(shard string) bool { return slices.Contains(v.OmittedShards, shard) })
}

// ListComparedColumns omits the columns that table has gained since v began, because the earlier digests lack them.
func (v *Verification) ListComparedColumns(table *catalog.Table) []catalog.Column {
	for columnIndex, column := range table.Columns {
		if column.IsAdded {
			return table.Columns[:min(columnIndex+v.AddedColumnCounts[table.FormatName()], len(table.Columns))]
		}
	}
	return table.Columns
}

// GetVerification returns the verification that is running, or nil. The end of its request ends it.
func (m *Map) GetVerification() *Verification {
	move := m.Move
	if move == nil || move.Verification == nil || move.Phase != PhaseStreaming || move.Request == nil || move.Request.IsDone ||
		move.Verification.RequestID != move.Request.ID {
		return nil
	}
	return move.Verification
}

// ReplaceRequest makes request that of the move. A running verification continues if request would begin one before any cut.
func (m *Map) ReplaceRequest(request *Request) {
	needsVerification := request.Command == CommandVerify || request.Command == CommandCutover ||
		request.Command == CommandRetire && !request.SkipVerification
	switch running := m.GetVerification(); {
	case running == nil || !needsVerification:
	case running.IsForRollback, running.WasPaused && request.Command == CommandCutover:
		m.Move.Verification = nil
	default:
		running.RequestID = request.ID
	}
	m.Move.Request, m.Move.BlockedReason = request, ""
}

// SetPaused pauses or resumes the move. A stream can lose a change during the pause, so no earlier digest permits a later cut.
func (m *Map) SetPaused(isPaused bool) {
	m.Move.IsPaused, m.Move.CutoverVerification = isPaused, nil
	switch running := m.GetVerification(); {
	case running == nil:
	case m.Move.Request.Command == CommandCutover:
		m.Move.Verification = nil
	default:
		running.WasPaused = true
	}
}

// AdvanceVerification begins the next step of the running verification, which has one.
func (m *Map) AdvanceVerification() {
	running := m.Move.Verification
	if running.Step == StepRecord {
		running.Step = StepScan
		return
	}
	// A row that is read again is not compared with a digest, so it can have more columns.
	running.Step, running.SchemaVersion, running.AddedColumnCounts = StepCompare, m.SchemaVersion, m.CountAddedColumns()
}

// IsVerificationPaused reports whether the scans of a verification must wait. A pause does not delay the return to the old layout.
func (m *Move) IsVerificationPaused() bool {
	return m != nil && m.IsPaused &&
		(m.Request == nil || m.Request.IsDone || m.Request.Command != CommandRollback && m.Request.Command != CommandAbort)
}

// RecordRecopy notes that the follower rows of ranges are about to be replaced, or may have been.
func (m *Move) RecordRecopy(ranges RangeSet) {
	m.RecopyCount++
	m.IsVerified, m.Verification, m.RecopiedRanges = false, nil, m.RecopiedRanges.Union(ranges)
}

// ReleaseFollowerRows undoes ProtectFollowerRows.
func (m *Move) ReleaseFollowerRows(ranges RangeSet) {
	m.ProtectedRanges = omitEmpty(m.ProtectedRanges.Subtract(ranges))
}

// RequireVerification notes that the follower rows of ranges may differ from their owners'. Those known to differ need no such note.
func (m *Move) RequireVerification(ranges RangeSet) {
	m.IsVerified, m.Verification, m.RecopiedRanges = false, nil, omitEmpty(m.RecopiedRanges.Union(ranges.Subtract(m.DifferingRanges)))
	m.ProtectFollowerRows(ranges)
}

// ProtectedRowsRemedy explains why Move.ProtectedRanges are not copied again.
const ProtectedRowsRemedy = "a follower can have the last copy of a row, which a resync would delete; write the rows that should be kept " +
	"through a router, then run `pgrekey reshard resync --discard-follower-rows`"

// ProtectFollowerRows lasts until the next RecordComparison. The followers of unmatchedRanges can have rows that their
// owners lack, or other versions of them. Only a follower that has been the owner can have the last copy of a write.
func (m *Move) ProtectFollowerRows(unmatchedRanges RangeSet) {
	m.ProtectedRanges = omitEmpty(m.ProtectedRanges.Union(unmatchedRanges.Intersect(m.EverMoved)))
}

func omitEmpty(set RangeSet) RangeSet {
	if set.isEmpty() {
		return nil
	}
	return set
}

// RecordComparison ends a verification of ranges, which found that differingRanges differ as mismatch describes.
func (m *Move) RecordComparison(ranges, differingRanges RangeSet, mismatch string) {
	m.Verification, m.RecopiedRanges = nil, omitEmpty(m.RecopiedRanges.Subtract(ranges))
	m.DifferingRanges, m.ProtectedRanges = omitEmpty(m.DifferingRanges.Subtract(ranges)), omitEmpty(m.ProtectedRanges.Subtract(ranges))
	if !differingRanges.isEmpty() {
		m.IsVerified, m.DifferingRanges, m.Mismatch = false, m.DifferingRanges.Union(differingRanges), mismatch
	} else if m.DifferingRanges == nil {
		m.Mismatch = ""
	}
}

// MayDifferInReferenceTables is true after a comparison has found them unequal, which makes every range differ.
func (m *Move) MayDifferInReferenceTables() bool {
	return m.DifferingRanges.CountRanges() == m.Target.CountAssignedRanges()
}

// ListUnverifiedRanges returns the moved ranges that the request may not roll back yet: those
// that are known to differ and, unless it skips the verification, those that were copied again.
func (m *Move) ListUnverifiedRanges() RangeSet {
	unverified := m.Moved.Intersect(m.DifferingRanges)
	if m.Request != nil && m.Request.SkipVerification {
		return unverified.Subtract(m.RecopiedRanges)
	}
	return unverified.Union(m.Moved.Intersect(m.RecopiedRanges))
}
