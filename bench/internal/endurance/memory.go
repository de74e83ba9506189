package endurance

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/test/faults"
)

const (
	memorySampleInterval = 5 * time.Second
	// warmUpSampleCount is the number of samples at the start of a phase in which buffers fill.
	warmUpSampleCount = 12
	// minTrendSampleCount is the number of later samples that a trend needs.
	minTrendSampleCount = 12
	// Memory is flat if it grows by at most maxGrowthFactor and then maxGrowthBytes, which covers the variation of the garbage collector.
	maxGrowthFactor = 1.25
	maxGrowthBytes  = 48e6
)

// memoryLog has, by "ROLE while PHASE", the samples of the anonymous memory of the role's largest process.
type memoryLog map[string][]float64

// memoryTrend has the peak of the first third of a phase, because failovers vary the work of an agent, and the median of the last third.
type memoryTrend struct {
	name                             string
	firstBytes, lastBytes, peakBytes float64
}

func (t memoryTrend) isFlat() bool { return t.lastBytes <= maxGrowthFactor*t.firstBytes+maxGrowthBytes }

func (t memoryTrend) String() string {
	return fmt.Sprintf("the largest %s: from %.0f to %.0f MB, at most %.0f MB", t.name, t.firstBytes/1e6, t.lastBytes/1e6, t.peakBytes/1e6)
}

func (l memoryLog) computeTrends() (trends []memoryTrend) {
	computeMedian := func(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }
	for _, name := range slices.Sorted(maps.Keys(l)) {
		samples := l[name][min(warmUpSampleCount, len(l[name])):]
		if count := len(samples); count >= minTrendSampleCount {
			trends = append(trends, memoryTrend{name, slices.Max(samples[:count/3]), computeMedian(samples[count-count/3:]), slices.Max(samples)})
		}
	}
	return trends
}

func (b *benchmark) watchMemory(ctx context.Context) error {
	b.memory = memoryLog{}
	for timeutil.Sleep(ctx, memorySampleInterval) == nil {
		move := b.cluster.View.GetState().Map.Move
		if move == nil {
			continue
		}
		largestBytes, err := measureLargestProcesses()
		if err != nil {
			return err
		}
		for role, byteCount := range largestBytes {
			name := fmt.Sprintf("%s while %s", role, move.Phase)
			b.memory[name] = append(b.memory[name], byteCount)
		}
	}
	return nil
}

// measureLargestProcesses returns bytes by role.
func measureLargestProcesses() (map[string]float64, error) {
	largestBytes := map[string]float64{}
	processes, err := faults.ListProcesses(func(procfs.Proc) bool { return true })
	for _, process := range processes {
		arguments, _ := process.CmdLine() // A process may exit at any time.
		if len(arguments) > 1 && slices.Contains([]string{"agent", "controller", "router"}, arguments[1]) {
			status, _ := process.NewStatus()
			largestBytes[arguments[1]] = max(largestBytes[arguments[1]], float64(status.RssAnon))
		}
	}
	return largestBytes, err
}
