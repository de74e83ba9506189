package preflight

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

// referenceChunkRowCount is the number of rows in one interval of a reference table's primary key.
const referenceChunkRowCount = 20000

// compareReferenceTable gives the copies of table unequal digests if their rows differ. The first of sources has table, and is the
// leader of its writes. Those are held only while snapshots are taken to read again an interval that differed.
func compareReferenceTable(ctx context.Context, sources []*source, table *catalog.Table) error {
	definition, content := digestKey{object: "table " + table.FormatName()}, digestKey{object: table.FormatName(), isData: true}
	leader := sources[0]
	sources = slices.DeleteFunc(slices.Clone(sources), func(other *source) bool { // That difference is reported instead.
		return !other.hasSameDigest(leader, definition)
	})
	hasDifference := func() bool {
		return slices.ContainsFunc(sources, func(other *source) bool { return other.digests[content] != leader.digests[content] })
	}
	for remainder := "true"; remainder != "" && !hasDifference(); {
		chunk, nextRemainder, err := leader.reader.SplitByKey(ctx, table, remainder, referenceChunkRowCount)
		if err != nil {
			return err
		}
		readChunk := func(ctx context.Context, s *source) error {
			return s.reader.RunQuery(ctx, func(ctx context.Context, conn *pgx.Conn) error {
				return s.readRowDigest(ctx, conn, table, chunk)
			})
		}
		if err = runOnSources(ctx, sources, readChunk); err == nil && hasDifference() {
			err = readConsistentDigests(ctx, sources, table, chunk)
		}
		if err != nil {
			return err
		}
		remainder = nextRemainder
	}
	return nil
}

// readConsistentDigests is readRowDigest in snapshots that have the same writes to reference tables.
func readConsistentDigests(ctx context.Context, sources []*source, table *catalog.Table, condition string) error {
	err := fence.RunBetweenReferenceWrites(ctx, sources[0].conn, "", func() error {
		err := runOnSources(ctx, sources[1:], func(ctx context.Context, s *source) error { return fence.WaitForReferenceWrites(ctx, s.conn) })
		if err != nil {
			return err
		}
		return runOnSources(ctx, sources, func(ctx context.Context, s *source) error { return s.replaceReaderSnapshot(ctx) })
	})
	if err != nil {
		return err
	}
	return runOnSources(ctx, sources, func(ctx context.Context, s *source) error {
		ctx, cancel := context.WithTimeout(ctx, postgres.ChunkTimeout)
		defer cancel()
		return cmp.Or(s.readRowDigest(ctx, s.reader.Conn, table, condition), s.reader.Conn.PgConn().Exec(ctx, "ROLLBACK").Close())
	})
}

// replaceReaderSnapshot runs under the leader's hold.
func (s *source) replaceReaderSnapshot(ctx context.Context) error {
	_, _ = s.reader.Conn.Exec(ctx, "ROLLBACK") // WaitUntilCurrent replaces a standby that has failed.
	if err := s.reader.WaitUntilCurrent(ctx); err != nil {
		return err
	}
	_, err := s.reader.Conn.Exec(ctx, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT")
	return err
}

// readReferenceDigests reads every row of the reference tables in the transaction of s.conn.
func (s *source) readReferenceDigests(ctx context.Context) error {
	for _, table := range s.tables {
		if table.IsReference && !table.IsPartitioned {
			if err := s.readRowDigest(ctx, s.conn, &table, "true"); err != nil {
				return err
			}
		}
	}
	return nil
}

// readRowDigest makes the digest of the rows that satisfy condition that of table.
func (s *source) readRowDigest(ctx context.Context, conn *pgx.Conn, table *catalog.Table, condition string) error {
	var digest string
	err := conn.QueryRow(ctx, "SELECT concat(count(*), ' ', sum(hashtextextended(ROW(scanned.*)::text, 0))) FROM "+
		table.FormatName()+" AS scanned WHERE "+condition).Scan(&digest)
	if err != nil {
		return fmt.Errorf("read reference table %s: %w", table.FormatName(), err)
	}
	s.digests[digestKey{object: table.FormatName(), isData: true}] = digest
	return nil
}
