package faults

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
)

// The limits that the summary compares with, besides tempcluster.WriteWaitLimit.
const (
	CrashLimit        = time.Second
	SilenceLimit      = 3 * time.Second
	OtherLatencyLimit = 10 * time.Millisecond
)

// WriteSummary writes the counts and the distributions of results.
func WriteSummary(writer io.Writer, results []*MoveResult) error {
	var passedCount, abortCount, faultCount int
	kindCounts, phaseCounts := map[string]int{}, map[string]int{}
	waits, otherLatencies := map[Class][]time.Duration{}, map[bool][]time.Duration{}
	for _, result := range results {
		if result.HasPassed() {
			passedCount++
		}
		if IsAbortSeed(result.Seed) {
			abortCount++
		}
		for _, event := range result.Events {
			faultCount++
			kindCounts[event.Kind]++
			phaseCounts[event.Phase]++
			if event.WriteWait > 0 {
				waits[event.Class] = append(waits[event.Class], event.WriteWait)
			}
			isCutting := slices.Contains([]string{"cutover", "rollback", "abort"}, event.Phase)
			otherLatencies[isCutting] = append(otherLatencies[isCutting], event.OtherLatencies...)
		}
	}
	fmt.Fprintf(writer, "%d moves (%d aborts), %d faults\nBy kind: %s\nBy phase: %s\n\n",
		len(results), abortCount, faultCount, formatCounts(kindCounts), formatCounts(phaseCounts))
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, DistributionHeader)
	WriteDistribution(table, "Longest per controller, agent or router fault", waits[ClassProcess], tempcluster.WriteWaitLimit)
	WriteDistribution(table, "Longest on the shard, per primary crash", waits[ClassPrimaryCrash], CrashLimit)
	WriteDistribution(table, "Longest on the shard, per silent primary", waits[ClassPrimarySilence], SilenceLimit)
	WriteDistribution(table, "Each on other shards meanwhile, without cuts", otherLatencies[false], OtherLatencyLimit)
	WriteDistribution(table, "Each on other shards meanwhile, during cuts", otherLatencies[true], OtherLatencyLimit)
	fmt.Fprintf(table, "\n%d passed, %d failed\n", passedCount, len(results)-passedCount)
	return table.Flush()
}

func formatCounts(counts map[string]int) string {
	var items []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		items = append(items, fmt.Sprintf("%s %d", name, counts[name]))
	}
	return strings.Join(items, ", ")
}

// DistributionHeader names the columns of WriteDistribution.
const DistributionHeader = "Wait of a write\tCount\tp50\tp90\tp99\tMax\tLimit\tOver the limit"

// WriteDistribution sorts samples and uses the nearest-rank method.
func WriteDistribution(table io.Writer, name string, samples []time.Duration, limit time.Duration) {
	slices.Sort(samples)
	fmt.Fprintf(table, "%s\t%d", name, len(samples))
	for _, percent := range []int{50, 90, 99, 100} {
		if len(samples) == 0 {
			fmt.Fprint(table, "\t-")
		} else {
			fmt.Fprintf(table, "\t%.1f ms", samples[(len(samples)*percent+99)/100-1].Seconds()*1000)
		}
	}
	withinCount, _ := slices.BinarySearch(samples, limit+1)
	fmt.Fprintf(table, "\t%s\t%d\n", limit, len(samples)-withinCount)
}
