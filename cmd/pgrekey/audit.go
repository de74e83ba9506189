package main

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/cli/movestatus"
	"github.com/pgrekey/pgrekey/internal/cluster/eventlog"
)

func newAuditCommand() *cobra.Command {
	command := &cobra.Command{Use: "audit", Short: "Show who ran which command on the cluster, and its result", Args: cobra.NoArgs}
	cluster := addClientFlags(command)
	maxCount := command.Flags().Int("limit", 50, "number of the newest entries to show")
	isJSON := command.Flags().Bool("json", false, "print the entries as JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *maxCount < 1 || *maxCount > eventlog.MaxActionCount {
			return fmt.Errorf("--limit is %d; use 1 to %d, which is the size of the audit log", *maxCount, eventlog.MaxActionCount)
		}
		client, err := cluster.createAPIClient()
		if err != nil {
			return err
		}
		actions, err := client.ListActions(command.Context(), *maxCount)
		if err != nil {
			return err
		}
		if slices.Reverse(actions); *isJSON {
			return printJSON(command.OutOrStdout(), actions)
		}
		table := newTableWriter(command.OutOrStdout())
		fmt.Fprintln(table, "TIME\tOPERATOR\tADDRESS\tCOMMAND\tRESULT")
		for _, action := range actions {
			if action.RetryCount > 0 {
				action.Result += fmt.Sprintf(" at attempt %d", action.RetryCount+1)
			}
			if action.Error != "" {
				action.Result += ": " + action.Error
			}
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", action.Time.UTC().Format(time.RFC3339), movestatus.ReplaceControlCharacters(action.Operator),
				cmp.Or(action.Address, "-"), movestatus.ReplaceControlCharacters(action.Command), movestatus.ReplaceControlCharacters(action.Result))
		}
		return table.Flush()
	}
	return command
}
