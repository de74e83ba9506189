package bootstrap

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// replicaTriggersQuery returns the statements that disable, and those that enable, the application's
// triggers and rules that also fire under session_replication_role = replica.
const replicaTriggersQuery = `
SELECT coalesce(string_agg(format('ALTER TABLE ONLY %s DISABLE %s %I;', table_oid::regclass, kind, name), ''), ''),
    coalesce(string_agg(format('ALTER TABLE ONLY %s ENABLE %s %s %I;', table_oid::regclass,
        CASE mode WHEN 'A' THEN 'ALWAYS' ELSE 'REPLICA' END, kind, name), ''), '')
FROM (SELECT 'TRIGGER', tgrelid, tgname, tgenabled FROM pg_trigger JOIN pg_proc ON pg_proc.oid = tgfoid
        WHERE pronamespace IS DISTINCT FROM to_regnamespace('pgrekey')
      UNION ALL SELECT 'RULE', ev_class, rulename, ev_enabled FROM pg_rewrite) AS code (kind, table_oid, name, mode)
JOIN pg_class ON pg_class.oid = table_oid
WHERE mode IN ('A', 'R') AND relkind = 'r'`

// runWithoutReplicaTriggers calls run while those triggers and rules are disabled. After an error, the shard must be discarded.
func runWithoutReplicaTriggers(ctx context.Context, conn *pgx.Conn, run func() error) error {
	var disableSQL, enableSQL string
	if err := conn.QueryRow(ctx, replicaTriggersQuery).Scan(&disableSQL, &enableSQL); err != nil {
		return fmt.Errorf("list the triggers that fire on a replica: %w", err)
	}
	if _, err := conn.Exec(ctx, disableSQL); err != nil {
		return fmt.Errorf("disable the triggers that fire on a replica: %w", err)
	}
	if err := run(); err != nil {
		return err
	}
	_, err := conn.Exec(ctx, enableSQL)
	return err
}
