package main

import (
	"context"
	"slices"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

func newResyncCommand(newCommand reshardFactory) *cobra.Command {
	var sources []string
	command := newCommand("resync", "Replace the follower rows by a new copy from their owners",
		func(ctx context.Context, r *reshardInvocation) error {
			if err := r.client.ResynchronizeRows(ctx, sources); err != nil {
				return err
			}
			err := r.watchStatus(ctx, func(status *workflow.Status) (bool, error) {
				return status.Phase != shardmap.PhaseStreaming ||
					!slices.ContainsFunc(status.Sources, func(source workflow.SourceStatus) bool { return source.State != workflow.StateStreaming }), nil
			})
			if err != nil {
				return err
			}
			return r.printStatus(ctx)
		})
	command.Flags().StringArrayVar(&sources, "source", nil, "copy only the rows that this shard owns")
	return command
}
