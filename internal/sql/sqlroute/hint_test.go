package sqlroute_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

func TestParseHint_AcceptsAndRefuses(t *testing.T) {
	t.Parallel()
	hint, err := sqlroute.ParseHint("\r\n Tenant_ID = -3.5 ,\"Re\"\"gion\"='it''s, a=b',id=0b5e-4f,note=''\t")
	require.NoError(t, err)
	require.Equal(t, sqlroute.Hint{
		{Column: "tenant_id", Text: "-3.5"}, {Column: `Re"gion`, Text: "it's, a=b"}, {Column: "id", Text: "0b5e-4f"}, {Column: "note"},
	}, hint)
	for text, reason := range map[string]string{
		"=1": "expected a column name", "a.b=1": "expected =", "a": "expected =", "a=": "needs a constant",
		"a=NULL": "needs a constant", "a=$1": "needs a constant",
		"a='x": "needs a constant", "a=1,": "expected the end", "a=1 b=2": "expected the end", "a=1; DROP TABLE t": "expected the end",
		"a=1, A=1": "twice",
	} {
		_, err := sqlroute.ParseHint(text)
		requireRefusal(t, err, "42601", reason)
	}
}

func TestPlan_RoutesByAHint(t *testing.T) {
	t.Parallel()
	for _, state := range moveStates {
		shardMap := createMap(t, listTestTables(), state)
		expected, err := routeStatement(shardMap, "SELECT FROM invoices WHERE (customer_id, tenant_id, account_id) = (4, 't1', 2)",
			sqlroute.Request{})
		require.NoError(t, err)
		for _, sql := range []string{
			"/* pgrekey: customer_id=4, tenant_id=t1, account_id='2' */ SELECT * FROM invoices JOIN lines ON invoice_id = invoices.id",
			"UPDATE invoices SET total = 1 WHERE customer_id = 4 -- pgrekey: tenant_id='t1', account_id=2",
			"INSERT INTO invoices (customer_id, tenant_id, account_id) /*pgrekey:customer_id=4,tenant_id=other*/ VALUES (2 + 2, 't1', 2)",
		} {
			route, err := routeStatement(shardMap, sql, sqlroute.Request{})
			require.NoError(t, err, sql)
			require.Len(t, route.Targets, 1, sql)
			require.Equal(t, expected.Targets[0].Destination, route.Targets[0].Destination, sql)
			require.Equal(t, strings.HasPrefix(sql, "INSERT"), route.HintArgument == nil, sql)
		}
	}
}

func TestPlanner_GetPlanRefusesInvalidHints(t *testing.T) {
	t.Parallel()
	shardMap := createMap(t, listTestTables(), stateNoMove)
	for sql, expected := range map[string][2]string{
		"SELECT FROM invoices /* pgrekey: tenant=1 */":                  {"42703", `column "tenant"`},
		"/* pgrekey: id=1 */ SELECT FROM invoices /* pgrekey: id=2 */":  {"42601", "2 routing hints"},
		"/* pgrekey: id=1 */ COPY invoices TO STDOUT":                   {"0A000", "COPY"},
		"SET pgrekey.hint = 'id=1'":                                     {"0A000", "one transaction"},
		"SET LOCAL pgrekey.reports_lookup_entries = on":                 {"0A000", "reserved"},
		"SELECT FROM invoices /* pgrekey: id=1 /* nested */ */ LIMIT 1": {"42601", "expected the end"},
	} {
		_, err := routeStatement(shardMap, sql, sqlroute.Request{})
		requireRefusal(t, err, expected[0], expected[1])
	}
	route, err := routeStatement(shardMap, `SELECT '/* pgrekey: customer_id=1 */' AS "-- pgrekey:" FROM invoices /* not pgrekey: id=1 */`,
		sqlroute.Request{})
	require.NoError(t, err)
	require.Len(t, route.Targets, oldShardCount)
}

// TestPlan_SharesTheAnalysisBetweenHintValues counts allocations, of which parsing a statement takes hundreds.
func TestPlan_SharesTheAnalysisBetweenHintValues(t *testing.T) {
	shardMap, planner, texts := createMap(t, listTestTables(), stateNoMove), sqlroute.NewPlanner(), map[string]bool{}
	var route sqlroute.Route
	request, customerID := createTextRequest("1"), 0
	allocationCount := testing.AllocsPerRun(200, func() {
		customerID++
		_, err := planner.GetPlan(shardMap, defaultSearchPath, fmt.Sprintf("SET LOCAL pgrekey.hint = 'customer_id=%d'", customerID))
		require.NoError(t, err)
		plan, err := planner.GetPlan(shardMap, defaultSearchPath,
			fmt.Sprintf("SELECT * FROM invoices WHERE id = $1 /* pgrekey: customer_id=%d */", customerID))
		require.NoError(t, err)
		require.NoError(t, plan.Route(shardMap, &request, &route))
		texts[route.Targets[0].SQL] = true
	})
	require.Less(t, allocationCount, 60.0)
	require.Len(t, texts, 1, "the shards prepare one text")
}

// FuzzParseHint also requires that a hint's text can change only the parameter of a statement.
func FuzzParseHint(f *testing.F) {
	for _, seed := range []string{"tenant_id=1", `"tenant_id" = 'a''b\"', id=-1.5`, "id=1 */ OR true /*", "id='", "id=é,"} {
		f.Add(seed)
	}
	shardMap, planner := createMap(f, listTestTables(), stateHalfMoved), sqlroute.NewPlanner()
	plan, err := planner.GetPlan(shardMap, defaultSearchPath, "DELETE FROM invoices")
	require.NoError(f, err)
	routeWithHint := func(hint sqlroute.Hint) (route sqlroute.Route, err error) {
		hinted, err := plan.WithHint(hint)
		if err == nil {
			err = hinted.Route(shardMap, &sqlroute.Request{}, &route)
		}
		return route, err
	}
	f.Fuzz(func(t *testing.T, text string) {
		_, _ = planner.GetPlan(shardMap, defaultSearchPath, "SELECT FROM invoices /* pgrekey:"+text+"*/") // It must not panic.
		hint, err := sqlroute.ParseHint(text)
		if err != nil {
			require.ErrorAs(t, err, new(*sqlroute.Error))
			return
		}
		var items []string
		for _, value := range hint {
			items = append(items, pgx.Identifier{value.Column}.Sanitize()+"='"+strings.ReplaceAll(value.Text, "'", "''")+"'")
			route, err := routeWithHint(sqlroute.Hint{{Column: "id", Text: value.Text}})
			require.NoError(t, err)
			expected, err := routeWithHint(sqlroute.Hint{{Column: "id", Text: "1"}})
			require.NoError(t, err)
			require.Equal(t, expected.Targets, route.Targets)
		}
		reparsed, err := sqlroute.ParseHint(strings.Join(items, ","))
		require.NoError(t, err)
		require.Equal(t, hint, reparsed)
	})
}
