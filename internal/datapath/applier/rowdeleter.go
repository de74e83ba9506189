package applier

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgrekey/pgrekey/internal/base/blocker"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/datapath/bulkread"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

const (
	purgeChunkBlockCount = 2048
	// The pacer counts copied bytes. These are the equivalents of reading a block, of changing one, and of deleting a row.
	scannedBlockCost, changedBlockCost, deletedRowCost = 512, 4096, 64

	// The number of rows of a DELETE doubles while one takes less than fastDeleteDuration, and halves after a timeout.
	initialDeleteRowCount, maxDeleteRowCount = 64, 4096
	fastDeleteDuration, deleteTimeout        = 50 * time.Millisecond, 500 * time.Millisecond
	deleteRetryInterval                      = 50 * time.Millisecond

	codeQueryCanceled = "57014"
	// tupleIDBytes is the length of a ctid in binary format.
	tupleIDBytes = 6
)

// rowDeleter finds rows with package bulkread, and deletes them on the primary in short transactions.
type rowDeleter struct {
	*environment
	// rowCount is the size of the next DELETE.
	rowCount int
}

func newRowDeleter(e *environment) *rowDeleter {
	return &rowDeleter{environment: e, rowCount: initialDeleteRowCount}
}

func decodeTupleID(data []byte) pgtype.TID {
	return pgtype.TID{BlockNumber: binary.BigEndian.Uint32(data), OffsetNumber: binary.BigEndian.Uint16(data[4:]), Valid: true}
}

func (d *rowDeleter) readStorage(ctx context.Context, relation string) (storage postgres.TableStorage, err error) {
	err = d.sessions.runWithSession(ctx, func(s *session) (err error) {
		storage, err = postgres.ReadTableStorage(ctx, s.conn, relation)
		return err
	})
	return storage, err
}

// deleteFromRelation deletes the rows that satisfy condition, which no transaction may insert or update.
func (d *rowDeleter) deleteFromRelation(ctx context.Context, relation, condition string) error {
	storage, err := d.readStorage(ctx, relation)
	chunk := bulkread.Chunk{Relation: relation, FileNode: storage.FileNode, Condition: condition}
	for err == nil && chunk.EndBlock < storage.BlockCount {
		var isRewritten bool
		chunk.FirstBlock, chunk.EndBlock = chunk.EndBlock, min(chunk.EndBlock+purgeChunkBlockCount, storage.BlockCount)
		if isRewritten, err = d.deleteFromChunk(ctx, chunk); isRewritten {
			return d.deleteFromRelation(ctx, relation, condition)
		}
	}
	return err
}

// deleteFromChunk deletes the rows of chunk, unless its table has been rewritten.
func (d *rowDeleter) deleteFromChunk(ctx context.Context, chunk bulkread.Chunk) (isRewritten bool, err error) {
	tupleIDs, err := d.findRows(ctx, chunk)
	wait := blocker.NewWait(ctx)
	defer wait.End()
	for err == nil && len(tupleIDs) > 0 {
		tupleIDs, err = d.deleteFirstRows(ctx, chunk, tupleIDs, wait)
	}
	if errors.Is(err, bulkread.ErrRewritten) {
		return true, nil
	} else if err != nil {
		return false, fmt.Errorf("table %s: %w", chunk.Relation, err)
	}
	return false, nil
}

func (d *rowDeleter) findRows(ctx context.Context, chunk bulkread.Chunk) (tupleIDs []pgtype.TID, err error) {
	if chunk.CountBlocks() <= 0 {
		return nil, nil
	}
	if err := d.Pacer.WaitForBytes(ctx, int(chunk.CountBlocks())*scannedBlockCost); err != nil {
		return nil, err
	}
	// The rows of a failed attempt can remain, because the DELETE tests the condition again.
	addRow := func(row []byte) error {
		tupleIDs = append(tupleIDs, decodeTupleID(row[len(row)-tupleIDBytes:]))
		return nil
	}
	err = d.Servers.RunQuery(ctx, func(ctx context.Context, s *bulkread.Session) error {
		return bulkread.SplitUntilRead(chunk, func(part bulkread.Chunk) error { return s.ReadChunk(ctx, part, "ctid", addRow) })
	})
	return tupleIDs, err
}

// deleteFirstRows makes one attempt to delete a prefix of tupleIDs, and returns the others.
func (d *rowDeleter) deleteFirstRows(ctx context.Context, chunk bulkread.Chunk, tupleIDs []pgtype.TID, wait *blocker.Wait,
) ([]pgtype.TID, error) {
	part := tupleIDs[:min(d.rowCount, len(tupleIDs))]
	startTime := time.Now()
	err := d.sessions.runWithSession(ctx, func(s *session) error { return deleteRows(ctx, s.conn, chunk, part) })
	if isLockFailure(err) || postgres.GetSQLState(err) == codeQueryCanceled {
		wait.RecordError(fmt.Errorf("delete the rows of an earlier copy from table %s: %w", chunk.Relation, err))
		d.rowCount = max(len(part)/2, 1)
		return tupleIDs, timeutil.Sleep(ctx, deleteRetryInterval)
	} else if err != nil {
		return nil, err
	}
	wait.End()
	if d.rowCount < initialDeleteRowCount || len(part) == d.rowCount && time.Since(startTime) < fastDeleteDuration {
		d.rowCount = min(2*d.rowCount, maxDeleteRowCount)
	}
	cost := len(part) * deletedRowCost
	for index, tupleID := range part {
		if index == 0 || tupleID.BlockNumber != part[index-1].BlockNumber {
			cost += changedBlockCost
		}
	}
	return tupleIDs[len(part):], d.Pacer.WaitForBytes(ctx, cost)
}

// deleteRows sends the whole transaction at once, so that a suspended agent holds no row lock.
func deleteRows(ctx context.Context, conn *pgx.Conn, chunk bulkread.Chunk, tupleIDs []pgtype.TID) error {
	timeout := deleteTimeout
	if len(tupleIDs) == 1 {
		timeout = 0
	}
	var fileNode uint32
	batch := &pgx.Batch{}
	batch.Queue(`SELECT set_config('enable_seqscan', 'off', true), set_config('lock_timeout', $1, true),
		set_config('statement_timeout', $2, true)`, applyLockTimeout, timeout.String())
	batch.Queue(fmt.Sprintf("DELETE FROM ONLY %s WHERE ctid = ANY ($1) AND (%s)", chunk.Relation, chunk.Condition), tupleIDs)
	batch.Queue("SELECT pg_relation_filenode($1::text::regclass), set_config('statement_timeout', '0', true)", chunk.Relation).
		QueryRow(func(row pgx.Row) error { return row.Scan(&fileNode, nil) })
	err := postgres.ExecuteDurably(conn.PgConn(), func() error { return conn.SendBatch(ctx, batch).Close() })
	if err == nil && fileNode != chunk.FileNode {
		return bulkread.ErrRewritten
	}
	return err
}
