package mover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/cluster/moverpb"
	"github.com/pgrekey/pgrekey/internal/datapath/applier"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/schemacopy"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

var errPrepared = errors.New("the shard is already prepared")

func (s *moverServer) CopyReferenceTables(ctx context.Context, request *moverpb.CopyReferenceTablesRequest,
) (*moverpb.CopyReferenceTablesResponse, error) {
	primaries := &shardconn.Primaries{View: s.mover.Shuffle.View, Connector: s.mover.Connector}
	state, err := primaries.View.WaitUntil(ctx, func(state *shardmap.State) bool {
		return state.Map != nil && state.Map.Epoch >= request.GetEpoch()
	})
	if err != nil {
		return nil, err
	}
	move, oldShards := state.Map.Move, state.Map.ListSources()
	if move == nil || move.Phase != shardmap.PhasePreparing || !move.Target.HasShard(request.GetShard()) {
		return nil, fmt.Errorf("no move is preparing shard %s", request.GetShard())
	}
	// Preflight found the copies equal, so the targets spread their reads over all old shards.
	oldShard := oldShards[slices.Index(move.Target.Shards, request.GetShard())%len(oldShards)]
	err = primaries.RunOnShard(ctx, request.GetShard(), func(ctx context.Context, adminConn *pgx.Conn, _ string) error {
		return primaries.RunWithReader(ctx, oldShard, func(ctx context.Context, reader *shardconn.Reader) error {
			return reader.RunScan(ctx, func(source *pgx.Conn) error { return copyReferenceRows(ctx, source, adminConn, state.Map.Tables) })
		})
	})
	return &moverpb.CopyReferenceTablesResponse{}, err
}

// copyReferenceRows refuses a late call for a prepared shard, whose rows can have later writes. Taking the origin ends an earlier call.
func copyReferenceRows(ctx context.Context, source, adminConn *pgx.Conn, tables []catalog.Table) error {
	return applier.RunWithOrigin(ctx, adminConn, func(target *pgx.Conn) error {
		if isPrepared, err := applier.IsPrepared(ctx, adminConn); err != nil || isPrepared {
			return cmp.Or(err, errPrepared)
		}
		return schemacopy.CopyReferenceTables(ctx, source, target, tables)
	})
}
