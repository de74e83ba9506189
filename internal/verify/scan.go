package verify

import (
	"context"
	"fmt"
	"math"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/mover/moverpb"
	"github.com/pgrekey/pgrekey/internal/postgres"
)

// chunkBytes is the size on disk, with out-of-line values, that one statement of a scan reads.
const chunkBytes = 16 << 20

// snapshot is the connections that read one snapshot. The first took it, and the others are opened when a large table needs them.
type snapshot struct {
	config *pgx.ConnConfig
	conns  []*pgx.Conn
}

func (s *snapshot) addConnections(ctx context.Context, connCount int) error {
	if connCount <= len(s.conns) {
		return nil
	}
	var name string
	if err := s.conns[0].QueryRow(ctx, "SELECT pg_export_snapshot()").Scan(&name); err != nil {
		return err
	}
	conns, err := postgres.ImportSnapshot(ctx, s.config, name, connCount-len(s.conns))
	s.conns = append(s.conns, conns...)
	return err
}

// checksums sums the groups of several statements.
type checksums struct {
	mutex  sync.Mutex
	groups map[string]*moverpb.GroupChecksum
}

func (c *checksums) addRows(rows pgx.Rows) error {
	var key, checksumText string
	var rowCount int64
	_, err := pgx.ForEachRow(rows, []any{&key, &rowCount, &checksumText}, func() error {
		checksum, err := strconv.ParseUint(checksumText, 10, 64)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.groups[key] == nil {
			c.groups[key] = &moverpb.GroupChecksum{Key: key}
		}
		c.groups[key].RowCount += rowCount
		c.groups[key].Checksum += checksum
		return err
	})
	return err
}

// scanRelation adds the result of query, a formatScanQuery of relation, to totals. It
// reads in parallel chunks of heap blocks, and calls beforeChunk with the size of each.
func (s *snapshot) scanRelation(ctx context.Context, relation, query string, totals *checksums, beforeChunk func(context.Context, int64) error) error {
	storage, err := postgres.ReadTableStorage(ctx, s.conns[0], relation)
	if err != nil || storage.BlockCount == 0 { // Most tables of parked rows have no block.
		return err
	}
	blockCount, diskBytes := storage.BlockCount, storage.DiskBytes
	workerCount, chunkCount := postgres.ChooseScanWorkerCount(diskBytes), max(1, min(diskBytes/chunkBytes, blockCount))
	if err := s.addConnections(ctx, workerCount); err != nil {
		return err
	}
	// The last chunk has no end, so the chunks cover every row even if the table is rewritten before the first one locks it.
	findChunkStart := func(chunkIndex int64) pgtype.TID {
		if chunkIndex == chunkCount {
			return pgtype.TID{BlockNumber: math.MaxUint32, Valid: true}
		}
		return pgtype.TID{BlockNumber: uint32(blockCount * chunkIndex / chunkCount), Valid: true} //nolint:gosec // A block number has 32 bits.
	}
	var takenCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for _, conn := range s.conns[:workerCount] {
		group.Go(func() error {
			for chunkIndex := takenCount.Add(1) - 1; chunkIndex < chunkCount; chunkIndex = takenCount.Add(1) - 1 {
				if err := beforeChunk(ctx, diskBytes/chunkCount); err != nil {
					return err
				}
				rows, _ := conn.Query(ctx, query, pgx.QueryExecModeExec, findChunkStart(chunkIndex), findChunkStart(chunkIndex+1))
				if err := totals.addRows(rows); err != nil {
					return fmt.Errorf("scan %s: %w", relation, err)
				}
			}
			return nil
		})
	}
	return group.Wait()
}
