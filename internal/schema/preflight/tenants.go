package preflight

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/placement"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	// heaviestTenantCount is the number of tenants that a plan lists.
	heaviestTenantCount = 10
	// maxLabelLength bounds the characters of one key value in a plan.
	maxLabelLength = 64
)

// TenantEstimate is the estimated size and load of one value of the first key column.
type TenantEstimate struct {
	// Value is in PostgreSQL's text format. It is empty for the tables without a key column.
	Value           string  `json:"value"`
	Bytes           int64   `json:"bytes"`
	WritesPerSecond float64 `json:"writes_per_second"`
	// Shards has the shards with sampled rows of the tenant; in a plan, the new ones.
	Shards []string `json:"shards"`
}

// keyLabels has the key values of sampled ids, as text.
type keyLabels struct {
	// tenants is by placement.GetTenantStart, and keys has only ids that were written.
	tenants, keys map[keyspace.ID]string
}

func newKeyLabels() keyLabels { return keyLabels{map[keyspace.ID]string{}, map[keyspace.ID]string{}} }

func (l keyLabels) addTenant(id keyspace.ID, values []string) {
	if len(values) > 0 {
		l.tenants[placement.GetTenantStart(id)] = values[0]
	}
}

func (l keyLabels) addKey(id keyspace.ID, values []string) {
	l.addTenant(id, values)
	l.keys[id] = strings.Join(values, ", ")
}

// formatValuesExpression returns SQL for the values of key as a text array without NULL.
func formatValuesExpression(key keyspace.Key) string {
	values := make([]string, len(key.Columns))
	for index, column := range key.Columns {
		values[index] = fmt.Sprintf("coalesce(left(%s::text, %d), 'NULL')", pgx.Identifier{column.Name}.Sanitize(), maxLabelLength)
	}
	return "ARRAY[" + strings.Join(values, ", ") + "]::text[]"
}

// QuoteLabel returns a key value for a terminal: quoted if it is empty or has a character that needs an escape.
func QuoteLabel(value string) string {
	if quoted := strconv.Quote(value); value == "" || len(quoted) != len(value)+2 {
		return quoted
	}
	return value
}

// addPrediction sets the estimates for p.Target, and warns about the key values that no layout can balance.
func (p *Plan) addPrediction(findings *report, sources []*source, samples []placement.Sample) {
	labels := newKeyLabels()
	for _, source := range sources {
		maps.Copy(labels.tenants, source.labels.tenants)
		maps.Copy(labels.keys, source.labels.keys)
		p.SampledWriteCount += source.sampledWriteCount
	}
	if index := slices.IndexFunc(sources, func(source *source) bool {
		return !source.canReadWAL && source.sampledWriteCount > 0
	}); index >= 0 {
		findings.addWarning("the log of shard %s cannot be read, so the plan underestimates rows that are written repeatedly; "+
			"to count every write, GRANT EXECUTE ON FUNCTION pg_read_binary_file(text, bigint, bigint, boolean) to the administrator",
			sources[index].shard)
	}
	prediction, total := placement.PredictWeights(p.Target, samples), placement.SumWeights(samples)
	p.SplitTenantCount, p.SampledTenantCount = prediction.SplitTenantCount, len(prediction.Tenants)
	p.ExpectedMaxBytes, p.ExpectedMaxWritesPerSecond = prediction.ExpectedMaxWeight.Bytes, prediction.ExpectedMaxWeight.Load
	for index, weight := range prediction.ShardWeights {
		p.After = append(p.After, newShardEstimate(p.Target.Shards[index], weight))
	}
	for _, tenant := range prediction.Tenants[:min(heaviestTenantCount, len(prediction.Tenants))] {
		p.HeaviestTenants = append(p.HeaviestTenants, TenantEstimate{
			Value: labels.tenants[tenant.Start], Bytes: int64(tenant.Bytes), WritesPerSecond: tenant.Load,
			Shards: p.Target.ListShards(tenant.Ranges),
		})
	}
	shardCount := float64(len(p.Target.Shards))
	for _, hot := range prediction.Isolated {
		if slices.ContainsFunc(p.Target.IsolatedTenants, func(tenant shardmap.IsolatedTenant) bool { return tenant.Interval == hot.Interval }) {
			continue
		}
		columns, label := p.Target.KeyColumns, labels.keys[hot.Interval.First]
		if hot.Interval.First != hot.Interval.Last {
			columns, label = columns[:1], labels.tenants[hot.Interval.First]
		}
		findings.addWarning("(%s) = (%s) has %.0f%% of the writes, %.1f times the mean shard, and cannot be split; it gets %s to itself",
			strings.Join(columns, ", "), QuoteLabel(cmp.Or(label, "?")), 100*hot.Load/total.Load, hot.Load*shardCount/total.Load,
			p.Target.Shards[p.Target.FindShardIndex(hot.Interval.First)])
	}
	if keyBytes := prediction.MaxKeyWeight.Bytes; keyBytes*shardCount > total.Bytes && shardCount > 1 {
		findings.addWarning("one value of the new key has %.0f%% of the bytes, %.1f times the mean shard, and cannot be split; "+
			"to split it, add a column to the key",
			100*keyBytes/total.Bytes, keyBytes*shardCount/total.Bytes)
	}
}
