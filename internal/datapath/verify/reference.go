package verify

import (
	"cmp"
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

// ReferenceComparison compares the copies of the reference tables for the running verification of Map. It runs in the leading controller.
// Each snapshot covers about postgres.ChunkBytes: several small tables, or an interval of a large table's primary key.
type ReferenceComparison struct {
	Map       *shardmap.Map
	Open      OpenFunc
	Primaries *shardconn.Primaries
	// SavePosition stores shardmap.Verification.ReferencePosition, from which a later ReferenceComparison continues.
	SavePosition func(context.Context, shardmap.ReferencePosition) error

	findings Findings
}

// CompareTables returns the differences. It can be called once.
func (c *ReferenceComparison) CompareTables(ctx context.Context) (Findings, error) {
	c.findings = Findings{}
	var smallTables snapshotScope
	start := c.Map.Move.Verification.ReferencePosition
	for position := start; position.TableIndex < len(c.Map.Tables); position.TableIndex, position.Remainder = position.TableIndex+1, "" {
		table := &c.Map.Tables[position.TableIndex]
		if !table.IsReference || table.IsPartitioned {
			continue
		}
		byteCount, err := c.readDiskBytes(ctx, table)
		if err == nil && smallTables.referenceBytes+byteCount > postgres.ChunkBytes {
			err, smallTables = compareTables(ctx, c.Map, c.Open, smallTables, c.findings), snapshotScope{}
		}
		if err != nil {
			return nil, err
		}
		if byteCount <= postgres.ChunkBytes {
			smallTables.tableIndexes = append(smallTables.tableIndexes, position.TableIndex)
			smallTables.referenceBytes += byteCount
		} else if err := c.compareLargeTable(ctx, position, byteCount); err != nil {
			return nil, err
		}
	}
	return c.findings, compareTables(ctx, c.Map, c.Open, smallTables, c.findings)
}

func (c *ReferenceComparison) readDiskBytes(ctx context.Context, table *catalog.Table) (byteCount int64, err error) {
	err = c.Primaries.RunOnShards(ctx, c.Map.Current.Shards[:1], func(ctx context.Context, conn *pgx.Conn, _ string) error {
		storage, err := postgres.ReadTableStorage(ctx, conn, table.FormatName())
		byteCount = storage.DiskBytes
		return err
	})
	return byteCount, err
}

// compareLargeTable compares the rows from position on. The intervals cover all keys, so any shard can supply their bounds.
func (c *ReferenceComparison) compareLargeTable(ctx context.Context, position shardmap.ReferencePosition, diskBytes int64) error {
	table := &c.Map.Tables[position.TableIndex]
	return c.Primaries.RunWithReader(ctx, c.Map.Current.Shards[0], func(ctx context.Context, reader *shardconn.Reader) error {
		var rowCount int64
		err := reader.RunQuery(ctx, func(ctx context.Context, conn *pgx.Conn) error {
			query := "SELECT count(*) + 1 FROM " + table.FormatName() + " TABLESAMPLE SYSTEM ($1)"
			return conn.QueryRow(ctx, query, 100*postgres.ChunkBytes/float64(diskBytes)).Scan(&rowCount)
		})
		for tableIndex := position.TableIndex; err == nil && position.TableIndex == tableIndex; {
			position, err = c.compareInterval(ctx, reader, position, rowCount, diskBytes)
			if err == nil && len(c.findings) == 0 {
				err = c.SavePosition(ctx, position)
			}
		}
		return err
	})
}

// compareInterval compares about rowCount rows from position on, and returns the next position.
func (c *ReferenceComparison) compareInterval(ctx context.Context, reader *shardconn.Reader, position shardmap.ReferencePosition,
	rowCount, diskBytes int64,
) (shardmap.ReferencePosition, error) {
	table := &c.Map.Tables[position.TableIndex]
	condition, remainder, err := reader.SplitByKey(ctx, table, cmp.Or(position.Remainder, "true"), rowCount)
	if err != nil {
		return position, fmt.Errorf("divide table %s: %w", table.FormatName(), err)
	}
	scope := snapshotScope{tableIndexes: []int{position.TableIndex}, keyCondition: condition, referenceBytes: postgres.ChunkBytes}
	if position.Remainder == "" && remainder == "" { // The table cannot be divided.
		scope.keyCondition, scope.referenceBytes = "", diskBytes
	}
	position.Remainder = remainder
	if remainder == "" {
		position.TableIndex++
	}
	return position, compareTables(ctx, c.Map, c.Open, scope, c.findings)
}
