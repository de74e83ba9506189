package workflow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/lookupindex"
	"github.com/pgrekey/pgrekey/internal/model/placement"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
	"github.com/pgrekey/pgrekey/internal/sql/shadow"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// checkTraffic is preflight.Plan.CheckTraffic and CheckCPU for the routers' traffic.
func (w *Workflow) checkTraffic(ctx context.Context, request preflight.Request, plan *preflight.Plan) error {
	if w.Traffic == nil {
		return nil
	}
	traffic, err := w.Traffic.CollectReport(ctx, plan.Target)
	if err != nil {
		return err
	}
	if err := plan.CheckTraffic(traffic, request.AllowsBrokenTraffic); err != nil || request.AllowsOverload {
		return err
	}
	return plan.CheckCPU()
}

// ExplainRequest asks for the routes of one statement.
type ExplainRequest struct {
	SQL        string `json:"sql"`
	SearchPath string `json:"search_path"`
	// Parameters has the first parameters in text format. The others are NULL, which routes like any one value.
	Parameters []string `json:"parameters,omitempty"`
	// IsolationLevel is in lower case, or empty for a statement outside a transaction.
	IsolationLevel string `json:"isolation_level,omitempty"`
	// KeyColumns, unless nil, is the key of a candidate layout, which the remaining fields describe as in preflight.Request.
	KeyColumns []string            `json:"key_columns,omitempty"`
	ShardCount int                 `json:"shard_count,omitempty"`
	TableKeys  []catalog.TableKey  `json:"table_keys,omitempty"`
	Lookups    lookupindex.Request `json:"lookups,omitzero"`
}

// ExplainedRoute is the route of a statement under one map.
type ExplainedRoute struct {
	// Stage is "current", "now" (only in a move), "during" (with half of the ranges moved) or "target".
	Stage string `json:"stage"`
	// Key has the key columns of a stage with one layout.
	Key []string `json:"key,omitempty"`
	shadow.Outcome
}

// ExplainStatement returns the routes of a statement in the current layout and in that of the request or of the running move.
// It does not run it.
func (w *Workflow) ExplainStatement(ctx context.Context, request ExplainRequest) ([]ExplainedRoute, error) {
	state, err := w.loadState(ctx)
	if err != nil {
		return nil, err
	}
	shardMap := state.Map
	target, err := buildExplainedTarget(shardMap, request)
	if err != nil {
		return nil, RefusedError{err}
	}
	planner, err := w.createPlanner(ctx, state)
	if err != nil {
		return nil, err
	}
	transaction, err := buildExplainedTransaction(planner, shardMap, request)
	if err != nil {
		return nil, err
	}
	if target == nil {
		return []ExplainedRoute{{"current", shardMap.Current.KeyColumns, shadow.SimulateTransaction(planner, shardMap, transaction)}}, nil
	}
	outcomes := shadow.BuildStages(shardMap, target).Simulate(shadow.SimulateTransaction, planner, transaction)
	routes := []ExplainedRoute{
		{"current", shardMap.Current.KeyColumns, outcomes.Before}, {"during", nil, outcomes.During}, {"target",
			target.KeyColumns, outcomes.After},
	}
	if shardMap.Move != nil && request.KeyColumns == nil {
		routes = append(routes, ExplainedRoute{"now", nil, shadow.SimulateTransaction(planner, shardMap, transaction)})
	}
	return routes, nil
}

// buildExplainedTarget returns nil without a candidate key and a move. A candidate has equal ranges, since only a plan samples the data.
func buildExplainedTarget(shardMap *shardmap.Map, request ExplainRequest) (*shardmap.Layout, error) {
	if request.KeyColumns == nil {
		if shardMap.Move == nil {
			return nil, nil
		}
		return shardMap.Move.Target, nil
	}
	shardCount := cmp.Or(request.ShardCount, max(2, len(shardMap.Current.Shards)))
	target, err := placement.CreateUniformLayout(shardMap.LastLayoutID+1, shardCount, request.KeyColumns,
		shardMap.Tables, request.TableKeys...)
	if err != nil {
		return nil, err
	}
	var columnErrors []error
	target.Lookups, columnErrors = lookupindex.ChooseIndexes(shardMap.Tables, shardMap.Current, target, request.Lookups)
	return target, errors.Join(columnErrors...)
}

func buildExplainedTransaction(planner *sqlroute.Planner, shardMap *shardmap.Map, request ExplainRequest) (*shadow.Transaction, error) {
	if levels := []string{"read committed", "repeatable read", "serializable"}; request.IsolationLevel != "" &&
		!slices.Contains(levels, request.IsolationLevel) {
		return nil, newRefusalError("--isolation is %q; use one of: %s", request.IsolationLevel, strings.Join(levels, ", "))
	}
	texts, err := sqlroute.SplitStatements(request.SQL)
	if err != nil {
		return nil, RefusedError{err}
	} else if len(texts) != 1 {
		return nil, newRefusalError("the text has %d statements; give exactly one", len(texts))
	}
	statement := shadow.Statement{SQL: texts[0], SearchPath: sqlroute.ParseSearchPath(request.SearchPath, "")}
	plan, err := planner.GetPlan(shardMap, statement.SearchPath, statement.SQL)
	switch {
	case err != nil:
		return nil, newRefusalError("a router refuses the statement in every layout: %w", err)
	case !plan.Kind.IsRouted():
		return nil, newRefusalError("%s has no route of its own; give a SELECT, INSERT, UPDATE or DELETE",
			cmp.Or(plan.CommandTag, "the statement"))
	case len(request.Parameters) > plan.ParameterCount:
		return nil, newRefusalError("%d values were given, but the statement has %d parameters", len(request.Parameters), plan.ParameterCount)
	}
	statement.Values = make([][]byte, plan.ParameterCount)
	for index, parameter := range request.Parameters {
		statement.Values[index] = []byte(parameter)
	}
	transaction := &shadow.Transaction{Statements: []shadow.Statement{statement}}
	if request.IsolationLevel != "read committed" { // At that level a statement has the route that it has alone.
		transaction.IsolationLevel = request.IsolationLevel
	}
	return transaction, nil
}

// createPlanner returns a planner with the views and functions of the first serving shard that answers.
func (w *Workflow) createPlanner(ctx context.Context, state *shardmap.State) (planner *sqlroute.Planner, err error) {
	for _, shard := range state.Map.GetServingLayout().Shards {
		var definitions *catalog.Definitions
		if definitions, err = w.readDefinitions(ctx, shard); err == nil {
			planner = sqlroute.NewPlanner()
			planner.SetDefinitions(definitions)
			return planner, nil
		}
	}
	return nil, fmt.Errorf("no shard answered: %w", err)
}

func (w *Workflow) readDefinitions(ctx context.Context, shard string) (definitions *catalog.Definitions, err error) {
	err = w.getPrimaries(nil).RunOnShard(ctx, shard, func(ctx context.Context, conn *pgx.Conn, _ string) (err error) {
		definitions, err = introspect.ReadDefinitions(ctx, conn)
		return err
	})
	return definitions, err
}
