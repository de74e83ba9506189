package applier

import (
	"maps"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// staleRows describes the rows that earlier generations have delivered for the ranges that later ones copy.
type staleRows struct {
	schema *change.Schema
	// sourceRanges has the ranges of Schema.PeerLayout of all sources that copy the same ranges of Schema.RangeLayout, by the latter.
	// The key is empty if the layouts are the same. So the cost of a row rarely depends on the number of sources.
	sourceRanges map[string]shardmap.RangeSet
}

// describeStaleRows returns the stale rows of streams, which is by source.
func describeStaleRows(schema *change.Schema, streams map[string]stream) staleRows {
	stale := staleRows{schema: schema, sourceRanges: map[string]shardmap.RangeSet{}}
	for source, s := range streams {
		key, copied, sourceRanges := s.copiedRanges, shardmap.RangeSet(s.copiedRanges), schema.PeerLayout.GetShardRanges(source)
		if schema.PeerLayout == schema.RangeLayout {
			key, sourceRanges = "", sourceRanges.Intersect(copied)
		} else {
			copied = copied.Intersect(schema.RangeLayout.GetShardRanges(schema.Shard))
		}
		if copied.CountRanges() > 0 {
			stale.sourceRanges[key] = stale.sourceRanges[key].Union(sourceRanges)
		}
	}
	return stale
}

func (s staleRows) isEmpty() bool { return len(s.sourceRanges) == 0 || len(s.schema.Tables) == 0 }

// formatCondition returns the SQL condition that a row of table, or of its parked table, is stale.
func (s staleRows) formatCondition(table *change.Table) string {
	terms := []string{"false"}
	for _, copied := range slices.Sorted(maps.Keys(s.sourceRanges)) {
		term := fencesql.FormatMembershipCondition(s.sourceRanges[copied], formatRangeExpression(s.schema.PeerLayout, table))
		if copied != "" {
			term += " AND " + fencesql.FormatMembershipCondition(shardmap.RangeSet(copied), formatRangeExpression(s.schema.RangeLayout, table))
		}
		terms = append(terms, term)
	}
	return "(" + strings.Join(terms, " OR ") + ")"
}
