package simulation

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/fanout"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/base/walpos"
	"github.com/pgrekey/pgrekey/internal/model/cutover"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

// These are as in package workflow.
const (
	probeTimeout         = cutover.Deadline / 2
	freezeTimeout        = cutover.Deadline * 6 / 10
	retryInterval        = 250 * time.Millisecond
	failedCutDelayFactor = 3
)

// runCuts alternates between a cutover and a rollback until leaderCtx ends.
func (c *controller) runCuts(leaderCtx context.Context) {
	var batches cutover.Scheduler
	var isLastCutBlocked bool
	for isRollback := false; timeutil.Sleep(leaderCtx, retryInterval) == nil; {
		shardMap := c.view.GetState().Map
		move := shardMap.Move
		if move.Cut != nil {
			_ = cutover.ResolveCut(leaderCtx, c, move.Cut.ID) // The next iteration repeats it.
			continue
		}
		isRollback = move.IsFullyMoved() || isRollback && move.HasMovedRanges()
		batch := batches.ChooseBatch(move, isRollback)
		if c.probeShards(leaderCtx, shardMap, batch) != nil {
			continue
		}
		batch.FollowsBlockedCut = isLastCutBlocked
		timing, err := cutover.Run(c.ctx, c, batch) // A deposed leader finishes its cut.
		if isLastCutBlocked = errors.Is(err, fence.ErrBlocked); err == nil {
			batches.RecordCut(timing.WritePause, 0)
		} else {
			batches.RecordFailure()
			_ = timeutil.Sleep(leaderCtx, failedCutDelayFactor*timing.WritePause)
		}
	}
}

func (c *controller) probeShards(ctx context.Context, shardMap *shardmap.Map, batch cutover.Batch) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	shards := slices.Concat(shardMap.ListOwnersAndFollowers(batch.Ranges, batch.IsRollback))
	return fanout.RunOnShards(ctx, shards, func(ctx context.Context, shard string) error {
		return c.executeStep(ctx, shard, "probe", c.commitNothing)
	})
}

func (c *cluster) commitNothing(primary *server) error {
	return c.commitChange(primary, func(*database) {})
}

func (c *controller) executeStep(ctx context.Context, shard, step string, handle func(*server) error) error {
	return c.runOnPrimary(ctx, shard, step, func(ctx context.Context, conn *connection) error { return conn.executeOnServer(ctx, handle) })
}

// The exported methods of controller implement cutover.Cluster.

func (c *controller) HasWriters(ctx context.Context, shard string, ranges []int) (hasWriters bool, err error) {
	err = c.runOnPrimary(ctx, shard, "writers", func(ctx context.Context, conn *connection) error {
		hasWriters, err = queryServer(ctx, conn, func(primary *server) (bool, error) {
			return slices.ContainsFunc(ranges, primary.hasWriter), nil
		})
		return err
	})
	return hasWriters, err
}

func (c *controller) Freeze(ctx context.Context, shard string, cut *shardmap.Cut) (barrier walpos.LSN, err error) {
	err = c.runOnPrimary(ctx, shard, "freeze", func(ctx context.Context, conn *connection) error {
		barrier, err = queryServer(ctx, conn, func(primary *server) (walpos.LSN, error) {
			err := c.freezeRanges(primary, cut, freezeTimeout)
			return walpos.LSN(primary.confirmed.LSN), err
		})
		return err
	})
	return barrier, err
}

// WaitForBarrier models the stream as one commit on each follower.
func (c *controller) WaitForBarrier(ctx context.Context, shard string, barrier walpos.LSN, ranges []int) error {
	source := c.shards[shard]
	_, followers := c.view.GetState().Map.ListOwnersAndFollowers(ranges, source.isNew)
	return fanout.RunOnShards(ctx, followers, func(ctx context.Context, follower string) error {
		return c.executeStep(ctx, follower, "drain "+shard, func(primary *server) error {
			err := c.commitNothing(primary)
			if applied := primary.host.shard.appliedLSNs; err == nil {
				applied[source] = max(applied[source], uint64(barrier))
			}
			return err
		})
	})
}

func (*controller) AdvanceFollowers(context.Context, *shardmap.Map) error { return nil }

func (*controller) PrepareFollowers(context.Context, *shardmap.Map) error { return nil }

func (c *controller) Close(ctx context.Context, shard string, cut *shardmap.Cut) error {
	return c.executeStep(ctx, shard, "close", func(primary *server) error { return c.setMode(primary, cut, modeClosed, true) })
}

func (c *controller) ApplyDecision(ctx context.Context, shard string, cut *shardmap.Cut) error {
	return c.runOnPrimary(ctx, shard, "open", func(ctx context.Context, conn *connection) error { return conn.ApplyDecision(ctx, cut) })
}
