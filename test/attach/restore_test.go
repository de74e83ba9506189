package attach_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// deleteNodes stops the cluster, and deletes the paths in its directory that match pattern.
func (c *cluster) deleteNodes(pattern string) {
	c.t.Helper()
	c.runCommands("cluster down")
	paths, err := filepath.Glob(filepath.Join(c.DataDirectory, pattern))
	require.NoError(c.t, err)
	require.NotEmpty(c.t, paths)
	for _, path := range paths {
		require.NoError(c.t, os.RemoveAll(path))
	}
}

// enableArchiving restarts the only server of s with archiveCommand.
func (s *shard) enableArchiving(archiveCommand string) {
	s.executeSQL("ALTER SYSTEM SET archive_mode = on", "ALTER SYSTEM SET archive_command = '"+archiveCommand+"'")
	require.NoError(s.t, s.instances[0].Stop(s.t.Context()))
	postmaster, err := s.instances[0].Start()
	require.NoError(s.t, err)
	require.NoError(s.t, s.instances[0].WaitUntilReady(s.t.Context(), postmaster))
}

func TestAttach_RestoresTheMapFromTheShards(t *testing.T) {
	c := createCluster(t)
	sources, targets := startEventShards(t), startEmptyShards(t, attachedDatabase)
	sources[0].enableArchiving("cp %p /dev/null")
	targets[0].enableArchiving("/bin/true")
	formatAttach := func(extraYAML string, shards ...*shard) string {
		return "cluster attach --routers 1 --file " + c.writeFile(shards, extraYAML+waiver)
	}
	rowCount := 300
	requireRouting := func() {
		t.Helper()
		router := c.connectRouter()
		for range 20 {
			rowCount++
			executeSQL(t, router, insertEvent, rowCount, rowCount, "added")
			for _, column := range []string{"customer_id", "tenant_id"} {
				require.Len(t, queryColumn[int](t, router, "SELECT id FROM events WHERE "+column+" = $1", rowCount), 1)
			}
		}
		require.Equal(t, []int{rowCount}, queryColumn[int](t, router, "SELECT count(*) FROM events"))
	}
	c.runCommands(formatAttach(eventRule, sources...), "reshard start --wait --key tenant_id --targets "+c.writeFile(targets, waiver),
		"reshard cutover --percent 50")
	requireRouting()

	second := *c.Cluster
	second.DataDirectory += "-second"
	_, err := second.RunCommand(t.Context(), "cluster", "attach", "--file", c.writeFile(slices.Concat(sources, targets), waiver))
	require.ErrorContains(t, err, "the controllers of another running cluster use these shards")

	c.deleteNodes("*")
	c.requireRefusal(formatAttach(eventRule, sources[0], sources[1], targets[0]),
		"are missing: shard2_001 (attached at "+targets[1].instances[0].Address+")")
	c.requireRefusal("cluster attach --routers 1 --file "+c.writeFile(sources, ""), "on the servers of DSN 2: synchronous_standby_names")
	c.runCommands(formatAttach("", targets[1], sources[1], targets[0], sources[0]))
	requireRouting()
	c.runCommands("reshard cutover")
	c.requireRefusal("reshard retire --yes", "shard2_000 (archive_command stores nothing), shard2_001 (archive_mode is off)")
	c.runCommands("reshard abort")
	requireRouting()
}
