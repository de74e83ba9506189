package main

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/control/workflow"
)

const maxListedShardCount = 4

func newExplainCommand() *cobra.Command {
	var request workflow.ExplainRequest
	command := &cobra.Command{
		Use: "explain SQL", Short: "Show the shards that a statement runs on in each layout, without running it", Args: cobra.ExactArgs(1),
	}
	cluster, readTableKeys, flags := addClientFlags(command), addTableKeyFlag(command), command.Flags()
	key := flags.String("key", "", "comma-separated columns of a candidate shard key (default: that of the running move, if any)")
	isJSON := flags.Bool("json", false, "print the result as JSON")
	flags.IntVar(&request.ShardCount, "shards", 0, "number of shards of the candidate layout (default: as now)")
	addLookupFlags(command, &request.Lookups)
	flags.StringArrayVar(&request.Parameters, "parameter", nil,
		"value of $1, then of $2 and so on (default: NULL, which routes like any one value)")
	flags.StringVar(&request.IsolationLevel,
		"isolation", "", "explain the statement in a transaction of this level, such as 'repeatable read'")
	flags.StringVar(&request.SearchPath, "search-path", "public", "search_path of the session")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		request.SQL, request.IsolationLevel = arguments[0], strings.ToLower(request.IsolationLevel)
		if request.TableKeys, err = readTableKeys(); err != nil {
			return err
		}
		if flags.Changed("key") {
			if request.KeyColumns, err = parseKeyFlag(*key); err != nil {
				return err
			}
		} else if request.ShardCount != 0 || len(request.TableKeys)+len(request.Lookups.Columns) > 0 || request.Lookups.OmitsDefaults {
			return errors.New("--shards, --table-key, --lookup and --no-default-lookups describe a candidate layout; pass --key too")
		}
		client, err := cluster.createAPIClient()
		if err != nil {
			return err
		}
		routes, err := client.ExplainStatement(command.Context(), request)
		switch {
		case err != nil:
			return err
		case *isJSON:
			return printJSON(command.OutOrStdout(), routes)
		}
		return printRoutes(command.OutOrStdout(), routes)
	}
	return command
}

func printRoutes(writer io.Writer, routes []workflow.ExplainedRoute) error {
	columns := newTableWriter(writer)
	fmt.Fprintln(columns, "STAGE\tKEY\tROUTE")
	for _, route := range routes {
		key := "both"
		if route.Key != nil {
			key = strings.Join(route.Key, ", ")
		}
		fmt.Fprintf(columns, "%s\t%s\t%s\n", route.Stage, key, formatRoute(route))
	}
	return columns.Flush()
}

func formatRoute(route workflow.ExplainedRoute) string {
	shardCount := len(route.Shards)
	names := strings.Join(route.Shards[:min(shardCount, maxListedShardCount)], ", ")
	if shardCount > maxListedShardCount {
		names += ", ..."
	}
	switch {
	case route.Refusal != "" && route.UsesLookup:
		return "refused, unless a lookup finds the rows on one shard: " + route.Refusal
	case route.Refusal != "":
		return "refused: " + route.Refusal
	case route.UsesGather:
		return fmt.Sprintf("the rows of up to %d shards, gathered on one", shardCount)
	case shardCount == 1:
		return "1 shard: " + names
	case route.UsesLookup:
		return fmt.Sprintf("a lookup, then those of %d shards that have the rows", shardCount)
	case route.IsAtomicWrite:
		return fmt.Sprintf("%d shards, by two-phase commit: %s", shardCount, names)
	}
	return fmt.Sprintf("%d shards: %s", shardCount, names)
}
