package router

import (
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// The sizes of the tables of a lookupCache, which take 8, at most 32, and 4 MiB.
const (
	singleRangeSlotCount = 1 << 20
	rangeSetSlotCount    = 1 << 14
	locationSlotCount    = 1 << 20
	// rangeIndexMask covers shardmap.MaxRangeCount.
	rangeIndexMask = 1<<16 - 1
)

var shardNameSeed = maphash.MakeSeed()

// lookupCache has the earlier results of lookups and probes, in direct-mapped tables. It only selects the shard of a tentative
// route, so any content gives right answers, and nothing invalidates it.
type lookupCache struct {
	rangeSets [rangeSetSlotCount]atomic.Pointer[cachedRangeSet]
	// singleRanges has the results with one range, as its index below the high bits of the key.
	singleRanges lazyValue[[singleRangeSlotCount]atomic.Uint64]
	// locations has, by sqlroute.Route.LocatorHash or SequenceClassHash, the computeLocationTag of the shard that last had the rows.
	locations lazyValue[[locationSlotCount]atomic.Uint32]
}

// lazyValue allocates a large T at its first use. Under the race detector, such an allocation delays the garbage collector's pauses.
type lazyValue[T any] struct {
	once  sync.Once
	value *T
}

func (l *lazyValue[T]) getValue() *T {
	l.once.Do(func() { l.value = new(T) })
	return l.value
}

type cachedRangeSet struct {
	key    uint64
	ranges shardmap.RangeSet
}

func computeCacheKey(layout *shardmap.Layout, hash int64) uint64 {
	return maphash.Comparable(shardNameSeed, [2]int64{int64(layout.ID), hash})
}

// getRanges returns nil if it has no result for hash. The caller must not modify the set.
func (c *lookupCache) getRanges(layout *shardmap.Layout, hash int64) shardmap.RangeSet {
	key, ranges := computeCacheKey(layout, hash), shardmap.NewRangeSet(layout.CountRanges())
	// The difference is the index of the range if the slot has the key.
	rangeIndex := c.singleRanges.getValue()[key%singleRangeSlotCount].Load() ^ key&^rangeIndexMask
	if rangeIndex < uint64(layout.CountRanges()) { //nolint:gosec // Positive.
		ranges.Add(int(rangeIndex)) //nolint:gosec // It is below the count of ranges.
		return ranges
	}
	if cached := c.rangeSets[key%rangeSetSlotCount].Load(); cached != nil && cached.key == key && len(cached.ranges) == len(ranges) {
		return cached.ranges
	}
	return nil
}

// storeRanges retains ranges. It omits an empty set, so that searches for absent values evict nothing.
func (c *lookupCache) storeRanges(layout *shardmap.Layout, hash int64, ranges shardmap.RangeSet) {
	key := computeCacheKey(layout, hash)
	slot := &c.singleRanges.getValue()[key%singleRangeSlotCount]
	if rangeCount := ranges.CountRanges(); rangeCount == 1 {
		slot.Store(key&^rangeIndexMask | uint64(ranges.ListRanges()[0])) //nolint:gosec // Positive.
	} else if rangeCount > 1 {
		c.rangeSets[key%rangeSetSlotCount].Store(&cachedRangeSet{key, ranges})
		if slot.Load()^key <= rangeIndexMask {
			slot.Store(0)
		}
	}
}

// usedLocationFlag is set in the tag of a location that a request has used. A read-ahead does not evict those.
const usedLocationFlag = 1

func computeLocationTag(hash uint64, shard string) uint32 {
	return uint32((hash^maphash.String(shardNameSeed, shard))>>32) | usedLocationFlag
}

func (c *lookupCache) getLocationSlot(hash uint64) *atomic.Uint32 {
	return &c.locations.getValue()[hash%locationSlotCount]
}

// findLocation returns the index in candidates of the cached location of hash, or -1.
func (c *lookupCache) findLocation(hash uint64, candidates []shardmap.Destination) int {
	slot := c.getLocationSlot(hash)
	tag := slot.Load()
	index := slices.IndexFunc(candidates, func(candidate shardmap.Destination) bool {
		return computeLocationTag(hash, candidate.Shard) == tag|usedLocationFlag
	})
	if index >= 0 && tag&usedLocationFlag == 0 {
		slot.Store(tag | usedLocationFlag)
	}
	return index
}

func (c *lookupCache) storeLocation(hash uint64, shard string) {
	c.getLocationSlot(hash).Store(computeLocationTag(hash, shard))
}

// storeUnusedLocation reports whether it has changed the cache.
func (c *lookupCache) storeUnusedLocation(hash uint64, shard string) bool {
	slot, tag := c.getLocationSlot(hash), computeLocationTag(hash, shard)&^usedLocationFlag
	return slot.Load()&usedLocationFlag == 0 && slot.Swap(tag) != tag
}
