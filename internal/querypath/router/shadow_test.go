package router_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/cluster/rpc"
	"github.com/pgrekey/pgrekey/internal/control/traffic"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/querypath/router"
	"github.com/pgrekey/pgrekey/internal/sql/shadow"
)

// The report predicts a move from customer_id to tenant_id, and the same router then confirms each prediction.
func TestRun_ShadowReportPredictsTheRefusals(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	c := startClusterWithSchema(t, 2, 2, router.Options{AdminListener: listener},
		"CREATE TABLE tokens (id uuid DEFAULT gen_random_uuid(), customer_id bigint, tenant_id bigint, UNIQUE (customer_id, id));"+
			"GRANT SELECT (id), UPDATE (total) ON items TO "+columnRole)
	c.grantColumnRole()
	conn, tenantIDs := c.openConnection(), c.listTenants(targetRangeCount)
	first, second := tenantIDs[0], tenantIDs[0]
	for index := 0; findKeyShard(c.target, second) == findKeyShard(c.target, first); index++ {
		second = tenantIDs[index]
	}
	formatTransfer := func(level string, from, to int64) string {
		const update = "UPDATE items SET body = 'secret' WHERE customer_id = 1 AND tenant_id = %d;"
		return fmt.Sprintf("BEGIN ISOLATION LEVEL %s;"+update+update+"COMMIT", level, from, to)
	}
	const join = "SELECT FROM items JOIN codes USING (%s) WHERE customer_id = 1"
	scenarios := []struct {
		sql    string
		effect shadow.Effect
	}{
		{fmt.Sprintf("SELECT 1 FROM items WHERE customer_id = 1 AND tenant_id = %d /* secret */", first), ""},
		{fmt.Sprintf("/* pgrekey: tenant_id = %d */ SELECT rank() OVER (), 2 AS hinted FROM items WHERE customer_id = 1", first), ""},
		{"SELECT id FROM items WHERE customer_id = 1 AND body = 'secret'", shadow.EffectFanOut},
		{fmt.Sprintf(join, "customer_id, tenant_id"), shadow.EffectFanOut},
		{fmt.Sprintf(join, "customer_id"), shadow.EffectGather},
		{fmt.Sprintf(join, "customer_id") + " FOR SHARE", shadow.EffectRefused},
		{"SELECT rank() OVER () FROM items WHERE customer_id = 1", shadow.EffectGather},
		{"INSERT INTO reviews (customer_id, tenant_id) VALUES (1, 1 + 1)", shadow.EffectGather},
		{"WITH added AS (INSERT INTO reviews VALUES (1, 1 + 1)) SELECT", shadow.EffectRefused},
		{fmt.Sprintf("INSERT INTO reviews VALUES (1, %d), (1, %d)", first, second), shadow.EffectSpansShards},
		{formatTransfer("READ COMMITTED", first, second), shadow.EffectSpansShards},
		{formatTransfer("REPEATABLE READ", first, second), shadow.EffectRefused},
		{"INSERT INTO tokens VALUES (md5(random()::text)::uuid, 1, 1)", shadow.EffectKeySearch},
		{"UPDATE items SET tenant_id = 1 WHERE customer_id = 1 AND tenant_id = 1 " +
			"RETURNING (SELECT code FROM codes WHERE customer_id = 1 AND tenant_id = 1)", shadow.EffectKeyChangeRefused},
		{formatTransfer("SERIALIZABLE", first, first), ""},
		{"SET LOCAL ROLE " + columnRole + "; UPDATE items SET total = 1 WHERE id = 1", shadow.EffectFanOut},
		{"SET LOCAL ROLE " + columnRole + "; SELECT id FROM items WHERE id = 1", shadow.EffectFanOut}, // Its grant makes the move cut all ranges at once.
	}
	collector := traffic.Collector{Credentials: c.servers[0].Credentials, ListRouters: func(context.Context) ([]shardmap.Router, error) {
		return []shardmap.Router{{AdminAddress: listener.Addr().String()}}, nil
	}}
	isKnown := map[uint64]bool{}
	for _, scenario := range scenarios {
		for range 3 {
			executeSQL(t, conn, scenario.sql, pgx.QueryExecModeSimpleProtocol)
		}
		report, err := collector.CollectReport(t.Context(), c.target)
		require.NoError(t, err)
		require.Empty(t, report.RouterErrors)
		var effect shadow.Effect
		for _, finding := range report.Findings {
			if !isKnown[finding.Fingerprint] {
				require.Empty(t, effect, scenario.sql)
				require.InDelta(t, 3, finding.Count, 0.01, scenario.sql)
				isKnown[finding.Fingerprint], effect = true, finding.Effect
			}
		}
		require.Equal(t, scenario.effect, effect, scenario.sql)
		encoded, err := json.Marshal(report)
		require.NoError(t, err)
		require.NotContains(t, string(encoded), "secret")
	}

	client := rpc.NewHTTPClient(c.servers[0].Credentials)
	_, err = rpc.CallJSON[shadow.Report](t.Context(), client, http.MethodPost, listener.Addr().String(), shadow.Path, "no layout")
	require.ErrorContains(t, err, "400")
	client = rpc.NewHTTPClient(c.servers[0].Credentials)
	client.Transport.(*http.Transport).TLSClientConfig.Certificates = nil
	_, err = rpc.CallJSON[shadow.Report](t.Context(), client, http.MethodPost, listener.Addr().String(), shadow.Path, c.target)
	require.Error(t, err, "the listener requires the client certificate")

	c.startSingleCutMove()
	for _, tenantID := range tenantIDs {
		c.freezeTenant(tenantID).commitCut()
	}
	for _, scenario := range scenarios {
		if err := tryExecute(t, conn, scenario.sql, pgx.QueryExecModeSimpleProtocol); scenario.effect == shadow.EffectRefused {
			requireCode(t, "0A000", err)
			executeSQL(t, conn, "ROLLBACK")
		} else {
			require.NoError(t, err, scenario.sql)
		}
	}
}
