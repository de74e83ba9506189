package localcluster_test

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/process"
	"github.com/pgrekey/pgrekey/internal/base/shorttest"
	"github.com/pgrekey/pgrekey/internal/cluster/clusterstatus"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/test/harness"
)

const (
	testSchema = "CREATE TABLE items (id bigint PRIMARY KEY, body text);"
	// waitTimeout only ends a test that hangs.
	waitTimeout = 2 * time.Minute
)

var executable string

func TestMain(m *testing.M) {
	harness.RunWithBinary(context.Background(), "", nil, func(path string) {
		executable = path
		m.Run()
	})
}

func runCommand(arguments ...string) (string, error) {
	output, err := exec.Command(executable, arguments...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, output)
	}
	return string(output), err
}

func writeFile(t *testing.T, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "input")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(20 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "timed out waiting until %s", description)
	}
}

// testCluster is a local cluster below t.TempDir, which only the test's user can enter.
type testCluster struct {
	t         *testing.T
	directory string
	routerDSN string

	mutex           sync.Mutex
	lastID          int64
	acknowledgedIDs []int64
}

func newCluster(t *testing.T) *testCluster {
	t.Helper()
	shorttest.SkipServerTest(t)
	cluster := &testCluster{t: t, directory: filepath.Join(t.TempDir(), "cluster")}
	t.Cleanup(func() {
		if t.Failed() {
			cluster.printLogs()
		}
		_, _ = cluster.run("down") // The test may not have created the cluster.
	})
	return cluster
}

// startCluster starts one shard of the table items, with one router.
func startCluster(t *testing.T, flags ...string) *testCluster {
	t.Helper()
	cluster := newCluster(t)
	cluster.startCluster(append([]string{"--shards", "1", "--key", "id", "--routers", "1", "--schema", writeFile(t, testSchema)}, flags...)...)
	return cluster
}

func (c *testCluster) printLogs() {
	for _, pattern := range []string{"logs/*.log", "nodes/*/shards/*/postgres.log"} {
		paths, _ := filepath.Glob(filepath.Join(c.directory, pattern))
		for _, path := range paths {
			content, _ := os.ReadFile(path)
			c.t.Logf("%s:\n%s", path, content[max(0, len(content)-4000):])
		}
	}
}

func (c *testCluster) run(subcommand string, flags ...string) (string, error) {
	return runCommand(append([]string{"cluster", subcommand, "--data-dir", c.directory}, flags...)...)
}

func (c *testCluster) startCluster(flags ...string) {
	c.t.Helper()
	_, err := c.run("up", flags...)
	require.NoError(c.t, err)
	c.routerDSN = c.waitUntilHealthy().Routers[0].DSN
}

func (c *testCluster) stopCluster() {
	c.t.Helper()
	_, err := c.run("down")
	require.NoError(c.t, err)
}

func (c *testCluster) waitForStatus(description string, condition func(*clusterstatus.Status) bool) *clusterstatus.Status {
	c.t.Helper()
	var status *clusterstatus.Status
	waitUntil(c.t, description, func() bool {
		output, err := c.run("status", "--json")
		status = &clusterstatus.Status{}
		return err == nil && json.Unmarshal([]byte(output), status) == nil && condition(status)
	})
	return status
}

func (c *testCluster) getStatus() *clusterstatus.Status {
	c.t.Helper()
	return c.waitForStatus("the status is available", func(*clusterstatus.Status) bool { return true })
}

func (c *testCluster) waitUntilHealthy() *clusterstatus.Status {
	c.t.Helper()
	return c.waitForStatus("every node and replica is ready", func(status *clusterstatus.Status) bool {
		isHealthy := !slices.ContainsFunc(status.Controllers, func(controller clusterstatus.Controller) bool { return !controller.IsReachable })
		for _, shard := range status.Shards {
			isHealthy = isHealthy && !shard.IsElecting && !slices.ContainsFunc(shard.Replicas, func(replica clusterstatus.Replica) bool {
				return !replica.IsReady
			})
		}
		return isHealthy
	})
}

// testReplica is a replica of the first shard, as it was when getReplicas was called.
type testReplica struct {
	clusterstatus.Replica
	t        *testing.T
	agentPID int
	instance *postgres.Instance
}

// getReplicas waits until the cluster is healthy.
func (c *testCluster) getReplicas() (primary testReplica, standbys []testReplica) {
	c.t.Helper()
	status := c.waitUntilHealthy()
	for _, replica := range status.Shards[0].Replicas {
		agentIndex := slices.IndexFunc(status.Agents, func(agent clusterstatus.Node) bool { return agent.Name == replica.Host })
		converted := testReplica{replica, c.t, status.Agents[agentIndex].PID, &postgres.Instance{Directory: filepath.Dir(replica.DataDirectory)}}
		if replica.Role == clusterstatus.RolePrimary {
			primary = converted
		} else {
			standbys = append(standbys, converted)
		}
	}
	return primary, standbys
}

func sendSignal(t *testing.T, signal syscall.Signal, pids ...int) {
	t.Helper()
	for _, pid := range pids {
		require.Positive(t, pid)
		if err := syscall.Kill(pid, signal); err != nil {
			require.ErrorIs(t, err, syscall.ESRCH)
		}
	}
}

func (r testReplica) signalInstance(signal syscall.Signal) {
	_, err := process.SignalAll(r.instance.BuildProcessFilter(), signal)
	require.NoError(r.t, err)
}

func (r testReplica) listPIDs() []int {
	pids, err := process.List(r.instance.BuildProcessFilter())
	require.NoError(r.t, err)
	return pids
}

// signalHost signals the agent and every process of the instance.
func (r testReplica) signalHost(signal syscall.Signal) {
	sendSignal(r.t, signal, r.agentPID, r.PID)
	r.signalInstance(signal)
}

// takeOffline kills the instance, which stays down until bringOnline.
func (r testReplica) takeOffline() {
	sendSignal(r.t, syscall.SIGSTOP, r.agentPID)
	require.NoError(r.t, r.instance.Kill())
}

// bringOnline kills the paused agent, so that the host restarts without any memory.
func (r testReplica) bringOnline() { sendSignal(r.t, syscall.SIGKILL, r.agentPID) }

// copyDirectory returns a function that replaces directory with its present content.
func copyDirectory(t *testing.T, directory string) (restore func()) {
	t.Helper()
	copyPath := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, exec.Command("cp", "-a", directory, copyPath).Run())
	return func() {
		require.NoError(t, os.RemoveAll(directory))
		require.NoError(t, os.Rename(copyPath, directory))
	}
}

func openConnection(t *testing.T, dsn string) *pgx.Conn {
	t.Helper()
	conn, err := pgx.Connect(t.Context(), dsn)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close(context.Background()) })
	return conn
}

// queryValue runs one statement on a new connection.
func queryValue[T any](dsn string, timeout time.Duration, query string, arguments ...any) (value T, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	conn, err := pgx.Connect(ctx, dsn)
	if err != nil {
		return value, err
	}
	defer conn.Close(ctx)
	return value, conn.QueryRow(ctx, query, arguments...).Scan(&value)
}

func requireValue[T any](t *testing.T, dsn, query string, arguments ...any) T {
	t.Helper()
	value, err := queryValue[T](dsn, waitTimeout, query, arguments...)
	require.NoError(t, err)
	return value
}

// tryInsert inserts a new row through the router, and records it if that is acknowledged.
func (c *testCluster) tryInsert(timeout time.Duration) bool {
	c.mutex.Lock()
	c.lastID++
	id := c.lastID
	c.mutex.Unlock()
	if _, err := queryValue[int64](c.routerDSN, timeout, "INSERT INTO items VALUES ($1, $2) RETURNING id",
		id, strings.Repeat("x", 100)); err != nil {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.acknowledgedIDs = append(c.acknowledgedIDs, id)
	return true
}

// insertRows returns when rowCount more inserts have been acknowledged.
func (c *testCluster) insertRows(rowCount int) {
	c.t.Helper()
	for range rowCount {
		waitUntil(c.t, "an insert is acknowledged", func() bool { return c.tryInsert(5 * time.Second) })
	}
}

// startWriters inserts rows until the returned function is called.
func (c *testCluster) startWriters() (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var writers sync.WaitGroup
	for range 2 {
		writers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				c.tryInsert(5 * time.Second)
			}
		})
	}
	return func() {
		cancel()
		writers.Wait()
	}
}

// requireConsistency checks that the router returns every acknowledged row, and that all replicas converge on its rows.
func (c *testCluster) requireConsistency() {
	c.t.Helper()
	c.insertRows(1)
	primary, standbys := c.getReplicas()
	rows, _ := openConnection(c.t, c.routerDSN).Query(c.t.Context(), "SELECT id FROM items ORDER BY id")
	ids, err := pgx.CollectRows(rows, pgx.RowTo[int64])
	require.NoError(c.t, err)
	for _, id := range c.acknowledgedIDs {
		_, isPresent := slices.BinarySearch(ids, id)
		require.True(c.t, isPresent, "acknowledged row %d is lost", id)
	}
	for _, replica := range append(standbys, primary) {
		waitUntil(c.t, replica.Host+" has the router's rows", func() bool {
			replicaIDs, err := queryValue[[]int64](replica.DSN, waitTimeout, "SELECT array_agg(id ORDER BY id) FROM items")
			return err == nil && slices.Equal(ids, replicaIDs)
		})
	}
}

// countLogLines counts the occurrences of text in the logs of the nodes that match namePattern.
func (c *testCluster) countLogLines(namePattern, text string) (lineCount int) {
	paths, _ := filepath.Glob(filepath.Join(c.directory, "logs", namePattern+".log"))
	for _, path := range paths {
		content, _ := os.ReadFile(path)
		lineCount += strings.Count(string(content), text)
	}
	return lineCount
}

func (c *testCluster) waitForLog(namePattern, text string) {
	c.t.Helper()
	waitUntil(c.t, "a log contains "+text, func() bool { return c.countLogLines(namePattern, text) > 0 })
}
