package main

import (
	"context"
	"slices"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

func newResyncCommand(newCommand reshardFactory) *cobra.Command {
	var request workflow.ResyncRequest
	command := newCommand("resync", "Replace the follower rows by a new copy from their owners",
		func(ctx context.Context, r *reshardInvocation) error {
			if err := r.client.ResynchronizeRows(ctx, request); err != nil {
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
	command.Flags().StringArrayVar(&request.Sources, "source", nil, "copy only the rows that this shard owns")
	command.Flags().BoolVar(&request.DiscardsFollowerRows, "discard-follower-rows", false,
		"also delete the follower rows of a failed verification that may be the last copies of their writes")
	return command
}
