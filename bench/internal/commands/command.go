// Package commands measures the wall time and the CPU time of each operator command on a temporary local cluster without load.
package commands

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/bench/internal/benchcmd"
	"github.com/pgrekey/pgrekey/internal/demo/experiment"
	"github.com/pgrekey/pgrekey/internal/demo/measure"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/internal/demo/workload"
)

const defaultScript = "plan; start --wait; verify; cutover; rollback; abort; cleanup --yes; start --wait; verify; " +
	"cutover; retire --yes; cleanup --yes"

var roles = []string{"postgres", "agent", "controller", "router"}

type options struct {
	cluster                                 tempcluster.ClusterOptions
	targetShardCount                        int
	gigabytes                               float64
	shape                                   workload.Shape
	tableCount, partitionCount, tenantCount int
	script                                  string
}

// NewCommand returns the subcommand of bench.
func NewCommand() *cobra.Command {
	var o options
	command := &cobra.Command{
		Use: "commands", Short: "Measure each operator command on a temporary local cluster", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return o.runBenchmark(command.Context()) },
	}
	benchcmd.AddClusterFlags(command, &o.cluster, 3)
	flags := command.Flags()
	flags.IntVar(&o.cluster.ShardCount, "shards", 4, "old shard count")
	flags.IntVar(&o.targetShardCount, "target-shards", 8, "new shard count")
	flags.Float64Var(&o.gigabytes, "gigabytes", 0.02, "logical size of the dataset")
	flags.StringVar((*string)(&o.shape), "shape", string(workload.ShapeText), fmt.Sprintf("row shape, one of %v", workload.Shapes))
	flags.IntVar(&o.tableCount, "tables", 0, fmt.Sprintf("further tables, with %d rows each", rowsPerTable))
	flags.IntVar(&o.partitionCount, "partitions", 0, fmt.Sprintf("partitions of one further table, with %d rows each", rowsPerTable))
	flags.IntVar(&o.tenantCount, "tenants", 0, "further tenants, with one row each")
	flags.StringVar(&o.script, "script", defaultScript, "steps, as for 'bench local'")
	return command
}

func (o *options) runBenchmark(ctx context.Context) (err error) {
	steps, err := experiment.ParseScript(o.script, o.targetShardCount)
	if err != nil {
		return err
	}
	o.cluster.ExtraSchema = o.formatExtraSchema()
	testbed, err := tempcluster.CreateTestbed(o.cluster, o.shape, int64(o.gigabytes*1e9))
	if err != nil {
		return err
	}
	defer func() {
		if err != nil {
			fmt.Print(testbed.FormatLogTails())
		}
		err = errors.Join(err, testbed.Destroy())
	}()
	fmt.Printf("%-16s %8s  CPU-seconds of %v\n", "command", "seconds", roles)
	meter := stepMeter{cluster: testbed.Cluster}
	if err := meter.measureStep(ctx, "cluster up", func() error { return testbed.Start(ctx) }); err != nil {
		return err
	}
	if err := meter.measureStep(ctx, "(seeding)", func() error {
		return errors.Join(testbed.SeedDataset(ctx), o.seedExtraTables(ctx, testbed.Cluster))
	}); err != nil {
		return err
	}
	for _, step := range steps {
		if err := meter.measureStep(ctx, step.Text, func() error { return step.Run(ctx, testbed.Cluster) }); err != nil {
			return err
		}
	}
	return nil
}

// stepMeter attributes the CPU time since the previous step to each step.
type stepMeter struct {
	cluster *tempcluster.Cluster
	roles   map[string]measure.RoleUsage
}

// measureStep prints one row, with the seconds of each phase for start, and the pauses for cutover.
func (m *stepMeter) measureStep(ctx context.Context, name string, run func() error) error {
	startTime := time.Now()
	if err := run(); err != nil {
		return err
	}
	fmt.Printf("%-16s %8.2f ", name, time.Since(startTime).Seconds())
	usage, err := measure.ReadClusterUsage(m.cluster.DataDirectory)
	if err != nil {
		return err
	}
	for _, role := range roles { // The sum falls when a step stops servers.
		fmt.Printf(" %7.2f", max(usage.Roles[role].CPUSeconds-m.roles[role].CPUSeconds, 0))
	}
	m.roles = usage.Roles
	status, err := m.cluster.GetMoveStatus(ctx)
	switch {
	case err != nil:
		return err
	case strings.HasPrefix(name, "start"):
		for _, phase := range []string{"provisioning", "preparing", "copying", "reversing"} {
			fmt.Printf("  %s %.1f", phase, status.PhaseSeconds[phase])
		}
	case strings.HasPrefix(name, "cutover"):
		fmt.Printf("  pause p50 %.0f ms, maximum %.0f ms", status.MedianWritePauseMS, status.MaxWritePauseMS)
	}
	fmt.Println()
	return nil
}
