package attach

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/keyspace"
	"github.com/pgrekey/pgrekey/internal/postgres"
	"github.com/pgrekey/pgrekey/internal/shardmap"
)

// CheckRows reads the key of every row on conn, and records a problem for each table with rows that layout assigns to another shard.
// If isBucketCountImplied, it also records one if the keys suggest that the file omits shards.
func (i *Inspector) CheckRows(ctx context.Context, conn *pgx.Conn, layout *shardmap.Layout, shard string, isBucketCountImplied bool) error {
	detector := &omissionDetector{}
	if isBucketCountImplied {
		detector = newOmissionDetector()
	}
	for tableName, key := range layout.TableKeys {
		if err := i.checkTableRows(ctx, conn, layout, shard, tableName, key, detector); err != nil {
			return fmt.Errorf("read the keys of table %s: %w", tableName, err)
		}
	}
	if factor, shardCount := detector.findFactor(), len(layout.Shards); factor != 0 {
		i.addProblem(shard, fmt.Sprintf("all %d keys are also in one bucket of %d, so the %d listed shards seem to be only a part of them", detector.keyCount, factor*shardCount, shardCount),
			"list every shard; if the list is complete, state the shard index of each bucket in `buckets`")
	}
	return nil
}

func (i *Inspector) checkTableRows(ctx context.Context, conn *pgx.Conn, layout *shardmap.Layout, shard, tableName string, key keyspace.Key, detector *omissionDetector) error {
	column, operand := keyspace.Column{}, "NULL::text"
	if len(key.Columns) > 0 {
		column, operand = key.Columns[0], postgres.QuoteIdentifier(key.Columns[0].Name)
	} else if layout.Shards[layout.FindShardIndex(key.ComputeID(nil))] == shard {
		return nil
	}
	rows, _ := conn.Query(ctx, fmt.Sprintf("SELECT %s, quote_nullable(%[1]s), count(*) FROM ONLY %s GROUP BY 1", operand, tableName),
		pgx.QueryResultFormats{pgx.BinaryFormatCode, pgx.TextFormatCode, pgx.BinaryFormatCode})
	defer rows.Close()
	var misplacedCount, rowCount int64
	var value, owner string
	keyCount := 0
	for rows.Next() {
		hash, err := column.HashBinary(rows.RawValues()[0])
		if err != nil {
			return err
		}
		if encoded := rows.RawValues()[0]; encoded != nil {
			keyCount++
			detector.addKey(column, encoded, keyCount)
		}
		if assigned := layout.Shards[layout.FindShardIndex(keyspace.ID(hash))]; assigned != shard { //nolint:gosec // A bucket number.
			if err := rows.Scan(nil, &value, &rowCount); err != nil {
				return err
			}
			misplacedCount, owner = misplacedCount+rowCount, assigned
		}
	}
	switch {
	case misplacedCount == 0:
	case len(key.Columns) == 0:
		i.addProblem(shard, fmt.Sprintf("table %s has no key column, so it belongs on %s, but it has %d rows here", tableName, owner, misplacedCount),
			"declare it a reference table if every shard has a copy, or set default_shard")
	default:
		i.addProblem(shard, fmt.Sprintf("%d rows of table %s belong on other shards; for example, %s = %s belongs on %s", misplacedCount, tableName, operand, value, owner),
			"check the key column, the key function, and the number and order of the shards, or move the rows")
	}
	return rows.Err()
}
