package fence

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// DuplicateTable keeps the rows that an abort could not return to their tables. It outlives the move.
// Like every parked table, it belongs to postgres.RestrictedRole.
const DuplicateTable = "pgrekey.parked_duplicate"

// DuplicateRemedy tells the operator what to do with the rows in DuplicateTable.
const DuplicateRemedy = "insert them with corrected values through a router, then delete them from that table"

// DescribeDuplicates explains rowCount rows in DuplicateTable.
func DescribeDuplicates(rowCount int64) string {
	return fmt.Sprintf("%d acknowledged rows are not served, because they violated a unique or exclusion constraint at an abort; "+
		"they are in table %s", rowCount, DuplicateTable)
}

// CreateDuplicateTable is idempotent.
func CreateDuplicateTable(ctx context.Context, conn *pgx.Conn) error {
	_, err := conn.Exec(ctx, "CREATE TABLE IF NOT EXISTS "+DuplicateTable+
		" (layout_id integer NOT NULL, table_name text NOT NULL, row_values jsonb NOT NULL);"+postgres.ProtectionSQL)
	return err
}

// CountDuplicates returns the number of rows in DuplicateTable, of all moves.
func CountDuplicates(ctx context.Context, conn *pgx.Conn) (rowCount int64, err error) {
	var exists bool
	if err := conn.QueryRow(ctx, "SELECT to_regclass($1) IS NOT NULL", DuplicateTable).Scan(&exists); err != nil || !exists {
		return 0, err
	}
	err = postgres.RunRestricted(ctx, conn, func(restricted *pgx.Conn) error {
		return restricted.QueryRow(ctx, "SELECT count(*) FROM "+DuplicateTable).Scan(&rowCount)
	})
	return rowCount, err
}
