package router

import (
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgrekey/pgrekey/internal/lookup"
	"github.com/pgrekey/pgrekey/internal/pgwire"
	"github.com/pgrekey/pgrekey/internal/pool"
	"github.com/pgrekey/pgrekey/internal/shardmap"
	"github.com/pgrekey/pgrekey/internal/sqlroute"
)

// The router does not derive entries from statements. The shard's trigger reports those that
// it has no receipt for, whatever wrote the row, and the router stores them before the commit.
// An autocommit write cannot wait for that, so it fails and is repeated in a transaction.

// maxReportedEntryCount is the number of entries from which a transaction stores them after a statement, to bound its memory.
const maxReportedEntryCount = 1 << 16

// attemptWithLookups is attemptExecution with the steps that the lookup indexes need after it.
func (s *session) attemptWithLookups(e *execution, shardMap *shardmap.Map) error {
	tx := &s.transaction
	hadSnapshot := tx.snapshotMap != nil
	err := s.attemptExecution(e, shardMap)
	if err != nil && e.mode == modeAutocommit && pgwire.GetCode(err) == lookup.CodeMissingEntry {
		s.output = s.output[:e.outputStart]
		e.deferCommit()
		err = s.attemptExecution(e, shardMap)
	}
	switch {
	case err != nil:
		return err
	case !hadSnapshot && tx.snapshotMap != nil:
		return s.confirmLookups(e)
	case tx.countReportedEntries() >= maxReportedEntryCount:
		return s.storeLookupEntries()
	}
	return nil
}

// deferCommit leaves the commit of an implicit transaction to the end of the request.
func (e *execution) deferCommit() { e.isLast = false }

// beginEntryReports directly precedes the client's statement, and endEntryReports follows it.
// The reports end before the commit, because an entry that a deferred trigger needs could not be stored in time.
func (p *participant) beginEntryReports(e *execution) {
	if p.mode == modeJoin && e.getKind() == sqlroute.KindWrite && e.shardMap.HasLookups() && len(e.shardMap.FindLayout(p.shard).Lookups) > 0 {
		p.reportsEntries = true
		p.queueCommand(lookup.BeginReportsSQL)
	}
}

func (p *participant) endEntryReports() {
	if p.reportsEntries {
		p.queueCommand(lookup.EndReportsSQL)
	}
}

// collectEntry reports whether message is the report of an entry, which it adds to the transaction.
func (p *participant) collectEntry(message pgwire.Message) bool {
	if !p.reportsEntries || message.GetType() != pgwire.TypeNoticeResponse {
		return false
	}
	entry, isReport := lookup.ParseReport(pgwire.FindNoticeField(message, pgwire.FieldCode), pgwire.FindNoticeField(message, pgwire.FieldMessage))
	if isReport {
		p.reportedEntries = append(p.reportedEntries, entry)
	}
	return isReport
}

func (tx *transaction) countReportedEntries() (entryCount int) {
	for _, p := range tx.pinned {
		entryCount += len(p.reportedEntries)
	}
	return entryCount
}

// storeLookupEntries makes the reported entries durable. It must succeed before the transaction commits or prepares.
func (s *session) storeLookupEntries() error {
	tx := &s.transaction
	if tx.countReportedEntries() == 0 {
		return nil
	}
	return s.retry(func(shardMap *shardmap.Map) error {
		batches := lookup.Batches{}
		for _, p := range tx.pinned {
			layout := shardMap.FindLayout(p.shard)
			if layout == nil {
				return newRetryableError("could not continue the transaction: shard %s has left the map", p.shard)
			}
			for _, entry := range p.reportedEntries {
				batches.Add(layout, entry)
			}
		}
		if err := s.runOnIndexShards(batches, queueEntries, func(pgwire.Message) {}); err != nil {
			return err
		}
		for _, p := range tx.pinned {
			p.reportedEntries = nil
		}
		return nil
	})
}

// queueEntries overrides the session's default modes, which are those of the client.
func queueEntries(p *participant, batch *lookup.Batch) {
	p.queueCommand("BEGIN ISOLATION LEVEL READ COMMITTED READ WRITE")
	p.queueStep(pool.Statement{SQL: lookup.AddEntriesSQL},
		buildBinaryArguments(encodeArray(pgtype.Int8OID, batch.Hashes), encodeArray(pgtype.Int4OID, batch.RangeIndexes)))
	p.queueCommand("COMMIT")
}
