package config_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/cluster/config"
)

const validCluster = `# A comment.
controllers:
  - {name: controller, address: 10.0.0.1}
hosts:
  - {name: host, address: db1.internal}
postgres:
  settings: {max_connections: 500, jit: off}
`

func loadCluster(t *testing.T, directory, content string) (*config.Cluster, error) {
	t.Helper()
	path := filepath.Join(directory, "pgrekey.yaml")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return config.LoadCluster(path)
}

func TestLoadCluster(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	for _, content := range []string{validCluster, "\uFEFF" + strings.ReplaceAll(validCluster, "\n", "\r\n")} {
		cluster, err := loadCluster(t, directory, content)
		require.NoError(t, err)
		require.Equal(t, filepath.Join(directory, "credentials.yaml"), cluster.CredentialsFile)
		require.Equal(t, "10.0.0.1:7400", cluster.Controllers[0].FormatAPIAddress())
		require.Equal(t, []config.Host{
			{Name: "host", Address: "db1.internal", Domain: "host", AgentPort: 7403, FirstPostgresPort: 7500},
		}, cluster.Hosts)
		require.Equal(t, map[string]string{"max_connections": "500", "jit": "off"}, cluster.Postgres.Settings)
	}
}

func TestLoadCluster_NamesCause(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ old, replacement, expected string }{
		{validCluster, "", "is empty"},
		{"hosts:", "hots:", "field hots not found among the valid keys; check its spelling"},
		{"name: host", "name: controller", "is used twice"},
		{"name: host", "name: ../host", `name "../host" is invalid`},
		{"db1.internal", `"db1.internal:5432"`, "without a port"},
		{"db1.internal", "10.0.0.1, agent_port: 7400", "both listen on 10.0.0.1:7400"},
		{"db1.internal", "db1, agent_port: 70000", "outside 1 to 65535"},
		{"hosts:", "  - {name: second, address: 10.0.0.2}\nhosts:", "odd number"},
		{"hosts:", "monitoring_addresses: {other: \":7404\"}\nhosts:", `monitoring_addresses has "other"`},
		{"hosts:", "monitoring_addresses: {host: 7404}\nhosts:", `monitoring_addresses has "host": "7404"`},
		{"jit", `"a b"`, "not the name of a PostgreSQL setting"},
		{"jit", "Synchronous_Standby_Names", "is managed by pgrekey"},
		{"jit", "restore_command", "is managed by pgrekey"},
	} {
		_, err := loadCluster(t, t.TempDir(), strings.Replace(validCluster, test.old, test.replacement, 1))
		require.ErrorContains(t, err, test.expected)
	}
}

func TestSaveCredentials(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "credentials.yaml")
	generated, err := auth.GenerateCredentials()
	require.NoError(t, err)
	require.NoError(t, config.SaveCredentials(path, generated))
	information, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), information.Mode())
	loaded, err := config.LoadCredentials(path)
	require.NoError(t, err)
	require.Equal(t, generated.ApplicationPassword, loaded.ApplicationPassword)
	require.Equal(t, generated.BuildClientTLSConfig().Certificates[0].Certificate, loaded.BuildClientTLSConfig().Certificates[0].Certificate)

	generated.Key = "truncated"
	require.NoError(t, config.SaveCredentials(path, generated))
	_, err = config.LoadCredentials(path)
	require.ErrorContains(t, err, "parse certificate and key")
}
