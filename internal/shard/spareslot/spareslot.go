// Package spareslot lets the stream of a move continue after a failover of its source.
//
// Each standby has an independent logical slot, the spare slot, which is never advanced beyond the stream's
// slot on the primary. LSNs are equal on all replicas, so after a promotion it yields the same transactions.
// The primary's slot has kept the catalog rows of those that it had not confirmed. The reader still compares the restored
// slot with each watermark, so a spare slot that is ahead causes a new copy and never a gap.
package spareslot

import (
	"context"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgrekey/pgrekey/internal/base/walpos"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

const (
	// Name is the spare slot's name. It is constant, so that a failover manager's configuration can contain it.
	Name = "pgrekey_spare"
	// StreamPrefix starts the name of each slot that a reader decodes.
	StreamPrefix = "pgrekey_move"
	// FirstStandbyDecodingVersion is the first PostgreSQL version whose standbys can create a logical slot.
	FirstStandbyDecodingVersion = 16

	// isValidSQL is a condition on pg_replication_slots AS s. Version 15 has no column "conflicting".
	isValidSQL = `(wal_status IS DISTINCT FROM 'lost' AND to_jsonb(s) ->> 'conflicting' IS DISTINCT FROM 'true')`
)

// IsRequired reports whether the standbys of group need a spare slot. Those of an old shard get it before its stream starts.
func IsRequired(shardMap *shardmap.Map, group *shardmap.Group) bool {
	if shardMap == nil || shardMap.Move == nil || shardMap.Move.IsUnaffected(group.Name) {
		return false
	}
	isOld := group.LayoutID == shardMap.Current.ID || shardMap.Current.HasShard(group.Name)
	switch shardMap.Move.Phase {
	case shardmap.PhaseProvisioning, shardmap.PhasePreparing, shardmap.PhaseCopying:
		return isOld
	case shardmap.PhaseReversing, shardmap.PhaseStreaming:
		return isOld || group.LayoutID == shardMap.Move.Target.ID
	default:
		return false
	}
}

// serverState describes the slots of one server.
type serverState struct {
	isStandby bool
	// endLSN is the replayed position of a standby, or the flushed position of a primary.
	endLSN         walpos.LSN
	hasSpare       bool
	isSpareInvalid bool
	hasStream      bool
	// spareLSN and streamLSN are the confirmed positions. They are 0 for a slot that is missing, invalid or being created.
	spareLSN, streamLSN walpos.LSN
}

const stateQuery = `
WITH slots AS MATERIALIZED (
    SELECT slot_name = '` + Name + `' AS is_spare, ` + isValidSQL + ` AS is_valid, confirmed_flush_lsn
    FROM pg_replication_slots s WHERE database = current_database() AND (slot_name = '` + Name + `' OR slot_name ^@ '` + StreamPrefix + `'))
SELECT pg_is_in_recovery(), CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_flush_lsn() END::text,
    count(*) FILTER (WHERE is_spare) > 0, count(*) FILTER (WHERE is_spare AND NOT is_valid) > 0,
    count(*) FILTER (WHERE NOT is_spare AND is_valid) > 0,
    coalesce(min(confirmed_flush_lsn) FILTER (WHERE is_spare AND is_valid), '0/0')::text,
    coalesce(min(confirmed_flush_lsn) FILTER (WHERE NOT is_spare AND is_valid), '0/0')::text
FROM slots`

func readState(ctx context.Context, conn *pgx.Conn) (s serverState, err error) {
	err = conn.QueryRow(ctx, stateQuery).Scan(&s.isStandby, &s.endLSN, &s.hasSpare, &s.isSpareInvalid, &s.hasStream, &s.spareLSN, &s.streamLSN)
	return s, err
}

// session is a connection that observes the decoder's log messages.
type session struct {
	*pgx.Conn
	hasFoundConsistentPoint bool
}

func openSession(ctx context.Context, config *pgx.ConnConfig) (s *session, err error) {
	s, config = &session{}, config.Copy()
	config.RuntimeParams["client_min_messages"] = "log"
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) {
		// With translated messages only the routine's name can match, which errs toward a new copy.
		if notice.Routine == "SnapBuildRestore" || strings.HasPrefix(notice.Message, "logical decoding found consistent point") {
			s.hasFoundConsistentPoint = true
		}
	}
	s.Conn, err = pgx.ConnectConfig(ctx, config)
	return s, err
}

func (s *session) canCreateOnStandby() bool {
	return postgres.GetMajorVersion(s.PgConn()) >= FirstStandbyDecodingVersion
}

// advanceSlot moves the spare slot to target, and reports whether its decoder became consistent before that.
// Otherwise it would silently skip transactions after target, which only a slot that began as a file can do.
// It drops a slot whose WAL is missing or belongs to an abandoned timeline.
func (s *session) advanceSlot(ctx context.Context, target walpos.LSN) (isConsistent bool, err error) {
	s.hasFoundConsistentPoint = false
	_, err = s.Exec(ctx, "SELECT pg_replication_slot_advance($1, $2::text::pg_lsn)", Name, target.String())
	if IsUndecodable(err) {
		return false, DropSlots(ctx, s.Conn)
	}
	return err == nil && (s.hasFoundConsistentPoint || s.canCreateOnStandby()), err
}

// readUsablePosition returns the position after which the spare slot yields every transaction, or 0.
// It first advances the slot to minLSN.
func (s *session) readUsablePosition(ctx context.Context, minLSN walpos.LSN) (walpos.LSN, error) {
	state, err := readState(ctx, s.Conn)
	position := max(state.spareLSN, minLSN)
	if err != nil || state.spareLSN == 0 || position > state.endLSN {
		return 0, err
	}
	if position > state.spareLSN || !s.canCreateOnStandby() {
		if isConsistent, err := s.advanceSlot(ctx, position); !isConsistent {
			return 0, err
		}
	}
	return position, nil
}

// IsUndecodable reports whether err is that of a decoder which lacks WAL or catalog rows. A retry would fail again.
func IsUndecodable(err error) bool {
	const undefinedFile, internalError = "58P01", "XX000"
	return postgres.GetSQLState(err) == undefinedFile || postgres.GetSQLState(err) == internalError
}

// RestoreSlot creates the slot streamName from the spare slot, unless the primary of conn has a stream's slot or no usable spare slot.
// startLSN is where the stream began. The new slot does not precede it, because the publication may not have existed then.
func RestoreSlot(ctx context.Context, conn *pgx.Conn, streamName string, startLSN walpos.LSN) error {
	if state, err := readState(ctx, conn); err != nil || state.hasStream || state.spareLSN == 0 {
		return err
	}
	if err := terminateSlotUser(ctx, conn); err != nil {
		return err
	}
	s, err := openSession(ctx, conn.Config())
	if err != nil {
		return err
	}
	defer s.Close(ctx)
	if position, err := s.readUsablePosition(ctx, startLSN); position == 0 {
		return err
	}
	// From version 17, the server can have a synchronized copy that was invalidated.
	if _, err := conn.Exec(ctx, "SELECT pg_drop_replication_slot($1) FROM pg_replication_slots WHERE slot_name = $1", streamName); err != nil {
		return err
	}
	_, err = conn.Exec(ctx, "SELECT pg_copy_logical_replication_slot($1, $2, false, 'pgoutput')", Name, streamName)
	return err
}

// CanTakeOver reports whether the stream of primary, if it has one, would continue after a promotion of standby.
func CanTakeOver(ctx context.Context, primary, standby *pgx.ConnConfig) (bool, error) {
	p, err := openPair(ctx, primary, standby)
	if err != nil {
		return false, err
	}
	defer p.close(ctx)
	position, err := p.server.readUsablePosition(ctx, 0)
	if err != nil {
		return false, err
	}
	state, err := readState(ctx, p.primary)
	return err == nil && (!state.hasStream && !state.hasSpare || position != 0 && position <= state.streamLSN), err
}

func terminateSlotUser(ctx context.Context, conn *pgx.Conn) error {
	_, err := conn.Exec(ctx, `SELECT pg_terminate_backend(pid, 2000) FROM pg_replication_slots JOIN pg_stat_activity ON pid = active_pid
		WHERE slot_name = $1 AND usename = session_user`, Name)
	return err
}

// DropSlots drops the spare slot of the server of conn, if it has one.
func DropSlots(ctx context.Context, conn *pgx.Conn) error {
	if err := terminateSlotUser(ctx, conn); err != nil {
		return err
	}
	_, err := conn.Exec(ctx, `SELECT pg_drop_replication_slot($1) FROM pg_replication_slots
		WHERE slot_name = $1 AND database = current_database()`, Name)
	const undefinedObject = "42704" // The reader and the Keeper can both drop it.
	if postgres.GetSQLState(err) == undefinedObject {
		return nil
	}
	return err
}
