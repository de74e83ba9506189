package fence_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/maprestore"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/shard/mapcopy"
)

func TestRevokeEpochs_RefusesTheCutsAndCopiesOfALostMap(t *testing.T) {
	t.Parallel()
	s, ctx := newShard(t), t.Context()
	const lostCutID, restoredEpoch = 20, 1000
	writeCopy := func(epoch int64) error {
		writer, err := mapcopy.NewWriter(&maprestore.Copy{Map: &shardmap.Map{Epoch: epoch}})
		require.NoError(t, err)
		return writer.WriteCopy(ctx, s.conn, "shard1_000")
	}
	readRange := func() maprestore.Range {
		state, err := fence.ReadState(ctx, s.conn)
		require.NoError(t, err)
		require.Equal(t, maprestore.Range{IsServing: true}, state.Ranges[s.ranges[1]])
		return state.Ranges[s.ranges[0]]
	}
	require.NoError(t, writeCopy(12))
	require.NoError(t, writeCopy(11))
	stored, err := mapcopy.ReadCopy(ctx, s.conn)
	require.NoError(t, err)
	require.EqualValues(t, 12, stored.Map.Epoch)
	require.NoError(t, s.freezeRanges(lostCutID))
	require.NoError(t, fence.CloseRanges(ctx, s.conn, s.createCut(lostCutID, shardmap.DecisionPending)))

	version, err := mapcopy.RevokeEpochs(ctx, s.conn, restoredEpoch)
	require.NoError(t, err)
	require.Equal(t, stored.GetVersion(), version)
	require.ErrorContains(t, writeCopy(lostCutID), "a restored map has replaced")
	require.NoError(t, fence.ApplyDecision(ctx, s.conn, s.createCut(lostCutID, shardmap.DecisionAborted)))
	require.ErrorIs(t, s.freezeRanges(lostCutID+5), fence.ErrRefused)
	require.Equal(t, maprestore.Range{IsClosed: true, CutID: lostCutID}, readRange())

	require.NoError(t, fence.ApplyDecision(ctx, s.conn, s.createCut(restoredEpoch, shardmap.DecisionCommitted)))
	require.Equal(t, maprestore.Range{IsServing: true, CutID: restoredEpoch}, readRange())
}
