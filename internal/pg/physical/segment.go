package physical

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// CopyUnarchivedSegment durably stores a complete WAL segment of primary as destinationName, unless primary has archived it meanwhile.
func (d Directory) CopyUnarchivedSegment(ctx context.Context, primary *pgx.Conn, segmentName, destinationName string) error {
	// The status is read last, because an archived segment can be recycled during a read.
	const query = `SELECT content, (pg_stat_file('pg_wal/archive_status/' || $1 || '.ready', true)).size IS NULL
		FROM pg_read_binary_file('pg_wal/' || $1, $2, $3, true) AS content`
	var content []byte
	for {
		var chunk []byte
		var isArchived bool
		readCtx, cancel := context.WithTimeout(ctx, silenceTimeout)
		err := primary.QueryRow(readCtx, query, segmentName, len(content), chunkBytes).Scan(&chunk, &isArchived)
		cancel()
		switch {
		case err != nil || isArchived:
			return err
		case chunk == nil:
			return fmt.Errorf("the primary lacks the unarchived segment %s", segmentName)
		case len(chunk) == 0:
			return d.createFile(destinationName, content, 0)
		}
		content = append(content, chunk...)
	}
}
