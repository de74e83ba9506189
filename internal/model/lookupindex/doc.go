// Package lookupindex chooses the lookup indexes of a layout, and computes their entries and the shard that stores each.
// Package lookup maintains them on the shards.
package lookupindex
