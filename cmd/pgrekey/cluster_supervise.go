package main

import (
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/cli/localcluster"
)

// newClusterSuperviseCommand returns the command that `cluster up` starts in the background.
func newClusterSuperviseCommand() *cobra.Command {
	command := &cobra.Command{Use: "supervise", Short: "Run and restart the processes of a local cluster", Args: cobra.NoArgs, Hidden: true}
	getDataDirectory := addDataDirectoryFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		path, err := getDataDirectory()
		if err != nil {
			return err
		}
		executable, err := os.Executable()
		if err != nil {
			return err
		}
		return localcluster.SuperviseProcesses(command.Context(), path, executable, slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil)))
	}
	return command
}
