package router

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgrekey/pgrekey/internal/lookup"
	"github.com/pgrekey/pgrekey/internal/pgwire"
	"github.com/pgrekey/pgrekey/internal/pool"
	"github.com/pgrekey/pgrekey/internal/shardmap"
	"github.com/pgrekey/pgrekey/internal/sqlroute"
)

// This file reads the lookup indexes, and lookupentry.go writes them. A result is never
// reused by another request: a row that committed before the request began has an entry by then.

// lookupReader is the sqlroute.LookupResolver of one attempt.
type lookupReader struct {
	session  *session
	shardMap *shardmap.Map
	results  []lookupResult
	// startTime precedes the first of results.
	startTime time.Time
	// err is the first failure. It invalidates the route.
	err error
}

type lookupResult struct {
	layout *shardmap.Layout
	hashes []int64
	ranges shardmap.RangeSet
}

// routeWithLookups sets s.route by the statement's values and the lookup indexes.
func (s *session) routeWithLookups(e *execution, plan *sqlroute.Plan, request *sqlroute.Request) error {
	tx := &s.transaction
	e.lookups = lookupReader{session: s, shardMap: e.shardMap}
	// The shards that a lookup skips would get no predicate locks, which allows write skew. A lone read has none in a fan-out either.
	if tx.isolationLevel != "serializable" || tx.isSingleStatement(e.isLast) && plan.Kind == sqlroute.KindRead {
		request.Lookups = &e.lookups
	}
	if request.PreferredShard == "" && tx.pinned != nil {
		request.PreferredShard = tx.pinned[0].shard
	}
	err := plan.Route(e.shardMap, request, &s.route)
	if e.lookups.err != nil {
		return e.lookups.err
	}
	if s.route.CreatesLookupEntry {
		e.deferCommit()
	}
	return err
}

// FindRanges implements sqlroute.LookupResolver.
func (r *lookupReader) FindRanges(layout *shardmap.Layout, hashes []int64) shardmap.RangeSet {
	for _, result := range r.results {
		if result.layout == layout && slices.Equal(result.hashes, hashes) {
			return result.ranges
		}
	}
	s := r.session
	if r.err == nil {
		r.err = s.storeLookupEntries() // The transaction must find its own rows.
	}
	if r.err != nil {
		return nil
	}
	if r.results == nil {
		r.startTime = time.Now()
	}
	ranges, err := s.readLookupRanges(r.shardMap, layout, hashes)
	switch {
	case err == nil:
		r.results = append(r.results, lookupResult{layout, hashes, ranges})
	case isTransient(err) && !areIndexShardsOwners(r.shardMap, layout, hashes):
		// The fan-out does not need the failed shard.
	case s.transaction.snapshotMap != nil: // A retry would use the same map.
		r.err = refuseRetry(err)
	default:
		r.err = err
	}
	return ranges
}

// areIndexShardsOwners reports whether each index shard of hashes owns a range.
func areIndexShardsOwners(shardMap *shardmap.Map, layout *shardmap.Layout, hashes []int64) bool {
	move := shardMap.Move
	if !move.IsFencedByRange() || layout != move.Target {
		return true
	}
	owners := layout.ListShards(move.Moved.ListRanges())
	return !slices.ContainsFunc(hashes, func(hash int64) bool { return !slices.Contains(owners, lookup.FindIndexShard(layout, hash)) })
}

// confirmLookups repeats the lookups of the statement that took a transaction's snapshot. A transaction that
// committed between a lookup and the snapshot could otherwise be visible without its rows on another shard.
func (s *session) confirmLookups(e *execution) error { return refuseRetry(s.repeatLookups(e)) }

// observedTags is a shard's report of its row moves, and a time at which it had committed them all.
type observedTags struct {
	report string
	time   time.Time
}

// repeatLookupsAfterRowMove calls repeatLookups if a row can have left one of the statement's shards since the lookups.
// It cannot have if each shard reports the tags that it had before them: the entries of those moves were durable then.
func (s *session) repeatLookupsAfterRowMove(e *execution) error {
	if e.lookups.results == nil {
		return nil
	}
	hasNewMove := false
	for _, p := range e.participants {
		report := cmp.Or(p.rowMoveReports.after, p.rowMoveReports.during)
		if report == "" {
			continue
		}
		stored, _ := s.router.observedTags.Load(p.shard)
		observed, _ := stored.(observedTags)
		if observed.report != report {
			s.router.observedTags.Store(p.shard, observedTags{report, time.Now()})
		}
		hasNewMove = hasNewMove || observed.report != report || !observed.time.Before(e.lookups.startTime)
	}
	if !hasNewMove {
		return nil
	}
	return s.repeatLookups(e)
}

// repeatLookups returns a transientError if a lookup of the attempt now names other shards.
func (s *session) repeatLookups(e *execution) error {
	for _, result := range e.lookups.results {
		ranges, err := s.readLookupRanges(e.lookups.shardMap, result.layout, result.hashes)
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
func (s *session) readLookupRanges(shardMap *shardmap.Map, layout *shardmap.Layout, hashes []int64) (shardmap.RangeSet, error) {
	batches := lookup.Batches{}
	for _, hash := range hashes {
		batches.Add(layout, lookup.Entry{Hash: hash})
	}
	var assertedRanges []byte
	if ranges := lookup.ListAssertedRanges(shardMap, layout); ranges != nil {
		assertedRanges = ranges.AppendVarbit(nil)
	}
	epoch := binary.BigEndian.AppendUint64(nil, uint64(shardMap.Epoch)) //nolint:gosec // Positive.
	ranges := shardmap.NewRangeSet(layout.CountRanges())
	err := s.runOnIndexShards(batches, func(p *participant, batch *lookup.Batch) {
		p.statementStep = p.stepCount
		p.queueStep(pool.Statement{SQL: lookup.FindRangesSQL}, buildBinaryArguments(epoch, assertedRanges, encodeArray(pgtype.Int8OID, batch.Hashes)))
	}, func(row pgwire.Message) {
		// Any role can add an entry, so its range can be out of bounds.
		if rangeIndex := int(binary.BigEndian.Uint32(row[len(row)-4:])); rangeIndex < layout.CountRanges() {
			ranges.Add(rangeIndex)
		}
	})
	if err != nil {
		return nil, err
	}
	return ranges, nil
}

// runOnIndexShards sends one idempotent batch to each shard of batches, outside the client's transaction, and then reads the replies.
func (s *session) runOnIndexShards(batches lookup.Batches, queue func(*participant, *lookup.Batch), handleRow func(pgwire.Message)) (err error) {
	participants := make([]*participant, 0, len(batches))
	for _, shard := range slices.Sorted(maps.Keys(batches)) {
		var connection *pool.Connection
		if connection, err = s.acquireConnection(pool.Request{Shard: shard, SettingsSQL: s.environment.settingsSQL}); err != nil {
			break
		}
		p := &participant{session: s, connection: connection, shard: shard}
		participants = append(participants, p)
		p.beginBatch()
		queue(p, batches[shard])
		p.sendBatch()
	}
	for _, p := range participants {
		for message := p.readMessage(); message != nil; message = p.readMessage() {
			if message.GetType() == pgwire.TypeDataRow {
				handleRow(message)
			}
		}
		if err == nil {
			err = p.confirmResult()
		}
		p.release()
	}
	if pgwire.GetCode(err) == codeOutcomeUnknown {
		return &transientError{cause: err}
	}
	return err
}

func buildBinaryArguments(values ...[]byte) *pgwire.Arguments {
	formats := slices.Repeat([]int16{pgwire.FormatBinary}, len(values))
	return &pgwire.Arguments{Values: values, Formats: formats, ResultFormats: formats[:1]}
}

// encodeArray returns the binary format of a one-dimensional array without NULL.
func encodeArray[Element int32 | int64](elementOID uint32, elements []Element) []byte {
	elementBytes := uint32(binary.Size(Element(0)))                                                          //nolint:gosec // 4 or 8.
	encoded, _ := binary.Append(nil, binary.BigEndian, []uint32{1, 0, elementOID, uint32(len(elements)), 1}) //nolint:gosec // The type has a fixed size, and the length fits.
	for _, element := range elements {
		encoded, _ = binary.Append(binary.BigEndian.AppendUint32(encoded, elementBytes), binary.BigEndian, element) // The type has a fixed size.
	}
	return encoded
}
