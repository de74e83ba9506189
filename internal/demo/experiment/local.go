package experiment

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/demo/checker"
	"github.com/pgrekey/pgrekey/internal/demo/measure"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/internal/demo/workload"
)

const (
	localMachineName = "local"
	usageInterval    = 500 * time.Millisecond
	// usageDelayFactor limits the scans of a machine with many processes to about a tenth of a core.
	usageDelayFactor = 10
)

// LocalCluster is a Cluster whose processes and load run on this machine.
type LocalCluster struct {
	*Connection
	*Clients
	usage atomic.Pointer[measure.Usage]
}

// ConnectLocalCluster connects to the running testbed, until ctx ends.
func ConnectLocalCluster(ctx context.Context, testbed *tempcluster.Testbed) (*LocalCluster, error) {
	connection, err := OpenConnection(ctx, testbed)
	if err != nil {
		return nil, err
	}
	usage, err := measure.ReadClusterUsage(testbed.DataDirectory)
	if err != nil {
		return nil, err
	}
	c := &LocalCluster{Connection: connection, Clients: NewClients(testbed)}
	c.usage.Store(usage)
	go c.updateUsage(ctx)
	return c, nil
}

func (c *LocalCluster) updateUsage(ctx context.Context) {
	for delay := usageInterval; timeutil.Sleep(ctx, delay) == nil; {
		startTime := time.Now()
		if usage, err := measure.ReadClusterUsage(c.Testbed.DataDirectory); err == nil {
			c.usage.Store(usage)
		}
		delay = max(usageInterval, usageDelayFactor*time.Since(startTime))
	}
}

// ReadSample implements Cluster.
func (c *LocalCluster) ReadSample(context.Context) measure.Sample {
	return measure.Sample{Latencies: c.DrainLatencies(), Usages: map[string]*measure.Usage{localMachineName: c.usage.Load()}}
}

// CheckHistory implements Cluster.
func (c *LocalCluster) CheckHistory(ctx context.Context, dsns []string, limits Limits) (*checker.Report, error) {
	return c.Testbed.CheckWithOptions(ctx, dsns, limits.BuildOptions())
}

// LocalOptions describes the temporary cluster of RunLocally.
type LocalOptions struct {
	// Cluster needs no ShardCount.
	Cluster tempcluster.ClusterOptions
	Dataset workload.DatasetOptions
	// SeedsAccounts allows loads with transfers. Cluster must then have workload.AccountSchema.
	SeedsAccounts bool
	// HistoryPath, unless empty, receives the history.
	HistoryPath string
	// KeepsCluster leaves the cluster running.
	KeepsCluster bool
}

// RunLocally is Run on a new cluster, which it removes also if ctx is cancelled.
func RunLocally(ctx context.Context, options LocalOptions, config Config) (result *Result, err error) {
	testbed, err := tempcluster.CreateTestbedWithDataset(options.Cluster, options.Dataset)
	if err != nil {
		return &Result{}, err
	}
	result, err = runOnTestbed(ctx, testbed, options, config)
	if ctx.Err() == nil && (err != nil || result.GetViolationError() != nil) {
		fmt.Fprint(config.Progress, testbed.FormatLogTails())
	}
	if options.HistoryPath != "" {
		err = errors.Join(err, testbed.History.Save(options.HistoryPath))
	}
	if options.KeepsCluster {
		ReportProgress(config.Progress, "keeping the cluster; stop it with `pgrekey cluster down --data-dir %s`", testbed.DataDirectory)
		return result, err
	}
	ReportProgress(config.Progress, "removing the cluster")
	return result, errors.Join(err, testbed.Destroy())
}

func runOnTestbed(ctx context.Context, testbed *tempcluster.Testbed, options LocalOptions, config Config) (*Result, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ReportProgress(config.Progress, "starting %d shards, keyed by %s", options.Dataset.ShardCount, workload.OldKey)
	if err := testbed.Start(ctx); err != nil {
		return &Result{}, err
	}
	cluster, err := ConnectLocalCluster(ctx, testbed)
	if err != nil {
		return &Result{}, err
	}
	size := humanize.SI(float64(options.Dataset.ByteCount), "B")
	ReportProgress(config.Progress, "seeding %d invoices (%s)", testbed.Dataset.CountRows(), size)
	initialRows, err := cluster.seedShards(ctx, options.SeedsAccounts)
	if err != nil {
		return &Result{}, err
	}
	result, err := Run(ctx, cluster, config)
	if err != nil || config.Passes[len(config.Passes)-1].Undo != nil {
		return result, err
	}
	finalRows, err := cluster.readOwnerDistribution(ctx)
	if err != nil {
		return result, err
	}
	// The plan has seen the writes before the move, so they would flatter its layout.
	move := result.Moves[len(result.Moves)-1]
	move.BalanceBefore = initialRows.ComputeBalance(testbed.History, 0)
	move.BalanceAfter = finalRows.ComputeBalance(testbed.History, move.clockTime)
	return result, nil
}

func (c *LocalCluster) seedShards(ctx context.Context, seedsAccounts bool) (Distribution, error) {
	if seedsAccounts {
		status, err := c.Testbed.GetClusterStatus(ctx)
		if err == nil {
			err = workload.SeedAccounts(ctx, status.Routers[0].DSN)
		}
		if err != nil {
			return nil, err
		}
	}
	if err := c.Testbed.SeedDataset(ctx); err != nil {
		return nil, err
	}
	if err := c.FinishSeeding(ctx); err != nil {
		return nil, err
	}
	syscall.Sync() // The kernel would write the standbys' copies of the seed in one burst, 30 s later.
	return c.readOwnerDistribution(ctx)
}

func (c *LocalCluster) readOwnerDistribution(ctx context.Context) (Distribution, error) {
	dsns, err := c.Testbed.ListOwnerDSNs(ctx)
	if err != nil {
		return nil, err
	}
	return ReadDistribution(ctx, dsns)
}
