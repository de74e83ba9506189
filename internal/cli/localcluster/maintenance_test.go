package localcluster_test

import (
	"fmt"
	"log/slog"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/fileutil"
	"github.com/pgrekey/pgrekey/internal/base/process"
	"github.com/pgrekey/pgrekey/internal/cluster/clusterstatus"
	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/cluster/etcdstore"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

// startStrictWriters runs single statements and transactions until the returned function is called, which requires that none failed.
func (c *testCluster) startStrictWriters() (stop func()) {
	var writers sync.WaitGroup
	ctx, stopped, errs := c.t.Context(), make(chan struct{}), make([]error, 2)
	for writerIndex := range errs {
		conn := openConnection(c.t, c.routerDSN)
		writers.Go(func() {
			for errs[writerIndex] == nil {
				select {
				case <-stopped:
					return
				default:
				}
				c.mutex.Lock()
				c.lastID++
				id := c.lastID
				c.acknowledgedIDs = append(c.acknowledgedIDs, id)
				c.mutex.Unlock()
				if writerIndex == 0 {
					_, errs[writerIndex] = conn.Exec(ctx, "INSERT INTO items VALUES ($1, pg_sleep(0.003))", id)
					continue
				}
				errs[writerIndex] = pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
					if _, err := tx.Exec(ctx, "INSERT INTO items VALUES ($1, '')", id); err != nil {
						return err
					}
					_, err := tx.Exec(ctx, "UPDATE items SET body = pg_sleep(0.01) WHERE id = $1", id)
					return err
				})
			}
		})
	}
	return func() {
		c.t.Helper()
		close(stopped)
		writers.Wait()
		require.Equal(c.t, []error{nil, nil}, errs)
	}
}

func (c *testCluster) requireCommand(subcommand string, flags ...string) {
	c.t.Helper()
	output, err := c.run(subcommand, flags...)
	require.NoError(c.t, err)
	c.t.Log(output)
}

func (c *testCluster) requireRefusal(expectedMessage, subcommand string, flags ...string) {
	c.t.Helper()
	_, err := c.run(subcommand, flags...)
	require.ErrorContains(c.t, err, expectedMessage)
}

func (c *testCluster) countPrimaries() map[string]int {
	counts := map[string]int{}
	for _, shard := range c.getStatus().Shards {
		for _, replica := range shard.Replicas {
			if replica.Role == clusterstatus.RolePrimary {
				counts[replica.Host]++
			}
		}
	}
	return counts
}

func (c *testCluster) loadNode() *config.Node {
	c.t.Helper()
	node, err := config.LoadNode(filepath.Join(c.directory, config.ClusterFileName), "")
	require.NoError(c.t, err)
	return node
}

func (c *testCluster) openStore() *etcdstore.Store {
	c.t.Helper()
	store, err := etcdstore.Open(c.loadNode(), slog.Default())
	require.NoError(c.t, err)
	c.t.Cleanup(store.Close)
	return store
}

func (c *testCluster) updateConfiguration(update func(*config.Cluster)) (configPath string) {
	c.t.Helper()
	node, configPath := c.loadNode(), filepath.Join(c.directory, config.ClusterFileName)
	update(node.Cluster)
	require.NoError(c.t, config.WriteYAML(configPath, node.Cluster))
	return configPath
}

// addHost adds a host to the configuration file and starts its agent, which `cluster down` stops.
func (c *testCluster) addHost(name string) {
	c.t.Helper()
	configPath := c.updateConfiguration(func(configuration *config.Cluster) {
		configuration.Hosts = append(configuration.Hosts, config.Host{Name: name, Address: postgrestest.GenerateLoopbackHost()})
	})
	_, err := process.Start(exec.Command(executable, "agent", "--config", configPath, "--name", name))
	require.NoError(c.t, err)
	c.waitForStatus("the agent of "+name+" answers", func(status *clusterstatus.Status) bool {
		return slices.ContainsFunc(status.Agents, func(agent clusterstatus.Node) bool { return agent.Name == name && agent.IsReachable })
	})
}

func (c *testCluster) requireHosts(expectedHosts ...string) {
	c.t.Helper()
	status := c.waitUntilHealthy()
	var agents, replicaHosts []string
	for _, agent := range status.Agents {
		agents = append(agents, agent.Name)
	}
	for _, replica := range status.Shards[0].Replicas {
		replicaHosts = append(replicaHosts, replica.Host)
	}
	require.ElementsMatch(c.t, expectedHosts, agents)
	require.ElementsMatch(c.t, expectedHosts, replicaHosts)
}

func TestSwitchover_MovesAndSpreadsPrimariesWithoutAClientError(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t)
	cluster.startCluster("--shards", "3", "--key", "id", "--routers", "1", "--schema", writeFile(t, testSchema))
	cluster.requireRefusal(`has no shard "other"`, "switchover", "--shard", "other")
	cluster.requireRefusal(`has no host "other"`, "switchover", "--host", "other")
	cluster.requireRefusal(`has no replica on host "other"`, "switchover", "--shard", "shard1_000", "--to", "other")
	completions, err := runCommand("__complete", "cluster", "switchover", "--data-dir", cluster.directory, "--host", "")
	require.NoError(t, err)
	require.Contains(t, completions, "host0\nhost1\nhost2\n")

	stopWriters := cluster.startStrictWriters()
	cluster.requireCommand("switchover", "--host", "host0")
	cluster.requireCommand("restart", "--host", "host1")
	require.Zero(t, cluster.countPrimaries()["host0"])
	for index := range 3 {
		cluster.requireCommand("switchover", "--shard", fmt.Sprint("shard1_00", index), "--to", "host2")
	}
	require.Equal(t, map[string]int{"host2": 3}, cluster.countPrimaries())
	// The shards restart concurrently, and must not all choose one standby's host.
	progress, err := cluster.run("restart", "--host", "host2")
	require.NoError(t, err)
	require.Contains(t, progress, "from host2 to host0")
	require.Contains(t, progress, "from host2 to host1")
	cluster.requireCommand("switchover", "--spread")
	require.Equal(t, []int{1, 1, 1}, slices.Collect(maps.Values(cluster.countPrimaries())))
	stopWriters()
	require.Equal(t, len(cluster.acknowledgedIDs), requireValue[int](t, cluster.routerDSN, "SELECT count(*) FROM items"))
}

func TestFailback_ReturnsAPrimaryUnlessItsHostWasDrained(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t)
	cluster.startCluster("--shards", "3", "--key", "id", "--routers", "1", "--schema", writeFile(t, testSchema))
	failOver := func() (previous testReplica) {
		previous, _ = cluster.getReplicas()
		previous.takeOffline()
		cluster.waitForStatus("another replica is the primary", func(status *clusterstatus.Status) bool {
			return slices.ContainsFunc(status.Shards[0].Replicas, func(replica clusterstatus.Replica) bool {
				return replica.Role == clusterstatus.RolePrimary && replica.Host != previous.Host
			})
		})
		previous.bringOnline()
		cluster.waitUntilHealthy()
		return previous
	}
	store := cluster.openStore()
	getFailbackHost := func() string {
		state, err := store.LoadState(t.Context())
		require.NoError(t, err)
		return state.Groups["shard1_000"].GetFailbackHost()
	}
	previous := failOver()
	require.Equal(t, previous.Host, getFailbackHost())
	cluster.requireCommand("switchover", "--host", previous.Host)
	require.Empty(t, getFailbackHost())

	cluster.requireCommand("switchover", "--spread")
	previous = failOver()
	stopWriters := cluster.startStrictWriters()
	cluster.updateConfiguration(func(configuration *config.Cluster) { configuration.FailbackDelaySeconds = new(uint32(1)) })
	cluster.killControllers(func() {}, 0, 1, 2)
	waitUntil(t, "the primary has returned", func() bool { return cluster.countPrimaries()[previous.Host] == 1 && getFailbackHost() == "" })
	stopWriters()
	require.Equal(t, []int{1, 1, 1}, slices.Collect(maps.Values(cluster.countPrimaries())))
	require.Equal(t, len(cluster.acknowledgedIDs), requireValue[int](t, cluster.routerDSN, "SELECT count(*) FROM items"))
}

func TestSwitchover_LeavesAnOpenTransactionAloneUnlessForced(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	primary, standbys := cluster.getReplicas()
	conn := openConnection(t, cluster.routerDSN)
	execute := func(statements ...string) (err error) {
		for _, sql := range statements {
			if _, err = conn.Exec(t.Context(), sql); err != nil {
				break
			}
		}
		return err
	}
	require.NoError(t, execute("BEGIN", "INSERT INTO items VALUES (-1, '')"))
	stopWriters := cluster.startStrictWriters()
	cluster.requireRefusal("of role app (idle in transaction)", "switchover", "--shard", "shard1_000")
	stopWriters()
	require.Equal(t, map[string]int{primary.Host: 1}, cluster.countPrimaries())
	require.NoError(t, execute("COMMIT", "BEGIN", "INSERT INTO items VALUES (-2, '')"))

	cluster.requireCommand("switchover", "--shard", "shard1_000", "--to", standbys[1].Host, "--force")
	require.Equal(t, map[string]int{standbys[1].Host: 1}, cluster.countPrimaries())
	require.ErrorContains(t, execute("COMMIT"), "40001")
	require.Equal(t, -1, requireValue[int](t, cluster.routerDSN, "SELECT min(id) FROM items"))
	cluster.requireConsistency()
}

func TestReplaceHost_OfALivePrimaryAndOfAHostWithoutItsAgent(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	first, standbys := cluster.getReplicas()
	cluster.requireRefusal("add a host and start its agent", "replace-host", "--host", first.Host)
	cluster.addHost("spare1")
	stopWriters := cluster.startStrictWriters()
	cluster.requireCommand("replace-host", "--host", first.Host)
	cluster.requireHosts(standbys[0].Host, standbys[1].Host, "spare1")
	waitUntil(t, "the removed host has deleted its instance", func() bool { return !fileutil.IsPresent(first.DataDirectory) })

	// Without its agent, the replaced standby keeps running and tries to stream.
	primary, standbys := cluster.getReplicas()
	replaced, kept := standbys[0], standbys[1]
	sendSignal(t, syscall.SIGSTOP, replaced.agentPID)
	cluster.addHost("spare2")
	cluster.requireCommand("replace-host", "--host", replaced.Host, "--to", "spare2")
	stopWriters()
	cluster.requireHosts(primary.Host, kept.Host, "spare2")
	require.Equal(t, 2, requireValue[int](t, primary.DSN, "SELECT count(*) FROM pg_replication_slots"))

	// Even with a slot again, it acknowledges no commit.
	requireValue[string](t, primary.DSN, "SELECT slot_name::text FROM pg_create_physical_replication_slot($1, true)",
		requireValue[string](t, replaced.DSN, "SHOW primary_slot_name"))
	waitUntil(t, "the replaced standby streams", func() bool {
		return requireValue[int](t, primary.DSN, "SELECT count(*) FROM pg_stat_replication WHERE state = 'streaming'") == 3
	})
	require.Equal(t, 2, requireValue[int](t, primary.DSN, "SELECT count(*) FROM pg_stat_replication WHERE sync_priority > 0"))
	sendSignal(t, syscall.SIGCONT, replaced.agentPID)
	waitUntil(t, "the returned host has deleted its instance", func() bool { return !fileutil.IsPresent(replaced.DataDirectory) })

	// The host of the primary dies in the middle of a move, which its full disk has paused.
	runMove := func(arguments ...string) {
		_, err := runCommand(append([]string{"reshard", "--data-dir", cluster.directory}, arguments...)...)
		require.NoError(t, err)
	}
	runMove("start", "--shards", "2", "--key", "id", "--wait")
	cluster.addHost("spare3")
	sendSignal(t, syscall.SIGSTOP, primary.agentPID)
	paths, _ := filepath.Glob(filepath.Join(cluster.directory, "nodes", primary.Host, "shards", "*"))
	for _, path := range paths {
		require.NoError(t, (&postgres.Instance{Directory: path}).Kill())
	}
	store := cluster.openStore()
	_, err := store.LoadState(t.Context()) // An update starts from the cached map.
	require.NoError(t, err)
	_, err = store.UpdateMap(t.Context(), func(shardMap *shardmap.Map) error {
		shardMap.Move.SetDiskLevel(primary.Host, shardmap.DiskLow)
		return nil
	})
	require.NoError(t, err)
	cluster.requireCommand("replace-host", "--host", primary.Host)
	cluster.requireHosts(kept.Host, "spare2", "spare3")
	state, err := store.LoadState(t.Context())
	require.NoError(t, err)
	require.Empty(t, state.Map.Move.DiskLevels)
	cluster.requireConsistency()
	runMove("cutover")
}

func TestController_IsReplacedAtAnotherAddress(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.killControllers(func() {
		cluster.updateConfiguration(func(configuration *config.Cluster) {
			configuration.Controllers[0].Address = postgrestest.GenerateLoopbackHost()
		})
		require.NoError(t, os.RemoveAll(filepath.Join(cluster.directory, "nodes", "controller0")))
	}, 0)
	cluster.waitUntilHealthy()
	cluster.requireCommand("restart") // The other processes read the new address.

	primary, _ := cluster.getReplicas()
	pausedPID := cluster.getStatus().Controllers[2].PID
	sendSignal(t, syscall.SIGSTOP, pausedPID)
	cluster.requireFailover(primary)
	sendSignal(t, syscall.SIGCONT, pausedPID)
	cluster.requireConsistency()
}
