package migration

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/shard/sequence"
)

const (
	// maxSkipCallCount is the number of nextval calls above which a shard locks the sequence instead.
	maxSkipCallCount = 20_000

	// skipLimitsQuery returns each value from which on pgrekey.skip_supplied_values can ignore a key on the shard, except the sentinels.
	skipLimitsQuery = `SELECT ARRAY(SELECT end_value FROM pgrekey.sequence_interval
		UNION SELECT seqmax + 1 FROM pg_catalog.pg_sequence WHERE seqmax < 9223372036854775807)`
	// highestValuesFormat returns the highest value of a column between each two of the sorted limits $1, as a key of that function.
	highestValuesFormat = `SELECT ARRAY[max(pgrekey_value)::text]
		FROM (SELECT CAST(substring(%s::text FROM '^-?[0-9]+') AS numeric) FROM ONLY %s) AS stored (pgrekey_value)
		WHERE pgrekey_value IS NOT NULL GROUP BY width_bucket(pgrekey_value, $1::bigint[]::numeric[])`
)

// appendSkipStatement appends the statement that advances the sequence of column past the values that table has on shards.
func (m *Migration) appendSkipStatement(
	script []string, client Client, shards []string, table *catalog.Table, column *catalog.Column,
) ([]string, error) {
	if column.KeyType == keyspace.TypeUUID {
		return script, nil
	}
	limits, err := m.readSkipLimits(client)
	if err != nil {
		return nil, err
	}
	query := fmt.Sprintf(highestValuesFormat, sqltext.QuoteIdentifier(column.Name), table.FormatName())
	keys := make([][][]string, len(shards))
	err = client.RunOnShards(shards, func(ctx context.Context, conn *pgx.Conn, shardIndex int) error {
		return inspectCatalogs(ctx, conn, func() (err error) {
			if err := suspendRowSecurity(ctx, conn, table); err != nil {
				return err
			}
			rows, _ := conn.Query(ctx, query, pgx.QueryExecModeExec, limits) // CollectRows returns the error.
			keys[shardIndex], err = pgx.CollectRows(rows, pgx.RowTo[[]string])
			return err
		})
	})
	allKeys := slices.Concat(keys...)
	if err != nil || len(allKeys) == 0 {
		return script, err
	}
	keysJSON, _ := json.Marshal(allKeys) // Strings always encode.
	return append(script, fmt.Sprintf("SELECT pgrekey.skip_supplied_values(%s, %s, %s, %d)", sqltext.QuoteLiteral(table.GetRootName()),
		sqltext.QuoteLiteral(column.Name), sqltext.QuoteLiteral(string(keysJSON)), maxSkipCallCount)), nil
}

// suspendRowSecurity lets the owner of table read all its rows, until inspectCatalogs rolls back. For any other role, a policy causes an error.
func suspendRowSecurity(ctx context.Context, conn *pgx.Conn, table *catalog.Table) error {
	var isActive bool
	err := conn.QueryRow(ctx, "SELECT row_security_active($1::text)", pgx.QueryExecModeExec, table.FormatName()).Scan(&isActive)
	if err != nil {
		return err
	}
	statements := "SET LOCAL row_security = off"
	if isActive {
		statements += "; ALTER TABLE ONLY " + table.FormatName() + " NO FORCE ROW LEVEL SECURITY"
	}
	return conn.PgConn().Exec(ctx, statements).Close()
}

// readSkipLimits returns the sentinels and the results of skipLimitsQuery on all shards, sorted.
func (m *Migration) readSkipLimits(client Client) ([]int64, error) {
	shardLimits := make([][]int64, len(m.shards))
	err := client.RunOnShards(m.shards, func(ctx context.Context, _ *pgx.Conn, shardIndex int) error {
		return m.admins[shardIndex].QueryRow(ctx, skipLimitsQuery).Scan(&shardLimits[shardIndex])
	})
	limits := slices.Concat(shardLimits...)
	for _, typeMaxValue := range []int64{math.MaxInt16, math.MaxInt32, math.MaxInt64} {
		limits = append(limits, sequence.ComputeFirstSentinel(typeMaxValue))
	}
	slices.Sort(limits)
	return slices.Compact(limits), err
}
