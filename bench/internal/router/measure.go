package router

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
)

const (
	clockTicksPerSecond = 100
	rowFormat           = "%-18s %6v %-12s %10s %12s %9s %12s %12s %13s %7s\n"
)

var summaryPattern = regexp.MustCompile(`(?s)actually processed: (\d+).*\ntps = ([\d.]+)`)

// result counts transactions, or the rows of a COPY.
type result struct {
	count, rate                         float64
	proxyCPUSeconds, postgresCPUSeconds float64
	// latencies are sorted, in microseconds, and exclude the time by which pgbench started a transaction late.
	latencies      []int
	proxyPeakBytes uint64
}

func printHeader() {
	fmt.Printf(rowFormat, "workload", "shards", "endpoint", "per second", "/proxy CPU s", "proxy us", "postgres us",
		"p50 us", "p99 us", "peak MB")
}

// formatLatency returns a percentile and, unless direct is nil, its difference from that of direct.
func (r *result) formatLatency(percent int, direct *result) string {
	if len(r.latencies) == 0 {
		return "-"
	}
	latency := r.latencies[len(r.latencies)*percent/100]
	if direct == nil {
		return strconv.Itoa(latency)
	}
	return fmt.Sprintf("%d (%+d)", latency, latency-direct.latencies[len(direct.latencies)*percent/100])
}

func (r *result) printRow(workloadName, endpointName string, shardCount int, direct *result) {
	proxyRate, proxyCost, peakMemory := "-", "-", "-"
	if r.proxyCPUSeconds > 0 {
		proxyRate, proxyCost = fmt.Sprintf("%.0f", r.count/r.proxyCPUSeconds), fmt.Sprintf("%.1f", 1e6*r.proxyCPUSeconds/r.count)
		peakMemory = fmt.Sprint(r.proxyPeakBytes >> 20)
	}
	fmt.Printf(rowFormat, workloadName, shardCount, endpointName, fmt.Sprintf("%.0f", r.rate), proxyRate, proxyCost,
		fmt.Sprintf("%.1f", 1e6*r.postgresCPUSeconds/r.count), r.formatLatency(50, direct), r.formatLatency(99, direct), peakMemory)
}

// measureWorkload includes the clients' connection setup in the CPU times, but not in the rate of pgbench.
func (b *testbed) measureWorkload(ctx context.Context, measured workload, target endpoint) (*result, error) {
	run := b.runCopy
	if measured.copyCount == 0 {
		run = b.runTransactions
		// Opens the proxy's connections and fills the backends' caches.
		clientCount := min(measured.clientCount, 64)
		if _, err := b.runPgbench(ctx, target, measured.script, "-M", measured.protocol, "-j", "4", "-c", strconv.Itoa(clientCount),
			"-t", strconv.Itoa(2*clientCount)); err != nil {
			return nil, err
		}
	}
	postgresSeconds, proxySeconds := sumCPUSeconds(b.postmasterPIDs...), sumCPUSeconds(target.pid)
	r, err := run(ctx, measured, target)
	if err != nil {
		return nil, err
	}
	r.proxyCPUSeconds, r.postgresCPUSeconds = sumCPUSeconds(target.pid)-proxySeconds, sumCPUSeconds(b.postmasterPIDs...)-postgresSeconds
	if process, err := procfs.NewProc(target.pid); err == nil {
		status, _ := process.NewStatus() // The process is running.
		r.proxyPeakBytes = status.VmHWM
	}
	return r, nil
}

func (b *testbed) runTransactions(ctx context.Context, measured workload, target endpoint) (*result, error) {
	logPrefix := filepath.Join(b.directory, "latencies")
	arguments := []string{
		"-M", measured.protocol, "-c", strconv.Itoa(measured.clientCount), "-j", strconv.Itoa(min(measured.clientCount, 4)),
		"--log", "--log-prefix", logPrefix,
	}
	if measured.transactionCount > 0 {
		arguments = append(arguments, "-t", strconv.Itoa(measured.transactionCount))
	} else {
		arguments = append(arguments, "-T", strconv.Itoa(b.seconds))
	}
	if measured.rate > 0 {
		arguments = append(arguments, "--rate", strconv.Itoa(measured.rate))
	}
	output, err := b.runPgbench(ctx, target, measured.script, arguments...)
	if err != nil {
		return nil, err
	}
	match := summaryPattern.FindStringSubmatch(output)
	if match == nil {
		return nil, fmt.Errorf("pgbench printed no summary: %s", output)
	}
	r := &result{}
	if _, err := fmt.Sscan(match[1]+" "+match[2], &r.count, &r.rate); err != nil {
		return nil, err
	}
	r.latencies, err = takeLatencies(logPrefix)
	return r, err
}

// takeLatencies reads and deletes pgbench's logs.
func takeLatencies(logPrefix string) (latencies []int, err error) {
	const latencyIndex, lagIndex = 2, 6
	paths, _ := filepath.Glob(logPrefix + ".*") // Only a malformed pattern fails.
	for _, path := range paths {
		content, err := os.ReadFile(path) //nolint:gosec // pgbench wrote it.
		if err != nil {
			return nil, err
		}
		for line := range strings.Lines(string(content)) {
			fields := append(strings.Fields(line), "0")
			latency, _ := strconv.Atoi(fields[latencyIndex]) // A failed transaction fails pgbench.
			lag, _ := strconv.Atoi(fields[lagIndex])
			latencies = append(latencies, latency-lag)
		}
		if err := os.Remove(path); err != nil {
			return nil, err
		}
	}
	slices.Sort(latencies)
	return latencies, nil
}

// runCopy puts the rows of each COPY FROM into the script. Each endpoint and workload gets other keys.
func (b *testbed) runCopy(ctx context.Context, measured workload, target endpoint) (*result, error) {
	var script strings.Builder
	b.copyRunCount++
	for copyIndex := range measured.copyCount {
		if script.WriteString(measured.script); measured.script != copyFromScript {
			continue
		}
		for index := range measured.copyRowCount {
			key := copyIndex*measured.copyRowCount + index
			fmt.Fprintf(&script, "%d\t%d\t%[2]d\t%[2]d\t0\t%0*d\n", b.copyRunCount, key, measured.bodyBytes, key)
		}
		script.WriteString("\\.\n")
	}
	command, err := b.buildClientCommand(ctx, "psql", target, script.String(), "-X", "-v", "ON_ERROR_STOP=1")
	if err != nil {
		return nil, err
	}
	totalRowCount := measured.copyCount * measured.copyRowCount
	startTime := time.Now()
	if output, err := command.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("psql: %w\n%s", err, output)
	}
	return &result{count: float64(totalRowCount), rate: float64(totalRowCount) / time.Since(startTime).Seconds()}, nil
}

func (b *testbed) runPgbench(ctx context.Context, target endpoint, script string, arguments ...string) (string, error) {
	command, err := b.buildClientCommand(ctx, "pgbench", target, script, append(arguments, "--no-vacuum")...)
	if err != nil {
		return "", err
	}
	output, err := command.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("pgbench: %w\n%s", err, output)
	}
	return string(output), nil
}

func (b *testbed) buildClientCommand(ctx context.Context, program string, target endpoint, script string, arguments ...string,
) (*exec.Cmd, error) {
	scriptPath := filepath.Join(b.directory, "script.sql")
	command := exec.CommandContext(ctx, b.installation.GetProgramPath(program), append(arguments, "--file", scriptPath)...)
	command.Env = append(os.Environ(), "PGHOST="+target.host, fmt.Sprint("PGPORT=", target.port), "PGSSLMODE="+target.sslMode,
		"PGDATABASE="+b.login.Database, "PGUSER="+b.login.User, "PGPASSWORD="+b.login.Password)
	return command, os.WriteFile(scriptPath, []byte(script), 0o600)
}

// sumCPUSeconds returns the CPU time of the processes pids and of their children, live or reaped.
func sumCPUSeconds(pids ...int) (seconds float64) {
	processes, _ := procfs.AllProcs() // A failure shows as no CPU time.
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil && stat.PPID != 0 && (slices.Contains(pids, stat.PID) || slices.Contains(pids, stat.PPID)) {
			seconds += (float64(stat.UTime+stat.STime) + float64(stat.CUTime+stat.CSTime)) / clockTicksPerSecond
		}
	}
	return seconds
}
