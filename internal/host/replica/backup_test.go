package replica

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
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

	files := &dataFiles{instance: destination.Instance}
	rebuilt := &rebuilder{
		logger: slog.New(slog.DiscardHandler), instance: destination.Instance, files: files, fetcher: &walFetcher{},
		supervisor: &supervisor{instance: destination.Instance, server: server{detachedVote: &shardmap.Vote{}}},
	}
	group := &shardmap.Group{TimelineStart: shardmap.WALPosition{Timeline: 1}}
	require.ErrorContains(t, rebuilt.replaceWithBaseBackup(t.Context(), group, source.Connect(t)), "recovery is in progress")
	require.NoDirExists(t, files.getStagingPath())
	_, err = destination.Connect(t).Exec(t.Context(), "TABLE public.acknowledged")
	require.NoError(t, err)
}
