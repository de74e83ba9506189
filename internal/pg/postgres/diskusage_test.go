package postgres_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

func TestInstance_RotateLog(t *testing.T) {
	t.Parallel()
	instance := &postgres.Instance{Directory: t.TempDir()}
	require.NoError(t, instance.RotateLog())
	path := filepath.Join(instance.Directory, postgres.LogFileName)
	log, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(t, err)
	defer log.Close()
	require.NoError(t, log.Truncate(postgres.MaxLogBytes))
	for _, line := range []string{"\nbefore the rotation\n", "after the rotation\n"} {
		_, err = log.WriteString(line)
		require.NoError(t, err)
		require.NoError(t, instance.RotateLog())
	}
	require.Equal(t, "before the rotation", postgres.ReadLogTail(path+".1"))
	require.Equal(t, "after the rotation", postgres.ReadLogTail(path))
}
