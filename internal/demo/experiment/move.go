package experiment

import (
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/demo/checker"
	"github.com/pgrekey/pgrekey/internal/demo/history"
	"github.com/pgrekey/pgrekey/internal/demo/measure"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	latencyLimitMS = 10
	// slowMachineFactor bounds each p99 relative to that without a move, where bare PostgreSQL misses latencyLimitMS.
	slowMachineFactor = 1.25
	latencyWindow     = 10 * time.Second
	// phasePlanning lasts from the first step until the move is in the map.
	phasePlanning = "planning"
)

// Phase is one phase of a Move.
type Phase struct {
	Name string `json:"name"`
	measure.Interval
	// Lag is that of the slowest stream.
	Lag checker.Percentiles `json:"lag"`
}

// Move has the figures of one Pass. bench/README.md defines them.
type Move struct {
	Name      string  `json:"name"`
	WriteRate float64 `json:"write_rate"`
	ReadRate  float64 `json:"read_rate"`
	// IsComplete is false if the steps ended without cutting over every range. During then covers all steps.
	IsComplete         bool  `json:"is_complete"`
	CopiedBytes        int64 `json:"copied_bytes"`
	MaxWritePauseMS    int64 `json:"max_write_pause_ms"`
	MedianWritePauseMS int64 `json:"median_write_pause_ms"`
	// Seconds is the time of During and of the planning.
	Seconds float64 `json:"seconds"`
	// ProvisioningSeconds is the start of the empty target servers, which Seconds excludes.
	ProvisioningSeconds float64 `json:"provisioning_seconds"`
	// PredictedSeconds is the estimate of `reshard plan`.
	PredictedSeconds float64 `json:"predicted_seconds"`
	// Bare is the same load sent straight to the primaries. Before and After are the load through the routers.
	Bare   measure.Interval `json:"bare"`
	Before measure.Interval `json:"before"`
	After  measure.Interval `json:"after"`
	// During excludes the phase provisioning.
	During measure.Interval `json:"during"`
	// WorstWindow, Phases and Stalls cover all steps.
	WorstWindow checker.Latency `json:"worst_window"`
	Phases      []Phase         `json:"phases"`
	Stalls      []measure.Stall `json:"stalls"`
	// MachineRoles has the old replica of each host.
	MachineRoles map[string]string `json:"machine_roles"`

	// BalanceBefore and BalanceAfter are set only by RunLocally.
	BalanceBefore Balance             `json:"balance_before,omitzero"`
	BalanceAfter  Balance             `json:"balance_after,omitzero"`
	Prediction    shardmap.Prediction `json:"prediction,omitzero"`
	// Report is nil if the pass failed before its check.
	Report *checker.Report `json:"checker"`

	// passTime is the start of the pass, and clockTime that of During.
	passTime, clockTime history.Time
}

// measurePhases sets the intervals of a move that was measured until endTime. The last of changes is the end of the steps.
func (m *Move) measurePhases(sampler *measure.Sampler, statuses *statusLog, changes []PhaseChange, endTime history.Time) {
	for index, change := range changes[:len(changes)-1] {
		start, end := change.Time, changes[index+1].Time
		m.Phases = append(m.Phases, Phase{change.Phase, sampler.MeasureInterval(start, end), statuses.measureLag(start, end)})
	}
	m.clockTime, m.Seconds = changes[0].Time, time.Duration(endTime-changes[0].Time).Seconds()
	if index := slices.IndexFunc(m.Phases, func(phase Phase) bool { return phase.Name == tempcluster.PhaseProvisioning }); index >= 0 {
		m.ProvisioningSeconds = m.Phases[index].Seconds
		m.clockTime, m.Seconds = changes[index+1].Time, m.Seconds-m.ProvisioningSeconds
	}
	firstTime, lastTime := changes[0].Time, changes[len(changes)-1].Time
	m.During, m.Stalls = sampler.MeasureInterval(m.clockTime, endTime), sampler.FindStalls(firstTime, lastTime)
	windows := []checker.Latency{m.During.Latency}
	for windowTime := firstTime; windowTime+int64(latencyWindow) <= lastTime; windowTime += int64(time.Second) {
		windows = append(windows, sampler.MeasureInterval(windowTime, windowTime+int64(latencyWindow)).Latency)
	}
	m.WorstWindow = checker.FindWorstWindows(windows)
}

// IsWithinLatencyLimit reports whether the p99 of reads and of writes is under 10 ms. Where bare PostgreSQL
// misses that, each may instead be 1.25 times that without a move, if the p99 of all requests is under 10 ms.
func (m *Move) IsWithinLatencyLimit() bool {
	isFast := func(latency checker.Latency) bool { return max(latency.Reads.P99, latency.Writes.P99) < latencyLimitMS }
	before, during := m.Before.Latency, m.During.Latency
	return isFast(during) || !isFast(m.Bare.Latency) && during.All.P99 < latencyLimitMS &&
		during.Reads.P99 <= slowMachineFactor*before.Reads.P99 && during.Writes.P99 <= slowMachineFactor*before.Writes.P99
}

// computeCosts returns the CPU-seconds per GB with and without those of the load alone, and the bytes written per logical byte.
func (m *Move) computeCosts() (cpuSeconds, netCPUSeconds, writtenBytes float64) {
	secondsPerByte := m.During.Seconds / float64(max(m.CopiedBytes, 1))
	cores, writeRate := m.During.SumMachines()
	loadCores, _ := m.Before.SumMachines()
	return cores * secondsPerByte * bytesPerGB, (cores - loadCores) * secondsPerByte * bytesPerGB, writeRate * secondsPerByte
}
