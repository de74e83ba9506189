package mover

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/datapath/reader"
)

const (
	slotCheckInterval = 250 * time.Millisecond
	slotDropTimeout   = 5 * time.Second
)

// dropEndedSlots drops the slots of ended moves once in each term of each primary. A standby keeps its
// copy of a dropped slot for up to 30 s. If it is promoted meanwhile, the slot would retain WAL and catalog rows for good.
func (m *Mover) dropEndedSlots(ctx context.Context) {
	checked := map[string]primaryKey{}
	for timeutil.Sleep(ctx, slotCheckInterval) == nil {
		state := m.Shuffle.View.GetState()
		if state.Map == nil || state.Map.LastMove == nil {
			continue
		}
		for _, shard := range state.Map.Current.Shards {
			group := state.Groups[shard]
			if group == nil || !m.isHostOf(group) {
				continue
			}
			key := primaryKey{layoutID: state.Map.LastMove.Target.ID, term: group.Term}
			if checked[shard] == key {
				continue
			}
			if err := dropSlotsUntil(ctx, newShardAccess(m, state, shard).config, key.layoutID); err != nil {
				m.Logger.Debug("cannot drop the slots of ended moves; retrying", "shard", shard, "error", err)
			} else {
				checked[shard] = key
			}
		}
	}
}

func dropSlotsUntil(ctx context.Context, config *pgx.ConnConfig, lastLayoutID int) error {
	ctx, cancel := context.WithTimeout(ctx, slotDropTimeout)
	defer cancel()
	conn, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	return reader.DropEndedSlots(ctx, conn, lastLayoutID)
}
