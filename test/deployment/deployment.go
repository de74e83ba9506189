// Package deployment runs an experiment on a cluster that is deployed on several machines.
// It injects no fault: the operator does, by any means.
package deployment

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"

	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/demo/checker"
	"github.com/pgrekey/pgrekey/internal/demo/experiment"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/internal/demo/workload"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/test/deployment/worker"
	"github.com/pgrekey/pgrekey/test/faults"
)

// Options describes a deployment.
type Options struct {
	// Cluster.ConfigPath names a cluster whose roles are running. If it is empty, a temporary local cluster is used.
	Cluster tempcluster.ClusterOptions
	Dataset workload.DatasetOptions
	// LoadMachines has the addresses of the machines that send the load and check the history. They, the hosts
	// and the controllers each run a worker on WorkerPort. If it is empty, this process does all of their work.
	LoadMachines []string
	WorkerPort   int
	// RouterAddresses, unless empty, replaces that of experiment.Connection.
	RouterAddresses []string
	// Attached is nil for managed shards. Otherwise Cluster.ConfigPath must be set.
	Attached *AttachedServers
}

// Cluster is the experiment.Cluster of a deployment.
type Cluster struct {
	*experiment.Connection
	*monitor
	// IsResumed is true if an earlier run has seeded the cluster.
	IsResumed bool
	machines  *machines
}

// UseCluster calls use with the seeded cluster. It initializes and seeds the cluster, unless the load machine has its history.
func UseCluster(ctx context.Context, options Options, progress io.Writer, use func(context.Context, *Cluster) error) (err error) {
	options.Dataset.IsAttached = options.Attached != nil
	testbed, err := createTestbed(options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, testbed.Destroy()) }()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if options.Cluster.ConfigPath == "" {
		if err := testbed.Start(ctx); err != nil {
			return err
		}
	}
	c, err := connectCluster(ctx, testbed, options)
	if err != nil {
		return err
	}
	if options.Attached != nil {
		options.Attached.cluster, options.Attached.replicaCount = c, options.Cluster.ReplicaCount
	}
	if err := c.prepareRows(ctx, options, progress); err != nil {
		return err
	}
	return use(ctx, c)
}

func createTestbed(options Options) (*tempcluster.Testbed, error) {
	options.Cluster.ExtraSchema += faults.ProbeSchema
	if options.Attached != nil {
		node, err := config.LoadNode(options.Cluster.ConfigPath, "")
		if err != nil {
			return nil, err
		}
		options.Cluster.ShardLogin = url.UserPassword(node.Credentials.AdministratorUser, node.Credentials.AdministratorPassword)
	}
	return tempcluster.CreateTestbedWithDataset(options.Cluster, options.Dataset)
}

func connectCluster(ctx context.Context, testbed *tempcluster.Testbed, options Options) (*Cluster, error) {
	connection, err := experiment.OpenConnection(ctx, testbed)
	if err != nil {
		return nil, err
	}
	isDeployed := options.Cluster.ConfigPath != ""
	if isDeployed && len(options.RouterAddresses) > 0 {
		connection.RouterAddresses = options.RouterAddresses
	}
	workers, err := connectMachines(ctx, connection.Node, options.LoadMachines, options.WorkerPort)
	if err != nil {
		return nil, err
	}
	return &Cluster{
		Connection: connection, monitor: startMonitor(ctx, workers, len(options.LoadMachines) > 0), machines: workers,
		IsResumed: isDeployed && connection.View.GetState().Map != nil,
	}, nil
}

func (c *Cluster) prepareRows(ctx context.Context, options Options, progress io.Writer) error {
	if c.IsResumed {
		if err := c.machines.resumeWorkers(ctx, options.Dataset); err != nil {
			return fmt.Errorf("cannot continue on the initialized cluster: %w; deploy it again with empty data directories", err)
		}
		experiment.ReportProgress(progress, "continuing on the seeded cluster")
		return nil
	}
	if err := c.machines.resetWorkers(ctx, options.Dataset, nil); err != nil {
		return err
	}
	experiment.ReportProgress(progress, "initializing %d shards", options.Dataset.ShardCount)
	if err := c.createShards(ctx, options); err != nil {
		return err
	}
	experiment.ReportProgress(progress, "seeding %d invoices", c.Testbed.Dataset.CountRows())
	return c.seedShards(ctx)
}

func (c *Cluster) createShards(ctx context.Context, options Options) error {
	switch {
	case options.Attached != nil:
		return options.Attached.attachSources(ctx, options.Dataset.ShardCount)
	case options.Cluster.ConfigPath != "":
		return c.Testbed.Start(ctx)
	default:
		return nil // `cluster up` has created them.
	}
}

func (c *Cluster) seedShards(ctx context.Context) error {
	state, err := c.View.WaitUntil(ctx, func(state *shardmap.State) bool { return state.Map != nil })
	if err != nil {
		return err
	}
	dsns, err := c.Testbed.ListPrimaryDSNs(ctx, tempcluster.LayoutCurrent)
	if err != nil {
		return err
	}
	var hostNames []string
	for _, shard := range state.Map.Current.Shards {
		group := state.Groups[shard]
		hostNames = append(hostNames, c.ListHostNames(group)[group.PrimaryIndex])
	}
	if err := c.machines.seedShards(ctx, dsns, hostNames); err != nil {
		return err
	}
	return c.FinishSeeding(ctx)
}

// SetLoad implements experiment.Cluster. Every load machine sends a part of the load of each router.
func (c *Cluster) SetLoad(ctx context.Context, loads []experiment.Load) error {
	var parts []experiment.Load
	for _, load := range loads {
		partCount := len(c.machines.loadAddresses)
		if load.IsDirect {
			partCount = 1 // A primary has no connections for more.
		}
		for range partCount {
			parts = append(parts, load.ScaleRates(1/float64(partCount)))
		}
	}
	return c.machines.setLoad(ctx, parts)
}

// CheckHistory implements experiment.Cluster.
func (c *Cluster) CheckHistory(ctx context.Context, dsns []string, limits experiment.Limits) (*checker.Report, error) {
	return c.machines.checkHistory(ctx, worker.CheckRequest{Storage: checker.PartitionedShards{Shards: dsns}, Limits: limits})
}

// SaveHistory writes the history of all load machines to path.
func (c *Cluster) SaveHistory(ctx context.Context, path string) error {
	operations, _, err := worker.CollectHistory(ctx, c.machines.client, c.machines.clockOffsets, checker.Partition{})
	if err != nil {
		return err
	}
	return operations.Save(path)
}

// Run is experiment.Run. If sendsProbes is set, a faults.Prober on this machine
// measures outages, with 40 more writes/s for each shard and router.
func (c *Cluster) Run(ctx context.Context, config experiment.Config, sendsProbes bool) (*Result, error) {
	stopProber := func() []faults.Probe { return nil }
	if sendsProbes {
		routerDSNs := map[string]string{}
		for index, dsn := range c.ListRouterDSNs() {
			routerDSNs[c.RouterAddresses[index]] = dsn
		}
		stopProber = faults.StartProber(ctx, c.View, c.Testbed.Dataset, routerDSNs).Stop
	}
	measured, err := experiment.Run(ctx, c, config)
	if err != nil {
		return &Result{Result: *measured}, err
	}
	probes := stopProber()
	result := MeasureProbes(probes, measured.Timeline)
	result.Moves = measured.Moves
	for _, offset := range c.machines.clockOffsets {
		result.ClockUncertainty = max(result.ClockUncertainty, offset.Max-offset.Min)
	}
	dsns, err := c.Testbed.ListOwnerDSNs(ctx)
	if err != nil || !sendsProbes {
		return result, err
	}
	return result, faults.CheckProbes(ctx, probes, dsns)
}
