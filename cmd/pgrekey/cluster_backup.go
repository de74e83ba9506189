package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/control/backup"
	"github.com/pgrekey/pgrekey/internal/control/bootstrap"
)

// addRestorePointFlags makes command call prepare, and then set a restore point and print its name.
func addRestorePointFlags(command *cobra.Command, prepare func(context.Context, *backup.Operator, *bootstrap.Session) error) {
	cluster, operator, flags := addClientFlags(command), &backup.Operator{}, command.Flags()
	flags.StringVar((*string)(&operator.Repository), "directory", "", "directory of the base backups and the restore points")
	flags.DurationVar(&operator.PointTimeout, "timeout", 5*time.Minute, "longest wait for the restore point to be set and archived")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if operator.PointTimeout <= 0 {
			return fmt.Errorf("--timeout is %s; use a positive duration", operator.PointTimeout)
		}
		return cluster.runInSession(command.Context(), func(ctx context.Context, session *bootstrap.Session) error {
			operator.Store, operator.View, operator.Connector = session.GetStore(), session.View, session.Connector
			operator.Progress = command.ErrOrStderr()
			return session.RunAudited(ctx, describeCommand(command), func() error {
				if err := prepare(ctx, operator, session); err != nil {
					return err
				}
				point, err := operator.SetRestorePoint(ctx)
				if err == nil {
					_, err = fmt.Fprintln(command.OutOrStdout(), point.Name)
				}
				return err
			})
		})
	}
}

// addJobsFlag adds --jobs, and returns a function that returns its value.
func addJobsFlag(command *cobra.Command) func() (int, error) {
	jobCount := command.Flags().Int("jobs", 4, "number of shards that are processed at a time")
	return func() (int, error) {
		if *jobCount < 1 {
			return 0, fmt.Errorf("--jobs is %d; use at least 1", *jobCount)
		}
		return *jobCount, nil
	}
}

func newClusterBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "backup", Short: "Take a base backup of every shard, then set a restore point and print its name", Args: cobra.NoArgs,
	}
	getJobCount := addJobsFlag(command)
	addRestorePointFlags(command, func(ctx context.Context, operator *backup.Operator, session *bootstrap.Session) error {
		jobCount, err := getJobCount()
		if err != nil {
			return err
		} else if operator.Repository == "" {
			return errors.New("pass the directory for the backup as --directory")
		}
		return operator.TakeBaseBackup(ctx, session.GetInstallation(), jobCount)
	})
	return command
}

func newClusterRestorePointCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "restore-point", Short: "Set one consistent restore point on all shards, and print its name", Args: cobra.NoArgs,
	}
	addRestorePointFlags(command, func(context.Context, *backup.Operator, *bootstrap.Session) error { return nil })
	return command
}
