// Package consumer finds the logical consumers whose feed a command would end or duplicate.
//
// A command reads the consumers' slots, derives its Disruptions, and passes them to CheckDisruptions before it changes anything.
package consumer

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// Slot is a logical replication slot that does not belong to pgrekey.
type Slot struct {
	Name, Plugin string
	// IsFailover is true if the standbys synchronize the slot.
	IsFailover bool
	// IsCopy is true for a standby's complete copy of such a slot.
	IsCopy bool
	// IncludesOrigins is true if the consumer is known to get the changes that pgrekey applies.
	IncludesOrigins bool
	// ConfirmedPosition is confirmed_flush_lsn in bytes.
	ConfirmedPosition int64
}

// slotsQuery omits the slots that no longer deliver a feed. It reads the columns of version 17 from JSON.
// Before version 16, pgoutput has no origin filter. Later, the command of a connected consumer shows its options.
const slotsQuery = `SELECT slot_name::text, plugin::text, to_jsonb(slot) @> '{"failover": true}',
		to_jsonb(slot) @> '{"synced": true}' AND pg_is_in_recovery(),
		plugin = 'pgoutput' AND (current_setting('server_version_num')::integer < 160000 OR EXISTS (
			SELECT FROM pg_stat_activity WHERE pid = active_pid AND query ~ '^START_REPLICATION' AND query !~* 'origin"? +''none''')),
		coalesce(confirmed_flush_lsn - '0/0', 0)::bigint
	FROM pg_replication_slots AS slot
	WHERE database = current_database() AND NOT temporary AND NOT starts_with(slot_name, 'pgrekey_') AND wal_status IS DISTINCT FROM 'lost'
	ORDER BY slot_name`

// ReadSlots returns the slots in the database of the administrator's config.
func ReadSlots(ctx context.Context, config *pgx.ConnConfig) ([]Slot, error) {
	conn, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return nil, fmt.Errorf("list the slots of logical consumers: %w", err)
	}
	defer conn.Close(ctx)
	rows, _ := conn.Query(ctx, slotsQuery)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[Slot])
}
