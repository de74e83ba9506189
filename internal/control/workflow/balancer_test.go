package workflow_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWorkflow_LogsTheShardThatStopsTheSequenceBalancer(t *testing.T) {
	t.Parallel()
	f, logPath := newFixture(t, numberedSchema), filepath.Join(t.TempDir(), "log")
	logFile, err := os.Create(logPath)
	require.NoError(t, err)
	defer logFile.Close()
	shard, leader := f.layouts[0][1], *f.workflow
	leader.Logger = slog.New(slog.NewTextHandler(logFile, nil))
	require.NoError(t, f.servers[shard].Instance.Kill())
	defer f.runInBackground(leader.Run)()
	expected := regexp.MustCompile("cannot balance the sequences.*shard " + shard)
	require.Eventually(t, func() bool {
		content, err := os.ReadFile(logPath)
		return err == nil && expected.Match(content)
	}, waitTimeout, pollInterval)
}
