package sqlroute_test

import (
	"strings"
	"testing"

	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// markedBodies has braces around each read that gets a wrapper.
var markedBodies = []string{
	"SELECT {now()}, {Pg_Catalog.NOW ( )}, {CURRENT_TIMESTAMP(3)}, {localtime}, {statement_timestamp()}, CURRENT_DATE",
	"SELECT app.now(), r.current_time, 1 AS localtime, a current_time, 'now()', current_timestamps, now, now(1) -- now()\n",
	"SELECT extract(epoch FROM {now()}), a IS DISTINCT FROM {now()} FROM now(), t JOIN now() n ON n < {now()}, LATERAL now() m",
	"SELECT * FROM t, now() a, (now() b CROSS JOIN u), ROWS FROM (now(), now()), f(1, {now()}), (VALUES (1), ({now()})) v",
	"DELETE FROM t USING now() WHERE a IN (SELECT {now()}) RETURNING 1, {now()}",
	"SELECT 1 FROM t UNION SELECT 1, {now()} ORDER BY 1, {now()}",
}

func TestWrapTimeReads(t *testing.T) {
	t.Parallel()
	for _, marked := range markedBodies {
		for _, expected := range []string{marked, "CREATE FUNCTION f(a date DEFAULT {now()}) AS $function$" + marked + "$function$"} {
			wrapped := sqlroute.WrapTimeReads(removeBraces(expected))
			require.Equal(t, expected, fencesql.ReplaceTimeWrappers(wrapped, func(readSQL string) string { return "{" + readSQL + "}" }))
			require.Equal(t, wrapped, sqlroute.WrapTimeReads(wrapped))
		}
	}
}

func removeBraces(sql string) string { return strings.NewReplacer("{", "", "}", "").Replace(sql) }

func FuzzWrapTimeReads(f *testing.F) {
	for _, marked := range markedBodies {
		f.Add(removeBraces(marked))
	}
	f.Fuzz(func(t *testing.T, body string) {
		if len(body) > 500 || strings.Contains(body, "pgrekey.") {
			t.Skip()
		}
		wrapped := sqlroute.WrapTimeReads("$function$" + body + "$function$")
		require.Equal(t, "$function$"+body+"$function$", fencesql.RemoveTimeWrappers(wrapped))
		if tree, err := pg.Parse(body); err == nil && len(tree.Stmts) == 1 && tree.Stmts[0].Stmt.GetSelectStmt() != nil {
			_, err = pg.Parse(wrapped[len("$function$") : len(wrapped)-len("$function$")])
			require.NoError(t, err)
		}
	})
}

func TestWrapTimeReads_WrapsCastsOfVariables(t *testing.T) {
	t.Parallel()
	for _, expected := range []string{
		"a := {b::timestamptz} + {(c ->> 'd') :: TIMESTAMP WITH TIME ZONE}; RETURN {CAST(e AS timestamp)}",
		"INSERT INTO t VALUES ({a::timestamp}); UPDATE t SET b = {NEW.c::timestamp} WHERE (d::timestamp > {$1::timestamp})",
		"a := f(b)::timestamp || c::text::timestamp || d::timestamp[] || e::timestamp(0) || NULL::timestamp || (g || ')::timestamp')",
	} {
		expected = "CREATE OR REPLACE FUNCTION f()\nAS $function$" + expected + "$function$"
		wrapped := sqlroute.WrapTimeReads(strings.NewReplacer("{", "", "}", "").Replace(expected))
		require.Equal(t, expected, fencesql.ReplaceTimeWrappers(wrapped, func(readSQL string) string { return "{" + readSQL + "}" }))
		require.Equal(t, wrapped, sqlroute.WrapTimeReads(wrapped))
	}
}
