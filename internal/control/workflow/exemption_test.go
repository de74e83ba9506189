package workflow_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
)

const (
	// clientSettingsSQL has the settings under which the rows of constraintCases satisfy their validated constraints.
	clientSettingsSQL = "SET TimeZone = 'Pacific/Kiritimati'; SET app.region = 'eu'"

	constraintSchema = `GRANT CREATE ON SCHEMA public TO PUBLIC; SET ROLE app;
		CREATE DOMAIN postal_code AS text; CREATE DOMAIN key_code AS text; CREATE DOMAIN tag AS text; CREATE TYPE label AS (tags tag[]);
		CREATE DOMAIN required AS int NOT NULL;
		CREATE DOMAIN midnight AS timestamptz CHECK (VALUE::time = '00:00');
		CREATE FUNCTION get_limit() RETURNS int IMMUTABLE RETURN 9;
		CREATE FUNCTION is_small(int) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RETURN $1 < get_limit(); END';
		CREATE TABLE reference_days (day timestamptz PRIMARY KEY CHECK (day::time = '00:00')); INSERT INTO reference_days VALUES ('2026-01-02');`

	constraintsQuery = `SELECT concat_ws(' ', conrelid::regclass, conname, pg_get_constraintdef(oid), obj_description(oid, 'pg_constraint'))
		FROM pg_constraint WHERE connamespace = 'public'::regnamespace AND conname NOT IN ('required_not_null', 'reparsed') ORDER BY 1`
)

// constraintCase is a table whose committed rows an applier's session would refuse.
type constraintCase struct {
	// column is the definition of the column "value".
	table, column, storedValue, refusedValue string
	// laterSQL runs after the rows are stored.
	laterSQL string
	// isReadOnly is true if PostgreSQL refuses every update of those rows.
	isReadOnly, isPartitioned bool
	minVersion                int
}

var constraintCases = []constraintCase{
	{table: "zoned", column: "timestamptz CHECK (value::date = '2026-01-02')", storedValue: "'2026-01-02'", refusedValue: "'2026-01-01'",
		isPartitioned: true, laterSQL: "COMMENT ON CONSTRAINT zoned_value_check ON zoned IS 'It''s local'"},
	{table: "zoned_domain", column: "midnight", storedValue: "'2026-01-02'", refusedValue: "'2026-01-02 01:00'"},
	{table: "by_role", column: "name CHECK (value = current_user) NO INHERIT", storedValue: "'app'", refusedValue: "'other'"},
	{table: "by_setting", column: "text CHECK (value = current_setting('app.region'))", storedValue: "'eu'", refusedValue: "'us'"},
	{table: "by_search_path", column: "int CHECK (is_small(value))", storedValue: "1", refusedValue: "10"},
	{table: "replaced", column: "int CHECK (value < get_limit())", storedValue: "8", refusedValue: "8", isReadOnly: true,
		laterSQL: "CREATE OR REPLACE FUNCTION get_limit() RETURNS int IMMUTABLE RETURN 5"},
	{table: "unvalidated", column: "varchar", storedValue: "'old'", refusedValue: "'old'", isReadOnly: true,
		laterSQL: "ALTER TABLE unvalidated ADD CONSTRAINT reparsed CHECK (value IN ('a', 'b')) NOT VALID"},
	{table: "unvalidated_domain", column: "postal_code, UNIQUE (customer_id, tenant_id, value) DEFERRABLE", storedValue: "'old'",
		refusedValue: "'new'", laterSQL: "ALTER DOMAIN postal_code ADD CHECK (length(VALUE) = 5) NOT VALID"},
	{table: "unvalidated_key", column: "key_code", storedValue: "'old'", refusedValue: "'new'",
		laterSQL: `ALTER TABLE unvalidated_key DROP CONSTRAINT unvalidated_key_pkey, ADD PRIMARY KEY (customer_id, tenant_id, value);
			ALTER DOMAIN key_code ADD CHECK (length(VALUE) = 5) NOT VALID`},
	{table: "nested_domain", column: "label", storedValue: "'({old})'", refusedValue: "'({new})'",
		laterSQL: "ALTER DOMAIN tag ADD CHECK (length(VALUE) = 5) NOT VALID"},
	{table: "null_in_domain", column: "required", storedValue: "(SELECT value FROM null_in_domain WHERE false)", refusedValue: "NULL"},
	{table: "unvalidated_null", column: "int", storedValue: "NULL", refusedValue: "NULL", isReadOnly: true, minVersion: 18,
		laterSQL: "ALTER TABLE unvalidated_null ADD NOT NULL value NOT VALID"},
}

func (c *constraintCase) formatSchema() string {
	partitioning := ""
	if c.isPartitioned {
		partitioning = fmt.Sprintf("PARTITION BY RANGE (tenant_id); CREATE TABLE %s_low PARTITION OF %[1]s FOR VALUES FROM (0) TO (99)", c.table)
	}
	return fmt.Sprintf(`CREATE TABLE %s (customer_id int, tenant_id int, version int, value %s, PRIMARY KEY (customer_id, tenant_id)) %s;
		INSERT INTO %[1]s SELECT owner, owner, 0, %[4]s FROM generate_series(1, %d) AS owner; %s;`,
		c.table, c.column, partitioning, c.storedValue, migrationOwnerCount, c.laterSQL)
}

// newRoutedFixture is newFixture with a router.
func newRoutedFixture(t *testing.T, schemaSQL string) *migrationFixture {
	t.Helper()
	f := &migrationFixture{fixture: newFixture(t, schemaSQL)}
	f.routerAddress = f.startRouter(f.store.view)
	f.client = f.connectRouter(f.routerAddress)
	return f
}

// requireShardedRows requires that the shards of each layout together return the oracle's rows for query.
func (f *fixture) requireShardedRows(query string) {
	f.t.Helper()
	for _, shards := range f.layouts {
		f.requireOracleRows(query, shards...)
	}
}

func (f *fixture) requireOracleRows(query string, shards ...string) {
	f.t.Helper()
	var actual []string
	for _, shard := range shards {
		actual = append(actual, f.queryTexts(f.conns[shard], query)...)
	}
	expected := f.queryTexts(f.oracle, query)
	slices.Sort(actual)
	slices.Sort(expected)
	require.NotEmpty(f.t, expected)
	for index := range min(len(expected), len(actual)) {
		require.Equal(f.t, expected[index], actual[index], "%.60s on %v", query, shards)
	}
	require.Equal(f.t, len(expected), len(actual), "row count of %.60s on %v", query, shards)
}

func TestWorkflow_AcceptsEveryCommittedRow(t *testing.T) {
	t.Parallel()
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		version := postgrestest.FindInstallation(t).MajorVersion
		cases := slices.DeleteFunc(slices.Clone(constraintCases), func(c constraintCase) bool { return c.minVersion > version })
		schema := clientSettingsSQL + ";" + constraintSchema
		for _, c := range cases {
			schema += c.formatSchema()
		}
		f := newRoutedFixture(t, schema+"RESET ROLE")
		f.run(clientSettingsSQL)
		f.executeSQL(f.oracle, "SET ROLE app")
		updateAndVerify := func() {
			for _, c := range cases {
				if !c.isReadOnly {
					f.runForOwners("UPDATE " + c.table + " SET version = version + 1 WHERE OWNED")
				}
				_, err := f.client.Exec(t.Context(), "UPDATE "+c.table+" SET value = "+c.refusedValue+" WHERE customer_id = 1 AND tenant_id = 1")
				require.Contains(t, []string{"23502", "23514"}, postgres.GetSQLState(err), c.table)
			}
			f.runRequest(shardmap.CommandVerify, 0)
			for _, c := range cases {
				f.requireShardedRows("SELECT ROW(tenant_id, version, value)::text FROM " + c.table)
			}
		}

		f.startMove()
		f.waitUntilStreaming()
		for _, shard := range f.layouts[1] {
			f.executeSQL(f.conns[shard], clientSettingsSQL)
		}
		updateAndVerify()
		f.runRequest(shardmap.CommandCutover, 100)
		// Only one old shard now replaces the constraint, and the shards must still count as equal.
		f.run("UPDATE zoned SET version = 100 WHERE customer_id = 1 AND tenant_id = 1")
		f.runRequest(shardmap.CommandVerify, 0)
		f.run("CREATE TABLE zoned_high PARTITION OF zoned FOR VALUES FROM (99) TO (200)")
		updateAndVerify()
		f.resynchronizeRows()
		f.runRequest(shardmap.CommandRollback, 0)
		updateAndVerify()
		f.runRequest(shardmap.CommandAbort, 0)
		for shard, conn := range f.conns {
			require.Equal(t, f.queryTexts(f.oracle, constraintsQuery), f.queryTexts(conn, constraintsQuery), shard)
		}
		_, err := f.workflow.CreatePlan(t.Context(), preflight.Request{ShardCount: 2, KeyColumns: []string{"tenant_id"}})
		require.NoError(t, err)
	})
}
