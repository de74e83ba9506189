package replica

import (
	"context"
	"fmt"

	clusterhealth "github.com/pgrekey/pgrekey/internal/cluster/health"
	"github.com/pgrekey/pgrekey/internal/model/failover"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/physical"
)

// recordOldDisk precedes each start of a shard's only replica, which has no election to check its disk and its WAL.
// Without the controllers, only the recorded disk may start.
func (d *diskIdentity) recordOldDisk(ctx context.Context, group *shardmap.Group) error {
	if group.TimelineStart.Timeline == 0 || !d.instance.HasData() {
		return nil
	}
	directory := physical.Directory(d.instance.GetDataPath())
	lastSegment := directory.FindLastSegment()
	if err := d.invalidateRestoredDisk(shardmap.WALPosition{Timeline: lastSegment.Timeline, LSN: lastSegment.LSN + 1}); err != nil {
		return err
	}
	isProven := d.hasRecordedDisk(group)
	positions, err := clusterhealth.LoadFlushPositions(ctx, d.self.manager.Store)
	if err != nil && isProven {
		return nil
	} else if err != nil {
		return fmt.Errorf("cannot check whether the data directory was restored; start a majority of the controllers: %w", err)
	}
	position := positions[group.Name]
	switch lacksWAL, err := directory.LacksWAL(physical.Position(position)); {
	case err != nil:
		return fmt.Errorf("find the end of the WAL: %w", err)
	case lacksWAL:
		d.logger.Warn("the only replica has lost flushed WAL, as after a restore", "flushed_position", position.String())
		return d.self.updateGroup(ctx, failover.RecordOldDisk(group.Term))
	case !isProven:
		d.logger.Info("the only replica starts without its recorded disk ID, so the shard needs a repair")
		return d.self.updateGroup(ctx, failover.RecordUnprovenDisk(group.Term))
	}
	return nil
}
