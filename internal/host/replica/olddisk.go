package replica

import (
	"context"
	"fmt"

	clusterhealth "github.com/pgrekey/pgrekey/internal/cluster/health"
	"github.com/pgrekey/pgrekey/internal/model/failover"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/physical"
)

// rememberFirstDisk accepts the disk of a running postmaster that this agent has created or adopted.
func (d *diskIdentity) rememberFirstDisk() {
	if d.checkedDiskID == "" {
		d.checkedDiskID = d.readDiskID()
	}
}

// recordOldDisk precedes each start of a shard's only replica, which has no election to compare its WAL with a watermark.
// Without the controllers, only the disk that this agent has already checked may start.
func (d *diskIdentity) recordOldDisk(ctx context.Context, group *shardmap.Group) error {
	if group.NeedsRepair || group.TimelineStart.Timeline == 0 || !d.instance.HasData() {
		return nil
	}
	diskID := d.readDiskID()
	positions, err := clusterhealth.LoadFlushPositions(ctx, d.self.manager.Store)
	if err != nil && diskID != "" && diskID == d.checkedDiskID {
		return nil
	} else if err != nil {
		return fmt.Errorf("cannot check whether the data directory was restored; start a majority of the controllers: %w", err)
	}
	position := positions[group.Name]
	lacksWAL, err := physical.Directory(d.instance.GetDataPath()).LacksWAL(physical.Position(position))
	if err != nil {
		return fmt.Errorf("find the end of the WAL: %w", err)
	}
	if lacksWAL {
		d.logger.Warn("the only replica has lost flushed WAL, as after a restore", "flushed_position", position.String())
		if err := d.self.updateGroup(ctx, failover.RecordOldDisk(group.Term)); err != nil {
			return err
		}
	}
	d.checkedDiskID = diskID
	return nil
}
