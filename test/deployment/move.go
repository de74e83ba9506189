package deployment

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/pgrekey/pgrekey/test/checker"
	"github.com/pgrekey/pgrekey/test/history"
)

const (
	latencyLimitMS = 10
	// slowMachineFactor bounds each p99 relative to that without a move, where bare PostgreSQL misses latencyLimitMS.
	slowMachineFactor = 1.25
	latencyWindow     = 10 * time.Second
)

// Phase is one phase of a Move.
type Phase struct {
	Name string `json:"name"`
	Interval
}

// Move has the figures of the first move of one pass through the script. docs/testing.md defines them.
type Move struct {
	WriteRate float64 `json:"write_rate"`
	ReadRate  float64 `json:"read_rate"`
	// IsCutOver is false if the script ended without cutting over every range. During then covers the whole script.
	IsCutOver          bool    `json:"is_cut_over"`
	CopiedBytes        int64   `json:"copied_bytes"`
	MaxWritePauseMS    float64 `json:"max_write_pause_ms"`
	MedianWritePauseMS float64 `json:"median_write_pause_ms"`
	// Seconds is the time of During and of the planning.
	Seconds float64 `json:"seconds"`
	// PredictedSeconds is the estimate of `reshard plan`.
	PredictedSeconds float64 `json:"predicted_seconds"`
	// Bare is the same load sent straight to the primaries, and Before is the load through the routers without a move.
	Bare   Interval `json:"bare"`
	Before Interval `json:"before"`
	// During excludes the phase provisioning.
	During      Interval        `json:"during"`
	WorstWindow checker.Latency `json:"worst_window"`
	// Phases covers the whole script.
	Phases []Phase `json:"phases"`
}

// measurePhases sets the intervals of a move that was requested at startTime and measured until endTime, in a script that ran until scriptEndTime.
func (m *Move) measurePhases(s *sampler, changes []PhaseChange, startTime, endTime, scriptEndTime history.Time) {
	changes = slices.DeleteFunc(slices.Clone(changes), func(change PhaseChange) bool { return change.Time < startTime })
	changes = slices.Concat([]PhaseChange{{Time: startTime, Phase: "planning"}}, changes, []PhaseChange{{Time: scriptEndTime}})
	for index, change := range changes[:len(changes)-1] {
		m.Phases = append(m.Phases, Phase{Name: change.Phase, Interval: s.measureInterval(change.Time, changes[index+1].Time)})
	}
	clockTime, planningSeconds := startTime, 0.0
	if len(changes) > 3 && changes[1].Phase == "provisioning" {
		clockTime, planningSeconds = changes[2].Time, m.Phases[0].Seconds
	}
	m.During = s.measureInterval(clockTime, endTime)
	m.Seconds = m.During.Seconds + planningSeconds
	windows := []checker.Latency{m.During.Latency}
	for windowTime := clockTime; windowTime+int64(latencyWindow) <= endTime; windowTime += int64(time.Second) {
		windows = append(windows, s.measureInterval(windowTime, windowTime+int64(latencyWindow)).Latency)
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

// WriteSummary prints the figures.
func (m *Move) WriteSummary(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Load\t%g writes/s + %g reads/s; latencies are p50/p99/max and the p99 of all in ms, rates are mean/max of a machine\n", m.WriteRate, m.ReadRate)
	for _, phase := range append([]Phase{{"bare", m.Bare}, {"no move", m.Before}}, append(m.Phases, Phase{"whole move", m.During})...) {
		if phase.Seconds >= 1 {
			fmt.Fprintf(table, "%s, %.1f s\t%s\n", phase.Name, phase.Seconds, phase.formatLine())
		}
	}
	fmt.Fprintf(table, "Worst 10 s\t%s\nWithin the latency limit\t%t\nWrite pause\tmedian %.0f ms, longest %.0f ms\n",
		formatLatency(m.WorstWindow), m.IsWithinLatencyLimit(), m.MedianWritePauseMS, m.MaxWritePauseMS)
	for _, kind := range slices.Sorted(maps.Keys(m.During.Machines)) {
		usage := m.During.Machines[kind]
		fmt.Fprintf(table, "%d %s machines\t%d cores, %d TCP sockets, %s\n", usage.MachineCount, kind, usage.CoreCount, usage.TCPConnectionCount, usage.formatRates())
	}
	fmt.Fprintf(table, "CPU-s/peak MB/open files\t%s\n", m.During.formatRoles())
	if gigabytes, seconds := float64(m.CopiedBytes)/bytesPerGB, m.Seconds; m.IsCutOver {
		getCores := func(usage *MachineUsage) Rate { return usage.BusyCores }
		getWrittenBytes := func(usage *MachineUsage) Rate { return usage.WrittenBytes }
		fmt.Fprintf(table, "Throughput\t%.2f GB in %.1f s (planned: %.0f s): %.0f GB/h, %.0f MB/s\n",
			gigabytes, seconds, m.PredictedSeconds, gigabytes/seconds*time.Hour.Seconds(), gigabytes*1e3/seconds)
		fmt.Fprintf(table, "Cost\t%.0f CPU-s per GB, or %.0f without the load; %.1f bytes written per logical byte\n",
			m.During.sumRate(getCores)*m.During.Seconds/gigabytes,
			(m.During.sumRate(getCores)-m.Before.sumRate(getCores))*m.During.Seconds/gigabytes,
			m.During.sumRate(getWrittenBytes)*m.During.Seconds/float64(m.CopiedBytes))
	}
	return table.Flush()
}
