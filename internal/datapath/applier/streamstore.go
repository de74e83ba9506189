package applier

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/datapath/shuffle/shufflepb"
)

const streamsQuery = `SELECT source, term, generation, stage, is_purging, start_lsn, start_transaction_id, copied_ranges,
    system_id, timeline, lsn, ordinal, coalesce(change_count, 0), coalesce(byte_count, 0)
FROM pgrekey.stream
LEFT JOIN (SELECT source, sum(change_count) AS change_count FROM pgrekey.inbox JOIN pgrekey.stream USING (source)
           WHERE NOT is_purging OR inbox.generation = stream.generation GROUP BY 1) AS stored USING (source)
LEFT JOIN (SELECT source, sum(byte_count)::bigint AS byte_count FROM pgrekey.copy_progress GROUP BY 1) AS loaded USING (source)`

func readStreams(ctx context.Context, conn *pgx.Conn) (*streamTable, error) {
	streams := map[string]*stream{}
	rows, _ := conn.Query(ctx, streamsQuery)
	defer rows.Close()
	for rows.Next() {
		var source string
		var copiedRanges []byte
		s, watermark := &stream{}, &shufflepb.Watermark{Position: &shufflepb.Position{}}
		err := rows.Scan(&source, &s.term, &s.generation, (*int32)(&s.stage), &s.isPurging, &s.startLSN, &s.startTransactionID, &copiedRanges,
			&watermark.SystemId, &watermark.Timeline, &watermark.Position.Lsn, &watermark.Position.Ordinal, &s.inboxChangeCount, &s.copiedBytes)
		if err != nil {
			return nil, err
		}
		s.watermark, s.copiedRanges, streams[source] = watermark, string(copiedRanges), s
	}
	return newStreamTable(streams), rows.Err()
}

func queueRecord(batch *pgx.Batch, source string, r streamRecord) {
	position := r.watermark.GetPosition()
	batch.Queue(`UPDATE pgrekey.stream SET (term, generation, stage, is_purging, start_lsn, start_transaction_id, copied_ranges,
		system_id, timeline, lsn, ordinal) = ($2, $3, $4, $5, $6, $7, $8, $9, $10, $11, $12) WHERE source = $1`,
		source, r.term, r.generation, int32(r.stage), r.isPurging, r.startLSN, r.startTransactionID, []byte(r.copiedRanges),
		r.watermark.GetSystemId(), r.watermark.GetTimeline(), position.GetLsn(), position.GetOrdinal())
}

func queueWatermarks(batch *pgx.Batch, watermarks map[string]*shufflepb.Watermark) {
	for source, watermark := range watermarks {
		position := watermark.GetPosition()
		batch.Queue(`UPDATE pgrekey.stream SET timeline = $2, lsn = $3, ordinal = $4
			WHERE source = $1 AND (lsn, ordinal) < ($3, $4) RETURNING true`,
			source, watermark.GetTimeline(), position.GetLsn(), position.GetOrdinal()).QueryRow(func(row pgx.Row) error {
			if err := row.Scan(new(bool)); err != nil {
				return fmt.Errorf("advance the watermark of source %s: %w", source, err)
			}
			return nil
		})
	}
}

// queueInboxRow stores encoded changes at the end of the inbox or, if isFirst, at its front.
func queueInboxRow(batch *pgx.Batch, sender *shufflepb.Stream, changes [][]byte, isFirst bool) {
	byteCount := 0
	for _, encoded := range changes {
		byteCount += len(encoded)
	}
	batch.Queue(`INSERT INTO pgrekey.inbox (id, source, generation, byte_count, change_count, changes) OVERRIDING SYSTEM VALUE
		VALUES (nextval('pgrekey.inbox_id_seq') * CASE WHEN $1 THEN -1 ELSE 1 END, $2, $3, $4, $5, $6)`,
		isFirst, sender.GetSource(), sender.GetGeneration(), byteCount, len(changes), changes)
}

// readCopyProgress returns the loaded blocks by table index. They can be visible before a standby has them.
func readCopyProgress(ctx context.Context, conn *pgx.Conn, source string) (map[int32]*shufflepb.TableProgress, error) {
	rows, _ := conn.Query(ctx, `SELECT table_index, file_node, lower(loaded), upper(loaded)
		FROM pgrekey.copy_progress, unnest(blocks) AS loaded WHERE source = $1 ORDER BY 1, 3`, source)
	tables := map[int32]*shufflepb.TableProgress{}
	var tableIndex int32
	var fileNode uint32
	var first, end int64
	_, err := pgx.ForEachRow(rows, []any{&tableIndex, &fileNode, &first, &end}, func() error {
		if tables[tableIndex] == nil {
			tables[tableIndex] = &shufflepb.TableProgress{FileNode: fileNode}
		}
		tables[tableIndex].LoadedBlocks = append(tables[tableIndex].LoadedBlocks, &shufflepb.BlockInterval{First: first, End: end})
		return nil
	})
	return tables, err
}
