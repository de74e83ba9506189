package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/cli/localcluster"
	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/control/backup"
	"github.com/pgrekey/pgrekey/internal/control/bootstrap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// addRecoveryFlags adds the flags of `cluster restore --from`, and returns its action.
func addRecoveryFlags(command *cobra.Command, cluster *clientFlags) func() error {
	recovery, flags, getJobCount := &backup.Recovery{}, command.Flags(), addJobsFlag(command)
	flags.StringVar((*string)(&recovery.Repository), "from", "", "recover the shards from this directory of 'cluster backup'")
	flags.StringVar(&recovery.RestoreCommand, "restore-command", "", "PostgreSQL's restore_command, with the shard's name in $PGREKEY_SHARD")
	pointName := flags.String("point", "", "name of the restore point (default: the newest)")
	hosts := flags.StringSlice("host", nil, "`names` of this machine's hosts, for a deployed cluster")
	command.MarkFlagsRequiredTogether("from", "restore-command")
	return func() (err error) {
		if recovery.JobCount, err = getJobCount(); err != nil {
			return err
		} else if _, err := cluster.loadClient(); err != nil {
			return err
		}
		isLocal := cluster.dataDirectory != ""
		if cluster.endpoints != "" || isLocal == (len(*hosts) > 0) {
			return errors.New("--from needs either --data-dir, or --config and --host")
		}
		if recovery.Cluster, err = config.LoadCluster(cmp.Or(cluster.configPath, filepath.Join(cluster.dataDirectory, config.ClusterFileName))); err != nil {
			return err
		} else if recovery.Installation, err = postgres.OpenInstallation(recovery.Cluster.Postgres.BinDirectory); err != nil {
			return err
		} else if recovery.Point, err = recovery.Repository.LoadPoint(*pointName); err != nil {
			return err
		}
		recovery.Progress = command.ErrOrStderr()
		if isLocal {
			return restoreLocalCluster(command, cluster.dataDirectory, recovery)
		}
		if err := recovery.RecoverHosts(command.Context(), *hosts); err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "This machine's shards are at restore point %s. Once every host has that point, "+
			"start the nodes and run `pgrekey cluster restore` without --from.\n", recovery.Point.Name)
		return err
	}
}

// restoreLocalCluster recovers all hosts, and starts the cluster, which restores its map.
func restoreLocalCluster(command *cobra.Command, dataDirectory string, recovery *backup.Recovery) (err error) {
	var hosts []string
	for _, host := range recovery.Cluster.Hosts {
		hosts = append(hosts, host.Name)
	}
	if err := recovery.RecoverHosts(command.Context(), hosts); err != nil {
		return err
	}
	options := &localcluster.Options{DataDirectory: dataDirectory, IsFlagSet: func(string) bool { return false }}
	options.Schema = &bootstrap.Script{} // An existing cluster needs none.
	if options.Executable, err = os.Executable(); err != nil {
		return err
	}
	if err := localcluster.StartCluster(command.Context(), options); err != nil {
		return err
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "The cluster runs at restore point %s.\n", recovery.Point.Name)
	return err
}
