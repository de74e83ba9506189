package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/cli/localcluster"
	"github.com/pgrekey/pgrekey/internal/cluster/clusterstatus"
	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/cluster/health"
	"github.com/pgrekey/pgrekey/internal/control/api"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
)

const (
	healthTimeout = 2 * time.Second
	// usageTimeout applies without --usage.
	usageTimeout = 3 * time.Second
)

// clusterReport is the output of `cluster status`.
type clusterReport struct {
	*clusterstatus.Status
	Usage *preflight.Usage `json:"usage,omitempty"`
	// usageError is why Usage is nil, if it was requested.
	usageError error
	// leader is nil if no controller leads.
	leader *api.Client
}

func newClusterStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Show the processes and shards of a cluster, with their size and load", Args: cobra.NoArgs}
	flags := addClientFlags(command)
	isJSON := command.Flags().Bool("json", false, "print JSON, which includes connection strings with passwords")
	requiresUsage := command.Flags().Bool("usage", false, "wait for the size and load instead of omitting them after 3 s, and add them to --json")
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx := command.Context()
		report, err := fetchClusterReport(ctx, flags)
		if err != nil {
			return err
		}
		if !*requiresUsage {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, usageTimeout)
			defer cancel()
		}
		if *requiresUsage || !*isJSON {
			report.measureUsage(ctx)
		}
		switch {
		case *requiresUsage && report.usageError != nil:
			return fmt.Errorf("--usage: %w", report.usageError)
		case *isJSON:
			return printJSON(command.OutOrStdout(), report)
		}
		return report.printText(command.OutOrStdout())
	}
	return command
}

// fetchClusterReport leaves Health nil unless a leading controller answers within healthTimeout.
func fetchClusterReport(ctx context.Context, flags *clientFlags) (*clusterReport, error) {
	client, err := flags.loadClient()
	if err != nil {
		return nil, err
	}
	var report clusterReport
	if flags.dataDirectory != "" {
		report.Status, err = localcluster.GetStatus(ctx, flags.dataDirectory)
	} else {
		report.Status, err = clusterstatus.CollectStatus(ctx, client, nil)
	}
	if err != nil {
		return nil, err
	}
	if index := slices.IndexFunc(report.Controllers, func(controller clusterstatus.Controller) bool { return controller.IsLeader }); index >= 0 {
		report.leader = api.NewClient(&config.Client{Endpoints: []string{report.Controllers[index].Address}, Credentials: client.Credentials})
		report.Health = getHealthOrNil(ctx, report.leader)
	}
	return &report, nil
}

func (r *clusterReport) measureUsage(ctx context.Context) {
	if r.Health == nil {
		r.usageError = errors.New("no leading controller answers")
	} else if r.Usage, r.usageError = r.leader.MeasureUsage(ctx); errors.Is(r.usageError, context.DeadlineExceeded) {
		r.usageError = errors.New("their sample has timed out; --usage waits longer")
	}
}

func getHealthOrNil(ctx context.Context, client *api.Client) *health.Report {
	ctx, cancel := context.WithTimeout(ctx, healthTimeout)
	defer cancel()
	report, _ := client.GetHealth(ctx) // The rest of a status is useful without it.
	return report
}

// printText ends with the health, which would otherwise scroll out of view above a long table.
func (r *clusterReport) printText(output io.Writer) (err error) {
	summary := "No leading controller answers, so the health is unknown and the roles above may be outdated."
	if r.Health != nil {
		summary = r.Health.FormatSummary()
	}
	if err := r.Print(output); err != nil || r.Epoch == 0 {
		return err
	}
	if r.Usage != nil {
		err = r.Usage.WriteText(output)
	} else if r.Health != nil && r.usageError != nil {
		summary = "The size and load are not shown: " + strings.Join(strings.Fields(r.usageError.Error()), " ") + "\n\n" + summary
	}
	if err == nil {
		_, err = fmt.Fprintf(output, "\n%s\n", summary)
	}
	return err
}
