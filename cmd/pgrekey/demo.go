package main

import (
	"cmp"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/test/experiment"
	"github.com/pgrekey/pgrekey/test/harness"
	"github.com/pgrekey/pgrekey/test/workload"
)

// The demo's size and load on a machine with at least demoCoreCount cores. A smaller machine gets a proportional share.
const (
	demoCoreCount = 16
	demoBytes     = 300e6
	demoWriteRate = 900
	demoReadRate  = 4500
)

// chooseDemoShardCounts returns fewer shards on a machine that cannot run 60 PostgreSQL instances under load.
func chooseDemoShardCounts(coreCount int) (oldCount, newCount int) {
	if coreCount < demoCoreCount/2 {
		return 2, 4
	}
	return 4, 16
}

func newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Re-key a temporary local cluster under load, and check that nothing was lost",
		Long: "Starts 4 shards of 3 replicas in the temporary directory, sends traffic through two routers, moves the data to 16 shards\n" +
			"on another key, and checks every request and every stored row. It takes about a minute and removes the cluster afterwards.\n" +
			"With fewer than 16 cores it uses less data and load, and with fewer than 8 it moves 2 shards to 4.",
		Args: cobra.NoArgs,
		RunE: runDemo,
	}
}

func runDemo(command *cobra.Command, _ []string) error {
	// Repeated signals are absorbed until the cluster has been removed.
	ctx, stop := signal.NotifyContext(command.Context(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	scale := min(float64(runtime.GOMAXPROCS(0))/demoCoreCount, 1)
	oldShardCount, newShardCount := chooseDemoShardCounts(runtime.GOMAXPROCS(0))
	output := command.OutOrStdout()
	result, err := experiment.Run(ctx, experiment.Config{
		Cluster:          harness.ClusterOptions{Binary: binary, ShardCount: oldShardCount},
		TargetShardCount: newShardCount,
		Shape:            workload.ShapeText,
		ByteCount:        int64(demoBytes * scale),
		Load: workload.Config{
			WriteRate: demoWriteRate * scale, ReadRate: demoReadRate * scale,
			OldKeyShare: workload.DefaultPartialKeyShare, NewKeyShare: workload.DefaultPartialKeyShare, NoKeyShare: workload.DefaultPartialKeyShare,
		},
		Script:           "move",
		BaselineDuration: 5 * time.Second,
		FinalDuration:    3 * time.Second,
		Progress:         output,
	})
	if err != nil {
		return err
	}
	fmt.Fprintln(output)
	return cmp.Or(result.WriteSummary(output), result.GetViolationError())
}
