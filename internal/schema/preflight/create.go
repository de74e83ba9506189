package preflight

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/placement"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/sequence"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// CreatePlan inspects the shards of the current layout and returns the plan
// for request. If the move is not safe, the error is a *refusal.Error with every problem.
func CreatePlan(ctx context.Context, connector *postgres.Connector, state *shardmap.State, request Request) (*Plan, error) {
	shardMap := state.Map
	if shardMap == nil {
		return nil, errors.New("the cluster has no shard map; run `pgrekey cluster up` first")
	}
	var findings report
	if request.Partial != nil {
		request.KeyColumns = shardMap.Current.KeyColumns
		findings.checkPartialRequest(state, request)
	}
	findings.checkRequest(shardMap, request)
	if err := findings.getRefusal(); err != nil {
		return nil, err
	}
	sources := make([]*source, len(shardMap.Current.Shards))
	for index, shard := range shardMap.Current.Shards {
		sources[index] = &source{shard: shard, labels: newKeyLabels()}
		defer sources[index].closeConnection(ctx)
	}
	err := inspectSources(ctx, connector, state, sources)
	if err == nil {
		err = runOnSources(ctx, sources, func(ctx context.Context, source *source) error { return source.checkUnreproducedStates(ctx) })
	}
	if err != nil {
		return nil, err
	}

	plan := &Plan{Tables: sources[0].tables, SchemaSum: joinSchemaSums(sources), CurrentKeyColumns: shardMap.Current.KeyColumns}
	canSplitTenants := findings.checkMove(shardMap, request, sources, plan)
	if err := findings.getRefusal(); err != nil {
		return nil, err
	}

	if plan.Target, err = findings.createLayout(state, request, plan); err != nil {
		return nil, err
	}
	if err := findings.checkDefaultIsolation(ctx, sources[0]); err != nil {
		return nil, err
	}
	if request.Partial != nil {
		sources = selectCandidates(shardMap.Current, request.Partial, sources)
	}
	if err := sampleSources(ctx, sources, plan.Target); err != nil {
		return nil, err
	}
	if request.Partial != nil {
		if sources = plan.choosePartialLayout(&findings, shardMap.Current, plan.Target, request.Partial, sources, canSplitTenants); sources == nil {
			return nil, findings.getRefusal()
		}
	}
	plan.addDiskUsage(sources)
	plan.addSourceCosts(sources)
	samples := plan.addSourceEstimates(sources)
	switch {
	case request.Partial != nil:
		samples = plan.omitStayingRows(samples)
	case request.Saved != nil:
		plan.Target.LowerBounds, plan.Target.RangeShards = request.Saved.LowerBounds, request.Saved.RangeShards
	default:
		plan.Target = placement.BalanceRanges(*plan.Target, samples, canSplitTenants)
	}
	plan.CheckedCode = sqlroute.ListShardDependentCode(plan.Tables, sources[0].definitions)
	plan.SingleCutReasons = ListSingleCutReasons(plan.Tables, sources[0].definitions, plan.Target.TableKeys)
	if request.Partial != nil && len(shardMap.Current.Shards) > 1 { // It has accepted no new code.
		plan.CheckedCode = shardMap.CheckedCode
	}
	if err := findings.checkServingSources(ctx, plan, sources); err != nil {
		return nil, err
	}
	plan.addPrediction(&findings, sources, samples)
	plan.Warnings = findings.warnings
	return plan, nil
}

// createLayout returns the target without its final ranges.
func (r *report) createLayout(state *shardmap.State, request Request, plan *Plan) (layout *shardmap.Layout, err error) {
	current, layoutID := state.Map.Current, state.Map.LastLayoutID+1
	layout = &shardmap.Layout{ID: layoutID, TableKeys: plan.CurrentTableKeys}
	if request.Partial == nil {
		if layout, err = placement.CreateUniformLayout(layoutID, request.ShardCount, request.KeyColumns, plan.Tables, request.TableKeys...); err != nil {
			return nil, err
		}
		if err := r.chooseLookups(*current, layout, plan, request.Lookups); err != nil {
			return nil, err
		}
		if slices.Equal(current.KeyColumns, request.KeyColumns) && request.Saved == nil {
			layout.IsolatedTenants = slices.Clone(current.IsolatedTenants[:min(len(current.IsolatedTenants), request.ShardCount-1)])
		}
	}
	if layout.Shards, err = state.ChooseShardNames(layoutID, request.ShardCount); err != nil {
		r.addProblem(err.Error(), "run `pgrekey reshard cleanup`, or lower --shards")
	}
	return layout, r.getRefusal()
}

// checkMove runs every check of the inspected sources, and records the current keys and the sequences in plan.
func (r *report) checkMove(shardMap *shardmap.Map, request Request, sources []*source, plan *Plan) (canSplitTenants bool) {
	r.checkSources(sources)
	r.checkTableCount(plan.Tables)
	plan.CurrentTableKeys = listCurrentKeys(shardMap.Current, plan.Tables)
	var published []publishedTable
	for _, source := range sources {
		published = append(published, source.published...)
	}
	tableKeys := r.checkTables(shardMap, plan, request, published)
	currentKeys := plan.CurrentTableKeys
	if len(sources) == 1 {
		currentKeys = nil
	}
	if request.Partial != nil && len(sources) > 1 {
		canSplitTenants = r.checkInheritedConstraints(shardMap, sources[0], tableKeys, request)
	} else {
		canSplitTenants = r.checkConstraints(shardMap.Current, sources[0], currentKeys, tableKeys, request)
	}
	r.checkSavedLayout(request, shardMap.Current, plan.SchemaSum, canSplitTenants)
	plan.Sequences = r.checkSequences(shardMap.Sequences, sources, request.ShardCount)
	return canSplitTenants
}

func (r *report) checkRequest(shardMap *shardmap.Map, request Request) {
	if shardMap.Move != nil {
		r.addProblem(fmt.Sprintf("a move is already running, in phase %s", shardMap.Move.Phase),
			"end it with `pgrekey reshard retire` or `pgrekey reshard abort`")
	}
	if err := placement.ValidateShardCount(request.ShardCount); err != nil {
		r.addProblem(err.Error(), "correct --shards")
	}
	if err := catalog.ValidateKey(request.KeyColumns); err != nil {
		r.addProblem(err.Error(), "correct --key")
	}
}

func (r *report) checkSequences(recorded []shardmap.Sequence, sources []*source, targetShardCount int) []shardmap.Sequence {
	shards := make([]sequence.ShardStates, len(sources))
	for index, source := range sources {
		shards[index] = sequence.ShardStates{Shard: source.shard, States: source.sequences}
	}
	result := sequence.ReconcileSequences(recorded, shards, targetShardCount)
	for _, err := range result.Errors {
		r.addProblem(err.Reason, err.Remedy)
	}
	r.warnings = append(r.warnings, result.Warnings...)
	return result.Sequences
}

// addSourceEstimates sets Before and the totals, and returns the samples of all sources.
func (p *Plan) addSourceEstimates(sources []*source) []placement.Sample {
	var samples []placement.Sample
	for _, source := range sources {
		estimate := newShardEstimate(source.shard, placement.SumWeights(source.samples))
		p.Before = append(p.Before, estimate)
		p.EstimatedBytes += estimate.Bytes
		p.EstimatedRows += int64(math.Round(source.rowCount))
		samples = append(samples, source.samples...)
	}
	return samples
}

func newShardEstimate(shard string, weight placement.Weight) ShardEstimate {
	return ShardEstimate{Shard: shard, Bytes: int64(math.Round(weight.Bytes)), WritesPerSecond: weight.Load}
}
