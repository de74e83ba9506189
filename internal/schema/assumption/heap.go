package assumption

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

const (
	firstChunkBlockCount, maxChunkBlockCount = 32, 8192
	failedChunkDivisor                       = 16
	// maxChunkKeyCount bounds the result of one chunk. It exceeds the number of rows in a block.
	maxChunkKeyCount = 4096
)

// heapPosition is how far one shard's table has been read in the order of its blocks.
type heapPosition struct {
	// FileNode is as in postgres.TableStorage. It is 0 before the first chunk.
	FileNode        uint32 `json:"file_node"`
	NextBlock       int64  `json:"next_block"`
	ChunkBlockCount int64  `json:"chunk_block_count"`
	IsFinished      bool   `json:"is_finished"`
}

// heapScan selects keys from a table in chunks of blocks.
type heapScan struct {
	tableName string
	// formatQuery returns a query for the keys of the rows that satisfy condition.
	formatQuery func(condition string) string
	// checkKeys receives the keys of one chunk of each shard, by shard index.
	checkKeys func(keys [][]key) error
}

// scanChunk implements scanner.scanChunk.
func (s heapScan) scanChunk(ctx context.Context, shards *shardSet, current *position) (isFinished bool, err error) {
	if current.Heaps == nil {
		current.Heaps = slices.Repeat([]heapPosition{{ChunkBlockCount: firstChunkBlockCount}}, len(shards.members))
	}
	keys, positions := make([][]key, len(shards.members)), slices.Clone(current.Heaps)
	err = shards.runOnAll(ctx, func(ctx context.Context, source *shard) error {
		start := &current.Heaps[source.index]
		if start.IsFinished {
			return nil
		}
		return source.runScanQuery(ctx, func(ctx context.Context, tx pgx.Tx) (err error) {
			keys[source.index], positions[source.index], err = s.readChunk(ctx, tx, *start)
			if err != nil { // A chunk that has timed out would do so again.
				start.ChunkBlockCount = max(start.ChunkBlockCount/failedChunkDivisor, 1)
			}
			return err
		})
	})
	if err == nil {
		err = s.checkKeys(keys)
	}
	if err != nil {
		return false, err
	}
	current.Heaps = positions
	return !slices.ContainsFunc(positions, func(next heapPosition) bool { return !next.IsFinished }), nil
}

// readChunk returns the keys of the chunk at next, and the position after it. A chunk with too many keys is only halved.
func (s heapScan) readChunk(ctx context.Context, tx pgx.Tx, next heapPosition) ([]key, heapPosition, error) {
	storage, err := postgres.ReadTableStorage(ctx, tx.Conn(), s.tableName)
	if err != nil {
		return nil, next, err
	}
	if storage.FileNode != next.FileNode {
		next.FileNode, next.NextBlock = storage.FileNode, 0
	}
	startTime, endBlock := time.Now(), next.NextBlock+next.ChunkBlockCount
	condition := fmt.Sprintf("ctid >= '(%d,0)' AND ctid < '(%d,0)'", next.NextBlock, endBlock)
	rows, _ := tx.Query(ctx, fmt.Sprintf("%s LIMIT %d", s.formatQuery(condition), maxChunkKeyCount), queryMode)
	keys, err := pgx.CollectRows(rows, pgx.RowTo[key])
	if len(keys) == maxChunkKeyCount {
		next.ChunkBlockCount /= 2
		return nil, next, err
	}
	maxBlockCount := min(maxChunkBlockCount, 1+next.ChunkBlockCount*maxChunkKeyCount/int64(2*len(keys)+1))
	next.NextBlock, next.IsFinished = endBlock, endBlock >= storage.BlockCount
	next.ChunkBlockCount = adjustChunkSize(next.ChunkBlockCount, maxBlockCount, time.Since(startTime))
	return keys, next, err
}
