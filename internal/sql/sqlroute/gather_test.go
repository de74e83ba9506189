package sqlroute_test

import (
	"fmt"
	"testing"

	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// gatheredStatements are like supportedStatements, but need a Gather in at least one state. The schema has no foreign key.
var gatheredStatements = []string{
	"SELECT currency, count(*), sum(total) / count(total), round(avg(total), 2) FROM invoices GROUP BY currency HAVING count(*) > 2",
	"SELECT count(DISTINCT customer_id), count(DISTINCT note) FILTER (WHERE is_paid), sum(DISTINCT total), count(*), avg(id) FROM invoices",
	"SELECT count(DISTINCT total), count(*), sum(account_id) / 2, avg(total), coalesce(sum(total), 1), max(note) FROM invoices WHERE id < 0",
	"SELECT sum(account_id) / 7, avg(term), avg(weight), avg(price), sum(quantity), max(priority), bool_or(is_paid) IS NULL FROM invoices",
	"SELECT count(DISTINCT note COLLATE ignore_case), count(DISTINCT code), count(DISTINCT (customer_id, account_id)) FROM invoices",
	"SELECT (i.id % 4) + 1 AS bucket, 'a', count(*) FROM invoices i GROUP BY id % 4, 2 HAVING min(id) > 1 ORDER BY bucket DESC LIMIT 2",
	"SELECT customer_id, rank() OVER (ORDER BY sum(total)), (SELECT count(*) FROM lines l WHERE l.customer_id = i.customer_id) " +
		"FROM invoices i GROUP BY customer_id",
	"SELECT 1 FROM invoices HAVING true",
	"SELECT CASE WHEN count(*) > 1 THEN -total ELSE total END FROM invoices GROUP BY total ORDER BY total",
	"SELECT (SELECT total FROM (SELECT CASE WHEN false THEN 0 ELSE total END FROM lines ORDER BY id LIMIT 1) s) FROM invoices",
	"SELECT currency, is_paid, count(*), GROUPING(currency) FROM invoices GROUP BY ROLLUP (currency, is_paid)",
	"SELECT currency, array_agg(id ORDER BY id), string_agg(note, ',' ORDER BY id), multiply(1), stddev(total) FROM invoices GROUP BY 1",
	"SELECT i.*, count(l.id) AS line_count FROM invoices i LEFT JOIN lines l ON l.invoice_id = i.id GROUP BY i.id " +
		"HAVING count(l.id) <> 1 ORDER BY line_count, i.id LIMIT 100 OFFSET 2",
	"SELECT i.*, count(l.id) FROM invoices i LEFT JOIN lines l ON " + bothKeysJoin + " GROUP BY i.id " +
		"HAVING count(l.id) <> 1 ORDER BY sum(l.total), i.id LIMIT 100 OFFSET 2",
	"SELECT count(*) FROM (SELECT DISTINCT customer_id, details FROM invoices) s",
	"SELECT count(*), avg(amount) FROM (SELECT sum(total) AS amount FROM invoices GROUP BY customer_id HAVING count(*) > 1) s",
	"SELECT count(*) FROM (SELECT 1 AS one FROM invoices LIMIT 30 OFFSET 130) s",
	"SELECT sum(total) FROM (SELECT * FROM invoices ORDER BY total, id LIMIT 9) s",
	"SELECT DISTINCT ON (lower(currency)) id, total FROM invoices ORDER BY lower(currency), total DESC, id",
	"SELECT DISTINCT i.details, i.id % 2 FROM invoices i ORDER BY i.id % 2, details LIMIT 5",
	"SELECT total FROM invoices ORDER BY total OFFSET 2 FETCH FIRST 3 ROWS WITH TIES",
	"SELECT id FROM invoices ORDER BY id LIMIT (SELECT count(*) FROM currencies)",
	"SELECT *, row_number() OVER (ORDER BY title, id) FROM invoices",
	"SELECT * FROM invoices i JOIN lines l ON l.invoice_id = i.id JOIN currencies c ON c.code = i.currency WHERE l.total > 0",
	"SELECT * FROM invoices FULL JOIN lines USING (id, total) WHERE id > 100",
	"SELECT * FROM (lines NATURAL JOIN tenants) AS joined (a, b) WHERE b < 9",
	"SELECT i.id, l.id FROM invoices i LEFT JOIN lines l ON l.invoice_id = i.id AND l.total > 0 AND i.is_paid WHERE l.account_id IS NULL",
	"SELECT c.code, count(i.id) FROM currencies c LEFT JOIN invoices i ON i.currency = c.code AND i.total > 0 GROUP BY c.code",
	"SELECT row_to_json(l)::text, public.tenants.plan FROM lines l JOIN public.tenants ON tenants.tenant_id = l.tenant_id",
	"SELECT id FROM invoices WHERE total > (SELECT avg(total) FROM invoices) AND id NOT IN (SELECT total FROM lines WHERE total > 0)",
	"SELECT id FROM invoices WHERE id < 9 AND id NOT IN (SELECT customer_id FROM lines)",
	"SELECT id, (SELECT total FROM lines WHERE invoice_id = i.id ORDER BY id LIMIT 1) FROM invoices i WHERE customer_id = 2",
	"SELECT EXISTS (SELECT * FROM lines), NOT EXISTS (SELECT FROM lines WHERE id < 0), ARRAY(SELECT id FROM lines ORDER BY id LIMIT 3)",
	"SELECT id, NULL FROM invoices UNION SELECT id, total FROM lines EXCEPT SELECT rate, NULL FROM currencies WHERE false",
	"WITH lines AS (SELECT id, total FROM lines WHERE total > 0) " +
		"SELECT a.id, b.id FROM lines a JOIN lines b ON a.id = b.total WHERE b.id < 50",
	"WITH RECURSIVE chain AS (SELECT id FROM lines WHERE id = 1 " +
		"UNION SELECT l.id FROM lines l JOIN chain c ON l.invoice_id = c.id) TABLE chain",
	"SELECT * FROM customer_totals",
	"SELECT l, pg_typeof(l)::text, to_json(l.*)::text, (l).total FROM invoices i LEFT JOIN lines l (a, b) ON l.b = i.id",
	"SELECT pg_typeof(p)::text, count(l), count(l.*) FROM paid_invoices p LEFT JOIN lines l ON l.invoice_id = p.number GROUP BY p",
	"SELECT a.id, b.id FROM invoices a JOIN invoices b ON a.code = b.code WHERE a.id < 9",
	"SELECT count(*) FROM (SELECT upper(note) FROM (SELECT note COLLATE ignore_case FROM invoices) s " +
		`UNION SELECT lower(note) COLLATE "default" FROM invoices) u`,
	"SELECT p.number, l.id FROM paid_invoices p JOIN lines l ON l.invoice_id = p.number WHERE amount > 0",

	"UPDATE invoices SET total = total + 1 WHERE id IN (SELECT id FROM invoices ORDER BY total, id LIMIT 7) RETURNING id, total",
	"UPDATE invoices SET total = 0 WHERE id IN (SELECT id FROM invoices ORDER BY random() LIMIT 7)",
	"UPDATE invoices i SET (total, ratio) = (SELECT sum(total), 1 FROM lines WHERE invoice_id = i.id), " +
		"(price, weight) = (SELECT max(total), 2 FROM lines) WHERE customer_id = 2 RETURNING *",
	"UPDATE lines l SET total = s.amount FROM (SELECT customer_id, sum(total) AS amount FROM invoices GROUP BY 1) s " +
		"WHERE s.customer_id = l.account_id RETURNING l.id, l.total",
	"UPDATE lines l SET total = 1 FROM invoices i WHERE i.id = l.invoice_id RETURNING *",
	"UPDATE lines l SET total = 1 FROM invoices i WHERE i.id = l.invoice_id RETURNING l.id, i.currency, note",
	"DELETE FROM lines l USING invoices i WHERE i.id = l.invoice_id RETURNING to_jsonb(i)",
	"DELETE FROM lines l USING (SELECT id, note, due FROM invoices) i WHERE i.id = l.invoice_id RETURNING i.*",
	"WITH paid AS (SELECT id FROM invoices WHERE is_paid) " +
		"DELETE FROM lines WHERE invoice_id IN (SELECT id FROM paid UNION SELECT 3) RETURNING id",
	"DELETE FROM invoices i WHERE NOT EXISTS (SELECT FROM lines WHERE invoice_id = i.id AND total > 0) AND " +
		"EXISTS (SELECT FROM lines l WHERE " + bothKeysJoin + ") RETURNING id",
}

// The shards return no more rows than the statement's conditions, groups and limits require.
func TestGather_PushesWorkToTheShards(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.installState(stateNoMove)
	for sql, maxRowCount := range map[string]int{
		"SELECT currency, sum(total) / count(*) FROM invoices GROUP BY 1 HAVING count(*) > 1":                           4 * oldShardCount,
		"SELECT count(DISTINCT currency) FROM invoices":                                                                 4 * oldShardCount,
		"SELECT count(*) FROM (SELECT id FROM invoices ORDER BY total LIMIT 2 OFFSET 1) s":                              3 * oldShardCount,
		"SELECT id, count(*) FROM invoices GROUP BY id HAVING count(*) = 1 ORDER BY id LIMIT 2":                         2 * oldShardCount,
		"SELECT EXISTS (SELECT FROM invoices)":                                                                          oldShardCount,
		"SELECT rate FROM currencies c WHERE EXISTS (SELECT 1 FROM invoices WHERE currency = c.code)":                   4 + 4*oldShardCount,
		"SELECT rate FROM currencies WHERE code IN (SELECT currency FROM invoices)":                                     4 + 4*oldShardCount,
		"SELECT b.id FROM lines a, invoices i, lines b WHERE a.id = 21 AND (i.id, i.id) = (a.invoice_id, b.invoice_id)": 5,
	} {
		previousCount := cluster.gatherCount
		require.Nil(t, cluster.requireSameResult(t, execution{sql: sql}))
		require.Equal(t, previousCount+1, cluster.gatherCount, sql)
		require.LessOrEqual(t, cluster.gatheredRowCount, maxRowCount, sql)
	}
	const updateSQL = "UPDATE invoices i SET total = (SELECT sum(total) FROM lines WHERE invoice_id = i.id) WHERE id + 0 = 2 RETURNING total"
	require.Nil(t, cluster.requireSameResult(t, execution{sql: updateSQL}))
	require.Equal(t, 1+3, cluster.gatheredRowCount, "one primary key and its lines")
}

func TestGather_IgnoresUnvalidatedForeignKey(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	lines, err := catalog.ResolveTable(cluster.tables, "lines")
	require.NoError(t, err)
	lines.ForeignKeys = []catalog.ForeignKey{
		{Columns: []string{"total"}, ReferencedTable: `"public"."invoices"`, ReferencedColumns: []string{"id"}, IsUnvalidated: true},
	}
	cluster.installState(stateNoMove)
	require.Nil(t, cluster.requireSameResult(t, execution{sql: "SELECT count(*) FROM lines a JOIN lines b USING (total)"}))
}

func TestGather_GivesUpSemiJoinsWhileValuesKeepChanging(t *testing.T) {
	t.Parallel()
	shardMap := createMap(t, listTestTables(), stateNoMove)
	const sql = "SELECT FROM lines JOIN invoices i ON i.id = invoice_id WHERE i.total = 1"
	plan, err := sqlroute.NewPlanner().GetPlan(shardMap, defaultSearchPath, sql)
	require.NoError(t, err)
	gather, err := plan.NewGather(shardMap, 0)
	require.NoError(t, err)
	var arrayCounts []int
	for isComplete := false; !isComplete; isComplete = gather.FinishRead() {
		_, arrays := gather.FormatRead()
		arrayCounts = append(arrayCounts, len(arrays))
		require.NoError(t, gather.AddRow([][]byte{[]byte("1"), fmt.Append(nil, len(arrayCounts))}))
	}
	require.Equal(t, []int{1, 1, 1, 1, 0}, arrayCounts)
}

// requireValidGather fails unless plan has no Gather, or one whose statements parse.
func requireValidGather(t *testing.T, plan *sqlroute.Plan, shardMap *shardmap.Map, valueCount int) {
	gather, err := plan.NewGather(shardMap, valueCount)
	if err != nil {
		requireDeliberateError(t, err)
	}
	if gather == nil {
		return
	}
	for _, formatStatement := range []func() (string, [][]byte){gather.FormatRead, gather.FormatFinal} {
		sql, _ := formatStatement()
		_, err = pg.Parse(sql)
		require.NoError(t, err, sql)
	}
}

// Any statement of a dump session is refused, or rewritten to valid SQL.
func FuzzPlanner_RewriteDumpStatement(f *testing.F) {
	f.Add("SELECT c.relacl, nspname, pg_get_constraintdef(c.oid) FROM pg_class c, pg_namespace LEFT JOIN pg_trigger t ON true")
	f.Add("PREPARE p AS SELECT seqstart FROM pg_sequence")
	f.Fuzz(func(t *testing.T, text string) {
		statements, _ := sqlroute.SplitStatements(text)
		for _, statement := range statements {
			if dumped, err := sqlroute.NewPlanner().RewriteDumpStatement(statement); err != nil {
				requireDeliberateError(t, err)
			} else {
				_, err = sqlroute.SplitStatements(dumped.SQL + "\n; SELECT")
				require.NoError(t, err, dumped.SQL)
			}
		}
	})
}
