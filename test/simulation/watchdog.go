package simulation

import (
	"context"
	"errors"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/cutover"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

const reconnectDelay = 20 * time.Millisecond

// watchFence runs a cutover.Watchdog whenever the agent's replica is the primary, as package mover does.
func (a *agent) watchFence() {
	name := a.host.shard.name
	for timeutil.Sleep(a.ctx, reconnectDelay) == nil {
		_, err := a.view.WaitUntil(a.ctx, func(state *shardmap.State) bool {
			return state.Groups[name].HasPrimary() && state.Groups[name].PrimaryIndex == a.host.index
		})
		if err != nil {
			return
		}
		_ = a.runOnPrimary(a.ctx, name, "watchdog", func(ctx context.Context, conn *connection) (err error) {
			for watchdog := (&cutover.Watchdog{Shard: name, View: a.view, Fence: conn, Logger: discardingLogger}); err == nil; {
				err = watchdog.CheckFence(ctx)
			}
			return err
		})
	}
}

// The following methods implement cutover.Fence.

func (c *connection) ApplyDecision(ctx context.Context, cut *shardmap.Cut) error {
	return c.serveRanges(ctx, cut, false)
}

func (c *connection) ThawRanges(ctx context.Context, cut *shardmap.Cut) error {
	return c.serveRanges(ctx, cut, true)
}

func (c *connection) serveRanges(ctx context.Context, cut *shardmap.Cut, mustBeFrozen bool) error {
	err := c.executeOnServer(ctx, func(primary *server) error { return c.setMode(primary, cut, modeServing, mustBeFrozen) })
	if errors.Is(err, fence.ErrRefused) {
		return nil
	}
	return err
}

func (c *connection) FindFrozenCut(ctx context.Context) (*shardmap.Cut, error) {
	return queryServer(ctx, c, func(primary *server) (cut *shardmap.Cut, _ error) {
		for rangeIndex, state := range primary.getDatabase().ranges {
			if state.mode == modeFrozen && cut == nil {
				cut = &shardmap.Cut{ID: state.cutID}
			}
			if state.mode == modeFrozen && cut.ID == state.cutID {
				cut.Ranges = append(cut.Ranges, rangeIndex)
			}
		}
		return cut, nil
	})
}
