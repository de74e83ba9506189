package reader

import (
	"context"
	_ "embed" // Required by go:embed.
	"fmt"
	"math"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

//go:embed schema.sql
var schemaSQL string

// maxReadSegmentCount bounds the index scan of one read of the spool.
const maxReadSegmentCount = 256

// spool is the table pgrekey.spool on the source's primary. It is replicated with the shard, so it survives a failover.
type spool struct {
	slotName string
	schema   *change.Schema
	// readSession is shared by the senders. Writes have their own connection, so that no read delays the slot.
	readSession postgres.LazyConn
}

func createStateTables(ctx context.Context, conn *pgx.Conn) error {
	var exists bool
	if err := conn.QueryRow(ctx, "SELECT to_regclass('pgrekey.spool') IS NOT NULL").Scan(&exists); err != nil || exists {
		return err
	}
	_, err := conn.Exec(ctx, schemaSQL+postgres.ProtectionSQL)
	return err
}

// deleteSpool returns the disk space of all segments. The slot that they belong to must have been dropped.
func deleteSpool(ctx context.Context, conn *pgx.Conn) error {
	_, err := conn.Exec(ctx, postgres.FormatEmptyTable("pgrekey.spool"))
	return err
}

// readSpoolLimit returns the size from which the spool does not grow. It is the disk space that the server grants to a slot.
func readSpoolLimit(ctx context.Context, conn *pgx.Conn) (byteCount int64, err error) {
	err = conn.QueryRow(ctx, "SELECT pg_size_bytes(current_setting('max_slot_wal_keep_size'))").Scan(&byteCount)
	if byteCount < 0 {
		byteCount = math.MaxInt64
	}
	return byteCount, err
}

// readUsage calls add for each destination that has segments.
func (s *spool) readUsage(ctx context.Context, conn *pgx.Conn, add func(destination string, usage spoolUsage, end change.Position)) error {
	rows, _ := conn.Query(ctx, `SELECT destination, count(*), sum(byte_count)::bigint,
		(max(ARRAY[to_lsn, to_ordinal]))[1], (max(ARRAY[to_lsn, to_ordinal]))[2]
		FROM pgrekey.spool WHERE slot_name = $1 GROUP BY 1`, s.slotName)
	var destination string
	var usage spoolUsage
	var end change.Position
	targets := []any{&destination, &usage.segmentCount, &usage.byteCount, (*uint64)(&end.LSN), &end.Ordinal}
	_, err := pgx.ForEachRow(rows, targets, func() error {
		add(destination, usage, end)
		return nil
	})
	return err
}

// insertSegments stores writes in one transaction.
func (s *spool) insertSegments(ctx context.Context, conn *pgx.Conn, writes []spoolWrite) error {
	batch := &pgx.Batch{}
	for _, write := range writes {
		batch.Queue("INSERT INTO pgrekey.spool VALUES ($1, $2, $3, $4, $5, $6, $7, $8)", s.slotName, write.queue.stream.GetDestination(),
			uint64(write.from.LSN), write.from.Ordinal, uint64(write.to.LSN), write.to.Ordinal, write.countBytes(), write.changes)
	}
	return conn.SendBatch(ctx, batch).Close()
}

// deleteSegments deletes the segments of destination that end after bounds.from, up to bounds.to.
func (s *spool) deleteSegments(ctx context.Context, conn *pgx.Conn, destination string, bounds segment) (deleted spoolUsage, err error) {
	err = conn.QueryRow(ctx, `WITH deleted AS (
			DELETE FROM pgrekey.spool WHERE slot_name = $1 AND destination = $2
			AND (to_lsn, to_ordinal) > ($3, $4) AND (to_lsn, to_ordinal) <= ($5, $6) RETURNING byte_count)
		SELECT count(*), coalesce(sum(byte_count), 0)::bigint FROM deleted`,
		s.slotName, destination, uint64(bounds.from.LSN), bounds.from.Ordinal, uint64(bounds.to.LSN), bounds.to.Ordinal).
		Scan(&deleted.segmentCount, &deleted.byteCount)
	return deleted, err
}

// readSegments joins the segments of destination that follow watermark, up to about maxBytes.
// The error wraps errGap if no segment continues from there.
func (s *spool) readSegments(ctx context.Context, destination string, watermark change.Position, maxBytes int64) (segment, error) {
	joined := segment{from: watermark, to: watermark}
	err := s.readSession.Run(ctx, func(conn *pgx.Conn) error {
		rows, _ := conn.Query(ctx, `SELECT from_lsn, from_ordinal, to_lsn, to_ordinal, changes FROM (
				SELECT *, sum(byte_count) OVER (ORDER BY to_lsn, to_ordinal ROWS UNBOUNDED PRECEDING) - byte_count AS earlier_bytes
				FROM pgrekey.spool WHERE slot_name = $1 AND destination = $2 AND (to_lsn, to_ordinal) > ($3, $4)
				ORDER BY to_lsn, to_ordinal LIMIT $5) AS segment
			WHERE earlier_bytes < $6::bigint ORDER BY to_lsn, to_ordinal`,
			s.slotName, destination, uint64(watermark.LSN), watermark.Ordinal, maxReadSegmentCount, maxBytes)
		var next segment
		var weight int64
		targets := []any{(*uint64)(&next.from.LSN), &next.from.Ordinal, (*uint64)(&next.to.LSN), &next.to.Ordinal, &next.changes}
		_, err := pgx.ForEachRow(rows, targets, func() error {
			if weight < maxBytes {
				joined.appendSegment(next)
				weight += s.schema.Weigh(next.changes...)
			}
			return nil
		})
		return err
	})
	if err == nil && joined.to == watermark {
		err = fmt.Errorf("%w: the slot is ahead of the watermark %s of shard %s, and the spool does not have the changes in between",
			errGap, watermark, destination)
	}
	return joined, err
}

// appendSegment ignores next unless it continues s. Only the first segment
// may overlap, because a destination skips only the changes up to its watermark.
func (s *segment) appendSegment(next segment) {
	if isFirst := s.from == s.to; next.from == s.to || isFirst && !next.from.IsAfter(s.to) {
		s.to, s.changes = next.to, append(s.changes, next.changes...)
	}
}
