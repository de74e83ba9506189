package main

import (
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/cli/localcluster"
)

func newClusterUpCommand() *cobra.Command {
	command := &cobra.Command{Use: "up", Short: "Create or restart a local cluster, and wait until it is ready", Args: cobra.NoArgs}
	getDataDirectory, buildRequest := addDataDirectoryFlag(command), addBootstrapFlags(command)
	flags := command.Flags()
	options := &localcluster.Options{IsFlagSet: flags.Changed}
	flags.IntVar(&options.RouterCount, "routers", 2, "number of routers")
	flags.IntVar(&options.HostCount, "host-count", 0,
		"number of hosts, which are named host0, host1, ... (default: 3, or one for each replica)")
	flags.IntVar(&options.FirstRouterPort, "port", 0, "port of the first router; the others follow it (default: free ports)")
	settings := flags.StringArray("postgres-setting", nil, "name=value for postgresql.conf of every instance (repeatable)")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if options.DataDirectory, err = getDataDirectory(); err != nil {
			return err
		}
		request, err := buildRequest()
		if err != nil {
			return err
		}
		options.Request = *request
		if options.PostgresSettings, err = parseSettings(*settings); err != nil {
			return err
		}
		if options.Executable, err = os.Executable(); err != nil {
			return err
		}
		if err := localcluster.StartCluster(command.Context(), options); err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(),
			"The cluster is ready. For its connection strings, run:\n  pgrekey cluster status --data-dir %s --json\n", options.DataDirectory)
		return err
	}
	return command
}

func parseSettings(assignments []string) (map[string]string, error) {
	settings := map[string]string{}
	for _, assignment := range assignments {
		name, value, hasValue := strings.Cut(assignment, "=")
		if !hasValue {
			return nil, fmt.Errorf("--postgres-setting %q has no value; write name=value", assignment)
		}
		settings[strings.TrimSpace(name)] = strings.TrimSpace(value)
	}
	return settings, nil
}
