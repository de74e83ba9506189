package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/bootstrap"
)

func newClusterDetachCommand() *cobra.Command {
	command := &cobra.Command{Use: "detach", Short: "Remove pgrekey's objects from every attached shard and forget it; its data stays", Args: cobra.NoArgs}
	cluster := addClientFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return cluster.runInSession(command.Context(), func(ctx context.Context, session *bootstrap.Session) error {
			return session.RunAudited(ctx, "cluster detach", func() error {
				shards, err := session.Detach(ctx)
				if err == nil {
					_, err = fmt.Fprintf(command.OutOrStdout(), "Detached %d shards: %s\n", len(shards), strings.Join(shards, " "))
				}
				return err
			})
		})
	}
	return command
}
