package e2e_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/shorttest"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/test/harness"
)

// adAnalyticsVariable names the file db/structure.sql of github.com/citusdata/citus-example-ad-analytics.
const adAnalyticsVariable = "PGREKEY_TEST_AD_ANALYTICS_SCHEMA"

// startSchemaFixture is startFixture for a schema file with its rows, and no dataset. arguments has the key of `cluster up`.
func startSchemaFixture(t *testing.T, schema, arguments string) *fixture {
	t.Helper()
	shorttest.SkipServerTest(t)
	clusterSlots <- struct{}{}
	t.Cleanup(func() { <-clusterSlots })
	ctx, cancel := context.WithTimeout(interruptContext, *testTimeout)
	t.Cleanup(cancel)
	cluster, err := tempcluster.CreateCluster(tempcluster.ClusterOptions{Binary: binaryPath})
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			harness.SaveLogs(t, cluster)
		}
		require.NoError(t, cluster.Destroy())
	})
	schemaPath := filepath.Join(t.TempDir(), "schema.sql")
	require.NoError(t, os.WriteFile(schemaPath, []byte(schema), 0o600))
	f := &fixture{Testbed: &tempcluster.Testbed{Cluster: cluster}, t: t, ctx: ctx}
	f.runCommand(fmt.Sprintf("cluster up --shards %d --schema %s %s", oldShardCount, schemaPath, arguments))
	return f
}

func (f *fixture) runCommand(line string) []byte {
	f.t.Helper()
	output, err := f.RunCommand(f.ctx, strings.Fields(line)...)
	require.NoError(f.t, err)
	return output
}

// runUnderPgbench runs commands while pgbench repeats script without an error, and returns the number of repetitions.
func (f *fixture) runUnderPgbench(script string, commands ...string) int64 {
	f.t.Helper()
	pgbench := f.createClientCommand("pgbench", "--no-vacuum", "--client=4", "--rate=100", "--time=3600", "--file=-", "--protocol=prepared")
	var output bytes.Buffer
	pgbench.Stdin, pgbench.Stdout, pgbench.Stderr = strings.NewReader(script), &output, &output
	require.NoError(f.t, pgbench.Start())
	for _, command := range commands {
		f.waitForDuration(soakDuration)
		f.runCommand(command)
	}
	f.waitForDuration(soakDuration)
	require.NoError(f.t, pgbench.Process.Signal(syscall.SIGALRM))
	require.NoError(f.t, pgbench.Wait(), &output)
	require.Contains(f.t, output.String(), "number of failed transactions: 0 ")
	match := regexp.MustCompile(`actually processed: ([1-9]\d*)`).FindStringSubmatch(output.String())
	require.NotNil(f.t, match, &output)
	count, err := strconv.ParseInt(match[1], 10, 64)
	require.NoError(f.t, err)
	return count
}

// rekeyUnderLoad moves the cluster with arguments. Each of countQueries must then add up
// to the number of repetitions of script, and both layouts must have the same rows.
func (f *fixture) rekeyUnderLoad(arguments, script string, countQueries ...string) {
	f.t.Helper()
	start := fmt.Sprintf("reshard start --wait --shards %d %s", newShardCount, arguments)
	repetitionCount := f.runUnderPgbench(script, start, "reshard cutover --percent 50", "reshard cutover")
	f.runCommand("reshard verify")
	oldShards, newShards := f.connectPrimaries(tempcluster.LayoutCurrent), f.connectPrimaries(tempcluster.LayoutTarget)
	rowCount := 0
	for _, table := range queryColumn[string](f, newShards[:1],
		"SELECT format('%I.%I', schemaname, tablename) FROM pg_tables WHERE schemaname = 'public'") {
		query := "SELECT t::text FROM " + table + " AS t"
		oldRows, newRows := queryColumn[string](f, oldShards, query), queryColumn[string](f, newShards, query)
		require.True(f.t, slices.Equal(slices.Sorted(slices.Values(oldRows)), slices.Sorted(slices.Values(newRows))),
			"the layouts differ in table %s", table)
		rowCount += len(newRows)
	}
	repetitionCount += f.runUnderPgbench(script, "reshard retire --yes")
	for _, query := range countQueries {
		var sum int64
		for _, count := range queryColumn[int64](f, newShards, query) {
			sum += count
		}
		require.Equal(f.t, repetitionCount, sum, query)
	}
	f.t.Logf("%d rows match; the script ran %d times", rowCount, repetitionCount)
}

// tpcbScript is pgbench's own script with the branch in each statement. It has no transaction, whose writes would be on several shards.
const tpcbScript = `\set bid random(1, 3)
\set aid (:bid - 1) * 100000 + random(1, 2000)
\set tid (:bid - 1) * 10 + random(1, 10)
UPDATE pgbench_accounts SET abalance = abalance + 1 WHERE aid = :aid AND bid = :bid;
SELECT abalance FROM pgbench_accounts WHERE aid = :aid \gset
UPDATE pgbench_tellers SET tbalance = tbalance + 1 WHERE tid = :tid AND bid = :bid;
UPDATE pgbench_branches SET bbalance = bbalance + 1 WHERE bid = :bid;
INSERT INTO pgbench_history (tid, bid, aid, delta, mtime) VALUES (:tid, :bid, :aid, 1, CURRENT_TIMESTAMP);
`

func TestSchemas_PgbenchIsRekeyedUnderLoad(t *testing.T) {
	t.Parallel()
	server := postgrestest.StartServer(t)
	runProgram := func(program string, arguments ...string) string {
		command := server.Installation.CreateClientCommand(t.Context(), server.Connector, server.Address,
			postgrestest.Database, program, arguments...)
		command.Env = append(command.Env, "PGOPTIONS=")
		output, err := command.Output()
		require.NoError(t, err, program)
		return string(output)
	}
	runProgram("pgbench", "--initialize", "--scale=3")
	runProgram("psql", "--no-psqlrc", "--command=DELETE FROM pgbench_accounts WHERE aid % 100000 > 10000")
	f := startSchemaFixture(t, runProgram("pg_dump", "--no-owner"),
		"--key bid --assume-unique pgbench_accounts_pkey --assume-unique pgbench_tellers_pkey")
	f.rekeyUnderLoad("--key aid --table-key pgbench_tellers=tid --table-key pgbench_branches=bid", tpcbScript,
		"SELECT abalance::bigint FROM public.pgbench_accounts", "SELECT tbalance::bigint FROM public.pgbench_tellers",
		"SELECT bbalance::bigint FROM public.pgbench_branches", "SELECT count(*) FROM public.pgbench_history")
}

const adAnalyticsRows = `
INSERT INTO companies SELECT n, 'company', '', '2020-01-01', '2020-01-01' FROM generate_series(0, 19) AS n;
INSERT INTO users SELECT n, n % 20, '', n || '@example.com', '2020-01-01', '2020-01-01' FROM generate_series(0, 99) AS n;
INSERT INTO campaigns SELECT n, n % 20, 'campaign', 'cost_per_click', 'running', 0, '{a,b}', '2020-01-01', '2020-01-01' FROM generate_series(0, 99) AS n;
INSERT INTO ads SELECT n, n % 20, n % 100, 'ad', '', '', 0, 0, '2020-01-01', '2020-01-01' FROM generate_series(0, 999) AS n;
INSERT INTO impressions SELECT md5(n::text)::uuid, n % 20, n % 1000, '2020-01-01', '', 0.5, '10.0.0.1', '{"a": 1}' FROM generate_series(0, 49999) AS n;`

const adAnalyticsScript = `\set ad random(0, 999)
\set company :ad % 20
\set campaign :ad % 100
BEGIN;
INSERT INTO clicks (company_id, ad_id, clicked_at, site_url, user_ip, user_data) VALUES (:company, :ad, now(), '', '::1', '{}');
UPDATE ads SET clicks_count = clicks_count + 1, updated_at = now() WHERE company_id = :company AND id = :ad;
DELETE FROM impressions WHERE company_id = :company AND ad_id = :ad AND random() < 0.1;
END;
UPDATE campaigns SET monthly_budget = monthly_budget + 1 WHERE company_id = :company AND id = :campaign;
SELECT name FROM companies WHERE id = :company \gset
`

func TestSchemas_AdAnalyticsIsRekeyedUnderLoad(t *testing.T) {
	t.Parallel()
	path := os.Getenv(adAnalyticsVariable)
	if path == "" {
		t.Skipf("%s is not set; `make test-ad-analytics` runs this test", adAnalyticsVariable)
	}
	schema, err := os.ReadFile(path)
	require.NoError(t, err)
	schema = regexp.MustCompile(`(?m)^.* EXTENSION .*citus.*$`).ReplaceAll(schema, nil)
	f := startSchemaFixture(t, string(schema)+adAnalyticsRows, "--key company_id --table-key companies=id --assume-unique all")
	f.rekeyUnderLoad("--key ad_id --table-key ads=id --table-key campaigns=id --table-key companies=id --table-key users=company_id",
		adAnalyticsScript,
		"SELECT count(*) FROM public.clicks", "SELECT clicks_count FROM public.ads", "SELECT monthly_budget::bigint FROM public.campaigns")
}

func TestSchemas_ConflictIsListedAndResolved(t *testing.T) {
	t.Parallel()
	f := startSchemaFixture(t,
		`CREATE TABLE visits (day date, customer_id numeric, region char(4), code text, PRIMARY KEY (customer_id, day), UNIQUE (day, region, code))
			PARTITION BY RANGE (day);
		CREATE TABLE early_visits PARTITION OF visits FOR VALUES FROM (MINVALUE) TO ('2020-02-01');
		CREATE TABLE late_visits PARTITION OF visits DEFAULT;
		INSERT INTO visits SELECT '2020-01-01'::date + n, n / 10.0, 'eu', 'a' FROM generate_series(1, 100) AS n`,
		"--key customer_id --assume-unique all")
	f.runCommand(fmt.Sprintf("reshard start --wait --shards %d --key day,region --assume-unique all", newShardCount))
	conn := f.connectRouter(0)
	_, err := conn.Exec(f.ctx, "ALTER TABLE visits DROP code")
	require.ErrorContains(t, err, "0A000")
	_, err = conn.Exec(f.ctx, "TRUNCATE visits")
	require.ErrorContains(t, err, "0A000")
	// Each old shard accepts the first of these rows that it gets.
	for customerID := range 20 {
		f.executeSQL(conn, "INSERT INTO visits VALUES ('2019-01-01', $1, 'us', 'b') ON CONFLICT DO NOTHING", fmt.Sprint(customerID, ".50"))
	}
	cutover := f.startScript("cutover")
	f.waitUntil("only the range of the duplicate is left", func() bool {
		status := f.getMoveStatus()
		return status.MovedRangeCount == status.RangeCount-1
	})
	// Both layouts serve rows now, so these statements must hide the follower rows of every partition.
	require.EqualValues(t, 1, f.executeSQL(conn, "UPDATE visits SET code = 'c' WHERE customer_id = 5.00"))
	require.Equal(t, []int64{102, 32}, []int64{
		queryColumn[int64](f, []*pgx.Conn{conn}, "SELECT count(*) FROM visits")[0],
		queryColumn[int64](f, []*pgx.Conn{conn}, "SELECT count(*) FROM early_visits")[0],
	})

	require.Equal(t, 2, bytes.Count(f.runCommand("reshard conflicts list"), []byte(`"day":"2019-01-01"`)))
	var listed struct {
		Conflicts []struct{ Rows []struct{ ID string } }
	}
	require.NoError(t, json.Unmarshal(f.runCommand("reshard conflicts list --json"), &listed))
	require.Contains(t, string(f.runCommand("reshard conflicts resolve --yes --delete-row "+listed.Conflicts[0].Rows[1].ID)), "2019-01-01")
	require.NoError(t, <-cutover)
	require.Len(t, queryColumn[string](f, []*pgx.Conn{conn}, "SELECT code FROM visits WHERE day = '2019-01-01' AND region = 'us  '"), 1)
	f.runCommand("reshard retire --yes")
}
