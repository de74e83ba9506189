package faults

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pgrekey/pgrekey/internal/demo/checker"
	"github.com/pgrekey/pgrekey/internal/demo/history"
)

// Event is one injected fault, and its effect on the probes.
type Event struct {
	Kind   string `json:"kind"`
	Class  Class  `json:"class,omitempty"`
	Target string `json:"target"`
	// Phase is the phase of the move at StartTime or, while it is streaming, the running command.
	Phase string `json:"phase"`
	// FailedShards has the shards whose primary the fault hit.
	FailedShards []string `json:"failed_shards,omitempty"`
	// IsOverlapping is true if another fault was active too. Then no limit applies.
	IsOverlapping bool `json:"is_overlapping,omitempty"`

	StartTime history.Time `json:"start_time"`
	HealTime  history.Time `json:"heal_time"`
	// EndTime is when the step's commands had returned and the cluster was healthy.
	EndTime history.Time `json:"end_time"`

	// WriteWait is the longest wait of a probe that the limit of Class applies to, or 0 if there was none.
	WriteWait time.Duration `json:"write_wait_ns,omitempty"`
	// OtherLatencies has the latencies of the probes of the other shards while FailedShards took no writes.
	OtherLatencies []time.Duration `json:"other_latencies_ns,omitempty"`
}

// MoveResult is the result of RunMove.
type MoveResult struct {
	Seed     uint64        `json:"seed"`
	Duration time.Duration `json:"duration_ns"`
	Events   []Event       `json:"events"`
	// Report is nil if the move did not finish.
	Report *checker.Report `json:"report"`
	// ExceededLimits is the result of CheckTimeLimits.
	ExceededLimits []string `json:"exceeded_limits,omitempty"`
	// Error is why the move did not finish unaided, or a violation that Report does not cover.
	Error string `json:"error,omitempty"`
}

func (r *MoveResult) measureEvents(probes []Probe) {
	r.ExceededLimits = CheckTimeLimits(r.Events, probes)
	for index := range r.Events {
		event := &r.Events[index]
		switch {
		case event.IsOverlapping || event.Class == "":
		case event.Class == ClassProcess:
			event.WriteWait, _ = FindLongestWait(probes, event.StartTime, event.EndTime, func(probe Probe) bool {
				return probe.Router != event.Target
			})
		default:
			event.measureFailover(probes)
		}
	}
}

// measureFailover measures nothing if no failed shard owned a range.
func (e *Event) measureFailover(probes []Probe) {
	hasFailed := func(probe Probe) bool { return slices.Contains(e.FailedShards, probe.Shard) }
	// A shard that owns a range has a probe in flight within two intervals.
	if _, isOwner := FindLongestWait(probes, e.StartTime, e.StartTime+int64(2*probeInterval), hasFailed); !isOwner {
		return
	}
	e.WriteWait, _ = FindLongestWait(probes, e.StartTime, e.HealTime, hasFailed)
	for _, probe := range probes {
		if probe.Shard != "" && !hasFailed(probe) && probe.StartTime >= e.StartTime && probe.StartTime <= e.StartTime+int64(e.WriteWait) {
			e.OtherLatencies = append(e.OtherLatencies, time.Duration(probe.EndTime-probe.StartTime))
		}
	}
}

// HasPassed reports whether the move finished unaided and kept every promise.
func (r *MoveResult) HasPassed() bool {
	return r.Error == "" && r.Report != nil && r.Report.HasPassed() && len(r.ExceededLimits) == 0
}

// FormatVerdict returns one line.
func (r *MoveResult) FormatVerdict() string {
	verdict, ending := "PASS", "retire"
	if !r.HasPassed() {
		verdict = "FAIL"
	}
	if IsAbortSeed(r.Seed) {
		ending = "abort"
	}
	return fmt.Sprintf("%s seed %d: %s, %d faults, %.0f s", verdict, r.Seed, ending, len(r.Events), r.Duration.Seconds())
}

// FormatDetails returns the verdict, the fault log, and the reasons for a failure.
func (r *MoveResult) FormatDetails() string {
	lines := []string{r.FormatVerdict()}
	for _, event := range r.Events {
		lines = append(lines, "  "+event.formatLine())
	}
	for _, text := range r.ExceededLimits {
		lines = append(lines, "  limit: "+text)
	}
	if r.Report != nil {
		lines = append(lines, "  checker: "+r.Report.String())
	}
	if r.Error != "" {
		lines = append(lines, "  error: "+r.Error)
	}
	return strings.Join(lines, "\n")
}

func (e *Event) formatLine() string {
	formatOffset := func(value history.Time) time.Duration {
		return time.Duration(value - e.StartTime).Round(time.Millisecond)
	}
	line := fmt.Sprintf("%s %-12s %s %s; healed after %s", history.FormatTime(e.StartTime), e.Phase, e.Kind,
		e.Target, formatOffset(e.HealTime))
	if e.EndTime != 0 {
		line += fmt.Sprintf(", healthy after %s", formatOffset(e.EndTime))
	}
	if e.WriteWait > 0 {
		line += fmt.Sprintf(", writes waited %s", e.WriteWait.Round(time.Millisecond))
	}
	return line
}
