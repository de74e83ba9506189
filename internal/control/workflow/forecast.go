package workflow

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/model/throttle"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

// BackfillStatus describes the hosts that are copying rows.
type BackfillStatus struct {
	BytesPerSecond float64 `json:"bytes_per_second"`
	// Limits has the number of those hosts for each cause that limits a rate.
	Limits map[throttle.Limit]int `json:"limits"`
	// SlowShards has, by shard, the primary's host of each destination that is the furthest behind one of its sources.
	SlowShards map[string]string `json:"slow_shards,omitempty"`
}

// HasEnded reports whether no move is running.
func (s *Status) HasEnded() bool {
	return s.Phase == PhaseNone || s.Phase == shardmap.PhaseAborted || s.Phase == shardmap.PhaseRetired
}

// HasSourceInState reports whether any stream is in one of states.
func (s *Status) HasSourceInState(states ...string) bool {
	return slices.ContainsFunc(s.Sources, func(source SourceStatus) bool { return slices.Contains(states, source.State) })
}

// addBackfill sums the hosts of the sources that are copying. s.Sources must be complete.
func (s *Status) addBackfill(state *shardmap.State, progress clusterProgress) {
	isCounted, limits := map[string]bool{}, state.Map.Throttle.WithDefaults()
	for _, source := range s.Sources {
		// A source is starting while any destination has not answered, and copies to the others meanwhile.
		isScanning := source.State == StateStarting && source.ScannedRole != "" && state.Map.GetVerification() == nil
		if source.State != StateCopying && !isScanning {
			continue
		}
		report := progress.shards[source.Shard].GetScan()
		if shard := report.GetSlowestDestination(); state.Groups[shard] != nil {
			if s.Backfill.SlowShards == nil {
				s.Backfill.SlowShards = map[string]string{}
			}
			s.Backfill.SlowShards[shard] = state.Groups[shard].GetAgentHost()
		}
		host := cmp.Or(report.GetHost(), state.Groups[source.Shard].GetAgentHost())
		if isCounted[host] {
			continue
		}
		isCounted[host] = true
		usage := throttle.Usage{BytesPerSecond: report.GetPacedBytesPerSecond(), WaitShare: report.GetPacerWaitShare()}
		switch isForward := source.Direction == DirectionForward; {
		case isForward && s.IsPaused:
			s.Backfill.Limits[throttle.LimitPaused]++
		case isForward && len(state.Map.Move.DiskLevels) > 0:
			s.Backfill.Limits[throttle.LimitDiskSpace]++
		default:
			s.Backfill.Limits[usage.FindLimit(limits)]++
			s.Backfill.BytesPerSecond += usage.BytesPerSecond
		}
	}
	// While one host is at the maximum rate, the feedback does not bind, and the others have their shares of that rate.
	if counts := s.Backfill.Limits; counts[throttle.LimitMaxRate] > 0 {
		counts[throttle.LimitMaxRate] += counts[throttle.LimitLatency]
		delete(counts, throttle.LimitLatency)
	}
}

// estimateRemainingSeconds returns Status.ETASeconds.
func (s *Status) estimateRemainingSeconds() *float64 {
	if s.Phase != shardmap.PhaseCopying {
		return nil
	}
	if s.HasSourceInState(StateCopying, StateStarting) {
		if s.Backfill.BytesPerSecond == 0 || s.CopiedBytes >= s.EstimatedBytes {
			return nil
		}
		return new(float64(s.EstimatedBytes-s.CopiedBytes) / s.Backfill.BytesPerSecond)
	}
	var seconds float64
	for _, source := range s.Sources {
		if source.ConvergeSeconds == nil {
			return nil
		}
		seconds = max(seconds, *source.ConvergeSeconds)
	}
	return &seconds
}

// describeCleanupStep names detach for the attached shards that a retirement has closed, because it cannot reach them after a cleanup.
func describeCleanupStep(state *shardmap.State) string {
	for _, group := range state.Groups {
		if group.Attachment != nil && state.FindLayoutID(group) < state.Map.Current.ID {
			return "`pgrekey cluster detach` removes pgrekey's objects from the retired attached shards"
		}
	}
	return "`pgrekey reshard cleanup` deletes the closed shards"
}

// describeLossRemedy continues a Status.NextStep with the command that ends move without a shard that is lost for good, if one does.
func describeLossRemedy(move *shardmap.Move) string {
	switch {
	case !move.HasMovedRanges():
		return "; if a new shard is lost for good, run `pgrekey reshard abort --skip-verification`"
	case move.IsFullyMoved():
		return "; if an old shard is lost for good, run `pgrekey reshard retire --skip-verification`"
	}
	return ""
}

// describeNextStep returns Status.NextStep. The first case that holds is the most urgent.
// progress is empty outside the phases with streams.
func (s *Status) describeNextStep(state *shardmap.State, progress clusterProgress) string {
	shardMap, move, request := state.Map, state.Map.Move, s.Request
	switch {
	case s.DuplicateRowCount > 0:
		return fence.DescribeDuplicates(s.DuplicateRowCount) + " of the serving shards; " + fence.DuplicateRemedy
	case move == nil && len(state.Groups) > len(shardMap.Current.Shards):
		return describeCleanupStep(state)
	case move == nil:
		return "nothing is left to do; `pgrekey reshard plan` checks another move"
	case describeFullDisks(move) != "":
		return "free disk space, or lower the reserve with `pgrekey reshard throttle --disk-reserve SIZE`"
	case s.HasSourceInState(StateUnreachable):
		return "`pgrekey cluster status` shows whether an agent or a primary is down; if none is, check the load of the host" + describeLossRemedy(move)
	case len(s.AssumptionCheck.Violations) > 0:
		return violationRemedy + ", or run `pgrekey reshard abort`"
	case request != nil && request.Error != "":
		return fmt.Sprintf("act on the error of the last command, then repeat `pgrekey reshard %s`", request.Command)
	case s.Mismatch != "" && request.IsDone:
		return "the layouts differ: repair the rows or run `pgrekey reshard resync`, then `pgrekey reshard verify`"
	case s.IsPaused:
		return "the move is paused until `pgrekey reshard resume`"
	case s.BlockedReason != "" && len(progress.listParkedRanges(shardMap.Current))+len(progress.listParkedRanges(move.Target)) > 0:
		return "`pgrekey reshard conflicts list`, then `conflicts resolve`"
	case strings.Contains(s.BlockedReason, fence.ErrBlocked.Error()):
		return "wait, or end that transaction; its router rolls it back after three attempts"
	case s.BlockedReason != "":
		return "remove the cause, and the move continues by itself; `pgrekey cluster status` shows the nodes, " +
			"and `pgrekey reshard abort` ends the move"
	case slices.ContainsFunc(s.Sources, func(source SourceStatus) bool { return source.DivergenceReason != "" }):
		return "check the named shards with `pgrekey cluster status`; `pgrekey reshard throttle --max-rate RATE` leaves " +
			"them more capacity during a backfill"
	case s.HoldSeconds > 0:
		return fmt.Sprintf("`pgrekey reshard cutover` holds this step for another %.0f s", s.HoldSeconds)
	case request != nil && request.Regression != "":
		return "remove the cause before the next cutover; the last one requested a rollback: " + request.Regression
	case s.Phase == shardmap.PhasePurging:
		return "wait while the sources delete the rows that have moved; `pgrekey reshard throttle` and `pause` apply"
	case request != nil && !request.IsDone:
		return fmt.Sprintf("`pgrekey reshard %s` is running", request.Command)
	case s.Phase != shardmap.PhaseStreaming:
		return "wait for the phase streaming, or run `pgrekey reshard cutover`, which waits for it"
	case len(s.SingleCutReasons) > 0 && 0 < s.MovedRangeCount && s.MovedRangeCount < s.RangeCount:
		return "`pgrekey reshard rollback` or `cutover`; routers admit no write until one layout owns all ranges"
	case s.MovedRangeCount < s.RangeCount:
		return "`pgrekey reshard cutover`, or `abort`"
	}
	return "`pgrekey reshard retire`, or `rollback`"
}
