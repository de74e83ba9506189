package fence

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// admitClient is the first statement of a row trigger during a move.
const admitClient = "IF pg_catalog.current_setting('" + postgres.RoutedSetting + "', true) IS DISTINCT FROM 'on' " +
	"THEN is_locked := pgrekey.admit_direct_write(); END IF;"

// DirectWriter is a client that has written to a shard without a router during the running move.
type DirectWriter struct {
	// Client names the role, the application_name and the address.
	Client           string
	TransactionCount int64
}

// ListDirectWriters returns the direct writers whose last write is more recent than maxAge.
func ListDirectWriters(ctx context.Context, conn *pgx.Conn, maxAge time.Duration) ([]DirectWriter, error) {
	rows, _ := conn.Query(ctx, `SELECT client, sum(transaction_count)::bigint FROM pgrekey.direct_write
		GROUP BY client HAVING bool_or(last_time BETWEEN clock_timestamp() - $1::interval AND clock_timestamp() + $1::interval)
		ORDER BY client`, maxAge) // A backward step of the wall clock must not make a write recent for hours.
	return pgx.CollectRows(rows, pgx.RowToStructByPos[DirectWriter])
}

// ReadEpoch returns the map epoch of the fence on conn, or 0 if there is none, and whether it has the ranges of a move.
func ReadEpoch(ctx context.Context, conn *pgx.Conn) (epoch int64, hasRanges bool, err error) {
	var exists bool
	if err := conn.QueryRow(ctx, "SELECT to_regnamespace('pgrekey') IS NOT NULL").Scan(&exists); err != nil || !exists {
		return 0, false, err
	}
	err = conn.QueryRow(ctx, "SELECT epoch, range_layout_id IS NOT NULL FROM pgrekey.shard_state").Scan(&epoch, &hasRanges)
	return epoch, hasRanges, err
}

// UninstallSchema drops the schema pgrekey with the triggers that use it. It is idempotent,
// and like Install it locks one of the application's tables at a time.
func UninstallSchema(ctx context.Context, conn *pgx.Conn) error {
	rows, _ := conn.Query(ctx, `SELECT string_agg(format('DROP TRIGGER IF EXISTS %I ON %s', tgname, tgrelid::regclass), '; ')
		FROM pg_trigger JOIN pg_proc ON pg_proc.oid = tgfoid
		WHERE pronamespace = to_regnamespace('pgrekey') AND tgparentid = 0 GROUP BY tgrelid`)
	scripts, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return fmt.Errorf("list the triggers of the fence: %w", err)
	}
	for _, script := range append(scripts, "DROP SCHEMA IF EXISTS pgrekey, pgrekey_override CASCADE") {
		err := postgres.RunLiveDDL(ctx, conn, func(tx pgx.Tx) error {
			_, err := tx.Exec(ctx, script)
			return err
		})
		if err != nil {
			return fmt.Errorf("remove the fence: %w", err)
		}
	}
	return nil
}
