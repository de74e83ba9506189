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

	"github.com/pgrekey/pgrekey/internal/demo/experiment"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/internal/demo/workload"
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
	steps, err := experiment.ParseScript("move", newShardCount)
	if err != nil {
		return err
	}
	output := command.OutOrStdout()
	load := experiment.Load{WriteRate: demoWriteRate, ReadRate: demoReadRate, PartialKeyShare: workload.DefaultPartialKeyShare}
	result, err := experiment.RunLocally(ctx, experiment.LocalOptions{
		Cluster: tempcluster.ClusterOptions{Binary: binary},
		Dataset: workload.DatasetOptions{Shape: workload.ShapeText, ByteCount: int64(demoBytes * scale), ShardCount: oldShardCount},
	}, experiment.Config{
		Passes: []experiment.Pass{{
			Name: fmt.Sprintf("%d to %d shards", oldShardCount, newShardCount), Loads: []experiment.Load{load.ScaleRates(scale)}, Steps: steps,
		}},
		BaselineDuration: 5 * time.Second,
		FinalDuration:    3 * time.Second,
		Progress:         output,
	})
	if err != nil {
		return err
	}
	fmt.Fprintln(output)
	return cmp.Or(result.Moves[0].WriteSummary(output), result.GetViolationError())
}
