package postgres

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	// ChunkBytes is the size on disk, with the out-of-line values, of the rows that one statement of a scan reads.
	ChunkBytes = 16 << 20
	// ChunkTimeout is the time after which the read of one chunk counts as stalled.
	ChunkTimeout = 2 * time.Minute
)

// ListChunkConditions returns SQL conditions that divide the rows of the table with the quoted name tableName by their heap blocks.
func ListChunkConditions(ctx context.Context, conn *pgx.Conn, tableName string) (conditions []string, err error) {
	storage, err := ReadTableStorage(ctx, conn, tableName)
	if err != nil {
		return nil, err
	}
	chunkBlockCount := max(ChunkBytes*storage.BlockCount/max(storage.DiskBytes, 1), 1)
	var firstBlock int64
	for ; firstBlock+chunkBlockCount < storage.BlockCount; firstBlock += chunkBlockCount {
		conditions = append(conditions, fmt.Sprintf("ctid >= '(%d,0)' AND ctid < '(%d,0)'", firstBlock, firstBlock+chunkBlockCount))
	}
	return append(conditions, fmt.Sprintf("ctid >= '(%d,0)'", firstBlock)), nil
}
