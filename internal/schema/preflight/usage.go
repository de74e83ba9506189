package preflight

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/placement"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// Each status takes this sample, so it is far smaller than a plan's. A tenant with half of a shard has a standard error of about 6%.
const (
	usagePagesPerShard  = 256
	usageWritesPerShard = 256
)

// Usage is the present size and write load of the serving shards and of their heaviest tenants.
type Usage struct {
	// KeyColumns is that of the current layout.
	KeyColumns []string     `json:"key_columns"`
	Shards     []ShardUsage `json:"shards"`
	// Tenants is in descending order of the larger of a tenant's shares of bytes and of writes.
	Tenants []TenantEstimate `json:"tenants"`
	// Reliefs has an element for each shard with more than overloadRatio times the mean.
	Reliefs []Relief `json:"reliefs"`
}

// ShardUsage is the usage of one shard. Bytes estimates the live rows of its sharded tables.
type ShardUsage struct {
	ShardEstimate
	// DiskBytes has all tables of the application, with their indexes and free space.
	DiskBytes int64 `json:"disk_bytes"`

	// tenants is by placement.GetTenantStart. It has no load if the shard's log cannot be read.
	tenants map[keyspace.ID]placement.Weight
	// transactionCount is the number of transactions from which WritesPerSecond was computed.
	transactionCount int64
}

// MeasureUsage samples the shards of the current layout. No move may be running, since its follower rows would count.
func MeasureUsage(ctx context.Context, connector *postgres.Connector, state *shardmap.State) (*Usage, error) {
	current := state.Map.Current
	sources := make([]*source, len(current.Shards))
	for index, shard := range current.Shards {
		sources[index] = &source{shard: shard, labels: newKeyLabels()}
		defer sources[index].closeConnection(ctx)
	}
	if err := runOnSources(ctx, sources, func(ctx context.Context, s *source) error { return s.sampleUsage(ctx, connector, state) }); err != nil {
		return nil, err
	}
	usage, labels := &Usage{KeyColumns: current.KeyColumns}, map[keyspace.ID]string{}
	for _, source := range sources {
		usage.Shards = append(usage.Shards, source.summarizeUsage())
		maps.Copy(labels, source.labels.tenants)
	}
	usage.addTenants(labels)
	usage.addReliefs(current, labels, state.IsAttached(current))
	return usage, nil
}

func (s *source) sampleUsage(ctx context.Context, connector *postgres.Connector, state *shardmap.State) (err error) {
	if err := s.openConnections(ctx, connector, state); err != nil {
		return err
	}
	if err := s.readTables(ctx, state.Map); err != nil {
		return err
	}
	if s.tableSizes, err = readTableSizes(ctx, s.conn); err != nil {
		return err
	}
	tables, total := s.listSampledTables(&shardmap.Layout{TableKeys: listCurrentKeys(state.Map.Current, s.tables)})
	for _, table := range tables {
		if err := s.sampleBytes(ctx, table, max(usagePagesPerShard*table.TotalPages/total.TotalPages, minPagesPerTable)); err != nil {
			return fmt.Errorf("sample table %s: %w", table.Name, err)
		}
	}
	return s.measureRate(ctx, tables, usageWritesPerShard)
}

func (s *source) summarizeUsage() ShardUsage {
	rate := s.computeWriteRate()
	usage := ShardUsage{
		ShardEstimate: newShardEstimate(s.shard, placement.Weight{Bytes: placement.SumWeights(s.samples).Bytes, Load: rate}),
		tenants:       map[keyspace.ID]placement.Weight{}, transactionCount: s.lastCounter.value - s.firstCounter.value,
	}
	for _, size := range s.tableSizes {
		usage.DiskBytes += int64(size.DiskBytes)
	}
	for _, sample := range append(placement.DistributeLoad(s.writtenIDs, rate, nil), s.samples...) {
		start := placement.GetTenantStart(sample.ID)
		usage.tenants[start] = usage.tenants[start].Add(sample.Weight)
	}
	return usage
}

func (u *Usage) sumWeights() (total placement.Weight) {
	for _, shard := range u.Shards {
		total = total.Add(placement.Weight{Bytes: float64(shard.Bytes), Load: shard.WritesPerSecond})
	}
	return total
}

// isIdle reports whether too few writes were seen to compare their rates.
func (u *Usage) isIdle() bool {
	return !slices.ContainsFunc(u.Shards, func(shard ShardUsage) bool { return shard.transactionCount >= minTransactionCount })
}

func (u *Usage) addTenants(labels map[keyspace.ID]string) {
	tenants := map[keyspace.ID]TenantEstimate{}
	for _, shard := range u.Shards {
		for start, weight := range shard.tenants {
			sum := tenants[start]
			tenants[start] = TenantEstimate{
				Value: labels[start], Bytes: sum.Bytes + int64(weight.Bytes), WritesPerSecond: sum.WritesPerSecond + weight.Load,
				Shards: append(sum.Shards, shard.Shard),
			}
		}
	}
	total, isIdle := u.sumWeights(), u.isIdle()
	computeShare := func(tenant TenantEstimate) float64 {
		share := float64(tenant.Bytes) / max(total.Bytes, 1)
		if isIdle {
			return share
		}
		return max(share, tenant.WritesPerSecond/total.Load)
	}
	u.Tenants = slices.SortedFunc(maps.Values(tenants), func(left, right TenantEstimate) int {
		return cmp.Or(cmp.Compare(computeShare(right), computeShare(left)), cmp.Compare(left.Value, right.Value))
	})
	u.Tenants = u.Tenants[:min(len(u.Tenants), heaviestTenantCount)]
}
