package workflow

import (
	"context"
	"errors"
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

var errUnverifiedDuplicates = errors.New("rows violate a unique index, so the abort verifies before its last cut")

// needsAbortVerification reports whether the abort request of move has yet to compare the layouts.
func needsAbortVerification(move *shardmap.Move) bool {
	return move.EverMoved.CountRanges() > 0 && !move.Request.SkipVerification && move.VerifiedAbortID != move.Request.ID
}

// runAbortCut is runRollbackCut, except that it runs the verification of the abort if a duplicateCut requires that.
func (d *driver) runAbortCut(ctx context.Context, shardMap *shardmap.Map) error {
	move := shardMap.Move
	running := shardMap.GetVerification()
	// A verification of unverified ranges is that of prepareRollback.
	if running == nil || running.RequestID == 0 || !needsAbortVerification(move) || move.ListUnverifiedRanges().CountRanges() > 0 {
		if err := d.runRollbackCut(ctx, shardMap); !errors.Is(err, errUnverifiedDuplicates) {
			return err
		}
	}
	return d.verifyRanges(ctx, shardMap, move.EverMoved, func(newest *shardmap.Map) { newest.Move.VerifiedAbortID = move.Request.ID })
}

// duplicateCut is the cutover.Cluster for the last cut of an abort whose remaining ranges all have parked rows on the
// old layout. No table can hold such a row beside the one that it conflicts with, so it stays parked until saveDuplicates.
//
// The cut must take every moved range. After its drain no change is then under way that could end a conflict.
//
// Clients no longer see a row that it leaves parked, and can insert its key again. The layouts then differ, and the move cannot
// continue. So no step that can fail the abort may follow, and the cut fails with errUnverifiedDuplicates before the verification.
type duplicateCut struct {
	*driver
	// minTransactionIDs has, for each old shard, a transaction ID such that every row that an earlier one parked was a real duplicate.
	minTransactionIDs []uint32
}

// prepareDuplicateCut does the work that grows with the number of duplicates, while no write is held.
func (d *driver) prepareDuplicateCut(ctx context.Context, shardMap *shardmap.Map) (*duplicateCut, error) {
	shards, ranges := shardMap.ListSources(), shardMap.Move.ListMovedRanges()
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
	err := c.runOnPrimaries(ctx, shardMap.ListSources(), runRestricted(func(ctx context.Context, conn *pgx.Conn, shard string) error {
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
		minTransactionID := c.minTransactionIDs[slices.Index(shardMap.ListSources(), schema.Shard)]
		err := conflict.RecheckParkedRows(ctx, conn, schema, minTransactionID, duplicateRecheckTimeout)
		if err != nil || !needsAbortVerification(shardMap.Move) {
			return err
		}
		tables, err := conflict.ListParkedTables(ctx, conn, schema)
		if err == nil && len(tables) > 0 {
			return errUnverifiedDuplicates
		}
		return err
	})
	if err != nil {
		return err
	}
	return c.prepareLookups(ctx, shardMap, shardMap.Move.Cut.Ranges, true)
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
