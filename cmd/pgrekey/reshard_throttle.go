package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/cli/movestatus"
	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const unlimitedRateText = "unlimited"

func newThrottleCommand(newCommand reshardFactory) *cobra.Command {
	var change workflow.ThrottleChange
	command := newCommand("throttle", "Show or change the limits of the backfill, also while it runs",
		func(ctx context.Context, r *reshardInvocation) error {
			limits, err := r.client.SetThrottle(ctx, change)
			if err != nil {
				return err
			}
			return r.printThrottle(limits)
		})
	flags, limits := command.Flags(), &change.Limits
	flags.Func("min-rate", "`RATE` that each host copies despite slow commits, such as 20MB/s; 'unlimited' turns the feedback off",
		createRateParser(&limits.MinRate))
	flags.Func("max-rate", "`RATE` that no host exceeds, or 'unlimited'", createRateParser(&limits.MaxRate))
	flags.Func("latency-margin", "`DURATION` that the move may add to a commit, such as 2ms", createDurationParser(&limits.LatencyMargin))
	flags.Func("max-snapshot-age", "`DURATION` after which the scan of a chunk is repeated in halves, so that vacuum can proceed",
		createDurationParser(&limits.MaxSnapshotAge))
	flags.Func("disk-reserve", "`SIZE` of the free space that the move leaves on each host, such as 50GB", func(text string) (err error) {
		limits.DiskReserveBytes, err = parseByteCount(text)
		return err
	})
	flags.BoolVar(&change.IsReset, "reset", false, "restore the defaults of all other limits")
	return command
}

func createRateParser(rate *int64) func(string) error {
	return func(text string) (err error) {
		if *rate = shardmap.UnlimitedRate; !strings.EqualFold(text, unlimitedRateText) {
			*rate, err = parseByteCount(strings.TrimSuffix(text, "/s"))
		}
		return err
	}
}

func createDurationParser(duration *time.Duration) func(string) error {
	return func(text string) (err error) {
		if *duration, err = time.ParseDuration(text); err != nil || *duration <= 0 {
			return errors.New("expected a positive duration such as 2ms or 5m")
		}
		return nil
	}
}

func formatRate(rate int64) string {
	if rate >= shardmap.UnlimitedRate {
		return unlimitedRateText
	}
	return movestatus.FormatByteCount(rate) + "/s"
}

func (r *reshardInvocation) printThrottle(limits shardmap.Throttle) error {
	if r.isJSON {
		return r.printJSON(limits)
	}
	reserve := "2% of each disk, from 1 GB to 64 GB"
	if limits.DiskReserveBytes > 0 {
		reserve = movestatus.FormatByteCount(limits.DiskReserveBytes)
	}
	table := newTableWriter(r.stdout)
	fmt.Fprintf(table, "min-rate\t%s\nmax-rate\t%s\n", formatRate(limits.MinRate), formatRate(limits.MaxRate))
	fmt.Fprintf(table, "latency-margin\t%s\nmax-snapshot-age\t%s\ndisk-reserve\t%s\n", limits.LatencyMargin, limits.MaxSnapshotAge, reserve)
	return table.Flush()
}
