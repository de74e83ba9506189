package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/control/bootstrap"
)

func newClusterRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "restore", Short: "Restore the map from the managed shards after all controllers have lost their disks", Args: cobra.NoArgs,
	}
	cluster := addClientFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return cluster.runInSession(command.Context(), func(ctx context.Context, session *bootstrap.Session) error {
			err := session.RunAudited(ctx, "cluster restore", func() error {
				warnings, err := session.RestoreMap(ctx)
				for _, warning := range warnings {
					command.PrintErrln("warning:", warning)
				}
				return err
			})
			if err != nil {
				return err
			}
			shardMap := session.View.GetState().Map
			_, err = fmt.Fprintf(command.OutOrStdout(), "The map has %d shards at epoch %d.\n", len(shardMap.ListShards()), shardMap.Epoch)
			return err
		})
	}
	return command
}
