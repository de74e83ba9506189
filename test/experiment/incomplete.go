package experiment

import (
	"cmp"
	"fmt"
	"text/tabwriter"

	"github.com/pgrekey/pgrekey/test/checker"
	"github.com/pgrekey/pgrekey/test/history"
)

// reportIncompleteRun stops the load and prints the figures of a script that failed or was
// interrupted. It uses only samples and the history, because the cluster may no longer answer.
func (r *runner) reportIncompleteRun(samples []streamSample) error {
	result, endTime := r.result, history.GetTime()
	r.reportStage("The run is incomplete; its history is not checked")
	r.testbed.StopLoad()
	r.computeStreams(samples)
	for index := range result.Steps {
		result.Steps[index].measureSlowShare(r.testbed.History)
	}
	table := tabwriter.NewWriter(r.Progress, 0, 0, 3, ' ', 0)
	if len(samples) > 0 {
		status := samples[len(samples)-1].status
		result.PhaseSeconds = status.PhaseSeconds
		fmt.Fprintf(table, "Last status\t%s, %.0f MB copied, %d of %d ranges moved, longest pause %.0f ms\n",
			status.Phase, float64(status.CopiedBytes)/bytesPerMB, status.MovedRangeCount, status.RangeCount, status.MaxWritePauseMS)
		fmt.Fprintf(table, "Blocked by\t%s\n", cmp.Or(status.BlockedReason, "nothing"))
	}
	result.writeSteps(table)
	fmt.Fprintf(table, "Latency before\t%s\nLatency during\t%s\n",
		formatLatency(checker.MeasureLatency(r.testbed.History, r.baselineStart.time, r.moveStart.time)),
		formatLatency(checker.MeasureLatency(r.testbed.History, r.moveStart.time, endTime)))
	return table.Flush()
}
