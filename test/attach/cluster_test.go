package attach_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/shorttest"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/test/harness"
)

const commandTimeout = 3 * time.Minute

// cluster is a local cluster that begins without shards.
type cluster struct {
	*tempcluster.Testbed
	t *testing.T
}

// createCluster marks t as parallel and returns a cluster that has not started.
func createCluster(t *testing.T) *cluster {
	shorttest.SkipServerTest(t)
	t.Parallel()
	clusterSlots <- struct{}{}
	t.Cleanup(func() { <-clusterSlots })
	local, err := tempcluster.CreateCluster(tempcluster.ClusterOptions{Binary: binaryPath})
	require.NoError(t, err)
	c := &cluster{Testbed: &tempcluster.Testbed{Cluster: local}, t: t}
	t.Cleanup(func() {
		if t.Failed() {
			harness.SaveLogs(t, c.Cluster)
		}
		require.NoError(t, c.Destroy())
	})
	return c
}

// writeFile returns the path of an attachment file with the DSNs of shards, the application's role, and extraYAML.
func (c *cluster) writeFile(shards []*shard, extraYAML string) string {
	content := "roles: [{name: web, password: web-secret}]\n" + extraYAML + "\nshards:\n"
	for _, s := range shards {
		content += fmt.Sprintf("  - %s\n", s.formatDSN())
	}
	return c.writeYAML(content)
}

func (c *cluster) writeYAML(content string) string {
	path := filepath.Join(c.t.TempDir(), "shards.yaml")
	require.NoError(c.t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// tryCommand runs pgrekey with the words of commandLine. Any goroutine may call it.
func (c *cluster) tryCommand(commandLine string) error {
	ctx, cancel := context.WithTimeout(c.t.Context(), commandTimeout)
	defer cancel()
	defer func(startTime time.Time) {
		c.t.Logf("%.40s: %s", commandLine, time.Since(startTime).Round(time.Millisecond))
	}(time.Now())
	_, err := c.RunCommand(ctx, strings.Fields(commandLine)...)
	return err
}

func (c *cluster) runCommands(commandLines ...string) {
	c.t.Helper()
	for _, commandLine := range commandLines {
		require.NoError(c.t, c.tryCommand(commandLine))
	}
}

// requireRefusal requires that the command fails with each of expectedTexts, and prints no password.
func (c *cluster) requireRefusal(commandLine string, expectedTexts ...string) {
	c.t.Helper()
	err := c.tryCommand(commandLine)
	for _, expected := range expectedTexts {
		require.ErrorContains(c.t, err, expected)
	}
	require.NotContains(c.t, err.Error(), "-secret")
}

func (c *cluster) getStatus() *tempcluster.ClusterStatus {
	c.t.Helper()
	status, err := c.GetClusterStatus(c.t.Context())
	require.NoError(c.t, err)
	return status
}

func (c *cluster) connectRouter() *pgx.Conn { return openConnection(c.t, c.getStatus().Routers[0].DSN) }

func (c *cluster) waitForMoveStatus(condition func(*tempcluster.MoveStatus) bool) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	_, err := c.WaitForMoveStatus(ctx, condition)
	require.NoError(c.t, err)
}

// requireNoPasswordInLogs reads the logs of the cluster's processes.
func (c *cluster) requireNoPasswordInLogs() {
	paths, err := filepath.Glob(filepath.Join(c.DataDirectory, "logs", "*"))
	require.NoError(c.t, err)
	require.NotEmpty(c.t, paths)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(c.t, err)
		require.NotContains(c.t, string(content), "-secret", path)
	}
}
