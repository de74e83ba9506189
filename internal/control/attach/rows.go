package attach

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

// CheckRows reads the key of every row of reader, and records a problem for each table with rows that layout assigns to another shard.
// If isBucketCountImplied, it also records one if the keys suggest that the file omits shards. It returns a shardmap.Attachment.RowSummary.
func (i *Inspector) CheckRows(
	ctx context.Context, reader *shardconn.Reader, layout *shardmap.Layout, shard string, isBucketCountImplied bool,
) (string, error) {
	detector, summary := &omissionDetector{}, &rowSummary{}
	if isBucketCountImplied {
		detector = newOmissionDetector()
	}
	for tableName, key := range layout.TableKeys {
		check := &placementCheck{layout: layout, shard: shard, tableName: tableName, detector: detector, distinctKeys: map[string]bool{}}
		if len(key.Columns) > 0 {
			check.column = key.Columns[0]
		} else if layout.Shards[layout.FindShardIndex(key.ComputeID(nil))] == shard {
			continue
		}
		err := shardconn.ErrRewritten
		for errors.Is(err, shardconn.ErrRewritten) {
			check.misplacedCount, check.summary = 0, rowSummary{}
			err = reader.ScanTable(ctx, tableName, check.readChunk)
		}
		if err != nil {
			return "", fmt.Errorf("read the keys of table %s: %w", tableName, err)
		}
		i.reportMisplacedRows(check)
		summary.addRows(check.summary.rowCount, check.summary.minKey, check.summary.maxKey)
	}
	if factor, shardCount := detector.findFactor(), len(layout.Shards); factor != 0 {
		i.addProblem(shard, fmt.Sprintf("all %d keys are also in one bucket of %d, so the %d listed shards seem to be only a part of them",
			detector.keyCount, factor*shardCount, shardCount),
			"list every shard; if the list is complete, state the shard index of each bucket in `buckets`")
	}
	return summary.formatText(), nil
}

// maxDistinctKeyCount bounds the memory of a placementCheck. An omissionDetector needs far fewer keys.
const maxDistinctKeyCount = 10000

// placementCheck finds the misplaced rows of one table on one shard.
type placementCheck struct {
	layout           *shardmap.Layout
	shard, tableName string
	// column is the zero value if the table has no key column.
	column       keyspace.Column
	detector     *omissionDetector
	distinctKeys map[string]bool

	summary        rowSummary
	misplacedCount int64
	// exampleValue is the SQL literal of a key that belongs on exampleOwner.
	exampleValue, exampleOwner string
}

func (c *placementCheck) formatOperand() string {
	if c.column.Name == "" {
		return "NULL::text"
	}
	return sqltext.QuoteIdentifier(c.column.Name)
}

func (c *placementCheck) readChunk(ctx context.Context, conn *pgx.Conn, condition string) error {
	query := fmt.Sprintf("SELECT %s, quote_nullable(%[1]s), count(*) FROM ONLY %s WHERE %s GROUP BY 1",
		c.formatOperand(), c.tableName, condition)
	rows, _ := conn.Query(ctx, query, pgx.QueryResultFormats{pgx.BinaryFormatCode, pgx.TextFormatCode, pgx.BinaryFormatCode})
	defer rows.Close()
	var misplacedCount int64
	var summary rowSummary
	for rows.Next() {
		encoded, literal := rows.RawValues()[0], rows.RawValues()[1]
		rowCount := int64(binary.BigEndian.Uint64(rows.RawValues()[2])) //nolint:gosec // A bigint.
		summary.addRows(rowCount)
		hash, err := c.column.HashBinary(encoded)
		if err != nil {
			return err
		}
		if encoded != nil {
			if len(c.distinctKeys) < maxDistinctKeyCount {
				c.distinctKeys[string(encoded)] = true
			}
			summary.addRows(0, literal)
			c.detector.addKey(c.column, encoded, len(c.distinctKeys))
		}
		if owner := c.layout.Shards[c.layout.FindShardIndex(keyspace.ID(hash))]; owner != c.shard { //nolint:gosec // A bucket number.
			misplacedCount, c.exampleValue, c.exampleOwner = misplacedCount+rowCount, string(literal), owner
		}
	}
	if rows.Err() == nil { // A failed chunk is read again.
		c.misplacedCount += misplacedCount
		c.summary.addRows(summary.rowCount, summary.minKey, summary.maxKey)
	}
	return rows.Err()
}

func (i *Inspector) reportMisplacedRows(c *placementCheck) {
	switch {
	case c.misplacedCount == 0:
	case c.column.Name == "":
		i.addProblem(c.shard, fmt.Sprintf("table %s has no key column, so it belongs on %s, but it has %d rows here",
			c.tableName, c.exampleOwner, c.misplacedCount), "declare it a reference table if every shard has a copy, or set default_shard")
	default:
		i.addProblem(c.shard, fmt.Sprintf("%d rows of table %s belong on other shards; for example, %s = %s belongs on %s",
			c.misplacedCount, c.tableName, c.formatOperand(), c.exampleValue, c.exampleOwner),
			"check the key column, the key function, and the number and order of the shards, or move the rows")
	}
}
