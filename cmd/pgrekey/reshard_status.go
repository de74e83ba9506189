package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/cli/movestatus"
	"github.com/pgrekey/pgrekey/internal/control/api"
	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	terminalWatchInterval = time.Second
	// staleFrameDelay is the wait for a status after which the previous frame is marked as outdated.
	staleFrameDelay = 5 * time.Second
	clearScreen     = "\x1b[H\x1b[2J"
	// watchSummaryLineCount is the part of a terminal's height that the table of the streams leaves free.
	watchSummaryLineCount = 22
	minWatchStreamCount   = 3
)

func newReshardStatusCommand(newCommand reshardFactory) *cobra.Command {
	var isWatching, showsAll bool
	command := newCommand("status", "Show the running move, or the last one", func(ctx context.Context, r *reshardInvocation) error {
		if r.showsAllStreams = showsAll; isWatching {
			return r.repeatStatus(ctx)
		}
		return r.printStatus(ctx)
	})
	command.Flags().BoolVar(&isWatching, "watch", false, "repeat until the move ends or Ctrl-C; with --json, one object per line")
	command.Flags().BoolVar(&showsAll, "all", false, "list every stream, not only those that are furthest behind")
	return command
}

func (r *reshardInvocation) printStatus(ctx context.Context) error {
	status, err := r.client.GetStatus(ctx)
	if err != nil {
		return err
	}
	if r.isJSON {
		return r.printJSON(status)
	}
	return movestatus.PrintStatus(r.stdout, status, r.buildPrintOptions(ctx))
}

func (r *reshardInvocation) buildPrintOptions(ctx context.Context) movestatus.Options {
	return movestatus.Options{MaxStreamCount: r.limitStreamCount(movestatus.DefaultStreamCount), Cluster: getHealthOrNil(ctx, r.client)}
}

func (r *reshardInvocation) limitStreamCount(maxCount int) int {
	if r.showsAllStreams {
		return 0
	}
	return maxCount
}

// getTerminalHeight returns 0 unless output is a terminal that knows its size.
func getTerminalHeight(output io.Writer) (height int) {
	if file, isFile := output.(*os.File); isFile {
		_, height, _ = term.GetSize(int(file.Fd())) //nolint:gosec // A descriptor is small.
	}
	return height
}

// repeatStatus prints the status until the move or ctx ends. It outlasts an outage of all controllers.
func (r *reshardInvocation) repeatStatus(ctx context.Context) error {
	interval := progressLineInterval
	if getTerminalHeight(r.stdout) > 0 {
		interval = terminalWatchInterval
	}
	reporter := &progressReporter{output: io.Discard}
	for ctx.Err() == nil {
		warning := time.AfterFunc(staleFrameDelay, func() { fmt.Fprintln(r.stderr, "the status is not current: no controller answers") })
		status, err := r.client.GetStatus(ctx)
		warning.Stop()
		if errors.Is(err, api.ErrUnavailable) {
			fmt.Fprintf(r.stderr, "still waiting: %s\n", err)
			continue
		} else if err == nil {
			err = r.printFrame(ctx, status, reporter)
		}
		if ctx.Err() == nil && (err != nil || status.HasEnded()) {
			return err
		}
		_ = timeutil.Sleep(ctx, interval) // The loop's condition checks ctx.
	}
	return nil
}

// printFrame replaces the screen of a terminal, and appends plain text to any other output.
func (r *reshardInvocation) printFrame(ctx context.Context, status *workflow.Status, reporter *progressReporter) error {
	if r.isJSON {
		return json.NewEncoder(r.stdout).Encode(status)
	}
	var frame strings.Builder
	options, height := r.buildPrintOptions(ctx), getTerminalHeight(r.stdout)
	if height > 0 {
		frame.WriteString(clearScreen)
		options.MaxStreamCount = r.limitStreamCount(max(height-watchSummaryLineCount, minWatchStreamCount))
	}
	// The time that a verification or a cutover has left comes from the progress between frames.
	if request := status.Request; status.Phase == shardmap.PhaseStreaming && request != nil && !request.IsDone && status.BlockedReason == "" {
		reporter.reportActivity(describeActivity(status))
		options.Progress = reporter.first.name + ": " + reporter.formatProgress()
	} else {
		reporter.first = activity{}
	}
	fmt.Fprintf(&frame, "--- %s\n", time.Now().Format(time.DateTime))
	if err := movestatus.PrintStatus(&frame, status, options); err != nil {
		return err
	}
	_, err := io.WriteString(r.stdout, frame.String())
	return err
}
