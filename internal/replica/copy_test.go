package replica

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/postgres"
	"github.com/pgrekey/pgrekey/internal/postgres/postgrestest"
	"github.com/pgrekey/pgrekey/internal/shardmap"
)

// An agent that has not seen an election still has the address of the former primary, which may have restarted from an old disk.
func TestReplaceWithBaseBackup_KeepsTheDataIfTheSourceIsAStandby(t *testing.T) {
	t.Parallel()
	servers := postgrestest.StartServers(t, 2)
	source, destination := servers[0], servers[1]
	_, err := destination.Connect(t).Exec(t.Context(), "CREATE TABLE public.acknowledged ()")
	require.NoError(t, err)
	require.NoError(t, source.Instance.Stop(t.Context()))
	require.NoError(t, source.Instance.WriteDataFile(postgres.StandbySignalName, ""))
	postmaster, err := source.Instance.Start()
	require.NoError(t, err)
	require.NoError(t, source.Instance.WaitUntilReady(t.Context(), postmaster))

	rebuilt := &replica{
		manager: NewManager(Options{Connector: source.Connector}), logger: slog.New(slog.DiscardHandler),
		instance: destination.Instance, shard: "shard", database: postgrestest.Database, server: server{detachedPosition: &shardmap.WALPosition{}},
	}
	group := &shardmap.Group{TimelineStart: shardmap.WALPosition{Timeline: 1}}
	require.ErrorContains(t, rebuilt.replaceWithBaseBackup(t.Context(), group, source.Connect(t), source.Address), "recovery is in progress")
	require.NoDirExists(t, rebuilt.getStagingPath())
	_, err = destination.Connect(t).Exec(t.Context(), "TABLE public.acknowledged")
	require.NoError(t, err)
}
