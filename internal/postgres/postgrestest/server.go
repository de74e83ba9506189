// Package postgrestest starts real PostgreSQL instances for tests.
package postgrestest

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/config"
	"github.com/pgrekey/pgrekey/internal/postgres"
)

// Database exists on every Server.
const Database = "app"

const sharedBufferBytes = 32 << 20

// Server is a running instance with the settings of a managed primary, but without standbys and fsync.
// It has the role Credentials.ApplicationUser, whose SCRAM verifier depends only on Credentials.
type Server struct {
	// Address is a host:port on a loopback address of its own.
	Address      string
	Connector    *postgres.Connector
	Installation *postgres.Installation
	Credentials  *config.Credentials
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
	installation := FindInstallation(t)
	credentials, err := config.GenerateCredentials()
	require.NoError(t, err)
	connector, err := postgres.NewConnector(credentials)
	require.NoError(t, err)

	directory := CreateTempDirectory(t)
	servers := make([]*Server, count)
	var group errgroup.Group
	for index := range servers {
		address := GenerateLoopbackHost() + ":7500"
		instance := &postgres.Instance{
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
	if err := instance.Initialize(ctx, Database); err != nil {
		return err
	}
	settings := instance.Installation.BuildDefaultSettings(sharedBufferBytes)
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
// Its search_path is pg_catalog.
func (s *Server) Connect(t testing.TB) *pgx.Conn {
	t.Helper()
	conn, err := s.Connector.Connect(t.Context(), s.Address, Database)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close(context.Background()) })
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
