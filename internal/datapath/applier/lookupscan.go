package applier

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/lookup"
)

const (
	lookupChunkBlockCount = 1024
	// A round ends at the first of these limits, and is what a restart repeats.
	lookupRoundEntryCount = 1 << 17
	lookupRoundDuration   = 2 * time.Second
)

// lookupScanPosition is the value of pgrekey.pending_ddl.lookup_scan. The entries of all earlier rows are durable.
type lookupScanPosition struct {
	TableIndex int    `json:"table_index"`
	FileNode   uint32 `json:"file_node"`
	Block      int64  `json:"block"`
}

// scanTables sends the entries of the rows from position on. The triggers must exist, and no change may be applied
// from its first call until one succeeds. The shard serves no range yet. Each round is read while the previous one is stored.
func (x *lookupExchange) scanTables(ctx context.Context, position lookupScanPosition) error {
	var storing errgroup.Group
	for position.TableIndex < len(x.Schema.Tables) {
		var err error
		found := &lookup.ScannedEntries{}
		for startTime := time.Now(); err == nil && position.TableIndex < len(x.Schema.Tables) &&
			len(found.All.Hashes) < lookupRoundEntryCount && time.Since(startTime) < lookupRoundDuration; {
			err = x.sessions.runWithSession(ctx, func(s *session) (err error) {
				position, err = x.scanChunk(ctx, s.conn, x.Schema.Tables[position.TableIndex], position, found)
				return err
			})
		}
		if storeErr := storing.Wait(); storeErr != nil {
			return storeErr
		} else if err != nil {
			return fmt.Errorf("find the lookup entries: %w", err)
		}
		end := position
		storing.Go(func() error { return x.storeRound(ctx, found, end) })
	}
	return storing.Wait()
}

// scanChunk adds the entries of the chunk of table at position to found, and returns the next position.
func (x *lookupExchange) scanChunk(ctx context.Context, conn *pgx.Conn, table *change.Table, position lookupScanPosition,
	found *lookup.ScannedEntries,
) (lookupScanPosition, error) {
	nextTable, endBlock := lookupScanPosition{TableIndex: table.Index + 1}, position.Block+lookupChunkBlockCount
	if !lookup.IsIndexed(x.Schema.OwnLayout, table.Table) {
		return nextTable, nil
	}
	if err := found.ScanBlocks(ctx, conn, x.Schema.OwnLayout, table.Table, position.Block, endBlock); err != nil {
		return position, err
	}
	storage, err := postgres.ReadTableStorage(ctx, conn, table.QuotedName)
	switch {
	case err != nil:
		return position, err
	case storage.FileNode != position.FileNode: // This is the first chunk, or the table was rewritten.
		return lookupScanPosition{TableIndex: table.Index, FileNode: storage.FileNode}, nil
	case endBlock >= storage.BlockCount:
		return nextTable, nil
	}
	position.Block = endBlock
	return position, nil
}

func (x *lookupExchange) storeRound(ctx context.Context, found *lookup.ScannedEntries, end lookupScanPosition) error {
	if err := x.sendEntries(ctx, &found.All); err != nil {
		return fmt.Errorf("store the lookup entries: %w", err)
	}
	batch := &pgx.Batch{}
	found.QueueReceipts(batch)
	batch.Queue("UPDATE pgrekey.pending_ddl SET lookup_scan = $1 WHERE lookup_scan IS NOT NULL", end)
	return x.conn.Run(ctx, func(conn *pgx.Conn) error { return conn.SendBatch(ctx, batch).Close() })
}
