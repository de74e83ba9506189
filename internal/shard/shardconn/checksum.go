package shardconn

import (
	"context"
	"fmt"
	"math"

	"github.com/jackc/pgx/v5"
)

// SumRows is ScanTable for the row count, and for the sum of the bigint expression hashSQL modulo 2^63.
func (r *Reader) SumRows(ctx context.Context, tableName, hashSQL string) (rowCount, checksum int64, err error) {
	err = r.ScanTable(ctx, tableName, func(ctx context.Context, conn *pgx.Conn, condition string) error {
		var chunkCount, chunkSum int64
		query := fmt.Sprintf("SELECT count(*), coalesce(mod(sum(%s), 9223372036854775808), 0)::bigint FROM ONLY %s AS scanned WHERE %s",
			hashSQL, tableName, condition)
		if err := conn.QueryRow(ctx, query).Scan(&chunkCount, &chunkSum); err != nil {
			return err
		}
		rowCount, checksum = rowCount+chunkCount, (checksum+chunkSum)&math.MaxInt64
		return nil
	})
	return rowCount, checksum, err
}
