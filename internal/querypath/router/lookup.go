package router

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgrekey/pgrekey/internal/model/lookupindex"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
	"github.com/pgrekey/pgrekey/internal/shard/routerproof"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// This file reads the lookup indexes, and lookupentry.go writes them. A row that committed before a request began has
// an entry by then. So another request uses the result only for a tentative route, whose answer probe.go proves.

// lookupReader is the sqlroute.LookupResolver of one attempt.
type lookupReader struct {
	client   *lookupClient
	shardMap *shardmap.Map
	results  []lookupResult
	// startTime precedes those of results that are not cached.
	startTime time.Time
	// expectedDigest is one that the only target of a write had before startTime.
	expectedDigest int64
	// outageShard is an index shard whose shardmap.IndexOutage has prevented a lookup, or empty.
	outageShard string
	// err is the first failure. It invalidates the route.
	err error
}

type lookupResult struct {
	layout   *shardmap.Layout
	hashes   []int64
	ranges   shardmap.RangeSet
	isCached bool
}

// lookupClient reads and writes the lookup indexes for one session.
type lookupClient struct {
	transaction *transaction
	shards      *shardConnector
}

// routeWithLookups sets e.route by the statement's values and the lookup indexes.
func (l *lookupClient) routeWithLookups(e *execution, plan *sqlroute.Plan, request *sqlroute.Request) error {
	tx := l.transaction
	e.lookups = lookupReader{client: l, shardMap: e.shardMap}
	// The shards that a lookup skips would get no predicate locks, which allows write skew. A lone read has none in a fan-out either.
	// An index can have changed since a common snapshot, whose shards are all at hand.
	if !tx.HasCommonSnapshot && (!tx.IsSerializable() || tx.IsSingleStatement(e.isLast) && plan.Kind == sqlroute.KindRead) {
		request.Lookups = &e.lookups
	}
	if request.PreferredShard == "" && tx.Pinned != nil {
		request.PreferredShard = tx.Pinned[0].shard
	}
	err := plan.Route(e.shardMap, request, e.route)
	if e.lookups.err != nil {
		return e.lookups.err
	}
	if e.route.CreatesLookupEntry {
		e.deferCommit()
	}
	return err
}

// FindRanges implements sqlroute.LookupResolver.
func (r *lookupReader) FindRanges(layout *shardmap.Layout, hashes []int64, acceptsCached bool) shardmap.RangeSet {
	if !acceptsCached {
		r.results = slices.DeleteFunc(r.results, func(result lookupResult) bool { return result.isCached })
	}
	for _, result := range r.results {
		if result.layout == layout && slices.Equal(result.hashes, hashes) {
			return result.ranges
		}
	}
	if r.hasIncompleteIndexShard(layout, hashes) {
		return nil
	}
	if r.err == nil {
		r.err = r.client.storeLookupEntries() // The transaction must find its own rows.
	}
	if r.err != nil || r.hasIncompleteIndexShard(layout, hashes) { // A newer map can have made it queue them.
		return nil
	}
	if acceptsCached && len(hashes) == 1 {
		if ranges := r.client.shards.router.lookupCache.getRanges(layout, hashes[0]); ranges != nil {
			r.results = append(r.results, lookupResult{layout, hashes, ranges, true})
			return ranges
		}
	}
	if r.startTime.IsZero() {
		r.startTime = time.Now()
	}
	ranges, err := r.readLookupRanges(layout, hashes)
	switch {
	case err == nil:
		r.results = append(r.results, lookupResult{layout, hashes, ranges, false})
	case isTransient(err) && !areIndexShardsOwners(r.shardMap, layout, hashes):
		// The fan-out does not need the failed shard.
	case r.client.transaction.SnapshotMap != nil: // A retry would use the same map.
		r.err = refuseRetry(err)
	default:
		r.err = err
	}
	return ranges
}

// hasIncompleteIndexShard reports whether the newest state says that the entries of one of hashes can be incomplete.
func (r *lookupReader) hasIncompleteIndexShard(layout *shardmap.Layout, hashes []int64) bool {
	state := r.client.shards.router.View.GetState()
	return slices.ContainsFunc(hashes, func(hash int64) bool {
		shard := lookupindex.FindIndexShard(layout, hash)
		if group := state.Groups[shard]; group != nil && group.CanLackLookupEntries() {
			return true
		} else if state.Map.Move.GetOutageStage(shard) == "" {
			return false
		}
		r.outageShard = shard
		return true
	})
}

// reviewRefusal makes err retryable if it refuses a route that a lookup can narrow once its index shard has recovered.
func (r *lookupReader) reviewRefusal(err error) error {
	if refusal, isRefusal := errors.AsType[*sqlroute.Error](err); isRefusal && refusal.Code == codeNotSupported && r.outageShard != "" {
		return newRetryableError("the lookup index on shard %s is incomplete, and without it: %s", r.outageShard, refusal.Message)
	}
	return err
}

// areIndexShardsOwners reports whether each index shard of hashes owns a range.
func areIndexShardsOwners(shardMap *shardmap.Map, layout *shardmap.Layout, hashes []int64) bool {
	move := shardMap.Move
	if move.IsFencedByRange() && move.IsPartial() {
		return !slices.ContainsFunc(hashes, func(hash int64) bool {
			return move.GetOwnedRanges(lookupindex.FindIndexShard(layout, hash)).CountRanges() == 0
		})
	} else if !move.IsFencedByRange() || layout != move.Target {
		return true
	}
	owners := layout.ListShards(move.ListMovedRanges())
	return !slices.ContainsFunc(hashes, func(hash int64) bool { return !slices.Contains(owners, lookupindex.FindIndexShard(layout, hash)) })
}

// confirmLookups repeats the lookups of the statement that took a transaction's snapshot. A transaction that
// committed between a lookup and the snapshot could otherwise be visible without its rows on another shard.
func (l *lookupClient) confirmLookups(e *execution) error { return refuseRetry(l.repeatLookups(e)) }

// repeatLookups returns a transientError if a lookup of the attempt now names other shards.
func (l *lookupClient) repeatLookups(e *execution) error {
	for _, result := range e.lookups.results {
		if e.lookups.hasIncompleteIndexShard(result.layout, result.hashes) {
			return &transientError{cause: errors.New("the index shard of a lookup has become incomplete")}
		}
		ranges, err := e.lookups.readLookupRanges(result.layout, result.hashes)
		if err != nil {
			return err
		}
		listShards := func(found shardmap.RangeSet) []string {
			return result.layout.ListShards(sqlroute.SelectLookupRanges(e.lookups.shardMap, result.layout, found))
		}
		if !slices.Equal(listShards(ranges), listShards(result.ranges)) {
			return &transientError{cause: errors.New("a concurrent write added a shard to the result of a lookup")}
		}
	}
	return nil
}

// readLookupRanges returns the ranges of the entries with hashes.
func (r *lookupReader) readLookupRanges(layout *shardmap.Layout, hashes []int64) (shardmap.RangeSet, error) {
	l, shardMap, batches := r.client, r.shardMap, lookupindex.Batches{}
	for _, hash := range hashes {
		batches.Add(layout, lookupindex.Entry{Hash: hash})
	}
	var assertedRanges []byte
	if ranges := lookupindex.ListAssertedRanges(shardMap, layout); ranges != nil {
		assertedRanges = ranges.AppendVarbit(nil)
	}
	epoch := binary.BigEndian.AppendUint64(nil, uint64(shardMap.Epoch)) //nolint:gosec // Positive.
	ranges := shardmap.NewRangeSet(layout.CountRanges())
	err := l.runOnIndexShards(batches, func(p *participant, batch *lookupindex.Batch) {
		p.statementStep = p.stepCount
		p.queueStep(pool.Statement{SQL: lookupindex.FindRangesSQL},
			buildBinaryArguments(epoch, assertedRanges, encodeArray(pgtype.Int8OID, batch.Hashes), []byte(p.computeProof(routerproof.PurposeLookup))))
	}, func(row pgwire.Message) {
		layout.AddEntryRanges(ranges, int(binary.BigEndian.Uint32(row[len(row)-4:])))
	})
	if err != nil {
		return nil, err
	}
	if len(hashes) == 1 {
		l.shards.router.lookupCache.storeRanges(layout, hashes[0], ranges)
	}
	return ranges, nil
}

// runOnIndexShards sends one idempotent batch to each shard of batches, outside the client's transaction, and then reads the replies.
func (l *lookupClient) runOnIndexShards(batches lookupindex.Batches, queue func(*participant, *lookupindex.Batch),
	handleRow func(pgwire.Message)) (err error) {
	participants := make([]*participant, 0, len(batches))
	for _, shard := range slices.Sorted(maps.Keys(batches)) {
		if _, err = l.shards.router.loadShardSecret(l.shards.request.ctx, shard); err != nil {
			break
		}
		var p *participant
		if p, err = l.shards.acquireOutsideTransaction(shard); err != nil {
			break
		}
		participants = append(participants, p)
		p.beginBatch()
		queue(p, batches[shard])
		p.sendBatch()
	}
	for _, p := range participants {
		for message := range p.readRows {
			handleRow(message)
		}
		err = p.finishProvedBatch(err)
	}
	return err
}

// encodeArray returns the binary format of a one-dimensional array without NULL.
func encodeArray[Element int32 | int64](elementOID uint32, elements []Element) []byte {
	elementBytes := uint32(binary.Size(Element(0))) //nolint:gosec // 4 or 8.
	//nolint:gosec // The type has a fixed size, and the length fits.
	encoded, _ := binary.Append(nil, binary.BigEndian, []uint32{1, 0, elementOID, uint32(len(elements)), 1})
	for _, element := range elements {
		// The type has a fixed size.
		encoded, _ = binary.Append(binary.BigEndian.AppendUint32(encoded, elementBytes), binary.BigEndian, element)
	}
	return encoded
}
