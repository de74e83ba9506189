package preflight

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/refusal"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/drift"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

// DescribeSources returns the description of each current shard. If new shards could not behave
// like all of them, the error is a *refusal.Error, and the descriptions are returned too if they were read.
func DescribeSources(ctx context.Context, connector *postgres.Connector, state *shardmap.State, options drift.Options,
) ([]drift.Shard, error) {
	names, cache := state.Map.Current.Shards, drift.NewCache()
	shards := make([]drift.Shard, len(names))
	describeShard := func(ctx context.Context, conn *pgx.Conn, shard string) (err error) {
		if err := checkMaterializedViews(ctx, conn, state.Map.Tables); err != nil {
			return err
		}
		standbys := shardconn.FindStandbys(connector, state, shard)
		shards[slices.Index(names, shard)], err = cache.DescribeShard(ctx, conn, shard, options, standbys)
		return err
	}
	err := shardconn.NewFixedPrimaries(connector, state, state.Map.Database).RunOnShards(ctx, names, describeShard)
	if refused, isRefusal := errors.AsType[*refusal.Error](err); isRefusal { // It applies to every shard.
		return nil, refused
	} else if err != nil {
		return nil, err
	}
	findings := report{problems: ConvertDifferences(drift.CompareShards(shards, nil))}
	if index := slices.IndexFunc(shards, func(shard drift.Shard) bool { return len(shard.HiddenSettingNames) > 0 }); index >= 0 {
		findings.addProblem(fmt.Sprintf("on %s: the server's configuration or the administrator's role sets %s, and the administrator "+
			"cannot list that configuration, which the new shards need", names[index], strings.Join(shards[index].HiddenSettingNames, ", ")),
			"run GRANT EXECUTE ON FUNCTION pg_show_all_file_settings TO the administrator on every shard, "+
				"or repeat these and all custom settings with ALTER DATABASE ... SET")
	}
	return shards, findings.getRefusal()
}

// ConvertDifferences returns a problem for each of differences.
func ConvertDifferences(differences []drift.Difference) (problems []refusal.Problem) {
	for _, difference := range differences {
		problems = append(problems, refusal.Problem{Reason: difference.String(), Remedy: difference.FormatRemedy()})
	}
	return problems
}

// checkMaterializedViews refuses the views whose rows depend on the layout, and can reach a client.
func checkMaterializedViews(ctx context.Context, conn *pgx.Conn, tables []catalog.Table) error {
	views, err := introspect.ReadMaterializedViews(ctx, conn)
	if err != nil {
		return err
	}
	var findings report
	for _, view := range views {
		for _, table := range tables {
			if !table.IsReference && slices.Contains(view.TableNames, table.FormatName()) {
				findings.addProblem(fmt.Sprintf("a function, policy or rule reads materialized view %s, which has each shard's own rows of table %s, "+
					"so its answers would change", view.Name, table.FormatName()), "replace the view with a table")
			}
		}
	}
	return findings.getRefusal()
}
