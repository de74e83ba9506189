package preflight

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/placement"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
)

// PartialRequest describes a move that keeps the key and most shards. Exactly one of its first three fields is set.
type PartialRequest struct {
	// SourceShards has the shards that the new ones replace.
	SourceShards []string `json:"source_shards,omitempty"`
	// AddsShards fills the new shards from all others, which keep serving.
	AddsShards bool `json:"adds_shards,omitempty"`
	// Tenant gets the only new shard. The controller computes its Interval.
	Tenant *shardmap.IsolatedTenant `json:"tenant,omitempty"`
}

// IsRequestOf reports whether r, which may be nil, asks for a move like that to target, apart from the number of shards.
func (r *PartialRequest) IsRequestOf(target *shardmap.Layout) bool {
	if r == nil || !target.IsPartial() {
		return r == nil && !target.IsPartial()
	}
	isolated, movingIDs := target.IsolatedTenants, target.LowerBounds[target.ListAllRanges()[0]]
	isIsolation := target.HasServingSource() && len(isolated) > 0 && isolated[len(isolated)-1].Interval.First == movingIDs
	switch {
	case r.Tenant != nil:
		return isIsolation && isolated[len(isolated)-1].Value == r.Tenant.Value
	case r.AddsShards:
		return target.HasServingSource() && !isIsolation
	}
	return !target.HasServingSource() &&
		slices.Equal(slices.Sorted(slices.Values(r.SourceShards)), slices.Sorted(slices.Values(target.ListSources())))
}

// checkPartialRequest needs no shard.
func (r *report) checkPartialRequest(state *shardmap.State, request Request) {
	current, partial := state.Map.Current, request.Partial
	if len(partial.SourceShards) == 0 && !partial.AddsShards && partial.Tenant == nil {
		r.addProblem("--source-shards is empty", "use the names in `pgrekey cluster status`")
	}
	for index, shard := range partial.SourceShards {
		if !current.HasShard(shard) {
			r.addProblem(fmt.Sprintf("--source-shards has %q, which is not a serving shard", shard), "use the names in `pgrekey cluster status`")
		} else if slices.Contains(partial.SourceShards[:index], shard) {
			r.addProblem(fmt.Sprintf("--source-shards has %q twice", shard), "name each shard once")
		}
	}
	if shardCount := len(current.Shards) - len(partial.SourceShards) + request.ShardCount; shardCount > shardmap.MaxShardCount {
		r.addProblem(fmt.Sprintf("the cluster would have %d shards, and the limit is %d", shardCount, shardmap.MaxShardCount), "add fewer")
	}
	if partial.Tenant != nil && request.ShardCount != 1 {
		r.addProblem(fmt.Sprintf("--isolate-tenant needs one new shard, not %d", request.ShardCount), "pass one target")
	}
	if partial.Tenant != nil && current.UsesExistingFunction() {
		r.addProblem("the application's own key function has no range for one tenant",
			"move its bucket with --source-shards, or first run a move with --key")
	}
	if isAttached := state.IsAttached(current); isAttached && request.Targets == nil {
		r.addProblem("the shards are attached, and a partial move keeps some of them", "pass the new databases with --targets or --target")
	} else if !isAttached && request.Targets != nil {
		r.addProblem("the shards are managed, and a partial move keeps some of them", "omit --targets and --target")
	}
}

// checkInheritedConstraints is checkConstraints for a partial move of several shards. Those already separate
// rows by the same key, so the operator need not repeat the assumptions that they were created with.
func (r *report) checkInheritedConstraints(shardMap *shardmap.Map, first *source, keys map[string]keyspace.Key, request Request,
) (canSplitTenants bool) {
	canSplitTenants = new(report).checkConstraints(shardMap.Current, first, keys, keys, request) // An assumption would hide a reason.
	request.AssumeUnique, request.AssumeColocated = []string{AssumeAll}, []string{AssumeAll}
	var assuming report
	assuming.checkConstraints(shardMap.Current, first, keys, keys, request)
	r.problems = append(r.problems, assuming.problems...)
	copyAssumedKeys(first.tables, shardMap.Tables)
	return canSplitTenants
}

// copyAssumedKeys gives the generated keys of tables the IsAssumed of recorded.
func copyAssumedKeys(tables, recorded []catalog.Table) {
	var names []string
	for table, index := range catalog.IterateGeneratedKeys(recorded) {
		if index.IsAssumed {
			names = append(names, table.FormatName()+"."+sqltext.QuoteIdentifier(index.Name))
		}
	}
	MarkAssumedKeys(tables, names)
}

// selectCandidates returns those of sources from which request can take a range.
func selectCandidates(current *shardmap.Layout, request *PartialRequest, sources []*source) []*source {
	shards := request.SourceShards
	if request.Tenant != nil {
		shards = current.ListShards(current.ListRanges(request.Tenant.Interval))
	}
	return slices.DeleteFunc(slices.Clone(sources), func(s *source) bool { return !request.AddsShards && !slices.Contains(shards, s.shard) })
}

// choosePartialLayout sets p.Target from the sampled candidates, and returns its sources. layout has the new shards and the keys.
func (p *Plan) choosePartialLayout(findings *report, current, layout *shardmap.Layout, request *PartialRequest, candidates []*source,
	canSplitTenants bool,
) []*source {
	var samples []placement.Sample
	for _, candidate := range candidates {
		samples = append(samples, candidate.samples...)
	}
	target, err := placement.CreatePartialLayout(current, layout.Shards, samples, placement.PartialRequest{
		Sources: request.SourceShards, Tenant: request.Tenant, CanSplitTenants: canSplitTenants,
	})
	if err != nil {
		findings.addProblem(err.Error(), "ask for other shards, or run a move with --key")
		return nil
	}
	p.Target, target.ID, target.TableKeys, target.Lookups = target, layout.ID, layout.TableKeys, current.Lookups
	if len(current.Lookups) > 0 {
		target.LookupPlacement = new(current.GetLookupPlacement())
	}
	for _, tenant := range current.IsolatedTenants {
		if !slices.Contains(target.IsolatedTenants, tenant) {
			findings.addWarning("tenant %s is no longer isolated, because --shards leaves it no shard of its own", QuoteLabel(tenant.Value))
		}
	}
	sourceShards := target.ListSources()
	return slices.DeleteFunc(candidates, func(s *source) bool { return !slices.Contains(sourceShards, s.shard) })
}

// omitStayingRows reduces the estimates of the sources to the rows that move, and returns their samples.
func (p *Plan) omitStayingRows(samples []placement.Sample) []placement.Sample {
	samples = slices.DeleteFunc(samples, func(sample placement.Sample) bool { return p.Target.FindShardIndex(sample.ID) == shardmap.NoShard })
	share := min(1, placement.SumWeights(samples).Bytes/float64(max(p.EstimatedBytes, 1)))
	p.EstimatedBytes, p.EstimatedRows = int64(share*float64(p.EstimatedBytes)), int64(share*float64(p.EstimatedRows))
	p.ShardedDiskBytes *= share
	return samples
}

const publishedDeletesQuery = `SELECT formatted_name FROM pg_publication_tables JOIN pg_publication USING (pubname)
	JOIN application_relation ON (nspname, relname) = (schemaname, tablename) WHERE pubdelete AND NOT starts_with(pubname, 'pgrekey_') ORDER BY 1`

// checkServingSources refuses what cannot tolerate that a source keeps the moved rows beside its own, and then deletes them.
func (r *report) checkServingSources(ctx context.Context, plan *Plan, sources []*source) error {
	serving := plan.Target.ListServingSources()
	if len(serving) == 0 {
		return nil
	}
	remedy := "use --source-shards, which replaces shards and copies all their rows"
	for _, reason := range plan.SingleCutReasons {
		r.addProblem("the sources would keep serving beside the rows that have moved, and "+strings.TrimSuffix(reason, "."), "or "+remedy)
	}
	for _, source := range sources {
		tables, err := introspect.QueryCatalog(ctx, source.conn, publishedDeletesQuery, pgx.RowTo[string])
		if err != nil {
			return fmt.Errorf("read the publications of shard %s: %w", source.shard, err)
		}
		isSharded := func(table string) bool { return plan.Target.TableKeys[table].Length > 0 }
		if index := slices.IndexFunc(tables, isSharded); index >= 0 && slices.Contains(serving, source.shard) {
			r.addProblem(fmt.Sprintf("shard %s publishes the deletes of table %s, so a subscriber could delete the rows that have moved",
				source.shard, tables[index]), remedy)
		}
	}
	return r.getRefusal()
}
