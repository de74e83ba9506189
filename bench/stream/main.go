// Command stream measures how fast the streams of a move drain a backlog. docs/testing.md defines its figures.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/test/experiment"
	"github.com/pgrekey/pgrekey/test/workload"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	err := newCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func newCommand() *cobra.Command {
	command := &cobra.Command{Use: "stream", Short: "Measure how fast streams drain a backlog on a temporary local cluster", Args: cobra.NoArgs, SilenceUsage: true}
	var config experiment.DrainConfig
	var shapes []string
	for _, shape := range workload.Shapes {
		shapes = append(shapes, string(shape))
	}
	writeKinds := []string{experiment.WritesSmall, experiment.WritesMix}
	flags := command.Flags()
	flags.StringVar(&config.Cluster.Binary, "binary", "bin/pgrekey", "the pgrekey program to measure")
	flags.StringVar(&config.Cluster.ParentDirectory, "work-directory", "", "parent of the cluster's directory (default: the temporary directory)")
	flags.StringArrayVar(&config.Cluster.ExtraArguments, "up-argument", nil, "extra argument of 'cluster up'; repeatable")
	flags.IntVar(&config.TargetShardCount, "target-shards", 4, "new shard count; there is one old shard")
	flags.IntVar(&config.Cluster.ReplicaCount, "replicas", 3, "replicas per shard")
	flags.Int64Var(&config.RowCount, "rows", 100_000, "seeded row count")
	flags.Int64Var(&config.WriteCount, "backlog", 150_000, "write count of each backlog")
	flags.StringSliceVar(&shapes, "shapes", shapes, "row shapes, each on its own cluster")
	flags.StringSliceVar(&config.Directions, "directions", experiment.Directions, "directions of the backlogs")
	flags.StringSliceVar(&config.WriteKinds, "writes", writeKinds, "kinds of writes in the backlogs")

	command.RunE = func(command *cobra.Command, _ []string) error {
		for _, direction := range config.Directions {
			if !slices.Contains(experiment.Directions, direction) {
				return fmt.Errorf("--directions has %q; use %v", direction, experiment.Directions)
			}
		}
		for _, writeKind := range config.WriteKinds {
			if !slices.Contains(writeKinds, writeKind) {
				return fmt.Errorf("--writes has %q; use %v", writeKind, writeKinds)
			}
		}
		fmt.Println("shape       direction      writes changes per-s  bare/s agent-us pg-us")
		config.Report = func(result experiment.DrainResult) {
			fmt.Printf("%-11s %-14s %-5s %7d %6.0f %7.0f %6.1f %6.1f\n", config.Shape, result.Direction, result.WriteKind, result.ChangeCount,
				result.ChangesPerSecond, result.WalsenderChangesPerSecond, result.AgentMicroseconds, result.PostgresMicroseconds)
		}
		for _, shape := range shapes {
			config.Shape = workload.Shape(shape)
			if err := experiment.MeasureDrains(command.Context(), config); err != nil {
				return err
			}
		}
		return nil
	}
	return command
}
