// Command deployment runs moves under load on a deployed cluster, and checks its promises. See docs/faults.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/test/deployment"
	"github.com/pgrekey/pgrekey/test/workload"
)

// defaultScript ends on the first key, so that it can be repeated.
const defaultScript = "start --wait; cutover --percent 50; rollback; cutover; retire --yes; cleanup --yes;" +
	"start --wait --shards 4 --key " + workload.OldKey + "; cutover --percent 50; abort; cleanup --yes;" +
	"run --shards 4 --key " + workload.OldKey + "; retire --yes; cleanup --yes"

func main() {
	config := deployment.Config{Progress: os.Stderr, Load: workload.Config{OldKeyShare: 0.01, NewKeyShare: 0.01, NoKeyShare: 0.01}}
	command := &cobra.Command{
		Use: "deployment", Short: "Initialize an empty deployed cluster, run moves on it under load, and check the result",
		Args: cobra.NoArgs, SilenceUsage: true,
	}
	flags := command.Flags()
	flags.StringVar(&config.Cluster.ConfigPath, "config", "pgrekey.yaml", "the cluster's configuration file")
	flags.StringSliceVar(&config.RouterAddresses, "routers", []string{"127.0.0.1:6432"}, "host:port of each router")
	flags.StringVar(&config.Cluster.Binary, "binary", "bin/pgrekey", "the pgrekey program that runs the commands")
	flags.IntVar(&config.Cluster.ShardCount, "shards", 4, "first shard count")
	flags.IntVar(&config.TargetShardCount, "target-shards", 8, "shard count of a step without --shards")
	flags.IntVar(&config.Cluster.ReplicaCount, "replicas", 3, "replicas per shard")
	gigabytes := flags.Float64("gigabytes", 0.2, "logical size of the data")
	flags.Float64Var(&config.Load.WriteRate, "write-rate", 100, "writes per second through each router")
	flags.Float64Var(&config.Load.ReadRate, "read-rate", 300, "reads per second through each router")
	flags.StringVar(&config.Script, "script", defaultScript, "reshard commands and 'sleep DURATION', separated by semicolons")
	flags.DurationVar(&config.MinDuration, "duration", 0, "repeat the script until this time has passed; faults must end before it")
	flags.DurationVar(&config.StepTimeout, "step-timeout", 5*time.Minute, "time after which a step or the final check fails")
	flags.StringVar(&config.HistoryPath, "history", "", "file that receives the history")
	jsonPath := flags.String("json", "", "file that receives the phases, elections and outages as JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		config.ByteCount = int64(*gigabytes * 1e9)
		result, err := deployment.Run(command.Context(), config)
		if result == nil || result.Report == nil {
			return err
		}
		return errors.Join(err, reportResult(result, *jsonPath))
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := command.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func reportResult(result *deployment.Result, jsonPath string) error {
	err := result.WriteSummary(os.Stdout)
	if jsonPath != "" {
		encoded, encodeErr := json.Marshal(result)
		err = errors.Join(err, encodeErr, os.WriteFile(jsonPath, encoded, 0o600))
	}
	if !result.Report.HasPassed() {
		err = errors.Join(err, fmt.Errorf("the checker found violations: %v", result.Report.ListViolationKinds()))
	}
	return err
}
