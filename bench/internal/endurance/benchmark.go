package endurance

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pgrekey/pgrekey/bench/internal/benchcmd"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/demo/experiment"
	"github.com/pgrekey/pgrekey/internal/demo/workload"
	"github.com/pgrekey/pgrekey/test/faults"
)

// The schedule, in shares of options.duration from the start of the move.
const (
	eventShare       = 1.0 / 9
	transactionStart = 0.05
	absenceStart     = 0.18
	wipeStart        = 0.31
	copyShare        = 0.40
	// copyDeadline ends the slow copy. Failovers can put several sources on one host, whose rate they share.
	copyDeadline = 0.5
	// verifyShare is the duration of one throttled verification.
	verifyShare = 0.035
)

// laterCommands follow the copy and its verification, each no earlier than at its share.
var laterCommands = []struct {
	startShare float64
	script     string
}{{0.62, "cutover --percent 50"}, {0.69, "cutover"}, {0.76, "rollback"}, {0.84, "cutover"}, {0.93, "retire --yes"}}

const (
	minStepTimeout   = 10 * time.Minute
	baselineDuration = 10 * time.Second
)

// benchmark holds the state of one run in a sandbox.
type benchmark struct {
	*options
	cluster    *faults.Cluster
	hotShard   string
	violations *violationLog
	startTime  time.Time

	// events has the scheduled events, which end by themselves. monitors has what runs until stopMonitors is called.
	events, monitors sync.WaitGroup
	stopMonitors     context.CancelFunc
	// faultMutex is held while a short fault is active.
	faultMutex sync.Mutex
	// recoveryTime is the history.Time until which the last fault may slow the hot rows.
	recoveryTime                       atomic.Int64
	isTransactionOpen, hasMoveEnded    atomic.Bool
	faultCount, migrationCount         int
	transactionID, transactionRowCount int64

	hotRows     *hotRows
	holds       holdMonitor
	memory      memoryLog
	streams     streamMonitor
	repetitions *repetitionMonitor
}

func runBenchmark(ctx context.Context, o *options) (err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	b := &benchmark{options: o, violations: &violationLog{}, repetitions: newRepetitionMonitor()}
	if o.stopsAtViolation {
		b.violations.onViolation = cancel
	}
	err = b.startCluster(ctx)
	if b.cluster == nil {
		return err
	}
	defer b.cluster.Close()
	if err == nil {
		err = b.runMove(ctx)
	}
	if err = errors.Join(err, b.violations.buildError()); err != nil {
		reportProgress("FAIL; the logs are in %s", o.outputDirectory)
		return errors.Join(err, b.saveStatus(), b.cluster.SaveLogs(o.outputDirectory))
	}
	reportProgress("PASS")
	return nil
}

func (b *benchmark) startCluster(ctx context.Context) (err error) {
	reportProgress("starting %d shards and seeding %g GB", b.shardCount, b.gigabytes)
	if err := os.MkdirAll(b.outputDirectory, 0o700); err != nil {
		return err
	}
	b.cluster, err = faults.StartCluster(ctx, faults.ClusterOptions{
		Binary: b.binary, ExtraSchema: hotRowSchema + batchSchema, UsesRealDisk: true,
		Dataset: workload.DatasetOptions{
			Shape: workload.ShapeRandomText, ByteCount: int64(b.gigabytes * 1e9), ShardCount: b.shardCount, LargestShardFactor: hotShardFactor,
		},
		// All instances share one disk, and those of the hot source have little memory.
		ExtraArguments: append([]string{
			fmt.Sprint("--host-count=", replicaCount+newHostCount), formatHostsFlag(0, replicaCount),
			"--postgres-setting=shared_buffers=64MB", "--postgres-setting=max_wal_size=256MB",
		}, b.upArguments...),
	})
	if err != nil {
		return err
	}
	b.hotShard = b.cluster.View.GetState().Map.Current.Shards[0]
	b.limitHotSource(ctx)
	if b.hasTargetsInMemory {
		return b.cluster.KeepShardsInMemory(b.cluster.ListHosts()[replicaCount:])
	}
	return nil
}

func formatHostsFlag(firstIndex, count int) string {
	var names []string
	for index := range count {
		names = append(names, fmt.Sprint("host", firstIndex+index))
	}
	return "--hosts=" + strings.Join(names, ",")
}

func (b *benchmark) runMove(ctx context.Context) error {
	local, err := experiment.ConnectLocalCluster(ctx, b.cluster.Testbed)
	if err != nil {
		return err
	}
	var monitorCtx context.Context
	monitorCtx, b.stopMonitors = context.WithCancel(ctx)
	defer b.stopMonitors()
	if err := b.startHotRows(monitorCtx); err != nil {
		return err
	}
	steps, err := b.buildSteps(func() { b.startEvents(monitorCtx) })
	if err != nil {
		return err
	}
	result, err := experiment.Run(ctx, local, experiment.Config{
		Passes:           []experiment.Pass{{Name: "endurance", Loads: []experiment.Load{b.load}, Steps: steps}},
		BaselineDuration: baselineDuration, ExpectsFaults: true, StepTimeout: max(b.duration, minStepTimeout),
		StatusInterval: time.Second, ObserveStatus: b.observeStatus, Progress: os.Stdout, ProgressInterval: min(b.duration/20, 30*time.Second),
	})
	b.stopMonitors()
	b.events.Wait()
	b.monitors.Wait()
	if err == nil {
		err = b.checkStoredRows(ctx)
	}
	return errors.Join(err, result.GetViolationError(), b.writeReport(result))
}

// formatThrottle returns the step that makes the hot source's host read it in share of the duration.
func (b *benchmark) formatThrottle(share float64) string {
	return fmt.Sprintf("throttle --max-rate %.0fB/s", b.computeHotShardBytes()/(share*b.duration.Seconds()))
}

func (b *benchmark) buildSteps(startEvents func()) (steps []experiment.Step, err error) {
	addScript := func(script string) {
		parsed, parseErr := experiment.ParseScript(script+";", b.targetShardCount, formatHostsFlag(replicaCount, newHostCount),
			fmt.Sprint("--ignore-disk-space=", b.hasTargetsInMemory))
		steps, err = append(steps, parsed...), errors.Join(err, parseErr)
	}
	addAction := func(text string, action func(context.Context) error) {
		steps = append(steps, experiment.Step{
			Text: text, Action: func(ctx context.Context, _ *experiment.Connection) error { return action(ctx) },
		})
	}
	addScript(b.formatThrottle(copyShare))
	addAction("measure the hot source", func(ctx context.Context) error {
		defer startEvents()
		return b.measureHotSource(ctx)
	})
	addScript("start --wait;" + b.formatThrottle(verifyShare) + "; verify")
	for _, command := range laterCommands {
		addAction(fmt.Sprintf("wait until %.0f%% of the duration", 100*command.startShare), func(ctx context.Context) error {
			return b.sleepUntil(ctx, command.startShare)
		})
		addScript(command.script)
	}
	addAction("end the faults", b.finishEvents)
	return steps, err
}

func (b *benchmark) scaleDuration(share float64) time.Duration {
	return time.Duration(share * float64(b.duration)).Round(time.Second)
}

func (b *benchmark) sleepUntil(ctx context.Context, share float64) error {
	return timeutil.Sleep(ctx, time.Until(b.startTime.Add(b.scaleDuration(share))))
}

func (b *benchmark) startEvents(ctx context.Context) {
	b.startTime = time.Now()
	start := func(group *sync.WaitGroup, name string, run func(context.Context) error) {
		group.Go(func() {
			if err := run(ctx); err != nil && ctx.Err() == nil {
				b.violations.addViolation(name, "%v", err)
			}
		})
	}
	start(&b.events, "long transaction", b.runLongTransaction)
	start(&b.events, "absent host", b.removeNewHost)
	start(&b.events, "wiped replica", b.wipeHotReplica)
	start(&b.events, "migration", b.runMigrations)
	start(&b.monitors, "throttle", b.raiseThrottle)
	start(&b.monitors, "fault injection", b.injectFaults)
	start(&b.monitors, "vacuum", b.watchHolds)
	start(&b.monitors, "repeated work", b.watchCopies)
	start(&b.monitors, "memory", b.watchMemory)
	start(&b.monitors, "hot rows", b.watchHotRows)
}

func (b *benchmark) raiseThrottle(ctx context.Context) error {
	if err := b.sleepUntil(ctx, copyDeadline); err != nil {
		return err
	}
	return b.cluster.RunScript(ctx, b.formatThrottle(verifyShare))
}

// finishEvents fails unless every replica recovers, the wiped one included.
func (b *benchmark) finishEvents(ctx context.Context) error {
	b.hasMoveEnded.Store(true)
	defer context.AfterFunc(ctx, b.stopMonitors)()
	b.events.Wait()
	b.stopMonitors()
	b.monitors.Wait()
	return b.cluster.WaitUntilHealthy(ctx)
}

func (b *benchmark) checkStoredRows(ctx context.Context) error {
	dsns, err := b.cluster.ListOwnerDSNs(ctx)
	if err != nil {
		return err
	}
	return errors.Join(b.hotRows.checkCounters(ctx, dsns), b.checkLongTransaction(ctx, dsns), b.checkMigrations(ctx, dsns))
}

func (b *benchmark) writeReport(result *experiment.Result) error {
	move := result.Moves[0]
	err := errors.Join(move.WriteDetails(os.Stdout), move.WriteSummary(os.Stdout),
		benchcmd.SaveJSON(filepath.Join(b.outputDirectory, "result.json"), result))
	fmt.Printf("\n%d faults, %d elections, %d migrations, %d sources copied again\n",
		b.faultCount, len(result.Elections), b.migrationCount, b.streams.recopyCount)
	fmt.Printf("Longest hold on vacuum: %s\nHot rows: %s\n", b.holds.longest, b.hotRows.formatRates())
	fmt.Println("Longest repetition:", b.repetitions.longest)
	for _, trend := range b.memory.computeTrends() {
		if fmt.Println("Memory of", trend); !trend.isFlat() {
			b.violations.addViolation("memory", "%s", trend)
		}
	}
	return err
}

func (b *benchmark) saveStatus() error {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	status, err := b.cluster.RunCommand(ctx, "reshard", "status")
	return os.WriteFile(filepath.Join(b.outputDirectory, "status.txt"), fmt.Appendln(status, err), 0o600)
}
