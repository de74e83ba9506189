package faults

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/pgrekey/pgrekey/internal/demo/checker"
	"github.com/pgrekey/pgrekey/internal/demo/experiment"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/internal/demo/workload"
)

const (
	moveDatasetBytes   = 10e6
	routerTransferRate = 15
	// stepTimeout bounds a step with its faults and the recovery from them.
	stepTimeout = 2 * time.Minute
	moveTimeout = 10 * time.Minute
)

// routerLoad is the load on each router. It has far more statements without both keys than real traffic.
var routerLoad = experiment.Load{WriteRate: 50, ReadRate: 100, PartialKeyShare: 0.04}

// MoveOptions describes one seeded move.
type MoveOptions struct {
	// Binary is as in ClusterOptions.
	Binary string
	Seed   uint64
	// IsPartial injects the faults into a partial move, after a re-key without faults.
	IsPartial bool
	// Kinds has the faults to draw from.
	Kinds []Kind
	// OutputDirectory receives the logs and the history if the move fails.
	OutputDirectory string
}

// moveRunner holds the state of RunMove.
type moveRunner struct {
	cluster *Cluster
	result  *MoveResult
}

// RunMove runs a move with faults on a new cluster in this sandbox. No command is repeated and nothing is repaired.
func RunMove(ctx context.Context, options MoveOptions) *MoveResult {
	ctx, cancel := context.WithTimeout(ctx, moveTimeout)
	defer cancel()
	var startFlags string
	if options.IsPartial {
		startFlags = choosePartialFlags(options.Seed)
	}
	startTime, steps := time.Now(), planMove(options.Seed, options.Kinds, startFlags)
	result := &MoveResult{Seed: options.Seed}
	cluster, err := StartCluster(ctx, ClusterOptions{
		Binary: options.Binary, DatasetBytes: moveDatasetBytes, ExtraSchema: workload.AccountSchema, HasHostDisks: needsHostDisks(steps),
	})
	if err == nil && options.IsPartial {
		if err = cluster.RunScript(ctx, "run; retire --yes; cleanup --yes"); err == nil {
			err = cluster.WaitUntilHealthy(ctx)
		}
	}
	if err == nil {
		err = (&moveRunner{cluster: cluster, result: result}).runMove(ctx, steps)
	}
	result.Duration = time.Since(startTime)
	if err != nil {
		result.Error = err.Error()
	}
	if cluster == nil {
		return result
	}
	defer cluster.Close()
	if !result.HasPassed() {
		if err := saveEvidence(cluster, result, options.OutputDirectory); err != nil {
			result.Error += "\ncannot save the logs: " + err.Error()
		}
	}
	return result
}

func saveEvidence(cluster *Cluster, result *MoveResult, outputDirectory string) error {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	status, err := cluster.RunCommand(ctx, "reshard", "status", "--json")
	return errors.Join(cluster.SaveLogs(outputDirectory),
		os.WriteFile(filepath.Join(outputDirectory, "result.txt"), fmt.Appendf(nil, "%s\n%s%v\n", result.FormatDetails(), status, err), 0o600),
		cluster.History.Save(filepath.Join(outputDirectory, "history")))
}

// StartLoads starts one generator for each router, so that a failed router blocks only its own clients.
func (c *Cluster) StartLoads(ctx context.Context) error {
	for _, dsn := range c.RouterDSNs {
		load := routerLoad
		load.DSN = dsn
		if err := c.StartLoad(ctx, load.BuildConfig(c.Dataset)); err != nil {
			return err
		}
	}
	return nil
}

// CheckRows is the function CheckRows for the cluster's testbed.
func (c *Cluster) CheckRows(ctx context.Context, probes []Probe) (*checker.Report, error) {
	return CheckRows(ctx, c.Testbed, probes)
}

// CheckRows stops the load, and checks its history and probes against the layout that owns every range. Client errors are allowed.
func CheckRows(ctx context.Context, testbed *tempcluster.Testbed, probes []Probe) (*checker.Report, error) {
	testbed.StopLoad()
	dsns, err := testbed.ListOwnerDSNs(ctx)
	if err != nil {
		return nil, err
	}
	report, err := testbed.CheckWithOptions(ctx, dsns, checker.Options{AllowErrors: true})
	return report, errors.Join(err, CheckProbes(ctx, probes, dsns))
}

func (r *moveRunner) runMove(ctx context.Context, steps []*step) error {
	c := r.cluster
	local, err := experiment.ConnectLocalCluster(ctx, c.Testbed)
	if err != nil {
		return err
	}
	if err := workload.SeedAccounts(ctx, c.RouterDSNs[0]); err != nil {
		return err
	}
	var probes []Probe
	runProbedSteps := func(ctx context.Context, _ *experiment.Connection) (err error) {
		probes, err = r.runProbedSteps(ctx, steps)
		return err
	}
	routerCount, transfers := float64(len(c.RouterDSNs)), experiment.Load{TransferRate: routerTransferRate}
	result, err := experiment.Run(ctx, local, experiment.Config{
		Passes: []experiment.Pass{{
			Loads: []experiment.Load{routerLoad.ScaleRates(routerCount), transfers.ScaleRates(routerCount)},
			Steps: []experiment.Step{{Text: "commands with faults", Action: runProbedSteps}},
		}},
		ExpectsFaults: true, StepTimeout: moveTimeout, Progress: io.Discard,
	})
	if err != nil {
		return err
	}
	r.result.Report = result.Moves[0].Report
	dsns, err := c.ListOwnerDSNs(ctx)
	if err != nil {
		return err
	}
	return errors.Join(CheckProbes(ctx, probes, dsns), r.checkRemoval(ctx))
}

func (r *moveRunner) runProbedSteps(ctx context.Context, steps []*step) ([]Probe, error) {
	prober := r.cluster.StartProber(ctx).AddOtherKinds(ctx)
	if err := r.runSteps(ctx, steps); err != nil {
		return nil, err
	}
	probes := prober.Stop()
	if ctx.Err() != nil {
		return nil, fmt.Errorf("a shard takes no writes after the move: %w", context.Cause(ctx))
	}
	r.result.measureEvents(probes)
	return probes, nil
}

// runSteps takes each snapshot before the step that precedes its restoration, so that it lacks acknowledged writes.
func (r *moveRunner) runSteps(ctx context.Context, steps []*step) error {
	for index, next := range steps {
		preparedSteps := steps[index:min(index+2, len(steps))]
		if next.hasDiskLoss() {
			preparedSteps = preparedSteps[:1] // A disk has room for one snapshot.
		}
		err := r.prepareSteps(ctx, preparedSteps)
		if err == nil {
			err = r.runStep(ctx, next)
		}
		if err != nil {
			return fmt.Errorf("step %d (%s): %w", index+1, next.script, err)
		}
	}
	return nil
}

// checkRemoval requires that the move has ended as planned, and has left no stream on the serving shards.
func (r *moveRunner) checkRemoval(ctx context.Context) error {
	expectedPhase := tempcluster.PhaseRetired
	if IsAbortSeed(r.result.Seed) {
		expectedPhase = tempcluster.PhaseAborted
	}
	status, err := r.cluster.GetMoveStatus(ctx)
	if err != nil {
		return err
	} else if status.Phase != expectedPhase {
		return fmt.Errorf("the final phase is %s; expected %s", status.Phase, expectedPhase)
	}
	dsns, err := r.cluster.ListOwnerDSNs(ctx)
	if err != nil {
		return err
	}
	names, err := QueryColumn[string](ctx, dsns,
		"SELECT slot_name FROM pg_replication_slots WHERE slot_type = 'logical' UNION ALL SELECT pubname FROM pg_publication")
	if len(names) > 0 {
		return fmt.Errorf("the serving shards keep the slots or publications %v after the move", names)
	}
	return err
}
