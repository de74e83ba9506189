package preflight_test

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
)

func TestCreatePlan_ExampleSchema(t *testing.T) {
	t.Parallel()
	servers := postgrestest.StartServers(t, 2)
	for name, keys := range map[string][2][]string{
		"forward": {customerKey, accountKey}, "backward": {accountKey, customerKey}, "split": {customerKey, customerKey},
	} {
		cluster := createCluster(t, servers, name, keys[0], "")
		plan, err := cluster.createPlan(t, preflight.Request{ShardCount: 3, KeyColumns: keys[1]})
		require.NoError(t, err)
		require.Empty(t, plan.Warnings)
		require.Zero(t, plan.EstimatedBytes)
		require.Equal(t, 4, plan.Target.ID)
		require.Equal(t, []string{"shard4_000", "shard4_001", "shard4_002"}, plan.Target.Shards)
		require.Equal(t, 48, plan.Target.CountRanges())
		require.Equal(t, cluster.state.Map.Tables, plan.Tables)
		expectedSequences := slices.Clone(cluster.state.Map.Sequences)
		for index := range expectedSequences {
			expectedSequences[index].NextValue = 2 // The next value of the second shard.
		}
		require.ElementsMatch(t, expectedSequences, plan.Sequences)

		encoded, err := json.Marshal(plan)
		require.NoError(t, err)
		var decoded preflight.Plan
		require.NoError(t, json.Unmarshal(encoded, &decoded))
		require.Equal(t, plan, &decoded)
	}
}

func TestCreatePlan_BalancesBytes(t *testing.T) {
	t.Parallel()
	cluster := createCluster(t, postgrestest.StartServers(t, 2), "shop", customerKey, "")
	// Tenant 0 has a third of the rows, and its bodies are larger and compressible.
	cluster.executeOnAll(t, `INSERT INTO invoices (customer_id, tenant_id, account_id, body, details)
		SELECT n, CASE WHEN n % 3 = 0 THEN 0 ELSE n % 1000 END, n % 701, repeat(md5(n::text), CASE WHEN n % 3 = 0 THEN 20 ELSE 10 END), nullif(to_jsonb(n % 2), '0')
		FROM generate_series(1, 15000) AS n`)
	plan, err := cluster.createPlan(t, preflight.Request{ShardCount: 8, KeyColumns: accountKey})
	require.NoError(t, err)

	var copyBytes byteCounter
	for _, conn := range cluster.conns {
		_, err := conn.PgConn().CopyTo(t.Context(), &copyBytes, "COPY invoices TO STDOUT (FORMAT binary)")
		require.NoError(t, err)
	}
	require.InEpsilon(t, int64(copyBytes), plan.EstimatedBytes, 0.03)
	require.InEpsilon(t, 30000, plan.EstimatedRows, 0.03)
	require.Equal(t, 1, plan.SplitTenantCount)
	shardBytes := cluster.sumByTargetShard(t, plan.Target, "octet_length(record_send(invoices)) - 54")
	require.Less(t, computeImbalance(shardBytes), 1.15)
	for index, estimate := range plan.After {
		require.InEpsilon(t, shardBytes[index], estimate.Bytes, 0.15)
	}

	var text strings.Builder
	require.NoError(t, plan.WriteText(&text))
	require.Contains(t, text.String(), "Move 2 shards by (customer_id) to 8 shards by (tenant_id, account_id)")
	require.Contains(t, text.String(), "The write rate was too low to sample")
	require.Regexp(t, `"currencies" +a copy on every shard`, text.String())
	require.Regexp(t, `size after +2\.\d MB +\d\.\d MB +1\.0\d +shard4_00\d`, text.String())

	plan, err = cluster.createPlan(t, preflight.Request{ShardCount: 8, KeyColumns: []string{"tenant_id"}})
	require.NoError(t, err)
	requireSubstrings(t, plan.Warnings, []string{"cannot be split"})
}

type byteCounter int64

func (c *byteCounter) Write(data []byte) (int, error) {
	*c += byteCounter(len(data))
	return len(data), nil
}

func TestCreatePlan_EstimatesToastedBytes(t *testing.T) {
	t.Parallel()
	cluster := createCluster(t, postgrestest.StartServers(t, 1), "shop", customerKey, "")
	cluster.executeSQL(t, 0, `INSERT INTO invoices (customer_id, tenant_id, account_id, body)
		SELECT n, n, n, repeat(md5(n::text), 1000) FROM generate_series(1, 1000) AS n`)
	plan, err := cluster.createPlan(t, preflight.Request{ShardCount: 2, KeyColumns: accountKey})
	require.NoError(t, err)
	require.InEpsilon(t, 1000*32000, plan.EstimatedBytes, 0.05)
}

func TestCreatePlan_KeepsTenantWithItsReferencedRow(t *testing.T) {
	t.Parallel()
	cluster := createCluster(t, postgrestest.StartServers(t, 1), "shop", customerKey,
		createTenantSQL+"ALTER TABLE invoices ADD FOREIGN KEY (tenant_id) REFERENCES tenants")
	cluster.executeSQL(t, 0, `INSERT INTO tenants VALUES (7, 1);
		INSERT INTO invoices (customer_id, tenant_id, account_id) SELECT 1, 7, n FROM generate_series(1, 1000) AS n`)
	plan, err := cluster.createPlan(t, preflight.Request{ShardCount: 4, KeyColumns: accountKey})
	require.NoError(t, err)
	require.Zero(t, plan.SplitTenantCount)
	require.ElementsMatch(t, []float64{1000, 0, 0, 0}, cluster.sumByTargetShard(t, plan.Target, "1"))
}

func TestCreatePlan_TextAndUUIDKey(t *testing.T) {
	t.Parallel()
	cluster := createCluster(t, postgrestest.StartServers(t, 1), "shop", customerKey, `DROP TABLE invoice_lines;
		ALTER TABLE invoices ALTER tenant_id TYPE text, ALTER tenant_id DROP NOT NULL, ALTER account_id TYPE uuid USING NULL`)
	cluster.executeSQL(t, 0, `INSERT INTO invoices (customer_id, tenant_id, account_id)
		SELECT n, nullif(n % 500, 0), md5(n::text)::uuid FROM generate_series(1, 5000) AS n`)
	plan, err := cluster.createPlan(t, preflight.Request{ShardCount: 4, KeyColumns: accountKey})
	require.NoError(t, err)
	require.Less(t, computeImbalance(cluster.sumByTargetShard(t, plan.Target, "1")), 1.1)
}

func TestCreatePlan_BalancesLoad(t *testing.T) {
	t.Parallel()
	const rowCount, whaleRowCount, warmUpWriteCount = 20000, 1000, 3000
	cluster := createCluster(t, postgrestest.StartServers(t, 1), "shop", customerKey, "")
	// Tenant 0 has 5% of the rows and gets half of the writes.
	cluster.executeSQL(t, 0, `INSERT INTO invoices (id, customer_id, tenant_id, account_id)
		SELECT n, n, CASE WHEN n < 1000 THEN 0 ELSE 1 + n % 500 END, n % 50 FROM generate_series(0, 19999) AS n`)

	writerCtx, stopWriter := context.WithCancel(t.Context())
	isWarm := make(chan struct{})
	var writer sync.WaitGroup
	var writeErr error
	writer.Go(func() {
		defer close(isWarm)
		random := rand.New(rand.NewPCG(1, 1))
		for writeIndex := 0; writerCtx.Err() == nil && writeErr == nil; writeIndex++ {
			id := random.IntN(whaleRowCount)
			if writeIndex%2 == 0 {
				id = whaleRowCount + random.IntN(rowCount-whaleRowCount)
			}
			_, writeErr = cluster.conns[0].Exec(t.Context(), "UPDATE invoices SET version = version + 1 WHERE id = $1", id)
			if writeIndex == warmUpWriteCount {
				isWarm <- struct{}{}
			}
		}
	})
	<-isWarm
	plan, err := cluster.createPlan(t, preflight.Request{ShardCount: 8, KeyColumns: accountKey})
	stopWriter()
	writer.Wait()
	require.NoError(t, writeErr)
	require.NoError(t, err)

	require.Positive(t, plan.Before[0].WritesPerSecond)
	require.Equal(t, 1, plan.SplitTenantCount)
	require.Less(t, computeImbalance(cluster.sumByTargetShard(t, plan.Target, "CASE WHEN tenant_id = 0 THEN 19 ELSE 1 END")), 1.35)
	require.Less(t, computeImbalance(cluster.sumByTargetShard(t, plan.Target, "1")), 1.25)
}

func TestCreatePlan_SequenceStartsAboveStoredValues(t *testing.T) {
	t.Parallel()
	cluster := createCluster(t, postgrestest.StartServers(t, 2), "shop", customerKey, "")
	cluster.executeSQL(t, 0, "INSERT INTO invoices (id, customer_id, tenant_id, account_id) VALUES (7000000000000, 1, 1, 1)")
	cluster.executeSQL(t, 1, "SELECT setval('invoice_lines_id_seq', 5000000000000)")
	plan, err := cluster.createPlan(t, preflight.Request{ShardCount: 2, KeyColumns: accountKey})
	require.NoError(t, err)
	nextValues := map[string]int64{}
	for _, sequence := range plan.Sequences {
		nextValues[sequence.Name] = sequence.NextValue
	}
	require.Equal(t, map[string]int64{
		`"public"."invoices_id_seq"`: 7000000000001, `"public"."invoice_lines_id_seq"`: 5000000000001,
	}, nextValues)
}

func TestCreatePlan_WithoutMap(t *testing.T) {
	t.Parallel()
	_, err := preflight.CreatePlan(t.Context(), nil, &shardmap.State{}, preflight.Request{ShardCount: 1, KeyColumns: accountKey})
	require.ErrorContains(t, err, "cluster up")
}
