package lookupindex

import (
	"math/bits"
	"strconv"
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// CodeMissingEntry is the SQLSTATE of the error for a row without an entry, and of the INFO message that reports an entry.
const CodeMissingEntry = "PR010"

// The statements of a router.
const (
	// BeginReportsSQL promises that the transaction commits only after the entries that are reported until EndReportsSQL are durable.
	// The shard stores receipts for them only if the parameter is a proof for routerproof.PurposeReceipt.
	BeginReportsSQL = "SELECT pg_catalog.set_config('pgrekey.reports_lookup_entries', 'on', true), " +
		"pg_catalog.set_config('pgrekey.receipt_proof', $1, true)"
	EndReportsSQL = "SET LOCAL pgrekey.reports_lookup_entries = off"
	// FindRangesSQL has the router's epoch, a result of ListAssertedRanges, an array of hashes and a proof as parameters.
	FindRangesSQL = "SELECT pgrekey.find_lookup_ranges($1::bigint, $2::varbit, $3::bigint[], $4::text)"
	// AddEntriesSQL has the arrays of a Batch and a proof, which the administrator omits, as parameters. It needs READ COMMITTED.
	AddEntriesSQL = "SELECT pgrekey.add_lookup_entries($1::bigint[], $2::integer[], $3::text)"
	// LockEntriesSQL and AssertEpochSQL, whose parameter is the router's epoch, precede AddEntriesSQL on a shard that leaves in a
	// partial move. Once lookup.RaiseEpochs has returned, it then has no new entry from a router that omits its successor.
	LockEntriesSQL = "SELECT pg_catalog.pg_advisory_xact_lock_shared(1380339267, -9)"
	AssertEpochSQL = "SELECT pgrekey.raise_refusal('PR001', 'this shard does not store lookup entries at the map epoch of the router') " +
		"FROM pgrekey.shard_state WHERE epoch > $1::bigint"
	// QueueEntriesSQL has the parameters of AddEntriesSQL and the router's epoch. It runs on the shard of the entries' rows.
	QueueEntriesSQL = "SELECT pgrekey.queue_lookup_entries($1::bigint[], $2::integer[], $3::text, $4::bigint)"
)

// goldenRatio is 2^64 divided by the golden ratio. Multiplication by it spreads any bits over the high bits.
const goldenRatio = 0x9e3779b97f4a7c15

// Entry says that range RangeIndex can have a row whose indexed value has Hash.
type Entry struct {
	Hash       int64
	RangeIndex int32
}

// Batch is a list of entries as two arrays.
type Batch struct {
	Hashes       []int64
	RangeIndexes []int32
}

// Append adds entry.
func (b *Batch) Append(entry Entry) {
	b.Hashes, b.RangeIndexes = append(b.Hashes, entry.Hash), append(b.RangeIndexes, entry.RangeIndex)
}

// ParseReport returns the entry that a notice with the SQLSTATE code and the text message reports, if it is a report.
func ParseReport(code, message string) (entry Entry, isReport bool) {
	hashText, rangeText, _ := strings.Cut(message, " ")
	hash, hashErr := strconv.ParseInt(hashText, 10, 64)
	rangeIndex, rangeErr := strconv.ParseInt(rangeText, 10, 32)
	return Entry{Hash: hash, RangeIndex: int32(rangeIndex)}, code == CodeMissingEntry && hashErr == nil && rangeErr == nil
}

// ComputeHash returns the hash of the value with id in the element of Layout.Lookups at position. All indexes share one table.
func ComputeHash(position int, id keyspace.ID) int64 {
	return id ^ int64(uint64(position)*goldenRatio) //nolint:gosec // Two's complement.
}

// FindIndexShard returns the shard that stores the entries of layout with hash.
// It ignores the layout's ranges, whose bounds follow the skew of the rows.
func FindIndexShard(layout *shardmap.Layout, hash int64) string {
	shards := layout.GetLookupPlacement().Shards
	bucket, _ := bits.Mul64(uint64(hash)*goldenRatio, uint64(len(shards))) //nolint:gosec // Two's complement.
	return shards[bucket]
}

// Batches has entries by index shard.
type Batches map[string]*Batch

// Add appends entry to the batch of its index shard in layout.
func (b Batches) Add(layout *shardmap.Layout, entry Entry) {
	b.AddToShard(FindIndexShard(layout, entry.Hash), entry)
}

// AddToShard appends entry to the batch of shard.
func (b Batches) AddToShard(shard string, entry Entry) {
	if b[shard] == nil {
		b[shard] = &Batch{}
	}
	b[shard].Append(entry)
}

// AddToSuccessors repeats the entries of each leaving shard for its successor, during a shardmap.LookupTransfer. move may be nil.
func (b Batches) AddToSuccessors(move *shardmap.Move) {
	if move == nil || move.GetLookupTransfer() == nil {
		return
	}
	for _, shard := range move.ListLeavingIndexShards() {
		if batch := b[shard]; batch != nil {
			for index, hash := range batch.Hashes {
				b.AddToShard(move.Target.FindSuccessor(shard), Entry{Hash: hash, RangeIndex: batch.RangeIndexes[index]})
			}
		}
	}
}

// IsComplete reports whether the indexes of layout have an entry for every row that shardMap assigns to layout.
//
// Rows that the old layout takes after a rollback have no entry in the target's indexes. While
// the old layout owns a range, a statement also runs on old shards, which refuse a router that missed
// the rollback. Otherwise only the index shards can refuse it, so the first rollback cut raises their epochs.
// Both layouts of a partial move share one index.
func IsComplete(shardMap *shardmap.Map, layout *shardmap.Layout) bool {
	cut := shardMap.Move.GetCut()
	return layout == shardMap.Current || shardMap.Move.IsPartial() || cut == nil || !cut.IsRollback || !shardMap.Move.IsFullyMoved()
}

// ListAssertedRanges returns the ranges that an index shard of layout must serve, or nil for the whole shard.
// An old shard asserts the ranges that have not moved. A new shard asserts none, and so only the epoch.
// So does every shard in a partial move, whose entries do not depend on the owners.
func ListAssertedRanges(shardMap *shardmap.Map, layout *shardmap.Layout) shardmap.RangeSet {
	move := shardMap.Move
	switch {
	case !move.IsFencedByRange():
		return nil
	case layout == move.Target, move.IsPartial():
		return shardmap.NewRangeSet(move.Target.CountRanges())
	}
	return move.GetOwnedRanges(layout.Shards[0])
}
