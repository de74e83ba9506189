package main

import (
	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/controller"
)

func newControllerCommand() *cobra.Command {
	return newRoleCommand("controller", "Run a controller: the shard map, failover and the workflow of a move", controller.Run)
}
