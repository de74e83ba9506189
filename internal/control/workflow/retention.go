package workflow

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/fanout"
	"github.com/pgrekey/pgrekey/internal/datapath/reader"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// addUnreportedSlots asks the primary of each source whose agent does not answer or whose reader does not start,
// because nothing advances that slot.
func (w *Workflow) addUnreportedSlots(ctx context.Context, status *Status) {
	var shards []string
	for _, source := range status.Sources {
		isRestarting := source.State == StateStarting && (status.Phase == shardmap.PhaseStreaming || source.DivergenceReason != "")
		if source.State == StateUnreachable || isRestarting && source.RetainedWALBytes == 0 {
			shards = append(shards, source.Shard)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, progressTimeout/2)
	defer cancel()
	slots := fanout.CollectResults(shards, func(shard string) (slot *reader.SlotStatus, err error) {
		err = w.getPrimaries(nil).RunOnShard(ctx, shard, func(ctx context.Context, conn *pgx.Conn, _ string) (err error) {
			slot, err = reader.ReadSlotStatus(ctx, conn, status.LayoutID)
			return err
		})
		return slot, err
	})
	for index, source := range status.Sources {
		if slot := slots[source.Shard]; slot != nil {
			status.Sources[index].RetainedWALBytes = slot.RetainedBytes
			status.Sources[index].RetentionWarning = slot.FormatRetentionWarning()
		}
	}
}
