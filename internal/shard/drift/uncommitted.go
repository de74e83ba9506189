package drift

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/shard/introspect"
)

// uncommittedDDLQuery returns the tables whose catalog rows the holder of their exclusive lock can have updated.
const uncommittedDDLQuery = `SELECT formatted_name FROM application_relation JOIN pg_locks ON relation = application_relation.oid
	WHERE relkind IN ('r', 'p') AND mode = 'AccessExclusiveLock' AND granted
		AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
		AND EXISTS (SELECT FROM pg_class WHERE oid = relation AND xmax <> '0'::xid
			UNION ALL SELECT FROM pg_attribute WHERE attrelid = relation AND xmax <> '0'::xid)`

// CheckNoUncommittedDDL fails while a transaction has altered or truncated a table, which ReadVersion shows only after its commit.
func CheckNoUncommittedDDL(ctx context.Context, conn *pgx.Conn) error {
	tableNames, err := introspect.QueryCatalog(ctx, conn, uncommittedDDLQuery, pgx.RowTo[string])
	if err != nil || len(tableNames) == 0 {
		return err
	}
	return fmt.Errorf("waiting for the end of a transaction that has changed table %s without a router", tableNames[0])
}
