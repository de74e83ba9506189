package main

import (
	"context"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/config"
	"github.com/pgrekey/pgrekey/internal/controller"
	"github.com/pgrekey/pgrekey/internal/monitoring"
)

func newControllerCommand() *cobra.Command {
	var canForceNewCluster bool
	command := newRoleCommand("controller", "Run a controller: the shard map, failover and the workflow of a move",
		func(ctx context.Context, node *config.Node, logger *slog.Logger, endpoint *monitoring.Endpoint) error {
			node.CanForceNewCluster = canForceNewCluster
			return controller.Run(ctx, node, logger, endpoint)
		})
	command.Flags().BoolVar(&canForceNewCluster, "force-new-cluster", false, "continue from this controller's data once all the others are running without any")
	return command
}
