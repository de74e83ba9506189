package postgres

import (
	"context"

	"github.com/jackc/pgx/v5"
)

// TableStorage describes the files of a table.
type TableStorage struct {
	// FileNode changes when the table is rewritten.
	FileNode uint32
	// IsNewerThanSnapshot is true if that happened after the transaction's snapshot, which may then see none of the rows.
	IsNewerThanSnapshot bool
	// BlockCount is that of the heap. DiskBytes includes the values that are stored out of line.
	BlockCount, DiskBytes int64
}

// ReadTableStorage returns the storage of the table called quotedName. That of a partitioned table is zero.
func ReadTableStorage(ctx context.Context, conn *pgx.Conn, quotedName string) (storage TableStorage, err error) {
	err = conn.QueryRow(ctx, `SELECT coalesce(pg_relation_filenode(t), 0),
		pg_relation_size(t) / current_setting('block_size')::bigint, pg_table_size(t),
		EXISTS (SELECT FROM pg_class WHERE oid = t AND relfilenode <> pg_relation_filenode(t))
		FROM CAST($1::text AS regclass) AS t`, quotedName).Scan(&storage.FileNode, &storage.BlockCount, &storage.DiskBytes,
		&storage.IsNewerThanSnapshot)
	return storage, err
}
