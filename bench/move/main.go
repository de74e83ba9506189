// Command move measures a move under load on a temporary local cluster. docs/testing.md defines its figures.
package main

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/bench/internal/benchcmd"
	"github.com/pgrekey/pgrekey/test/experiment"
	"github.com/pgrekey/pgrekey/test/workload"
)

// configuration is the defaults that one name selects.
type configuration struct {
	shardCount, targetShardCount int
	gigabytes                    float64
	shape                        workload.Shape
	writeRate, readRate          float64
}

var configurations = map[string]configuration{
	"peer":  {4, 8, 2, workload.ShapeRandomText, 1000, 5000},
	"hot":   {4, 16, 2, workload.ShapeText, 11_000 + 3*2750, 10_000},
	"local": {16, 64, 5, workload.ShapeText, 900, 4500},
	"wide":  {64, 256, 1, workload.ShapeText, 900, 4500},
}

func main() {
	root := &cobra.Command{Use: "move", Short: "Measure a move under load on a temporary local cluster"}
	for name, defaults := range configurations {
		root.AddCommand(newConfigurationCommand(name, defaults))
	}
	benchcmd.Execute(root)
}

func newConfigurationCommand(name string, defaults configuration) *cobra.Command {
	command := &cobra.Command{Use: name, Args: cobra.NoArgs, Short: fmt.Sprintf("%d to %d shards, %g GB, %g writes/s + %g reads/s",
		defaults.shardCount, defaults.targetShardCount, defaults.gigabytes, defaults.writeRate, defaults.readRate)}
	config := experiment.Config{Progress: os.Stderr}
	benchcmd.AddClusterFlags(command, &config.Cluster, 3)
	flags := command.Flags()
	flags.IntVar(&config.Cluster.ShardCount, "shards", defaults.shardCount, "old shard count")
	flags.IntVar(&config.TargetShardCount, "target-shards", defaults.targetShardCount, "new shard count")
	flags.IntVar(&config.Cluster.RouterCount, "routers", 2, "router count")
	gigabytes := flags.Float64("gigabytes", defaults.gigabytes, "logical size of the data")
	flags.StringVar((*string)(&config.Shape), "shape", string(defaults.shape), fmt.Sprintf("row shape, one of %v", workload.Shapes))
	flags.Float64Var(&config.Load.WriteRate, "write-rate", defaults.writeRate, "writes per second")
	flags.Float64Var(&config.Load.ReadRate, "read-rate", defaults.readRate, "reads per second")
	flags.Float64Var(&config.Load.OldKeyShare, "old-key-share", workload.DefaultPartialKeyShare, "share of statements with only the old key")
	flags.Float64Var(&config.Load.NewKeyShare, "new-key-share", workload.DefaultPartialKeyShare, "share of statements with only the new key")
	flags.Float64Var(&config.Load.NoKeyShare, "no-key-share", workload.DefaultPartialKeyShare, "share of statements with no key")
	flags.BoolVar(&config.Load.OmitsWhales, "no-whales", false, "remove the whales' requests from both rates")
	flags.IntVar(&config.Load.ConnectionCount, "connections", 0, "connections for reads, and again for writes (default: by rate)")
	flags.StringVar(&config.Script, "script", "move", fmt.Sprintf("one of %v, or steps such as 'start --wait; cutover --percent 25; sleep 2s; abort'",
		slices.Sorted(maps.Keys(experiment.NamedScripts))))
	flags.DurationVar(&config.BaselineDuration, "baseline", 10*time.Second, "time under load before the script")
	flags.DurationVar(&config.FinalDuration, "final", 5*time.Second, "time under load after the script")
	flags.StringVar(&config.HistoryPath, "history", "", "file that receives the history")
	flags.BoolVar(&config.KeepCluster, "keep", false, "leave the cluster running")
	jsonPath := flags.String("json", "", "file that receives the figures as JSON")

	command.RunE = func(command *cobra.Command, _ []string) error {
		if _, err := os.Stat(config.Cluster.Binary); err != nil {
			return fmt.Errorf("%w; run `make build` or pass --binary", err)
		}
		if config.Load.OmitsWhales {
			ordinaryShare := 1 - workload.ComputeWhaleShare(config.Cluster.ShardCount)
			config.Load.WriteRate, config.Load.ReadRate = math.Round(config.Load.WriteRate*ordinaryShare), math.Round(config.Load.ReadRate*ordinaryShare)
		}
		config.ByteCount = int64(*gigabytes * 1e9)
		result, err := experiment.Run(command.Context(), config)
		if err != nil {
			return err
		}
		return cmp.Or(result.WriteDetails(os.Stdout), result.WriteSummary(os.Stdout), benchcmd.SaveJSON(*jsonPath, result), result.GetViolationError())
	}
	return command
}
