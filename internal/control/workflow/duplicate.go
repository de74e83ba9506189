package workflow

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/walpos"
	"github.com/pgrekey/pgrekey/internal/datapath/applier"
	"github.com/pgrekey/pgrekey/internal/datapath/conflict"
	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/model/cutover"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

// duplicateRecheckTimeout bounds the time for which a duplicateCut holds writes to check the earlier duplicates again.
const duplicateRecheckTimeout = cutover.Deadline / 4

// duplicateCut is the cutover.Cluster for the last cut of an abort whose remaining ranges all have parked rows on the
// old layout. No table can hold such a row beside the one that it conflicts with, so it stays parked until saveDuplicates.
//
// The cut must take every moved range. After its drain no change is then under way that could end a conflict.
type duplicateCut struct {
	*driver
	// minTransactionIDs has, for each old shard, a transaction ID such that every row that an earlier one parked was a real duplicate.
	minTransactionIDs []uint32
}

// prepareDuplicateCut does the work that grows with the number of duplicates, while no write is held.
func (d *driver) prepareDuplicateCut(ctx context.Context, shardMap *shardmap.Map) (*duplicateCut, error) {
	shards, ranges := shardMap.Current.Shards, shardMap.Move.ListMovedRanges()
	c := &duplicateCut{driver: d, minTransactionIDs: make([]uint32, len(shards))}
	err := d.runProbes(ctx, shards, verificationProbeTimeout, func(ctx context.Context, conn *pgx.Conn, shard string) error {
		return conn.QueryRow(ctx, "SELECT pg_snapshot_xmin(pg_current_snapshot())::xid").Scan(&c.minTransactionIDs[slices.Index(shards, shard)])
	})
	if err == nil { // A change that ends the conflict of one of those rows can be in another stream.
		err = d.probeStreams(ctx, shardMap.Move.Target.ListShards(ranges), ranges, verificationProbeTimeout)
	}
	if err != nil {
		return nil, err
	}
	return c, c.checkParkedRows(ctx, shardMap, conflict.CheckParkedRows)
}

func (c *duplicateCut) checkParkedRows(ctx context.Context, shardMap *shardmap.Map,
	check func(context.Context, *pgx.Conn, *change.Schema) error,
) error {
	err := c.runOnPrimaries(ctx, shardMap.Current.Shards, runRestricted(func(ctx context.Context, conn *pgx.Conn, shard string) error {
		schema, err := change.NewSchema(shardMap, shard)
		if err != nil {
			return err
		}
		return check(ctx, conn, schema)
	}))
	if err != nil {
		return fmt.Errorf("check the rows that violate a unique index: %w", err)
	}
	return nil
}

// WaitForBarrier implements cutover.Cluster.
func (c *duplicateCut) WaitForBarrier(ctx context.Context, shard string, barrier walpos.LSN, ranges []int) error {
	return c.callWaitForBarrier(ctx, shard, barrier, ranges, true)
}

// PrepareFollowers implements cutover.Cluster.
func (c *duplicateCut) PrepareFollowers(ctx context.Context, shardMap *shardmap.Map) error {
	err := c.checkParkedRows(ctx, shardMap, func(ctx context.Context, conn *pgx.Conn, schema *change.Schema) error {
		minTransactionID := c.minTransactionIDs[slices.Index(shardMap.Current.Shards, schema.Shard)]
		return conflict.RecheckParkedRows(ctx, conn, schema, minTransactionID, duplicateRecheckTimeout)
	})
	if err != nil {
		return err
	}
	return c.driver.PrepareFollowers(ctx, shardMap)
}

// saveDuplicates copies the rows that a duplicateCut has left parked to fence.DuplicateTable. It precedes applier.RemoveState.
func saveDuplicates(ctx context.Context, conn *pgx.Conn, schema *change.Schema) error {
	if isPrepared, err := applier.IsPrepared(ctx, conn); err != nil || !isPrepared {
		return err
	}
	var tables []*change.Table
	err := postgres.RunRestricted(ctx, conn, func(restricted *pgx.Conn) (err error) {
		tables, err = conflict.ListParkedTables(ctx, restricted, schema)
		return err
	})
	if err != nil || len(tables) == 0 {
		return err
	}
	if err := fence.CreateDuplicateTable(ctx, conn); err != nil {
		return err
	}
	// Only a later call of RunRestricted grants that table to its session.
	return postgres.RunRestricted(ctx, conn, func(restricted *pgx.Conn) error { return conflict.SaveDuplicates(ctx, restricted, schema, tables) })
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
