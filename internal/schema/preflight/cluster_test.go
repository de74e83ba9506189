package preflight_test

import (
	"fmt"
	"net"
	"strconv"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/demo/example"
	"github.com/pgrekey/pgrekey/internal/model/placement"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
	"github.com/pgrekey/pgrekey/internal/shard/sequence"
)

var (
	customerKey = []string{"customer_id"}
	accountKey  = []string{"tenant_id", "account_id"}
)

// testCluster is one database on each of several servers, and the state that describes them as shards.
type testCluster struct {
	servers []*postgrestest.Server
	conns   []*pgx.Conn
	state   *shardmap.State
}

// createCluster creates database on each server, with the example schema and extraSchema, sharded by keyColumns.
func createCluster(t testing.TB, servers []*postgrestest.Server, database string, keyColumns []string, extraSchema string) *testCluster {
	t.Helper()
	ctx := t.Context()
	cluster := &testCluster{servers: servers, state: &shardmap.State{Groups: map[string]*shardmap.Group{}, Hosts: map[string]*shardmap.Host{}}}
	for _, server := range servers {
		_, err := server.Connect(t).Exec(ctx, "CREATE DATABASE "+pgx.Identifier{database}.Sanitize())
		require.NoError(t, err)
		conn, err := server.Connector.Connect(ctx, server.Address, database)
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close(ctx) })
		cluster.conns = append(cluster.conns, conn)
	}
	cluster.executeOnAll(t, "SET search_path = public;"+example.Schema+extraSchema)

	tables, err := introspect.ReadTables(ctx, cluster.conns[0], example.ReferenceTables)
	require.NoError(t, err)
	layout, err := placement.CreateUniformLayout(1, len(servers), keyColumns, tables)
	require.NoError(t, err)
	sequences, err := sequence.Read(ctx, cluster.conns[0])
	require.NoError(t, err)
	scripts, err := sequence.FormatInitialScripts(sequences, len(servers))
	require.NoError(t, err)
	cluster.state.Map = &shardmap.Map{Database: database, Tables: tables, Sequences: sequences, Current: layout, LastLayoutID: 3}
	for index, shard := range layout.Shards {
		script := "CREATE SCHEMA pgrekey; GRANT USAGE ON SCHEMA pgrekey TO PUBLIC;" + sequence.SchemaSQL + scripts[index]
		require.NoError(t, cluster.conns[index].PgConn().Exec(ctx, script).Close())
		host, portText, err := net.SplitHostPort(servers[index].Address)
		require.NoError(t, err)
		port, err := strconv.Atoi(portText)
		require.NoError(t, err)
		cluster.state.Hosts[shard] = &shardmap.Host{Name: shard, Address: host}
		cluster.state.Groups[shard] = &shardmap.Group{Name: shard, Replicas: []shardmap.Replica{{Host: shard, Port: port}}}
	}
	return cluster
}

func (c *testCluster) executeSQL(t testing.TB, shardIndex int, script string) {
	t.Helper()
	_, err := c.conns[shardIndex].Exec(t.Context(), script)
	require.NoError(t, err)
}

func (c *testCluster) executeOnAll(t testing.TB, script string) {
	t.Helper()
	for shardIndex := range c.conns {
		c.executeSQL(t, shardIndex, script)
	}
}

func (c *testCluster) createPlan(t testing.TB, request preflight.Request) (*preflight.Plan, error) {
	t.Helper()
	return preflight.CreatePlan(t.Context(), c.servers[0].Connector, c.state, request)
}

// sumByTargetShard returns the sum of the SQL expression value over the invoices of each shard of target.
func (c *testCluster) sumByTargetShard(t testing.TB, target *shardmap.Layout, value string) []float64 {
	t.Helper()
	sums := make([]float64, len(target.Shards))
	query := fmt.Sprintf("SELECT %s, sum(%s)::float8 FROM invoices GROUP BY 1",
		target.TableKeys[`"public"."invoices"`].FormatIDExpression(""), value)
	for _, conn := range c.conns {
		rows, err := conn.Query(t.Context(), query)
		require.NoError(t, err)
		var id int64
		var sum float64
		_, err = pgx.ForEachRow(rows, []any{&id, &sum}, func() error {
			sums[target.FindShardIndex(id)] += sum
			return nil
		})
		require.NoError(t, err)
	}
	return sums
}

// computeImbalance returns the maximum of values divided by their mean.
func computeImbalance(values []float64) float64 {
	var sum, maximum float64
	for _, value := range values {
		sum, maximum = sum+value, max(maximum, value)
	}
	return maximum * float64(len(values)) / sum
}
