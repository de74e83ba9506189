// Package benchcmd has what the benchmark commands share: their entry point, cluster flags and result file.
package benchcmd

import (
	"context"
	"encoding/json"
	"os"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/base/process"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/test/harness"
)

// Execute runs command with a context that ends at an interrupt. If command fails, the process exits with status 1.
func Execute(command *cobra.Command) {
	command.SilenceUsage, command.CompletionOptions.DisableDefaultCmd = true, true
	ctx, stop := harness.NotifyInterrupt(context.Background())
	// The load generator stands for clients on other machines, so its own wait for a core must not count as latency.
	restorePriority, err := process.RaiseSessionPriority()
	if err != nil {
		command.PrintErrln("The load generator runs at the ordinary CPU priority:", err)
	}
	err = command.ExecuteContext(ctx)
	restorePriority()
	stop()
	if err != nil {
		os.Exit(1)
	}
}

// AddClusterFlags adds the flags that set the options of a temporary local cluster.
func AddClusterFlags(command *cobra.Command, options *tempcluster.ClusterOptions, defaultReplicaCount int) {
	flags := command.Flags()
	flags.StringVar(&options.Binary, "binary", "bin/pgrekey", "the pgrekey program to measure")
	flags.StringVar(&options.ParentDirectory, "work-directory", "", "parent of the cluster's directory (default: the temporary directory)")
	flags.StringArrayVar(&options.ExtraArguments, "up-argument", nil, "extra argument of 'cluster up'; repeatable")
	flags.IntVar(&options.ReplicaCount, "replicas", defaultReplicaCount, "replicas per shard")
}

// SaveJSON writes result to path as one line. It does nothing if path is empty.
func SaveJSON(path string, result any) error {
	if path == "" {
		return nil
	}
	encoded, err := json.Marshal(result)
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(encoded, '\n'), 0o600)
}
