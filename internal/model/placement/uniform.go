package placement

import (
	"fmt"
	"math"
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// tenantShift is the number of low id bits that do not depend on the first
// column of a composite key. A tenant is the set of ids that share the other
// bits, so a boundary whose low tenantShift bits are zero splits no tenant.
const tenantShift = 32

// ValidateShardCount returns an error unless a layout can have shardCount shards.
func ValidateShardCount(shardCount int) error {
	if shardCount < 1 || shardCount > shardmap.MaxShardCount {
		return fmt.Errorf("the shard count is %d; it must be 1 to %d", shardCount, shardmap.MaxShardCount)
	}
	return nil
}

// CreateUniformLayout returns a layout with one range for each shard, all of equal width.
func CreateUniformLayout(layoutID, shardCount int, keyColumns []string, tables []catalog.Table, overrides ...catalog.TableKey,
) (*shardmap.Layout, error) {
	if err := ValidateShardCount(shardCount); err != nil {
		return nil, err
	}
	if err := catalog.ValidateKey(keyColumns); err != nil {
		return nil, err
	}
	tableKeys, keyErrors := BuildTableKeys(keyColumns, tables, overrides...)
	if len(keyErrors) > 0 {
		return nil, joinKeyErrors(keyErrors)
	}
	layout := &shardmap.Layout{ID: layoutID, KeyColumns: slices.Clone(keyColumns), TableKeys: tableKeys}
	for shardIndex := range shardCount {
		layout.Shards = append(layout.Shards, shardmap.FormatShardName(layoutID, shardIndex))
		layout.LowerBounds = append(layout.LowerBounds, computeUniformBound(shardIndex, shardCount))
		layout.RangeShards = append(layout.RangeShards, shardIndex)
	}
	return layout, nil
}

// computeUniformBound returns the first id of interval index, of count intervals of equal width that split no tenant.
func computeUniformBound(index, count int) keyspace.ID {
	return (math.MinInt32 + int64(index)<<(64-tenantShift)/int64(count)) << tenantShift
}
