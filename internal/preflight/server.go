package preflight

import (
	"context"
	_ "embed" // Required by go:embed.
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/catalog"
	"github.com/pgrekey/pgrekey/internal/postgres"
	"github.com/pgrekey/pgrekey/internal/sequence"
	"github.com/pgrekey/pgrekey/internal/shardmap"
)

//go:embed privileges.sql
var privilegesQuery string

// ListMissingPrivileges returns a problem for each privilege that the role of conn needs as the administrator and lacks.
func ListMissingPrivileges(ctx context.Context, conn *pgx.Conn) ([]Problem, error) {
	problems, err := catalog.Query(ctx, conn, privilegesQuery, pgx.RowToStructByPos[Problem])
	if err != nil {
		return nil, fmt.Errorf("read the privileges: %w", err)
	}
	return problems, nil
}

// ListUnsupported returns a problem for each object or setting of the server of conn that a move cannot handle.
func ListUnsupported(ctx context.Context, conn *pgx.Conn) ([]Problem, error) {
	problems, err := catalog.Query(ctx, conn, unsupportedQuery, pgx.RowToStructByPos[Problem])
	if err != nil {
		return nil, fmt.Errorf("read the unsupported objects and settings: %w", err)
	}
	version := conn.PgConn().ParameterStatus("server_version")
	if update := postgres.FindRequiredUpdate(version); update != "" {
		problems = append(problems, Problem{Reason: "the server is PostgreSQL " + version + ", whose replication can lose writes", Remedy: "update it to " + update + " or later"})
	}
	return problems, nil
}

// CheckCurrentShards runs the checks of CreatePlan that do not depend on the new key, and returns the sequences of each shard.
func CheckCurrentShards(ctx context.Context, connector *postgres.Connector, state *shardmap.State) ([]sequence.ShardStates, error) {
	sources := make([]*source, len(state.Map.Current.Shards))
	for index, shard := range state.Map.Current.Shards {
		sources[index] = &source{shard: shard}
		defer sources[index].closeConnection(ctx)
	}
	err := inspectSources(ctx, connector, state, sources)
	if err != nil {
		return nil, err
	}
	var findings report
	findings.checkSources(sources)
	shards := make([]sequence.ShardStates, len(sources))
	for index, source := range sources {
		shards[index] = sequence.ShardStates{Shard: source.shard, States: source.sequences}
	}
	return shards, findings.getRefusal()
}
