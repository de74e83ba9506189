package fence_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

func TestRunExclusively_EndsAnUnfinishedStep(t *testing.T) {
	t.Parallel()
	server := postgrestest.StartServer(t)
	deposed := server.Connect(t)
	err := fence.RunExclusively(t.Context(), deposed, 1, func() error {
		require.NoError(t, fence.RunExclusively(t.Context(), server.Connect(t), 1, func() error { return nil }))
		_, err := deposed.Exec(t.Context(), "SELECT")
		return err
	})
	require.Error(t, err)
}
