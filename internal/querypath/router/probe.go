package router

import (
	"errors"
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/model/visibility"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
	"github.com/pgrekey/pgrekey/internal/sql/txn"
)

// This file proves the answers of the tentative routes of sqlroute/probe.go. Without a proof, the statement
// is repeated at once: as a probe of the next shard, or on its ordinary route.

// maxProbeCount is the number of candidates up to which probes, one after another, replace a fan-out.
// On average they ask half of the shards, and each costs a third. Their round trips add up, which limits the count.
const maxProbeCount = 20

// minSearchCount is the number of candidates from which one search of all precedes the probe, to save round trips.
const minSearchCount = 6

var errUnprovedAnswer = &transientError{cause: errors.New("the shard that an earlier lookup selected can lack rows of the statement")}

// probeState is the sqlroute.ProbeSelector of one execution, over all its attempts.
type probeState struct {
	cache   *lookupCache
	lookups *lookupReader
	plan    *sqlroute.Plan
	// missedShards has the shards whose probe has found no row.
	missedShards []string
	// searchedCount is the number of candidates of searchLocation, or 0 before it.
	searchedCount int
	// hasCachedLocation is true if the cache has had a location for the statement's locator.
	hasCachedLocation bool
	// needsOrdinaryRoute rules out further tentative routes.
	needsOrdinaryRoute bool
	// hasPreparedTransaction is the result of visibility.FindPreparedSQL in the read batch that has answered the attempt.
	hasPreparedTransaction bool
}

// allowsTentativeRoute reports whether e can discard a reply, and its snapshot follows visibility.FindPreparedSQL.
func (e *execution) allowsTentativeRoute(tx *transaction) bool {
	isDerived := e.isStep || e.isGatherStep || e.isPrefetch || e.copy != nil || e.declaredCursor != nil
	return !isDerived && !e.probes.needsOrdinaryRoute && !tx.canKeepSnapshot() &&
		(e.rowLimit == 0 || tx.IsSingleStatement(e.isLast) && e.getKind() == sqlroute.KindRead)
}

// SelectProbe implements sqlroute.ProbeSelector. If the cached location has no row, most likely no shard has one, which only the ordinary
// route can prove. Without a cached location, it prefers that of the sequence class, the result of a search, and
// then the shard with the most ranges of the value.
// Between cuts the first candidate is an old shard, which no lookup has selected, so it loses a tie.
func (s *probeState) SelectProbe(route *sqlroute.Route, candidates []shardmap.Destination) int {
	if index := s.cache.findLocation(route.LocatorHash, candidates); index >= 0 {
		if s.hasCachedLocation = true; slices.Contains(s.missedShards, candidates[index].Shard) {
			return -1
		}
		return index
	}
	if s.missedShards == nil && route.SequenceClassHash != 0 && len(candidates) >= minReadAheadShardCount {
		if index := s.cache.findLocation(route.SequenceClassHash, candidates); index >= 0 {
			return index
		}
	}
	if shards := s.lookups.client.shards; s.searchedCount > 0 {
		return -1
	} else if len(candidates) >= minSearchCount && s.plan.AllowsLocationQuery(route) && shards.canSearchLocation(candidates) {
		s.searchedCount = len(candidates)
		index := shards.searchLocation(s.lookups.shardMap, route, candidates)
		s.cache.storeLocation(route.LocatorHash, candidates[max(0, index)].Shard) // For an absent row, one probe replaces the next search.
		return index
	}
	selected, maxRangeCount := -1, 0
	for index, candidate := range candidates {
		if len(candidates) <= maxProbeCount && !slices.Contains(s.missedShards, candidate.Shard) {
			if rangeCount := s.lookups.countFoundRanges(candidate); rangeCount >= maxRangeCount {
				selected, maxRangeCount = index, rangeCount
			}
		}
	}
	return selected
}

// storeLocation follows an attempt that has found its row on shard.
func (e *execution) storeLocation(shard string) {
	probes := &e.probes
	searchedCount := probes.searchedCount + len(probes.missedShards) + len(e.route.Targets)
	if searchedCount == 1 {
		return
	}
	if probes.cache.storeLocation(e.route.LocatorHash, shard); e.route.SequenceClassHash != 0 {
		probes.cache.storeLocation(e.route.SequenceClassHash, shard)
	}
	if searchedCount >= minReadAheadShardCount {
		e.lookups.client.shards.startReadAhead(e, shard)
	}
}

// countFoundRanges returns the number of the ranges of destination that a lookup in the target of a move has returned.
func (r *lookupReader) countFoundRanges(destination shardmap.Destination) int {
	for _, result := range r.results {
		if destination.Ranges != nil && result.layout == r.shardMap.Move.Target {
			return result.ranges.Intersect(destination.Ranges).CountRanges()
		}
	}
	return 0
}

// needsPreparedCheck reports whether a probe can find a row whose key a transaction has already committed on another shard.
// A write waits for that transaction, but it evaluates its expressions and constraints first, so its error needs the check too.
func (e *execution) needsPreparedCheck() bool { return e.route.IsProbe }

// hasPreparedTransaction returns the result of the check of needsPreparedCheck.
func (e *execution) hasPreparedTransaction() bool {
	if len(e.participants) > 0 {
		return e.participants[0].hasPreparedTransaction
	}
	return e.probes.hasPreparedTransaction
}

// queuePreparedCheck precedes the statement's snapshot.
func (p *participant) queuePreparedCheck(e *execution) {
	if e.needsPreparedCheck() {
		p.preparedCheckStep = p.stepCount
		p.queueCommand(visibility.FindPreparedSQL)
	}
}

// mustUndoTentativeAttempt reports whether the repetition of the statement needs a rollback, of an error or of an effect.
func (e *execution) mustUndoTentativeAttempt() bool {
	if e.route.IsProbe {
		return e.portal.statement.plan.NeedsProbeRollback()
	}
	return e.route.IsConfirmable
}

// reviewTentativeAnswer returns the result of an attempt whose statement has ended with err. Its participant is not released yet.
func (x *executor) reviewTentativeAnswer(e *execution, err error) error {
	switch {
	case !e.route.IsProbe && !e.route.IsConfirmable:
		if err == nil && e.route.LocatorHash != 0 && len(e.participants) > 1 {
			if index := slices.IndexFunc(e.participants, (*participant).hasMatchedRows); index >= 0 {
				e.storeLocation(e.participants[index].shard)
			} else if !e.probes.hasCachedLocation && len(e.probes.missedShards) >= minReadAheadShardCount {
				e.probes.cache.storeLocation(e.route.LocatorHash, e.probes.missedShards[0]) // The next statement needs only one probe.
			}
		}
		return err
	case e.isStreamed, errors.Is(err, errUnprovedAnswer):
		return err
	case err == nil:
		_, tag := cutCommandTag(x.client.output[e.outputStart:])
		return e.proveAnswer(tag == nil || parseRowCount(tag) > 0, true) // A suspended portal has no tag.
	case isTransient(err), e.findFailedParticipant(err) == nil:
	case e.route.IsProbe:
		// The error can come from a version of the row that another shard has already replaced.
		if e.participants[0].wasRejected() && e.hasPreparedTransaction() && !e.probesLockedRow() {
			e.probes.needsOrdinaryRoute = true
			return errUnprovedAnswer
		}
	default:
		// An error can depend on the absence of rows, as that of a division by their count.
		if isTransient(e.proveAnswer(false, true)) {
			return errUnprovedAnswer
		}
	}
	return err
}

// admitStreaming reports whether the client may get the beginning of a large reply.
// The notices of a tentative attempt stay in memory until its first row.
func (e *execution) admitStreaming(hasRow bool) (bool, error) {
	switch {
	case e.isStreamed, e.route == nil, !e.route.IsProbe && !e.route.IsConfirmable:
		return true, nil
	case !hasRow:
		return false, nil
	}
	return true, e.proveAnswer(true, false)
}

// proveAnswer returns nil if the tentative route of the attempt is complete. hasRow is true if the shard has returned or written a row.
func (e *execution) proveAnswer(hasRow, isReplyComplete bool) error {
	route, probes := e.route, &e.probes
	switch shard := route.Targets[0].Shard; {
	case route.IsProbe && hasRow && (e.getKind() == sqlroute.KindWrite || !e.hasPreparedTransaction()), e.probesLockedRow():
		e.storeLocation(shard)
		return nil
	case route.IsConfirmable:
		return e.confirmTentativeLookups(isReplyComplete)
	case hasRow:
		probes.needsOrdinaryRoute = true
	default:
		probes.missedShards = append(probes.missedShards, shard)
	}
	return errUnprovedAnswer
}

// confirmTentativeLookups repeats the lookups after the snapshot.
func (e *execution) confirmTentativeLookups(isReplyComplete bool) error {
	// In the other modes finishAttempt keeps the connection.
	if isReplyComplete && len(e.participants) > 0 && (e.mode == txn.ModeAutocommit || e.mode == txn.ModeRead) {
		e.participants[0].releaseUnlessPinned()
	}
	err := e.lookups.client.repeatLookups(e)
	if isTransient(err) {
		e.probes.needsOrdinaryRoute = true
		return errUnprovedAnswer
	}
	return err
}
