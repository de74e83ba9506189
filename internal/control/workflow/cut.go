package workflow

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/base/walpos"
	"github.com/pgrekey/pgrekey/internal/cluster/moverpb"
	"github.com/pgrekey/pgrekey/internal/model/cutover"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

const (
	// probeTimeout is how quickly a barrier must pass for a cut to start.
	probeTimeout = cutover.Deadline / 2
	// verificationProbeTimeout is longer, because a verification holds no writes.
	verificationProbeTimeout = 10 * time.Second
	// freezeTimeout is how long a cut waits for open transactions.
	freezeTimeout = cutover.Deadline * 6 / 10
	// replyMargin lets an agent's reason for a timeout arrive before the caller's own timeout.
	replyMargin = 50 * time.Millisecond
	// applyTimeout bounds one attempt to apply a decision. The shard's watchdog tries too.
	applyTimeout = 2 * time.Second
	// directWriteTimeout is how long after its last write a direct client blocks the first cut.
	directWriteTimeout = 10 * time.Second
	// failedCutDelayFactor is the delay after a failed cut, as a multiple of its write pause.
	failedCutDelayFactor = 3
)

func (d *driver) cutOver(ctx context.Context, shardMap *shardmap.Map) error {
	move := shardMap.Move
	_, pendingCount := cutover.ListPendingRanges(move, move.Request, false)
	switch refusal := checkCutoverExtent(move, move.Request); {
	case pendingCount == 0:
		_ = d.waitForIndexRecovery(ctx) // An absent shard only causes fan-outs.
		return d.completeRequest(ctx, shardMap)
	case refusal != nil: // A migration or an upgrade has followed the request.
		return d.updateMove(ctx, shardMap, func(newest *shardmap.Map) {
			newest.Move.Request.IsDone, newest.Move.Request.Error = true, refusal.Error()
		})
	case move.IsPaused:
		return errPaused
	case !move.IsVerified:
		return d.verifyForCutover(ctx, shardMap)
	case move.EverMoved.CountRanges() == 0:
		if err := d.runOnPrimaries(ctx, shardMap.ListSources(), checkDirectWriters); err != nil {
			return err
		}
	}
	// A real duplicate holds back its own range. One on the old layout would prevent a rollback, so it holds back all.
	state := d.Shuffle.View.GetState()
	progress := d.collectProgress(ctx, state)
	if parkedRanges := progress.listParkedRanges(shardMap.Current); len(parkedRanges) > 0 {
		return newConflictError("old", parkedRanges)
	}
	parkedRanges := progress.listParkedRanges(move.Target)
	uncompared := listUncomparedRanges(move).ListRanges()
	batch := d.cuts.chooseBatch(move, state, progress, false, slices.Concat(uncompared, parkedRanges))
	if len(batch.Ranges) == 0 && len(uncompared) > 0 {
		return d.verifyForCutover(ctx, shardMap)
	} else if len(batch.Ranges) == 0 {
		return newConflictError("new", parkedRanges)
	}
	// DDL can change rows without a trace in the log, so it voids the verification even if it was undone.
	owners, followers := shardMap.ListOwnersAndFollowers(batch.Ranges, false)
	cluster, err := d.guardCut(ctx, d, shardMap, owners)
	var versions []int32
	if err == nil {
		versions, err = d.readCatalogVersions(ctx, shardMap, slices.Concat(owners, followers))
	}
	if err != nil {
		d.cuts.recordFailure(move, batch, err)
		return d.failOnDrift(ctx, shardMap, err)
	}
	if !slices.Equal(versions, move.VerifiedCatalogVersions) {
		return d.updateMove(ctx, shardMap, func(newest *shardmap.Map) { newest.Move.IsVerified = false })
	}
	if err = d.checkParity(ctx, shardMap, slices.Concat(owners, followers)); err == nil {
		err = d.checkSecretReaders(ctx, owners)
	}
	if err != nil {
		d.cuts.recordFailure(move, batch, err)
		return d.failOnDrift(ctx, shardMap, err)
	}
	if err := d.excludeBeforeCut(ctx, shardMap, owners); err != nil {
		return err
	}
	return d.runCut(ctx, cluster, shardMap, batch)
}

// runRollbackCut refuses to leave a new shard whose schema has changed, since the
// change would be lost. A change of an old shard does not keep traffic from it.
func (d *driver) runRollbackCut(ctx context.Context, shardMap *shardmap.Map) error {
	state := d.Shuffle.View.GetState()
	progress := d.collectProgress(ctx, state)
	if delay := d.cuts.chooseWriteDelay(shardMap.Move, progress); delay != shardMap.Move.GetWriteDelay() {
		d.Logger.Info("changing the delay of the writers", "write_delay", delay)
		return d.updateMove(ctx, shardMap, func(newest *shardmap.Map) { newest.Move.Request.WriteDelay = delay })
	}
	parkedRanges := progress.listParkedRanges(shardMap.Current)
	unverified := shardMap.Move.ListUnverifiedRanges()
	batch := d.cuts.chooseBatch(shardMap.Move, state, progress, true, append(unverified.ListRanges(), parkedRanges...))
	var cluster cutover.Cluster = d
	switch {
	case len(batch.Ranges) > 0:
	case unverified.CountRanges() > 0:
		return d.prepareRollback(ctx, shardMap, unverified)
	case shardMap.Move.Request.Command == shardmap.CommandAbort:
		prepared, err := d.prepareDuplicateCut(ctx, shardMap)
		if err != nil {
			return err
		}
		cluster, batch.Ranges = prepared, shardMap.Move.ListMovedRanges()
	default:
		return newConflictError("old", parkedRanges)
	}
	if !shardMap.Move.Request.SkipVerification {
		owners, followers := shardMap.ListOwnersAndFollowers(batch.Ranges, true)
		var versions []int32
		var err error
		if cluster, err = d.guardCut(ctx, cluster, shardMap, owners); err == nil {
			versions, err = d.readCatalogVersions(ctx, shardMap, owners)
		}
		if err == nil {
			err = d.checkRecords(ctx, shardMap, versions)
		}
		if err == nil {
			err = d.checkRollbackParity(ctx, shardMap, slices.Concat(owners, followers))
		}
		if err == nil {
			err = d.checkSecretReaders(ctx, owners)
		}
		if err != nil {
			d.cuts.recordFailure(shardMap.Move, batch, err)
			return d.failOnDrift(ctx, shardMap, err)
		}
	}
	return d.runCut(ctx, cluster, shardMap, batch)
}

// checkDirectWriters keeps the first cut from making the shard refuse a client that still bypasses the routers.
func checkDirectWriters(ctx context.Context, conn *pgx.Conn, _ string) error {
	writers, err := fence.ListDirectWriters(ctx, conn, directWriteTimeout)
	if err != nil || len(writers) == 0 {
		return err
	}
	return fmt.Errorf("%s writes without a router (%d transactions in this move; %d such clients); connect it to a router, "+
		"and the first cut starts %s after its last write",
		writers[0].Client, writers[0].TransactionCount, len(writers), directWriteTimeout)
}

func (d *driver) rollBack(ctx context.Context, shardMap *shardmap.Map) error {
	if shardMap.Move.HasMovedRanges() {
		return d.runRollbackCut(ctx, shardMap)
	}
	return d.completeRequest(ctx, shardMap)
}

func (d *driver) resolveCut(ctx context.Context, shardMap *shardmap.Map) error {
	return cutover.ResolveCut(ctx, d, shardMap.Move.Cut.ID)
}

// runCut freezes nothing unless a probe has just passed through every stream that the cut will drain.
func (d *driver) runCut(ctx context.Context, cluster cutover.Cluster, shardMap *shardmap.Map, batch cutover.Batch) error {
	err := d.checkFollowersAreOpen(shardMap, batch)
	if err == nil {
		err = d.prepareLookups(ctx, shardMap, batch.Ranges, batch.IsRollback)
	}
	if err == nil {
		err = d.probeCut(ctx, shardMap, batch)
	}
	if err == nil && !shardMap.Move.Request.SkipVerification {
		var ranges []int
		owners, followers := shardMap.ListOwnersAndFollowers(batch.Ranges, batch.IsRollback)
		ranges, err = d.collectDivergence(ctx, shardMap, slices.Concat(owners, followers))
		isBlocking := func(rangeIndex int) bool { return !batch.IsRollback || slices.Contains(batch.Ranges, rangeIndex) }
		if err == nil && slices.ContainsFunc(ranges, isBlocking) {
			return nil // The next step is a verification.
		}
	}
	if err == nil {
		err = d.prepareSequences(ctx, shardMap, batch)
	}
	if err == nil {
		err = d.mapCopies.ensureCopy(ctx, shardMap)
	}
	if err == nil {
		err = timeutil.Sleep(ctx, time.Until(d.cuts.nextCutTime))
	}
	if err == nil {
		owners, followers := shardMap.ListOwnersAndFollowers(batch.Ranges, batch.IsRollback)
		err = checkStablePrimaries(d.Shuffle.View.GetState(), slices.Concat(owners, followers)...)
	}
	if err != nil {
		d.cuts.recordFailure(shardMap.Move, batch, err)
		return err
	}
	batch.BlockedCount, batch.FollowsBlockedCut = d.cuts.blockedCount, d.cuts.hasBlockedCut
	// A new command does not interrupt a cut, which would hold its writes for longer.
	timing, err := cutover.Run(context.WithoutCancel(ctx), cluster, batch)
	d.cuts.recordCut(shardMap.Move, batch, timing.WritePause, err)
	d.recordCutEvent(ctx, shardMap.Move, batch, timing.WritePause, err)
	d.Logger.Info("cut", "range_count", len(batch.Ranges), "is_rollback", batch.IsRollback, "write_pause", timing.WritePause,
		"steps", timing.String(), "error", err)
	if err != nil {
		_ = timeutil.Sleep(ctx, failedCutDelayFactor*timing.WritePause)
	}
	return err
}

// checkFollowersAreOpen keeps the ranges of batch on their owners while no router would use the next one.
func (d *driver) checkFollowersAreOpen(shardMap *shardmap.Map, batch cutover.Batch) error {
	_, followers := shardMap.ListOwnersAndFollowers(batch.Ranges, batch.IsRollback)
	groups := d.Shuffle.View.GetState().Groups
	for _, shard := range followers {
		if group := groups[shard]; group != nil && group.NeedsRepair {
			return fmt.Errorf("%s can have lost commits, and gets no range until its repair has finished; "+
				"`pgrekey cluster status` names what that waits for", shard)
		}
	}
	return nil
}

// probeCut also probes the streams of a forward cut's followers, so a range moves only while it could
// move back. In a rollback they only have to commit, since a broken forward stream must not prevent it.
func (d *driver) probeCut(ctx context.Context, shardMap *shardmap.Map, batch cutover.Batch) error {
	owners, followers := shardMap.ListOwnersAndFollowers(batch.Ranges, batch.IsRollback)
	return d.runProbes(ctx, slices.Concat(followers, owners), probeTimeout, func(ctx context.Context, conn *pgx.Conn, shard string) error {
		isFollower, emitBarrier := slices.Contains(followers, shard), fence.EmitBarrier
		if isFollower {
			emitBarrier = fence.PrecompileSetMode
		}
		barrier, err := emitBarrier(ctx, conn)
		if err != nil {
			return fmt.Errorf("commit a barrier: %w", err)
		} else if isFollower && batch.IsRollback {
			return nil
		}
		return d.callWaitForBarrier(ctx, shard, barrier, batch.Ranges, true)
	})
}

// probeStreams sends a barrier through the streams of sources. Parked rows do not fail it.
func (d *driver) probeStreams(ctx context.Context, sources []string, ranges []int, timeout time.Duration) error {
	return d.runProbes(ctx, sources, timeout, func(ctx context.Context, conn *pgx.Conn, shard string) error {
		barrier, err := fence.EmitBarrier(ctx, conn)
		if err != nil {
			return fmt.Errorf("commit a barrier: %w", err)
		}
		return d.callWaitForBarrier(ctx, shard, barrier, ranges, true)
	})
}

// runProbes returns an error that names a shard on which probe failed or timed out.
func (d *driver) runProbes(ctx context.Context, shards []string, timeout time.Duration, probe shardFunc) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := d.runOnPrimaries(ctx, shards, probe); err != nil {
		return fmt.Errorf("waiting for the stream of %w", err)
	}
	return nil
}

// WaitForBarrier implements cutover.Cluster. ctx has a deadline.
func (d *driver) WaitForBarrier(ctx context.Context, shard string, barrier walpos.LSN, ranges []int) error {
	return d.callWaitForBarrier(ctx, shard, barrier, ranges, false)
}

func (d *driver) callWaitForBarrier(ctx context.Context, shard string, barrier walpos.LSN, ranges []int, ignoresParkedRows bool) error {
	deadline, _ := ctx.Deadline()
	request := moverpb.NewWaitForBarrierRequest(shard, ranges, time.Until(deadline)-replyMargin)
	request.Barrier, request.IgnoresParkedRows = uint64(barrier), ignoresParkedRows
	return d.Shuffle.CallAgent(ctx, shard, func(ctx context.Context, connection *grpc.ClientConn) error {
		if _, err := moverpb.NewMoverClient(connection).WaitForBarrier(ctx, request); err != nil {
			return errors.New(status.Convert(err).Message())
		}
		return nil
	})
}

// HasWriters implements cutover.Cluster.
func (d *driver) HasWriters(ctx context.Context, shard string, ranges []int) (hasWriters bool, err error) {
	err = d.runOnPrimary(ctx, shard, func(ctx context.Context, conn *pgx.Conn, _ string) error {
		hasWriters, err = fence.HasWriters(ctx, conn, ranges)
		return err
	})
	return hasWriters, err
}

// Freeze implements cutover.Cluster. ctx has the deadline of the cut.
func (d *driver) Freeze(ctx context.Context, shard string, cut *shardmap.Cut) (barrier walpos.LSN, err error) {
	deadline, _ := ctx.Deadline()
	err = d.runOnPrimary(ctx, shard, func(ctx context.Context, conn *pgx.Conn, _ string) error {
		barrier, err = fence.FreezeRanges(ctx, conn, cut, time.Until(deadline)-(cutover.Deadline-freezeTimeout))
		return err
	})
	return barrier, err
}

// Close implements cutover.Cluster. It fails if a follower changes its primary, because a commit would hold the writes until that ends.
func (d *driver) Close(ctx context.Context, shard string, cut *shardmap.Cut) error {
	err := d.runOnPrimary(ctx, shard, func(ctx context.Context, conn *pgx.Conn, _ string) error { return fence.CloseRanges(ctx, conn, cut) })
	if err == nil {
		err = d.advanceFirstOwners(ctx, shard, cut)
	}
	state := d.Shuffle.View.GetState()
	if err != nil || state.Map.Move == nil {
		return err
	}
	_, followers := state.Map.ListOwnersAndFollowers(cut.Ranges, cut.IsRollback)
	return checkStablePrimaries(state, followers...)
}

// ApplyDecision implements cutover.Cluster.
func (d *driver) ApplyDecision(ctx context.Context, shard string, cut *shardmap.Cut) error {
	ctx, cancel := context.WithTimeout(ctx, applyTimeout)
	defer cancel()
	return d.runOnPrimary(ctx, shard, func(ctx context.Context, conn *pgx.Conn, _ string) error { return fence.ApplyDecision(ctx, conn, cut) })
}
