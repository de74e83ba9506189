package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/cli/localcluster"
	"github.com/pgrekey/pgrekey/internal/cluster/clusterstatus"
	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/cluster/health"
	"github.com/pgrekey/pgrekey/internal/control/api"
)

const healthTimeout = 2 * time.Second

func newClusterStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Show the processes and shards of a cluster", Args: cobra.NoArgs}
	flags := addClientFlags(command)
	isJSON := command.Flags().Bool("json", false, "print JSON, which includes connection strings with passwords")
	command.RunE = func(command *cobra.Command, _ []string) error {
		status, err := fetchClusterStatus(command.Context(), flags)
		if err != nil {
			return err
		}
		if !*isJSON {
			return printClusterStatus(command.OutOrStdout(), status)
		}
		return printJSON(command.OutOrStdout(), status)
	}
	return command
}

func fetchClusterStatus(ctx context.Context, flags *clientFlags) (status *clusterstatus.Status, err error) {
	client, err := flags.loadClient()
	if err != nil {
		return nil, err
	}
	if flags.dataDirectory != "" {
		status, err = localcluster.GetStatus(ctx, flags.dataDirectory)
	} else {
		status, err = clusterstatus.CollectStatus(ctx, client, nil)
	}
	if err == nil {
		status.Health = fetchHealth(ctx, client.Credentials, status.Controllers)
	}
	return status, err
}

// fetchHealth returns nil unless a leading controller answers within healthTimeout.
func fetchHealth(ctx context.Context, credentials *auth.Credentials, controllers []clusterstatus.Controller) *health.Report {
	leaderIndex := slices.IndexFunc(controllers, func(controller clusterstatus.Controller) bool { return controller.IsLeader })
	if leaderIndex < 0 {
		return nil
	}
	leader := &config.Client{Endpoints: []string{controllers[leaderIndex].Address}, Credentials: credentials}
	return getHealthOrNil(ctx, api.NewClient(leader))
}

func getHealthOrNil(ctx context.Context, client *api.Client) *health.Report {
	ctx, cancel := context.WithTimeout(ctx, healthTimeout)
	defer cancel()
	report, _ := client.GetHealth(ctx) // The rest of a status is useful without it.
	return report
}

// printClusterStatus ends with the health, which would otherwise scroll out of view above a long table.
func printClusterStatus(output io.Writer, status *clusterstatus.Status) error {
	summary := "No leading controller answers, so the health is unknown and the roles above may be outdated."
	if status.Health != nil {
		summary = status.Health.FormatSummary()
	}
	if err := status.Print(output); err != nil || status.Epoch == 0 {
		return err
	}
	_, err := fmt.Fprintf(output, "\n%s\n", summary)
	return err
}
