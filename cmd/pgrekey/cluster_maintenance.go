package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/pgrekey/pgrekey/internal/cli/localcluster"
	"github.com/pgrekey/pgrekey/internal/cluster/rpc"
	"github.com/pgrekey/pgrekey/internal/control/bootstrap"
	"github.com/pgrekey/pgrekey/internal/control/maintenance"
)

// addMaintenanceFlags adds the flags of a command that can switch primaries, and makes run its action.
func addMaintenanceFlags(command *cobra.Command, run func(context.Context, *maintenance.Operator, *clientFlags) error) *clientFlags {
	cluster, operator, flags := addClientFlags(command), &maintenance.Operator{}, command.Flags()
	flags.BoolVar(&operator.IsForced, "force", false, "roll back the transactions that block a switchover three times")
	flags.BoolVar(&operator.AllowsRecopy, "allow-recopy", false,
		"during a move, switch even if the new primary lacks the slot, so that the shard is copied again")
	addIgnoredSlotsFlag(command, &operator.IgnoredSlots)
	flags.DurationVar(&operator.ReadyTimeout, "timeout", 2*time.Minute, "longest wait for the replicas and slots of a shard to be ready")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if operator.ReadyTimeout <= 0 {
			return fmt.Errorf("--timeout is %s; use a positive duration", operator.ReadyTimeout)
		}
		return cluster.runInSession(command.Context(), func(ctx context.Context, session *bootstrap.Session) error {
			operator.Store, operator.View, operator.Connector = session.GetStore(), session.View, session.Connector
			operator.Dialer, operator.Progress = rpc.NewDialer(session.GetCredentials()), command.OutOrStdout()
			defer operator.Dialer.Close()
			return session.RunAudited(ctx, describeCommand(command), func() error { return run(ctx, operator, cluster) })
		})
	}
	return cluster
}

// describeCommand returns the command line for the audit log, without the flags that name the cluster.
func describeCommand(command *cobra.Command) string {
	description := "cluster " + command.Name()
	command.LocalNonPersistentFlags().VisitAll(func(flag *pflag.Flag) {
		if flag.Changed {
			description += fmt.Sprintf(" --%s=%s", flag.Name, flag.Value)
		}
	})
	return description
}

func newClusterSwitchoverCommand() *cobra.Command {
	command := &cobra.Command{Use: "switchover", Short: "Move primaries to other replicas without a client error", Args: cobra.NoArgs}
	flags := command.Flags()
	shard := flags.String("shard", "", "move the primary of this shard")
	targetHost := flags.String("to", "", "host of the new primary, for --shard (default: the one with the fewest primaries)")
	host := flags.String("host", "", "move every primary away from this host")
	isSpread := flags.Bool("spread", false, "spread the primaries evenly over the hosts")
	command.MarkFlagsOneRequired("shard", "host", "spread")
	command.MarkFlagsMutuallyExclusive("shard", "host", "spread")
	cluster := addMaintenanceFlags(command, func(ctx context.Context, operator *maintenance.Operator, _ *clientFlags) error {
		switch {
		case flags.Changed("shard"):
			return operator.SwitchShard(ctx, *shard, *targetHost)
		case flags.Changed("to"):
			return errors.New("--to needs --shard")
		case *isSpread:
			return operator.SpreadPrimaries(ctx)
		}
		return operator.SwitchHost(ctx, *host)
	})
	completeFlags(command, cluster.completeShards, "shard")
	completeFlags(command, cluster.completeHosts, "host", "to")
	return command
}

func newClusterRestartCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "restart", Short: "Restart PostgreSQL one replica at a time, and a local cluster's routers", Args: cobra.NoArgs,
		Long: "Restarts each shard's standbys, and then its primary by two switchovers, without a client error. Without --host,\n" +
			"it first restarts the controllers, agents and routers of a local cluster, which ends the routers' sessions.\n" +
			"Those of a deployment belong to its service manager.",
	}
	host := command.Flags().String("host", "", "restart only the instances of this host")
	cluster := addMaintenanceFlags(command, func(ctx context.Context, operator *maintenance.Operator, cluster *clientFlags) error {
		if command.Flags().Changed("host") && *host == "" {
			return errors.New("--host is empty; name a host, or omit the flag to restart all")
		}
		if cluster.dataDirectory != "" && *host == "" {
			if err := localcluster.RestartProcesses(ctx, cluster.dataDirectory, operator.Progress); err != nil {
				return err
			}
		}
		return operator.RestartInstances(ctx, *host)
	})
	completeFlags(command, cluster.completeHosts, "host")
	return command
}

func newClusterReplaceHostCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "replace-host", Short: "Rebuild the replicas of a host elsewhere, and remove it from the cluster", Args: cobra.NoArgs,
	}
	host := command.Flags().String("host", "", "host to remove, which may be down")
	successorHost := command.Flags().String("to", "",
		"host that gets all its replicas (default: the least loaded ones in suitable failure domains)")
	_ = command.MarkFlagRequired("host") // The flag exists.
	cluster := addMaintenanceFlags(command, func(ctx context.Context, operator *maintenance.Operator, _ *clientFlags) error {
		return operator.ReplaceHost(ctx, *host, *successorHost)
	})
	completeFlags(command, cluster.completeHosts, "host", "to")
	return command
}
