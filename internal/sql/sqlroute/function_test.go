package sqlroute_test

import (
	"testing"

	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

func TestPlan_Route_ViewsAndFunctions(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	for _, state := range moveStates {
		cluster.installState(state)
		for _, sql := range []string{
			"SELECT * FROM paid_invoices WHERE " + bothKeys,
			"SELECT v.a, amount FROM public.paid_invoices AS v (a) WHERE customer_id = 2",
			"SELECT * FROM large_invoices ORDER BY amount DESC, number LIMIT 5",
			"WITH invoices AS (SELECT 1) SELECT count(*), sum(amount) FROM large_invoices",
			"SELECT customer_id, sum(total) FROM invoice_totals GROUP BY 1",
			"SELECT number FROM large_invoices FOR UPDATE",
			"DELETE FROM lines l USING paid_invoices i WHERE " + bothKeysJoin + " RETURNING l.id, i.amount",
			"SELECT id, add_tax(total), get_rate(currency) FROM invoices ORDER BY add_tax(id)",
			"SELECT add_tax(1), get_rate('USD')",
			"SELECT multiply(total) FROM invoices WHERE " + bothKeys,
			"SELECT multiply(id) FROM invoices WHERE id < 9",
		} {
			require.Nil(t, cluster.requireSameResult(t, execution{sql: sql}), sql)
		}
	}

	for sql, reason := range map[string]string{
		"SELECT count_lines(i) FROM invoices i WHERE " + bothKeys: "names relation lines",
		"SELECT i.count_lines FROM invoices i":                    "names relation lines",
		"SELECT (i).count_lines FROM invoices i":                  "names relation lines",
		"SELECT id FROM invoices i WHERE public.has_lines(i)":     "calls count_lines, which names",
		"SELECT cardinality(i) FROM invoices i":                   "calls count_lines",
		"TABLE line_counts":                                       "names relation lines",
		"SELECT run_sql('SELECT 1')":                              "contains EXECUTE",
		"SELECT get_last_id()":                                    "calls lastval",
		"SELECT create_table()":                                   "contains INTO",
		"SELECT read_partition()":                                 "names relation stored_totals",
		"DELETE FROM paid_invoices":                               "read-only",
	} {
		_, err := cluster.executeSharded(cluster.shardMap, execution{sql: sql})
		requireRefusal(t, err, "0A000", reason)
	}
	_, err := cluster.executeSharded(cluster.shardMap, execution{sql: "TABLE stored_totals"})
	requireRefusal(t, err, "42P01", "stored_totals")
}

func TestPlanner_SetDefinitions(t *testing.T) {
	t.Parallel()
	shardMap, planner := createMap(t, listTestTables(), stateHalfMoved), sqlroute.NewPlanner()
	setPolicy := func(policySQL string) {
		planner.SetDefinitions(&catalog.Definitions{Relations: []catalog.Relation{
			{Schema: "public", Name: "lines", HasRowSecurity: true, PolicySQL: policySQL},
			{Schema: "public", Name: "all_lines", ViewQuery: "SELECT invoice_id FROM public.lines"},
			{Schema: "public", Name: "cycle", ViewQuery: "SELECT * FROM public.cycle"},
		}})
	}
	setPolicy("lines.tenant_id = current_setting('app.tenant')")
	plan, err := planner.GetPlan(shardMap, defaultSearchPath, "SELECT * FROM all_lines")
	require.NoError(t, err)
	requireRefusal(t, plan.Route(shardMap, &sqlroute.Request{}, &sqlroute.Route{}), "0A000", "row-level security")
	route, unmovedMap := &sqlroute.Route{}, createMap(t, listTestTables(), stateNoneMoved)
	require.NoError(t, plan.Route(unmovedMap, &sqlroute.Request{}, route))
	require.Contains(t, route.Targets[0].SQL, "FROM all_lines")
	_, err = planner.GetPlan(shardMap, defaultSearchPath, "TABLE cycle")
	requireRefusal(t, err, "54001", "table references")

	setPolicy("lines.tenant_id = current_setting('app.tenant')")
	require.True(t, plan.IsCurrent(shardMap))
	setPolicy("invoice_id IN (SELECT invoices.id FROM public.invoices)")
	require.False(t, plan.IsCurrent(shardMap))
	_, err = planner.GetPlan(shardMap, defaultSearchPath, "SELECT * FROM lines")
	requireRefusal(t, err, "0A000", "a policy of table lines")
}

func TestPlan_ListSettings(t *testing.T) {
	t.Parallel()
	shardMap := createMap(t, listTestTables(), stateNoMove)
	listSettings := func(sql string, request sqlroute.Request) ([]sqlroute.Setting, error) {
		plan, err := sqlroute.NewPlanner().GetPlan(shardMap, defaultSearchPath, sql)
		if err != nil {
			return nil, err
		}
		require.True(t, plan.ChangesSettings())
		return plan.ListSettings(&request)
	}
	settings, err := listSettings("SELECT set_config('A.b', $1::text, $2), pg_catalog.set_config('c.d', NULL, false) AS x",
		sqlroute.Request{Values: [][]byte{[]byte("7"), {1}}, Formats: []int16{pgtype.BinaryFormatCode}})
	require.NoError(t, err)
	require.Equal(t, []sqlroute.Setting{{Name: "a.b", Value: "7", IsLocal: true}, {Name: "c.d", IsReset: true}}, settings)

	for sql, reason := range map[string]string{
		"SELECT set_config('synchronous_commit', $1, true)":         "could be lost",
		"SELECT set_config('transaction_read_only', 'off', true)":   "transaction_read_only",
		"SELECT set_config('a.b', 'c', true) WHERE false":           "pooled connection",
		"SELECT set_config('a.b', 'c' || 'd', true)":                "pooled connection",
		"SELECT set_config('a.b', 'c', true), current_setting('a')": "pooled connection",
	} {
		_, err := listSettings(sql, createTextRequest("off"))
		requireRefusal(t, err, "0A000", reason)
	}
}

// Any function body is accepted or refused, and one that is accepted does not read a table.
func FuzzPlanner_SetDefinitions(f *testing.F) {
	f.Add("SELECT count(*) FROM public.\"lines\"")
	f.Add("BEGIN RETURN $a$ lines $a$ || e'\\'' /* /* */ */; END")
	shardMap := createMap(f, listTestTables(), stateNoMove)
	f.Fuzz(func(t *testing.T, body string) {
		planner := sqlroute.NewPlanner()
		planner.SetDefinitions(&catalog.Definitions{Functions: []catalog.Function{{Name: "f", Language: "sql", Body: body}}})
		if _, err := planner.GetPlan(shardMap, defaultSearchPath, "SELECT f()"); err != nil {
			requireDeliberateError(t, err)
		} else if plan, err := planner.GetPlan(shardMap, defaultSearchPath, body); err == nil {
			require.NotContains(t, []sqlroute.Kind{sqlroute.KindRead, sqlroute.KindLockingRead, sqlroute.KindWrite}, plan.Kind)
		}
	})
}

func TestPlanner_GetPlan_RefusesReservedSchema(t *testing.T) {
	t.Parallel()
	shardMap, planner := createMap(t, listTestTables(), stateNoneMoved), sqlroute.NewPlanner()
	planner.SetDefinitions(&catalog.Definitions{Functions: []catalog.Function{
		{Schema: "public", Name: "quoted", Language: "sql", Body: `SELECT "pgrekey".end_arrivals()`},
		{Schema: "public", Name: "qualified", Language: "sql", Body: "SELECT shop.pgrekey.end_arrivals()"},
	}})
	for _, sql := range []string{
		"SELECT quoted()", "SELECT qualified()",
		"CREATE FUNCTION f() RETURNS void LANGUAGE sql SET search_path = 'pgrekey' AS 'SELECT end_arrivals()'",
		`CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM "pgrekey" . end_arrivals (); END $$`,
	} {
		_, err := planner.GetPlan(shardMap, defaultSearchPath, sql)
		requireRefusal(t, err, "0A000", "")
	}
	searchPath := sqlroute.ParseSearchPath("public, PGREKEY", "app")
	for _, sql := range []string{"SELECT ('lines'::regclass).list_row_columns", "INSERT INTO lines VALUES (1), (2)", "COPY lines FROM STDIN"} {
		_, err := planner.GetPlan(shardMap, searchPath, sql)
		requireRefusal(t, err, "0A000", "search_path")
	}
	_, err := planner.GetPlan(shardMap, searchPath, "RESET search_path")
	require.NoError(t, err)
}

func TestPlanner_GetPlan_ChecksFunctionsNamedByKeywords(t *testing.T) {
	t.Parallel()
	shardMap := createMap(t, listTestTables(), stateNoneMoved)
	for name, arguments := range map[string]string{
		"json_value": "'1', 'a'", "json_query": "'1', 'a'", "json_exists": "'1', 'a'", "json": "'1'", "json_scalar": "1",
		"json_serialize": "'1'", "json_array": "1", "json_arrayagg": "1", "json_object": "", "merge_action": "",
	} {
		planner, sql := sqlroute.NewPlanner(), "SELECT "+name+"("+arguments+")"
		_, err := planner.GetPlan(shardMap, defaultSearchPath, sql)
		require.NoError(t, err, sql)
		planner.SetDefinitions(&catalog.Definitions{Functions: []catalog.Function{
			{Schema: "public", Name: name, Language: "sql", Body: "SELECT count(*) FROM lines"},
		}})
		_, err = planner.GetPlan(shardMap, defaultSearchPath, sql)
		requireRefusal(t, err, "0A000", "names relation lines")
	}
}
