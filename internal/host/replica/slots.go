package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/physical"
)

const (
	// An absent standby holds back vacuum for one to three slotCheckInterval.
	slotCheckInterval = 4 * time.Second
	slotCheckTimeout  = 500 * time.Millisecond

	createSlotSQL = `SELECT pg_create_physical_replication_slot($1, true)
		WHERE NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = $1)`
	// slotHoldsQuery returns a slotHold for each slot of the shard $1 that has an xmin, and is unused or behind another standby.
	// It therefore omits the standby on which commits depend.
	slotHoldsQuery = `WITH slots AS (
			SELECT *, max(flush_lsn) FILTER (WHERE sync_state <> 'async') OVER () AS acknowledged_lsn
			FROM pg_replication_slots LEFT JOIN pg_stat_replication ON pid = active_pid WHERE starts_with(slot_name, $1 || '_replica'))
		SELECT json_object_agg(slot_name, json_build_object('reply_time', reply_time,
			'catalog_xmin', next_id::text::bigint + age(next_id::xid) - age(catalog_xmin)))
		FROM slots, pg_snapshot_xmax(pg_current_snapshot()) AS next_id
		WHERE xmin IS NOT NULL AND (NOT active OR flush_lsn < acknowledged_lsn)`
)

// slotHold describes a physical slot that holds back vacuum.
type slotHold struct {
	// CatalogXmin includes its epoch, and may be 0.
	CatalogXmin uint64 `json:"catalog_xmin"`
	// ReplyTime changes with each message of the standby. It is empty if the slot is unused.
	ReplyTime string `json:"reply_time"`
}

// slotKeeper maintains the physical slots of the standbys on a primary.
type slotKeeper struct {
	self       *groupMember
	supervisor *supervisor
}

// prepareSlot leaves a valid, unused physical slot for this standby on the primary of timeline.
// It clears the slot's xmin, which would otherwise hold back vacuum for as long as the agent receives WAL through the slot.
func (k *slotKeeper) prepareSlot(ctx context.Context, primary *pgx.Conn, timeline uint32) error {
	// The sender may be serving a connection that this host no longer has.
	if err := terminateSender(ctx, primary, k.self.formatOwnName()); err != nil {
		return err
	}
	for _, statement := range []string{
		"SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = $1 AND wal_status = 'lost'",
		createSlotSQL,
	} {
		if _, err := primary.Exec(ctx, statement, k.self.formatOwnName()); err != nil {
			return fmt.Errorf("prepare the replication slot: %w", err)
		}
	}
	var holds map[string]slotHold
	err := primary.QueryRow(ctx, slotHoldsQuery, k.self.shard).Scan(&holds)
	if hold, hasXmin := holds[k.self.formatOwnName()]; hasXmin && hold.ReplyTime == "" {
		return clearSlotXmin(ctx, primary, timeline, k.self.formatOwnName(), hold.CatalogXmin)
	}
	return err
}

// terminateSender ends the walsender of slotName, if it has one.
// A walsender whose socket is full blocks on sending its last error until it gets a second signal.
func terminateSender(ctx context.Context, primary *pgx.Conn, slotName string) error {
	for _, timeoutMilliseconds := range []int{100, 1000} {
		_, err := primary.Exec(ctx, "SELECT pg_terminate_backend(active_pid, $2) FROM pg_replication_slots WHERE slot_name = $1 AND active",
			slotName, timeoutMilliseconds)
		if err != nil {
			return fmt.Errorf("terminate the walsender of slot %s: %w", slotName, err)
		}
	}
	return nil
}

func clearSlotXmin(ctx context.Context, primary *pgx.Conn, timeline uint32, slotName string, catalogXmin uint64) error {
	flushedLSN, err := readPrimaryLSN(ctx, primary, timeline)
	if err != nil {
		return err
	}
	source := physical.Source{Config: primary.Config(), Slot: slotName, ApplicationName: "pgrekey"}
	return source.ClearSlotXmin(ctx, physical.Position{Timeline: timeline, LSN: flushedLSN}, catalogXmin)
}

// createPeerSlots precedes a promotion, so that the new primary retains the WAL from the fork on for a replica that is absent.
func (k *slotKeeper) createPeerSlots(ctx context.Context, group *shardmap.Group, conn *pgx.Conn) (err error) {
	names := k.self.listPeerNames(group)
	if learner, exists := group.GetLearner(); exists {
		names = append(names, formatStandbyName(k.self.shard, group.Replacement.Index, learner.Generation))
	}
	for _, name := range names {
		_, slotErr := conn.Exec(ctx, createSlotSQL, name)
		err = errors.Join(err, slotErr)
	}
	return err
}

// releaseVacuum clears the xmin of each slot whose standby sent no message between two checks. The slot can retain its WAL for hours.
// After a power loss, a partition or a pause of the standby, the slot would stay in use until wal_sender_timeout.
func (k *slotKeeper) releaseVacuum(ctx context.Context, group *shardmap.Group) error {
	if time.Since(k.supervisor.server.slotCheckTime) < slotCheckInterval {
		return nil
	}
	previousHolds := k.supervisor.server.slotHolds
	k.supervisor.server.slotCheckTime, k.supervisor.server.slotHolds = time.Now(), nil
	ctx, cancel := context.WithTimeout(ctx, slotCheckTimeout)
	defer cancel()
	conn, err := k.supervisor.getConnection(ctx)
	if err != nil {
		return err
	}
	if err := conn.QueryRow(ctx, slotHoldsQuery, k.self.shard).Scan(&k.supervisor.server.slotHolds); err != nil {
		return err
	}
	for name, hold := range k.supervisor.server.slotHolds {
		if previous, exists := previousHolds[name]; !exists || previous.ReplyTime != hold.ReplyTime {
			continue
		}
		k.supervisor.server.slotHolds[name] = slotHold{} // After an error, the next check clears the unused slot.
		if err := terminateSender(ctx, conn, name); err != nil {
			return err
		}
		if err := clearSlotXmin(ctx, conn, group.TimelineStart.Timeline, name, hold.CatalogXmin); err != nil {
			return err
		}
	}
	return nil
}
