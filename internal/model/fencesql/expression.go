package fencesql

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// FormatRangeExpression returns the SQL equivalent of layout.FindRange for the SQL expression id.
func FormatRangeExpression(layout *shardmap.Layout, id string) string {
	return "(" + formatBucketExpression(id, layout.LowerBounds) + " - 1)"
}

// FormatPlacementCondition returns the SQL condition that layout assigns a row of
// the table called tableName to shard. qualifier is as for keyspace.Key.FormatIDExpression.
func FormatPlacementCondition(layout *shardmap.Layout, shard, tableName, qualifier string) string {
	// The bounds at which the shard's intervals start and end: an odd bucket is inside one.
	var bounds []keyspace.ID
	for rangeIndex, shardIndex := range layout.RangeShards {
		if isInside := len(bounds)%2 == 1; isInside != (shardIndex != shardmap.NoShard && layout.Shards[shardIndex] == shard) {
			bounds = append(bounds, layout.LowerBounds[rangeIndex])
		}
	}
	return "(" + formatBucketExpression(layout.TableKeys[tableName].FormatIDExpression(qualifier), bounds) + " % 2 = 1)"
}

// FormatMembershipCondition returns the SQL condition that the SQL expression rangeIndex is in ranges.
func FormatMembershipCondition(ranges shardmap.RangeSet, rangeIndex string) string {
	return fmt.Sprintf("(pg_catalog.get_bit(X'%x', %s) = 1)", []byte(ranges), rangeIndex)
}

func formatBucketExpression(id string, bounds []keyspace.ID) string {
	return "pg_catalog.width_bucket(" + id + ", " + FormatBounds(bounds) + ")"
}

// FormatBounds returns a constant of type bigint[].
func FormatBounds(bounds []keyspace.ID) string {
	elements := make([]string, len(bounds))
	for index, bound := range bounds {
		elements[index] = strconv.FormatInt(bound, 10)
	}
	return "'{" + strings.Join(elements, ",") + "}'::bigint[]"
}
