package workflow

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/fanout"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/datapath/applier"
	"github.com/pgrekey/pgrekey/internal/datapath/reader"
	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/directclient"
	"github.com/pgrekey/pgrekey/internal/shard/drift"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/shard/schemacopy"
	"github.com/pgrekey/pgrekey/internal/shard/twophase"
)

const (
	// closedShardTimeout is the time in which a shard of the layout that no longer serves must commit, or else be skipped.
	closedShardTimeout = 5 * time.Second
	// tableRemovalTimeout extends it for each table once the shard has committed, because the removal alters every table.
	tableRemovalTimeout = 100 * time.Millisecond
)

// abortMove moves traffic back first, and then verifies the ranges that took writes on the new layout.
// Only a duplicateCut follows the verification.
func (d *driver) abortMove(ctx context.Context, shardMap *shardmap.Map) error {
	move := shardMap.Move
	if move.HasMovedRanges() {
		return d.runAbortCut(ctx, shardMap)
	}
	if !needsAbortVerification(move) {
		return d.enterPhase(ctx, shardMap, shardmap.PhaseAborting)
	}
	return d.verifyRanges(ctx, shardMap, move.EverMoved, func(newest *shardmap.Map) { setPhase(newest, shardmap.PhaseAborting) })
}

func (d *driver) retireMove(ctx context.Context, shardMap *shardmap.Map) error {
	failRequest := func(reason string) error {
		return d.updateMove(ctx, shardMap, func(newest *shardmap.Map) { newest.Move.Request.IsDone, newest.Move.Request.Error = true, reason })
	}
	// A cut can have been in flight when the request was accepted.
	if err := checkRetirement(shardMap.Move, shardMap.Move.Request, d.hasLostOldShard(ctx, shardMap, shardMap.Move.Request)); err != nil {
		return failRequest(err.Error())
	}
	if err := d.waitForIndexRecovery(ctx); err != nil { // Nothing flushes the queues after the move.
		return err
	}
	if err := checkReplicasAreCreated(d.Shuffle.View.GetState(), shardMap.Move.Target.Shards); err != nil {
		return err
	}
	if err := d.excludeBeforeRetirement(ctx, shardMap); err != nil {
		return err
	}
	switch problem, err := d.findArchivingProblem(ctx, shardMap); {
	case err != nil:
		return err
	case problem != "" && shardMap.GetVerification() != nil: // A short outage of the archive must not discard hours of work.
		return errors.New("waiting, because " + problem)
	case problem != "":
		return failRequest("the retirement is refused, because " + problem + "; make them archive, and take their base backups")
	}
	if needsLookupTransfer(shardMap.Move) {
		return d.transferLookupEntries(ctx, shardMap)
	}
	nextPhase := shardmap.PhaseRetiring
	if shardMap.Move.Target.HasServingSource() {
		nextPhase = shardmap.PhasePurging
	}
	if shardMap.Move.Request.SkipVerification {
		return d.enterPhase(ctx, shardMap, nextPhase)
	}
	return d.verifyRanges(ctx, shardMap, nil, func(newest *shardmap.Map) { setPhase(newest, nextPhase) })
}

// checkReplicasAreCreated fails if one of shards has too few replicas with data to elect a primary after the loss of one disk.
func checkReplicasAreCreated(state *shardmap.State, shards []string) error {
	for _, shard := range shards {
		group := state.Groups[shard]
		// An attached shard has no disk IDs, nor has one whose file system provides none.
		if group == nil || len(group.DiskIDs) == 0 || len(group.DiskIDs) > group.CountSynchronousStandbys()+1 {
			continue
		}
		for index, replica := range group.Replicas {
			if group.DiskIDs[index] == "" {
				return fmt.Errorf("waiting, because the replica of shard %[1]s on host %[2]s has never been ready, so the shard could not survive "+
					"the loss of a disk; start that host's agent, or run `pgrekey cluster replace-host --host %[2]s`", shard, replica.Host)
			}
		}
	}
	return nil
}

// hasLostOldShard returns the argument of checkRetirement. It asks the shards only if the result matters. shardMap may be nil.
func (w *Workflow) hasLostOldShard(ctx context.Context, shardMap *shardmap.Map, request *shardmap.Request) bool {
	return request.Command == shardmap.CommandRetire && request.SkipVerification && shardMap != nil && shardMap.Move != nil &&
		shardMap.Move.DifferingRanges.CountRanges() > 0 && len(w.listShardsWithoutCommit(ctx, shardMap.ListSources())) > 0
}

// checkRetirement lets request skip its verification if the last comparison of every range has matched. Each range has had one,
// since no range moves before it. Without an old shard no later one can match, so it then suffices that the new layout lacked no row.
func checkRetirement(move *shardmap.Move, request *shardmap.Request, hasLostOldShard bool) error {
	if movedCount, rangeCount := move.CountMovedRanges(), move.Target.CountAssignedRanges(); movedCount < rangeCount {
		return fmt.Errorf("only %d of %d ranges have moved; run `pgrekey reshard cutover` first", movedCount, rangeCount)
	}
	differingCount := move.DifferingRanges.CountRanges()
	switch {
	case !request.SkipVerification || differingCount == 0:
	case !hasLostOldShard:
		return fmt.Errorf("%d ranges differed in their last verification, so --skip-verification is refused while every old shard answers: %s",
			differingCount, move.Mismatch)
	case !request.DiscardsFollowerRows && (move.ProtectedRanges.Intersect(move.DifferingRanges).CountRanges() > 0 || move.MayDifferInReferenceTables()):
		return fmt.Errorf("%d ranges differed in their last verification, so --skip-verification is refused: %s\n"+
			"an old shard can have the last copy of a row; write the rows that should be kept through a router, "+
			"then run `pgrekey reshard retire --skip-verification --discard-follower-rows`", differingCount, move.Mismatch)
	}
	return nil
}

// removeMove takes the streams and the range fences off the serving layout and ends
// the move. The other layout keeps its data, and its ranges stay closed for good.
func (d *driver) removeMove(ctx context.Context, shardMap *shardmap.Map) error {
	serving, finalPhase := shardMap.GetServingLayout(), shardmap.PhaseAborted
	if shardMap.Move.Phase == shardmap.PhaseRetiring {
		finalPhase = shardmap.PhaseRetired
	}
	closedShards := slices.DeleteFunc(shardMap.ListShards(), serving.HasShard)
	if err := d.checkStreamsAreStopped(ctx, shardMap, serving.Shards); err != nil {
		return err
	}
	err := d.removeMoveFromShards(ctx, shardMap, serving.Shards)
	if err != nil {
		return err
	}
	duplicateRowCount, err := d.countDuplicates(ctx, serving.Shards)
	if err != nil {
		return err
	}
	// A closed shard takes no writes, so what a failure leaves there retains no WAL.
	fanout.RunOnAll(closedShards, func(shard string) {
		err := d.runOnClosedShard(ctx, shardMap, shard, func(ctx context.Context, conn *pgx.Conn, shard string) error {
			if err := closeUnpreparedTarget(ctx, conn, shardMap, shard); err != nil {
				return err
			}
			if err := removeStreams(ctx, conn, shardMap, shard); err != nil {
				return err
			}
			return d.excludeDirectClients(ctx, conn, shardMap, shard, directclient.DenyLogins)
		})
		if err != nil {
			d.Logger.Warn("a closed shard keeps the objects of the move", "shard", shard, "error", err)
		}
	})
	closedBounds := d.readClosedBounds(ctx, shardMap, closedShards)
	return d.updateMove(ctx, shardMap, func(newest *shardmap.Map) {
		for _, bounds := range closedBounds {
			bounds.RecordIn(newest.Sequences)
		}
		setPhase(newest, finalPhase)
		newest.Move.Request.IsDone, newest.Move.DuplicateRowCount = true, duplicateRowCount
		newest.Current, newest.LastMove, newest.Move = serving, newest.Move, nil
	})
}

// checkStreamsAreStopped fails until the agents of shards have seen the move's phase. A worker that is still running could create its slot again.
func (d *driver) checkStreamsAreStopped(ctx context.Context, shardMap *shardmap.Map, shards []string) error {
	progress := d.collectProgress(ctx, d.Shuffle.View.GetState())
	if index := slices.IndexFunc(shards, func(shard string) bool { return progress.hosts[shard].GetEpoch() == 0 }); index >= 0 {
		return fmt.Errorf("the agent of shard %s does not answer", shards[index])
	}
	if slices.ContainsFunc(shards, func(shard string) bool { return progress.hosts[shard].GetEpoch() < shardMap.Move.PhaseEpoch }) {
		_ = timeutil.Sleep(ctx, progressInterval) // The caller checks ctx.
		return waitingError{errors.New("the agents are stopping the streams")}
	}
	return nil
}

// removeMoveFromShards removes the streams and the range fences of shards, which are of the serving layout.
func (d *driver) removeMoveFromShards(ctx context.Context, shardMap *shardmap.Map, shards []string) error {
	return d.runExclusively(ctx, shardMap, shards, func(ctx context.Context, conn *pgx.Conn, shard string) error {
		if err := removeStreams(ctx, conn, shardMap, shard); err != nil {
			return err
		}
		if err := repeatLostPurge(ctx, conn, shardMap, shard); err != nil {
			return err
		}
		if err := fence.InstallSchema(ctx, conn, shardMap, shard); err != nil {
			return err
		}
		return d.admitDirectClients(ctx, conn, shardMap, shard)
	})
}

func removeStreams(ctx context.Context, conn *pgx.Conn, shardMap *shardmap.Map, shard string) error {
	schema, err := change.NewSchema(shardMap, shard)
	if err != nil {
		return nil //nolint:nilerr // Nothing is installed without a schema.
	}
	// The coordinator of a prepared transaction can be in the layout that is about to become deletable.
	if err := twophase.WaitUntilFinished(ctx, conn, twophase.ResolutionTimeout); err != nil {
		return err
	}
	if shardMap.Move.IsUnaffected(shard) {
		return drift.RemoveRecords(ctx, conn)
	}
	if err := reader.RemoveStream(ctx, conn, schema); err != nil {
		return fmt.Errorf("remove the outgoing stream: %w", err)
	}
	if err := drift.RemoveRecords(ctx, conn); err != nil {
		return err
	}
	if shardMap.Move.Phase == shardmap.PhaseAborting && shardMap.Current.HasShard(shard) && shardMap.Move.EverMoved.CountRanges() > 0 {
		if err := saveDuplicates(ctx, conn, schema); err != nil {
			return fmt.Errorf("save the rows that violate a unique index: %w", err)
		}
	}
	return applier.RemoveState(ctx, conn, schema)
}

// closeUnpreparedTarget installs the fence, whose ranges are all closed, on a new shard to which PhasePreparing has given only the tables.
func closeUnpreparedTarget(ctx context.Context, conn *pgx.Conn, shardMap *shardmap.Map, shard string) error {
	if _, hasCopied := shardMap.Move.PhaseStartTimes[shardmap.PhaseCopying]; hasCopied || len(shardMap.Tables) == 0 {
		return nil
	}
	var hasTables bool
	err := conn.QueryRow(ctx, "SELECT to_regclass($1) IS NOT NULL", shardMap.Tables[0].FormatName()).Scan(&hasTables)
	if err != nil || !hasTables {
		return err
	}
	if isInterrupted, err := schemacopy.IsInterrupted(ctx, conn); err != nil || isInterrupted {
		return err
	}
	preparing := shardMap.WithMovedRanges(shardmap.NewRangeSet(shardMap.Move.Target.CountRanges()))
	preparing.Move.Phase = shardmap.PhasePreparing
	return fence.InstallSchema(ctx, conn, preparing, shard)
}

// runOnClosedShard is runExclusively for a shard that may be unreachable or lack a quorum, and must not block the end of the move.
func (d *driver) runOnClosedShard(ctx context.Context, shardMap *shardmap.Map, shard string, run shardFunc) error {
	probeCtx, cancelProbe := context.WithTimeout(ctx, closedShardTimeout)
	defer cancelProbe()
	err := d.runOnPrimary(probeCtx, shard, func(ctx context.Context, conn *pgx.Conn, _ string) error {
		_, err := fence.EmitBarrier(ctx, conn)
		return err
	})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, closedShardTimeout+time.Duration(len(shardMap.Tables))*tableRemovalTimeout)
	defer cancel()
	return d.runExclusively(ctx, shardMap, []string{shard}, run)
}
