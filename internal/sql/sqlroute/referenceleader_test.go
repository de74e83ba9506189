package sqlroute_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// Routers learn of a retirement at different times, and the writes of two leaders would deadlock.
func TestPlan_Route_KeepsTheReferenceLeaderAtRetirement(t *testing.T) {
	t.Parallel()
	shardMap := createMap(t, listTestTables(), stateAllMoved)
	move := shardMap.Move
	slices.Reverse(move.Target.RangeShards)
	require.NotZero(t, move.Target.RangeShards[0])
	for _, move.Phase = range []shardmap.Phase{shardmap.PhaseStreaming, shardmap.PhaseRetiring} {
		route, err := routeStatement(shardMap, "UPDATE currencies SET rate = 1", sqlroute.Request{})
		require.NoError(t, err)
		require.Equal(t, move.Target.Shards[:1], listShards(route), move.Phase)
	}
}
