package source

import (
	"context"
	"crypto/rand"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgrekey/pgrekey/internal/change"
	"github.com/pgrekey/pgrekey/internal/postgres"
)

// slotTerminationTimeoutMilliseconds bounds the wait for a walsender that is told to exit.
const slotTerminationTimeoutMilliseconds = 2000

func formatSlotPrefix(layoutID int) string { return fmt.Sprintf("pgrekey_move%d_", layoutID) }

func formatSlotName(schema *change.Schema, generation int64) string {
	return formatSlotPrefix(schema.RangeLayout.ID) + strconv.FormatInt(generation, 10)
}

func formatTemporarySlotName() string { return "pgrekey_snapshot_" + strings.ToLower(rand.Text()) }

func connectReplication(ctx context.Context, config *pgx.ConnConfig) (*pgconn.PgConn, error) {
	replicationConfig := config.Config.Copy()
	replicationConfig.RuntimeParams["replication"] = "database"
	return pgconn.ConnectConfig(ctx, replicationConfig)
}

// releaseSlots ends the walsenders of an earlier Reader of this move.
func releaseSlots(ctx context.Context, conn *pgx.Conn, schema *change.Schema) error {
	var isReleased bool
	err := conn.QueryRow(ctx, `SELECT coalesce(bool_and(pg_terminate_backend(active_pid, $2)), true) FROM pg_replication_slots
		WHERE starts_with(slot_name, $1) AND active_pid IS NOT NULL`, formatSlotPrefix(schema.RangeLayout.ID), slotTerminationTimeoutMilliseconds).Scan(&isReleased)
	if err == nil && !isReleased {
		return fmt.Errorf("the previous walsender of slot %s* does not respond", formatSlotPrefix(schema.RangeLayout.ID))
	}
	return err
}

func dropSlots(ctx context.Context, conn *pgx.Conn, schema *change.Schema) error {
	if err := releaseSlots(ctx, conn, schema); err != nil {
		return err
	}
	_, err := conn.Exec(ctx, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE starts_with(slot_name, $1)", formatSlotPrefix(schema.RangeLayout.ID))
	return err
}

// DropEndedSlots drops the slots of the moves to layouts up to lastLayoutID, which must have ended.
func DropEndedSlots(ctx context.Context, conn *pgx.Conn, lastLayoutID int) error {
	_, err := conn.Exec(ctx, `SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots
		WHERE database = current_database() AND substring(slot_name FROM '^pgrekey_move([0-9]+)_')::integer <= $1`, lastLayoutID)
	return err
}

// CanAdvanceRestartPoints reports whether AdvanceRestartPoints works on conn, which needs version 16 and a privilege.
func CanAdvanceRestartPoints(ctx context.Context, conn *pgx.Conn) (canAdvance bool, err error) {
	err = conn.QueryRow(ctx, "SELECT coalesce(has_function_privilege(to_regproc('pg_log_standby_snapshot'), 'EXECUTE'), false)").Scan(&canAdvance)
	return canAdvance, err
}

// AdvanceRestartPoints lets a slot of the move to layoutID release the WAL that it has confirmed. It can
// restart only at a record of the running transactions, which the server by itself writes every 15 s.
func AdvanceRestartPoints(ctx context.Context, conn *pgx.Conn, layoutID int) error {
	const minReleasedBytes = 1 << 20
	_, err := conn.Exec(ctx, "SELECT pg_log_standby_snapshot() FROM pg_replication_slots WHERE starts_with(slot_name, $1) AND confirmed_flush_lsn - restart_lsn > $2",
		formatSlotPrefix(layoutID), minReleasedBytes)
	return err
}

// DropLaggingSlots drops the slots of the move to layoutID that retain more than maxBytes
// of WAL, and reports whether there were any. Their streams begin a new generation.
func DropLaggingSlots(ctx context.Context, conn *pgx.Conn, layoutID int, maxBytes int64) (bool, error) {
	tag, err := conn.Exec(ctx, `SELECT pg_terminate_backend(active_pid, $3), pg_drop_replication_slot(slot_name) FROM pg_replication_slots
		WHERE starts_with(slot_name, $1) AND pg_current_wal_lsn() - restart_lsn > $2`, formatSlotPrefix(layoutID), maxBytes, slotTerminationTimeoutMilliseconds)
	return tag.RowsAffected() > 0, err
}

// snapshot is a set of connections that see exactly the transactions that committed before position.
type snapshot struct {
	position change.Position
	conns    []*pgx.Conn
	// isSlotStart is true if the stream's slot starts at position.
	isSlotStart bool
	openTime    time.Time
}

// openSnapshot creates a logical slot and imports its snapshot into connCount
// connections. Only a slot's snapshot has a known position in the log. An empty
// slotName creates a temporary slot, which is gone when the function returns.
func openSnapshot(ctx context.Context, config *pgx.ConnConfig, slotName string, connCount int) (*snapshot, error) {
	replication, err := connectReplication(ctx, config)
	if err != nil {
		return nil, err
	}
	defer replication.Close(ctx)
	definition := slotName + " LOGICAL pgoutput (SNAPSHOT 'export')"
	if slotName == "" {
		definition = formatTemporarySlotName() + " TEMPORARY LOGICAL pgoutput (SNAPSHOT 'export')"
	} else if postgres.GetMajorVersion(replication) >= 17 {
		definition = slotName + " LOGICAL pgoutput (SNAPSHOT 'export', FAILOVER true)"
	}
	slot, err := pglogrepl.ParseCreateReplicationSlot(replication.Exec(ctx, "CREATE_REPLICATION_SLOT "+definition))
	if err != nil {
		return nil, fmt.Errorf("create a replication slot: %w", err)
	}
	result := &snapshot{isSlotStart: slotName != "", openTime: time.Now()}
	if result.position.LSN, err = pglogrepl.ParseLSN(slot.ConsistentPoint); err != nil {
		return nil, err
	}
	if result.conns, err = postgres.ImportSnapshot(ctx, config, slot.SnapshotName, connCount); err != nil {
		return nil, err
	}
	return result, nil
}

func (s *snapshot) close(ctx context.Context) { postgres.CloseReaders(ctx, s.conns...) }
