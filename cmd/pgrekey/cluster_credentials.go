package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/base/fileutil"
	"github.com/pgrekey/pgrekey/internal/cluster/config"
)

func newClusterCredentialsCommand() *cobra.Command {
	command := &cobra.Command{Use: "credentials", Short: "Generate the certificates and passwords of a deployed cluster", Args: cobra.NoArgs}
	path := command.Flags().String("output", "credentials.yaml", "file to create")
	clusterPath := command.Flags().String("for-router", "", "derive credentials that can only run a router from the cluster's `file`")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if fileutil.IsPresent(*path) {
			return fmt.Errorf("%s already exists, and a cluster that uses it would be locked out; delete it or pass another --output", *path)
		}
		credentials, holders, err := createCredentials(*clusterPath)
		if err != nil {
			return err
		}
		if err := config.SaveCredentials(*path, credentials); err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Wrote %s. Copy it to the machines of the %s, and keep it secret.\n", *path, holders)
		return err
	}
	return command
}

// createCredentials returns a router's credentials if clusterPath is set, and otherwise a new cluster's. holders names who needs them.
func createCredentials(clusterPath string) (credentials *auth.Credentials, holders string, err error) {
	if clusterPath == "" {
		credentials, err = auth.GenerateCredentials()
		return credentials, "controllers, agents and operators", err
	}
	if credentials, err = config.LoadCredentials(clusterPath); err == nil {
		credentials, err = credentials.IssueRouterCredentials()
	}
	return credentials, "routers", err
}
