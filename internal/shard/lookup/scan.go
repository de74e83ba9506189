package lookup

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/lookupindex"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// ScannedEntries collects the entries of rows that were stored before their table had its trigger.
type ScannedEntries struct {
	// All omits the entries for which the shard has a receipt.
	All lookupindex.Batch
	// needsReceipt has those of indexes that are not unique.
	needsReceipt map[lookupindex.Entry]bool
}

// IsIndexed reports whether the rows of table have entries in an index of layout.
func IsIndexed(layout *shardmap.Layout, table *catalog.Table) bool {
	return len(listTableIndexes(layout, table.GetRootName())) > 0
}

// ScanBlocks adds the entries of the rows of table from firstBlock up to, but not including, endBlock.
func (s *ScannedEntries) ScanBlocks(ctx context.Context, conn *pgx.Conn, layout *shardmap.Layout, table *catalog.Table,
	firstBlock, endBlock int64,
) error {
	if s.needsReceipt == nil {
		s.needsReceipt = map[lookupindex.Entry]bool{}
	}
	//nolint:gosec // A block number has 32 bits.
	first, end := pgtype.TID{BlockNumber: uint32(firstBlock), Valid: true}, pgtype.TID{BlockNumber: uint32(endBlock), Valid: true}
	for _, index := range listTableIndexes(layout, table.GetRootName()) {
		var entry lookupindex.Entry
		rows, _ := conn.Query(ctx, index.formatScan(layout, table), first, end)
		_, err := pgx.ForEachRow(rows, []any{&entry.Hash, &entry.RangeIndex, nil}, func() error {
			if !s.needsReceipt[entry] {
				s.All.Append(entry)
			}
			if !index.IsUnique {
				s.needsReceipt[entry] = true
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// formatScan hashes only the distinct combinations of the columns.
func (i tableIndex) formatScan(layout *shardmap.Layout, table *catalog.Table) string {
	var columns []string
	rootName := table.GetRootName()
	for _, column := range slices.Concat(i.TableKeys[rootName].Columns, layout.TableKeys[rootName].Columns) {
		if !slices.Contains(columns, column.Name) {
			columns = append(columns, column.Name)
		}
	}
	entry, rows := i.formatEntry(layout, rootName, ""), "FROM ONLY "+table.FormatName()+" WHERE ctid >= $1 AND ctid < $2"
	if i.IsUnique {
		return "SELECT " + entry + " " + rows
	}
	return fmt.Sprintf(`SELECT * FROM (SELECT DISTINCT %s FROM (SELECT DISTINCT %s %s) AS indexed) AS entry (entry_hash, entry_range)
		WHERE NOT EXISTS (SELECT FROM pgrekey.lookup_receipt WHERE value_hash = entry_hash AND range_index = entry_range OFFSET 0)`,
		entry, sqltext.FormatColumnList("", columns), rows)
}

// QueueReceipts records in batch that the entries are durable on their index shards.
func (s *ScannedEntries) QueueReceipts(batch *pgx.Batch) {
	var receipts lookupindex.Batch
	for entry := range s.needsReceipt {
		receipts.Append(entry)
	}
	batch.Queue("INSERT INTO pgrekey.lookup_receipt SELECT * FROM unnest($1::bigint[], $2::integer[]) ORDER BY 1, 2",
		receipts.Hashes, receipts.RangeIndexes)
}
