package sequence

import (
	"cmp"
	"maps"
	"slices"
)

// allocator plans one round of a buddy allocation. The changes of a round are safe in any order and in any subset,
// because each takes only a part of its shard's class or a class that was free before the round.
type allocator struct {
	rootCount int
	// classes has the present class of each shard that has one, and depths the desired depth of every shard, by shard index.
	classes map[int]class
	depths  []int

	free    []class
	changes map[int]class
}

// planRound returns the new classes of the shards that change next, or none if no step leads closer to the desired depths.
// The present classes are disjoint.
func (a *allocator) planRound() map[int]class {
	a.changes, a.free = map[int]class{}, nil
	taken := slices.Collect(maps.Values(a.classes))
	for rootIndex := range a.rootCount {
		a.free = append(a.free, class{rootIndex: rootIndex}.listFreeParts(taken)...)
	}
	for _, planStep := range []func(){a.shrinkClasses, a.takeFreeClasses, a.vacateSiblings, a.mergeFreeClasses} {
		if planStep(); len(a.changes) > 0 {
			break
		}
	}
	return a.changes
}

// listOccupants returns the shards whose classes are parts of outer, in ascending order.
func (a *allocator) listOccupants(outer class) (shardIndexes []int) {
	for shardIndex := range a.depths {
		if present, hasClass := a.classes[shardIndex]; hasClass && outer.contains(present) {
			shardIndexes = append(shardIndexes, shardIndex)
		}
	}
	return shardIndexes
}

// separateOverlaps shrinks each class that contains another, as those of shards that only their intervals have kept apart.
func (a *allocator) separateOverlaps() {
	var taken []class
	var outerIndexes []int
	for _, shardIndex := range slices.Sorted(maps.Keys(a.classes)) {
		if len(a.listOccupants(a.classes[shardIndex])) > 1 {
			outerIndexes = append(outerIndexes, shardIndex)
		} else {
			taken = append(taken, a.classes[shardIndex])
		}
	}
	slices.SortStableFunc(outerIndexes, func(left, right int) int { return a.classes[right].depth - a.classes[left].depth })
	for _, shardIndex := range outerIndexes {
		present := a.classes[shardIndex]
		occupants, parts := a.listOccupants(present), present.listFreeParts(taken)
		if len(parts) == 0 {
			innerIndex := slices.MaxFunc(occupants, func(left, right int) int { return a.classes[left].depth - a.classes[right].depth })
			a.changes[innerIndex] = cmp.Or(a.changes[innerIndex], a.classes[innerIndex].getDescendant(a.classes[innerIndex].depth+1))
			continue
		}
		largest := slices.MinFunc(parts, func(left, right class) int { return left.depth - right.depth })
		a.changes[shardIndex] = largest.getDescendant(present.depth + computeDepth(len(occupants)))
		taken = append(taken, a.changes[shardIndex])
	}
}

func (a *allocator) shrinkClasses() {
	for shardIndex, present := range a.classes {
		if present.depth < a.depths[shardIndex] {
			a.changes[shardIndex] = present.getDescendant(a.depths[shardIndex])
		}
	}
}

// listGrowingShards returns the shards without a class of the desired size, the largest desired size first.
func (a *allocator) listGrowingShards() (shardIndexes []int) {
	for shardIndex, depth := range a.depths {
		if present, hasClass := a.classes[shardIndex]; !hasClass || present.depth > depth {
			shardIndexes = append(shardIndexes, shardIndex)
		}
	}
	slices.SortStableFunc(shardIndexes, func(left, right int) int { return a.depths[left] - a.depths[right] })
	return shardIndexes
}

// allocateClass removes a class at depth from the smallest free class that has one.
func (a *allocator) allocateClass(depth int) (allocated class, isFound bool) {
	bestIndex := -1
	for index, free := range a.free {
		if free.depth <= depth && (bestIndex < 0 || free.depth > a.free[bestIndex].depth) {
			bestIndex = index
		}
	}
	if bestIndex < 0 {
		return class{}, false
	}
	allocated = a.free[bestIndex].getDescendant(depth)
	a.free = slices.Replace(a.free, bestIndex, bestIndex+1, a.free[bestIndex].listFreeParts([]class{allocated})...)
	return allocated, true
}

// takeFreeClasses gives each growing shard a free class of the desired size, or else its free sibling.
func (a *allocator) takeFreeClasses() {
	for _, shardIndex := range a.listGrowingShards() {
		present := a.classes[shardIndex]
		if allocated, isFound := a.allocateClass(a.depths[shardIndex]); isFound {
			a.changes[shardIndex] = allocated
		} else if present.depth > 0 && slices.Contains(a.free, present.getSibling()) {
			a.free = slices.DeleteFunc(a.free, present.getSibling().contains)
			a.changes[shardIndex] = present.getParent()
		}
	}
}

// relocateOccupants moves the shards in source to the same parts of a free class outside it, and reports whether there is one.
func (a *allocator) relocateOccupants(source class) bool {
	previouslyFree := a.free
	a.free = slices.DeleteFunc(slices.Clone(a.free), source.getParent().contains)
	destination, isFound := a.allocateClass(source.depth)
	if !isFound {
		a.free = previouslyFree
		return false
	}
	for _, shardIndex := range a.listOccupants(source) {
		present := a.classes[shardIndex]
		a.changes[shardIndex] = class{destination.rootIndex, present.depth, present.offset - source.offset + destination.offset}
	}
	return true
}

// vacateSiblings frees the siblings of growing shards.
func (a *allocator) vacateSiblings() {
	var growing []class
	for _, shardIndex := range a.listGrowingShards() {
		growing = append(growing, a.classes[shardIndex])
	}
	a.vacateSiblingsOf(growing)
}

// mergeFreeClasses frees the siblings of free classes by filling others of the same size, which undoes fragmentation.
func (a *allocator) mergeFreeClasses() {
	countsByDepth, mergedDepth := map[int]int{}, 0
	for _, free := range a.free {
		if countsByDepth[free.depth]++; countsByDepth[free.depth] > 1 {
			mergedDepth = max(mergedDepth, free.depth)
		}
	}
	a.free = slices.DeleteFunc(a.free, func(free class) bool { return free.depth != mergedDepth })
	a.vacateSiblingsOf(slices.Clone(a.free[:len(a.free)/2]))
}

// vacateSiblingsOf frees the siblings of classes, as far as their parents are disjoint and other classes are free.
func (a *allocator) vacateSiblingsOf(classes []class) {
	var affected []class
	for _, present := range classes {
		if present.depth == 0 {
			continue
		}
		parent := present.getParent()
		overlapsParent := func(other class) bool { return other.contains(parent) || parent.contains(other) }
		if !slices.ContainsFunc(affected, overlapsParent) && a.relocateOccupants(present.getSibling()) {
			affected = append(affected, parent)
			for _, shardIndex := range a.listOccupants(present.getSibling()) {
				affected = append(affected, a.changes[shardIndex])
			}
		}
	}
}
