package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/control/bootstrap"
	"github.com/pgrekey/pgrekey/internal/demo/example"
)

func newClusterCommand() *cobra.Command {
	command := newCommandGroup("cluster", "Create, inspect, maintain and stop a cluster")
	command.AddCommand(
		newClusterUpCommand(), newClusterStatusCommand(), newClusterDownCommand(), newClusterSuperviseCommand(),
		newClusterCredentialsCommand(), newClusterInitCommand(), newClusterAttachCommand(), newClusterDetachCommand(),
		newClusterSwitchoverCommand(), newClusterRestartCommand(), newClusterReplaceHostCommand(), newClusterRestoreCommand(),
		newClusterAcknowledgeCommand(), newClusterBackupCommand(), newClusterRestorePointCommand(),
	)
	return command
}

// addDataDirectoryFlag adds --data-dir, and returns a function that returns its value, which is required.
func addDataDirectoryFlag(command *cobra.Command) func() (string, error) {
	flagValue := command.Flags().String("data-dir", "", "directory of the local cluster (PGREKEY_DATA_DIR)")
	return func() (string, error) {
		if path := cmp.Or(*flagValue, os.Getenv("PGREKEY_DATA_DIR")); path != "" {
			return path, nil
		}
		return "", errors.New("pass the directory of the local cluster as --data-dir")
	}
}

// addBootstrapFlags adds the flags that describe the first layout, and returns a function that reads them.
func addBootstrapFlags(command *cobra.Command) func() (*bootstrap.Request, error) {
	request, flags := &bootstrap.Request{}, command.Flags()
	flags.IntVar(&request.ShardCount, "shards", 0, "number of shards")
	flags.IntVar(&request.ReplicaCount, "replicas", 3, "number of PostgreSQL instances of each shard")
	flags.StringArrayVar(&request.ReferenceTables, "reference-table", nil, "table that every shard has a copy of (repeatable)")
	key := flags.String("key", "", "comma-separated columns of the shard key")
	readTableKeys := addTableKeyFlag(command)
	addHostsFlag(command, &request.Hosts)
	addAssumptionFlags(command, &request.Assumed)
	schemaPath := flags.String("schema", "", "SQL file that creates the tables (default: the example schema)")
	return func() (_ *bootstrap.Request, err error) {
		if flags.Changed("key") {
			if request.KeyColumns, err = parseKeyFlag(*key); err != nil {
				return nil, err
			}
		}
		if request.TableKeys, err = readTableKeys(); err != nil {
			return nil, err
		}
		content := []byte(example.Schema)
		if flags.Changed("schema") {
			if content, err = os.ReadFile(*schemaPath); err != nil {
				return nil, fmt.Errorf("--schema: %w", err)
			}
		} else if len(request.ReferenceTables) == 0 {
			request.ReferenceTables = example.ReferenceTables
		}
		if request.Schema, err = bootstrap.ParseScript(content); err != nil {
			return nil, fmt.Errorf("--schema %s: %w", *schemaPath, err)
		}
		return request, nil
	}
}
