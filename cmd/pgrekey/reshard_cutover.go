package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/model/cutover"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
)

// maxPrintedNeighborCount bounds the values in the text form of a workflow.TenantLocation.
const maxPrintedNeighborCount = 20

func newCutoverCommand(newCommand reshardFactory) *cobra.Command {
	var command *cobra.Command
	request := shardmap.Request{Command: shardmap.CommandCutover}
	var tenant string
	var isDryRun bool
	command = newCommand("cutover", "Move traffic to the new layout, range by range; verifies first unless that has been done",
		func(ctx context.Context, r *reshardInvocation) error {
			switch {
			case command.Flags().Changed("tenant"):
				return r.cutOverTenant(ctx, request, tenant, isDryRun)
			case isDryRun:
				return errors.New("--dry-run needs --tenant")
			}
			return r.cutOverPercent(ctx, request)
		})
	flags := command.Flags()
	flags.IntVar(&request.Percent, "percent", 100, "stop when this share of all ranges has moved")
	flags.StringVar(&tenant, "tenant", "", "move only the ranges that hold this value of the first key column")
	flags.BoolVar(&isDryRun, "dry-run", false, "with --tenant, only show the ranges and the other values in them")
	addGuardFlags(command, &request)
	command.MarkFlagsMutuallyExclusive("percent", "tenant")
	return command
}

func addGuardFlags(command *cobra.Command, request *shardmap.Request) {
	flags := command.Flags()
	flags.DurationVar(&request.Hold, "hold", 0, "observe the traffic for this long after each step, also after the last")
	flags.IntVar(&request.StepPercent, "step", 0, "with --hold, end a step at each multiple of this percentage (default: one step)")
	flags.StringVar((*string)(&request.OnRegression), "on-regression", "",
		"`action` when statements get slower or fail on the new layout: stop (the default), rollback or continue")
}

// cutOverPercent succeeds if the share is already exceeded, so that a script can be repeated.
func (r *reshardInvocation) cutOverPercent(ctx context.Context, request shardmap.Request) error {
	percent := request.Percent
	status, err := r.client.GetStatus(ctx)
	if err != nil {
		return err
	}
	if percent >= 0 && status.Phase == shardmap.PhaseStreaming &&
		status.MovedRangeCount > cutover.CountRangesAtPercent(status.RangeCount, percent) {
		fmt.Fprintf(r.stderr,
			"%d of %d ranges have already moved, which is more than --percent %d. A cutover moves no range back; `pgrekey reshard rollback` does.\n",
			status.MovedRangeCount, status.RangeCount, percent)
	}
	return r.runRequest(ctx, request)
}

func (r *reshardInvocation) cutOverTenant(ctx context.Context, request shardmap.Request, value string, isDryRun bool) error {
	location, err := r.client.LocateTenant(ctx, value)
	switch {
	case err != nil:
		return err
	case isDryRun && r.isJSON:
		return r.printJSON(location)
	case isDryRun:
		_, err := fmt.Fprint(r.stdout, formatTenantLocation(location))
		return err
	case location.IsSearched && !location.IsSampled && !location.HasRows:
		return fmt.Errorf("no row has %s = %s, so nothing was moved; check the value, or use --percent",
			location.Column, preflight.QuoteLabel(value))
	}
	fmt.Fprint(r.stderr, formatTenantLocation(location))
	request.Percent, request.Span = 0, location.Span
	return r.runRequest(ctx, request)
}

func formatTenantLocation(location *workflow.TenantLocation) string {
	ranges := fmt.Sprintf("range %d, on %s", location.Span.First, location.Shards[0])
	if location.Span.Count > 1 {
		ranges = fmt.Sprintf("ranges %d to %d, on %s", location.Span.First, location.Span.First+location.Span.Count-1,
			strings.Join(location.Shards, ", "))
	}
	text := fmt.Sprintf("%s = %s is in %s.\n", location.Column, preflight.QuoteLabel(location.Value), ranges)
	if !location.IsSearched {
		return text + "The other values that move with it are not known until the copy has finished.\n"
	}
	if !location.HasRows {
		text += "No row with that value was found.\n"
	}
	var labels []string
	for _, neighbor := range location.Neighbors[:min(len(location.Neighbors), maxPrintedNeighborCount)] {
		labels = append(labels, preflight.QuoteLabel(neighbor))
	}
	if omittedCount := len(location.Neighbors) - len(labels); omittedCount > 0 {
		labels = append(labels, fmt.Sprintf("and %d more (--dry-run --json lists them)", omittedCount))
	} else if len(labels) == 0 {
		labels = []string{"none"}
	}
	method := ""
	if location.IsSampled {
		method = ", in a sample of the rows"
	}
	return text + fmt.Sprintf("Other values that move with it%s: %s.\n", method, strings.Join(labels, ", "))
}
