package lookup

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/fanout"
	"github.com/pgrekey/pgrekey/internal/model/lookupindex"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

// maxRoundEntryCount bounds the entries that one round of FlushQueues holds in memory.
const maxRoundEntryCount = 1 << 18

// ShardRunner calls run on the primary of each of shards in parallel.
type ShardRunner func(ctx context.Context, shards []string, run func(ctx context.Context, conn *pgx.Conn, shard string) error) error

// StoreFunc makes entries durable on indexShard, or reports that they must stay in their queues.
type StoreFunc func(ctx context.Context, indexShard string, entries *lookupindex.Batch) (isStored bool, err error)

// queueReader pages through the queue of one shard in the order of its index, so it ends although entries keep arriving.
type queueReader struct {
	// page has the entries of the current round, and last the greatest one of the earlier rounds.
	page lookupindex.Batch
	last lookupindex.Entry
}

func newQueueReader() *queueReader {
	return &queueReader{last: lookupindex.Entry{Hash: math.MinInt64, RangeIndex: -1}}
}

// AddEntries stores entries durably on the shard of conn, which must be their index shard.
func AddEntries(ctx context.Context, conn *pgx.Conn, entries *lookupindex.Batch) error {
	return postgres.ExecuteDurably(conn.PgConn(), func() error {
		_, err := conn.Exec(ctx, lookupindex.AddEntriesSQL, entries.Hashes, entries.RangeIndexes, nil)
		return err
	})
}

// ForwardQueue is FlushQueues for the shard of conn alone. store must make its entries durable on their index shards.
func ForwardQueue(ctx context.Context, conn *postgres.LazyConn, store func(context.Context, *lookupindex.Batch) error) error {
	const pageSize = 1 << 15
	for reader := newQueueReader(); ; {
		err := conn.Run(ctx, func(conn *pgx.Conn) error { return reader.readPage(ctx, conn, pageSize) })
		if err != nil || len(reader.page.Hashes) == 0 {
			return err
		}
		if err := store(ctx, &reader.page); err != nil {
			return err
		}
		err = conn.Run(ctx, func(conn *pgx.Conn) error { return removeEntries(ctx, conn, &reader.page) })
		if err != nil || reader.finishRound(pageSize) {
			return err
		}
	}
}

// FlushQueues calls store for every entry that shards of layout had queued before the call, in parallel for different index shards.
// Each round merges a page of every queue, so it costs one commit on each index shard. Concurrent calls are safe.
func FlushQueues(ctx context.Context, runOnShards ShardRunner, layout *shardmap.Layout, shards []string, store StoreFunc) error {
	if len(layout.Lookups) == 0 {
		return nil
	}
	readers := make(map[string]*queueReader, len(shards))
	for _, shard := range shards {
		readers[shard] = newQueueReader()
	}
	for len(readers) > 0 {
		if err := flushRound(ctx, runOnShards, layout, readers, store); err != nil {
			return fmt.Errorf("update the lookup index: %w", err)
		}
	}
	return nil
}

// flushRound flushes one page of each of readers, and deletes those that have reached the end.
func flushRound(ctx context.Context, runOnShards ShardRunner, layout *shardmap.Layout, readers map[string]*queueReader, store StoreFunc,
) error {
	pageSize := maxRoundEntryCount / len(readers)
	err := runOnShards(ctx, slices.Collect(maps.Keys(readers)), func(ctx context.Context, conn *pgx.Conn, shard string) error {
		return readers[shard].readPage(ctx, conn, pageSize)
	})
	if err != nil {
		return err
	}
	maps.DeleteFunc(readers, func(_ string, reader *queueReader) bool { return len(reader.page.Hashes) == 0 })
	batches := lookupindex.Batches{}
	for _, reader := range readers {
		for index, hash := range reader.page.Hashes {
			batches.Add(layout, lookupindex.Entry{Hash: hash, RangeIndex: reader.page.RangeIndexes[index]})
		}
	}
	indexShards := slices.Collect(maps.Keys(batches))
	isStored := make(map[string]*bool, len(indexShards))
	for _, shard := range indexShards {
		isStored[shard] = new(bool)
	}
	err = fanout.RunOnShards(ctx, indexShards, func(ctx context.Context, shard string) (err error) {
		*isStored[shard], err = store(ctx, shard, batches[shard])
		return err
	})
	if err != nil {
		return err
	}
	err = runOnShards(ctx, slices.Collect(maps.Keys(readers)), func(ctx context.Context, conn *pgx.Conn, shard string) error {
		page, stored := &readers[shard].page, &lookupindex.Batch{}
		for index, hash := range page.Hashes {
			if *isStored[lookupindex.FindIndexShard(layout, hash)] {
				stored.Append(lookupindex.Entry{Hash: hash, RangeIndex: page.RangeIndexes[index]})
			}
		}
		return removeEntries(ctx, conn, stored)
	})
	maps.DeleteFunc(readers, func(_ string, reader *queueReader) bool { return reader.finishRound(pageSize) })
	return err
}

// readPage replaces the page of the current round, so a ShardRunner may repeat it.
func (r *queueReader) readPage(ctx context.Context, conn *pgx.Conn, pageSize int) error {
	rows, _ := conn.Query(ctx, `SELECT value_hash, range_index FROM pgrekey.lookup_queue
		WHERE (value_hash, range_index) > ($1, $2) ORDER BY value_hash, range_index LIMIT $3`, r.last.Hash, r.last.RangeIndex, pageSize)
	r.page = lookupindex.Batch{}
	var entry lookupindex.Entry
	_, err := pgx.ForEachRow(rows, []any{&entry.Hash, &entry.RangeIndex}, func() error {
		r.page.Append(entry)
		return nil
	})
	return err
}

// finishRound reports whether the page was the last, and otherwise makes the next readPage continue after it.
func (r *queueReader) finishRound(pageSize int) (isLastPage bool) {
	if len(r.page.Hashes) < pageSize {
		return true
	}
	r.last = lookupindex.Entry{Hash: r.page.Hashes[pageSize-1], RangeIndex: r.page.RangeIndexes[pageSize-1]}
	return false
}

// removeEntries turns queued entries into receipts. If a failover loses the commit, they are only flushed again.
// A cut does not wait for the rows that an agent is removing.
func removeEntries(ctx context.Context, conn *pgx.Conn, entries *lookupindex.Batch) error {
	batch := &pgx.Batch{}
	batch.Queue(`SELECT set_config('synchronous_commit', 'off', true),
		set_config('enable_seqscan', 'off', true), set_config('jit', 'off', true)`)
	batch.Queue(`WITH removed AS (
			DELETE FROM pgrekey.lookup_queue WHERE ctid = ANY (ARRAY(SELECT ctid FROM pgrekey.lookup_queue
				WHERE (value_hash, range_index) IN (SELECT * FROM unnest($1::bigint[], $2::integer[])) FOR UPDATE SKIP LOCKED)) RETURNING *)
		INSERT INTO pgrekey.lookup_receipt SELECT DISTINCT value_hash, range_index FROM removed WHERE needs_receipt`,
		entries.Hashes, entries.RangeIndexes)
	return conn.SendBatch(ctx, batch).Close()
}

// RaiseEpochs makes shards refuse the lookups, fan-outs and queued entries of the routers whose map is older than epoch.
// A repeated call updates no row, which would fail the transactions that keep their snapshot. Its message waits for the standbys.
func RaiseEpochs(ctx context.Context, runOnShards ShardRunner, shards []string, epoch int64) error {
	return runOnShards(ctx, shards, func(ctx context.Context, conn *pgx.Conn, _ string) error {
		return postgres.ExecuteDurably(conn.PgConn(), func() error {
			_, err := conn.Exec(ctx, fmt.Sprintf(`SELECT pg_advisory_xact_lock(1380339267, -9);
				%s WHERE epoch < %d; SELECT pg_logical_emit_message(true, 'pgrekey', 'lookup')`, fence.FormatMinEpoch(epoch), epoch))
			return err
		})
	})
}

// ReadEntries returns about count of the entries that the index shard of conn stores, from firstHash on. It has all entries of each
// of its hashes, which ascend. It is empty if none remains.
func ReadEntries(ctx context.Context, conn *pgx.Conn, firstHash int64, count int) (*lookupindex.Batch, error) {
	rows, _ := conn.Query(ctx, `SELECT value_hash, range_index FROM pgrekey.lookup_entry WHERE value_hash >= $1
		ORDER BY value_hash FETCH FIRST ($2::integer) ROWS WITH TIES`, firstHash, count)
	var entry lookupindex.Entry
	entries := &lookupindex.Batch{}
	_, err := pgx.ForEachRow(rows, []any{&entry.Hash, &entry.RangeIndex}, func() error {
		entries.Append(entry)
		return nil
	})
	return entries, err
}
