package move

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/test/deployment"
	"github.com/pgrekey/pgrekey/test/deployment/worker"
)

const (
	// A worker also uses the next port, which precedes config.DefaultFirstPostgresPort.
	defaultWorkerPort = 7498
	defaultConfigPath = "pgrekey.yaml"
)

type deployedOptions struct {
	deployment         deployment.Options
	oldHosts, newHosts []string
	separatesLayouts   bool
	isAttached         bool
	sendsProbes        bool
}

func (o *options) addDeploymentFlags(command *cobra.Command, defaults preset) {
	flags, configPath := command.Flags(), ""
	if defaults.isDeployed {
		configPath = defaultConfigPath
	}
	flags.StringVar(&o.local.Cluster.ConfigPath, "config", configPath, "configuration file of a deployment; empty for a local cluster")
	flags.StringSliceVar(&o.deployment.LoadMachines, "load-machines", nil, "addresses of the machines that send the load; "+
		"they, the hosts and the controllers must run 'bench worker' (default: this process does all the work)")
	flags.IntVar(&o.deployment.WorkerPort, "worker-port", defaultWorkerPort, "port of every worker")
	flags.StringSliceVar(&o.deployment.RouterAddresses, "routers", []string{"127.0.0.1:6432"},
		"host:port of each router of a deployment, as every load machine reaches it")
	flags.StringSliceVar(&o.oldHosts, "old-hosts", nil, "hosts of the first layout")
	flags.StringSliceVar(&o.newHosts, "new-hosts", nil, "hosts of the later layouts")
	flags.BoolVar(&o.separatesLayouts, "separate-hosts", defaults.name == presetSeparate,
		"default to the first hosts of --config for the old replicas, one each, and to the other hosts for the new shards")
	flags.BoolVar(&o.isAttached, "attached", false, "have the workers of a deployment run the servers, and attach them without a superuser")
	flags.BoolVar(&o.sendsProbes, "probes", defaults.name == presetOutages,
		"measure the outages of a deployment, with 40 more writes per second for each shard and router")
}

func (o *options) chooseHosts() error {
	if o.separatesLayouts {
		cluster, err := config.LoadCluster(o.local.Cluster.ConfigPath)
		if err != nil {
			return fmt.Errorf("--separate-hosts needs --config: %w", err)
		}
		if err := o.separateHosts(cluster.Hosts); err != nil {
			return err
		}
	}
	o.local.Cluster.ExtraArguments = append(o.local.Cluster.ExtraArguments, formatHostsFlag(o.oldHosts)...)
	return nil
}

func (o *options) separateHosts(hosts []config.Host) error {
	var unusedNames []string
	for _, host := range hosts {
		if !slices.Contains(o.oldHosts, host.Name) && !slices.Contains(o.newHosts, host.Name) {
			unusedNames = append(unusedNames, host.Name)
		}
	}
	if replicaCount := o.local.Dataset.ShardCount * o.local.Cluster.ReplicaCount; len(o.oldHosts) == 0 {
		if len(unusedNames) < replicaCount {
			return fmt.Errorf("--config has %d hosts for %d old replicas; add hosts or pass --old-hosts", len(unusedNames), replicaCount)
		}
		o.oldHosts, unusedNames = unusedNames[:replicaCount], unusedNames[replicaCount:]
	}
	if len(o.newHosts) == 0 {
		o.newHosts = unusedNames
	}
	if len(o.newHosts) == 0 {
		return errors.New("--config has no host left for the new shards; add hosts or pass --new-hosts")
	}
	return nil
}

func (o *options) runDeployed(ctx context.Context) error {
	o.deployment.Cluster, o.deployment.Dataset = o.local.Cluster, o.local.Dataset
	return deployment.UseCluster(ctx, o.deployment, o.config.Progress, func(ctx context.Context, cluster *deployment.Cluster) error {
		if cluster.IsResumed {
			if err := o.undoAnyPass(ctx, cluster.Connection); err != nil {
				return err
			}
		}
		result, err := cluster.Run(ctx, o.config, o.sendsProbes)
		if err == nil && o.sendsProbes {
			err = result.WriteOutages(os.Stdout)
		}
		if o.local.HistoryPath != "" {
			err = errors.Join(err, cluster.SaveHistory(ctx, o.local.HistoryPath))
		}
		fmt.Printf("%d elections; the clocks agree within %s\n", len(result.Elections), result.ClockUncertainty)
		return errors.Join(err, o.reportResult(&result.Result, result))
	})
}

func newWorkerCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "worker", Short: "Seed shards, send load and report usage for a run with --load-machines", Args: cobra.NoArgs,
	}
	configPath := command.Flags().String("config", defaultConfigPath, "the cluster's configuration file")
	address := command.Flags().String("listen", fmt.Sprint(":", defaultWorkerPort),
		"address to listen on, for clients with the cluster's certificate; the next port is a TCP echo")
	command.RunE = func(command *cobra.Command, _ []string) error {
		node, err := config.LoadNode(*configPath, "")
		if err != nil {
			return err
		}
		listener, err := net.Listen("tcp", *address)
		if err != nil {
			return err
		}
		group, ctx := errgroup.WithContext(command.Context())
		group.Go(func() error { return worker.Serve(ctx, node, listener) })
		group.Go(func() error { return worker.ServeEcho(ctx, *address) })
		if err := group.Wait(); command.Context().Err() == nil {
			return err
		}
		return nil
	}
	return command
}
