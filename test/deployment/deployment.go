// Package deployment runs a script of reshard commands under load on a cluster that is deployed
// on several machines, measures it, and checks its promises. It injects no fault: the operator does, by any means.
// All times come from history.GetTime, so a step of the wall clock affects no result.
package deployment

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"strings"
	"time"

	"github.com/pgrekey/pgrekey/internal/clusterstatus"
	"github.com/pgrekey/pgrekey/internal/config"
	"github.com/pgrekey/pgrekey/internal/etcdstore"
	"github.com/pgrekey/pgrekey/internal/postgres"
	"github.com/pgrekey/pgrekey/internal/shardmap"
	"github.com/pgrekey/pgrekey/test/checker"
	"github.com/pgrekey/pgrekey/test/deployment/worker"
	"github.com/pgrekey/pgrekey/test/experiment"
	"github.com/pgrekey/pgrekey/test/faults"
	"github.com/pgrekey/pgrekey/test/harness"
	"github.com/pgrekey/pgrekey/test/history"
	"github.com/pgrekey/pgrekey/test/workload"
)

// Config describes one run.
type Config struct {
	// Cluster.ConfigPath names a cluster whose roles are running and that is not initialized.
	// If it is empty, the run uses a temporary local cluster and its routers.
	Cluster harness.ClusterOptions
	// LoadMachines has the addresses of the machines that send the load and check the history. They, the hosts
	// and the controllers each run a worker on WorkerPort. If it is empty, this process does all of their work.
	LoadMachines []string
	WorkerPort   int
	// RouterAddresses has the host:port of each router, as every load machine reaches it.
	RouterAddresses  []string
	TargetShardCount int
	// Dataset needs no ShardCount.
	Dataset workload.DatasetOptions
	// WriteRate and ReadRate are totals. The script runs at each of their multiples in LoadFactors.
	WriteRate, ReadRate float64
	LoadFactors         []float64
	// PartialKeyShare is as in worker.Load.
	PartialKeyShare float64
	// BaselineDuration is the time of each measurement before the script: without a router, and then without a move.
	BaselineDuration time.Duration
	// Script is the input of experiment.ParseScript. It is repeated until MinDuration has passed.
	Script      string
	MinDuration time.Duration
	// ExpectsFaults accepts client errors and slow writes.
	ExpectsFaults bool
	// SendsProbes measures outages with a faults.Prober on this machine, which adds 40 writes/s for each shard and router.
	SendsProbes bool
	// StepTimeout bounds each step, and the final check.
	StepTimeout time.Duration
	// HistoryPath, unless empty, receives the history.
	HistoryPath string
	// Progress receives one line for each step, phase and election, and the current figures.
	Progress io.Writer
}

// runner holds the state of Run.
type runner struct {
	Config
	testbed       *harness.Testbed
	machines      *machines
	sampler       *sampler
	view          *shardmap.View
	getTimeline   func() Timeline
	connector     *postgres.Connector
	firstLayoutID int
	// routerDSNs is indexed by address.
	routerDSNs map[string]string
}

// Run initializes and seeds the cluster, runs the script without repeating or repairing anything, and checks the result.
// A violation of the history is not an error: see Result.Report. After an error, the result may have the moves so far.
func Run(ctx context.Context, runConfig Config) (result *Result, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	steps, err := experiment.ParseScript(runConfig.Script, runConfig.TargetShardCount)
	if err != nil {
		return nil, err
	}
	r := &runner{Config: runConfig, routerDSNs: map[string]string{}}
	r.Cluster.ExtraSchema, r.Dataset.ShardCount = faults.ProbeSchema, r.Cluster.ShardCount
	r.testbed = &harness.Testbed{}
	if r.testbed.Dataset, err = r.Dataset.CreateDataset(); err != nil {
		return nil, err
	}
	if r.testbed.Cluster, err = harness.CreateCluster(r.Cluster); err != nil {
		return nil, err
	}
	defer func() {
		cancel() // Abandons the requests in flight.
		err = errors.Join(err, r.testbed.Destroy())
	}()
	reportProgress(r.Progress, "initializing %d shards", r.Cluster.ShardCount)
	if err := r.testbed.Start(ctx); err != nil {
		return nil, err
	}
	node, err := config.LoadNode(cmp.Or(r.Cluster.ConfigPath, filepath.Join(r.testbed.DataDirectory, config.ClusterFileName)), "")
	if err != nil {
		return nil, err
	}
	store, err := etcdstore.Open(node, slog.New(slog.DiscardHandler))
	if err != nil {
		return nil, err
	}
	defer store.Close()
	if err := r.connectCluster(ctx, node, store); err != nil {
		return nil, err
	}
	if err := r.seedCluster(ctx); err != nil {
		return nil, fmt.Errorf("%w; every run needs a cluster with empty data directories", err)
	}
	return r.runUnderLoad(ctx, steps)
}

func reportProgress(output io.Writer, format string, arguments ...any) {
	fmt.Fprintf(output, "%s %s\n", history.FormatTime(history.GetTime()), fmt.Sprintf(format, arguments...))
}

func (r *runner) connectCluster(ctx context.Context, node *config.Node, store *etcdstore.Store) (err error) {
	if r.view, err = store.Watch(ctx); err != nil {
		return err
	}
	shardMap := r.view.GetState().Map
	r.firstLayoutID, r.getTimeline = shardMap.Current.ID, recordTimeline(ctx, r.view, r.Progress)
	if r.Cluster.ConfigPath == "" {
		r.RouterAddresses = nil
		for _, router := range node.Routers {
			r.RouterAddresses = append(r.RouterAddresses, router.FormatAddress())
		}
	}
	for _, address := range r.RouterAddresses {
		r.routerDSNs[address] = clusterstatus.FormatRouterDSN(node.Credentials, nil, address, shardMap.Database)
	}
	if r.connector, err = postgres.NewConnector(node.Credentials); err != nil {
		return err
	}
	if r.machines, err = connectMachines(ctx, node, r.LoadMachines, r.WorkerPort); err != nil {
		return err
	}
	if err := r.machines.resetWorkers(ctx, r.Dataset); err != nil {
		return err
	}
	r.sampler = startSampler(ctx, r.machines, r.Progress)
	return nil
}

func (r *runner) seedCluster(ctx context.Context) error {
	reportProgress(r.Progress, "seeding %d invoices", r.testbed.Dataset.CountRows())
	dsns, err := r.testbed.ListPrimaryDSNs(ctx, harness.LayoutCurrent)
	if err != nil {
		return err
	}
	state := r.view.GetState()
	var hostNames []string
	for _, shard := range state.Map.Current.Shards {
		hostNames = append(hostNames, state.Groups[shard].GetPrimary().Host)
	}
	if err := r.machines.seedShards(ctx, dsns, hostNames); err != nil {
		return err
	}
	return r.waitForReplicas(ctx, harness.LayoutCurrent)
}

func (r *runner) runUnderLoad(ctx context.Context, steps []experiment.Step) (*Result, error) {
	stopProber := func() []faults.Probe { return nil }
	if r.SendsProbes {
		stopProber = faults.StartProber(ctx, r.view, r.testbed.Dataset, r.routerDSNs).Stop
	}
	// Leading throttle steps configure the move, so they precede its plan and its clock.
	for len(steps) > 1 && strings.HasPrefix(steps[0].Text, "throttle") {
		if err := steps[0].Run(ctx, r.testbed.Cluster); err != nil {
			return nil, err
		}
		steps = steps[1:]
	}
	var moves []*Move
	for _, loadFactor := range r.LoadFactors {
		move, err := r.runPass(ctx, steps, loadFactor)
		if move != nil {
			moves = append(moves, move)
			err = errors.Join(err, move.WriteSummary(r.Progress))
		}
		if err != nil {
			return &Result{Timeline: r.getTimeline(), Moves: moves}, errors.Join(err, r.machines.setLoad(ctx, nil))
		}
	}

	ctx, cancel := context.WithTimeoutCause(ctx, r.StepTimeout, fmt.Errorf("the final check took over %s", r.StepTimeout))
	defer cancel()
	reportProgress(r.Progress, "waiting for every replica")
	if err := r.waitForReplicas(ctx, harness.LayoutCurrent); err != nil {
		return nil, err
	}
	probes := stopProber()
	if err := r.machines.setLoad(ctx, nil); err != nil {
		return nil, err
	}
	result := MeasureProbes(probes, r.getTimeline())
	result.Moves = moves
	return result, r.checkResult(ctx, result, probes)
}

func (r *runner) checkResult(ctx context.Context, result *Result, probes []faults.Probe) error {
	reportProgress(r.Progress, "checking the history and %d probes", len(probes))
	dsns, err := r.testbed.ListOwnerDSNs(ctx)
	if err != nil {
		return err
	}
	request := worker.CheckRequest{Storage: checker.PartitionedShards{Shards: dsns}, AllowErrors: r.ExpectsFaults}
	if !r.ExpectsFaults {
		request.WriteWaitLimit = harness.WriteWaitLimit
	}
	if result.Report, err = r.machines.checkHistory(ctx, request); err != nil {
		return err
	}
	for _, offset := range r.machines.clockOffsets {
		result.ClockUncertainty = max(result.ClockUncertainty, offset.Max-offset.Min)
	}
	if r.HistoryPath != "" {
		operations, _, err := worker.CollectHistory(ctx, r.machines.client, r.machines.clockOffsets, checker.Partition{})
		if err := cmp.Or(err, operations.Save(r.HistoryPath)); err != nil {
			return err
		}
	}
	return faults.CheckProbes(ctx, probes, dsns)
}
