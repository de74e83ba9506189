package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/control/bootstrap"
)

func newClusterDetachCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "detach", Short: "Remove pgrekey's objects from the attached shards and forget them; their data stays", Args: cobra.NoArgs,
	}
	cluster := addClientFlags(command)
	includesAll := command.Flags().Bool("all", false,
		"also detach current shards that a move has filled; no router serves them afterwards, and they cannot be attached again")
	isConfirmed := command.Flags().Bool("yes", false, "do not ask for confirmation before detaching shards that the routers serve")
	command.RunE = func(command *cobra.Command, _ []string) error {
		confirmOutage := func(shards []string) error {
			if *isConfirmed {
				return nil
			}
			return askConfirmation(command.Context(), command.InOrStdin(), command.ErrOrStderr(),
				fmt.Sprintf("The routers serve %d of these shards, and will fail every query. Detach them?", len(shards)))
		}
		return cluster.runInSession(command.Context(), func(ctx context.Context, session *bootstrap.Session) error {
			commandLine := "cluster detach"
			if *includesAll {
				commandLine += " --all"
			}
			return session.RunAudited(ctx, commandLine, func() error {
				shards, err := session.DetachServers(ctx, *includesAll, confirmOutage, func(text string) { command.PrintErrln("Warning:", text) })
				if err == nil {
					_, err = fmt.Fprintf(command.OutOrStdout(), "Detached %d shards: %s\n", len(shards), strings.Join(shards, " "))
				}
				return err
			})
		})
	}
	return command
}
