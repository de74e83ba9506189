package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/pgrekey/pgrekey/internal/shardmap"
	"github.com/pgrekey/pgrekey/internal/timeutil"
	"github.com/pgrekey/pgrekey/test/checker"
	"github.com/pgrekey/pgrekey/test/harness"
	"github.com/pgrekey/pgrekey/test/history"
	"github.com/pgrekey/pgrekey/test/workload"
)

const (
	moveDatasetBytes   = 10e6
	routerTransferRate = 15
	// stepTimeout bounds a step with its faults and the recovery from them.
	stepTimeout = 2 * time.Minute
	moveTimeout = 10 * time.Minute
)

// routerLoad is the load on each router. It has far more statements without both keys than real traffic.
var routerLoad = workload.Config{WriteRate: 50, ReadRate: 100, OldKeyShare: 0.04, NewKeyShare: 0.04, NoKeyShare: 0.04}

// MoveOptions describes one seeded move.
type MoveOptions struct {
	// Binary is as in ClusterOptions.
	Binary string
	Seed   uint64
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
	startTime, steps := time.Now(), planMove(options.Seed, options.Kinds)
	result := &MoveResult{Seed: options.Seed}
	cluster, err := StartCluster(ctx, ClusterOptions{
		Binary: options.Binary, DatasetBytes: moveDatasetBytes, ExtraSchema: workload.AccountSchema, HasHostDisks: needsHostDisks(steps),
	})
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
func (c *Cluster) StartLoads(ctx context.Context) error { return c.startOnEachRouter(ctx, routerLoad) }

// StartTransfers is StartLoads for transfers, which need workload.AccountSchema and workload.SeedAccounts.
func (c *Cluster) StartTransfers(ctx context.Context) error {
	return c.startOnEachRouter(ctx, workload.Config{TransferRate: routerTransferRate})
}

func (c *Cluster) startOnEachRouter(ctx context.Context, load workload.Config) error {
	for _, dsn := range c.RouterDSNs {
		load.DSNs = []string{dsn}
		if err := c.StartLoad(ctx, load); err != nil {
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
func CheckRows(ctx context.Context, testbed *harness.Testbed, probes []Probe) (*checker.Report, error) {
	testbed.StopLoad()
	dsns, err := testbed.ListOwnerDSNs(ctx)
	if err != nil {
		return nil, err
	}
	report, err := testbed.CheckWithOptions(ctx, dsns, checker.Options{AllowErrors: true})
	return report, errors.Join(err, CheckProbes(ctx, probes, dsns))
}

func (r *moveRunner) runMove(ctx context.Context, steps []*step) (err error) {
	c := r.cluster
	if err := errors.Join(workload.SeedAccounts(ctx, c.RouterDSNs[0]), c.StartLoads(ctx), c.StartTransfers(ctx)); err != nil {
		return err
	}
	prober := c.StartProber(ctx)
	if err := r.runSteps(ctx, steps); err != nil {
		return err
	}
	probes := prober.Stop()
	if ctx.Err() != nil {
		return fmt.Errorf("a shard takes no writes after the move: %w", context.Cause(ctx))
	}
	r.result.measureEvents(probes)
	if r.result.Report, err = c.CheckRows(ctx, probes); err != nil {
		return err
	}
	return r.checkRemoval(ctx)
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

func (s *step) hasDiskLoss() bool { return len(s.injections) > 0 && s.injections[0].isDiskLoss }

// prepareSteps takes the snapshots that steps will restore, unless it has already.
func (r *moveRunner) prepareSteps(ctx context.Context, steps []*step) error {
	for _, next := range steps {
		for _, fault := range next.injections {
			if fault.cluster = r.cluster; fault.chooseDisk == nil || fault.disk.Name != "" {
				continue
			}
			fault.disk = fault.chooseDisk(fault)
			// The snapshot pauses the disk's user, which can cause an election.
			if err := errors.Join(fault.disk.TakeSnapshot(), r.cluster.WaitUntilHealthy(ctx)); err != nil {
				return err
			}
		}
	}
	return nil
}

// runStep starts on a healthy cluster, and returns when the script has ended and the cluster is healthy again.
func (r *moveRunner) runStep(ctx context.Context, next *step) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	firstEventIndex := len(r.result.Events)
	injectFaults, err := r.armStep(next)
	if err != nil {
		return err
	}
	triggerCtx, cancelTrigger := context.WithCancelCause(ctx)
	defer cancelTrigger(nil)
	scriptResult := make(chan error, 1)
	go func() {
		err := r.cluster.RunScript(ctx, next.script)
		if err != nil {
			cancelTrigger(err)
		}
		scriptResult <- err
	}()
	heals, err := injectFaults(triggerCtx)
	if err == nil {
		err = timeutil.Sleep(ctx, next.duration)
	}
	for _, heal := range heals {
		err = errors.Join(err, heal())
	}
	events := r.result.Events[firstEventIndex:]
	for index := range events {
		events[index].HealTime, events[index].IsOverlapping = history.GetTime(), len(events) > 1
	}
	if err != nil {
		return err
	}
	if err := errors.Join(<-scriptResult, r.cluster.WaitUntilHealthy(ctx)); err != nil {
		return err
	}
	for index := range events {
		events[index].EndTime = history.GetTime()
	}
	return nil
}

// armStep returns a function that waits for the trigger of next and injects its faults.
func (r *moveRunner) armStep(next *step) (func(context.Context) ([]Heal, error), error) {
	if next.failpoint != "" {
		failpoint, err := r.cluster.ArmFailpoint(next.failpoint, next.failpointAction)
		return func(ctx context.Context) ([]Heal, error) {
			heal, err := failpoint.WaitUntilReached(ctx)
			if err != nil {
				return nil, err
			}
			r.recordEvent(Event{Kind: string(next.failpointAction) + "-at-failpoint", Class: ClassProcess, Target: next.failpoint}, history.GetTime(), r.getPhase())
			return []Heal{heal}, nil
		}, err
	}
	startMap := r.cluster.View.GetState().Map
	return func(ctx context.Context) ([]Heal, error) {
		if err := r.waitForTrigger(ctx, next, startMap); err != nil {
			return nil, err
		}
		return r.injectFaults(next)
	}, nil
}

// waitForTrigger also returns if the view has skipped the triggering state, and the step's request is done.
func (r *moveRunner) waitForTrigger(ctx context.Context, next *step, startMap *shardmap.Map) error {
	_, err := r.cluster.View.WaitUntil(ctx, func(state *shardmap.State) bool {
		move := state.Map.Move
		if move == nil {
			return state.Map.LastMove != nil
		}
		return next.isTriggered(move) || move.Request != nil && move.Request.IsDone && move.Request.ID > startMap.Epoch
	})
	return errors.Join(err, timeutil.Sleep(ctx, next.delay))
}

func (r *moveRunner) injectFaults(next *step) (heals []Heal, err error) {
	for index, fault := range next.injections {
		fault.event.Kind, fault.event.Class = fault.Name, fault.Class
		startTime, phase := history.GetTime(), r.getPhase()
		heal, err := fault.inject(fault)
		if errors.Is(err, ErrNoTarget) && index > 0 {
			continue // The first fault has removed the target.
		} else if err != nil {
			return heals, fmt.Errorf("inject %s into %s: %w", fault.Name, fault.event.Target, err)
		}
		heals = append(heals, heal)
		r.recordEvent(fault.event, startTime, phase)
	}
	return heals, nil
}

func (r *moveRunner) recordEvent(event Event, startTime history.Time, phase string) {
	event.StartTime, event.Phase = startTime, phase
	r.result.Events = append(r.result.Events, event)
}

func (r *moveRunner) getPhase() string { return DescribePhase(r.cluster.View.GetState().Map.Move) }

// DescribePhase returns the phase of move or, while it is streaming, the running command.
func DescribePhase(move *shardmap.Move) string {
	switch {
	case move == nil:
		return "ended"
	case move.Phase == shardmap.PhaseStreaming && hasOpenRequest(move):
		return string(move.Request.Command)
	default:
		return string(move.Phase)
	}
}

// checkRemoval requires that the move has ended as planned, and has left no stream on the serving shards.
func (r *moveRunner) checkRemoval(ctx context.Context) error {
	expectedPhase := harness.PhaseRetired
	if IsAbortSeed(r.result.Seed) {
		expectedPhase = harness.PhaseAborted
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
	names, err := QueryColumn[string](ctx, dsns, "SELECT slot_name FROM pg_replication_slots WHERE slot_type = 'logical' UNION ALL SELECT pubname FROM pg_publication")
	if len(names) > 0 {
		return fmt.Errorf("the serving shards keep the slots or publications %v after the move", names)
	}
	return err
}
