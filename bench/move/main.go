// Command move measures a move under load on a temporary local cluster. docs/testing.md defines its figures.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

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
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	root := &cobra.Command{Use: "move", Short: "Measure a move under load on a temporary local cluster", SilenceUsage: true}
	root.CompletionOptions.DisableDefaultCmd = true
	for name, defaults := range configurations {
		root.AddCommand(newConfigurationCommand(name, defaults))
	}
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func newConfigurationCommand(name string, defaults configuration) *cobra.Command {
	command := &cobra.Command{Use: name, Args: cobra.NoArgs, Short: fmt.Sprintf("%d to %d shards, %g GB, %g writes/s + %g reads/s",
		defaults.shardCount, defaults.targetShardCount, defaults.gigabytes, defaults.writeRate, defaults.readRate)}
	config := experiment.Config{Progress: os.Stderr}
	flags := command.Flags()
	flags.StringVar(&config.Cluster.Binary, "binary", "bin/pgrekey", "the pgrekey program to measure")
	flags.StringVar(&config.Cluster.ParentDirectory, "work-directory", "", "parent of the cluster's directory (default: the temporary directory)")
	flags.StringArrayVar(&config.Cluster.ExtraArguments, "up-argument", nil, "extra argument of 'cluster up'; repeatable")
	flags.IntVar(&config.Cluster.ShardCount, "shards", defaults.shardCount, "old shard count")
	flags.IntVar(&config.TargetShardCount, "target-shards", defaults.targetShardCount, "new shard count")
	flags.IntVar(&config.Cluster.ReplicaCount, "replicas", 3, "replicas per shard")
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
		return cmp.Or(result.WriteDetails(os.Stdout), result.WriteSummary(os.Stdout), saveResult(result, *jsonPath), result.GetViolationError())
	}
	return command
}

func saveResult(result *experiment.Result, path string) error {
	if path == "" {
		return nil
	}
	encoded, err := json.Marshal(result)
	return errors.Join(err, os.WriteFile(path, append(encoded, '\n'), 0o600))
}
