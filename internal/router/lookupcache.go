package router

import (
	"os"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/pgrekey/pgrekey/internal/shardmap"
)

// usesLookupCache replaces the reads of the lookup index with a cache that learns from fan-outs. It saves a round
// trip on a hit. It is off because it misses rows, and is only for the measurement in journal/lookup-index.md.
var usesLookupCache = os.Getenv("PGREKEY_EXPERIMENTAL_LOOKUP_CACHE") != ""

type lookupCacheKey struct {
	layoutID int
	hash     int64
}

var lookupCache, _ = lru.New[lookupCacheKey, shardmap.RangeSet](1 << 20)

// findCachedRanges returns nil, which means a fan-out, on a miss.
func (r *lookupReader) findCachedRanges(layout *shardmap.Layout, hashes []int64) shardmap.RangeSet {
	ranges, isCached := lookupCache.Get(lookupCacheKey{layout.ID, hashes[0]})
	if len(hashes) > 1 {
		return nil
	} else if !isCached {
		r.results = append(r.results, lookupResult{layout: layout, hashes: hashes})
	}
	return ranges
}

// learnFromFanOut caches the shards that returned rows.
func (e *execution) learnFromFanOut() {
	for _, miss := range e.lookups.results {
		ranges := shardmap.NewRangeSet(miss.layout.CountRanges())
		for _, p := range e.participants {
			if p.hasMatchedRows() {
				for _, rangeIndex := range miss.layout.GetShardRanges(p.shard).ListRanges() {
					ranges.Add(rangeIndex)
				}
			}
		}
		lookupCache.Add(lookupCacheKey{miss.layout.ID, miss.hashes[0]}, ranges)
	}
}
