package experiment

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/pgrekey/pgrekey/internal/demo/checker"
	"github.com/pgrekey/pgrekey/internal/demo/history"
	"github.com/pgrekey/pgrekey/internal/demo/measure"
)

const (
	bytesPerMB = 1e6
	bytesPerGB = 1e9
	// A phase has a column in the table of machines if it spans several of their usages.
	minMachinePhaseSeconds = 3
	maxPrintedStallCount   = 10
)

func newTable(output io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
}

func formatLatency(latency checker.Latency) string {
	return fmt.Sprintf("p99 %.1f ms for reads, %.1f ms for writes (p50 %.1f and %.1f)",
		latency.Reads.P99, latency.Writes.P99, latency.Reads.P50, latency.Writes.P50)
}

func formatPercentiles(values checker.Percentiles) string {
	return fmt.Sprintf("%.1f/%.1f/%.0f", values.P50, values.P99, values.Max)
}

func formatRequests(interval measure.Interval) string {
	latency := interval.Latency
	return fmt.Sprintf("%.0f requests/s, %d errors, reads %s, writes %s ms",
		float64(latency.All.Count)/interval.Seconds, interval.ErrorCount, formatPercentiles(latency.Reads), formatPercentiles(latency.Writes))
}

// WriteSummary prints the main figures and the checker's verdict.
func (m *Move) WriteSummary(output io.Writer) error {
	table := newTable(output)
	fmt.Fprintf(table, "Move\t%s, under %g writes/s + %g reads/s\n", m.Name, m.WriteRate, m.ReadRate)
	if rate := float64(m.CopiedBytes) / m.Seconds; m.IsComplete {
		fmt.Fprintf(table, "Throughput\t%d MB in %.1f s: %.0f GB/h, %.1f MB/s\n",
			m.CopiedBytes/bytesPerMB, m.Seconds, rate*time.Hour.Seconds()/bytesPerGB, rate/bytesPerMB)
	}
	if m.ProvisioningSeconds > 0 {
		fmt.Fprintf(table, "Outside the clock\t%.1f s for the start of the empty servers\n", m.ProvisioningSeconds)
	}
	fmt.Fprintf(table, "Latency before\t%s\nLatency during\t%s\n", formatLatency(m.Before.Latency), formatLatency(m.During.Latency))
	if m.MaxWritePauseMS > 0 {
		fmt.Fprintf(table, "Longest pause\t%d ms for a range (median %d ms)\n", m.MaxWritePauseMS, m.MedianWritePauseMS)
	}
	if len(m.BalanceAfter.RowCounts) > 0 {
		fmt.Fprintf(table, "Balance before\t%s\nBalance after\t%s\n", m.BalanceBefore, m.BalanceAfter)
	}
	if m.Report == nil {
		fmt.Fprintln(table, "Checker\tnot run, because the move is incomplete")
	} else {
		fmt.Fprintf(table, "Slowest write\t%d ms\nChecker\t%s\n", m.Report.MaxWriteWait.Milliseconds(), m.Report)
	}
	return table.Flush()
}

// listIntervals returns the phases and the other intervals that last at least minSeconds.
func (m *Move) listIntervals(minSeconds float64) []Phase {
	phases := slices.Concat([]Phase{{Name: "bare", Interval: m.Bare}, {Name: "before", Interval: m.Before}}, m.Phases,
		[]Phase{{Name: "whole move", Interval: m.During}, {Name: "after", Interval: m.After}})
	return slices.DeleteFunc(phases, func(phase Phase) bool { return phase.Seconds < minSeconds })
}

// WriteDetails prints the figures that WriteSummary omits.
func (m *Move) WriteDetails(output io.Writer) error {
	table := newTable(output)
	if len(m.During.Machines) > 1 {
		m.writeMachines(table)
	}
	fmt.Fprintln(table, "\nPhase\tSeconds\tRequests/s\tErrors\tReads p50/p99/max ms\tWrites\tAll p99\tLag\tCores\tWritten MB/s")
	for _, phase := range m.listIntervals(0.1) {
		latency := phase.Latency
		cores, writtenBytes := phase.SumMachines()
		fmt.Fprintf(table, "%s\t%.1f\t%.0f\t%d\t%s\t%s\t%.1f\t%s\t%.1f\t%.0f\n", phase.Name, phase.Seconds,
			float64(latency.All.Count)/phase.Seconds, phase.ErrorCount, formatPercentiles(latency.Reads), formatPercentiles(latency.Writes),
			latency.All.P99, formatPercentiles(phase.Lag), cores, writtenBytes/bytesPerMB)
	}
	fmt.Fprintf(table, "\nWorst 10 s\t%s\nWithin the latency limit\t%t\n", formatLatency(m.WorstWindow), m.IsWithinLatencyLimit())
	m.writeStalls(table)
	m.writeCosts(table)
	return table.Flush()
}

func (m *Move) writeMachines(table io.Writer) {
	phases := m.listIntervals(minMachinePhaseSeconds)
	fmt.Fprint(table, "\nEach cell: busy/stolen cores, disk written/read MB/s, TCP echo p99/max ms\nMachine")
	for _, phase := range phases {
		fmt.Fprint(table, "\t", phase.Name)
	}
	for _, name := range slices.Sorted(maps.Keys(m.During.Machines)) {
		fmt.Fprintf(table, "\n%s %s", name, m.MachineRoles[name])
		for _, phase := range phases {
			rates := phase.Machines[name]
			fmt.Fprintf(table, "\t%.1f/%.1f %.0f/%.0f %.0f/%.0f", rates.BusyCores, rates.StolenCores,
				rates.WrittenBytes/bytesPerMB, rates.ReadBytes/bytesPerMB, rates.Echo.P99, rates.Echo.Max)
		}
	}
	fmt.Fprintln(table)
}

func (m *Move) writeStalls(table io.Writer) {
	fmt.Fprintf(table, "Stalls over 100 ms\t%d\n", len(m.Stalls))
	stalls := slices.Clone(m.Stalls)
	slices.SortFunc(stalls, func(a, b measure.Stall) int { return cmp.Compare(b.Latency.All.Max, a.Latency.All.Max) })
	for _, stall := range stalls[:min(len(stalls), maxPrintedStallCount)] {
		fmt.Fprintf(table, "  %.12s\tfor %.1f s; slowest read %.0f ms, write %.0f ms", history.FormatTime(stall.StartTime),
			time.Duration(stall.EndTime-stall.StartTime).Seconds(), stall.Latency.Reads.Max, stall.Latency.Writes.Max)
		if names, rates := slices.Collect(maps.Keys(stall.Machines)), stall.Machines; len(names) > 1 {
			echoName := slices.MaxFunc(names, func(a, b string) int { return cmp.Compare(rates[a].Echo.Max, rates[b].Echo.Max) })
			stealName := slices.MaxFunc(names, func(a, b string) int { return cmp.Compare(rates[a].StolenCores, rates[b].StolenCores) })
			fmt.Fprintf(table, "; slowest echo %.0f ms to %s; most steal %.1f cores on %s",
				rates[echoName].Echo.Max, echoName, rates[stealName].StolenCores, stealName)
		}
		fmt.Fprintln(table)
	}
}

func (m *Move) writeCosts(table io.Writer) {
	var roles []string
	for _, name := range slices.Sorted(maps.Keys(m.During.Roles)) {
		role := m.During.Roles[name]
		roles = append(roles, fmt.Sprintf("%s %.0f/%.0f/%d", name, role.CPUSeconds, role.PeakMemoryBytes/bytesPerMB, role.OpenFileCount))
	}
	fmt.Fprintf(table, "CPU-s/peak MB/open files\t%s\n", strings.Join(roles, ", "))
	if cpuSeconds, netCPUSeconds, writtenBytes := m.computeCosts(); m.IsComplete {
		fmt.Fprintf(table, "Cost\t%.0f CPU-s per GB, or %.0f without the load; %.1f bytes written per logical byte\n",
			cpuSeconds, netCPUSeconds, writtenBytes)
	}
	if m.IsComplete && m.Report != nil {
		fmt.Fprintf(table, "Invoices per second\t%.0f\n", float64(m.Report.StoredRowCount)/m.Seconds)
	}
	if m.PredictedSeconds > 0 {
		fmt.Fprintf(table, "Planned duration\t%.0f s\n", m.PredictedSeconds)
	}
	if balance := m.BalanceAfter; m.IsComplete && len(balance.RowCounts) > 0 {
		fmt.Fprintf(table, "Planned balance\t%.2fx the mean writes (%.2fx from counting alone), %.2fx the mean size\n",
			m.Prediction.WriteRatio, balance.NoiseWriteRatio, m.Prediction.SizeRatio)
		fmt.Fprintf(table, "Tenants on one shard\t%.1f%%\n", 100*balance.SingleShardTenantShare)
	}
}

// WriteComparison prints one line for each pass that was checked.
func (r *Result) WriteComparison(output io.Writer) error {
	table := newTable(output)
	fmt.Fprintln(table, "Pass\tSeconds\tServer start\tMB/s\tCPU-s/GB\tWritten\t"+
		"Read/write p99: bare\tBefore\tDuring\tWorst 10 s\tAfter\tLimit\tChecker")
	for _, m := range r.Moves {
		if m.Report == nil {
			continue
		}
		cpuSeconds, _, writtenBytes := m.computeCosts()
		fmt.Fprintf(table, "%s\t%.1f\t%.1f\t%.0f\t%.0f\t%.1fx", m.Name, m.Seconds, m.ProvisioningSeconds,
			float64(m.CopiedBytes)/bytesPerMB/m.Seconds, cpuSeconds, writtenBytes)
		for _, latency := range []checker.Latency{m.Bare.Latency, m.Before.Latency, m.During.Latency, m.WorstWindow, m.After.Latency} {
			fmt.Fprintf(table, "\t%.1f/%.1f", latency.Reads.P99, latency.Writes.P99)
		}
		fmt.Fprintf(table, "\t%t\t%t\n", m.IsWithinLatencyLimit(), m.Report.HasPassed())
	}
	return table.Flush()
}
