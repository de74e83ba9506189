package replica

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/shardmap"
)

const (
	// maxSlotSyncDuration ends the acceleration for a slot that does not advance, as while its reader is down.
	maxSlotSyncDuration = time.Minute
	slotSyncTimeout     = time.Second
	// advanceSlotSQL also writes 32 kB of WAL, because the slot of a shard without writes advances only after each 256 kB.
	advanceSlotSQL = "SELECT pg_log_standby_snapshot(), pg_logical_emit_message(true, 'pgrekey_padding', repeat(' ', 32768))"
)

// accelerateSlotSync shortens the time in which a failover loses the slot of a move, and with it the shard's copy.
//
// A standby keeps a slot only after the original has advanced past two records of the running
// transactions. PostgreSQL writes one every 15 s, and its synchronization worker sleeps for up to 30 s.
// Errors are ignored, because PostgreSQL then synchronizes the slot at its own pace.
func (r *replica) accelerateSlotSync(ctx context.Context, group *shardmap.Group, standby *pgx.Conn) {
	state, attached := r.manager.View.GetState(), r.server.attachment
	if r.manager.Installation.MajorVersion < 17 || !hasOutgoingStream(state.Map, group) || hasSynchronizedSlot(ctx, standby) {
		attached.slotMissingSince = time.Time{}
		closeConnection(&r.server.primaryConn)
		return
	}
	if attached.slotMissingSince.IsZero() {
		attached.slotMissingSince = time.Now()
	} else if time.Since(attached.slotMissingSince) > maxSlotSyncDuration {
		closeConnection(&r.server.primaryConn)
		return
	}
	_, _ = standby.Exec(ctx, "SELECT pg_reload_conf()") // It wakes the worker.
	ctx, cancel := context.WithTimeout(ctx, slotSyncTimeout)
	defer cancel()
	var err error
	if r.server.primaryConn == nil {
		r.server.primaryConn, err = r.manager.Connector.Connect(ctx, state.FormatReplicaAddress(group.GetPrimary()), r.database)
	}
	if err == nil {
		_, err = r.server.primaryConn.Exec(ctx, advanceSlotSQL)
	}
	if err != nil { // A former primary refuses the call.
		closeConnection(&r.server.primaryConn)
	}
}

func hasOutgoingStream(shardMap *shardmap.Map, group *shardmap.Group) bool {
	if shardMap == nil || !shardMap.Move.IsFencedByRange() {
		return false
	}
	return group.LayoutID == shardMap.Current.ID || group.LayoutID == shardMap.Move.Target.ID && shardMap.Move.Phase != shardmap.PhaseCopying
}

func hasSynchronizedSlot(ctx context.Context, standby *pgx.Conn) (exists bool) {
	_ = standby.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_replication_slots WHERE synced AND NOT temporary AND starts_with(slot_name, 'pgrekey_'))").Scan(&exists)
	return exists
}
