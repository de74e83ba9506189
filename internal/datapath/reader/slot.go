package reader

import (
	"context"
	"fmt"
	"strconv"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgrekey/pgrekey/internal/base/walpos"
	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/spareslot"
)

// slotTerminationTimeoutMilliseconds bounds the wait for a walsender that is told to exit.
const slotTerminationTimeoutMilliseconds = 2000

func formatSlotPrefix(layoutID int) string { return fmt.Sprintf("pgrekey_move%d_", layoutID) }

func formatSlotName(schema *change.Schema, generation int64) string {
	return formatSlotPrefix(schema.RangeLayout.ID) + strconv.FormatInt(generation, 10)
}

func connectReplication(ctx context.Context, config *pgx.ConnConfig) (*pgconn.PgConn, error) {
	replicationConfig := config.Config.Copy()
	replicationConfig.RuntimeParams["replication"] = "database"
	return pgconn.ConnectConfig(ctx, replicationConfig)
}

// releaseSlots ends the walsenders of an earlier Reader of this move.
func releaseSlots(ctx context.Context, conn *pgx.Conn, schema *change.Schema) error {
	var isReleased bool
	err := conn.QueryRow(ctx, `SELECT coalesce(bool_and(pg_terminate_backend(active_pid, $2)), true) FROM pg_replication_slots
		WHERE starts_with(slot_name, $1) AND active_pid IS NOT NULL`, formatSlotPrefix(schema.RangeLayout.ID),
		slotTerminationTimeoutMilliseconds).Scan(&isReleased)
	if err == nil && !isReleased {
		return fmt.Errorf("the previous walsender of slot %s* does not respond", formatSlotPrefix(schema.RangeLayout.ID))
	}
	return err
}

// discardSlots also drops the spare slot, from which the next Reader would restore the generation.
func discardSlots(ctx context.Context, conn *pgx.Conn, schema *change.Schema) error {
	if err := spareslot.DropSlots(ctx, conn); err != nil {
		return err
	}
	return dropSlots(ctx, conn, schema)
}

func dropSlots(ctx context.Context, conn *pgx.Conn, schema *change.Schema) error {
	if err := releaseSlots(ctx, conn, schema); err != nil {
		return err
	}
	_, err := conn.Exec(ctx, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE starts_with(slot_name, $1)",
		formatSlotPrefix(schema.RangeLayout.ID))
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
	err = conn.QueryRow(ctx,
		"SELECT coalesce(has_function_privilege(to_regproc('pg_log_standby_snapshot'), 'EXECUTE'), false)").Scan(&canAdvance)
	return canAdvance, err
}

// AdvanceRestartPoints lets a slot of the move to layoutID release the WAL that it has confirmed. It can
// restart only at a record of the running transactions, which the server by itself writes every 15 s.
func AdvanceRestartPoints(ctx context.Context, conn *pgx.Conn, layoutID int) error {
	const minReleasedBytes = 1 << 20
	_, err := conn.Exec(ctx,
		"SELECT pg_log_standby_snapshot() FROM pg_replication_slots WHERE starts_with(slot_name, $1) AND confirmed_flush_lsn - restart_lsn > $2",
		formatSlotPrefix(layoutID), minReleasedBytes)
	return err
}

// DropLaggingSlots drops the slots of the move to layoutID that retain more than maxBytes
// of WAL, and reports whether there were any. Their streams begin a new generation.
func DropLaggingSlots(ctx context.Context, conn *pgx.Conn, layoutID int, maxBytes int64) (bool, error) {
	tag, err := conn.Exec(ctx, `SELECT pg_terminate_backend(active_pid, $3), pg_drop_replication_slot(slot_name) FROM pg_replication_slots
		WHERE (starts_with(slot_name, $1) OR slot_name = $4) AND pg_current_wal_lsn() - restart_lsn > $2`,
		formatSlotPrefix(layoutID), maxBytes, slotTerminationTimeoutMilliseconds, spareslot.Name)
	return tag.RowsAffected() > 0, err
}

// createSlot returns the position from which the new logical slot decodes.
func createSlot(ctx context.Context, config *pgx.ConnConfig, slotName string, allowsSynchronization bool) (walpos.LSN, error) {
	replication, err := connectReplication(ctx, config)
	if err != nil {
		return 0, err
	}
	defer replication.Close(ctx)
	options := "SNAPSHOT 'nothing'"
	if allowsSynchronization && postgres.GetMajorVersion(replication) >= 17 {
		options += ", FAILOVER true"
	}
	slot, err := pglogrepl.ParseCreateReplicationSlot(replication.Exec(ctx,
		"CREATE_REPLICATION_SLOT "+slotName+" LOGICAL pgoutput ("+options+")"))
	if err != nil {
		return 0, fmt.Errorf("create replication slot %s: %w", slotName, err)
	}
	return walpos.ParseLSN(slot.ConsistentPoint)
}

// restoreSlot recreates the slot of the current generation after a failover, if the server has a spare slot.
func (r *Reader) restoreSlot(ctx context.Context, conn *pgx.Conn) error {
	if r.sender.Generation < max(r.MinGeneration, 1) {
		return nil
	}
	err := spareslot.RestoreSlot(ctx, conn, r.getSlotName(), r.beginRequest.GetStart().GetPosition().Decode().LSN)
	if err != nil || !r.IsAttached || postgres.GetMajorVersion(conn.PgConn()) < 17 {
		return err
	}
	return r.allowSynchronization(ctx, conn)
}

// allowSynchronization sets the slot's option failover, which a copy of the spare slot lacks.
func (r *Reader) allowSynchronization(ctx context.Context, conn *pgx.Conn) error {
	tag, err := conn.Exec(ctx, "SELECT FROM pg_replication_slots WHERE slot_name = $1 AND NOT failover AND invalidation_reason IS NULL",
		r.getSlotName())
	if err != nil || tag.RowsAffected() == 0 {
		return err
	}
	replication, err := connectReplication(ctx, r.Config)
	if err != nil {
		return err
	}
	defer replication.Close(ctx)
	return replication.Exec(ctx, "ALTER_REPLICATION_SLOT "+r.getSlotName()+" (FAILOVER true)").Close()
}
