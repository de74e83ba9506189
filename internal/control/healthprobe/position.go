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
		r.stored = stored
	}
	positions := maps.Clone(r.stored)
	maps.Copy(positions, r.probed)
	maps.DeleteFunc(positions, func(shard string, _ shardmap.WALPosition) bool { return !hasOnlyReplica(state.Groups[shard]) })
	if maps.Equal(positions, r.stored) {
		return nil
	}
	err := health.SaveFlushPositions(ctx, store, positions)
	if err == nil {
		r.stored = positions
	}
	return err
}
