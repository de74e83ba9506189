// Package stream measures how fast the streams of a move drain a backlog. bench/README.md defines its figures.
package stream

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/bench/internal/benchcmd"
	"github.com/pgrekey/pgrekey/internal/demo/workload"
)

// NewCommand returns the subcommand of bench.
func NewCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "stream", Short: "Measure how fast streams drain a backlog on a temporary local cluster", Args: cobra.NoArgs,
	}
	var config DrainConfig
	var shapes []string
	for _, shape := range workload.Shapes {
		shapes = append(shapes, string(shape))
	}
	writeKinds := []string{WritesSmall, WritesMix}
	benchcmd.AddClusterFlags(command, &config.Cluster, 3)
	flags := command.Flags()
	flags.IntVar(&config.TargetShardCount, "target-shards", 4, "new shard count; there is one old shard")
	flags.Int64Var(&config.RowCount, "rows", 100_000, "seeded row count")
	flags.Int64Var(&config.WriteCount, "backlog", 150_000, "write count of each backlog")
	flags.StringSliceVar(&shapes, "shapes", shapes, "row shapes, each on its own cluster")
	flags.StringSliceVar(&config.Directions, "directions", Directions, "directions of the backlogs")
	flags.StringSliceVar(&config.WriteKinds, "writes", writeKinds, "kinds of writes in the backlogs")

	command.RunE = func(command *cobra.Command, _ []string) error {
		for _, direction := range config.Directions {
			if !slices.Contains(Directions, direction) {
				return fmt.Errorf("--directions has %q; use %v", direction, Directions)
			}
		}
		for _, writeKind := range config.WriteKinds {
			if !slices.Contains(writeKinds, writeKind) {
				return fmt.Errorf("--writes has %q; use %v", writeKind, writeKinds)
			}
		}
		fmt.Println("shape       direction      writes changes per-s  bare/s agent-us pg-us")
		config.Report = func(result DrainResult) {
			fmt.Printf("%-11s %-14s %-5s %7d %6.0f %7.0f %6.1f %6.1f\n", config.Shape, result.Direction, result.WriteKind, result.ChangeCount,
				result.ChangesPerSecond, result.WalsenderChangesPerSecond, result.AgentMicroseconds, result.PostgresMicroseconds)
		}
		for _, shape := range shapes {
			config.Shape = workload.Shape(shape)
			if err := MeasureDrains(command.Context(), config); err != nil {
				return err
			}
		}
		return nil
	}
	return command
}
