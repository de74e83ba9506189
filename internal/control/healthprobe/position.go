package healthprobe

import (
	"context"
	"maps"

	"github.com/pgrekey/pgrekey/internal/cluster/eventlog"
	"github.com/pgrekey/pgrekey/internal/cluster/health"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/physical"
)

// positionRecorder maintains the health.FlushPositions.
type positionRecorder struct {
	// probed has the positions of the last round of probes. stored is nil until it has been loaded.
	probed, stored health.FlushPositions
	// repairIDs has the shardmap.Restore.RepairID of each shard when its position was last stored.
	repairIDs map[string]int64
}

func hasOnlyReplica(group *shardmap.Group) bool {
	return group != nil && group.Attachment == nil && len(group.Replicas) == 1
}

func (r *positionRecorder) recordAnswers(state *shardmap.State, answers map[server]*answer) {
	r.probed = health.FlushPositions{}
	for shard, group := range state.Groups {
		if !hasOnlyReplica(group) {
			continue
		}
		// A position at the start of a page can be inside a record, which a crash recovery discards.
		result := answers[server{state.FormatReplicaAddress(group.Replicas[0]), group.Term}]
		if result != nil && result.flushed.LSN%physical.WALPageBytes != 0 {
			r.probed[shard] = result.flushed
		}
	}
}

// listRewoundShards returns those that have lost WAL although their agents have recorded no restart, as after a snapshot of the memory.
func (r *positionRecorder) listRewoundShards(state *shardmap.State) (shards []string) {
	for shard, position := range r.probed {
		repairID, isKnown := r.repairIDs[shard]
		if group := state.Groups[shard]; isKnown && repairID == group.RepairID && !group.NeedsRepair && position.Compare(r.stored[shard]) < 0 {
			shards = append(shards, shard)
		}
	}
	return shards
}

// storePositions keeps the stored position of a shard that did not answer.
func (r *positionRecorder) storePositions(ctx context.Context, store eventlog.Store, state *shardmap.State) error {
	if len(r.probed) == 0 {
		return nil
	}
	if r.stored == nil {
		stored, err := health.LoadFlushPositions(ctx, store)
		if err != nil {
			return err
		}
		r.stored, r.repairIDs = stored, map[string]int64{}
	}
	positions := maps.Clone(r.stored)
	maps.Copy(positions, r.probed)
	maps.DeleteFunc(positions, func(shard string, _ shardmap.WALPosition) bool { return !hasOnlyReplica(state.Groups[shard]) })
	if !maps.Equal(positions, r.stored) {
		if err := health.SaveFlushPositions(ctx, store, positions); err != nil {
			return err
		}
	}
	r.stored = positions
	for shard := range r.probed {
		r.repairIDs[shard] = state.Groups[shard].RepairID
	}
	return nil
}
