// Package move has the subcommands that measure moves under load, by pgrekey and by its peer.
package move

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/bench/internal/benchcmd"
	"github.com/pgrekey/pgrekey/internal/demo/experiment"
	"github.com/pgrekey/pgrekey/internal/demo/workload"
	"github.com/pgrekey/pgrekey/test/peer"
)

// faultScript ends on the first key, so that it can be repeated.
const faultScript = "start --wait; cutover --percent 50; rollback; cutover; retire --yes; cleanup --yes;" +
	"start --wait --shards 4 --key " + workload.OldKey + "; cutover --percent 50; abort; cleanup --yes;" +
	"run --shards 4 --key " + workload.OldKey + "; retire --yes; cleanup --yes"

const singleCutScript = "start --wait; verify; cutover; sleep 3s; rollback; sleep 3s; cutover; sleep 3s; rollback; sleep 3s; cutover"

// unchangedScript includes 10 s between cuts, before `retire` and after it.
const unchangedScript = "start --wait; verify; cutover --percent 50; sleep 10s; cutover; sleep 10s; retire --yes; sleep 10s"

// preset is the defaults that one subcommand selects.
type preset struct {
	name                           string
	shardCount, targetShardCount   int
	gigabytes, writeRate, readRate float64
	shape                          workload.Shape
	scripts                        []string
	// isDeployed makes --config default to a file, instead of a temporary local cluster.
	isDeployed bool
}

const (
	presetUnchanged = "unchanged"
	presetSeparate  = "separate"
	presetOutages   = "outages"
	presetSingleCut = "single-cut"
)

var presets = []preset{
	{"peer", 4, 8, 2, 1000, 5000, workload.ShapeRandomText, []string{"run", peer.Name}, false},
	{presetUnchanged, 4, 16, 1.44, 2000, 10_000, workload.ShapeApplication, []string{unchangedScript}, false},
	{"hot", 4, 16, 2, 11_000 + 3*2750, 10_000, workload.ShapeText, []string{"move"}, false},
	{"local", 16, 64, 5, 900, 4500, workload.ShapeText, []string{"move"}, false},
	{"wide", 64, 256, 1, 900, 4500, workload.ShapeText, []string{"move"}, false},
	{presetSingleCut, 16, 64, 0.5, 900, 4500, workload.ShapeText, []string{singleCutScript}, false},
	{presetSeparate, 4, 16, 20, 1000, 5000, workload.ShapeRandomText, []string{"run", peer.Name}, true},
	{"full", 16, 64, 200, 900, 4500, workload.ShapeText, []string{"retire"}, true},
	{presetOutages, 4, 8, 0.2, 200, 600, workload.ShapeText, []string{faultScript}, true},
}

// options has the flags of every preset.
type options struct {
	deployedOptions
	local            experiment.LocalOptions
	config           experiment.Config
	load             experiment.Load
	gigabytes        float64
	targetShardCount int
	scripts          []string
	loadFactors      []float64
	repeatCount      int
	undoesPasses     bool
	jsonPath         string
}

// NewCommands returns one subcommand for each preset, and that of the worker.
func NewCommands() []*cobra.Command {
	commands := []*cobra.Command{newWorkerCommand()}
	for _, defaults := range presets {
		o := &options{config: experiment.Config{Progress: os.Stderr, MeasuresReferences: true}}
		command := &cobra.Command{Use: defaults.name, Short: defaults.formatDescription(), Args: cobra.NoArgs, RunE: o.runBenchmark}
		o.addDataFlags(command, defaults)
		o.addPassFlags(command, defaults)
		if defaults.name == presetSingleCut {
			o.local.Cluster.ExtraSchema, o.local.SeedsAccounts = workload.AccountSchema+workload.SingleCutSchema, true
			o.config.MeasuresReferences = false // Transfers need a router.
			command.Flags().Float64Var(&o.load.TransferRate, "transfer-rate", 200, "transactions per second that write on two new shards")
		} else {
			o.addDeploymentFlags(command, defaults)
		}
		commands = append(commands, command)
	}
	return commands
}

func (p preset) formatDescription() string {
	description := fmt.Sprintf("Move %g GB from %d to %d shards under %g writes/s + %g reads/s",
		p.gigabytes, p.shardCount, p.targetShardCount, p.writeRate, p.readRate)
	if p.isDeployed {
		description += ", on a deployment"
	}
	if slices.Contains(p.scripts, peer.Name) {
		description += ", alternating with logical replication"
	}
	if p.name == presetSingleCut {
		description += " and multi-shard transactions, by cuts of all ranges"
	}
	if p.name == presetUnchanged {
		description += " that know only the old key"
	}
	if p.name == presetOutages {
		description += " into which you inject faults"
	}
	return description
}

func (o *options) addDataFlags(command *cobra.Command, defaults preset) {
	benchcmd.AddClusterFlags(command, &o.local.Cluster, 3)
	flags, dataset := command.Flags(), &o.local.Dataset
	flags.IntVar(&dataset.ShardCount, "shards", defaults.shardCount, "old shard count")
	flags.IntVar(&o.targetShardCount, "target-shards", defaults.targetShardCount, "shard count of a step without --shards")
	flags.Float64Var(&o.gigabytes, "gigabytes", defaults.gigabytes, "logical size of the data")
	flags.StringVar((*string)(&dataset.Shape), "shape", string(defaults.shape), fmt.Sprintf("row shape, one of %v", workload.Shapes))
	flags.Float64Var(&dataset.LargestShardFactor, "largest-shard-factor", 0,
		"size of the largest old shard relative to each other (default: it has 6% of the rows more)")
	flags.Float64Var(&o.load.WriteRate, "write-rate", defaults.writeRate, "writes per second in all")
	flags.Float64Var(&o.load.ReadRate, "read-rate", defaults.readRate, "reads per second in all")
	partialKeyShare := workload.DefaultPartialKeyShare
	if defaults.name == presetOutages {
		partialKeyShare *= 10
	}
	flags.Float64Var(&o.load.PartialKeyShare, "partial-key-share", partialKeyShare,
		"share of the statements with only the old key, and again with only the new key and with none")
	flags.BoolVar(&o.load.IsOldKeyOnly, "old-key-only", defaults.name == presetUnchanged, "remove the new key from every WHERE clause")
	flags.BoolVar(&dataset.HasSmallCustomers, "small-customers", defaults.name == presetUnchanged, "give each customer 2 invoices instead of 32")
	flags.BoolVar(&o.load.OmitsWhales, "no-whales", false, "remove the whales' requests from both rates")
	flags.IntVar(&o.load.ConnectionCount, "connections", 0, "connections to each router for reads, and again for writes (default: by rate)")
}

func (o *options) addPassFlags(command *cobra.Command, defaults preset) {
	flags, config := command.Flags(), &o.config
	flags.StringArrayVar(&o.scripts, "script", defaults.scripts, fmt.Sprintf("%s, one of %v, or steps such as "+
		"'start --wait; cutover --percent 25; sleep 2s; abort'; repeatable", peer.Name, slices.Sorted(maps.Keys(experiment.NamedScripts))))
	flags.IntVar(&o.repeatCount, "repeat", 1, "number of rounds through the scripts")
	flags.Float64SliceVar(&o.loadFactors, "load-factors", []float64{1}, "run the rounds at each of these multiples of the rates")
	flags.BoolVar(&o.undoesPasses, "undo", false, "abort and clean up after a single pass too, as between several")
	flags.DurationVar(&config.BaselineDuration, "baseline", 10*time.Second, "time under load before a script, without routers and with them")
	flags.DurationVar(&config.FinalDuration, "final", 10*time.Second, "time under load after a script")
	flags.DurationVar(&config.MinDuration, "duration", 0, "repeat a script until this time has passed; faults must end before it")
	flags.BoolVar(&config.ExpectsFaults, "expect-faults", defaults.name == presetOutages, "accept client errors and writes that wait over 2 s")
	flags.DurationVar(&config.StepTimeout, "step-timeout", 30*time.Minute, "time after which a step or a check fails")
	flags.DurationVar(&config.StatusInterval, "status-interval", 500*time.Millisecond, "time between two samples of the lag")
	flags.DurationVar(&config.ProgressInterval, "progress-interval", 5*time.Second, "time between two lines with the current figures")
	flags.StringVar(&o.local.HistoryPath, "history", "", "file that receives the history")
	flags.BoolVar(&o.local.KeepsCluster, "keep", false, "leave a local cluster running")
	flags.StringVar(&o.jsonPath, "json", "", "file that receives the figures as JSON")
}

func (o *options) runBenchmark(command *cobra.Command, _ []string) error {
	if _, err := os.Stat(o.local.Cluster.Binary); err != nil {
		return fmt.Errorf("%w; run `make build` or pass --binary", err)
	}
	o.local.Dataset.ByteCount = int64(o.gigabytes * 1e9)
	if o.load.OmitsWhales {
		o.load = o.load.ScaleRates(1 - workload.ComputeWhaleShare(o.local.Dataset.ShardCount))
	}
	if err := o.chooseHosts(); err != nil {
		return err
	}
	if o.isAttached {
		directory, err := o.configureAttachedServers()
		if err != nil {
			return err
		}
		defer os.RemoveAll(directory)
	}
	if err := o.buildPasses(); err != nil {
		return err
	}
	o.config.ObserveMove = func(move *experiment.Move) {
		_, _ = move.WriteDetails(os.Stdout), move.WriteSummary(os.Stdout) // reportResult fails too if the output is closed.
		fmt.Println()
	}
	if o.local.Cluster.ConfigPath != "" {
		return o.runDeployed(command.Context())
	}
	return o.runLocally(command.Context())
}

func (o *options) buildPasses() error {
	if o.repeatCount < 1 {
		return fmt.Errorf("--repeat is %d; it must be positive", o.repeatCount)
	}
	o.undoesPasses = o.undoesPasses || len(o.loadFactors)*o.repeatCount*len(o.scripts) > 1
	for _, loadFactor := range o.loadFactors {
		for _, script := range slices.Repeat(o.scripts, o.repeatCount) {
			pass, err := o.buildPass(script, []experiment.Load{o.load.ScaleRates(loadFactor)})
			if err != nil {
				return err
			}
			o.config.Passes = append(o.config.Passes, pass)
		}
	}
	return nil
}

func (o *options) buildPass(script string, loads []experiment.Load) (experiment.Pass, error) {
	if o.isAttached {
		return o.buildAttachedPass(script, loads)
	}
	if script == peer.Name {
		return peer.BuildPass(peer.Options{Shape: o.local.Dataset.Shape, TargetShardCount: o.targetShardCount, Hosts: o.newHosts}, loads), nil
	}
	steps, err := experiment.ParseScript(script, o.targetShardCount, formatHostsFlag(o.newHosts)...)
	pass := experiment.Pass{Name: script, Loads: loads, Steps: steps}
	if o.undoesPasses {
		pass.Undo = experiment.UndoMove
	}
	return pass, err
}

func formatHostsFlag(hosts []string) []string {
	if len(hosts) == 0 {
		return nil
	}
	return []string{"--hosts=" + strings.Join(hosts, ",")}
}

// reportResult saves figures, which contains result.
func (o *options) reportResult(result *experiment.Result, figures any) error {
	return errors.Join(result.WriteComparison(os.Stdout), benchcmd.SaveJSON(o.jsonPath, figures), result.GetViolationError())
}
