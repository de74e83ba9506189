package main

import (
	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/cli/localcluster"
)

func newClusterDownCommand() *cobra.Command {
	command := &cobra.Command{Use: "down", Short: "Stop a local cluster and keep its data", Args: cobra.NoArgs}
	getDataDirectory := addDataDirectoryFlag(command)
	command.RunE = func(*cobra.Command, []string) error {
		path, err := getDataDirectory()
		if err != nil {
			return err
		}
		return localcluster.StopCluster(path)
	}
	return command
}
