package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/clusterstatus"
	"github.com/pgrekey/pgrekey/internal/localcluster"
)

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
			return status.Print(command.OutOrStdout())
		}
		return printJSON(command.OutOrStdout(), status)
	}
	return command
}

func fetchClusterStatus(ctx context.Context, flags *clientFlags) (*clusterstatus.Status, error) {
	client, err := flags.loadClient()
	if err != nil {
		return nil, err
	}
	if flags.dataDirectory != "" {
		return localcluster.GetStatus(ctx, flags.dataDirectory)
	}
	return clusterstatus.Collect(ctx, client, nil)
}
