package main

import (
	"context"
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/shardmap"
	"github.com/pgrekey/pgrekey/internal/workflow"
)

// laggingSeconds is the lag from which the text status lists a stream.
const laggingSeconds = 1

func newReshardStatusCommand(newCommand reshardFactory) *cobra.Command {
	return newCommand("status", "Show the running move, or the last one", func(ctx context.Context, r *reshardInvocation) error { return r.printStatus(ctx) })
}

func (r *reshardInvocation) printStatus(ctx context.Context) error {
	status, err := r.client.GetStatus(ctx)
	if err != nil {
		return err
	}
	if r.isJSON {
		return r.printJSON(status)
	}
	if status.Phase == workflow.PhaseNone {
		_, err := fmt.Fprintln(r.stdout, "no move has been started; see `pgrekey reshard plan --help`")
		return err
	}
	table := tabwriter.NewWriter(r.stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "move\tto %d shards on (%s)\n", status.ShardCount, strings.Join(status.KeyColumns, ", "))
	fmt.Fprintf(table, "phase\t%s (epoch %d)\n", status.Phase, status.Epoch)
	fmt.Fprintf(table, "copied\t%s\n", formatByteCount(status.CopiedBytes))
	fmt.Fprintf(table, "verified\t%t\n", status.IsVerified)
	fmt.Fprintf(table, "moved ranges\t%d of %d\n", status.MovedRangeCount, status.RangeCount)
	fmt.Fprintf(table, "longest write pause\t%.1f ms (median %d ms)\n", status.MaxWritePauseMS, status.MedianWritePauseMS)
	if len(status.Sources) > 0 {
		fmt.Fprintf(table, "highest lag\t%.2f s\n", status.MaxLagSeconds)
	}
	for _, source := range status.Sources {
		if source.LagSeconds >= laggingSeconds || source.State != workflow.StateStreaming && status.Phase == shardmap.PhaseStreaming {
			fmt.Fprintf(table, "%s stream of %s\t%s, lag %.1f s, %s of WAL retained\n",
				source.Direction, source.Shard, source.State, source.LagSeconds, formatByteCount(source.RetainedWALBytes))
		}
	}
	if status.BlockedReason != "" {
		fmt.Fprintf(table, "blocked\t%s\n", status.BlockedReason)
	}
	if request := status.Request; request != nil && request.Error != "" {
		fmt.Fprintf(table, "last %s\t%s\n", request.Command, strings.ReplaceAll(request.Error, "\n", "\n\t"))
	}
	if next := describeNextStep(status); next != "" {
		fmt.Fprintf(table, "next\t%s\n", next)
	}
	return table.Flush()
}

func formatByteCount(byteCount int64) string { return humanize.Bytes(uint64(max(byteCount, 0))) }

func describeNextStep(status *workflow.Status) string {
	switch {
	case status.Phase == shardmap.PhaseAborted, status.Phase == shardmap.PhaseRetired:
		return "`pgrekey reshard cleanup` deletes the closed shards"
	case status.IsPaused:
		return "the move is paused until `pgrekey reshard resume`"
	case status.Request != nil && !status.Request.IsDone:
		return fmt.Sprintf("`pgrekey reshard %s` is running", status.Request.Command)
	case status.Phase != shardmap.PhaseStreaming:
		return ""
	case status.MovedRangeCount < status.RangeCount:
		return "`pgrekey reshard cutover`, or `abort`"
	}
	return "`pgrekey reshard retire`, or `rollback`"
}
