package workflow

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/cluster/moverpb"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle/shufflepb"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/model/throttle"
)

// PhaseNone is the Status.Phase of a cluster that never had a move.
const PhaseNone shardmap.Phase = "none"

// Status describes the running move or, without one, the last. docs/resharding.md explains the fields.
type Status struct {
	Phase      shardmap.Phase `json:"phase"`
	Epoch      int64          `json:"epoch"`
	LayoutID   int            `json:"layout_id"`
	ShardCount int            `json:"shard_count"`
	KeyColumns []string       `json:"key_columns"`
	// SourceShards is empty unless the move is partial. ShardCount is then the number of its new shards.
	SourceShards    []string `json:"source_shards,omitempty"`
	RangeCount      int      `json:"range_count"`
	MovedRangeCount int      `json:"moved_range_count"`
	CopiedBytes     int64    `json:"copied_bytes"`
	EstimatedBytes  int64    `json:"estimated_bytes"`
	MaxLagSeconds   float64  `json:"max_lag_seconds"`
	MaxWritePauseMS float64  `json:"max_write_pause_ms"`
	IsPaused        bool     `json:"is_paused"`
	IsVerified      bool     `json:"is_verified"`
	BlockedReason   string   `json:"blocked_reason"`
	// Mismatch is the result of the last verification that failed, until its ranges have passed another.
	Mismatch        string                   `json:"mismatch"`
	AssumptionCheck shardmap.AssumptionCheck `json:"assumption_check,omitzero"`

	// SingleCutReasons is as in shardmap.Move.
	SingleCutReasons []string `json:"single_cut_reasons,omitempty"`
	// DuplicateRowCount is as in shardmap.Move.
	DuplicateRowCount int64 `json:"duplicate_row_count"`
	// HoldSeconds is the time for which the running cutover still holds its step.
	HoldSeconds float64 `json:"hold_seconds,omitempty"`
	// NextStep tells the operator what to do or to run.
	NextStep string `json:"next_step"`
	// ETASeconds is the time until the rows are copied or, after that, until the streams catch up.
	// It is nil if unknown, and outside shardmap.PhaseCopying.
	ETASeconds *float64       `json:"eta_seconds"`
	Backfill   BackfillStatus `json:"backfill"`

	MedianWritePauseMS int64               `json:"median_write_pause_ms"`
	Prediction         shardmap.Prediction `json:"prediction"`

	VerificationTotalBytes   int64 `json:"verification_total_bytes"`
	VerificationScannedBytes int64 `json:"verification_scanned_bytes"`

	PhaseSeconds map[shardmap.Phase]float64 `json:"phase_seconds"`
	Sources      []SourceStatus             `json:"sources"`
	Request      *shardmap.Request          `json:"request,omitempty"`
}

// SourceStatus describes the outgoing stream of one shard.
type SourceStatus struct {
	Shard            string  `json:"shard"`
	Direction        string  `json:"direction"`
	State            string  `json:"state"`
	Generation       int64   `json:"generation"`
	LagSeconds       float64 `json:"lag_seconds"`
	RetainedWALBytes int64   `json:"retained_wal_bytes"`
	// RetentionWarning is empty unless the slot has used a large part of max_slot_wal_keep_size. It names the cause.
	RetentionWarning string `json:"retention_warning"`
	// SpooledBytes is the size of the changes that the source stores for absent and slow destinations.
	SpooledBytes int64 `json:"spooled_bytes"`
	// ReadBytes is the COPY data that the source has read since its reader last started.
	ReadBytes int64 `json:"read_bytes"`
	// ScannedRole is "standby" or "primary" while a backfill or a verification reads that server of the shard.
	ScannedRole string `json:"scanned_role"`
	// VerificationTotalBytes and VerificationScannedBytes are the shard's part of those of Status.
	VerificationTotalBytes   int64 `json:"verification_total_bytes"`
	VerificationScannedBytes int64 `json:"verification_scanned_bytes"`

	// WriteRate and ApplyRate are row changes per second.
	WriteRate        float64 `json:"write_rate"`
	ApplyRate        float64 `json:"apply_rate"`
	InboxChangeCount int64   `json:"inbox_change_count"`
	// ConvergeSeconds is 0 if the stream has caught up, and nil if the time until then is unknown or infinite.
	ConvergeSeconds *float64 `json:"converge_seconds"`
	// DivergenceReason is empty unless the stream does not converge at the present rates.
	DivergenceReason string `json:"divergence_reason"`
}

// The values of SourceStatus.Direction.
const (
	DirectionForward = "forward"
	DirectionReverse = "reverse"
)

// The values of SourceStatus.State.
const (
	StateUnreachable = "unreachable"
	StateStarting    = "starting"
	StateCopying     = "copying"
	StateDraining    = "draining"
	StateStreaming   = "streaming"
)

var stageNames = map[shufflepb.StreamState_Stage]string{
	shufflepb.StreamState_STAGE_COPYING:   StateCopying,
	shufflepb.StreamState_STAGE_DRAINING:  StateDraining,
	shufflepb.StreamState_STAGE_STREAMING: StateStreaming,
}

// GetStatus returns the status as of a linearizable read of the map.
func (w *Workflow) GetStatus(ctx context.Context) (*Status, error) {
	state, err := w.loadState(ctx)
	if err != nil {
		return nil, err
	}
	return w.readStatus(ctx, state, w.collectStreamProgress(ctx, state)), nil
}

// readStatus is buildStatus with what the agents' reports lack.
func (w *Workflow) readStatus(ctx context.Context, state *shardmap.State, progress clusterProgress) *Status {
	var downShards []string
	if state.Map.Move.IsFencedByRange() {
		downShards = w.listShardsWithoutPrimary(ctx, state, progress)
	}
	status := buildStatus(state, progress, downShards)
	w.addUnreportedSlots(ctx, status)
	return status
}

// collectStreamProgress is collectProgress, but asks no agent in the phases without streams.
func (w *Workflow) collectStreamProgress(ctx context.Context, state *shardmap.State) clusterProgress {
	if !state.Map.Move.IsFencedByRange() {
		return clusterProgress{}
	}
	return w.collectProgress(ctx, state)
}

// buildStatus does no I/O. downShards has the shards without a primary.
func buildStatus(state *shardmap.State, progress clusterProgress, downShards []string) *Status {
	status := &Status{
		Phase: PhaseNone, Epoch: state.Map.Epoch, KeyColumns: []string{}, PhaseSeconds: map[shardmap.Phase]float64{}, Sources: []SourceStatus{},
		Backfill: BackfillStatus{Limits: map[throttle.Limit]int{}}, NextStep: "`pgrekey reshard plan` checks a move",
	}
	move := cmp.Or(state.Map.Move, state.Map.LastMove)
	if move == nil {
		return status
	}
	status.addMove(move)
	if move.IsFencedByRange() {
		status.AssumptionCheck = move.AssumptionCheck
		status.addProgress(state.Map, progress)
		status.addOutages(downShards)
		status.addBackfill(state, progress)
	}
	status.BlockedReason = appendRemedy(status.BlockedReason)
	status.ETASeconds, status.NextStep = status.estimateRemainingSeconds(), status.describeNextStep(state, progress)
	return status
}

func (s *Status) addMove(move *shardmap.Move) {
	s.Phase, s.LayoutID, s.ShardCount, s.KeyColumns = move.Phase, move.Target.ID, len(move.Target.Shards), move.Target.KeyColumns
	s.SingleCutReasons = move.SingleCutReasons
	if move.IsPartial() {
		s.SourceShards = move.Target.ListSources()
	}
	s.RangeCount, s.MovedRangeCount = move.Target.CountAssignedRanges(), move.CountMovedRanges()
	s.CopiedBytes, s.EstimatedBytes, s.Mismatch = move.CopiedBytes, move.EstimatedBytes, move.Mismatch
	s.MaxWritePauseMS = float64(move.MaxWritePause.Microseconds()) / 1000
	s.DuplicateRowCount, s.HoldSeconds = move.DuplicateRowCount, move.GetRemainingHold(time.Now()).Seconds()
	s.MedianWritePauseMS, s.Prediction = move.WritePauses.ComputeMedianMS(), move.Prediction
	s.IsPaused, s.IsVerified, s.BlockedReason, s.Request =
		move.IsPaused && !s.HasEnded(), move.IsVerified, cmp.Or(describeFullDisks(move), move.BlockedReason), move.Request

	startTimes := move.PhaseStartTimes
	phases := slices.SortedFunc(maps.Keys(startTimes), func(a, b shardmap.Phase) int { return startTimes[a].Compare(startTimes[b]) })
	for index, phase := range phases {
		endTime := time.Now()
		if index+1 < len(phases) {
			endTime = startTimes[phases[index+1]]
		}
		if phase != shardmap.PhaseAborted && phase != shardmap.PhaseRetired {
			s.PhaseSeconds[phase] = endTime.Sub(startTimes[phase]).Seconds()
		}
	}
}

func (s *Status) addProgress(shardMap *shardmap.Map, progress clusterProgress) {
	move := shardMap.Move
	if move.Phase == shardmap.PhaseCopying {
		s.CopiedBytes = progress.sumCopiedBytes(move.Target)
	}
	s.BlockedReason = progress.describeBlocker(shardMap.ListMoveShards(), s.BlockedReason)
	for _, shard := range shardMap.ListMoveShards() {
		report := progress.shards[shard]
		source := SourceStatus{Shard: shard, Direction: DirectionForward, ScannedRole: report.GetScannedRole()}
		if shardMap.GetVerification() != nil {
			source.VerificationTotalBytes, source.VerificationScannedBytes = report.GetScan().GetTotalBytes(), report.GetScan().GetScannedBytes()
			s.VerificationTotalBytes += source.VerificationTotalBytes
			s.VerificationScannedBytes += source.VerificationScannedBytes
		}
		layout := shardMap.FindLayout(shard)
		if hasStream, _ := shardMap.FindStreams(shard); !hasStream {
			continue
		} else if layout == move.Target {
			source.Direction = DirectionReverse
		}
		source.addReport(report, move)
		s.Sources, s.MaxLagSeconds = append(s.Sources, source), max(s.MaxLagSeconds, source.LagSeconds)
	}
}

// addOutages replaces the reasons that are only consequences of a missing primary or of a violated assumption.
func (s *Status) addOutages(downShards []string) {
	if violations := s.AssumptionCheck.Violations; len(violations) > 0 {
		s.BlockedReason = describeViolations(violations, 1)
	}
	if len(downShards) > 0 {
		s.BlockedReason = fmt.Sprintf("shard %s has no primary", downShards[0])
	}
	for index := range s.Sources {
		if source := &s.Sources[index]; slices.Contains(downShards, source.Shard) {
			source.State, source.DivergenceReason, source.ConvergeSeconds = StateUnreachable, "its shard has no primary", nil
		}
	}
}

// addReport treats unknown lag as the longest possible, never as zero.
func (s *SourceStatus) addReport(report *moverpb.ShardProgress, move *shardmap.Move) {
	s.RetentionWarning = report.GetRetentionWarning()
	switch reader := report.GetReader(); {
	case report == nil:
		s.State, s.LagSeconds = StateUnreachable, time.Since(move.PhaseStartTimes[move.Phase]).Seconds()
		s.DivergenceReason = "its agent does not answer"
	case reader == nil, reader.GetGeneration() < move.MinGenerations[s.Shard]:
		s.State, s.LagSeconds = StateStarting, time.Duration(report.GetReaderDowntimeNanoseconds()).Seconds()
		if messages := report.GetErrors(); len(messages) > 0 {
			s.DivergenceReason = messages[0]
		}
	default:
		s.State, s.LagSeconds = stageNames[shufflepb.StreamState_Stage(reader.GetStage())], time.Duration(reader.GetLagNanoseconds()).Seconds()
		s.Generation, s.RetainedWALBytes, s.ReadBytes = reader.GetGeneration(), reader.GetRetainedWalBytes(), reader.GetReadBytes()
		s.WriteRate, s.ApplyRate, s.InboxChangeCount =
			math.Round(reader.GetWriteRate()), math.Round(reader.GetApplyRate()), reader.GetInboxChangeCount()
		s.ConvergeSeconds, s.DivergenceReason = reader.ConvergeSeconds, reader.GetDivergenceReason()
		s.SpooledBytes = reader.GetSpooledBytes()
		if reader.GetHasUnopenedStream() {
			s.State = StateStarting
		}
	}
}
