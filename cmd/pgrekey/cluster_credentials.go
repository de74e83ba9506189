package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/config"
	"github.com/pgrekey/pgrekey/internal/fileutil"
)

func newClusterCredentialsCommand() *cobra.Command {
	command := &cobra.Command{Use: "credentials", Short: "Generate the certificates and passwords of a deployed cluster", Args: cobra.NoArgs}
	path := command.Flags().String("output", "credentials.yaml", "file to create")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if fileutil.IsPresent(*path) {
			return fmt.Errorf("%s already exists, and a cluster that uses it would be locked out; delete it or pass another --output", *path)
		}
		credentials, err := config.GenerateCredentials()
		if err != nil {
			return err
		}
		if err := credentials.Save(*path); err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Wrote %s. Copy it to every machine of the cluster, and keep it secret.\n", *path)
		return err
	}
	return command
}
