package fence_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

func TestApproveScript_WorksOnAStandbyThatIsPromotedBeforeARestartpoint(t *testing.T) {
	t.Parallel()
	s := newShard(t)
	require.NoError(t, fence.UninstallSchema(t.Context(), s.conn))
	standby := s.server.StartStandby(t, "standby").Connect(t)
	require.NoError(t, fence.InstallSchema(t.Context(), s.conn, s.shardMap, s.shardMap.Current.Shards[0]))
	s.requireCode("", s.conn, "CREATE TABLE public.marker ()")
	require.Eventually(t, func() bool {
		_, err := standby.Exec(t.Context(), "TABLE public.marker")
		return err == nil
	}, time.Minute, 10*time.Millisecond)
	s.requireCode("", standby, "SELECT pg_promote()")
	require.NoError(t, fence.ApproveScript(t.Context(), standby, 1, "SELECT"))
}

// Not every version of PostgreSQL fails the test above with an unlogged sequence: 15.18 does, and 18 does not.
func TestUpgrade_LeavesNoUnloggedSequence(t *testing.T) {
	t.Parallel()
	s := newShard(t)
	s.shardMap.Epoch++
	s.requireCode("", s.conn, "UPDATE pgrekey.shard_state SET format_version = 1; ALTER SEQUENCE pgrekey.script_run SET UNLOGGED")
	require.NoError(t, fence.UpgradeSchema(t.Context(), s.conn, s.shardMap, s.shardMap.Current.Shards[0]))
	var names []string
	query := "SELECT array_agg(relname::text) FROM pg_class WHERE relkind = 'S' AND relpersistence = 'u'"
	require.NoError(t, s.conn.QueryRow(t.Context(), query).Scan(&names))
	require.Empty(t, names)
}
