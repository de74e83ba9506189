package sqlroute

import (
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// maxKeyCombinations bounds the product of the value lists of a key's columns.
// Beyond it a list counts as unknown, which only adds shards.
const maxKeyCombinations = 4096

func (c constraint) evaluateSingle(in inputs) (datum, bool) {
	if !c.isSingleValue() {
		return datum{}, false
	}
	return c[0].evaluateValue(in)
}

// computeKeyHash is computeHash for a key column with function, which may be nil.
func (d datum) computeKeyHash(function *keyspace.Function) uint64 {
	switch {
	case function == nil, d.isNull:
		return d.computeHash()
	case d.valueType == keyspace.TypeInteger:
		return function.HashInteger(d.integer)
	case d.valueType == keyspace.TypeUUID:
		return function.HashUUID(d.uuid)
	}
	return function.HashText(d.text)
}

// listHashes returns the distinct hashes of the constraint's values, or nil if one is unknown.
func (c constraint) listHashes(in inputs, function *keyspace.Function) []uint64 {
	var hashes []uint64
	for index := range c {
		var isExact bool
		if hashes, isExact = c[index].appendHashes(hashes, in, function); !isExact {
			return nil
		}
	}
	if c != nil && len(hashes) == 0 { // No row matches an empty array, so any value will do.
		return []uint64{keyspace.NullHash}
	}
	slices.Sort(hashes)
	return slices.Compact(hashes)
}

// appendIntervals appends keyspace intervals of layout that contain the
// reference's relevant rows, at least one, and returns their tenant. layout is nil if it does not matter.
func (r *tableReference) appendIntervals(intervals []keyspace.Interval, layout *shardmap.Layout, in inputs,
) (_ []keyspace.Interval, tenant uint64) {
	if tenant = unknownTenant; layout == nil {
		return append(intervals, keyspace.FullInterval), tenant
	}
	key := layout.TableKeys[r.tableName]
	var prefix [keyspace.MaxKeyLength]uint64
	length := 0
	for ; length < len(key.Columns); length++ {
		values := r.findConstraint(key.Columns[length].Name)
		if values != nil && !values.isSingleValue() {
			return append(intervals, r.listIntervals(layout, in)...), tenant
		}
		value, isExact := values.evaluateSingle(in)
		if !isExact {
			break
		}
		function := key.Columns[length].Function
		if prefix[length] = value.computeKeyHash(function); length == 0 {
			tenant = value.computeTenant(function, prefix[0])
		}
	}
	return append(intervals, key.ComputeInterval(prefix[:length])), tenant
}

// listIntervals is appendIntervals for value lists. It omits intervals that cover the same ranges as another.
func (r *tableReference) listIntervals(layout *shardmap.Layout, in inputs) []keyspace.Interval {
	key := layout.TableKeys[r.tableName]
	prefixes := [][]uint64{nil}
	for _, column := range key.Columns {
		hashes := r.findConstraint(column.Name).listHashes(in, column.Function)
		if hashes == nil || len(prefixes) > 1 && len(prefixes)*len(hashes) > maxKeyCombinations {
			break
		}
		prefixes = extendPrefixes(prefixes, hashes)
	}
	var intervals []keyspace.Interval
	isListed := make(map[[2]int]bool)
	for _, prefix := range prefixes {
		interval := key.ComputeInterval(prefix)
		if ranges := [2]int{layout.FindRange(interval.First), layout.FindRange(interval.Last)}; !isListed[ranges] {
			isListed[ranges] = true
			intervals = append(intervals, interval)
		}
	}
	return intervals
}

// appendKeyDestinations is appendDestinations without the lookup indexes.
func (r *tableReference) appendKeyDestinations(destinations []shardmap.Destination, shardMap *shardmap.Map, in inputs,
) []shardmap.Destination {
	current, target := shardMap.Current, (*shardmap.Layout)(nil)
	if shardMap.Move.IsFencedByRange() {
		target = shardMap.Move.Target
	} else if serving := shardMap.GetServingLayout(); serving != current {
		current, target = nil, serving
	}
	var currentBuffer, targetBuffer [1]keyspace.Interval
	currentIntervals, currentTenant := r.appendIntervals(currentBuffer[:0], current, in)
	targetIntervals, targetTenant := r.appendIntervals(targetBuffer[:0], target, in)
	in.route.recordTenant(currentTenant, targetTenant)
	if target != nil && target.IsPartial() || len(currentIntervals) > 1 && len(currentIntervals)*len(targetIntervals) > maxKeyCombinations {
		currentIntervals = append(currentIntervals[:0], keyspace.FullInterval)
	}
	if len(currentIntervals) == 1 && len(targetIntervals) == 1 {
		return in.fanOuts.AppendDestinations(shardMap, destinations, currentIntervals[0], targetIntervals[0])
	}
	union := destinationUnion{shardMap: shardMap}
	var combination []shardmap.Destination
	for _, currentIDs := range currentIntervals {
		for _, targetIDs := range targetIntervals {
			combination = shardMap.AppendDestinations(combination[:0], currentIDs, targetIDs)
			union.addDestinations(combination)
		}
	}
	return union.appendResult(destinations)
}

// destinationUnion combines destinations into one for each shard, which has all their ranges.
type destinationUnion struct {
	shardMap     *shardmap.Map
	destinations []shardmap.Destination
	// indexes maps a shard to its index in destinations, once there are several.
	indexes map[string]int
}

func (u *destinationUnion) addDestinations(destinations []shardmap.Destination) {
	for _, added := range destinations {
		index, isPresent := u.indexes[added.Shard]
		if !isPresent && (len(u.destinations) == 0 || u.destinations[0].Shard != added.Shard) {
			u.addShard(added)
			continue
		}
		existing := &u.destinations[index]
		if existing.Ranges == nil && added.Ranges == nil && existing.Range == added.Range {
			continue
		}
		u.convertToSet(existing)
		if added.Range != shardmap.NoRange {
			existing.Ranges.Add(added.Range)
		}
		for byteIndex, rangeBits := range added.Ranges {
			existing.Ranges[byteIndex] |= rangeBits
		}
	}
}

func (u *destinationUnion) addShard(added shardmap.Destination) {
	if len(u.destinations) == 1 {
		u.indexes = make(map[string]int)
	}
	if u.indexes != nil {
		u.indexes[added.Shard] = len(u.destinations)
	}
	added.Ranges = slices.Clone(added.Ranges) // The old shards' destinations share one set.
	u.destinations = append(u.destinations, added)
}

func (u *destinationUnion) convertToSet(destination *shardmap.Destination) {
	if destination.Range != shardmap.NoRange {
		destination.Ranges = shardmap.NewRangeSet(u.shardMap.Move.Target.CountRanges(), destination.Range)
		destination.Range = shardmap.NoRange
	}
}

// listLayouts returns the layouts that the shards belong to, Map.Current first.
func (u *destinationUnion) listLayouts() []*shardmap.Layout {
	move := u.shardMap.Move
	if !move.IsFencedByRange() {
		return []*shardmap.Layout{u.shardMap.GetServingLayout()}
	}
	var layouts []*shardmap.Layout
	for _, layout := range []*shardmap.Layout{u.shardMap.Current, move.Target} {
		if slices.ContainsFunc(u.destinations, func(destination shardmap.Destination) bool { return layout.HasShard(destination.Shard) }) {
			layouts = append(layouts, layout)
		}
	}
	return layouts
}

// appendResult appends the combined destinations. A relevant row has a follower
// row on one of the shards only if they belong to both layouts.
func (u *destinationUnion) appendResult(destinations []shardmap.Destination) []shardmap.Destination {
	needsFilter := len(u.destinations) > 1 && len(u.listLayouts()) > 1
	for _, destination := range u.destinations {
		if destination.NeedsFilter = needsFilter && !u.shardMap.Move.IsUnaffected(destination.Shard); needsFilter {
			u.convertToSet(&destination)
		}
		destinations = append(destinations, destination)
	}
	return destinations
}
