package maintenance

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/shardmap"
	"github.com/pgrekey/pgrekey/internal/timeutil"
)

// The queries return the logical slots of a move, without which a shard is copied again.
const (
	moveSlotsQuery = `SELECT slot_name::text FROM pg_replication_slots
		WHERE starts_with(slot_name, 'pgrekey_move') AND NOT temporary AND wal_status IS DISTINCT FROM 'lost'`
	synchronizedSlotsQuery = moveSlotsQuery + " AND synced AND invalidation_reason IS NULL"
	// unsupportedSlotsQuery returns them only on a version that cannot synchronize slots.
	unsupportedSlotsQuery = moveSlotsQuery + " AND current_setting('server_version_num')::integer < 170000"
)

// maxReplayLag bounds the WAL that the voters must replay while the routers hold requests.
const maxReplayLag = 100 * time.Millisecond

// queryColumn returns the single column of the result of query on replica.
func queryColumn[Value any](ctx context.Context, o *Operator, replica shardmap.Replica, query string, arguments ...any) ([]Value, error) {
	ctx, cancel := context.WithTimeout(ctx, o.ReadyTimeout)
	defer cancel()
	state := o.View.GetState()
	conn, err := o.Connector.Connect(ctx, state.FormatReplicaAddress(replica), state.Settings.Database)
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	rows, _ := conn.Query(ctx, query, arguments...) // CollectRows returns the error.
	return pgx.CollectRows(rows, pgx.RowTo[Value])
}

// checkReplay returns nil if every standby replays the primary's WAL within maxReplayLag.
func (o *Operator) checkReplay(ctx context.Context, group *shardmap.Group) error {
	positions, err := queryColumn[string](ctx, o, group.GetPrimary(), "SELECT pg_current_wal_flush_lsn()::text")
	if err := cmp.Or(err, timeutil.Sleep(ctx, maxReplayLag)); err != nil {
		return err
	}
	for _, replica := range group.Replicas {
		isLagging, err := queryColumn[bool](ctx, o, replica, "SELECT pg_is_in_recovery() AND pg_last_wal_replay_lsn() < $1::text::pg_lsn", positions[0])
		if err != nil {
			return err
		}
		if isLagging[0] {
			return fmt.Errorf("the standby on host %s is over %s behind; pause a running move", replica.Host, maxReplayLag)
		}
	}
	return nil
}

// checkSlotSupport fails if a switchover would lose a slot of group however long it waits.
func (o *Operator) checkSlotSupport(ctx context.Context, group *shardmap.Group) error {
	if o.AllowsRecopy {
		return nil
	}
	slots, err := queryColumn[string](ctx, o, group.GetPrimary(), unsupportedSlotsQuery)
	if err == nil && len(slots) > 0 {
		return fmt.Errorf("before PostgreSQL 17 a switchover loses the move's slot %s, and the shard is copied again; finish the move first, or pass --allow-recopy", slots[0])
	}
	return err
}

// checkSlots returns nil if the replica on targetHost has every slot of the primary.
func (o *Operator) checkSlots(ctx context.Context, group *shardmap.Group, targetHost string) error {
	targetIndex := group.FindReplicaIndex(targetHost)
	if o.AllowsRecopy || targetIndex < 0 || targetIndex == group.PrimaryIndex {
		return nil
	}
	required, err := queryColumn[string](ctx, o, group.GetPrimary(), moveSlotsQuery)
	if err != nil || len(required) == 0 {
		return err
	}
	synchronized, err := queryColumn[string](ctx, o, group.Replicas[targetIndex], synchronizedSlotsQuery)
	if err != nil {
		return err
	}
	for _, slot := range required {
		if !slices.Contains(synchronized, slot) {
			return fmt.Errorf("host %s has not synchronized the move's slot %s; with --allow-recopy the shard is copied again instead", targetHost, slot)
		}
	}
	return nil
}
