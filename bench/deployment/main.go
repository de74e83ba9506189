// Command deployment runs moves under load on a deployed cluster, measures them, and checks its promises.
// See docs/capacity.md and docs/faults.md.
package main

import (
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/bench/internal/benchcmd"
	"github.com/pgrekey/pgrekey/internal/config"
	"github.com/pgrekey/pgrekey/test/deployment"
	"github.com/pgrekey/pgrekey/test/deployment/worker"
	"github.com/pgrekey/pgrekey/test/workload"
)

const (
	defaultWorkerPort = 7499
	// faultScript ends on the first key, so that it can be repeated.
	faultScript = "start --wait; cutover --percent 50; rollback; cutover; retire --yes; cleanup --yes;" +
		"start --wait --shards 4 --key " + workload.OldKey + "; cutover --percent 50; abort; cleanup --yes;" +
		"run --shards 4 --key " + workload.OldKey + "; retire --yes; cleanup --yes"
)

// configuration is the defaults that one command selects.
type configuration struct {
	shardCount, targetShardCount   int
	gigabytes, writeRate, readRate float64
	partialKeyShare                float64
	script                         string
	baselineDuration, stepTimeout  time.Duration
	expectsFaults                  bool
}

func main() {
	root := newRunCommand("deployment", "Initialize an empty deployed cluster, run moves on it under load and faults, and check the result",
		configuration{4, 8, 0.2, 200, 600, 0.01, faultScript, 0, 5 * time.Minute, true})
	root.AddCommand(newWorkerCommand(),
		newRunCommand("full", "Measure a move of 200 GB from 16 to 64 shards",
			configuration{16, 64, 200, 900, 4500, workload.DefaultPartialKeyShare, "retire", 20 * time.Second, 30 * time.Minute, false}),
		newRunCommand("wide", "Measure a move of 1 GB from 64 to 256 shards",
			configuration{64, 256, 1, 900, 4500, workload.DefaultPartialKeyShare, "retire", 20 * time.Second, 10 * time.Minute, false}))
	benchcmd.Execute(root)
}

func newWorkerCommand() *cobra.Command {
	command := &cobra.Command{Use: "worker", Short: "Seed this machine's shards, send load, and report usage for a run with --load-machines", Args: cobra.NoArgs}
	configPath := command.Flags().String("config", "pgrekey.yaml", "the cluster's configuration file")
	address := command.Flags().String("listen", fmt.Sprint(":", defaultWorkerPort), "address to listen on; clients need the cluster's certificate")
	command.RunE = func(command *cobra.Command, _ []string) error {
		node, err := config.LoadNode(*configPath, "")
		if err != nil {
			return err
		}
		listener, err := net.Listen("tcp", *address)
		if err != nil {
			return err
		}
		return worker.Serve(command.Context(), node, listener)
	}
	return command
}

func newRunCommand(name, description string, defaults configuration) *cobra.Command {
	run := deployment.Config{Progress: os.Stderr, PartialKeyShare: defaults.partialKeyShare}
	command := &cobra.Command{Use: name, Short: description, Args: cobra.NoArgs}
	flags := command.Flags()
	flags.StringVar(&run.Cluster.ConfigPath, "config", "pgrekey.yaml", "the cluster's configuration file; empty for a temporary local cluster")
	flags.StringSliceVar(&run.LoadMachines, "load-machines", nil,
		"addresses of the machines that send the load; they, the hosts and the controllers must run 'worker' (default: this process does all the work)")
	flags.IntVar(&run.WorkerPort, "worker-port", defaultWorkerPort, "port of every worker")
	flags.StringSliceVar(&run.RouterAddresses, "routers", []string{"127.0.0.1:6432"}, "host:port of each router, as every load machine reaches it")
	flags.StringVar(&run.Cluster.Binary, "binary", "bin/pgrekey", "the pgrekey program that runs the commands")
	flags.IntVar(&run.Cluster.ShardCount, "shards", defaults.shardCount, "first shard count")
	flags.IntVar(&run.TargetShardCount, "target-shards", defaults.targetShardCount, "shard count of a step without --shards")
	flags.IntVar(&run.Cluster.ReplicaCount, "replicas", 3, "replicas per shard")
	gigabytes := flags.Float64("gigabytes", defaults.gigabytes, "logical size of the data")
	flags.StringVar((*string)(&run.Dataset.Shape), "shape", string(workload.ShapeText), fmt.Sprintf("row shape, one of %v", workload.Shapes))
	flags.Float64Var(&run.Dataset.LargestShardFactor, "largest-shard-factor", 0, "size of the largest old shard relative to each other (default: it has 6% of the rows more)")
	flags.Float64Var(&run.WriteRate, "write-rate", defaults.writeRate, "writes per second in all")
	flags.Float64Var(&run.ReadRate, "read-rate", defaults.readRate, "reads per second in all")
	flags.Float64SliceVar(&run.LoadFactors, "load-factors", []float64{1}, "run the script at each of these multiples of the rates")
	flags.DurationVar(&run.BaselineDuration, "baseline", defaults.baselineDuration, "time under load before the script, without routers and again with them")
	flags.StringVar(&run.Script, "script", defaults.script, "a script of bench/move, or reshard commands and 'sleep DURATION' separated by semicolons")
	flags.DurationVar(&run.MinDuration, "duration", 0, "repeat the script until this time has passed; faults must end before it")
	flags.BoolVar(&run.ExpectsFaults, "expect-faults", defaults.expectsFaults, "accept client errors and writes that wait over 2 s")
	flags.BoolVar(&run.SendsProbes, "probes", defaults.expectsFaults, "measure outages with 40 more writes per second for each shard and router")
	flags.DurationVar(&run.StepTimeout, "step-timeout", defaults.stepTimeout, "time after which a step or the final check fails")
	flags.StringVar(&run.HistoryPath, "history", "", "file that receives the history")
	jsonPath := flags.String("json", "", "file that receives the figures, phases, elections and outages as JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		run.Dataset.ByteCount = int64(*gigabytes * 1e9)
		result, err := deployment.Run(command.Context(), run)
		if result == nil {
			return err
		}
		return errors.Join(err, benchcmd.SaveJSON(*jsonPath, result), reportResult(result, run.SendsProbes))
	}
	return command
}

func reportResult(result *deployment.Result, hasProbes bool) (err error) {
	if result.Report == nil {
		return nil
	}
	if hasProbes {
		err = result.WriteOutages(os.Stdout)
	}
	fmt.Printf("%d elections; the slowest write took %d ms; the clocks agree within %s\nChecker: %s\n",
		len(result.Elections), result.Report.MaxWriteWait.Milliseconds(), result.ClockUncertainty, result.Report)
	if !result.Report.HasPassed() {
		err = errors.Join(err, fmt.Errorf("the checker found violations: %v", result.Report.ListViolationKinds()))
	}
	return err
}
