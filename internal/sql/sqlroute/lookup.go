package sqlroute

import (
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/lookupindex"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// A lookup only removes whole shards from a fan-out. Each remaining shard keeps its
// ranges, so it asserts and filters exactly as it would without the lookup.

// LookupResolver reads the lookup indexes for one call of Plan.Route, which can repeat a request.
type LookupResolver interface {
	// FindRanges returns the ranges of layout that have an entry with one of hashes, or nil if it cannot tell.
	// With acceptsCached, the result may be that of an earlier request.
	FindRanges(layout *shardmap.Layout, hashes []int64, acceptsCached bool) shardmap.RangeSet
}

// appendDestinations appends the shards that together own each relevant row of the reference once. After a lookup there may be none.
func (r *tableReference) appendDestinations(destinations []shardmap.Destination, shardMap *shardmap.Map, in inputs) []shardmap.Destination {
	start := len(destinations)
	destinations = r.appendKeyDestinations(destinations, shardMap, in)
	if in.request.Redirects != nil && r.isInserted && len(destinations)-start == 1 {
		r.applyRedirects(&destinations[start], in)
	}
	if len(destinations)-start < 2 || in.request.Lookups == nil {
		return destinations
	}
	for _, layout := range listOwningLayouts(shardMap) {
		hashes := r.listLookupHashes(shardMap, layout, in)
		if hashes == nil || !slices.ContainsFunc(destinations[start:], func(destination shardmap.Destination) bool {
			return layout.HasShard(destination.Shard)
		}) {
			continue
		}
		if ranges := in.request.Lookups.FindRanges(layout, hashes, in.request.acceptsCachedLookup); ranges != nil {
			in.request.hasUsedLookup = true
			destinations = destinations[:start+len(removeOtherShards(destinations[start:], shardMap, layout, ranges))]
		}
	}
	return destinations
}

// listOwningLayouts returns the layouts that can own a range.
func listOwningLayouts(shardMap *shardmap.Map) []*shardmap.Layout {
	if shardMap.Move.IsFencedByRange() {
		return []*shardmap.Layout{shardMap.Current, shardMap.Move.Target}
	}
	return []*shardmap.Layout{shardMap.GetServingLayout()}
}

// SelectLookupRanges returns those of a lookup's ranges that select a shard of layout. A range that has not moved selects no new shard.
func SelectLookupRanges(shardMap *shardmap.Map, layout *shardmap.Layout, ranges shardmap.RangeSet) []int {
	if move := shardMap.Move; move.IsFencedByRange() && layout == move.Target {
		return slices.DeleteFunc(ranges.ListRanges(), func(rangeIndex int) bool { return !move.IsMoved(rangeIndex) })
	}
	return ranges.ListRanges()
}

// removeOtherShards removes the shards of layout that own none of ranges, which are ranges of layout.
func removeOtherShards(destinations []shardmap.Destination, shardMap *shardmap.Map, layout *shardmap.Layout, ranges shardmap.RangeSet,
) []shardmap.Destination {
	isSelected := make([]bool, len(layout.Shards))
	for _, rangeIndex := range SelectLookupRanges(shardMap, layout, ranges) {
		isSelected[layout.RangeShards[rangeIndex]] = true
	}
	kept, nextIndex := destinations[:0], 0
	for _, destination := range destinations {
		// The destinations usually follow the layout's order, which makes the searches linear in all.
		index := nextIndex
		if index < len(layout.Shards) && layout.Shards[index] == destination.Shard {
			nextIndex++
		} else if index = slices.Index(layout.Shards[nextIndex:], destination.Shard); index >= 0 {
			index += nextIndex
			nextIndex = index + 1
		} else {
			index = slices.Index(layout.Shards[:nextIndex], destination.Shard)
		}
		if index < 0 || isSelected[index] {
			kept = append(kept, destination)
		}
	}
	return kept
}

// listLookupHashes returns the hashes of the reference's values in the most selective index of layout, or nil if none applies.
//
// A reference with a value of the layout's key uses no index. Its shards are few, and in a move
// they need not include an old one, which lookupindex.IsComplete relies on.
func (r *tableReference) listLookupHashes(shardMap *shardmap.Map, layout *shardmap.Layout, in inputs) (hashes []int64) {
	keyColumns := layout.TableKeys[r.tableName].Columns
	if r.isInserted || len(keyColumns) == 0 || r.findConstraint(keyColumns[0].Name) != nil || !lookupindex.IsComplete(shardMap, layout) {
		return nil
	}
	for position, index := range layout.Lookups {
		// With more values than shards, the lookups would cost more than the fan-out.
		ids := r.listIDs(index.TableKeys[r.tableName], in, len(layout.GetLookupPlacement().Shards))
		if len(ids) > 0 && (hashes == nil || len(ids) < len(hashes) || len(ids) == len(hashes) && index.IsUnique) {
			for valueIndex, id := range ids {
				ids[valueIndex] = lookupindex.ComputeHash(position, id)
			}
			hashes = ids
		}
	}
	return hashes
}

// listIDs returns the id under key of each combination of the reference's values, or nil if one is unknown or there are more than maxCount.
func (r *tableReference) listIDs(key keyspace.Key, in inputs, maxCount int) (ids []keyspace.ID) {
	if len(key.Columns) == 0 {
		return nil
	}
	combinations := [][]uint64{nil}
	for _, column := range key.Columns {
		hashes := r.findConstraint(column.Name).listHashes(in, nil)
		if hashes == nil || len(combinations)*len(hashes) > maxCount {
			return nil
		}
		combinations = extendPrefixes(combinations, hashes)
	}
	for _, combination := range combinations {
		ids = append(ids, key.ComputeID(combination))
	}
	return ids
}

// extendPrefixes returns each of prefixes followed by each of hashes.
func extendPrefixes(prefixes [][]uint64, hashes []uint64) [][]uint64 {
	extended := make([][]uint64, 0, len(prefixes)*len(hashes))
	for _, prefix := range prefixes {
		for _, hash := range hashes {
			extended = append(extended, append(slices.Clip(prefix), hash))
		}
	}
	return extended
}

// selectShardWithoutRows returns a shard for a statement whose lookups found no entry. It computes the result for no rows.
func (q *query) selectShardWithoutRows(shardMap *shardmap.Map, in inputs) shardmap.Destination {
	candidates := q.references[0].appendKeyDestinations(nil, shardMap, in)
	preferredIndex := slices.IndexFunc(candidates, func(candidate shardmap.Destination) bool {
		return candidate.Shard == in.request.PreferredShard
	})
	selected := candidates[max(0, preferredIndex):][:1]
	if len(q.references) > 1 {
		q.restoreRanges(selected, shardMap, in)
	}
	return selected[0]
}

// restoreRanges gives each of destinations, which it returns, the ranges and the filter that its shard has without the lookups.
// A row that commits after a lookup can be in any of those ranges, or be a follower row.
func (q *query) restoreRanges(destinations []shardmap.Destination, shardMap *shardmap.Map, in inputs) []shardmap.Destination {
	if !in.request.hasUsedLookup || !shardMap.Move.IsFencedByRange() || len(destinations) == 0 {
		return destinations
	}
	request, union := *in.request, destinationUnion{shardMap: shardMap}
	request.Lookups, in.request = nil, &request
	var all []shardmap.Destination
	for index := range q.references {
		all = q.references[index].appendDestinations(all[:0], shardMap, in)
		union.addDestinations(all)
	}
	all = union.appendResult(all[:0])
	for index := range destinations {
		destinations[index] = all[union.indexes[destinations[index].Shard]]
	}
	return destinations
}

// describeLookups sets Route.UsesLookup and Route.CreatesLookupEntry.
func (q *query) describeLookups(shardMap *shardmap.Map, in inputs, route *Route) {
	if !shardMap.HasLookups() || in.request.Lookups != nil && !q.references[len(q.references)-1].isInserted {
		return
	}
	for _, layout := range listOwningLayouts(shardMap) {
		for index := range q.references {
			reference := &q.references[index]
			route.UsesLookup = route.UsesLookup || in.request.Lookups == nil && reference.listLookupHashes(shardMap, layout, in) != nil
			route.CreatesLookupEntry = route.CreatesLookupEntry || reference.isInserted && len(route.destinations) == 1 &&
				hasUniqueLookup(layout, reference.tableName) && layout.HasShard(route.destinations[0].Shard)
		}
	}
}

func hasUniqueLookup(layout *shardmap.Layout, tableName string) bool {
	return slices.ContainsFunc(layout.Lookups, func(index shardmap.LookupIndex) bool {
		return index.IsUnique && index.TableKeys[tableName].Length > 0
	})
}
