package preflight

import (
	"context"
	_ "embed" // Required by go:embed.
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/refusal"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
	"github.com/pgrekey/pgrekey/internal/shard/sequence"
)

//go:embed privileges.sql
var privilegesQuery string

// ListMissingPrivileges returns a problem for each privilege that the role of conn needs as the administrator and lacks.
func ListMissingPrivileges(ctx context.Context, conn *pgx.Conn) ([]refusal.Problem, error) {
	problems, err := introspect.QueryCatalog(ctx, conn, privilegesQuery, pgx.RowToStructByPos[refusal.Problem])
	if err != nil {
		return nil, fmt.Errorf("read the privileges: %w", err)
	}
	return problems, nil
}

//go:embed implicitoperator.sql
var implicitOperatorTemplate string

var implicitOperatorQuery = strings.NewReplacer(":overloads", postgres.OverloadsQuery,
	":implicit_operator_views", introspect.ImplicitOperatorViews,
	":superuser_roles", postgres.SuperuserRolesQuery).Replace(implicitOperatorTemplate)

// ListUnsupported returns a problem for each object or setting of the server of conn that a move cannot handle.
func ListUnsupported(ctx context.Context, conn *pgx.Conn) ([]refusal.Problem, error) {
	problems, err := introspect.QueryCatalog(ctx, conn, unsupportedQuery, pgx.RowToStructByPos[refusal.Problem])
	if err != nil {
		return nil, fmt.Errorf("read the unsupported objects and settings: %w", err)
	}
	sessionProblems, err := introspect.QueryCatalog(ctx, conn, sessionDependentQuery, pgx.RowToStructByPos[refusal.Problem])
	if err != nil {
		return nil, fmt.Errorf("read the functions of indexes, generated columns and partition keys: %w", err)
	}
	operatorProblems, err := introspect.QueryCatalog(ctx, conn, implicitOperatorQuery, pgx.RowToStructByPos[refusal.Problem])
	if err != nil {
		return nil, fmt.Errorf("read the objects with implicit operators: %w", err)
	}
	problems = append(append(problems, sessionProblems...), operatorProblems...)
	version := conn.PgConn().ParameterStatus("server_version")
	if update := postgres.FindRequiredUpdate(version); update != "" {
		problems = append(problems, refusal.Problem{
			Reason: "the server is PostgreSQL " + version + ", whose replication can lose writes", Remedy: "update it to " + update + " or later",
		})
	}
	return problems, nil
}

// CheckCurrentShards runs the checks of CreatePlan for the current layout and its key, and returns the sequences of each shard.
func CheckCurrentShards(ctx context.Context, connector *postgres.Connector, state *shardmap.State, assumed Assumptions,
) ([]sequence.ShardStates, error) {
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
	findings.checkFirstLayout(state.Map, sources[0].definitions, assumed)
	shards := make([]sequence.ShardStates, len(sources))
	for index, source := range sources {
		shards[index] = sequence.ShardStates{Shard: source.shard, States: source.sequences}
	}
	return shards, findings.getRefusal()
}
