package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/cluster/health"
	"github.com/pgrekey/pgrekey/internal/control/bootstrap"
	"github.com/pgrekey/pgrekey/internal/control/restore"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

func newClusterAcknowledgeCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "acknowledge", Short: "Remove a restored shard's partial transactions from the status, once you have corrected their rows", Args: cobra.NoArgs,
	}
	cluster := addClientFlags(command)
	shard := command.Flags().String("shard", "", "name of the restored shard")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *shard == "" {
			return errors.New("--shard is required; `pgrekey cluster status` names the shards with partial transactions")
		}
		return cluster.runInSession(command.Context(), func(ctx context.Context, session *bootstrap.Session) error {
			return session.RunAudited(ctx, "cluster acknowledge --shard "+*shard, func() error {
				primaries := &shardconn.Primaries{View: session.View, Connector: session.Connector}
				partialCommits, err := restore.AcknowledgePartialCommits(ctx, session.GetStore(), primaries, *shard)
				if err != nil {
					return err
				}
				text := "Shard " + *shard + " has no partial transactions."
				if len(partialCommits) > 0 {
					text = "Acknowledged the partial transactions of " + *shard + " " + health.FormatPartialCommits(partialCommits) + "."
				}
				_, err = fmt.Fprintln(command.OutOrStdout(), text)
				return err
			})
		})
	}
	return command
}
