package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/control/bootstrap"
)

func newClusterRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "restore", Short: "Restore the shards from a backup, or the map from the shards", Args: cobra.NoArgs,
		Long: "With --from, recovers this machine's shards to a restore point, into an empty data directory. A local cluster then starts.\n" +
			"Without it, restores the map from the managed shards after all controllers have lost their disks.",
	}
	cluster := addClientFlags(command)
	recoverShards := addRecoveryFlags(command, cluster)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if flags := command.Flags(); flags.Changed("from") {
			return recoverShards()
		} else if flags.Changed("point") || flags.Changed("host") {
			return errors.New("--point and --host need --from")
		}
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
