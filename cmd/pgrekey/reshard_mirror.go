package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/model/regression"
)

// mirroredStatement is one row of the result of `reshard mirror`. The first durations are those that the application saw.
type mirroredStatement struct {
	Text           string  `json:"text"`
	ExecutionCount int64   `json:"execution_count"`
	OldMedianMS    float64 `json:"old_median_ms"`
	OldP99MS       float64 `json:"old_p99_ms"`
	NewMedianMS    float64 `json:"new_median_ms"`
	NewP99MS       float64 `json:"new_p99_ms"`
	ErrorCount     int64   `json:"error_count"`
	ErrorCode      string  `json:"error_code,omitempty"`
}

func newMirrorCommand(newCommand reshardFactory) *cobra.Command {
	var request regression.MirrorRequest
	command := newCommand("mirror", "Repeat a share of the reads on the new layout before a cut, and compare their latency",
		func(ctx context.Context, r *reshardInvocation) error {
			if request.Duration <= 0 {
				return fmt.Errorf("--duration is %s; use a positive one, such as 1m", request.Duration)
			}
			return r.mirrorReads(ctx, request)
		})
	command.Flags().Float64Var(&request.Percent, "percent", 10, "share of the reads to repeat")
	command.Flags().DurationVar(&request.Duration, "duration", time.Minute, "how long to repeat them; Ctrl-C ends it earlier")
	return command
}

func (r *reshardInvocation) mirrorReads(ctx context.Context, request regression.MirrorRequest) error {
	sum, droppedCount := regression.Statements{}, int64(0)
	for remaining := request.Duration; remaining > 0; remaining -= request.Duration {
		request.Duration = min(remaining, regression.MaxMirrorDuration)
		report, err := r.client.MirrorReads(ctx, request)
		if ctx.Err() != nil {
			break
		} else if err != nil {
			return err
		}
		sum.AddIncrease(nil, report.Statements)
		droppedCount += report.DroppedCount
		for _, message := range report.RouterErrors {
			fmt.Fprintln(r.stderr, "warning:", message)
		}
	}
	rows := listMirroredStatements(sum)
	if r.isJSON {
		return r.printJSON(map[string]any{"statements": rows, "dropped_count": droppedCount})
	}
	if droppedCount > 0 {
		fmt.Fprintf(r.stderr, "warning: %d sampled reads were not repeated, because the earlier ones were still running\n", droppedCount)
	}
	return printMirroredStatements(r.stdout, rows)
}

// listMirroredStatements orders the statements by their errors, and then by the time that the new layout adds to them in total.
func listMirroredStatements(statements regression.Statements) []mirroredStatement {
	rows := []mirroredStatement{}
	computeMS := func(series regression.Series, quantile float64) float64 {
		return float64(series.ComputeQuantile(quantile).Microseconds()) / 1000
	}
	for _, statement := range statements {
		original, repeated := statement.Groups[regression.GroupBaseline], statement.Groups[regression.GroupNew]
		rows = append(rows, mirroredStatement{
			Text: statement.Text, ExecutionCount: repeated.CountExecutions(), ErrorCount: repeated.ErrorCount, ErrorCode: repeated.ErrorCode,
			OldMedianMS: computeMS(original, 0.5), OldP99MS: computeMS(original, 0.99),
			NewMedianMS: computeMS(repeated, 0.5), NewP99MS: computeMS(repeated, 0.99),
		})
	}
	computeAddedMS := func(row mirroredStatement) float64 {
		return float64(row.ExecutionCount) * (row.NewMedianMS - row.OldMedianMS)
	}
	slices.SortFunc(rows, func(a, b mirroredStatement) int {
		return cmp.Or(cmp.Compare(b.ErrorCount, a.ErrorCount), cmp.Compare(computeAddedMS(b), computeAddedMS(a)), cmp.Compare(a.Text, b.Text))
	})
	return rows
}

func printMirroredStatements(output io.Writer, rows []mirroredStatement) error {
	if len(rows) == 0 {
		_, err := fmt.Fprintln(output, "No read was mirrored. Run the command during ordinary traffic, or raise --percent or --duration.")
		return err
	}
	table := newTableWriter(output)
	fmt.Fprintln(table, "READS\tOLD MEDIAN\tOLD P99\tNEW MEDIAN\tNEW P99\tERRORS\tSTATEMENT")
	for _, row := range rows {
		errorText := "0"
		if row.ErrorCount > 0 {
			errorText = fmt.Sprintf("%d (%s)", row.ErrorCount, row.ErrorCode)
		}
		fmt.Fprintf(table, "%d\t%.1f ms\t%.1f ms\t%.1f ms\t%.1f ms\t%s\t%s\n",
			row.ExecutionCount, row.OldMedianMS, row.OldP99MS, row.NewMedianMS, row.NewP99MS, errorText, row.Text)
	}
	return table.Flush()
}
