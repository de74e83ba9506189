package mover

import (
	"context"

	"github.com/pgrekey/pgrekey/internal/base/fileutil"
	"github.com/pgrekey/pgrekey/internal/base/monitoring"
)

var (
	freeDiskMetric    = monitoring.NewGauge("disk_free_bytes", "Free space of the file system of the host's instances.")
	diskReserveMetric = monitoring.NewGauge("disk_reserve_bytes", "The free space below which the host stops every backfill.")
)

// CollectMetrics adds nothing on a host that has no data directory yet.
func (m *Mover) CollectMetrics(_ context.Context, scrape monitoring.Scrape) {
	freeBytes, diskBytes, err := fileutil.MeasureFileSystem(m.DataDirectory)
	if shardMap := m.Shuffle.View.GetState().Map; err == nil && shardMap != nil {
		scrape.Add(freeDiskMetric, float64(freeBytes))
		scrape.Add(diskReserveMetric, float64(shardMap.Throttle.GetDiskReserveBytes(diskBytes)))
	}
}
