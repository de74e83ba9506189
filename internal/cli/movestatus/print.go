// Package movestatus formats the status of a move for a terminal.
package movestatus

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/pgrekey/pgrekey/internal/cluster/health"
	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/model/throttle"
)

const (
	// DefaultStreamCount is the number of streams that fit on a screen below the summary.
	DefaultStreamCount = 16
	maxReasonCount     = 3
)

var limitDescriptions = map[throttle.Limit]string{
	throttle.LimitPaused:    "the pause",
	throttle.LimitDiskSpace: "free disk space",
	throttle.LimitMaxRate:   "`throttle --max-rate`",
	throttle.LimitLatency:   "commit latency (`throttle --latency-margin`)",
	throttle.LimitMinRate:   "commit latency, at the floor (`throttle --min-rate`)",
	throttle.LimitShards:    "the speed of the shards",
}

// Options selects what Print shows.
type Options struct {
	// MaxStreamCount limits the table of the streams. With 0 it has all of them.
	MaxStreamCount int
	// Progress is an additional line, or empty.
	Progress string
	// Cluster may be nil.
	Cluster *health.Report
}

// PrintStatus writes a summary whose length does not depend on the number of shards, and then a table of the streams.
func PrintStatus(output io.Writer, status *workflow.Status, options Options) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	addRow := func(name, text string) {
		for line := range strings.Lines(text) {
			fmt.Fprintf(table, "%s\t%s\n", name, ReplaceControlCharacters(strings.TrimSuffix(line, "\n")))
			name = ""
		}
	}
	if options.Cluster != nil {
		addRow("cluster", options.Cluster.FormatSummary())
	}
	if status.Phase == workflow.PhaseNone {
		addRow("move", "no move has been started; see `pgrekey reshard plan --help`")
		return table.Flush()
	}
	description := fmt.Sprintf("to %d shards on (%s)", status.ShardCount, strings.Join(status.KeyColumns, ", "))
	if len(status.SourceShards) > 0 {
		description = fmt.Sprintf("partial, from %d of the shards to %d new shards", len(status.SourceShards), status.ShardCount)
	}
	addRow("move", description)
	addRow("phase", fmt.Sprintf("%s (epoch %d)", status.Phase, status.Epoch))
	addRow("progress", options.Progress)
	addRow("copied", describeCopy(status))
	addRow("backfill", describeBackfill(status.Backfill))
	addRow("slow shards", describeSlowShards(status.Backfill.SlowShards))
	addRow("scanning", describeScans(status.Sources))
	addRow("ETA", describeETA(status))
	addRow("assumptions", describeAssumptions(status.AssumptionCheck))
	addRow("verified", fmt.Sprint(status.IsVerified))
	addRow("moved ranges", fmt.Sprintf("%d of %d", status.MovedRangeCount, status.RangeCount))
	for _, reason := range status.SingleCutReasons {
		addRow("single cut", reason)
	}
	addRow("longest write pause", fmt.Sprintf("%.1f ms (median %d ms)", status.MaxWritePauseMS, status.MedianWritePauseMS))
	for _, direction := range []string{workflow.DirectionForward, workflow.DirectionReverse} {
		addRow(direction+" streams", summarizeStreams(status.Sources, direction))
	}
	addRow("not converging", describeDivergence(status.Sources))
	addRow("spooled", describeSpools(status.Sources))
	addRow("slot at risk", describeRetention(status.Sources))
	addRow("blocked", status.BlockedReason)
	if request := status.Request; request != nil {
		addRow("last "+string(request.Command), request.Error)
	}
	if status.Request == nil || !strings.HasPrefix(status.Request.Error, status.Mismatch) {
		addRow("mismatch", status.Mismatch)
	}
	addRow("next", status.NextStep)
	if err := table.Flush(); err != nil {
		return err
	}
	return printStreams(output, status.Sources, options.MaxStreamCount)
}

// ReplaceControlCharacters keeps a user's text on one line, and keeps it from controlling the terminal.
func ReplaceControlCharacters(text string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsControl(character) {
			return ' '
		}
		return character
	}, text)
}

// FormatByteCount uses decimal units.
func FormatByteCount(byteCount int64) string { return humanize.Bytes(uint64(max(byteCount, 0))) }

func formatSeconds(seconds float64) string {
	const maxSeconds = 1e9 // A time.Duration overflows at 9e9.
	return (time.Duration(math.Ceil(min(seconds, maxSeconds))) * time.Second).String()
}

func describeCopy(status *workflow.Status) string {
	if status.Phase != shardmap.PhaseCopying {
		return FormatByteCount(status.CopiedBytes)
	}
	return FormatByteCount(status.CopiedBytes) + " of about " + FormatByteCount(status.EstimatedBytes)
}

func describeBackfill(backfill workflow.BackfillStatus) string {
	var limits []string
	for _, limit := range slices.Sorted(maps.Keys(backfill.Limits)) {
		limits = append(limits, fmt.Sprintf("%s on %s", limitDescriptions[limit], english.Plural(backfill.Limits[limit], "host", "")))
	}
	if limits == nil {
		return ""
	}
	return fmt.Sprintf("%s/s, limited by %s", FormatByteCount(int64(backfill.BytesPerSecond)), strings.Join(limits, "\nand by "))
}

func describeSlowShards(hostsByShard map[string]string) string {
	var descriptions []string
	for _, shard := range slices.Sorted(maps.Keys(hostsByShard)) {
		descriptions = append(descriptions, shard+" on "+hostsByShard[shard])
	}
	return strings.Join(descriptions, ", ")
}

// describeScans counts the servers that a backfill or a verification reads, by role.
func describeScans(sources []workflow.SourceStatus) string {
	counts := map[string]int{}
	for _, source := range sources {
		counts[source.ScannedRole]++
	}
	delete(counts, "")
	var parts []string
	for _, role := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("the %s of %s", role, english.Plural(counts[role], "shard", "")))
	}
	return strings.Join(parts, ", ")
}

func describeAssumptions(check shardmap.AssumptionCheck) string {
	if check.ConstraintCount == 0 {
		return ""
	}
	text := fmt.Sprintf("%d of %d checked, %s", check.CheckedCount, check.ConstraintCount,
		english.Plural(len(check.Violations), "violation", ""))
	if check.ScannedPrimaryCount > 0 {
		text += "; reading the primary of " + english.Plural(check.ScannedPrimaryCount, "shard", "")
	}
	return text + "\n" + check.Error
}

// formatLag omits the LagSeconds of an unreachable source, which is only an upper bound.
func formatLag(source *workflow.SourceStatus) string {
	if source.State == workflow.StateUnreachable {
		return "unknown"
	}
	return fmt.Sprintf("%.2f s", source.LagSeconds)
}

func describeETA(status *workflow.Status) string {
	isCopying := status.HasSourceInState(workflow.StateCopying, workflow.StateStarting)
	switch {
	case status.Phase != shardmap.PhaseCopying:
		return ""
	case status.ETASeconds == nil:
		return "unknown"
	case isCopying:
		return formatSeconds(*status.ETASeconds) + " at this rate until the rows are copied; the indexes follow"
	}
	return formatSeconds(*status.ETASeconds) + " until the streams have caught up"
}

func summarizeStreams(sources []workflow.SourceStatus, direction string) string {
	sources = slices.DeleteFunc(slices.Clone(sources), func(source workflow.SourceStatus) bool { return source.Direction != direction })
	if len(sources) == 0 {
		return ""
	}
	stateCounts := map[string]int{}
	for _, source := range sources {
		stateCounts[source.State]++
	}
	var states []string
	for _, state := range slices.Sorted(maps.Keys(stateCounts)) {
		states = append(states, fmt.Sprint(stateCounts[state], " ", state))
	}
	slowest := slices.MaxFunc(sources, func(a, b workflow.SourceStatus) int { return cmp.Compare(a.LagSeconds, b.LagSeconds) })
	largest := slices.MaxFunc(sources, func(a, b workflow.SourceStatus) int { return cmp.Compare(a.RetainedWALBytes, b.RetainedWALBytes) })
	return fmt.Sprintf("%s; highest lag %s (%s), most retained WAL %s",
		strings.Join(states, ", "), formatLag(&slowest), slowest.Shard, FormatByteCount(largest.RetainedWALBytes))
}

func describeSpools(sources []workflow.SourceStatus) string {
	var byteCount int64
	for _, source := range sources {
		byteCount += source.SpooledBytes
	}
	if byteCount == 0 {
		return ""
	}
	return FormatByteCount(byteCount) + " of changes for absent or slow shards"
}

// describeRetention returns the warning of the slot that retains the most WAL.
func describeRetention(sources []workflow.SourceStatus) string {
	sources = slices.DeleteFunc(slices.Clone(sources), func(source workflow.SourceStatus) bool { return source.RetentionWarning == "" })
	if len(sources) == 0 {
		return ""
	}
	largest := slices.MaxFunc(sources, func(a, b workflow.SourceStatus) int { return cmp.Compare(a.RetainedWALBytes, b.RetainedWALBytes) })
	text := largest.Shard + ": " + largest.RetentionWarning
	if len(sources) > 1 {
		text += fmt.Sprintf("\nand %d more; --json has all", len(sources)-1)
	}
	return text
}

// describeDivergence has one line for each reason, since one slow destination makes every source diverge.
func describeDivergence(sources []workflow.SourceStatus) string {
	var reasons, lines []string
	sourcesByReason := map[string][]workflow.SourceStatus{}
	for _, source := range sources {
		if reason := source.DivergenceReason; reason != "" {
			if sourcesByReason[reason] == nil {
				reasons = append(reasons, reason)
			}
			sourcesByReason[reason] = append(sourcesByReason[reason], source)
		}
	}
	for index, reason := range reasons {
		if index == maxReasonCount {
			lines = append(lines, fmt.Sprintf("and %d other reasons; --json has all", len(reasons)-index))
			break
		}
		affected := sourcesByReason[reason]
		subject := fmt.Sprintf("%s stream of %s", affected[0].Direction, affected[0].Shard)
		if len(affected) > 1 {
			subject += fmt.Sprintf(" and %d more", len(affected)-1)
		}
		lines = append(lines, subject+": "+reason)
	}
	return strings.Join(lines, "\n")
}

// printStreams keeps the order of the shards if maxCount allows all streams, and otherwise prints those that are furthest behind.
func printStreams(output io.Writer, sources []workflow.SourceStatus, maxCount int) error {
	if len(sources) == 0 {
		return nil
	}
	var footer string
	if maxCount > 0 && len(sources) > maxCount {
		footer = fmt.Sprintf("(the %d of %d streams that are furthest behind; --all shows all)\n", maxCount, len(sources))
		sources = slices.SortedStableFunc(slices.Values(sources), func(a, b workflow.SourceStatus) int {
			return cmp.Or(cmp.Compare(rankConvergence(&b), rankConvergence(&a)), cmp.Compare(b.LagSeconds, a.LagSeconds))
		})[:maxCount]
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nSOURCE\tDIRECTION\tSTATE\tLAG\tWRITES/S\tAPPLIED/S\tINBOX\tRETAINED WAL\tCONVERGES")
	for _, source := range sources {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%.0f\t%.0f\t%d\t%s\t%s\n", source.Shard, source.Direction, source.State, formatLag(&source),
			source.WriteRate, source.ApplyRate, source.InboxChangeCount, FormatByteCount(source.RetainedWALBytes), describeConvergence(&source))
	}
	fmt.Fprint(table, footer)
	return table.Flush()
}

// rankConvergence is 2 for a stream that diverges, 0 for one that has caught up, and 1 for any other.
func rankConvergence(source *workflow.SourceStatus) int {
	switch {
	case source.DivergenceReason != "":
		return 2
	case source.ConvergeSeconds != nil && *source.ConvergeSeconds == 0:
		return 0
	}
	return 1
}

func describeConvergence(source *workflow.SourceStatus) string {
	switch {
	case source.DivergenceReason != "":
		return "no"
	case source.ConvergeSeconds == nil:
		return "unknown"
	case *source.ConvergeSeconds == 0:
		return "caught up"
	}
	return "in " + formatSeconds(*source.ConvergeSeconds)
}
