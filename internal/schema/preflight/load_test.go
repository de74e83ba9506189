package preflight_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
)

const insertAccountsSQL = `INSERT INTO invoices (id, customer_id, tenant_id, account_id) SELECT n, n, n % 100, n % 7 FROM generate_series(0, 1999) AS n`

// writeUntilDone repeats an update of the row whose id is the SQL expression of n, until the returned function is called.
func (c *testCluster) writeUntilDone(t *testing.T, idExpression string) (stop func()) {
	statement := fmt.Sprintf("UPDATE invoices SET version = version + 1 FROM CAST($1 AS int) AS n WHERE id = %s", idExpression)
	isWarm, isDone, result := make(chan struct{}), make(chan struct{}), make(chan error)
	go func() {
		var err error
		for writeIndex := 0; ; writeIndex++ {
			if writeIndex == 1000 {
				close(isWarm)
			}
			select {
			case <-isDone:
				result <- err
				return
			default:
			}
			if err == nil {
				_, err = c.conns[0].Exec(t.Context(), statement, writeIndex)
			}
		}
	}()
	<-isWarm
	return func() {
		close(isDone)
		require.NoError(t, <-result)
	}
}

func TestCreatePlan_IsolatesHotRow(t *testing.T) {
	t.Parallel()
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		cluster := createCluster(t, postgrestest.StartServers(t, 1), "shop", customerKey, "")
		cluster.executeSQL(t, 0, insertAccountsSQL)
		// One row of tenant 42 and account 2 gets half of the writes, also during the planning.
		stop := cluster.writeUntilDone(t, "CASE WHEN n % 2 = 0 THEN 142 ELSE n * 37 % 2000 END")
		plan, err := cluster.createPlan(t, preflight.Request{ShardCount: 4, KeyColumns: accountKey})
		stop()
		require.NoError(t, err)

		require.Len(t, plan.Warnings, 1)
		require.Regexp(t, `^\(tenant_id, account_id\) = \(42, 2\) has (4[6-9]|5[0-2])% of the writes, .* it gets shard4_003 to itself$`,
			plan.Warnings[0])
		require.Equal(t, []float64{0, 0, 0, 3}, cluster.sumByTargetShard(t, plan.Target, "((tenant_id, account_id) = (42, 2))::int"))
		require.Equal(t, 3.0, cluster.sumByTargetShard(t, plan.Target, "1")[3])
		require.Equal(t, "42", plan.HeaviestTenants[0].Value)
		require.Equal(t, 100, plan.SampledTenantCount)
		require.InDelta(t, 2, plan.Summarize().WriteRatio, 0.15)
		var text strings.Builder
		require.NoError(t, plan.WriteText(&text))
		require.Regexp(t, `HEAVIEST tenant_id.*\n42 .* split over \d shards\n(?s:.*)NEW SHARD.*\nshard4_003 .*/s +1\n`, text.String())
	})
}

func TestCreatePlan_ReadsTransactionIDsWithoutTheLog(t *testing.T) {
	t.Parallel()
	cluster := createCluster(t, postgrestest.StartServers(t, 1), "shop", customerKey, "")
	cluster.executeSQL(t, 0, insertAccountsSQL)
	login := cluster.servers[0].Credentials.BuildAdministratorLogin()
	cluster.executeSQL(t, 0,
		fmt.Sprintf(`CREATE ROLE mover LOGIN REPLICATION PASSWORD 'secret' IN ROLE pg_read_all_stats, pg_signal_backend, %s;
		GRANT SET ON PARAMETER session_replication_role TO mover; REVOKE EXECUTE ON FUNCTION pg_read_binary_file(text, bigint, bigint, boolean) FROM %[1]s`,
			login.Name))
	login.Role = auth.Role{Name: "mover", Password: "secret"}
	cluster.state.Groups["shard1_000"].Attachment = &shardmap.Attachment{Addresses: []string{cluster.servers[0].Address}, Login: login}
	// The rows of tenant 42 get half of the writes.
	stop := cluster.writeUntilDone(t, "CASE WHEN n % 2 = 0 THEN 42 + n * 50 % 2000 ELSE n * 37 % 2000 END")
	plan, err := cluster.createPlan(t, preflight.Request{ShardCount: 4, KeyColumns: accountKey})
	stop()
	require.NoError(t, err)
	require.Positive(t, plan.SampledWriteCount)
	require.Equal(t, "42", plan.HeaviestTenants[0].Value)
	requireSubstrings(t, plan.Warnings, []string{"GRANT EXECUTE ON FUNCTION pg_read_binary_file"})
}
