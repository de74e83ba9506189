package fence_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

func TestUpgrade_RepeatsDefinitionsAndRefusesEarlierRouters(t *testing.T) {
	t.Parallel()
	s := newShard(t)
	s.shardMap.Epoch++
	s.requireCode("", s.conn, "UPDATE pgrekey.shard_state SET format_version = 1")
	require.NoError(t, fence.UpgradeSchema(t.Context(), s.conn, s.shardMap, s.shardMap.Current.Shards[0]),
		"every definition must be idempotent")
	s.requireAccess(0, installEpoch, fence.CodeNotOwner, fence.CodeNotOwner)
	s.requireAccess(0, installEpoch+1, "", "")

	s.requireCode("", s.conn, "UPDATE pgrekey.shard_state SET format_version = 99")
	require.ErrorContains(t, fence.UpgradeSchema(t.Context(), s.conn, s.shardMap, s.shardMap.Current.Shards[0]), "has format version 99")
}
