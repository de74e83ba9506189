package localcluster_test

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/fileutil"
	"github.com/pgrekey/pgrekey/internal/base/process"
	"github.com/pgrekey/pgrekey/internal/base/shorttest"
	"github.com/pgrekey/pgrekey/internal/cluster/clusterstatus"
)

func TestDown_LeavesNothingRunning(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.insertRows(5)
	status := cluster.getStatus()
	primary, standbys := cluster.getReplicas()
	pids := slices.Concat(primary.listPIDs(), standbys[0].listPIDs(), standbys[1].listPIDs(),
		[]int{status.SupervisorPID, status.Routers[0].PID})
	for index := range status.Agents {
		pids = append(pids, status.Agents[index].PID, status.Controllers[index].PID)
	}
	standbys[0].signalHost(syscall.SIGSTOP)
	sendSignal(t, syscall.SIGSTOP, status.SupervisorPID, status.Routers[0].PID, status.Controllers[0].PID, standbys[1].agentPID)
	sendSignal(t, syscall.SIGKILL, standbys[1].PID)

	cluster.stopCluster()
	for _, pid := range pids {
		require.Empty(t, process.ReadCommandLine(pid))
	}
	segments, err := os.ReadFile("/proc/sysvipc/shm")
	require.NoError(t, err)
	for line := range strings.Lines(string(segments)) {
		creatorPID, _ := strconv.Atoi(strings.Fields(line)[4])
		require.NotContains(t, []int{primary.PID, standbys[0].PID, standbys[1].PID}, creatorPID)
	}
	_, err = cluster.run("status")
	require.ErrorContains(t, err, "is not running")
	cluster.stopCluster()

	_, err = cluster.run("up", "--replicas", "1")
	require.ErrorContains(t, err, "--replicas conflicts")
	_, err = cluster.run("up", "--shards", "2")
	require.ErrorContains(t, err, "which has 1 shards by (id)")
	cluster.startCluster("--shards", "1")
	require.Equal(t, status.Routers[0].DSN, cluster.routerDSN)
	cluster.requireConsistency()
}

func TestUp_CanBeRepeatedAfterFailure(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t)
	flags := []string{"--shards", "2", "--key", "id", "--replicas", "1", "--routers", "1"}
	_, err := cluster.run("up", append(flags, "--schema", writeFile(t, "\nCREATE TABLE items (id bigynt);"))...)
	require.ErrorContains(t, err, `line 2: ERROR:  type "bigynt" does not exist`)
	_, err = cluster.run("up", append(flags, "--postgres-setting", "no_such_setting=1")...)
	require.ErrorContains(t, err, `unrecognized configuration parameter "no_such_setting"`)
	entries, err := os.ReadDir(cluster.directory)
	require.NoError(t, err)
	require.Empty(t, entries)
	pids, err := process.List(func(commandLine string) bool { return strings.Contains(commandLine, cluster.directory) })
	require.NoError(t, err)
	require.Empty(t, pids)

	dump := "\uFEFF" + strings.ReplaceAll(`--
\restrict abc123
SELECT pg_catalog.set_config('search_path', '', false);
CREATE TABLE public.items (id bigint PRIMARY KEY, body text);
ALTER TABLE public.items OWNER TO "Billing Owner";
COPY public.items (id, body) FROM stdin;
-1	a
-2	b
-3	c
-4	d
\.
GRANT SELECT ON TABLE public.items TO reporting;
\unrestrict abc123
`, "\n", "\r\n")
	cluster.startCluster(append(flags, "--schema", writeFile(t, dump), "--postgres-setting", "work_mem=7MB")...)
	require.Equal(t, 4, requireValue[int](t, cluster.routerDSN, "SELECT count(*) FROM items"))
	require.Equal(t, "c", requireValue[string](t, cluster.routerDSN, "SELECT body FROM items WHERE id = -3"))

	primary, _ := cluster.getReplicas()
	require.Equal(t, "7MB", requireValue[string](t, primary.DSN, "SHOW work_mem"))
	sendSignal(t, syscall.SIGKILL, primary.PID)
	cluster.insertRows(10)
	cluster.waitUntilHealthy()
	require.GreaterOrEqual(t, requireValue[int](t, cluster.routerDSN, "SELECT count(*) FROM items"), 14)
}

func TestUp_RefusesUnusableDirectory(t *testing.T) {
	shorttest.SkipServerTest(t)
	t.Parallel()
	for name, expected := range map[string]string{"local.yaml": "format version 99", "cluster.yaml": "contains no cluster"} {
		directory := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte("format_version: 99\nfuture_key: 1\n"), 0o600))
		_, err := runCommand("cluster", "up", "--data-dir", directory, "--shards", "1", "--key", "customer_id")
		require.ErrorContains(t, err, expected)
		require.FileExists(t, filepath.Join(directory, name))
	}
}

func TestSupervise_RestartsKilledProcesses(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	before := cluster.getStatus()
	sendSignal(t, syscall.SIGKILL, before.Routers[0].PID, before.Agents[0].PID, before.Agents[1].PID, before.Agents[2].PID)
	cluster.insertRows(3)
	after := cluster.waitUntilHealthy()
	require.NotEqual(t, before.Agents[0].PID, after.Agents[0].PID)
	require.Equal(t, before.Shards, after.Shards, "the agents adopt the running instances")

	sendSignal(t, syscall.SIGKILL, after.SupervisorPID)
	cluster.waitForStatus("the supervisor has exited", func(status *clusterstatus.Status) bool { return status.SupervisorPID == 0 })
	cluster.startCluster()
	require.Equal(t, after.Agents, cluster.getStatus().Agents, "a new supervisor adopts the running processes")

	// An adopted postmaster is not the agent's child.
	primary, _ := cluster.getReplicas()
	sendSignal(t, syscall.SIGKILL, primary.PID)
	cluster.requireConsistency()
}

func TestUp_RestartsDuringMove(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.insertRows(20)
	runReshard := func(arguments ...string) {
		_, err := runCommand(slices.Concat([]string{"reshard"}, arguments, []string{"--data-dir", cluster.directory})...)
		require.NoError(t, err)
	}
	listLayouts := func() (layouts []string) {
		for _, shard := range cluster.getStatus().Shards {
			layouts = append(layouts, shard.Layout)
		}
		return layouts
	}
	runReshard("start", "--shards", "2", "--key", "id", "--wait")
	runReshard("cutover", "--percent", "50")
	cluster.insertRows(20)
	cluster.stopCluster()
	cluster.startCluster()
	require.Equal(t, []string{"current", "target", "target"}, listLayouts())
	cluster.insertRows(20)
	runReshard("cutover")
	runReshard("retire", "--yes")
	require.Equal(t, []string{"retired", "current", "current"}, listLayouts())
	require.GreaterOrEqual(t, requireValue[int](t, cluster.routerDSN, "SELECT count(*) FROM items"), 60)

	retired, _ := cluster.getReplicas()
	runReshard("cleanup", "--yes")
	waitUntil(t, "the retired primary is deleted", func() bool { return !fileutil.IsPresent(retired.instance.Directory) })
	require.Empty(t, retired.listPIDs())
	cluster.startCluster("--shards", "2")
}
