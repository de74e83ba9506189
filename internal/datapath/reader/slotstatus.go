package reader

import (
	"context"
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/jackc/pgx/v5"
)

// retentionWarningDivisor is the fraction of max_slot_wal_keep_size from which a slot is reported.
const retentionWarningDivisor = 4

// SlotStatus describes the slot of a move as the server reports it, so it needs no running Reader.
type SlotStatus struct {
	RetainedBytes int64
	// RemainingBytes is the WAL after which the server invalidates the slot. It is nil without a slot or a limit.
	RemainingBytes *int64
	// UnconfirmedBytes is the part of RetainedBytes that the Reader has not confirmed.
	UnconfirmedBytes int64
	IsActive         bool
	// OldestWriter describes the oldest open transaction that has an ID, or is empty. The slot retains all WAL since its start.
	OldestWriter string
}

// slotStatusQuery omits the age of a transaction that the role may not see.
const slotStatusQuery = `
SELECT coalesce(pg_current_wal_lsn() - restart_lsn, 0)::bigint, safe_wal_size,
    coalesce(pg_current_wal_lsn() - confirmed_flush_lsn, 0)::bigint, coalesce(active, false),
    coalesce((SELECT description || coalesce(', open for ' || date_trunc('second', clock_timestamp() - start_time), '') FROM (
        SELECT backend_xid, xact_start, format('transaction %s of process %s (role %L, application_name %L)',
                                               backend_xid, pid, usename, application_name)
        FROM pg_stat_activity WHERE backend_xid IS NOT NULL
        UNION ALL SELECT transaction, prepared, format('prepared transaction %L', gid) FROM pg_prepared_xacts
    ) AS writer (id, start_time, description)
    WHERE coalesce(start_time < clock_timestamp() - interval '1 second', true) ORDER BY age(id) DESC LIMIT 1), '')
FROM (SELECT) AS one_row LEFT JOIN pg_replication_slots ON starts_with(slot_name, $1) ORDER BY restart_lsn LIMIT 1`

// ReadSlotStatus returns the status of the slot of the move to layoutID.
func ReadSlotStatus(ctx context.Context, conn *pgx.Conn, layoutID int) (*SlotStatus, error) {
	rows, _ := conn.Query(ctx, slotStatusQuery, formatSlotPrefix(layoutID))
	return pgx.CollectOneRow(rows, pgx.RowToAddrOfStructByPos[SlotStatus])
}

// FormatRetentionWarning returns "" unless the slot has used a large part of its limit. s may be nil.
func (s *SlotStatus) FormatRetentionWarning() string {
	if s == nil || s.RemainingBytes == nil || s.RetainedBytes < (s.RetainedBytes+*s.RemainingBytes)/retentionWarningDivisor {
		return ""
	}
	cause := "its reader lags"
	switch {
	case s.UnconfirmedBytes < s.RetainedBytes/2 && s.OldestWriter != "":
		cause = "it is held by " + s.OldestWriter
	case !s.IsActive:
		cause = "its reader is not running"
	}
	formatBytes := func(byteCount int64) string { return humanize.Bytes(uint64(max(byteCount, 0))) }
	return fmt.Sprintf("the slot retains %s of WAL, and after %s more the shard is copied again (max_slot_wal_keep_size); %s",
		formatBytes(s.RetainedBytes), formatBytes(*s.RemainingBytes), cause)
}
