package shardmap

import (
	"slices"
	"time"
)

// Phase is the step that a move has reached.
type Phase string

// The phases of a move, in order. A move ends in PhaseAborted or PhaseRetired.
const (
	// PhaseProvisioning starts the target shards.
	PhaseProvisioning Phase = "provisioning"
	// PhasePreparing copies the schema and installs the fences and publications.
	PhasePreparing Phase = "preparing"
	// PhaseCopying runs the backfill, builds the indexes and drains the inboxes.
	PhaseCopying Phase = "copying"
	// PhaseReversing creates the reverse streams.
	PhaseReversing Phase = "reversing"
	// PhaseStreaming has streams in both directions. Ranges are cut only in this phase.
	PhaseStreaming Phase = "streaming"
	// PhaseAborting removes the move from the old shards, which own every range.
	PhaseAborting Phase = "aborting"
	// PhasePurging deletes the moved rows from the sources of a partial move that keep serving. It has no streams and no rollback.
	PhasePurging Phase = "purging"
	// PhaseRetiring removes the move from the new shards, which own every range.
	PhaseRetiring Phase = "retiring"
	// PhaseAborted is the phase of Map.LastMove after an abort.
	PhaseAborted Phase = "aborted"
	// PhaseRetired is the phase of Map.LastMove after a retirement.
	PhaseRetired Phase = "retired"
)

// Move is the workflow record of one move. Its ranges are those of Target.
type Move struct {
	Target *Layout `json:"target"`
	Phase  Phase   `json:"phase"`
	// Result is, in PhaseRetiring of a partial move, the layout that serves every range. See Layout.BuildResult.
	Result *Layout `json:"result,omitempty"`
	// LookupTransfer is nil or may have ended; see GetLookupTransfer.
	LookupTransfer *LookupTransfer `json:"lookup_transfer,omitempty"`
	// AttachedGroups has, in PhaseProvisioning, the groups of an attached Target.
	AttachedGroups []*Group `json:"attached_groups,omitempty"`
	// ReplicaLimits is, in PhaseProvisioning, the argument of State.PlanLimitedGroups.
	ReplicaLimits map[string]float64 `json:"replica_limits,omitempty"`
	// PhaseEpoch is the epoch at which Phase began.
	PhaseEpoch int64 `json:"phase_epoch"`
	// Moved has the ranges that Target owns. Map.Current owns the others.
	Moved RangeSet `json:"moved"`
	// EverMoved has the ranges that Target has owned at any time.
	EverMoved RangeSet `json:"ever_moved"`
	// TransferEpoch is the epoch at which Moved last changed. It is 0 if that was in format version 4 or earlier.
	TransferEpoch int64 `json:"transfer_epoch,omitempty"`
	// Cut is set from the start of a cut until its decision is applied on every shard.
	Cut *Cut `json:"cut,omitempty"`
	// EarlierMajorVersion is the PostgreSQL version of the old shards if the new ones have a later one, and otherwise 0.
	EarlierMajorVersion int `json:"earlier_major_version,omitempty"`
	// SingleCutReasons names each part of the schema that must not meet follower rows, with its remedy. See NeedsSingleCut.
	SingleCutReasons []string `json:"single_cut_reasons,omitempty"`
	// IsPaused stops the backfill and the forward cuts.
	IsPaused bool `json:"is_paused,omitempty"`
	// DiskLevels has the hosts that are above DiskNormal, by name. Each agent maintains its own entry.
	DiskLevels map[string]DiskLevel `json:"disk_levels,omitempty"`
	// IndexOutages has, by name, the new shards whose part of the lookup indexes is incomplete.
	IndexOutages map[string]IndexOutage `json:"index_outages,omitempty"`
	// IsVerified is true if a verification of all ranges has passed, and none has failed and no row was copied since.
	IsVerified bool `json:"is_verified,omitempty"`
	// VerifiedCatalogVersions has the drift.ReadVersion of each old and then each new shard at the last complete verification.
	VerifiedCatalogVersions []int32 `json:"verified_catalog_versions,omitempty"`
	// CutoverVerification is nil or may have expired; see ListCuttableRanges.
	CutoverVerification *CutoverVerification `json:"cutover_verification,omitempty"`
	// VerifiedAbortID is the Request.ID of an abort that has verified EverMoved before its last cut, because that cut omits duplicates.
	VerifiedAbortID int64 `json:"verified_abort_id,omitempty"`
	// Verification is nil or may have ended; see Map.GetVerification.
	Verification *Verification `json:"verification,omitempty"`
	// RecopyCount is the number of calls of RecordRecopy. RecopiedRanges has their
	// ranges, and those of RequireVerification, that no verification has compared since.
	RecopyCount    int      `json:"recopy_count,omitempty"`
	RecopiedRanges RangeSet `json:"recopied_ranges,omitempty"`
	// DifferingRanges has the ranges whose last verification failed, and Mismatch describes the last such failure.
	DifferingRanges RangeSet `json:"differing_ranges,omitempty"`
	Mismatch        string   `json:"mismatch,omitempty"`
	// ProtectedRanges has those of DifferingRanges whose follower can have the last copy of a row.
	ProtectedRanges RangeSet `json:"protected_ranges,omitempty"`
	// MayHaveEvictions is true while a stream can still carry a delete by which a key update of format version 1
	// removed its own follower row. After the next cut, such a delete would be applied. IsVerified is false meanwhile.
	MayHaveEvictions bool `json:"may_have_evictions,omitempty"`
	// AssumptionCheck is maintained until the first cut.
	AssumptionCheck AssumptionCheck `json:"assumption_check,omitzero"`
	// SchemaSum identifies the definitions that the plan checked.
	SchemaSum string `json:"schema_sum"`
	// MinGenerations has, by source shard, the lowest acceptable generation of
	// its stream. Raising it resynchronizes that source.
	MinGenerations map[string]int64 `json:"min_generations,omitempty"`
	// Request is the operator's most recent command, or nil.
	Request *Request `json:"request,omitempty"`
	// Hold is the latest wait after a step of a cutover.
	Hold Hold `json:"hold,omitzero"`
	// BlockedReason says why the workflow is waiting, or is empty.
	BlockedReason string `json:"blocked_reason,omitempty"`

	// EstimatedBytes is the planner's estimate of the binary COPY data.
	EstimatedBytes int64 `json:"estimated_bytes"`
	// Prediction is the planner's.
	Prediction Prediction `json:"prediction"`
	// CopiedBytes is the binary COPY data of the finished backfill.
	CopiedBytes int64 `json:"copied_bytes,omitempty"`
	// DuplicateRowCount is the number of rows that an abort has saved outside their tables, because of a unique or exclusion constraint.
	DuplicateRowCount int64 `json:"duplicate_row_count,omitempty"`
	// MaxWritePause is the longest time from the first freeze of a cut to its last open or thaw.
	MaxWritePause time.Duration  `json:"max_write_pause_ns,omitempty"`
	WritePauses   PauseHistogram `json:"write_pauses,omitempty"`
	// PhaseStartTimes has the wall-clock start of each phase, for reporting only.
	PhaseStartTimes map[Phase]time.Time `json:"phase_start_times"`
}

// Prediction is the traffic that a plan measured, and the balance that it expects of the target layout.
type Prediction struct {
	WritesPerSecond float64 `json:"writes_per_second"`
	// The ratios are the maximum over the mean of the shards, or 0 if the mean is 0.
	WriteRatio float64 `json:"max_to_mean_writes"`
	SizeRatio  float64 `json:"max_to_mean_bytes"`
}

// RangeSpan is Count consecutive ranges.
type RangeSpan struct {
	First int `json:"first"`
	Count int `json:"count"`
}

// Contains reports whether rangeIndex is in s.
func (s RangeSpan) Contains(rangeIndex int) bool {
	return rangeIndex >= s.First && rangeIndex-s.First < s.Count
}

// Command is an operator command that the leading controller runs to completion.
type Command string

// The commands of a Request.
const (
	CommandVerify   Command = "verify"
	CommandCutover  Command = "cutover"
	CommandRollback Command = "rollback"
	CommandAbort    Command = "abort"
	CommandRetire   Command = "retire"
)

// Request is one operator command and its result.
type Request struct {
	// ID is the epoch at which the request was recorded.
	ID      int64   `json:"id"`
	Command Command `json:"command"`
	// Percent is the cumulative share of ranges that CommandCutover moves.
	Percent int `json:"percent,omitempty"`
	// Span, unless empty, has the ranges that CommandCutover moves instead.
	Span RangeSpan `json:"span,omitzero"`
	// Hold, unless 0, is how long CommandCutover observes the traffic at each multiple of StepPercent, and at its end.
	Hold         time.Duration    `json:"hold_ns,omitempty"`
	StepPercent  int              `json:"step_percent,omitempty"`
	OnRegression RegressionAction `json:"on_regression,omitempty"`
	// CutoverID is the request that this CommandRollback has replaced by RegressionRollback, and Regression is the reason.
	CutoverID  int64  `json:"cutover_id,omitempty"`
	Regression string `json:"regression,omitempty"`
	// SkipVerification makes CommandAbort finish without comparing the layouts.
	SkipVerification bool `json:"skip_verification,omitempty"`
	// WriteDelay is how long routers hold each transaction before its first write to a new shard, during CommandRollback or CommandAbort.
	WriteDelay time.Duration `json:"write_delay_ns,omitempty"`
	// IgnoredSlots names, separated by commas, the slots of logical consumers whose feed the command may end or duplicate.
	IgnoredSlots string `json:"ignored_slots,omitempty"`
	// DiscardsFollowerRows lets CommandRetire with SkipVerification close old shards that can have the last copy of a row.
	DiscardsFollowerRows bool `json:"discards_follower_rows,omitempty"`
	IsDone               bool `json:"is_done,omitempty"`
	// Error is the reason that a done request failed, or empty.
	Error string `json:"error,omitempty"`
}

// Decision is the state of a cut.
type Decision string

// A cut goes from DecisionPending to one of the other two, once.
const (
	DecisionPending   Decision = "pending"
	DecisionCommitted Decision = "committed"
	DecisionAborted   Decision = "aborted"
)

// Cut transfers a batch of ranges from their owners to their followers.
type Cut struct {
	// ID is the epoch at which the cut was recorded as pending.
	ID     int64 `json:"id"`
	Ranges []int `json:"ranges"`
	// IsRollback is true if the ranges go from Move.Target back to Map.Current.
	IsRollback bool     `json:"is_rollback,omitempty"`
	Decision   Decision `json:"decision"`
	// DecisionEpoch is the epoch at which Decision left DecisionPending.
	DecisionEpoch int64 `json:"decision_epoch,omitempty"`
	// BlockedCount is the number of consecutive earlier cuts of these ranges
	// whose freeze timed out behind an open transaction.
	BlockedCount int `json:"blocked_count,omitempty"`
	// FollowsBlockedCut is true if the freeze of any earlier cut of the request timed out.
	FollowsBlockedCut bool `json:"follows_blocked_cut,omitempty"`
}

// RouterRollbackBlockedCount is the Cut.BlockedCount from which a router rolls
// back its open transactions that may hold a lock on one of the cut's ranges.
const RouterRollbackBlockedCount = 3

// IsFencedByRange reports whether requests must name ranges. In the other
// phases one layout owns every range and requests assert the whole shard.
func (m *Move) IsFencedByRange() bool {
	return m != nil && slices.Contains([]Phase{PhaseCopying, PhaseReversing, PhaseStreaming, PhasePurging}, m.Phase)
}

// GetCut returns m.Cut, or nil if m is nil.
func (m *Move) GetCut() *Cut {
	if m == nil {
		return nil
	}
	return m.Cut
}

// GetWriteDelay returns the WriteDelay of the running request, or 0. m may be nil.
func (m *Move) GetWriteDelay() time.Duration {
	if m == nil || m.Request == nil || m.Request.IsDone {
		return 0
	}
	return m.Request.WriteDelay
}

// NeedsQuiescence reports whether routers hold every new writer that could lock a range of m.Cut, which
// must not be nil, and its freeze begins only when the open ones have finished on all owners.
func (m *Move) NeedsQuiescence() bool { return m.NeedsSingleCut() || m.Cut.FollowsBlockedCut }

// IsRetiring reports whether a retirement has passed its verification, after which nothing can undo the move.
func (m *Move) IsRetiring() bool { return m.Phase == PhasePurging || m.Phase == PhaseRetiring }
