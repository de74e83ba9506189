// Command commands measures the wall time and the CPU time of each operator command on a temporary local cluster without load.
package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/bench/internal/benchcmd"
	"github.com/pgrekey/pgrekey/test/experiment"
	"github.com/pgrekey/pgrekey/test/harness"
	"github.com/pgrekey/pgrekey/test/workload"
)

const defaultScript = "plan; start --wait; verify; cutover; rollback; abort; cleanup --yes; start --wait; verify; cutover; retire --yes; cleanup --yes"

var roles = []string{"postgres", "agent", "controller", "router"}

type options struct {
	cluster                                 harness.ClusterOptions
	targetShardCount                        int
	gigabytes                               float64
	shape                                   workload.Shape
	tableCount, partitionCount, tenantCount int
	script                                  string
}

func main() {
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
	flags.StringVar(&o.script, "script", defaultScript, "steps, as for bench/move")
	benchcmd.Execute(command)
}

func (o *options) runBenchmark(ctx context.Context) (err error) {
	steps, err := experiment.ParseScript(o.script, o.targetShardCount)
	if err != nil {
		return err
	}
	o.cluster.ExtraSchema = o.formatExtraSchema()
	testbed, err := harness.CreateTestbed(o.cluster, o.shape, int64(o.gigabytes*1e9))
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
	cluster    *harness.Cluster
	cpuSeconds map[string]float64
}

// measureStep prints one row, with the seconds of each phase for start, and the pauses for cutover.
func (m *stepMeter) measureStep(ctx context.Context, name string, run func() error) error {
	startTime := time.Now()
	if err := run(); err != nil {
		return err
	}
	fmt.Printf("%-16s %8.2f ", name, time.Since(startTime).Seconds())
	cpuSeconds, err := experiment.MeasureCPUSeconds(ctx, m.cluster)
	if err != nil {
		return err
	}
	if removed := m.cpuSeconds["postgres"] - cpuSeconds["postgres"]; removed > 0 { // An agent inherits the time of a shard that it stops.
		m.cpuSeconds["postgres"] -= removed
		m.cpuSeconds["agent"] += removed
	}
	for _, role := range roles {
		fmt.Printf(" %7.2f", cpuSeconds[role]-m.cpuSeconds[role])
	}
	m.cpuSeconds = cpuSeconds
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
