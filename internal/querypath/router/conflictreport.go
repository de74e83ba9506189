package router

import (
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

// maxReportsPerQuery bounds the parameter of fence.FindOwnedConflicts.
const maxReportsPerQuery = 1024

var errNotOwner = &transientError{cause: errors.New("the owner of a conflicting follower row is changing")}

// conflictReports has what the triggers have reported in one batch.
type conflictReports struct {
	// parkingReports has the texts of fence.CodeParkedRows, and deferredConflicts those of fence.CodeDeferredConflict.
	parkingReports, deferredConflicts []string
	// unstoredHashes has the rows that had no visible conflict, and have not been stored.
	unstoredHashes                            map[string]bool
	hasVisibleConflict, isLastConflictVisible bool
}

// storeReport reports whether message is a report. r may be nil.
func (r *conflictReports) storeReport(message pgwire.Message) bool {
	if r == nil {
		return false
	}
	switch text := pgwire.FindNoticeField(message, pgwire.FieldMessage); pgwire.FindNoticeField(message, pgwire.FieldCode) {
	case fence.CodeParkedRows:
		r.parkingReports = append(r.parkingReports, text)
	case fence.CodeDeferredConflict:
		r.deferredConflicts = append(r.deferredConflicts, text)
	case fence.CodeVisibleConflict:
		r.hasVisibleConflict, r.isLastConflictVisible = true, true
	case fence.CodeNoVisibleConflict:
		if r.unstoredHashes == nil {
			r.unstoredHashes = map[string]bool{}
		}
		r.unstoredHashes[text], r.isLastConflictVisible = true, false
	case fence.CodeStoredRow:
		delete(r.unstoredHashes, text)
	default:
		return false
	}
	return true
}

func findOwner(shardMap *shardmap.Map, report *fence.ParkingReport) (shard string, isFound bool) {
	move := shardMap.Move
	if !move.IsFencedByRange() || report.Range < 0 || report.Range >= move.Target.CountRanges() {
		return "", false
	}
	return shardMap.FindOwner(report.Range, report.CurrentID), true
}

// groupParkingReports returns the reports of the attempt by the shard that owns their rows.
// It stores in exposingShards, for each owner, a shard whose report has IsExposed.
func groupParkingReports(e *execution, exposingShards map[string]string) (textsByOwner map[string][]string, isTruncated bool, err error) {
	textsByOwner = map[string][]string{}
	for _, p := range e.participants {
		if p.conflictReports == nil {
			continue
		}
		for _, text := range p.conflictReports.parkingReports {
			var report fence.ParkingReport
			if err := json.Unmarshal([]byte(text), &report); err != nil {
				return nil, false, pgwire.NewError(codeNotSupported, "SQLSTATE %s is reserved for the router", fence.CodeParkedRows)
			}
			owner, isFound := findOwner(e.shardMap, &report)
			if !isFound || owner == p.shard {
				return nil, false, errNotOwner
			}
			textsByOwner[owner], isTruncated = append(textsByOwner[owner], text), isTruncated || report.IsTruncated
			if report.IsExposed {
				exposingShards[owner] = p.shard
			}
		}
	}
	return textsByOwner, isTruncated, nil
}

// askOwners returns a transientError unless the attempt has parked exactly the rows that it had to.
func (c *conflictCheck) askOwners(shards *shardConnector, e *execution) error {
	exposingShards := map[string]string{}
	textsByOwner, isTruncated, err := groupParkingReports(e, exposingShards)
	c.hasParkedRows, c.exposingShard = len(textsByOwner) > 0, ""
	if err != nil || !c.hasParkedRows {
		return err
	} else if !shards.transaction.canContinue() {
		return errFollowerRow
	}
	if c.liveHashes == nil {
		c.liveHashes = map[int64]bool{}
	}
	knownCount := len(c.liveHashes)
	for _, owner := range slices.Sorted(maps.Keys(textsByOwner)) {
		if err := c.addLiveHashes(shards, e, owner, textsByOwner[owner], exposingShards[owner]); err != nil {
			return err
		}
	}
	switch {
	case len(c.liveHashes) > knownCount:
		return errFollowerRow
	case isTruncated:
		c.maxReferrerCount *= referrerCountFactor
		return errFollowerRow
	}
	return nil
}

// addLiveHashes asks owner on the transaction's own connection, if it has one, because its uncommitted changes count.
// It sets c.exposingShard to exposingShard, unless that is empty or owner has no consumer.
func (c *conflictCheck) addLiveHashes(shards *shardConnector, e *execution, owner string, texts []string, exposingShard string) (err error) {
	p := shards.transaction.FindPinned(owner)
	if index := slices.IndexFunc(e.participants, func(p *participant) bool { return p.shard == owner && p.connection != nil }); index >= 0 {
		p = e.participants[index]
	} else if p == nil {
		if p, err = shards.acquireOutsideTransaction(owner); err != nil {
			return err
		}
		defer p.releaseConnection()
	}
	if exposingShard != "" {
		if hasConsumer, err := p.queryText(fence.HasConsumer); err != nil {
			return err
		} else if hasConsumer == "true" {
			c.exposingShard = exposingShard
		}
	}
	for chunk := range slices.Chunk(texts, maxReportsPerQuery) {
		result, err := p.queryText(fence.FindOwnedConflicts, strconv.FormatInt(e.shardMap.Epoch, 10), "["+strings.Join(chunk, ",")+"]")
		if err != nil {
			return err
		}
		var hashes []int64
		if json.Unmarshal([]byte(result), &hashes) != nil { // The result is NULL.
			return errNotOwner
		}
		for _, hash := range hashes {
			c.liveHashes[hash] = true
		}
	}
	return nil
}
