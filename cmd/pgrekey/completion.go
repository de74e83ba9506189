package main

import (
	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/cluster/clusterstatus"
)

func completeFlags(command *cobra.Command, complete cobra.CompletionFunc, flagNames ...string) {
	for _, name := range flagNames {
		_ = command.RegisterFlagCompletionFunc(name, complete) // It fails only for a flag that does not exist.
	}
}

// fetchStatusOrEmpty returns an empty status after an error, which a shell could not show.
func (f *clientFlags) fetchStatusOrEmpty(command *cobra.Command) *clusterstatus.Status {
	if status, err := fetchClusterReport(command.Context(), f); err == nil {
		return status.Status
	}
	return &clusterstatus.Status{}
}

func (f *clientFlags) completeShards(command *cobra.Command, _ []string, _ string) (names []string, _ cobra.ShellCompDirective) {
	for _, shard := range f.fetchStatusOrEmpty(command).Shards {
		names = append(names, shard.Name)
	}
	return names, cobra.ShellCompDirectiveNoFileComp
}

func (f *clientFlags) completeHosts(command *cobra.Command, _ []string, _ string) (names []string, _ cobra.ShellCompDirective) {
	for _, agent := range f.fetchStatusOrEmpty(command).Agents {
		names = append(names, agent.Name)
	}
	return names, cobra.ShellCompDirectiveNoFileComp
}
