package workflow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/fanout"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/datapath/verify"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

// ResyncRequest has the arguments of ResynchronizeRows.
type ResyncRequest struct {
	// Sources has the shards that copy their ranges again. If it is empty, all do.
	Sources []string `json:"sources,omitempty"`
	// DiscardsFollowerRows permits the copy of shardmap.Move.ProtectedRanges.
	DiscardsFollowerRows bool `json:"discards_follower_rows,omitempty"`
}

func (r ResyncRequest) checkProtectedRanges(move *shardmap.Move, sources []string) error {
	ownsProtectedRange := func(shard string) bool {
		return move.GetOwnedRanges(shard).Intersect(move.ProtectedRanges).CountRanges() > 0
	}
	if !r.DiscardsFollowerRows && slices.ContainsFunc(sources, ownsProtectedRange) {
		if move.Mismatch == "" {
			return newRefusalError("the resync is refused until `pgrekey reshard verify` has compared the layouts: %s", shardmap.ProtectedRowsRemedy)
		}
		return newRefusalError("the resync is refused, because the last %s\n%s", move.Mismatch, shardmap.ProtectedRowsRemedy)
	}
	return nil
}

// ResynchronizeRows makes the sources of request copy the ranges that they own again. It first repairs their reference tables.
func (w *Workflow) ResynchronizeRows(ctx context.Context, seenEpoch int64, request ResyncRequest) error {
	state, err := w.loadState(ctx)
	if err != nil {
		return err
	}
	move := state.Map.Move
	if move == nil || move.Phase != shardmap.PhaseStreaming {
		return newRefusalError("only a move in phase %s can be resynchronized", shardmap.PhaseStreaming)
	}
	shards, sources := state.Map.ListMoveShards(), request.Sources
	if len(sources) == 0 {
		sources = shards
	}
	for _, shard := range sources {
		if !slices.Contains(shards, shard) {
			return newRefusalError("shard %q is not in the move; `pgrekey cluster status` lists the shards", shard)
		}
	}
	if err := request.checkProtectedRanges(move, sources); err != nil {
		return err
	}
	if err := w.repairReferenceTables(ctx, state.Map, sources); err != nil {
		return err
	}
	// A stream that has lost its slot runs only after the release of its protected ranges. The client repeats the command after streamErr.
	generations, streamErr := w.readNextGenerations(ctx, state, sources)
	if streamErr != nil && (ResyncRequest{}).checkProtectedRanges(move, sources) == nil {
		return streamErr
	}
	err = w.recordCommand(ctx, seenEpoch, func(shardMap *shardmap.Map) error {
		if shardMap.Move == nil || shardMap.Move.Target.ID != move.Target.ID {
			return errNoMove
		}
		if streamErr == nil {
			raiseGenerations(shardMap.Move, generations)
		}
		if err := request.checkProtectedRanges(shardMap.Move, sources); err != nil {
			return err
		}
		for _, shard := range sources {
			shardMap.Move.ReleaseFollowerRows(shardMap.Move.GetOwnedRanges(shard))
		}
		return nil
	})
	return cmp.Or(err, streamErr)
}

// repairReferenceTables makes those of shards equal to the leader's. It takes one shard at a time, since each holds their writes briefly.
func (w *Workflow) repairReferenceTables(ctx context.Context, shardMap *shardmap.Map, shards []string) error {
	if !hasReferenceTable(shardMap) {
		return nil
	}
	d, leader := &driver{Workflow: w}, shardMap.Move.ChooseOwner(shardMap.Move.Target.FindLeaderRange(), shardMap.Current.Shards[0])
	defer d.connections.CloseConnections(ctx)
	differing, err := d.listDifferingReferenceCopies(ctx, shardMap, leader, shards)
	if err != nil {
		return err
	}
	if len(differing) > 0 {
		if err := d.checkReferenceLeader(ctx, shardMap, leader); err != nil {
			return err
		}
	}
	for _, shard := range differing {
		err := d.runOnPrimary(ctx, leader, func(ctx context.Context, leaderConn *pgx.Conn, _ string) error {
			return d.runOnPrimaries(ctx, []string{shard}, func(ctx context.Context, conn *pgx.Conn, _ string) error {
				keyCount, err := verify.RepairReferenceTables(ctx, leaderConn, conn, shardMap.Tables)
				if keyCount > 0 {
					w.Logger.Warn("replaced reference rows with those of the leader", "shard", shard, "leader", leader, "key_count", keyCount)
				}
				return err
			})
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// checkReferenceLeader refuses a leader that differs from all other shards while those agree, if its own layout has one of them.
func (d *driver) checkReferenceLeader(ctx context.Context, shardMap *shardmap.Map, leader string) error {
	others := slices.DeleteFunc(slices.Clone(shardMap.ListShards()), func(shard string) bool { return shard == leader })
	isPeer := func(shard string) bool { return shardMap.Current.HasShard(shard) == shardMap.Current.HasShard(leader) }
	if !slices.ContainsFunc(others, isPeer) {
		return nil
	}
	for range 2 { // One comparison can fall between the commits of a write.
		differing, err := d.listDifferingReferenceCopies(ctx, shardMap, others[0], shardMap.ListShards())
		if err != nil || !slices.Equal(differing, []string{leader}) {
			return err
		}
	}
	return newRefusalError("the reference tables of shard %s, which orders their writes, differ from those of all other shards; "+
		"correct them there, as the administrator with session_replication_role = replica and pgrekey.is_routed = on", leader)
}

// listDifferingReferenceCopies holds no write, so it can also return one of shards that equals leader.
func (d *driver) listDifferingReferenceCopies(ctx context.Context, shardMap *shardmap.Map, leader string, shards []string,
) ([]string, error) {
	var checksums sync.Map
	err := fanout.RunOnShards(ctx, append([]string{leader}, shards...), func(ctx context.Context, shard string) error {
		return d.getPrimaries(&d.connections).RunWithReader(ctx, shard, func(ctx context.Context, reader *shardconn.Reader) error {
			checksum, err := verify.SumReferenceTables(ctx, reader, shardMap.Tables)
			checksums.Store(shard, checksum)
			return err
		})
	})
	leaderChecksum, _ := checksums.Load(leader)
	return slices.DeleteFunc(slices.Clone(shards), func(shard string) bool {
		checksum, _ := checksums.Load(shard)
		return checksum == leaderChecksum
	}), err
}

// readNextGenerations returns the generation after that of each of sources.
func (w *Workflow) readNextGenerations(ctx context.Context, state *shardmap.State, sources []string) (map[string]int64, error) {
	progress, generations := w.collectProgress(ctx, state), map[string]int64{}
	for _, shard := range sources {
		reader := progress.shards[shard].GetReader()
		if reader == nil {
			return nil, fmt.Errorf("the stream of shard %s is not running", shard)
		}
		generations[shard] = reader.GetGeneration() + 1
	}
	return generations, nil
}

func raiseGenerations(move *shardmap.Move, generations map[string]int64) {
	for shard, generation := range move.MinGenerations {
		generations[shard] = max(generations[shard], generation)
	}
	move.MinGenerations, move.IsVerified = generations, false
}

// prepareRollback makes progress toward the rollback of ranges, which is Move.ListUnverifiedRanges. It verifies them,
// unless the request skips that: then they are known to differ, and their owners copy them again.
func (d *driver) prepareRollback(ctx context.Context, shardMap *shardmap.Map, ranges shardmap.RangeSet) error {
	move := shardMap.Move
	if !move.Request.SkipVerification {
		return d.verifyAvailableRanges(ctx, shardMap, ranges, func(*shardmap.Map) {})
	}
	sources := move.Target.ListShards(ranges.ListRanges())
	if refusal := (ResyncRequest{}).checkProtectedRanges(move, sources); refusal != nil {
		return d.updateMove(ctx, shardMap, func(newest *shardmap.Map) {
			newest.Move.Request.IsDone, newest.Move.Request.Error = true, "ranges that differ must be copied back first, but "+refusal.Error()
		})
	}
	generations, err := d.readNextGenerations(ctx, d.Shuffle.View.GetState(), sources)
	if err != nil {
		return err
	}
	err = d.updateMove(ctx, shardMap, func(newest *shardmap.Map) {
		if newest.Move.RecopyCount == move.RecopyCount { // Otherwise a generation that was read can be the new one.
			raiseGenerations(newest.Move, generations)
		}
	})
	return errors.Join(err, timeutil.Sleep(ctx, retryInterval))
}
