package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/datapath/conflict"
)

func newConflictsCommand(newCommand reshardFactory) *cobra.Command {
	group := newCommandGroup("conflicts", "Show and resolve the duplicates that keep ranges from being cut")
	group.AddCommand(newCommand("list", "Show both rows of each duplicate", listConflicts), newResolveCommand(newCommand))
	return group
}

func listConflicts(ctx context.Context, r *reshardInvocation) error {
	conflicts, err := r.client.ListConflicts(ctx)
	switch {
	case err != nil:
		return err
	case r.isJSON:
		return r.printJSON(map[string][]conflict.Conflict{"conflicts": conflicts})
	case len(conflicts) == 0:
		_, err = fmt.Fprintln(r.stdout, "no conflicts")
		return err
	}
	for _, pair := range conflicts {
		fmt.Fprintf(r.stdout, "constraint %q of table %s, on %s\n  %s\n  %s\n",
			pair.Constraint, pair.Table, pair.Shard, formatRow(&pair.Rows[0]), formatRow(&pair.Rows[1]))
	}
	_, err = fmt.Fprintln(r.stdout,
		"Change one row of each pair through the router, or run `pgrekey reshard conflicts resolve --delete-row ID`.")
	return err
}

// formatRow shortens a long row, which --json prints in full.
func formatRow(row *conflict.Row) string {
	return fmt.Sprintf("row %s of range %d, owned by %s: %.1000s", row.ID, row.Range, row.Owner, row.Values)
}

func newResolveCommand(newCommand reshardFactory) *cobra.Command {
	var rowID string
	var isConfirmed bool
	command := newCommand("resolve", "Delete one row of a duplicate, and print it", func(ctx context.Context, r *reshardInvocation) error {
		if !isConfirmed {
			if err := r.confirmAction(ctx, fmt.Sprintf("Delete row %s, and the rows that its foreign keys cascade to?", rowID)); err != nil {
				return err
			}
		}
		row, err := r.client.ResolveConflict(ctx, rowID)
		switch {
		case err != nil:
			return err
		case r.isJSON:
			return r.printJSON(map[string]*conflict.Row{"deleted_row": row})
		}
		_, err = fmt.Fprintf(r.stdout, "deleted from %s: %s\n", row.Owner, row.Values)
		return err
	})
	command.Flags().StringVar(&rowID, "delete-row", "", "id of the row, as the list command prints it")
	command.Flags().BoolVar(&isConfirmed, "yes", false, "do not ask for confirmation")
	cobra.CheckErr(command.MarkFlagRequired("delete-row"))
	return command
}
