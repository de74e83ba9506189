package preflight

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/pg/wal"
)

// The log is read backward from its end, until one of these limits.
const (
	// walChunkBytes is the smallest wal_segment_size, so an aligned chunk is in one file.
	walChunkBytes        = 1 << 20
	maxWALBytesPerSource = 128 << 20
	maxWALAge            = 10 * time.Minute
	maxTrackedRowCount   = 128 << 10
	// maxSparseChunkCount consecutive chunks with at most one new transaction each are a bulk load, not traffic.
	maxSparseChunkCount = 4
	// ratePercentile selects the transaction whose age gives the rate, so that a few from before an idle period do not lower it.
	ratePercentile = 90
)

// walSnapshot is a snapshot, and a position of the log after every commit that is visible in it.
type walSnapshot struct {
	databaseOID uint32
	// nextTransactionID and runningTransactionIDs have the low 32 bits.
	nextTransactionID     uint32
	runningTransactionIDs []uint32
	endPosition           uint64
	serverTime            time.Time
}

func (s *walSnapshot) isVisible(transactionID uint32) bool {
	//nolint:gosec // Ids wrap around.
	return int32(transactionID-s.nextTransactionID) < 0 && !slices.Contains(s.runningTransactionIDs, transactionID)
}

// canReadWAL reports whether the role of conn may read the files of the log, and their format is supported.
func canReadWAL(ctx context.Context, conn *pgx.Conn) (isAllowed bool, err error) {
	err = conn.QueryRow(ctx, `SELECT has_function_privilege('pg_read_binary_file(text, bigint, bigint, boolean)', 'EXECUTE')
		AND current_setting('wal_block_size')::int = $1 AND NOT pg_is_in_recovery()`, wal.PageBytes).Scan(&isAllowed)
	return isAllowed, err
}

// sampleWAL returns the id of one row for each of about transactionCount recent transactions, and
// sets the counters to the interval that they cover. Transactions whose rows no longer exist count only for the rate.
func (s *source) sampleWAL(ctx context.Context, tables []sampledTable, transactionCount int) (ids []keyspace.ID, err error) {
	// Rows are looked up in the snapshot at which the log ends. In a later one, the hottest rows would have moved.
	err = pgx.BeginTxFunc(ctx, s.conn, pgx.TxOptions{IsoLevel: pgx.RepeatableRead}, func(pgx.Tx) error {
		snapshot, err := readWALSnapshot(ctx, s.conn)
		if err != nil {
			return err
		}
		transactions, err := s.readTransactions(ctx, snapshot, tables, transactionCount)
		if err != nil {
			return err
		}
		s.setCounters(snapshot, transactions)
		ids, err = s.lookUpIDs(ctx, tables, transactions)
		return err
	})
	return ids, err
}

func readWALSnapshot(ctx context.Context, conn *pgx.Conn) (*walSnapshot, error) {
	var snapshot walSnapshot
	var writeDelay time.Duration
	err := conn.QueryRow(ctx,
		`SELECT oid, xid(pg_snapshot_xmax(pg_current_snapshot())), ARRAY(SELECT xid(pg_snapshot_xip(pg_current_snapshot()))), clock_timestamp(),
			CASE current_setting('synchronous_commit') WHEN 'off' THEN 3 * current_setting('wal_writer_delay')::interval ELSE '0' END
		FROM pg_database WHERE datname = current_database()`).
		Scan(&snapshot.databaseOID, &snapshot.nextTransactionID, &snapshot.runningTransactionIDs, &snapshot.serverTime, &writeDelay)
	if err == nil {
		err = timeutil.Sleep(ctx, writeDelay) // An asynchronous commit is visible before it is in the file.
	}
	if err != nil {
		return nil, err
	}
	return &snapshot, conn.QueryRow(ctx, "SELECT (pg_current_wal_lsn() - '0/0')::bigint").Scan(&snapshot.endPosition)
}

// readTransactions returns the transactions in snapshot that wrote tables, newest first.
func (s *source) readTransactions(ctx context.Context, snapshot *walSnapshot, tables []sampledTable, transactionCount int,
) ([]wal.Transaction, error) {
	isSampled := make(map[uint32]bool, len(tables))
	for _, table := range tables {
		isSampled[table.FileNode] = true
	}
	var decoder wal.BackwardDecoder
	history, startTime, sparseChunkCount := wal.NewHistory(snapshot.serverTime), snapshot.serverTime.Add(-maxWALAge), 0
	for end := snapshot.endPosition; end > 0 && snapshot.endPosition-end < maxWALBytesPerSource &&
		len(history.Transactions) < transactionCount &&
		history.OldestTime.After(startTime) && history.CountTrackedRows() < maxTrackedRowCount && sparseChunkCount < maxSparseChunkCount; {
		start, previousCount := (end-1)&^(walChunkBytes-1), len(history.Transactions)
		records, validBytes, err := s.readWALChunk(ctx, &decoder, start, end)
		if errors.Is(err, pgx.ErrNoRows) {
			break
		} else if err != nil {
			return nil, err
		}
		for _, record := range records {
			isSampledWrite := record.DatabaseOID == snapshot.databaseOID && isSampled[max(record.Old.FileNode, record.New.FileNode)]
			if record.Kind == wal.KindCommit || isSampledWrite && history.OldestTime.After(startTime) && snapshot.isVisible(record.TransactionID) {
				history.AddRecord(record, start)
			}
		}
		if len(history.Transactions) > previousCount+1 {
			sparseChunkCount = 0
		} else if validBytes == walChunkBytes {
			sparseChunkCount++
		}
		end = start
	}
	return history.Transactions, nil
}

// readWALChunk decodes the log from start to end. The error is pgx.ErrNoRows if the server has removed that file.
func (s *source) readWALChunk(ctx context.Context, decoder *wal.BackwardDecoder, start, end uint64,
) (records []wal.Record, validBytes int, err error) {
	rows, _ := s.adminConn.Query(ctx, `SELECT chunk FROM pg_read_binary_file('pg_wal/' || pg_walfile_name('0/1'::pg_lsn + $1::bigint),
		$1 % pg_size_bytes(current_setting('wal_segment_size')), $2, true) AS chunk WHERE chunk IS NOT NULL`, start, end-start)
	records, err = pgx.CollectOneRow(rows, func(row pgx.CollectableRow) (decoded []wal.Record, _ error) {
		decoded, validBytes = decoder.DecodeChunk(start, row.RawValues()[0])
		return decoded, nil
	})
	return records, validBytes, err
}

// setCounters makes the difference of the counters that of the newest ratePercentile percent of transactions.
func (s *source) setCounters(snapshot *walSnapshot, transactions []wal.Transaction) {
	//nolint:gosec // Read as a bigint.
	endPosition, index, duration := int64(snapshot.endPosition), len(transactions)*ratePercentile/100, maxWALAge
	if len(transactions) > 0 {
		duration = max(snapshot.serverTime.Sub(transactions[index].Time), time.Millisecond)
	}
	var startPosition int64
	if len(transactions) >= minTransactionCount {
		startPosition = int64(transactions[index].Position) //nolint:gosec // Below endPosition.
	} else {
		// A few transactions just now are no high rate, and a finished bulk load is no WAL rate. That of the planning time replaces it.
		duration = max(duration, minRateInterval)
		startPosition = endPosition - int64(float64(endPosition-s.firstCounter.walBytes)*duration.Seconds()/time.Since(s.firstCounter.readTime).
			Seconds())
	}
	s.firstCounter = transactionCounter{walBytes: startPosition, readTime: snapshot.serverTime.Add(-duration)}
	s.lastCounter = transactionCounter{value: int64(min(index+1, len(transactions))), walBytes: endPosition, readTime: snapshot.serverTime}
}

// lookUpIDs returns the id of the row of each transaction.
func (s *source) lookUpIDs(ctx context.Context, tables []sampledTable, transactions []wal.Transaction) (ids []keyspace.ID, _ error) {
	transactionCounts := map[wal.Tuple]int{}
	addressesByFile := map[uint32][]pgtype.TID{}
	for _, transaction := range transactions {
		row := transaction.Row
		if transactionCounts[row]++; transactionCounts[row] == 1 {
			addressesByFile[row.FileNode] = append(addressesByFile[row.FileNode],
				pgtype.TID{BlockNumber: row.Block, OffsetNumber: row.Offset, Valid: true})
		}
	}
	for _, table := range tables {
		if len(addressesByFile[table.FileNode]) == 0 {
			continue
		}
		var address pgtype.TID
		var id keyspace.ID
		var values []string
		rows, _ := s.conn.Query(ctx, fmt.Sprintf("SELECT ctid, %s, %s FROM %s WHERE ctid = ANY ($1)",
			table.idExpression, table.valuesExpression, table.Name),
			addressesByFile[table.FileNode])
		_, err := pgx.ForEachRow(rows, []any{&address, &id, &values}, func() error {
			ids = append(ids, slices.Repeat([]keyspace.ID{id},
				transactionCounts[wal.Tuple{FileNode: table.FileNode, Block: address.BlockNumber, Offset: address.OffsetNumber}])...)
			s.labels.addKey(id, values)
			return nil
		})
		if err != nil {
			return nil, fmt.Errorf("table %s: %w", table.Name, err)
		}
	}
	return ids, nil
}
