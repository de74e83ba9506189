package replica

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/shorttest"
	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/pg/physical"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

func TestSelectInstallation_ChecksTheSettings(t *testing.T) {
	t.Parallel()
	shorttest.SkipServerTest(t)
	for expected, settings := range map[string]map[string]string{
		"": {"Work_Mem": "8MB", "application.name": "it's", "archive_command": `cp "%p" /wal`},
		`unrecognized configuration parameter "work_men"`: {"work_men": "8MB"},
		`invalid value for parameter "work_mem"`:          {"work_mem": "8 megabytes"},
		`outside the valid range`:                         {"max_connections": "0"},
	} {
		node := &config.Node{Cluster: &config.Cluster{DataDirectory: t.TempDir(), Postgres: config.Postgres{Settings: settings}}}
		if _, err := SelectInstallation(t.Context(), node); expected == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, expected)
		}
	}
}

func TestRaiseStandbyLimits(t *testing.T) {
	t.Parallel()
	server := postgrestest.StartServer(t)
	conn, settings, expected := server.Connect(t), map[string]string{}, map[string]string{}
	for _, name := range physical.StandbyLimitNames {
		var value int
		require.NoError(t, conn.QueryRow(t.Context(), "SELECT current_setting($1)::int", name).Scan(&value))
		settings[name], expected[name] = strconv.Itoa(value/2), strconv.Itoa(value)
	}
	settings["max_wal_senders"], expected["max_wal_senders"] = "1000", "1000"
	require.NoError(t, server.Instance.Stop(t.Context()))
	raiseStandbyLimits(settings, physical.Directory(server.Instance.GetDataPath()))
	require.Equal(t, expected, settings)
}
