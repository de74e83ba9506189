package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/control/workflow"
)

func newCleanupCommand(newCommand reshardFactory) *cobra.Command {
	var isConfirmed bool
	command := newCommand("cleanup", "Delete the shards that a retirement or an abort has closed",
		func(ctx context.Context, r *reshardInvocation) error {
			shards, err := r.client.DeleteRetiredShards(ctx, workflow.CleanupRequest{})
			if err == nil && len(shards) > 0 && !isConfirmed {
				err = r.confirmAction(ctx, fmt.Sprintf("Delete %d retired shards (%s to %s) with all their data?",
					len(shards), shards[0], shards[len(shards)-1]))
			}
			if err == nil && len(shards) > 0 {
				_, err = r.client.DeleteRetiredShards(ctx, workflow.CleanupRequest{ConfirmedShards: shards, IgnoredSlots: r.ignoredSlots})
			}
			switch {
			case err != nil:
				return err
			case r.isJSON:
				return r.printJSON(map[string][]string{"deleted_shards": append([]string{}, shards...)})
			}
			_, err = fmt.Fprintf(r.stdout, "deleted %d retired shards\n", len(shards))
			return err
		})
	command.Flags().BoolVar(&isConfirmed, "yes", false, "do not ask for confirmation")
	return command
}
