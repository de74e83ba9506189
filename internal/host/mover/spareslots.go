package mover

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/base/walpos"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
	"github.com/pgrekey/pgrekey/internal/shard/spareslot"
)

const (
	keeperRetryDelay = 250 * time.Millisecond
	// idleKeeperDelay is the time between two checks of a server that needs no spare slot. It can return with one after an absence.
	idleKeeperDelay = 10 * time.Second
)

// keeperKey has the values whose change restarts a spareslot.Keeper.
type keeperKey struct {
	shard, address string
	term           int64
	login          auth.Login
	isRequired     bool
}

// keepSpareSlots runs a spareslot.Keeper for each server of each shard whose reader the host runs.
func (m *Mover) keepSpareSlots(ctx context.Context) {
	var keepers sync.WaitGroup
	defer keepers.Wait()
	running := map[keeperKey]context.CancelFunc{}
	for {
		state, replaced := m.Shuffle.View.WatchState()
		expected := m.listKeepers(state)
		for key, cancel := range running {
			if !expected[key] {
				cancel()
				delete(running, key)
			}
		}
		for key := range expected {
			if running[key] == nil {
				keeperCtx, cancel := context.WithCancel(ctx)
				running[key] = cancel
				keepers.Go(func() { m.runKeeper(keeperCtx, state, key) })
			}
		}
		select {
		case <-replaced:
		case <-ctx.Done():
			return
		}
	}
}

func (m *Mover) listKeepers(state *shardmap.State) map[keeperKey]bool {
	keys := map[keeperKey]bool{}
	for shard, group := range state.Groups {
		if state.Map == nil || !m.isHostOf(group) || group.Attachment == nil && state.Map.Move == nil && state.Map.LastMove == nil {
			continue
		}
		key := keeperKey{shard: shard, term: group.Term, isRequired: spareslot.IsRequired(state.Map, group)}
		var addresses []string
		if group.Attachment != nil {
			key.login, addresses = group.Attachment.Login, group.Attachment.Addresses
		}
		for _, replica := range group.Replicas {
			addresses = append(addresses, state.FormatReplicaAddress(replica))
		}
		for _, address := range addresses {
			key.address = address
			keys[key] = true
		}
	}
	return keys
}

func (m *Mover) requestSlotAdvance(shard string, position walpos.LSN) {
	if workers := m.findWorkers(shard); workers != nil {
		if running := workers.reader.Load(); running != nil {
			running.RequestSlotAdvance(position)
		}
	}
}

func (m *Mover) runKeeper(ctx context.Context, state *shardmap.State, key keeperKey) {
	group := state.Groups[key.shard]
	connector := shardconn.BuildGroupConnector(m.Connector, state.Map, group)
	keeper := spareslot.Keeper{
		Primary:    connector.BuildConfig(state.FormatPrimaryAddress(group), state.Map.Database),
		Server:     connector.BuildConfig(key.address, state.Map.Database),
		IsAttached: group.Attachment != nil, IsRequired: key.isRequired,
		IsManagedPrimary:     group.Attachment == nil && key.address == state.FormatPrimaryAddress(group),
		RequestStreamAdvance: func(position walpos.LSN) { m.requestSlotAdvance(key.shard, position) },
	}
	const warningFailureCount = 120
	for failureCount, delay := 0, time.Duration(0); timeutil.Sleep(ctx, delay) == nil; {
		err := keeper.Run(ctx)
		switch {
		case errors.Is(err, spareslot.ErrFinished):
			return
		case err == nil || ctx.Err() != nil:
			delay = idleKeeperDelay
		case !key.isRequired:
			delay = min(delay+keeperRetryDelay, idleKeeperDelay)
		default:
			delay, failureCount = keeperRetryDelay, failureCount+1
			if failureCount%warningFailureCount == 0 {
				m.Logger.Warn("cannot maintain the spare slot; retrying", "shard", key.shard, "server", key.address, "error", err)
			}
		}
	}
}
