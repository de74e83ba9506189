package health

import (
	"context"

	"github.com/pgrekey/pgrekey/internal/cluster/eventlog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// FlushPositions has the last probed end of a WAL record of each managed shard with one replica, by which its agent detects an old disk.
// Unlike a watermark, a position can decrease, because a restored replica continues its timeline.
type FlushPositions map[string]shardmap.WALPosition

var flushPositionLog = eventlog.NewLog[FlushPositions]("flush_positions", 1)

// LoadFlushPositions returns the result of the last SaveFlushPositions, or an empty map.
func LoadFlushPositions(ctx context.Context, store eventlog.Store) (FlushPositions, error) {
	records, err := flushPositionLog.ListRecords(ctx, store, 1)
	if len(records) == 0 {
		return FlushPositions{}, err
	}
	return records[0], nil
}

// SaveFlushPositions replaces the stored positions.
func SaveFlushPositions(ctx context.Context, store eventlog.Store, positions FlushPositions) error {
	return flushPositionLog.PutRecord(ctx, store, 0, positions)
}
