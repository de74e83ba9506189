package sqlroute_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

func TestPlanner_GetPlan_Classification(t *testing.T) {
	t.Parallel()
	type plan = sqlroute.Plan
	createSet := func(tag string, setting sqlroute.Setting) plan {
		return plan{Kind: sqlroute.KindSet, CommandTag: tag, Name: setting.Name, Settings: []sqlroute.Setting{setting}}
	}
	shardMap := createMap(t, listTestTables(), stateNoMove)
	for sql, expected := range map[string]plan{
		" ; -- nothing": {Kind: sqlroute.KindEmpty},
		"SELECT 1":      {Kind: sqlroute.KindAnyShard, CommandTag: "SELECT"},
		"SELECT pg_catalog.format_type(atttypid, NULL) FROM pg_attribute, information_schema.tables, currencies": {
			Kind: sqlroute.KindAnyShard, CommandTag: "SELECT",
		},
		"SELECT $3 FROM Invoices WHERE id = 1":           {Kind: sqlroute.KindRead, CommandTag: "SELECT", ParameterCount: 3},
		"SELECT * FROM invoices WHERE id = 1":            {Kind: sqlroute.KindRead, CommandTag: "SELECT"},
		"SELECT (SELECT id FROM invoices FOR KEY SHARE)": {Kind: sqlroute.KindLockingRead, CommandTag: "SELECT"},
		"WITH d AS (DELETE FROM lines) SELECT 1":         {Kind: sqlroute.KindWrite, CommandTag: "SELECT"},
		"EXPLAIN ANALYZE UPDATE lines SET total = 1":     {Kind: sqlroute.KindWrite, CommandTag: "EXPLAIN"},
		"BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY": {
			Kind: sqlroute.KindBegin, CommandTag: "BEGIN", IsolationLevel: "repeatable read", IsReadOnly: true,
		},
		"START TRANSACTION READ WRITE": {Kind: sqlroute.KindBegin, CommandTag: "START TRANSACTION"},
		"END AND CHAIN":                {Kind: sqlroute.KindCommit, CommandTag: "COMMIT", IsChained: true},
		"ABORT":                        {Kind: sqlroute.KindRollback, CommandTag: "ROLLBACK"},
		`SAVEPOINT "A"`:                {Kind: sqlroute.KindSavepoint, CommandTag: "SAVEPOINT", Name: "A"},
		"RELEASE A":                    {Kind: sqlroute.KindRelease, CommandTag: "RELEASE", Name: "a"},
		"ROLLBACK TO a":                {Kind: sqlroute.KindRollbackTo, CommandTag: "ROLLBACK", Name: "a"},
		"SET TRANSACTION ISOLATION LEVEL SERIALIZABLE": {
			Kind: sqlroute.KindSetTransaction, CommandTag: "SET", IsolationLevel: "serializable",
		},
		"SET transaction_read_only = true": {Kind: sqlroute.KindSetTransaction, CommandTag: "SET", IsReadOnly: true},
		"SET CONSTRAINTS ALL DEFERRED":     {Kind: sqlroute.KindSetTransaction, CommandTag: "SET CONSTRAINTS"},
		`SET search_path = "$user", Billing, 'A b'`: createSet("SET",
			sqlroute.Setting{Name: "search_path", Value: `"$user", billing, "A b"`}),
		"SET LOCAL TIME ZONE -7": createSet("SET", sqlroute.Setting{Name: "timezone", Value: "-7", IsLocal: true}),
		"SET synchronous_commit = remote_apply": createSet("SET",
			sqlroute.Setting{Name: "synchronous_commit", Value: "remote_apply"}),
		"RESET ROLE": createSet("RESET", sqlroute.Setting{Name: "role", IsReset: true}),
		"SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY": {
			Kind: sqlroute.KindSet, CommandTag: "SET", Settings: []sqlroute.Setting{{Name: "default_transaction_read_only", Value: "on"}},
		},
		"RESET ALL":      {Kind: sqlroute.KindResetAll, CommandTag: "RESET"},
		"SHOW TIME ZONE": {Kind: sqlroute.KindShow, CommandTag: "SHOW", Name: "timezone"},
		"DISCARD ALL":    {Kind: sqlroute.KindDiscardAll, CommandTag: "DISCARD ALL"},
		"DISCARD TEMP":   {Kind: sqlroute.KindNoOperation, CommandTag: "DISCARD TEMP"},
		"DEALLOCATE s1":  {Kind: sqlroute.KindDeallocate, CommandTag: "DEALLOCATE", Name: "s1"},
		"DEALLOCATE ALL": {Kind: sqlroute.KindDeallocate, CommandTag: "DEALLOCATE ALL"},
		"CLOSE ALL":      {Kind: sqlroute.KindCloseCursor, CommandTag: "CLOSE CURSOR ALL"},
	} {
		actual, err := sqlroute.NewPlanner().GetPlan(shardMap, defaultSearchPath, sql)
		require.NoError(t, err, sql)
		expected.SQL, expected.Fingerprint = sql, actual.Fingerprint
		require.EqualExportedValues(t, &expected, actual, sql)
	}
}

func TestPlanner_GetPlan_Refusals(t *testing.T) {
	t.Parallel()
	shardMap := createMap(t, listTestTables(), stateNoMove)
	for _, test := range []struct{ sql, code, reason string }{
		{"SELECT 1 FROM invoices WHERE id = 1 1", "42601", `syntax error at or near "1"`},
		{"SELECT 1; SELECT 2", "42601", "multiple commands"},
		{"SELECT 1\x00; DROP TABLE lines", "22021", "invalid byte sequence"},
		{"SELECT '\xff'", "22021", "invalid byte sequence"},
		{"SELECT $0", "54000", "$0"},
		{"SELECT * FROM open_invoices", "42P01", `"open_invoices"`},
		{`SELECT * FROM "Customers"`, "42P01", `"Customers"`},
		{"SELECT 1 ORDER BY (SELECT 1 FROM pgrekey.range_state)", "42P01", "pgrekey.range_state"},
		{"/* comment */ reindex table lines", "0A000", "REINDEX statement is not supported"},
		{"VACUUM (FULL) lines", "0A000", "VACUUM FULL is not supported"},
		{"SELECT setval('numbers', 1) WHERE false", "0A000", "setval"},
		{"CREATE TEMPORARY TABLE scratch (x int)", "0A000", "temporary objects"},
		{"DROP TRIGGER pgrekey_check_row ON lines", "0A000", "reserved for pgrekey"},
		{"ALTER ROLE app RENAME TO other", "0A000", "more than the schema"},
		{"CREATE TABLE copied AS SELECT * FROM lines", "0A000", "stores a query's rows"},
		{"SELECT * INTO copied FROM lines", "0A000", "SELECT INTO is not supported"},
		{"EXPLAIN ANALYZE CREATE TABLE copied AS SELECT 1", "0A000", "inside WITH or EXPLAIN"},
		{"WITH x AS (UPDATE currencies SET rate = 1) SELECT FROM invoices", "0A000", "reference table"},
		{"SELECT * FROM currencies FOR UPDATE", "0A000", "reference table"},
		{"UPDATE pg_settings SET setting = 'off'", "0A000", "system catalog"},
		{"DELETE FROM lines WHERE CURRENT OF c", "0A000", "cursors"},
		{"COPY lines FROM '/file'", "0A000", "with a file"},
		{"COPY lines FROM STDIN (ON_ERROR ignore)", "0A000", "option ON_ERROR"},
		{"COPY lines TO STDOUT (DELIMITER 'a')", "22023", "delimiter"},
		{"COPY (DELETE FROM lines RETURNING id) TO STDOUT", "0A000", "COPY of a write"},
		{"DO $$ BEGIN END $$", "0A000", "DO and CALL"},
		{"PREPARE TRANSACTION 'a'", "0A000", "prepared transactions"},
		{"SELECT * FROM lines TABLESAMPLE system (1)", "0A000", "TABLESAMPLE"},
		{"SELECT lines.count FROM lines", "0A000", "notation of a column"},
		{"SELECT (SELECT sum(total)) FROM lines", "0A000", "enclosing query"},
		{"SELECT pg_try_advisory_lock(1) FROM lines", "0A000", "advisory lock"},
		{"SELECT count(*) OVER (ORDER BY lastval()) FROM lines", "0A000", "lastval"},
		{"SELECT pg_xact_status('800')", "0A000", "transaction ID"},
		{"SELECT id FROM lines WHERE total < txid_snapshot_xmin(txid_current_snapshot())", "0A000", "transaction ID"},
		{"SELECT * FROM pg_catalog.set_config('synchronous_commit', 'off', true)", "0A000", "set_config"},
		{"SELECT pgrekey.lock_range(1) FROM lines", "0A000", "reserved"},
		{"SELECT close_month(1)", "42883", "close_month does not exist"},
		{"SET LOCAL Synchronous_Commit TO local", "0A000", "could be lost"},
		{"SET synchronous_commit = 0", "0A000", "could be lost"},
		{"SET session_replication_role = replica", "0A000", "fence"},
		{"SET NAMES 'LATIN1'", "0A000", "UTF-8"},
		{"SET TRANSACTION SNAPSHOT '1'", "0A000", "snapshot"},
		{"SELECT '" + strings.Repeat("a", sqlroute.MaxStatementBytes) + "'", "54000", "the limit is"},
		{"SELECT FROM lines" + strings.Repeat(", lines", sqlroute.MaxTableCount), "54001", "table references"},
	} {
		_, err := sqlroute.NewPlanner().GetPlan(shardMap, defaultSearchPath, test.sql)
		require.Error(t, err, test.sql)
		requireRefusal(t, err, test.code, test.reason)
	}
}

// A deep tree would overflow the stack of the parser's C code, so each way to nest must reach the limit first.
func TestPlanner_GetPlan_NestingLimit(t *testing.T) {
	t.Parallel()
	shardMap := createMap(t, listTestTables(), stateHalfMoved)
	for _, nesting := range []struct{ opening, closing string }{
		{"", " + 1"}, {"NOT ", ""}, {"", "::int"}, {"", " ISNULL"}, {"(SELECT ", ")"}, {"abs(1, ", ", 1)"}, {"ARRAY[", "]"},
		{"", " UNION SELECT 1, 2"}, {"CASE WHEN true AND ", " THEN 1 END"}, {"", " BETWEEN 1 AND 2 IS NULL"},
		{"", " + E'\\''\n'\\''"}, {"", " /* /* */ ' */ + $a$'$a$"},
	} {
		t.Run(nesting.opening+"id"+nesting.closing, func(t *testing.T) {
			t.Parallel()
			var err error
			depth := 100
			for ; err == nil && depth < 100_000; depth += depth / 2 {
				sql := "SELECT FROM currencies WHERE id = " + strings.Repeat(nesting.opening, depth) + "id" + strings.Repeat(nesting.closing, depth)
				_, err = routeStatement(shardMap, sql, sqlroute.Request{})
			}
			requireRefusal(t, err, "54001", "nested")
			require.Less(t, depth, 3*sqlroute.MaxNestingDepth, nesting)
		})
	}
	for _, item := range []string{" OR id = 1 AND total BETWEEN 1 AND 2", " OR id IN (1, 2) AND CASE WHEN true THEN true END"} {
		_, err := routeStatement(shardMap, "SELECT FROM invoices WHERE true"+strings.Repeat(item, sqlroute.MaxNestingDepth), sqlroute.Request{})
		require.NoError(t, err, "a long list is not deep")
	}
}

func TestPlanner_GetPlan_SearchPath(t *testing.T) {
	t.Parallel()
	shardMap, planner := createMap(t, listTestTables(), stateNoMove), sqlroute.NewPlanner()
	for value, isFound := range map[string]bool{
		`public , BILLING`: true, `"$user"`: true, `$user,public`: true, `"a,billing"`: false, `"Billing"`: false, `public`: false, ``: false,
	} {
		_, err := planner.GetPlan(shardMap, sqlroute.ParseSearchPath(value, "billing"), `TABLE "Customers"`)
		require.Equal(t, isFound, err == nil, value)
	}
}

func TestPlan_IsCurrent(t *testing.T) {
	t.Parallel()
	planner := sqlroute.NewPlanner()
	plan, err := planner.GetPlan(createMap(t, listTestTables(), stateNoMove), defaultSearchPath, preparedRead)
	require.NoError(t, err)
	moving := createMap(t, listTestTables(), stateHalfMoved)
	require.True(t, plan.IsCurrent(moving))
	cached, err := planner.GetPlan(moving, defaultSearchPath, preparedRead)
	require.NoError(t, err)
	require.Same(t, plan, cached)
	require.False(t, plan.IsCurrent(createMap(t, listTestTables()[1:], stateNoMove)))
}

// Statements that share a template get their own routes and literals, also from concurrent sessions.
func TestPlanner_GetPlan_SharedTemplate(t *testing.T) {
	t.Parallel()
	shardMap, planner := createMap(t, listTestTables(), stateHalfMoved), sqlroute.NewPlanner()
	var sessions sync.WaitGroup
	for customer := -10; customer < 10; customer++ {
		sessions.Go(func() {
			sql := fmt.Sprintf("SELECT id FROM invoices WHERE customer_id = %d AND tenant_id = 'it''s $1 %[1]d'", customer)
			// The keyword DISTINCT prevents the use of a template.
			expected, err := routeStatement(shardMap, sql+" AND id IS DISTINCT FROM NULL", sqlroute.Request{})
			assert.NoError(t, err)
			plan, err := planner.GetPlan(shardMap, defaultSearchPath, sql)
			assert.NoError(t, err)
			var actual sqlroute.Route
			assert.NoError(t, plan.Route(shardMap, &sqlroute.Request{}, &actual))
			assert.Equal(t, expected.Targets[0].Destination, actual.Targets[0].Destination)
			assert.Contains(t, actual.Targets[0].SQL, fmt.Sprintf("'it''s $1 %d'", customer))
		})
	}
	sessions.Wait()
}

func TestSplitStatements(t *testing.T) {
	t.Parallel()
	for sql, expected := range map[string][]string{
		"":                               nil,
		" ;; /* ; */ -- x":               nil,
		`SELECT ';', $$;$$, E'\';' ";";`: {`SELECT ';', $$;$$, E'\';' ";";`},
		"BEGIN;;SELECT 'é;';END":         {"BEGIN", "SELECT 'é;'", "END"},
	} {
		actual, err := sqlroute.SplitStatements(sql)
		require.NoError(t, err, sql)
		require.Equal(t, expected, actual, sql)
	}
	_, err := sqlroute.SplitStatements("DELETE FROM lines; SELEC 1")
	requireRefusal(t, err, "42601", "SELEC")
}

func TestCheckSetting(t *testing.T) {
	t.Parallel()
	require.NoError(t, sqlroute.CheckSetting("client_encoding", "'utf-8'"))
	require.NoError(t, sqlroute.CheckSetting("application_name", "off"))
	requireRefusal(t, sqlroute.CheckSetting("SYNCHRONOUS_COMMIT", "of"), "0A000", "could be lost")
}
