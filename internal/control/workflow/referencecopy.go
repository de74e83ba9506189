package workflow

import (
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"github.com/pgrekey/pgrekey/internal/cluster/moverpb"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/exemption"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/shard/schemacopy"
)

// The new shards copy the reference tables while those take writes, which their leader logs. They then catch up with that log.
// Writes are held only for its last entries, and include the new shards from then on.

var errMoreReferenceChanges = errors.New("the log of the reference tables has more entries")

func hasReferenceTable(shardMap *shardmap.Map) bool {
	return slices.ContainsFunc(shardMap.Tables, func(table catalog.Table) bool { return table.IsReference })
}

// copyReferenceRows has the agent of the new shard fill its reference tables.
// Every old shard must have the move's fence, which has waited for the writes that are not logged.
func (d *driver) copyReferenceRows(ctx context.Context, shardMap *shardmap.Map, shard string) error {
	return d.Shuffle.CallAgent(ctx, shard, func(ctx context.Context, connection *grpc.ClientConn) error {
		request := &moverpb.CopyReferenceTablesRequest{Shard: shard, Epoch: shardMap.Epoch}
		if _, err := moverpb.NewMoverClient(connection).CopyReferenceTables(ctx, request); err != nil {
			return errors.New(status.Convert(err).Message())
		}
		return nil
	})
}

// includeReferenceCopies requires that every new shard is prepared. It is idempotent.
func (d *driver) includeReferenceCopies(ctx context.Context, shardMap *shardmap.Map) error {
	return d.runOnPrimary(ctx, shardMap.Current.Shards[0], func(ctx context.Context, leaderAdmin *pgx.Conn, _ string) error {
		return postgres.RunRestricted(ctx, leaderAdmin, func(leader *pgx.Conn) error {
			copyChanges := func() error { return d.copyReferenceChanges(ctx, shardMap, leaderAdmin, leader) }
			for {
				err := copyChanges()
				if err == nil {
					err = fence.RunBetweenReferenceWrites(ctx, leaderAdmin, fence.FormatReferenceInclusion(shardMap.Move.Target.ID), copyChanges)
				}
				if !errors.Is(err, errMoreReferenceChanges) {
					return err
				}
			}
		})
	})
}

// copyReferenceChanges moves one batch of the leader's log to all new shards.
func (d *driver) copyReferenceChanges(ctx context.Context, shardMap *shardmap.Map, leaderAdmin, leader *pgx.Conn) error {
	changes, err := schemacopy.ReadReferenceChanges(ctx, leaderAdmin, leader, shardMap.Tables)
	if err != nil || changes.IsEmpty() {
		return err
	}
	err = d.runOnPrimaries(ctx, shardMap.Move.Target.Shards, func(ctx context.Context, conn *pgx.Conn, _ string) error {
		writeErr := postgres.RunRestricted(ctx, conn, func(target *pgx.Conn) error { return changes.ReplaceRows(ctx, target) })
		_, err := exemption.ExemptConstraints(ctx, conn, writeErr) // For the repetition of the step.
		return errors.Join(writeErr, err)
	})
	if err == nil {
		err = changes.DeleteEntries(ctx, leaderAdmin)
	}
	if err == nil && !changes.IsComplete {
		return errMoreReferenceChanges
	}
	return err
}
