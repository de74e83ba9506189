package regression

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	// MaxWindow is the period that a cutover without a hold judges, and the longest one.
	MaxWindow = time.Minute
	// MinWindow is the shortest hold.
	MinWindow = 3 * time.Second
	// IntervalCount divides a window. A statement must be worse in each interval, which rules out a failover, a cut and a cold cache.
	IntervalCount = 6
	// maxCollectionInterval is the longest period whose executions count as recent, as after a pause of the leader.
	maxCollectionInterval = MaxWindow / IntervalCount
	// minSampleCount is the number of executions from which a median or a share of errors counts.
	minSampleCount = 10
	// A statement is slower if its median is both slowdownFactor times and minSlowdown above the expected one.
	slowdownFactor = 5
	minSlowdown    = 2 * time.Millisecond
	// A statement fails more often if its share of errors is minErrorShare above errorFactor times the expected one.
	errorFactor   = 2
	minErrorShare = 0.05
	// maxDescribedCount and maxDescribedTextLength bound the error, which the shard map stores.
	maxDescribedCount      = 5
	maxDescribedTextLength = 200
)

type increase struct {
	startTime, endTime time.Time
	statements         Statements
}

// History has the executions of all routers in the last MaxWindow. Its zero value is empty. It is not safe for concurrent use.
type History struct {
	// StartTime and EndTime are those of the first and the last call of AddReports.
	StartTime, EndTime time.Time
	// reports has the newest one of each Meter, and reportTimes its time.
	reports     map[uint64]Statements
	reportTimes map[uint64]time.Time
	increases   []increase
}

// AddReports records the answers of the routers at now. The first report of a Meter contributes only its baseline.
func (h *History) AddReports(now time.Time, reports []*Report) {
	if h.reports == nil {
		h.StartTime, h.reports, h.reportTimes = now, map[uint64]Statements{}, map[uint64]time.Time{}
	}
	added := increase{cmp.Or(h.EndTime, now), now, Statements{}}
	for _, report := range reports {
		// After a gap, the time of the executions is unknown.
		if h.reportTimes[report.MeterID].Equal(h.EndTime) && !h.EndTime.IsZero() {
			added.statements.AddIncrease(h.reports[report.MeterID], report.Statements)
		}
		h.reports[report.MeterID], h.reportTimes[report.MeterID] = report.Statements, now
	}
	if now.Sub(added.startTime) > maxCollectionInterval {
		clear(added.statements)
	}
	h.EndTime = now
	h.increases = append(slices.DeleteFunc(h.increases, func(old increase) bool { return now.Sub(old.endTime) >= MaxWindow }), added)
}

// Finding is a statement that got worse.
type Finding struct {
	Text string
	// Observed has the executions of GroupNew in the window.
	Observed Series
	// ExpectedMedian is 0 unless the statement is slower.
	ExpectedMedian time.Duration
	// FailsMoreOften is true if the share of errors is well above ExpectedErrorShare.
	FailsMoreOften     bool
	ExpectedErrorShare float64
}

// ListFindings returns the statements that were worse in each interval of the window that ends at EndTime, the most frequent first.
// With needsControl, an interval counts only if other executions have stayed on the old shards in it, so that a slow machine cancels.
func (h *History) ListFindings(window time.Duration, needsControl bool) (findings []Finding) {
	totals, whole := Statements{}, Statements{}
	for _, statements := range h.reports {
		totals.AddIncrease(nil, statements)
	}
	var intervals [IntervalCount]interval
	for index := range intervals {
		intervals[index] = interval{statements: Statements{}, totals: totals}
	}
	for _, added := range h.increases {
		findInterval := func(instant time.Time) int { return int(min(h.EndTime.Sub(instant), window) * IntervalCount / window) }
		firstIndex := findInterval(added.endTime)
		if firstIndex == IntervalCount {
			continue
		}
		whole.AddIncrease(nil, added.statements)
		// A slow collection also stands for the intervals that it has skipped.
		for index := firstIndex; index < max(firstIndex+1, findInterval(added.startTime)); index++ {
			intervals[index].statements.AddIncrease(nil, added.statements)
		}
	}
	for index := range intervals {
		intervals[index].measureControlSlowdown()
	}
	for hash, statement := range whole {
		finding, isSlower := Finding{Text: statement.Text, Observed: statement.Groups[GroupNew], FailsMoreOften: true}, true
		for _, part := range intervals {
			expectedMedian, isSlowerInPart := part.compareMedian(hash, needsControl)
			expectedShare, failsMoreOften := part.compareErrorShare(hash)
			isSlower, finding.FailsMoreOften = isSlower && isSlowerInPart, finding.FailsMoreOften && failsMoreOften
			finding.ExpectedMedian, finding.ExpectedErrorShare = max(finding.ExpectedMedian, expectedMedian), max(finding.ExpectedErrorShare, expectedShare)
		}
		if !isSlower {
			finding.ExpectedMedian = 0
		}
		if isSlower || finding.FailsMoreOften {
			findings = append(findings, finding)
		}
	}
	slices.SortFunc(findings, func(a, b Finding) int {
		return cmp.Or(cmp.Compare(b.Observed.CountExecutions(), a.Observed.CountExecutions()), cmp.Compare(a.Text, b.Text))
	})
	return findings
}

// interval has the executions of one part of a window, and in totals those of the whole move.
type interval struct {
	statements, totals Statements
	// controlSlowdown is the mean factor, at least 1, by which GroupOld is slower than its baseline. It is 0 without enough executions.
	controlSlowdown float64
}

func (i *interval) measureControlSlowdown() {
	var weightedSum, executionCount float64
	for hash, statement := range i.statements {
		control, baseline := statement.Groups[GroupOld], i.totals[hash].Groups[GroupBaseline]
		if count := float64(control.CountSuccesses()); baseline.CountSuccesses() >= minSampleCount {
			weightedSum += count * float64(control.ComputeQuantile(0.5)) / float64(baseline.ComputeQuantile(0.5))
			executionCount += count
		}
	}
	if executionCount >= minSampleCount {
		i.controlSlowdown = max(1, weightedSum/executionCount)
	}
}

// compareMedian expects the highest of the baseline and the same statement on the old shards.
// A statement that no longer stays on them, such as a fan-out, is expected to slow down as the others there have.
func (i *interval) compareMedian(hash uint64, needsControl bool) (expected time.Duration, isSlower bool) {
	observed, control := i.statements[hash].Groups[GroupNew], i.statements[hash].Groups[GroupOld]
	if baseline := i.totals[hash].Groups[GroupBaseline]; baseline.CountSuccesses() >= minSampleCount {
		expected = baseline.ComputeQuantile(0.5)
	}
	switch {
	case control.CountSuccesses() >= minSampleCount:
		expected = max(expected, control.ComputeQuantile(0.5))
	case i.controlSlowdown > 0 || needsControl:
		expected = time.Duration(float64(expected) * i.controlSlowdown)
	}
	return expected, expected > 0 && observed.CountSuccesses() >= minSampleCount &&
		observed.ComputeQuantile(0.5) >= max(slowdownFactor*expected, expected+minSlowdown)
}

// compareErrorShare also requires a rise over both groups together, because all errors without a route count as GroupNew.
func (i *interval) compareErrorShare(hash uint64) (expected float64, failsMoreOften bool) {
	observed, control, baseline := i.statements[hash].Groups[GroupNew], i.statements[hash].Groups[GroupOld], i.totals[hash].Groups[GroupBaseline]
	expected = max(baseline.computeErrorShare(), control.computeErrorShare())
	overallShare := float64(observed.ErrorCount+control.ErrorCount) / float64(max(1, observed.CountExecutions()+control.CountExecutions()))
	return expected, baseline.CountExecutions() >= minSampleCount && observed.CountExecutions() >= minSampleCount &&
		observed.computeErrorShare() >= errorFactor*expected+minErrorShare && overallShare > errorFactor*baseline.computeErrorShare()
}

// DescribeFindings returns an indented line for each of the first findings.
func DescribeFindings(findings []Finding) string {
	var text strings.Builder
	for _, finding := range findings[:min(len(findings), maxDescribedCount)] {
		observed := finding.Observed
		text.WriteString("\n  ")
		if finding.ExpectedMedian > 0 {
			fmt.Fprintf(&text, "median %.1f ms instead of %.1f ms, p99 %.1f ms, ", 1000*observed.ComputeQuantile(0.5).Seconds(),
				1000*finding.ExpectedMedian.Seconds(), 1000*observed.ComputeQuantile(0.99).Seconds())
		}
		if finding.FailsMoreOften {
			fmt.Fprintf(&text, "%.0f%% errors (%s) instead of %.0f%%, ", 100*observed.computeErrorShare(), observed.ErrorCode,
				100*finding.ExpectedErrorShare)
		}
		fmt.Fprintf(&text, "%d executions: %.*s", observed.CountExecutions(), maxDescribedTextLength, finding.Text)
	}
	if omittedCount := len(findings) - maxDescribedCount; omittedCount > 0 {
		fmt.Fprintf(&text, "\n  and %d more", omittedCount)
	}
	return text.String()
}
