// Package deployment runs a script of reshard commands under load on a cluster that is deployed
// on several machines, and checks its promises. It injects no fault: the operator does, by any means.
// All times come from history.GetTime, so a step of the wall clock affects no result.
package deployment

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/pgrekey/pgrekey/internal/bootstrap"
	"github.com/pgrekey/pgrekey/internal/clusterstatus"
	"github.com/pgrekey/pgrekey/internal/config"
	"github.com/pgrekey/pgrekey/internal/etcdstore"
	"github.com/pgrekey/pgrekey/internal/postgres"
	"github.com/pgrekey/pgrekey/internal/shardmap"
	"github.com/pgrekey/pgrekey/test/experiment"
	"github.com/pgrekey/pgrekey/test/faults"
	"github.com/pgrekey/pgrekey/test/harness"
	"github.com/pgrekey/pgrekey/test/history"
	"github.com/pgrekey/pgrekey/test/workload"
)

// Config describes one run.
type Config struct {
	// Cluster.ConfigPath names a cluster whose roles are running and that is not initialized.
	Cluster harness.ClusterOptions
	// RouterAddresses has the host:port of each router.
	RouterAddresses  []string
	TargetShardCount int
	// ByteCount is the logical size of the dataset.
	ByteCount int64
	// Load is the load on each router.
	Load workload.Config
	// Script is the input of experiment.ParseScript. It is repeated until MinDuration has passed.
	Script      string
	MinDuration time.Duration
	// StepTimeout bounds each step, and the final check.
	StepTimeout time.Duration
	// HistoryPath, unless empty, receives the history.
	HistoryPath string
	// Progress receives one line for each step, phase and election.
	Progress io.Writer
}

// runner holds the state of Run.
type runner struct {
	Config
	testbed   *harness.Testbed
	view      *shardmap.View
	connector *postgres.Connector
	// routerDSNs is indexed by address.
	routerDSNs map[string]string
}

// Run initializes and seeds the cluster, runs the script without repeating or repairing anything, and checks the result.
// A violation of the history is not an error: see Result.Report.
func Run(ctx context.Context, runConfig Config) (result *Result, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	steps, err := experiment.ParseScript(runConfig.Script, runConfig.TargetShardCount)
	if err != nil {
		return nil, err
	}
	r := &runner{Config: runConfig, routerDSNs: map[string]string{}}
	node, err := config.LoadNode(r.Cluster.ConfigPath, "")
	if err != nil {
		return nil, err
	}
	store, err := etcdstore.Open(node, slog.New(slog.DiscardHandler))
	if err != nil {
		return nil, err
	}
	defer store.Close()
	r.Cluster.ExtraSchema = faults.ProbeSchema
	if r.testbed, err = harness.CreateTestbed(r.Cluster, workload.ShapeText, r.ByteCount); err != nil {
		return nil, err
	}
	defer func() {
		cancel() // Abandons the requests in flight.
		err = errors.Join(err, r.testbed.Destroy())
	}()
	if err := r.prepareCluster(ctx, node, store); err != nil {
		return nil, err
	}
	return r.runUnderLoad(ctx, steps)
}

func reportProgress(output io.Writer, format string, arguments ...any) {
	fmt.Fprintf(output, "%s %s\n", history.FormatTime(history.GetTime()), fmt.Sprintf(format, arguments...))
}

func (r *runner) prepareCluster(ctx context.Context, node *config.Node, store *etcdstore.Store) (err error) {
	reportProgress(r.Progress, "initializing %d shards with %d invoices", r.Cluster.ShardCount, r.testbed.Dataset.CountRows())
	if err := r.testbed.Start(ctx); err != nil {
		return err
	}
	if err := r.testbed.SeedDataset(ctx); err != nil {
		return fmt.Errorf("%w; every run needs a cluster with empty data directories", err)
	}
	if r.view, err = store.Watch(ctx); err != nil {
		return err
	}
	for _, address := range r.RouterAddresses {
		r.routerDSNs[address] = clusterstatus.FormatRouterDSN(node.Credentials, nil, address, r.view.GetState().Map.Database)
	}
	r.connector, err = postgres.NewConnector(node.Credentials)
	return err
}

func (r *runner) runUnderLoad(ctx context.Context, steps []experiment.Step) (*Result, error) {
	// With one generator for each router, a failed router blocks only its own clients.
	for _, dsn := range r.routerDSNs {
		load := r.Load
		load.DSNs = []string{dsn}
		if err := r.testbed.StartLoad(ctx, load); err != nil {
			return nil, err
		}
	}
	prober := faults.StartProber(ctx, r.view, r.testbed.Dataset, r.routerDSNs)
	getTimeline := recordTimeline(ctx, r.view, r.Progress)
	reportProgress(r.Progress, "the load is running")
	if err := r.runScript(ctx, steps); err != nil {
		return nil, err
	}

	ctx, cancel := context.WithTimeoutCause(ctx, r.StepTimeout, fmt.Errorf("the final check took over %s", r.StepTimeout))
	defer cancel()
	reportProgress(r.Progress, "waiting for every replica")
	if err := bootstrap.WaitUntilReady(ctx, r.view, r.connector, r.view.GetState().Map.Current.Shards); err != nil {
		return nil, err
	}
	probes := prober.Stop()
	r.testbed.StopLoad()
	result := MeasureProbes(probes, getTimeline())
	reportProgress(r.Progress, "checking %d requests and %d probes", len(r.testbed.History), len(probes))
	var err error
	if r.HistoryPath != "" {
		if err = r.testbed.History.Save(r.HistoryPath); err != nil {
			return nil, err
		}
	}
	result.Report, err = faults.CheckRows(ctx, r.testbed, probes)
	return result, err
}

func (r *runner) runScript(ctx context.Context, steps []experiment.Step) error {
	for startTime := time.Now(); ; {
		for _, step := range steps {
			reportProgress(r.Progress, "step %s", step.Text)
			stepCtx, cancel := context.WithTimeoutCause(ctx, r.StepTimeout+step.Delay, fmt.Errorf("the step took over %s", r.StepTimeout))
			err := step.Run(stepCtx, r.testbed.Cluster)
			cancel()
			if err != nil {
				return err
			}
		}
		if time.Since(startTime) >= r.MinDuration {
			return nil
		}
	}
}
