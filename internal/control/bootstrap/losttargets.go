package bootstrap

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/maprestore"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

// abortMoveToLostTargets returns newest with its move in shardmap.PhaseAborting, if state lacks only targets, no agent is absent,
// and the old shards own every range. Those then have every acknowledged write. Otherwise it returns newest, also with an error.
// The operator must list attached targets, unless the old shards are recovered backups from a phase in which a restore point omits the targets.
func (r *restoration) abortMoveToLostTargets(ctx context.Context, state *shardmap.State, newest *maprestore.Copy) (*maprestore.Copy, error) {
	r.lostTargets = nil
	move, missing := newest.Map.Move, newest.ListMissingShards(state.Groups)
	isIntact := func(shard string) bool {
		group := state.Groups[shard]
		return group == nil || !group.IsRestored || !group.NeedsRepair
	}
	isRequired := func(shard string) bool {
		return !move.Target.HasShard(shard) || newest.Groups[shard].SystemID != "" &&
			(move.Phase == shardmap.PhaseStreaming || slices.ContainsFunc(newest.Map.Current.Shards, isIntact))
	}
	if move == nil || move.IsRetiring() || len(missing) == 0 || slices.ContainsFunc(missing, isRequired) ||
		len(r.fetchInventories(ctx)) < len(state.Hosts) {
		return newest, nil
	}
	var mutex sync.Mutex
	fences := map[string]maprestore.Fence{}
	primaries := r.openPrimaries(state, newest.Map.Database)
	err := primaries.RunOnShards(ctx, newest.Map.Current.Shards, func(ctx context.Context, conn *pgx.Conn, shard string) (err error) {
		shardFence, err := fence.ReadState(ctx, conn)
		mutex.Lock()
		defer mutex.Unlock()
		fences[shard] = shardFence
		return err
	})
	if err != nil || hasClosedRange(fences) {
		return newest, err
	}
	aborted := *newest
	aborted.Groups = maps.Clone(newest.Groups)
	maps.DeleteFunc(aborted.Groups, func(shard string, _ maprestore.GroupCopy) bool { return slices.Contains(missing, shard) })
	aborted.Map = newest.Map.WithMovedRanges(shardmap.NewRangeSet(move.Target.CountRanges()))
	move = aborted.Map.Move
	move.Phase, move.PhaseEpoch = shardmap.PhaseAborting, newest.GetRestoredEpoch()
	move.Request = &shardmap.Request{ID: move.PhaseEpoch, Command: shardmap.CommandAbort, SkipVerification: true}
	r.lostTargets = missing
	return &aborted, nil
}

func hasClosedRange(fences map[string]maprestore.Fence) bool {
	for _, shardFence := range fences {
		for _, fenced := range shardFence.Ranges {
			if fenced.IsClosed {
				return true
			}
		}
	}
	return false
}
