package fence

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// admitClient is the first statement of a row trigger during a move.
const admitClient = "IF pg_catalog.current_setting('" + postgres.RoutedSetting + "', true) IS DISTINCT FROM 'on' " +
	"AND pg_catalog.current_setting('pgrekey.admission_time', true) IS DISTINCT FROM pgrekey.format_admission_time() " +
	"THEN is_locked := pgrekey.admit_direct_write(); END IF;"

// formatReplicaTrigger returns the statements that replace or drop the copy of a trigger of table which fires for a direct client with
// session_replication_role = replica. A repair by hand sets postgres.RoutedSetting. trigger is its quoted name, and level is ROW or STATEMENT.
func formatReplicaTrigger(table *catalog.Table, trigger string, isNeeded bool, events, level, function string) string {
	name := sqltext.QuoteIdentifier(strings.Trim(trigger, `"`) + "_replica")
	if !isNeeded {
		return fmt.Sprintf("DROP TRIGGER IF EXISTS %s ON %s", name, table.FormatName())
	}
	return fmt.Sprintf(`CREATE OR REPLACE TRIGGER %s %s ON %s FOR EACH %s
		WHEN (pg_catalog.current_setting('%s', true) IS DISTINCT FROM 'on')
		EXECUTE FUNCTION %s; ALTER TABLE ONLY %[3]s ENABLE REPLICA TRIGGER %[1]s`,
		name, events, table.FormatName(), level, postgres.RoutedSetting, function)
}

// formatSubscriptionTriggers returns the statements that make a reference table refuse the writes of a subscription, if it has other copies.
func (i *installer) formatSubscriptionTriggers(table *catalog.Table) string {
	const function = "pgrekey.refuse_subscription()"
	if table.IsPartitioned { // Each partition has its own.
		return ""
	}
	hasCopies := i.rangeLayout != nil || len(i.ownLayout.Shards) > 1
	return formatReplicaTrigger(table, "pgrekey_refuse_subscription", hasCopies, "AFTER INSERT OR UPDATE OR DELETE", "ROW", function) + ";\n" +
		formatReplicaTrigger(table, "pgrekey_refuse_subscription_truncate", hasCopies, "BEFORE TRUNCATE", "STATEMENT", function)
}

// DirectWriter is a client that has written to a shard without a router during the running move.
type DirectWriter struct {
	// Client names the role, the application_name and the address.
	Client           string
	TransactionCount int64
}

// ListDirectWriters returns the direct writers that have an open transaction, or whose last write is more recent than maxAge.
func ListDirectWriters(ctx context.Context, conn *pgx.Conn, maxAge time.Duration) ([]DirectWriter, error) {
	// The locks are read first, so that a transaction that commits meanwhile is in one of the results.
	rows, _ := conn.Query(ctx, `SELECT coalesce('role ' || quote_ident(usename) || ' with application_name ' || quote_literal(application_name),
			'a prepared transaction'), 1::bigint
		FROM pg_locks LEFT JOIN pg_stat_activity USING (pid) WHERE locktype = 'advisory' AND (classid, objsubid) = (1380339269, 2)
			AND database = (SELECT oid FROM pg_database WHERE datname = current_database())`)
	openWriters, err := pgx.CollectRows(rows, pgx.RowToStructByPos[DirectWriter])
	if err != nil {
		return nil, err
	}
	rows, _ = conn.Query(ctx, `SELECT client, sum(transaction_count)::bigint FROM pgrekey.direct_write
		GROUP BY client HAVING bool_or(last_time BETWEEN clock_timestamp() - $1::interval AND clock_timestamp() + $1::interval)
		ORDER BY client`, maxAge) // A backward step of the wall clock must not make a write recent for hours.
	writers, err := pgx.CollectRows(rows, pgx.RowToStructByPos[DirectWriter])
	if len(writers) == 0 {
		writers = openWriters
	}
	return writers, err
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
