package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/control/bootstrap"
)

func newClusterInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "init", Short: "Create the shards of a deployed cluster whose controllers and agents are running", Args: cobra.NoArgs,
	}
	loadNode, buildRequest := addConfigFlag(command), addBootstrapFlags(command)
	timeout := command.Flags().Duration("timeout", 5*time.Minute, "time after which the command fails")
	command.RunE = func(command *cobra.Command, _ []string) error {
		node, err := loadNode("")
		if err != nil {
			return err
		}
		request, err := buildRequest()
		if err != nil {
			return err
		}
		if err := request.Validate(); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeoutCause(command.Context(), *timeout,
			fmt.Errorf("--timeout %s has expired; see `pgrekey cluster status`, then run the command again", *timeout))
		defer cancel()
		session, err := bootstrap.OpenSession(ctx, node)
		if err != nil {
			return err
		}
		if err := session.RunAudited(ctx, "cluster init", func() error { return session.InitializeCluster(ctx, request) }); err != nil {
			return err
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), "The cluster is initialized.")
		return err
	}
	return command
}
