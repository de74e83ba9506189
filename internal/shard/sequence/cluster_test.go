package sequence_test

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/fanout"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/shard/sequence"
)

var oldShards, newShards = []string{"0", "1", "2"}, []string{"3", "4"}

// testCluster has the sequence ids on the shards of a move. Each shard is a database of one server, and its name is its index.
type testCluster struct {
	sequence.Cluster
	t               *testing.T
	admins, clients []*pgx.Conn
}

var databaseCount atomic.Int32

// createCluster creates the sequence with options[i] on old shard i, and copies that of the first to the new shards.
func createCluster(t *testing.T, server *postgrestest.Server, options [3]string) *testCluster {
	ctx, creator := t.Context(), server.Connect(t)
	c := &testCluster{t: t}
	c.Map, c.MaxLockTimeout = &shardmap.Map{Epoch: 1, Current: &shardmap.Layout{Shards: oldShards}}, sequence.RequiredLockTimeout
	c.RunOnPrimaries = func(ctx context.Context, shards []string, run sequence.ShardFunc) error {
		return fanout.RunOnShards(ctx, shards, func(_ context.Context, shard string) error {
			index, _ := strconv.Atoi(shard)
			return run(ctx, c.admins[index], shard)
		})
	}
	var shardStates []sequence.ShardStates
	for index, shard := range slices.Concat(oldShards, newShards) {
		database := fmt.Sprint("shard", databaseCount.Add(1))
		_, err := creator.Exec(ctx, "CREATE DATABASE "+database)
		require.NoError(t, err)
		for _, conns := range []*[]*pgx.Conn{&c.admins, &c.clients} {
			conn, err := server.Connector.Connect(ctx, server.Address, database)
			require.NoError(t, err)
			t.Cleanup(func() { _ = conn.Close(context.Background()) })
			*conns = append(*conns, conn)
		}
		require.NoError(t, fence.InstallSchema(ctx, c.admins[index], &shardmap.Map{Current: &shardmap.Layout{Shards: []string{shard}}}, shard))
		if index >= len(oldShards) {
			executeSQL(t, c.clients[index], "CREATE SEQUENCE ids "+options[0])
			require.NoError(t, sequence.MarkCopied(ctx, c.admins[index], c.Map.Sequences))
			continue
		}
		executeSQL(t, c.clients[index], "CREATE SEQUENCE ids "+options[index])
		states, err := sequence.ReadStates(ctx, c.admins[index])
		require.NoError(t, err)
		shardStates = append(shardStates, sequence.ShardStates{Shard: shard, States: states})
		c.Map.Sequences = sequence.ReconcileSequences(nil, shardStates, len(newShards)).Sequences
		require.Len(t, c.Map.Sequences, 1)
	}
	c.Map.Move = &shardmap.Move{Target: &shardmap.Layout{Shards: newShards}}
	return c
}

func (c *testCluster) queryText(shardIndex int, query string) (text string) {
	c.t.Helper()
	require.NoError(c.t, c.clients[shardIndex].QueryRow(c.t.Context(), query).Scan(&text))
	return text
}

// drawValues returns the last of count values.
func (c *testCluster) drawValues(shardIndex, count int) (value int64) {
	err := c.clients[shardIndex].QueryRow(c.t.Context(), "SELECT max(nextval('ids')) FROM generate_series(1, $1)", count).Scan(&value)
	assert.NoError(c.t, err)
	return value
}

// drawDuring calls nextval on the first shardCount shards until run returns, and returns the values.
func (c *testCluster) drawDuring(shardCount int, run func()) []int64 {
	var isStopped atomic.Bool
	var clients sync.WaitGroup
	values := make([][]int64, shardCount)
	for index := range shardCount {
		clients.Go(func() {
			for remainingCount := 50; remainingCount > 0 && !c.t.Failed(); time.Sleep(200 * time.Microsecond) {
				if values[index] = append(values[index], c.drawValues(index, 1)); isStopped.Load() {
					remainingCount--
				}
			}
		})
	}
	run()
	isStopped.Store(true)
	clients.Wait()
	return slices.Concat(values...)
}

func (c *testCluster) prepareCut(owners, followers []string) {
	c.t.Helper()
	_, err := c.PrepareCut(c.t.Context(), owners, followers)
	require.NoError(c.t, err)
}

func TestCluster_AdoptsAndRestoresEachSchemeUnderLoad(t *testing.T) {
	t.Parallel()
	const definitionQuery = "SELECT pg_sequence::text FROM pg_sequence WHERE seqrelid = 'ids'::regclass"
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		server := postgrestest.StartServer(t)
		for _, test := range []struct {
			options     [3]string
			minDistance int64
		}{
			{[3]string{"INCREMENT 3 START 1", "INCREMENT 3 START 2", "INCREMENT 3 START 3"}, 1},
			{[3]string{"INCREMENT 100 START 1 CACHE 5", "INCREMENT 100 START 11 CACHE 5", "INCREMENT 100 START 21 CACHE 5"}, 1},
			{[3]string{"INCREMENT 50", "INCREMENT 50 START 100000000", "INCREMENT 50 START 200000007"}, 50},
			{[3]string{"MINVALUE -999999 MAXVALUE -1", "MINVALUE 1000000 MAXVALUE 1999999", "MINVALUE 1 MAXVALUE 999999"}, 1},
		} {
			t.Run(strings.Join(test.options[:], ","), func(t *testing.T) {
				c := createCluster(t, server, test.options)
				listDefinitions := func() []string {
					return []string{c.queryText(0, definitionQuery), c.queryText(1, definitionQuery), c.queryText(2, definitionQuery)}
				}
				originalDefinitions := listDefinitions()
				values := c.drawDuring(3, func() { require.NoError(t, c.IncludeNewShards(t.Context())) })
				require.Equal(t, originalDefinitions, listDefinitions(), "the application's scheme must last until the first cut")
				values = append(values, c.drawDuring(3, func() { c.prepareCut(oldShards, newShards) })...)

				c.prepareCut(oldShards, newShards)
				first := c.drawValues(3, 1)
				require.Greater(t, first, slices.Max(values))
				require.Less(t, first, slices.Max(values)+5000)
				values = append(values, c.drawDuring(5, func() {})...)
				highest := c.drawValues(4, 30_000)
				c.prepareCut(newShards, oldShards)
				require.Greater(t, c.drawValues(0, 1), highest)

				values = append(values, c.drawDuring(3, func() {
					require.NoError(t, c.RestoreSequences(t.Context(), oldShards))
					require.NoError(t, c.RestoreSequences(t.Context(), oldShards))
				})...)
				require.Equal(t, originalDefinitions, listDefinitions())
				slices.Sort(values)
				for index := 1; index < len(values); index++ {
					require.GreaterOrEqual(t, values[index]-values[index-1], test.minDistance, "at value %d", values[index])
				}
			})
		}
	})
}

func TestCluster_ChangesClassesOnline(t *testing.T) {
	t.Parallel()
	server := postgrestest.StartServer(t)
	options := [3]string{"AS integer START 1", "AS integer START 100", "AS integer START 200"}

	t.Run("a hot shard gets half of the values, and retired shards none", func(t *testing.T) {
		c := createCluster(t, server, options)
		c.prepareCut(oldShards, newShards)
		var balancer sequence.Balancer
		measureStride := func(shardIndex int) int64 {
			for range 2 {
				c.drawValues(shardIndex, 10_000)
				_, err := balancer.BalanceSequences(t.Context(), &c.Cluster)
				require.NoError(t, err)
			}
			return -c.drawValues(shardIndex, 1) + c.drawValues(shardIndex, 1)
		}
		require.EqualValues(t, 2, measureStride(4))
		require.EqualValues(t, 2, measureStride(3))

		stale := c.Cluster
		c.Map = &shardmap.Map{Epoch: 2, Sequences: c.Map.Sequences, Current: &shardmap.Layout{Shards: newShards[:1]}}
		require.EqualValues(t, 1, measureStride(3))
		require.ErrorContains(t, stale.IncludeNewShards(t.Context()), "another task")
	})

	t.Run("an open transaction delays no cut and no writer", func(t *testing.T) {
		c := createCluster(t, server, options)
		c.prepareCut(oldShards, newShards)
		executeSQL(t, c.clients[0], "BEGIN; SELECT nextval('ids')")
		highest := c.drawValues(3, 1_000_000)
		c.prepareCut(newShards, oldShards)
		require.Greater(t, c.drawValues(0, 1), highest)
	})

	t.Run("overlapping classes are repaired", func(t *testing.T) {
		c := createCluster(t, server, options)
		c.prepareCut(oldShards, newShards)
		for _, damage := range []string{"setval('ids', 5000)", "pgrekey.assign_sequence_class('ids', 'interleaved', 1, 0, 90000, '')"} {
			for _, conn := range c.clients {
				executeSQL(t, conn, "SELECT "+damage)
			}
			_, err := new(sequence.Balancer).BalanceSequences(t.Context(), &c.Cluster)
			require.NoError(t, err)
			values := slices.Sorted(slices.Values(c.drawDuring(5, func() {})))
			require.Len(t, slices.Compact(slices.Clone(values)), len(values))
		}
	})

	t.Run("an inherited interval is replaced before it ends", func(t *testing.T) {
		c := createCluster(t, server, options)
		c.drawValues(0, 80)
		_, err := new(sequence.Balancer).BalanceSequences(t.Context(), &c.Cluster)
		require.NoError(t, err)
		require.GreaterOrEqual(t, c.drawValues(0, 1), int64(200))
	})
}

func TestCluster_HandlesSequenceRecreatedShardByShard(t *testing.T) {
	t.Parallel()
	server := postgrestest.StartServer(t)
	createInterleavedCluster := func(t *testing.T) *testCluster {
		c := createCluster(t, server, [3]string{"START 1000000", "START 2000000", "START 3000000"})
		c.prepareCut(oldShards, newShards)
		c.Map.Move = nil
		return c
	}
	runBalancer := func(c *testCluster) {
		_, err := new(sequence.Balancer).BalanceSequences(c.t.Context(), &c.Cluster)
		require.NoError(c.t, err)
	}
	recreateSequence := func(c *testCluster, shardCount int, options string) {
		for _, conn := range c.clients[:shardCount] {
			executeSQL(c.t, conn, "DROP SEQUENCE ids; CREATE SEQUENCE ids "+options)
			runBalancer(c)
		}
	}
	requireUniqueValues := func(t *testing.T, values []int64) {
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(values))), len(values))
	}

	t.Run("another MAXVALUE gets a new record, also after a failed update of the map", func(t *testing.T) {
		c := createInterleavedCluster(t)
		recreateSequence(c, 3, "MAXVALUE 999999")
		for _, updatesMap := range []bool{false, true} {
			records, _, err := c.FindUnrecorded(t.Context())
			require.NoError(t, err)
			require.Len(t, records, 1)
			require.NoError(t, c.DiscardOriginalValues(t.Context(), records))
			if updatesMap {
				c.Map.Sequences = records
			}
			runBalancer(c)
		}
		values := c.drawDuring(3, func() {})
		requireUniqueValues(t, values)
		require.LessOrEqual(t, slices.Max(values), int64(999999))
	})

	t.Run("a restoration keeps the classes of shards with the same START", func(t *testing.T) {
		c := createInterleavedCluster(t)
		recreateSequence(c, 3, "")
		require.NoError(t, c.RestoreSequences(t.Context(), oldShards))
		requireUniqueValues(t, c.drawDuring(3, func() {}))
	})

	t.Run("a single shard gets a class, and keeps it if the others have no original values", func(t *testing.T) {
		c := createInterleavedCluster(t)
		require.NoError(t, c.DiscardOriginalValues(t.Context(), c.Map.Sequences))
		values := c.drawDuring(3, func() {})
		recreateSequence(c, 1, "START 3000000")
		require.NoError(t, c.RestoreSequences(t.Context(), oldShards))
		requireUniqueValues(t, append(values, c.drawDuring(3, func() {})...))
		require.NotEqual(t, "1", c.queryText(0, "SELECT seqincrement::text FROM pg_sequence WHERE seqrelid = 'ids'::regclass"))
	})
}
