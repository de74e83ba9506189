package workflow

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/walpos"
	"github.com/pgrekey/pgrekey/internal/datapath/conflict"
	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

// duplicateCut is the cutover.Cluster for the last cut of an abort whose remaining ranges all have parked rows on the
// old layout. No table can hold such a row beside the one that it conflicts with, so the cut saves it in fence.DuplicateTable.
//
// The cut must take every moved range. After its drain no change is then under way that could end a conflict.
type duplicateCut struct{ *driver }

// WaitForBarrier implements cutover.Cluster.
func (c duplicateCut) WaitForBarrier(ctx context.Context, shard string, barrier walpos.LSN, ranges []int) error {
	return c.callWaitForBarrier(ctx, shard, barrier, ranges, true)
}

// PrepareFollowers implements cutover.Cluster.
func (c duplicateCut) PrepareFollowers(ctx context.Context, shardMap *shardmap.Map) error {
	saveRows := runRestricted(func(ctx context.Context, conn *pgx.Conn, shard string) error {
		schema, err := change.NewSchema(shardMap, shard)
		if err != nil {
			return err
		}
		return conflict.SaveDuplicates(ctx, conn, schema)
	})
	err := c.runOnPrimaries(ctx, shardMap.Current.Shards, func(ctx context.Context, conn *pgx.Conn, shard string) error {
		if err := fence.CreateDuplicateTable(ctx, conn); err != nil {
			return err
		}
		return saveRows(ctx, conn, shard)
	})
	if err != nil {
		return fmt.Errorf("save the rows that violate a unique index: %w", err)
	}
	return c.driver.PrepareFollowers(ctx, shardMap)
}

// countDuplicates returns the number of rows in fence.DuplicateTable on shards.
func (d *driver) countDuplicates(ctx context.Context, shards []string) (int64, error) {
	var total atomic.Int64
	err := d.runOnPrimaries(ctx, shards, func(ctx context.Context, conn *pgx.Conn, _ string) error {
		rowCount, err := fence.CountDuplicates(ctx, conn)
		total.Add(rowCount)
		return err
	})
	return total.Load(), err
}
