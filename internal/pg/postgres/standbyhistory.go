package postgres

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// PrimaryTimelineSQL is an SQL expression for the current timeline of a primary.
const PrimaryTimelineSQL = "('x' || left(pg_walfile_name(pg_current_wal_flush_lsn()), 8))::bit(32)::integer"

// CheckStandbyHistory fails unless the server of adminConfig streams timeline of the cluster with systemID.
// Only then is its WAL a prefix of the primary's, without which their positions cannot be compared.
func CheckStandbyHistory(ctx context.Context, adminConfig *pgx.ConnConfig, systemID int64, timeline int32) error {
	conn, err := pgx.ConnectConfig(ctx, adminConfig)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	var isFollowing bool
	err = conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_stat_wal_receiver, pg_control_system()
		WHERE status = 'streaming' AND received_tli = $1 AND system_identifier = $2)`, timeline, systemID).Scan(&isFollowing)
	if err == nil && !isFollowing {
		return fmt.Errorf("the standby does not stream timeline %d of the primary", timeline)
	}
	return err
}
