package main

import (
	"context"
	"fmt"
	"io"
	"math"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/shardmap"
	"github.com/pgrekey/pgrekey/internal/workflow"
)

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
		if source.DivergenceReason != "" {
			fmt.Fprintf(table, "not converging\t%s stream of %s: %s\n", source.Direction, source.Shard, source.DivergenceReason)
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
	if err := table.Flush(); err != nil {
		return err
	}
	return printStreams(r.stdout, status.Sources)
}

// printStreams prints a table of the streams. It omits the reverse streams that are idle and caught up.
func printStreams(output io.Writer, sources []workflow.SourceStatus) error {
	if len(sources) == 0 {
		return nil
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nSOURCE\tDIRECTION\tSTATE\tLAG\tWRITES/S\tAPPLIED/S\tINBOX\tRETAINED WAL\tCONVERGES")
	for _, source := range sources {
		convergence := describeConvergence(&source)
		if source.Direction == "reverse" && source.WriteRate == 0 && convergence == caughtUp {
			continue
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%.2f s\t%.0f\t%.0f\t%d\t%s\t%s\n", source.Shard, source.Direction, source.State, source.LagSeconds,
			source.WriteRate, source.ApplyRate, source.InboxChangeCount, formatByteCount(source.RetainedWALBytes), convergence)
	}
	return table.Flush()
}

const caughtUp = "caught up"

func describeConvergence(source *workflow.SourceStatus) string {
	switch {
	case source.DivergenceReason != "":
		return "no"
	case source.ConvergeSeconds == nil:
		return "unknown"
	case *source.ConvergeSeconds == 0:
		return caughtUp
	}
	return "in " + (time.Duration(math.Ceil(*source.ConvergeSeconds)) * time.Second).String()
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
