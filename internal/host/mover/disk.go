package mover

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/fileutil"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/datapath/reader"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	diskCheckInterval = 100 * time.Millisecond
	diskReportTimeout = 2 * time.Second
	// maxCriticalSlotBytes is the WAL that a slot may retain on a host at shardmap.DiskCritical.
	maxCriticalSlotBytes = 128 << 20
)

// chooseDiskLevel leaves a level only at a quarter above its threshold, so that the level does not oscillate.
func chooseDiskLevel(previous shardmap.DiskLevel, freeBytes, reserveBytes int64) shardmap.DiskLevel {
	isAt := func(level shardmap.DiskLevel, thresholdBytes int64) bool {
		return freeBytes < thresholdBytes || previous >= level && freeBytes-thresholdBytes < thresholdBytes/4
	}
	switch {
	case isAt(shardmap.DiskCritical, reserveBytes/2):
		return shardmap.DiskCritical
	case isAt(shardmap.DiskLow, reserveBytes):
		return shardmap.DiskLow
	}
	return shardmap.DiskNormal
}

// watchDisk keeps the host's entry of Move.DiskLevels current. The map carries it
// to the other hosts, because their readers are the ones that fill this disk.
func (m *Mover) watchDisk(ctx context.Context) {
	for {
		state, err := m.Shuffle.View.WaitUntil(ctx, func(state *shardmap.State) bool { return state.Map != nil && state.Map.Move != nil })
		if err != nil {
			return
		}
		if err := m.reportDiskLevel(ctx, state); err != nil && ctx.Err() == nil {
			m.Logger.Debug("cannot report the disk level; retrying", "error", err)
		}
		if timeutil.Sleep(ctx, diskCheckInterval) != nil {
			return
		}
	}
}

func (m *Mover) reportDiskLevel(ctx context.Context, state *shardmap.State) error {
	freeBytes, diskBytes, err := fileutil.MeasureFileSystem(m.DataDirectory)
	if err != nil {
		return err
	}
	previous, reserveBytes := state.Map.Move.DiskLevels[m.Host], state.Map.Throttle.GetDiskReserveBytes(diskBytes)
	m.scanBudget.SetSpareDiskBytes(freeBytes - reserveBytes)
	level := chooseDiskLevel(previous, freeBytes, reserveBytes)
	if level != shardmap.DiskNormal && !m.hasReplicaOfMove(state) {
		level = shardmap.DiskNormal
	}
	if m.diskLevel.Store(int32(level)); level == previous { //nolint:gosec // A level is small.
		return nil
	}
	m.Logger.Warn("the disk level changed", "level", level, "free_bytes", freeBytes, "reserve_bytes", reserveBytes)
	ctx, cancel := context.WithTimeout(ctx, diskReportTimeout)
	defer cancel()
	_, err = m.Store.UpdateMap(ctx, func(shardMap *shardmap.Map) error {
		if shardMap.Move != nil {
			shardMap.Move.SetDiskLevel(m.Host, level)
		}
		return nil
	})
	return err
}

func (m *Mover) hasReplicaOfMove(state *shardmap.State) bool {
	return slices.ContainsFunc(state.Map.ListShards(), func(shard string) bool {
		group := state.Groups[shard]
		return group != nil && group.Attachment == nil && slices.ContainsFunc(group.Replicas, func(replica shardmap.Replica) bool {
			return replica.Host == m.Host
		})
	})
}

// findDiskLevel returns the highest level of the hosts that have a replica of the shard.
func (w *shardWorkers) findDiskLevel() shardmap.DiskLevel {
	state := w.mover.Shuffle.View.GetState()
	group, move := state.Groups[w.shard], state.Map.Move
	if move == nil || group == nil || group.Attachment != nil {
		return shardmap.DiskNormal
	}
	// The host's own level also counts, since the map cannot change while the controllers are down.
	level := shardmap.DiskLevel(w.mover.diskLevel.Load())
	for _, replica := range group.Replicas {
		level = max(level, move.DiskLevels[replica.Host])
	}
	return level
}

// dropSlotsOnCriticalDisk gives up the shard's stream, at the price of a new copy, before its WAL fills the disk of a replica.
func (w *shardWorkers) dropSlotsOnCriticalDisk(ctx context.Context, conn *pgx.Conn) error {
	if w.findDiskLevel() != shardmap.DiskCritical {
		return nil
	}
	hasDropped, err := reader.DropLaggingSlots(ctx, conn, w.primary.layoutID, maxCriticalSlotBytes)
	if hasDropped {
		w.logger.Warn("dropped the slot, because its WAL would fill a disk; the shard will be copied again")
	}
	return err
}
