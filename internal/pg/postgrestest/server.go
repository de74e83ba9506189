// Package postgrestest starts real PostgreSQL instances for tests.
package postgrestest

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// Database exists on every Server.
const Database = "app"

// BuildSettings returns the settings of a small instance that shares its machine with many others.
func BuildSettings(installation *postgres.Installation) map[string]string {
	settings := installation.BuildDefaultSettings(postgres.Limits{SharedBufferBytes: 32 << 20, RetentionBytes: 16 << 30})
	maps.Copy(settings, installation.BuildSingleMachineSettings())
	return settings
}

// Server is a running instance with the settings of a managed primary, but without standbys and fsync.
// It has the role Credentials.ApplicationUser, whose SCRAM verifier depends only on Credentials.
type Server struct {
	// Address is a host:port on a loopback address of its own.
	Address      string
	Connector    *postgres.Connector
	Installation *postgres.Installation
	Credentials  *auth.Credentials
	Instance     *postgres.Instance
}

// StartServer starts one server, which is stopped and deleted when the test ends.
func StartServer(t testing.TB) *Server {
	t.Helper()
	return StartServers(t, 1)[0]
}

// StartServers starts count servers that share one set of credentials.
func StartServers(t testing.TB, count int) []*Server {
	t.Helper()
	credentials, err := auth.GenerateCredentials()
	require.NoError(t, err)
	return startServers(t, FindInstallation(t), credentials, count)
}

// StartPeer starts a server of installation with the credentials of s.
func (s *Server) StartPeer(t testing.TB, installation *postgres.Installation) *Server {
	t.Helper()
	return startServers(t, installation, s.Credentials, 1)[0]
}

func startServers(t testing.TB, installation *postgres.Installation, credentials *auth.Credentials, count int) []*Server {
	t.Helper()
	connector, err := postgres.NewConnector(credentials)
	require.NoError(t, err)

	directory := CreateTempDirectory(t)
	servers := make([]*Server, count)
	var group errgroup.Group
	for index := range servers {
		address := GenerateLoopbackHost() + ":7500"
		instance := &postgres.Instance{
			DirectLogins: []auth.DirectLogin{{Role: auth.AllRoles, Network: "0.0.0.0/0"}},
			Installation: installation, Credentials: credentials, Directory: filepath.Join(directory, fmt.Sprint("server", index)), Address: address,
		}
		servers[index] = &Server{Address: address, Connector: connector, Installation: installation, Credentials: credentials, Instance: instance}
		t.Cleanup(func() { require.NoError(t, instance.Kill()) })
		group.Go(func() error { return startInstance(t.Context(), instance) })
	}
	require.NoError(t, group.Wait())
	return servers
}

func startInstance(ctx context.Context, instance *postgres.Instance) error {
	if err := copyTemplate(ctx, instance); err != nil {
		return err
	}
	if err := instance.CreateRolesAndDatabase(ctx, Database); err != nil {
		return err
	}
	settings := BuildSettings(instance.Installation)
	settings["fsync"] = "off"
	if err := instance.WriteConfiguration(settings); err != nil {
		return err
	}
	postmaster, err := instance.Start()
	if err != nil {
		return err
	}
	return instance.WaitUntilReady(ctx, postmaster)
}

// Connect opens an administrator connection to Database, which is closed when the test ends.
// Its search_path is pg_catalog. Unlike pgrekey's own sessions, it fires triggers.
func (s *Server) Connect(t testing.TB) *pgx.Conn {
	t.Helper()
	conn, err := s.Connector.Connect(t.Context(), s.Address, Database)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close(context.Background()) })
	_, err = conn.Exec(t.Context(), `SELECT set_config(name, NULL, false)
		FROM pg_settings WHERE name IN ('session_replication_role', 'event_triggers')`)
	require.NoError(t, err)
	return conn
}

// CreateTempDirectory returns a directory that belongs to the OS user that runs PostgreSQL. It is deleted when the test ends.
func CreateTempDirectory(t testing.TB) string {
	t.Helper()
	directory, err := os.MkdirTemp("", "pgrekey-test-") //nolint:usetesting // The parent of t.TempDir is private to this process's user.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	require.NoError(t, postgres.SetOwner(directory))
	return directory
}
