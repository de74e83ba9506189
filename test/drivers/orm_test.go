package drivers_test

import (
	"bytes"
	"cmp"
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/shorttest"
	"github.com/pgrekey/pgrekey/internal/demo/experiment"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/test/harness"
)

const maxRefusedPercent = 3

var (
	//go:embed testdata/orm/schema.sql
	billingSchemaSQL string
	//go:embed testdata/orm/seed.sql
	billingSeedSQL string

	// In both lists, a table follows those that it references.
	billingReferenceTables = []string{"currencies", "tenants", "tags", "plans"}
	billingTables          = slices.Concat(billingReferenceTables,
		[]string{"customers", "accounts", "subscriptions", "invoices", "invoice_lines", "payments", "invoice_tags", "jobs"})
)

// ormSuite is a program in testdata/orm that prints a patternResult for each pattern.
type ormSuite struct {
	name, interpreter string
	// probeArguments fail if the ORM is not installed.
	probeArguments, arguments []string
}

var ormSuites = []ormSuite{
	// PGREKEY_TEST_DJANGO_PYTHON selects an interpreter with another version of Django.
	{"Django", cmp.Or(os.Getenv("PGREKEY_TEST_DJANGO_PYTHON"), debianPython),
		[]string{"-c", "import django.db.backends.postgresql.base"}, []string{"-B", "-m", "django_patterns"}},
	{"ActiveRecord", "/usr/bin/ruby", []string{"-e", "gem 'activerecord'; gem 'pg'"}, []string{"active_record/main.rb"}},
}

// ormPhases has the script that leads to each phase from the previous one.
var ormPhases = []struct{ name, script string }{
	{"before the move", ""},
	{"at 50%", "start --wait --allow-broken-traffic --assume-colocated all --assume-unique invoices_number_key " +
		"--table-key accounts=tenant_id,id; cutover --percent 50"},
	{"after the move", "cutover; retire --yes"},
}

// patternResult has the outcomes of one pattern in a transaction and in autocommit mode.
type patternResult struct {
	Name     string
	Outcomes [2]patternOutcome
}

// patternOutcome has an Answer in JSON, or an error.
type patternOutcome struct{ Answer, SQLState, Message string }

func TestORMs_AnswerAsOneServerInEveryPhase(t *testing.T) {
	shorttest.SkipServerTest(t)
	t.Parallel()
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	t.Cleanup(cancel)
	plain := startPlainServer(ctx, t)
	seed := dumpTables(plain)
	expected := map[string][]patternResult{}
	for _, suite := range ormSuites {
		if !plain.isSuccessful(suite.interpreter, suite.probeArguments...) {
			require.Empty(t, os.Getenv("PGREKEY_TEST_ALL_DRIVERS"), "%s is not installed", suite.name)
			t.Skipf("%s is not installed; .ci/run installs it", suite.name)
		}
		expected[suite.name] = suite.runPatterns(plain, seed)
	}

	cluster, router := startBillingCluster(ctx, t)
	initialRefusals := map[string][]string{}
	for phaseIndex, phase := range ormPhases {
		runMoveScript(router, cluster, phase.script)
		assert.Equal(t, dumpSchema(plain), dumpSchema(router), "pg_dump %s", phase.name)
		for _, suite := range ormSuites {
			label := suite.name + " " + phase.name
			refusals := compareResults(t, label, expected[suite.name], suite.runPatterns(router, seed))
			t.Logf("%s: %d of %d patterns refused", label, len(refusals), len(expected[suite.name]))
			if phaseIndex == 0 {
				initialRefusals[suite.name] = refusals
			}
			assert.Subset(t, initialRefusals[suite.name], refusals, "%s: a pattern that worked before the move is refused", label)
			assert.LessOrEqual(t, 100*len(refusals), maxRefusedPercent*len(expected[suite.name]), label)
		}
	}
}

// compareResults asserts that each outcome in actual is the expected one or a refusal, and returns the names of the refused patterns.
func compareResults(t *testing.T, label string, expected, actual []patternResult) (refusals []string) {
	require.Len(t, actual, len(expected), label)
	for patternIndex, result := range actual {
		for modeIndex, outcome := range result.Outcomes {
			expectedOutcome := expected[patternIndex].Outcomes[modeIndex]
			require.Empty(t, expectedOutcome.Message, "%q fails on one server", result.Name)
			if outcome.SQLState != "0A000" {
				assert.Equal(t, expectedOutcome, outcome, "%s: %s", label, result.Name)
			} else if !slices.Contains(refusals, result.Name) {
				refusals = append(refusals, result.Name)
				t.Logf("%s: %q is refused: %s", label, result.Name, strings.Join(strings.Fields(outcome.Message), " "))
			}
		}
	}
	return refusals
}

// runPatterns replaces all rows with seed, and runs the suite.
func (s ormSuite) runPatterns(e *environment, seed map[string][]byte) (results []patternResult) {
	restoreTables(e, seed)
	command := exec.CommandContext(e.ctx, s.interpreter, s.arguments...)
	var standardError strings.Builder
	command.Dir, command.Env, command.Stderr = "testdata/orm", append(e.listVariables(), "PGSSLMODE=prefer"), &standardError
	output, err := command.Output()
	require.NoError(e.t, err, "%s: %s", s.name, &standardError)
	for line := range bytes.Lines(output) {
		var result patternResult
		require.NoError(e.t, json.Unmarshal(line, &result))
		results = append(results, result)
	}
	require.NotEmpty(e.t, results)
	return results
}

func dumpSchema(e *environment) string {
	config, err := pgconn.ParseConfig(e.dsn)
	require.NoError(e.t, err)
	return postgrestest.DumpSchema(e.t, config, "--no-owner", "--no-acl")
}

// dumpTables returns the COPY data of each table.
func dumpTables(e *environment) map[string][]byte {
	conn := connectTo(e, e.dsn).PgConn()
	dump := map[string][]byte{}
	for _, table := range billingTables {
		var data bytes.Buffer
		_, err := conn.CopyTo(e.ctx, &data, "COPY "+table+" TO STDOUT")
		require.NoError(e.t, err)
		dump[table] = data.Bytes()
	}
	return dump
}

func restoreTables(e *environment, dump map[string][]byte) {
	conn := connectTo(e, e.dsn)
	for _, table := range slices.Backward(billingTables) {
		_, err := conn.Exec(e.ctx, "DELETE FROM "+table)
		require.NoError(e.t, err, table)
	}
	for _, table := range billingTables {
		_, err := conn.PgConn().CopyFrom(e.ctx, bytes.NewReader(dump[table]), "COPY "+table+" FROM STDIN")
		require.NoError(e.t, err, table)
	}
}

// startPlainServer starts one server with the billing schema and its rows.
func startPlainServer(ctx context.Context, t *testing.T) *environment {
	server := postgrestest.StartServer(t)
	login := url.UserPassword(server.Credentials.ApplicationUser, server.Credentials.ApplicationPassword)
	_, err := server.Connect(t).Exec(ctx, "GRANT CREATE ON SCHEMA public TO PUBLIC")
	require.NoError(t, err)
	e := &environment{t: t, ctx: ctx, dsn: fmt.Sprintf("postgres://%s@%s/%s?sslmode=prefer", login, server.Address, postgrestest.Database)}
	_, err = connectTo(e, e.dsn).Exec(ctx, billingSchemaSQL+billingSeedSQL)
	require.NoError(t, err)
	return e
}

func startBillingCluster(ctx context.Context, t *testing.T) (*tempcluster.Cluster, *environment) {
	binary, err := harness.BuildBinary(ctx, t.TempDir())
	require.NoError(t, err)
	arguments := []string{"--table-key", "customers=id", "--assume-colocated", "all", "--assume-unique", "invoices_number_key"}
	for _, table := range billingReferenceTables[1:] { // Package tempcluster adds currencies.
		arguments = append(arguments, "--reference-table", table)
	}
	cluster, dsn := startTempCluster(ctx, t, tempcluster.ClusterOptions{
		Binary: binary, ShardCount: oldShardCount, ReplicaCount: 1, RouterCount: 1, Schema: billingSchemaSQL, ExtraArguments: arguments,
	})
	return cluster, &environment{t: t, ctx: ctx, dsn: dsn}
}

func runMoveScript(e *environment, cluster *tempcluster.Cluster, script string) {
	if script == "" {
		return
	}
	steps, err := experiment.ParseScript(script, newShardCount)
	require.NoError(e.t, err)
	for _, step := range steps {
		_, err := cluster.RunCommand(e.ctx, step.Arguments...)
		require.NoError(e.t, err)
	}
}
