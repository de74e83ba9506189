package reproductions_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

// createCachingBinDirectory returns a directory with links to the programs in binDirectory, whose initdb is support/cached-initdb.
func createCachingBinDirectory(t *testing.T, binDirectory string) string {
	t.Helper()
	directory := postgrestest.CreateTempDirectory(t)
	require.NoError(t, os.Chmod(directory, 0o755)) //nolint:gosec // Some scripts run pgrekey as another user.
	programs, err := os.ReadDir(binDirectory)
	require.NoError(t, err)
	for _, program := range programs {
		require.NoError(t, os.Symlink(filepath.Join(binDirectory, program.Name()), filepath.Join(directory, program.Name())))
	}
	initdbPath := filepath.Join(directory, "initdb")
	require.NoError(t, os.Rename(initdbPath, filepath.Join(directory, "uncached-initdb")))
	script, err := os.ReadFile("support/cached-initdb")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(initdbPath, script, 0o755)) //nolint:gosec // A program.
	return directory
}
