package experiment

import (
	"fmt"
	"io"
	"maps"
	"math"
	"runtime"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/pgrekey/pgrekey/test/checker"
	"github.com/pgrekey/pgrekey/test/harness"
	"github.com/pgrekey/pgrekey/test/history"
	"github.com/pgrekey/pgrekey/test/workload"
)

const (
	latencyLimitMS = 10
	latencyWindow  = 10 * time.Second
	bytesPerMB     = 1e6
	bytesPerGB     = 1e9
)

// StepResult is the duration of one step of the script.
type StepResult struct {
	Text    string  `json:"text"`
	Seconds float64 `json:"seconds"`
	// SlowShare is the fraction of the requests during the step that took longer than the latency limit.
	SlowShare float64 `json:"slow_share"`
	startTime history.Time
}

// Result has the figures of one experiment. docs/testing.md defines them.
type Result struct {
	CoreCount        int            `json:"core_count"`
	ShardCount       int            `json:"shard_count"`
	TargetShardCount int            `json:"target_shard_count"`
	ReplicaCount     int            `json:"replica_count"`
	Shape            workload.Shape `json:"shape"`
	RowCount         int64          `json:"row_count"`
	WriteRate        float64        `json:"write_rate"`
	ReadRate         float64        `json:"read_rate"`

	IsCutOver     bool               `json:"is_cut_over"`
	CopiedBytes   int64              `json:"copied_bytes"`
	MoveSeconds   float64            `json:"move_seconds"`
	GBPerHour     float64            `json:"gb_per_hour"`
	MBPerSecond   float64            `json:"mb_per_second"`
	RowsPerSecond float64            `json:"rows_per_second"`
	Steps         []StepResult       `json:"steps"`
	PhaseSeconds  map[string]float64 `json:"phase_seconds"`
	Streams       StreamResult       `json:"streams"`

	CPUSecondsPerGB      float64            `json:"cpu_seconds_per_gb"`
	NetCPUSecondsPerGB   float64            `json:"net_cpu_seconds_per_gb"`
	CPUSecondsByRole     map[string]float64 `json:"cpu_seconds_by_role"`
	CoresBeforeByRole    map[string]float64 `json:"cores_before_by_role"`
	WrittenBytesPerByte  float64            `json:"written_bytes_per_logical_byte"`
	PeakMemoryMBByRole   map[string]float64 `json:"peak_memory_mb_by_role"`
	MaxWritePauseMS      float64            `json:"max_write_pause_ms"`
	MedianWritePauseMS   float64            `json:"median_write_pause_ms"`
	LatencyBefore        checker.Latency    `json:"latency_before"`
	LatencyProvisioning  checker.Latency    `json:"latency_provisioning"`
	LatencyDuring        checker.Latency    `json:"latency_during"`
	LatencyWorstWindow   checker.Latency    `json:"latency_worst_window"`
	LatencyAfter         checker.Latency    `json:"latency_after"`
	LatencyBySecond      []checker.Latency  `json:"latency_by_second"`
	IsWithinLatencyLimit bool               `json:"is_within_latency_limit"`

	BalanceBefore Balance `json:"balance_before"`
	BalanceAfter  Balance `json:"balance_after"`
	// Prediction is nil unless the new layout serves at the end.
	Prediction *harness.Prediction `json:"prediction,omitempty"`
	Report     *checker.Report     `json:"checker"`
}

func newResult(config Config, dataset *workload.Dataset) *Result {
	return &Result{
		CoreCount: runtime.GOMAXPROCS(0), ShardCount: config.Cluster.ShardCount, TargetShardCount: config.TargetShardCount,
		ReplicaCount: config.Cluster.ReplicaCount, Shape: config.Shape, RowCount: dataset.CountRows(),
		WriteRate: config.Load.WriteRate, ReadRate: config.Load.ReadRate,
		CPUSecondsByRole: map[string]float64{}, CoresBeforeByRole: map[string]float64{}, PeakMemoryMBByRole: map[string]float64{},
	}
}

func computeSeconds(start, end history.Time) float64 { return time.Duration(end - start).Seconds() }

// divide returns 0 instead of an infinity or NaN, which JSON cannot represent.
func divide(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return dividend / divisor
}

func (r *runner) computeThroughput() {
	result, start, end := r.result, r.provisioningEnd, r.moveEnd
	copiedBytes := float64(result.CopiedBytes)
	result.MoveSeconds = computeSeconds(r.moveStart.time, r.moveEndTime) - result.PhaseSeconds[harness.PhaseProvisioning]
	result.MBPerSecond = divide(copiedBytes/bytesPerMB, result.MoveSeconds)
	result.GBPerHour = divide(copiedBytes/bytesPerGB, result.MoveSeconds) * time.Hour.Seconds()
	result.RowsPerSecond = divide(float64(result.RowCount), result.MoveSeconds)

	for role, seconds := range end.cpuSeconds {
		result.CPUSecondsByRole[role] = seconds - start.cpuSeconds[role]
		result.PeakMemoryMBByRole[role] = math.Round(float64(end.peakMemoryBytes[role]) / bytesPerMB)
	}
	cpuSeconds := end.sumCPUSeconds() - start.sumCPUSeconds()
	baselineCores := divide(r.moveStart.sumCPUSeconds()-r.baselineStart.sumCPUSeconds(), computeSeconds(r.baselineStart.time, r.moveStart.time))
	result.CPUSecondsPerGB = divide(cpuSeconds, copiedBytes/bytesPerGB)
	result.NetCPUSecondsPerGB = divide(cpuSeconds-baselineCores*computeSeconds(start.time, end.time), copiedBytes/bytesPerGB)
	result.WrittenBytesPerByte = divide(end.writtenBytes-start.writtenBytes, copiedBytes)
}

func (r *runner) computeLatency() {
	result, operations, start, end := r.result, r.testbed.History, r.provisioningEnd.time, max(r.scriptEndTime, r.moveEndTime)
	result.LatencyBefore = checker.MeasureLatency(operations, r.baselineStart.time, r.moveStart.time)
	result.LatencyProvisioning = checker.MeasureLatency(operations, r.moveStart.time, start)
	result.LatencyDuring = checker.MeasureLatency(operations, start, end)
	result.LatencyWorstWindow = checker.FindWorstWindows(checker.MeasureWindows(operations, start, end, latencyWindow))
	result.LatencyAfter = checker.MeasureLatency(operations, end, history.GetTime())
	result.LatencyBySecond = checker.MeasureWindows(operations, r.moveStart.time, end, time.Second)
	for index := range result.Steps {
		result.Steps[index].measureSlowShare(operations)
	}
	result.IsWithinLatencyLimit = max(result.LatencyDuring.Reads.P99, result.LatencyDuring.Writes.P99) < latencyLimitMS
}

func (s *StepResult) measureSlowShare(operations history.History) {
	var requestCount, slowCount float64
	for index := range operations {
		if offset := computeSeconds(s.startTime, operations[index].IntendedTime); offset >= 0 && offset < s.Seconds {
			if requestCount++; operations[index].GetLatency() > latencyLimitMS*time.Millisecond {
				slowCount++
			}
		}
	}
	s.SlowShare = divide(slowCount, requestCount)
}

// WriteSummary prints the main figures and the checker's verdict.
func (r *Result) WriteSummary(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 3, ' ', 0)
	fmt.Fprintf(table, "Move\t%d to %d shards of %d replicas, %s rows, %g writes/s + %g reads/s, %d cores\n",
		r.ShardCount, r.TargetShardCount, r.ReplicaCount, r.Shape, r.WriteRate, r.ReadRate, r.CoreCount)
	if r.IsCutOver {
		fmt.Fprintf(table, "Throughput\t%.0f MB copied, verified and cut over in %.1f s: %.0f GB/h, %.1f MB/s, %.0f rows/s\n",
			float64(r.CopiedBytes)/bytesPerMB, r.MoveSeconds, r.GBPerHour, r.MBPerSecond, r.RowsPerSecond)
	}
	fmt.Fprintf(table, "Latency before\t%s\nLatency during\t%s\n", formatLatency(r.LatencyBefore), formatLatency(r.LatencyDuring))
	fmt.Fprintf(table, "Longest pause\t%.0f ms for a range (median %.0f ms); the slowest write took %d ms\n", r.MaxWritePauseMS, r.MedianWritePauseMS, r.Report.MaxWriteWait.Milliseconds())
	fmt.Fprintf(table, "Balance before\t%s\nBalance after\t%s\n", formatBalance(r.BalanceBefore), formatBalance(r.BalanceAfter))
	fmt.Fprintf(table, "Checker\t%s\n", r.Report)
	return table.Flush()
}

// writeSteps prints the figures that do not need a finished script.
func (r *Result) writeSteps(table io.Writer) {
	var steps, slowShares []string
	for _, step := range r.Steps {
		steps = append(steps, fmt.Sprintf("%s %.2f", step.Text, step.Seconds))
		slowShares = append(slowShares, fmt.Sprintf("%s %.2f%%", step.Text, 100*step.SlowShare))
	}
	fmt.Fprintf(table, "Cores before\t%s\n", formatMap(r.CoresBeforeByRole))
	fmt.Fprintf(table, "Step seconds\t%s\nPhase seconds\t%s\n", strings.Join(steps, ", "), formatMap(r.PhaseSeconds))
	r.writeStreams(table)
	fmt.Fprintf(table, "Requests over %d ms\t%s\n", latencyLimitMS, strings.Join(slowShares, ", "))
}

// WriteDetails prints the figures that WriteSummary omits.
func (r *Result) WriteDetails(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 3, ' ', 0)
	r.writeSteps(table)
	if r.Prediction != nil {
		fmt.Fprintf(table, "Balance predicted\t%.2fx the mean writes, measured %.2fx (%.2fx from counting alone); %.2fx the mean size, measured %.2fx\n",
			r.Prediction.WriteRatio, r.BalanceAfter.WriteRatio, r.BalanceAfter.NoiseWriteRatio, r.Prediction.SizeRatio, r.BalanceAfter.RowRatio)
	}
	fmt.Fprintf(table, "Tenants on one shard\t%.1f%%\n", 100*r.BalanceAfter.SingleShardTenantShare)
	fmt.Fprintf(table, "CPU-s per GB\t%.1f, or %.1f without the load's rate before the move\n", r.CPUSecondsPerGB, r.NetCPUSecondsPerGB)
	fmt.Fprintf(table, "CPU-s by role\t%s\nPeak MB per process\t%s\n", formatMap(r.CPUSecondsByRole), formatMap(r.PeakMemoryMBByRole))
	fmt.Fprintf(table, "Bytes written\t%.1f per logical byte\n", r.WrittenBytesPerByte)
	fmt.Fprintf(table, "While provisioning\t%s\nWorst 10 s window\t%s\nLatency after\t%s\n",
		formatLatency(r.LatencyProvisioning), formatLatency(r.LatencyWorstWindow), formatLatency(r.LatencyAfter))
	fmt.Fprintf(table, "p99 under %d ms\t%t\n", latencyLimitMS, r.IsWithinLatencyLimit)
	return table.Flush()
}

func formatLatency(latency checker.Latency) string {
	return fmt.Sprintf("p99 %.1f ms for reads, %.1f ms for writes (p50 %.1f and %.1f)", latency.Reads.P99, latency.Writes.P99, latency.Reads.P50, latency.Writes.P50)
}

func formatBalance(balance Balance) string {
	return fmt.Sprintf("the busiest of %d shards takes %.0f%% of the writes (%.2fx the mean); the largest has %.2fx the mean rows",
		len(balance.RowCounts), 100*balance.MaxWriteShare, balance.WriteRatio, balance.RowRatio)
}

func formatMap(values map[string]float64) string {
	var entries []string
	for _, name := range slices.Sorted(maps.Keys(values)) {
		entries = append(entries, fmt.Sprintf("%s %.1f", name, values[name]))
	}
	return strings.Join(entries, ", ")
}

// GetViolationError returns an error unless the checker passed.
func (r *Result) GetViolationError() error {
	if r.Report.HasPassed() {
		return nil
	}
	return fmt.Errorf("the checker found violations: %v", r.Report.ListViolationKinds())
}
