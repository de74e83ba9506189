package lookup

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/fence"
	"github.com/pgrekey/pgrekey/internal/postgres"
	"github.com/pgrekey/pgrekey/internal/shardmap"
)

// maxRoundEntryCount bounds the entries that one round of FlushQueues holds in memory.
const maxRoundEntryCount = 1 << 18

// ShardRunner calls run on the primary of each of shards in parallel.
type ShardRunner func(ctx context.Context, shards []string, run func(ctx context.Context, conn *pgx.Conn, shard string) error) error

// queueReader pages through the queue of one shard in the order of its index, so it ends although entries keep arriving.
type queueReader struct {
	// page has the entries of the current round, and last the greatest one so far.
	page Batch
	last Entry
}

// FlushQueues makes every entry that shards of layout had queued before the call durable on its index shard.
// Each round merges a page of every queue, so it costs one commit on each index shard. Concurrent calls are safe.
func FlushQueues(ctx context.Context, runOnShards ShardRunner, layout *shardmap.Layout, shards []string) error {
	if len(layout.Lookups) == 0 {
		return nil
	}
	readers := make(map[string]*queueReader, len(shards))
	for _, shard := range shards {
		readers[shard] = &queueReader{last: Entry{Hash: math.MinInt64, RangeIndex: -1}}
	}
	for len(readers) > 0 {
		if err := flushRound(ctx, runOnShards, layout, readers); err != nil {
			return fmt.Errorf("update the lookup index: %w", err)
		}
	}
	return nil
}

// flushRound flushes one page of each of readers, and deletes those that have reached the end.
func flushRound(ctx context.Context, runOnShards ShardRunner, layout *shardmap.Layout, readers map[string]*queueReader) error {
	pageSize := maxRoundEntryCount / len(readers)
	err := runOnShards(ctx, slices.Collect(maps.Keys(readers)), func(ctx context.Context, conn *pgx.Conn, shard string) error {
		return readers[shard].readPage(ctx, conn, pageSize)
	})
	if err != nil {
		return err
	}
	maps.DeleteFunc(readers, func(_ string, reader *queueReader) bool { return len(reader.page.Hashes) == 0 })
	batches := Batches{}
	for _, reader := range readers {
		for index, hash := range reader.page.Hashes {
			batches.Add(layout, Entry{Hash: hash, RangeIndex: reader.page.RangeIndexes[index]})
		}
	}
	err = runOnShards(ctx, slices.Collect(maps.Keys(batches)), func(ctx context.Context, conn *pgx.Conn, shard string) error {
		return postgres.ExecuteDurably(conn.PgConn(), func() error {
			_, err := conn.Exec(ctx, AddEntriesSQL, batches[shard].Hashes, batches[shard].RangeIndexes)
			return err
		})
	})
	if err != nil {
		return err
	}
	err = runOnShards(ctx, slices.Collect(maps.Keys(readers)), func(ctx context.Context, conn *pgx.Conn, shard string) error {
		return readers[shard].removePage(ctx, conn)
	})
	maps.DeleteFunc(readers, func(_ string, reader *queueReader) bool { return len(reader.page.Hashes) < pageSize })
	return err
}

func (r *queueReader) readPage(ctx context.Context, conn *pgx.Conn, pageSize int) error {
	rows, _ := conn.Query(ctx, `SELECT value_hash, range_index FROM pgrekey.lookup_queue
		WHERE (value_hash, range_index) > ($1, $2) ORDER BY value_hash, range_index LIMIT $3`, r.last.Hash, r.last.RangeIndex, pageSize)
	r.page = Batch{}
	_, err := pgx.ForEachRow(rows, []any{&r.last.Hash, &r.last.RangeIndex}, func() error {
		r.page.Append(r.last)
		return nil
	})
	return err
}

// removePage turns the page's entries into receipts. If a failover loses the commit, they are only flushed again.
func (r *queueReader) removePage(ctx context.Context, conn *pgx.Conn) error {
	batch := &pgx.Batch{}
	batch.Queue("SELECT set_config('synchronous_commit', 'off', true), set_config('enable_seqscan', 'off', true), set_config('jit', 'off', true)")
	batch.Queue(`WITH removed AS (
			DELETE FROM pgrekey.lookup_queue WHERE (value_hash, range_index) IN (SELECT * FROM unnest($1::bigint[], $2::integer[])) RETURNING *)
		INSERT INTO pgrekey.lookup_receipt SELECT DISTINCT value_hash, range_index FROM removed WHERE needs_receipt`, r.page.Hashes, r.page.RangeIndexes)
	return conn.SendBatch(ctx, batch).Close()
}

// RevokeEpochs makes the index shards of layout refuse the routers whose map is older than epoch.
// It precedes the commit of the first rollback cut after a complete cutover; see IsComplete.
func RevokeEpochs(ctx context.Context, runOnShards ShardRunner, layout *shardmap.Layout, epoch int64) error {
	if len(layout.Lookups) == 0 {
		return nil
	}
	return runOnShards(ctx, layout.Shards, func(ctx context.Context, conn *pgx.Conn, _ string) error {
		return postgres.ExecuteDurably(conn.PgConn(), func() error {
			_, err := conn.Exec(ctx, fence.FormatMinEpoch(epoch))
			return err
		})
	})
}
