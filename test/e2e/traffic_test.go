package e2e_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/demo/workload"
	"github.com/pgrekey/pgrekey/test/harness"
)

func TestPlan_ReportsTheTrafficOfAllRouters(t *testing.T) {
	f := startFixture(t, oldShardCount, workload.ShapeText)
	const (
		lookupSQL = "SELECT id FROM invoices WHERE customer_id = $1"
		joinSQL   = "SELECT i.id FROM invoices i JOIN invoice_lines l ON l.customer_id = i.customer_id WHERE i.customer_id = $1 FOR SHARE"
	)
	keyArguments := []string{"--shards", "3", "--key", "tenant_id,account_id"}
	tryMove := func(command string, arguments ...string) (string, error) {
		output, err := f.RunCommand(f.ctx,
			append(append([]string{"reshard", command, "--assume-unique", "all"}, keyArguments...), arguments...)...)
		t.Logf("%s%v", output, err)
		return string(output), err
	}
	explain := func(sql string, arguments ...string) string {
		output, err := f.RunCommand(f.ctx, append([]string{"explain", sql}, arguments...)...)
		require.NoError(t, err)
		t.Logf("%s", output)
		return strings.Join(strings.Fields(string(output)), " ")
	}
	routers := f.getClusterStatus().Routers
	runOnRouter := func(index int, sql string) {
		conn, err := pgx.Connect(f.ctx, routers[index].DSN)
		require.NoError(t, err)
		defer conn.Close(f.ctx)
		_, err = conn.Exec(f.ctx, sql, 987654321)
		require.NoError(t, err)
	}

	// One execution is no live traffic yet.
	runOnRouter(0, lookupSQL)
	runOnRouter(0, joinSQL)
	output, err := tryMove("plan")
	require.NoError(t, err)
	require.Regexp(t, `lookup +\S+ +1 +up to 3 +SELECT id FROM invoices WHERE customer_id = \?`, output)
	require.Contains(t, output, "Warning: the routers would refuse `SELECT i.id FROM invoices i JOIN")
	require.Contains(t, output, "has observed the traffic for only")
	require.Regexp(t, `needs at least [\d.]+ cores on the primaries now, and [\d.]+ after the move, of [1-9]`, output)
	require.NotContains(t, output, "987654321")

	runOnRouter(1, joinSQL)
	for _, command := range []string{"plan", "start"} {
		_, err = tryMove(command)
		require.ErrorContains(t, err, "2 seen) after the move: the statement combines rows")
		require.ErrorContains(t, err, "--allow-broken-traffic")
	}

	resume, err := harness.PauseProcess(routers[1].PID)
	require.NoError(t, err)
	output, err = tryMove("plan", "--json", "--no-default-lookups")
	resume()
	require.NoError(t, err)
	var plan struct {
		Warnings []string
		Traffic  struct{ Findings []struct{ Effect string } }
	}
	require.NoError(t, json.Unmarshal([]byte(output), &plan))
	require.Contains(t, strings.Join(plan.Warnings, "\n"), "the traffic of router router1")
	require.Contains(t, plan.Traffic.Findings, struct{ Effect string }{"fan_out"})

	require.Regexp(t, `ROUTE current customer_id 1 shard: shard1_00\d$`, explain(lookupSQL, "--parameter", "7"))
	require.Contains(t, explain(lookupSQL, keyArguments...), "target tenant_id, account_id a lookup, then those of 3 shards")
	require.Contains(t, explain(joinSQL, keyArguments...), "during both refused")
	require.Contains(t, explain("SELECT id FROM invoices", "--isolation", "SERIALIZABLE"), "must stay on one shard")
	for sql, expected := range map[string]string{
		"SELEC 1": "syntax error", "SELECT 1; SELECT 2": "has 2 statements", "BEGIN": "no route", "TABLE missing": "missing",
	} {
		_, err = f.RunCommand(f.ctx, "explain", sql)
		require.ErrorContains(t, err, expected)
	}

	_, err = tryMove("start", "--allow-broken-traffic", "--wait")
	require.NoError(t, err)
	require.Regexp(t, `"stage": "target", "key": \[ "tenant_id", "account_id" \], "shards": \[ "shard2_00\d" \].*"stage": "now"`,
		explain("SELECT id FROM invoices WHERE tenant_id = 1 AND account_id = 2", "--json"))
}
