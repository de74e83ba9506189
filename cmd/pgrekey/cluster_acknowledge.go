package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/cluster/health"
	"github.com/pgrekey/pgrekey/internal/control/bootstrap"
	"github.com/pgrekey/pgrekey/internal/control/restore"
	"github.com/pgrekey/pgrekey/internal/model/failover"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

func newClusterAcknowledgeCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "acknowledge", Short: "Remove a shard's partial transactions and its archive gap from the status, or confirm a repeated migration",
		Args: cobra.NoArgs,
	}
	cluster := addClientFlags(command)
	shard := command.Flags().String("shard", "", "name of the shard")
	acceptsOldDisks := command.Flags().Bool("old-disks", false,
		"elect a primary although all replicas have old disks, which loses the later commits")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *shard == "" {
			return errors.New("--shard is required; `pgrekey cluster status` names the shards with partial transactions")
		}
		return cluster.runInSession(command.Context(), func(ctx context.Context, session *bootstrap.Session) error {
			if *acceptsOldDisks {
				return session.RunAudited(ctx, "cluster acknowledge --old-disks --shard "+*shard, func() error {
					return acceptOldDisks(ctx, session, *shard, command.OutOrStdout())
				})
			}
			return session.RunAudited(ctx, "cluster acknowledge --shard "+*shard, func() error {
				primaries := &shardconn.Primaries{View: session.View, Connector: session.Connector}
				if isRecorded, err := restore.RecordRepeatedMigration(ctx, primaries, *shard); err != nil {
					return err
				} else if isRecorded {
					_, err = fmt.Fprintln(command.OutOrStdout(), "Recorded the repeated migrations of "+*shard+". Its repair continues.")
					return err
				}
				partialCommits, err := restore.AcknowledgeLosses(ctx, session.GetStore(), primaries, *shard)
				if err != nil {
					return err
				}
				text := "The status of " + *shard + " has no partial transaction and no archive gap now."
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

func acceptOldDisks(ctx context.Context, session *bootstrap.Session, shard string, output io.Writer) error {
	if _, err := session.View.GetState().FindGroup(shard); err != nil {
		return fmt.Errorf("%w; `pgrekey cluster status` lists the shards", err)
	}
	watermark, err := session.GetStore().LoadWatermark(ctx, shard)
	if err != nil {
		return err
	}
	if _, err := session.GetStore().UpdateGroup(ctx, shard, failover.AcceptOldDisks(watermark)); err != nil {
		return err
	}
	_, err = fmt.Fprintln(output, "Accepted the old disks of "+shard+". It serves after its election and its repair.")
	return err
}
