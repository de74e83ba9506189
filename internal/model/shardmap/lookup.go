package shardmap

import (
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
)

// LookupIndex maps the values of columns outside a layout's key to the ranges that can have rows with them.
type LookupIndex struct {
	// Name is for display.
	Name string `json:"name"`
	// TableKeys has the indexed columns by catalog.Table.FormatName, for partitions too. The tables share their entries.
	TableKeys map[string]keyspace.Key `json:"table_keys"`
	// IsUnique is true if each inserted row is expected to need a new entry. It affects only the cost.
	IsUnique bool `json:"is_unique,omitempty"`
}

// HasLookups reports whether Current or Move.Target has a lookup index.
func (m *Map) HasLookups() bool {
	return len(m.Current.Lookups) > 0 || m.Move != nil && len(m.Move.Target.Lookups) > 0
}

// LookupPlacement keeps the entries of the layout that built the lookup indexes valid, although partial moves change ranges and shards.
type LookupPlacement struct {
	// LowerBounds is that of the building layout. The range index of an entry refers to it.
	LowerBounds []keyspace.ID `json:"lower_bounds"`
	// Shards has the index shard of each bucket of hashes. The building layout had one bucket on each shard.
	Shards []string `json:"shards"`
}

// GetLookupPlacement returns LookupPlacement, or its equivalent for a layout that has built its own indexes.
func (l *Layout) GetLookupPlacement() LookupPlacement {
	if l.LookupPlacement != nil {
		return *l.LookupPlacement
	}
	return LookupPlacement{LowerBounds: l.LowerBounds, Shards: l.Shards}
}

// GetEntryLayout returns a layout whose ranges are those of the lookup entries of l. It has no shards.
func (l *Layout) GetEntryLayout() *Layout {
	return &Layout{LowerBounds: l.GetLookupPlacement().LowerBounds}
}

// AddEntryRanges adds the ranges of l that overlap the range of a lookup entry to ranges.
// The application's code can report an entry, so it ignores an entryRange that is out of bounds.
func (l *Layout) AddEntryRanges(ranges RangeSet, entryRange int) {
	switch entryLayout := l.GetEntryLayout(); {
	case entryRange >= entryLayout.CountRanges():
	case l.LookupPlacement == nil:
		ranges.Add(entryRange)
	default:
		for _, rangeIndex := range l.ListRanges(entryLayout.GetInterval(entryRange)) {
			ranges.Add(rangeIndex)
		}
	}
}

// LookupTransfer is the copy of the lookup entries of a partial move's leaving shards to their successors, which precedes its retirement.
// Routers store each new entry on both shards meanwhile, and until the move has ended.
type LookupTransfer struct {
	// RequestID is that of the retirement. The transfer ends if that request fails or is replaced.
	RequestID int64 `json:"request_id"`
	// Epoch is the epoch at which it began.
	Epoch int64 `json:"epoch"`
	// CopiedShardCount is the number of elements of Move.ListLeavingIndexShards that are done.
	// The entries of the next one have been copied if their hash is below NextHash.
	CopiedShardCount int   `json:"copied_shard_count"`
	NextHash         int64 `json:"next_hash,string"`
}

// ListLeavingIndexShards returns the leaving shards of m that store lookup entries.
func (m *Move) ListLeavingIndexShards() []string {
	if !m.IsPartial() || m.Target.LookupPlacement == nil {
		return nil
	}
	return slices.DeleteFunc(m.Target.ListSources(), func(shard string) bool {
		return !m.IsLeaving(shard) || !slices.Contains(m.Target.LookupPlacement.Shards, shard)
	})
}

// GetLookupTransfer returns the transfer that is running, or nil.
func (m *Move) GetLookupTransfer() *LookupTransfer {
	if transfer := m.LookupTransfer; transfer != nil && m.Request.ID == transfer.RequestID && !m.Request.IsDone {
		return transfer
	}
	return nil
}
