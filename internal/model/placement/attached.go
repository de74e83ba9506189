package placement

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// ExistingRule is how an application has placed its rows so far. docs/attach.md explains the fields.
type ExistingRule struct {
	Function keyspace.FunctionName `yaml:"function"`
	Encoding keyspace.Encoding     `yaml:"encoding"`
	Bounds   []string              `yaml:"bounds"`
	// Buckets has the shard index of each bucket. Without it, bucket i is on shard i.
	Buckets []int `yaml:"buckets"`
	// DefaultShard is the index of the shard with the NULL keys and the tables without the key. It defaults to that of bucket 0.
	DefaultShard *int `yaml:"default_shard"`
}

// ApplyRule makes layout, a result of CreateUniformLayout, place rows by rule.
func ApplyRule(layout *shardmap.Layout, rule ExistingRule) error {
	if len(layout.KeyColumns) != 1 {
		return fmt.Errorf("the key has %d columns, but an existing key function takes one", len(layout.KeyColumns))
	}
	buckets := rule.Buckets
	if len(buckets) == 0 {
		buckets = layout.RangeShards
	}
	if len(buckets) > shardmap.MaxRangeCount {
		return fmt.Errorf("the bucket table has %d entries; the limit is %d", len(buckets), shardmap.MaxRangeCount)
	}
	hasKeyColumn := false
	for _, key := range layout.TableKeys {
		if len(key.Columns) == 0 {
			continue
		}
		function, err := keyspace.NewFunction(rule.Function, key.Columns[0].Type, len(buckets), rule.Encoding, rule.Bounds)
		if err != nil {
			return err
		}
		key.Columns[0].Function, hasKeyColumn = function, true
	}
	if !hasKeyColumn {
		return errors.New("the database has no sharded table; check the database name and the key")
	}
	layout.LowerBounds, layout.RangeShards = nil, nil
	for id, shardIndex := range append([]int{*cmp.Or(rule.DefaultShard, &buckets[0])}, buckets...) {
		if shardIndex < 0 || shardIndex >= len(layout.Shards) {
			return fmt.Errorf("shard index %d in buckets or default_shard is not from 0 to %d", shardIndex, len(layout.Shards)-1)
		}
		if id == 0 || shardIndex != layout.RangeShards[len(layout.RangeShards)-1] {
			layout.LowerBounds, layout.RangeShards = append(layout.LowerBounds, keyspace.ID(id)), append(layout.RangeShards, shardIndex)
		}
	}
	layout.LowerBounds[0] = math.MinInt64
	return nil
}
