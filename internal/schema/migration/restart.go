package migration

import (
	"context"

	"github.com/jackc/pgx/v5"
)

// sequenceFilesQuery returns a JSON object with the file node of each sequence, by its OID. A restart replaces the file.
const sequenceFilesQuery = `SELECT pg_catalog.json_object_agg(oid, relfilenode::bigint) FROM pg_catalog.pg_class
	WHERE relkind OPERATOR(pg_catalog.=) 'S'`

// recordRestarts calls execute, which runs one statement on conn, and adds the sequences that it has restarted to m.restartedOIDs.
// Their names can change before the next synchronization.
func (m *Migration) recordRestarts(ctx context.Context, conn *pgx.Conn, execute func() error) error {
	var earlierFiles, laterFiles map[uint32]uint32
	if err := conn.QueryRow(ctx, sequenceFilesQuery).Scan(&earlierFiles); err != nil {
		return err
	}
	if err := execute(); err != nil {
		return err
	}
	err := conn.QueryRow(ctx, sequenceFilesQuery).Scan(&laterFiles)
	for oid, fileNode := range earlierFiles {
		if laterFiles[oid] != fileNode {
			m.restartedOIDs = append(m.restartedOIDs, oid)
		}
	}
	return err
}
