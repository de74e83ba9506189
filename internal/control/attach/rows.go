package attach

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

// CheckRows reads the key of every row of reader, and records a problem for each table with rows that layout assigns to another shard.
// If isBucketCountImplied, it also records one if the keys suggest that the file omits shards.
func (i *Inspector) CheckRows(
	ctx context.Context, reader *shardconn.Reader, layout *shardmap.Layout, shard string, isBucketCountImplied bool,
) error {
	detector := &omissionDetector{}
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
			check.misplacedCount = 0
			err = reader.ScanTable(ctx, tableName, check.readChunk)
		}
		if err != nil {
			return fmt.Errorf("read the keys of table %s: %w", tableName, err)
		}
		i.reportMisplacedRows(check)
	}
	if factor, shardCount := detector.findFactor(), len(layout.Shards); factor != 0 {
		i.addProblem(shard, fmt.Sprintf("all %d keys are also in one bucket of %d, so the %d listed shards seem to be only a part of them",
			detector.keyCount, factor*shardCount, shardCount),
			"list every shard; if the list is complete, state the shard index of each bucket in `buckets`")
	}
	return nil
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
	var misplacedCount, rowCount int64
	for rows.Next() {
		encoded := rows.RawValues()[0]
		hash, err := c.column.HashBinary(encoded)
		if err != nil {
			return err
		}
		if encoded != nil {
			if len(c.distinctKeys) < maxDistinctKeyCount {
				c.distinctKeys[string(encoded)] = true
			}
			c.detector.addKey(c.column, encoded, len(c.distinctKeys))
		}
		if owner := c.layout.Shards[c.layout.FindShardIndex(keyspace.ID(hash))]; owner != c.shard { //nolint:gosec // A bucket number.
			if err := rows.Scan(nil, &c.exampleValue, &rowCount); err != nil {
				return err
			}
			misplacedCount, c.exampleOwner = misplacedCount+rowCount, owner
		}
	}
	if rows.Err() == nil { // A failed chunk is read again.
		c.misplacedCount += misplacedCount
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
