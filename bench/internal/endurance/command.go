// Package endurance runs one long move with faults, migrations and long events, and checks that it finishes unaided.
// bench/README.md lists the events and the checks.
package endurance

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/demo/experiment"
	"github.com/pgrekey/pgrekey/internal/demo/workload"
	"github.com/pgrekey/pgrekey/test/faults"
)

const (
	replicaCount = 3
	newHostCount = 6
	// hotShardFactor is the size of the hot source relative to each other one.
	hotShardFactor = 4
)

type options struct {
	binary, postgresDirectory      string
	workDirectory, outputDirectory string
	duration, faultInterval        time.Duration
	shardCount, targetShardCount   int
	gigabytes, sourceCores         float64
	hotRowCount                    int
	load                           experiment.Load
	seed                           uint64
	hasTargetsInMemory             bool
	stopsAtViolation               bool
	upArguments                    []string
}

// NewCommand returns the subcommand of bench.
func NewCommand() *cobra.Command {
	o := &options{load: experiment.Load{PartialKeyShare: workload.DefaultPartialKeyShare}}
	command := &cobra.Command{
		Use: "endurance", Short: "Run a long move with faults, migrations and long events, and check that it finishes unaided",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if faults.IsInSandbox() {
				return runBenchmark(command.Context(), o)
			}
			return o.startSandbox(command.Context())
		},
	}
	flags := command.Flags()
	flags.StringVar(&o.binary, "binary", "bin/pgrekey", "the pgrekey program to measure")
	flags.StringVar(&o.postgresDirectory, "postgres-bin", "", "directory of the PostgreSQL programs (default: as for 'cluster up')")
	flags.StringVar(&o.workDirectory, "work-directory", "/var/tmp", "parent of the cluster's directory; a tmpfs allows no memory limit")
	flags.StringVar(&o.outputDirectory, "output", "fault-results/endurance", "directory for result.json, and the logs of a failed run")
	flags.DurationVar(&o.duration, "duration", 90*time.Minute, "duration of the move; each long event lasts a ninth of it")
	flags.DurationVar(&o.faultInterval, "fault-interval", 30*time.Second,
		"time between two faults, within 20% (5s gives 4 to 6 s); 0 for none")
	flags.IntVar(&o.shardCount, "shards", 4, "old shard count")
	flags.IntVar(&o.targetShardCount, "target-shards", 16, "new shard count")
	flags.Float64Var(&o.gigabytes, "gigabytes", 2, "logical size of the data; the hot source gets half of its size as memory")
	flags.Float64Var(&o.sourceCores, "source-cores", 3, "CPU limit of each replica of the hot source; 0 for no limit on CPU or memory")
	flags.IntVar(&o.hotRowCount, "hot-rows", 20, fmt.Sprintf("rows of the hot source that are updated %d times per second", hotRowRate))
	flags.Float64Var(&o.load.WriteRate, "write-rate", 300, "other writes per second")
	flags.Float64Var(&o.load.ReadRate, "read-rate", 1500, "reads per second")
	flags.BoolVar(&o.hasTargetsInMemory, "targets-in-memory", false, "keep the new shards on a tmpfs, to save disk space")
	flags.Uint64Var(&o.seed, "seed", 1, "seed of the faults")
	flags.BoolVar(&o.stopsAtViolation, "fail-fast", false, "stop at the first violation")
	flags.StringArrayVar(&o.upArguments, "up-argument", nil, "extra argument of 'cluster up'; repeatable")
	return command
}

// computeHotShardBytes returns the logical size of the hot source.
func (o *options) computeHotShardBytes() float64 {
	return o.gigabytes * 1e9 * hotShardFactor / float64(hotShardFactor+o.shardCount-1)
}

// startSandbox runs this program again in a sandbox. This process owns the cgroups, because the sandbox may be killed.
func (o *options) startSandbox(ctx context.Context) (err error) {
	if o.duration < time.Minute || o.hotRowCount < 1 {
		return fmt.Errorf("--duration is %s and --hot-rows is %d; use at least 1m and 1", o.duration, o.hotRowCount)
	}
	program, err := os.Executable()
	if o.postgresDirectory != "" {
		err = errors.Join(err, os.Setenv("PGREKEY_POSTGRES_BIN", o.postgresDirectory))
	}
	if err := errors.Join(err, os.Setenv("TMPDIR", o.workDirectory), faults.CheckSandboxSupport(ctx)); err != nil {
		return err
	}
	cgroups := o.createCgroups()
	defer func() { err = errors.Join(err, removeCgroups(cgroups)) }()
	if err := exportCgroups(cgroups); err != nil {
		return err
	}
	return faults.RunSandbox(ctx, os.Stdout, os.Stderr, append([]string{program}, os.Args[1:]...)...)
}

func reportProgress(format string, arguments ...any) {
	experiment.ReportProgress(os.Stdout, format, arguments...)
}
