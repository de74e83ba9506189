package history_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/demo/history"
)

func TestLoad(t *testing.T) {
	t.Parallel()
	first := history.History{{Kind: history.KindUpdate, Outcome: history.OutcomeUnknown, SendTime: 5, Error: "timeout"}}
	second := make(history.History, 70_000)
	for index := range second {
		second[index].Rows = []history.Observation{{ID: int64(index), Value: history.Value{Version: 2}}}
	}
	firstPath, secondPath := filepath.Join(t.TempDir(), "first"), filepath.Join(t.TempDir(), "second")
	require.NoError(t, first.Save(firstPath))
	require.NoError(t, second.Save(secondPath))

	merged, err := history.LoadFile(firstPath, secondPath)
	require.NoError(t, err)
	require.Equal(t, slices.Concat(first, second), merged)

	information, err := os.Stat(firstPath)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(firstPath, information.Size()-1))
	_, err = history.LoadFile(firstPath)
	require.ErrorContains(t, err, "truncated")
}
