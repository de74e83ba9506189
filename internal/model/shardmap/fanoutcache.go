package shardmap

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
)

// FanOutCache keeps the destinations of a statement without the newest key, which take time and memory for every range.
// It is safe for concurrent use, and a nil cache keeps nothing.
type FanOutCache struct {
	last atomic.Pointer[fanOut]
}

// fanOut has the destinations of all rows for one assignment of owners.
type fanOut struct {
	// layout is the target of a move that is fenced by range, and else the serving layout. moved is nil in the latter case.
	layout, current *Layout
	moved           RangeSet
	destinations    []Destination
	// sourceCount is the number of leading destinations that are old shards of such a move.
	sourceCount int
}

// AppendDestinations equals shardMap.AppendDestinations. The caller must not modify the sets of the destinations.
func (c *FanOutCache) AppendDestinations(shardMap *Map, destinations []Destination, currentIDs, targetIDs keyspace.Interval,
) []Destination {
	key, ids := fanOut{layout: shardMap.GetServingLayout(), current: shardMap.Current}, targetIDs
	isFenced := shardMap.Move.IsFencedByRange()
	if isFenced {
		key.layout, key.moved = shardMap.Move.Target, shardMap.Move.Moved
	} else if key.layout == shardMap.Current {
		ids = currentIDs
	}
	if c == nil || ids != keyspace.FullInterval || isFenced && (shardMap.Move.IsPartial() || key.moved.isEmpty()) {
		return shardMap.AppendDestinations(destinations, currentIDs, targetIDs)
	}
	cached := c.last.Load()
	if cached == nil || cached.layout != key.layout || cached.current != key.current || !bytes.Equal(cached.moved, key.moved) {
		cached = &fanOut{layout: key.layout, current: key.current, moved: slices.Clone(key.moved)}
		cached.destinations = shardMap.AppendDestinations(nil, keyspace.FullInterval, keyspace.FullInterval)
		if isFenced {
			cached.sourceCount = slices.IndexFunc(cached.destinations, func(d Destination) bool { return key.layout.HasShard(d.Shard) })
		}
		c.last.Store(cached)
	}
	if cached.sourceCount > 0 {
		destinations = shardMap.Current.appendDestinations(destinations, currentIDs, cached.destinations[0])
	}
	return append(destinations, cached.destinations[cached.sourceCount:]...)
}
