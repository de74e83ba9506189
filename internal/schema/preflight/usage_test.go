package preflight_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
)

func TestMeasureUsage_NamesTheMoveThatRelievesAShard(t *testing.T) {
	t.Parallel()
	cluster := createCluster(t, postgrestest.StartServers(t, 3), "shop", customerKey, "")
	measureUsage := func() (*preflight.Usage, string) {
		usage, err := preflight.MeasureUsage(t.Context(), cluster.servers[0].Connector, cluster.state)
		require.NoError(t, err)
		var text strings.Builder
		require.NoError(t, usage.WriteText(&text))
		return usage, text.String()
	}
	usage, _ := measureUsage()
	require.Empty(t, usage.Tenants)
	require.Empty(t, usage.Reliefs)

	cluster.executeSQL(t, 0, insertAccountsSQL)
	_, text := measureUsage()
	require.Contains(t, text,
		"shard1_000 has 3.0 times the mean data.\nTo relieve it: pgrekey reshard run --source-shards shard1_000 --shards 3\n")

	cluster.executeSQL(t, 1, insertAccountsSQL)
	cluster.executeSQL(t, 2, insertAccountsSQL)
	usage, _ = measureUsage()
	require.Empty(t, usage.Reliefs)
	require.InEpsilon(t, usage.Shards[0].Bytes, usage.Shards[2].Bytes, 0.2)
	require.Greater(t, usage.Shards[0].DiskBytes, usage.Shards[0].Bytes)

	cluster.writeUntilDone(t, "CASE WHEN n % 4 > 0 THEN 142 ELSE n * 37 % 2000 END")()
	usage, text = measureUsage()
	require.Equal(t, "142", usage.Tenants[0].Value)
	require.InEpsilon(t, 0.75*usage.Shards[0].WritesPerSecond, usage.Tenants[0].WritesPerSecond, 0.1)
	require.Regexp(t, `mean writes. Tenant 142 has 7\d% of that.\nTo relieve it: pgrekey reshard run --isolate-tenant=142\n`, text)

	// The log is read in whole chunks, so a new segment keeps the earlier writes out of the sample.
	cluster.executeSQL(t, 0, "SELECT pg_switch_wal()")
	cluster.writeUntilDone(t, "142")()
	usage, text = measureUsage()
	require.Empty(t, usage.Reliefs[0].Command)
	require.Contains(t, text, "Only a move to a key with a further column can divide it.")
}
