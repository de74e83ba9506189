package router

import (
	"encoding/binary"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgrekey/pgrekey/internal/model/lookupindex"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
	"github.com/pgrekey/pgrekey/internal/shard/routerproof"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
	"github.com/pgrekey/pgrekey/internal/sql/txn"
)

// The router does not derive entries from statements. The shard's trigger reports those that
// it has no receipt for, whatever wrote the row, and the router stores them before the commit.
// An autocommit write cannot wait for that, so it fails and is repeated in a transaction.

// maxReportedEntryCount is the number of entries from which a transaction stores them after a statement, to bound its memory.
const maxReportedEntryCount = 1 << 16

// beginEntryReports directly precedes the client's statement, and endEntryReports follows it.
// The reports end before the commit, because an entry that a deferred trigger needs could not be stored in time.
func (p *participant) beginEntryReports(e *execution) {
	if p.mode == txn.ModeJoin && e.getKind() == sqlroute.KindWrite && e.shardMap.HasLookups() &&
		len(e.shardMap.FindLayout(p.shard).Lookups) > 0 {
		p.reportsEntries = true
		// It need not wait for the secret: without a receipt, the shard only reports the entry again.
		p.queueTextStep(lookupindex.BeginReportsSQL, p.computeProof(routerproof.PurposeReceipt))
	}
}

func (p *participant) endEntryReports() {
	if p.reportsEntries {
		p.queueCommand(lookupindex.EndReportsSQL)
	}
}

// collectEntry reports whether message is the report of an entry, which it adds to the transaction.
func (p *participant) collectEntry(message pgwire.Message) bool {
	if !p.reportsEntries || message.GetType() != pgwire.TypeNoticeResponse {
		return false
	}
	entry, isReport := lookupindex.ParseReport(pgwire.FindNoticeField(message, pgwire.FieldCode),
		pgwire.FindNoticeField(message, pgwire.FieldMessage))
	if isReport {
		p.reportedEntries = append(p.reportedEntries, entry)
	}
	return isReport
}

func (tx *transaction) countReportedEntries() (entryCount int) {
	for _, p := range tx.Pinned {
		entryCount += len(p.reportedEntries)
	}
	return entryCount
}

// storeLookupEntries makes the reported entries durable. It must succeed before the transaction commits or prepares.
func (l *lookupClient) storeLookupEntries() error {
	tx := l.transaction
	if tx.countReportedEntries() == 0 {
		return nil
	}
	return l.shards.runWithRetry(func(shardMap *shardmap.Map) error {
		batches, queuedBatches := lookupindex.Batches{}, lookupindex.Batches{}
		for _, p := range tx.Pinned {
			layout := shardMap.FindLayout(p.shard)
			if layout == nil {
				return newRetryableError("could not continue the transaction: shard %s has left the map", p.shard)
			}
			for _, entry := range p.reportedEntries {
				if shardMap.Move.GetOutageStage(lookupindex.FindIndexShard(layout, entry.Hash)) == shardmap.OutageQueued {
					queuedBatches.AddToShard(p.shard, entry)
				} else {
					batches.Add(layout, entry)
				}
			}
		}
		batches.AddToSuccessors(shardMap.Move)
		if err := l.sendEntries(shardMap, batches, lookupindex.AddEntriesSQL); err != nil {
			return err
		}
		if err := l.sendEntries(shardMap, queuedBatches, lookupindex.QueueEntriesSQL, encodeEpoch(shardMap)); err != nil {
			return err
		}
		for _, p := range tx.Pinned {
			p.reportedEntries = nil
		}
		return nil
	})
}

func encodeEpoch(shardMap *shardmap.Map) []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(shardMap.Epoch)) //nolint:gosec // Positive.
}

// sendEntries commits sql on each shard of batches. Its parameters are the shard's batch, a proof and lastArguments.
func (l *lookupClient) sendEntries(shardMap *shardmap.Map, batches lookupindex.Batches, sql string, lastArguments ...[]byte) error {
	return l.runOnIndexShards(batches, func(p *participant, batch *lookupindex.Batch) {
		arguments := [][]byte{
			encodeArray(pgtype.Int8OID, batch.Hashes), encodeArray(pgtype.Int4OID, batch.RangeIndexes),
			[]byte(p.computeProof(routerproof.PurposeLookup)),
		}
		p.queueCommand(beginInternalWriteSQL)
		if shardMap.Move.IsLeaving(p.shard) {
			p.queueCommand(lookupindex.LockEntriesSQL)
			p.queueStep(pool.Statement{SQL: lookupindex.AssertEpochSQL}, buildBinaryArguments(encodeEpoch(shardMap)))
		}
		p.queueStep(pool.Statement{SQL: sql}, buildBinaryArguments(append(arguments, lastArguments...)...))
		p.queueCommand("COMMIT")
	}, func(pgwire.Message) {})
}
