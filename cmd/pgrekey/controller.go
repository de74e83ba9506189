package main

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/base/monitoring"
	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/cluster/etcdstore"
	"github.com/pgrekey/pgrekey/internal/control/controller"
)

func newControllerCommand() *cobra.Command {
	var canForceNewCluster bool
	command := newRoleCommand("controller", "Run a controller: the shard map, failover and the workflow of a move",
		func(ctx context.Context, node *config.Node, logger *slog.Logger, endpoint *monitoring.Endpoint) error {
			node.CanForceNewCluster = canForceNewCluster
			return controller.Run(ctx, node, logger, endpoint)
		})
	command.Flags().BoolVar(&canForceNewCluster, "force-new-cluster", false,
		"continue from this controller's data once all the others are running without any")
	command.AddCommand(newTrustDiskCommand(command))
	return command
}

func newTrustDiskCommand(parent *cobra.Command) *cobra.Command {
	command := &cobra.Command{
		Use: "trust-disk", Short: "Let this machine's controller, which waits for an absent one, " +
			"vote with a disk that was not restored from a copy", Args: cobra.NoArgs,
	}
	loadNode, nameFlag := addConfigFlag(command), parent.Flags().Lookup("name")
	command.Flags().AddFlag(nameFlag)
	command.RunE = func(command *cobra.Command, _ []string) error {
		node, err := loadNode(nameFlag.Value.String())
		if err != nil {
			return err
		}
		if err := etcdstore.TrustDisk(node); err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "If %s is running and waits for another controller, it now starts from its disk.\n",
			node.Name)
		return err
	}
	return command
}
