package postgrestest

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// StartStandby starts a streaming standby of s with the application_name name. It is stopped and deleted when the test ends.
func (s *Server) StartStandby(t testing.TB, name string) *Server {
	t.Helper()
	standby := *s
	standby.Address = GenerateLoopbackHost() + ":7500"
	instance := &postgres.Instance{
		DirectLogins: []auth.DirectLogin{{Role: auth.AllRoles, Network: "0.0.0.0/0"}},
		Installation: s.Installation, Credentials: s.Credentials, Directory: filepath.Join(CreateTempDirectory(t), name),
		Address: standby.Address,
	}
	standby.Instance = instance
	t.Cleanup(func() { require.NoError(t, instance.Kill()) })
	require.NoError(t, instance.CreateDirectory())
	command, err := instance.CreateCommand(t.Context(), "pg_basebackup")
	require.NoError(t, err)
	s.Connector.AddConnection(command.Cmd, s.Address, Database)
	dataPath := filepath.Join(command.Directory, filepath.Base(instance.GetDataPath()))
	require.NoError(t, command.Execute("--pgdata", dataPath, "--checkpoint=fast", "--no-sync", "--status-interval=1"))
	require.NoError(t, instance.WriteDataFile(postgres.StandbySignalName, ""))
	settings := BuildSettings(s.Installation)
	settings["fsync"], settings["primary_conninfo"] = "off", instance.FormatPrimaryConnection(s.Address, Database, name)
	require.NoError(t, instance.WriteConfiguration(settings))
	postmaster, err := instance.Start()
	require.NoError(t, err)
	require.NoError(t, instance.WaitUntilReady(t.Context(), postmaster))
	return &standby
}
