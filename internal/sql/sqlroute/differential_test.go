package sqlroute_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

const (
	bothKeys     = "customer_id = 1 AND tenant_id = 't1' AND account_id = 1"
	bothKeysJoin = "l.customer_id = i.customer_id AND l.tenant_id = i.tenant_id AND l.account_id = i.account_id"
)

// supportedStatements work in every state of a move. Those that end with ORDER BY have a total order.
var supportedStatements = []string{
	"SELECT * FROM currencies",
	"SELECT id, total FROM invoices",
	"TABLE lines",
	"SELECT * FROM tenants",
	"SELECT FROM invoices WHERE id < 5",
	"SELECT id, total FROM invoices WHERE " + bothKeys,
	"SELECT id, total FROM public.invoices WHERE public.invoices.customer_id = '2'::int8",
	"SELECT id, total FROM invoices WHERE tenant_id = 't1'",
	"SELECT id, total FROM invoices WHERE customer_id IS NULL AND tenant_id IS NULL AND account_id IS NULL",
	"SELECT id, total FROM invoices WHERE (tenant_id, account_id) IN (('t1', 1), ('t2', 0)) AND customer_id IN (1, 2, -3)",
	"SELECT id, total FROM invoices WHERE customer_id = ANY ('{1, \"2\", NULL}') AND tenant_id = ANY (ARRAY['t0', 't3']) OR id = 3",
	"SELECT id, total FROM invoices WHERE customer_id = ANY ('{}')",
	"SELECT x.a, x.e FROM invoices AS x (a, account_id, c, customer_id, e) WHERE customer_id = 1",
	"SELECT i, i.tableoid::regclass::text FROM lines AS i WHERE total=-1 OR total = - 2 OR total - -1 = 4",
	"SELECT id, U&'d\\0061t', 1e+2, -5::float8, E'a\\'b', 'x' || 'it''s', $q$ = 1 $q$ FROM invoices WHERE id IN (1, -2) /* = 3 */",
	"SELECT id FROM invoices WHERE note = 'a''b' AND (total > -10 OR NOT is_paid) AND due BETWEEN '1999-01-01' AND '2001-01-01'",
	"SELECT i.id, c.rate FROM invoices i LEFT JOIN currencies c ON c.code = i.currency",
	"SELECT i.id, l.total FROM invoices i JOIN lines l ON " + bothKeysJoin + " AND l.invoice_id = i.id",
	"SELECT i.id, l.total FROM invoices i LEFT JOIN lines l ON " + bothKeysJoin + " AND l.invoice_id = i.id",
	"SELECT * FROM lines RIGHT JOIN (SELECT customer_id, tenant_id, account_id, id AS invoice_id FROM invoices) i USING (customer_id, " +
		"tenant_id, account_id, invoice_id)",
	"SELECT id, (SELECT sum(l.total) FROM lines l WHERE " + bothKeysJoin + ") FROM invoices i",
	"SELECT id FROM invoices i WHERE NOT EXISTS (SELECT FROM lines l WHERE " + bothKeysJoin + " AND l.invoice_id = i.id)",
	"SELECT id FROM invoices WHERE (id, customer_id, tenant_id, account_id) IN (SELECT invoice_id, customer_id, tenant_id, " +
		"account_id FROM lines)",
	"SELECT i.id, l.total FROM invoices i, LATERAL (SELECT total FROM lines l WHERE " + bothKeysJoin + " ORDER BY id LIMIT 1) l",
	"SELECT id, rank() OVER (ORDER BY id) FROM invoices WHERE " + bothKeys + " UNION ALL SELECT id, total FROM lines WHERE " + bothKeys,
	"WITH x AS (SELECT * FROM invoices WHERE " + bothKeys + ") SELECT i.id, l.id FROM x i JOIN lines l ON " + bothKeysJoin,
	"WITH lines AS (SELECT 1 AS id) SELECT id FROM invoices JOIN lines USING (id)",
	"VALUES ((SELECT sum(total) FROM invoices WHERE " + bothKeys + ")), (2) ORDER BY column1",
	"SELECT id, total FROM invoices WHERE customer_id = 3 FOR UPDATE",
	"SELECT i.id, l.id FROM invoices i LEFT JOIN lines l ON " + bothKeysJoin + " WHERE i.id < 20 FOR SHARE OF i",

	"SELECT id, total FROM invoices ORDER BY total DESC NULLS LAST, id LIMIT 7 OFFSET 3",
	"SELECT id AS total FROM invoices ORDER BY total DESC OFFSET 140",
	"SELECT * FROM lines ORDER BY 6, 1 DESC FETCH FIRST 9 ROWS ONLY",
	"SELECT id, CASE WHEN is_paid THEN 1 END FROM invoices ORDER BY total % 7, lower(note) COLLATE \"C\" DESC, id LIMIT ALL",
	"SELECT id FROM invoices ORDER BY id LIMIT 0",
	"SELECT id, (NOT is_paid) IS NULL FROM invoices WHERE (id < 99 OR is_paid) IN (SELECT false) ORDER BY (id = 1) IN (true), id",
	"SELECT total, id FROM invoices ORDER BY id IN (1, 2), (1), - - 2",
	"SELECT id FROM invoices ORDER BY id LIMIT 9223372036854775807 OFFSET 148",
	"SELECT 1 FROM invoices LIMIT 5 OFFSET 147",
	"SELECT count(*), count(total), sum(total), avg(total), sum(account_id), avg(account_id), sum(quantity), min(id), " +
		"max(total) FROM invoices",
	"SELECT count(*), sum(total), avg(total), coalesce(sum(total), 0), coalesce(max(total), -1), min(note) FROM invoices WHERE id < 0",
	"SELECT coalesce(sum(total), 0)::bigint, count(*)::int, count(*) FILTER (WHERE is_paid), bool_and(is_paid), " +
		"bool_or(is_paid) FROM invoices",
	"SELECT min(note), max(note), min(due), max(created), min(price), max(price), min(ratio), max(weight), max(code)::text FROM invoices",
	"SELECT sum(weight::float8), avg(weight), sum(price), avg(price), sum(1e20::float8), sum(id * 2 ^ -30) IS NULL FROM invoices WHERE " +
		bothKeys,
	"SELECT sum(weight::float8), avg(weight::float8), sum(2 ^ 70), sum(id * 2 ^ -30), " +
		"sum(price) FILTER (WHERE price < 'NaN' AND price > 0) FROM invoices",
	"SELECT id % 13 AS bucket, sum(price), avg(price), avg(price * 1e-20), sum(price * 0) FROM invoices GROUP BY bucket ORDER BY 1",
	"SELECT id % 11, sum(price), avg(price / 1000), avg(total * 1000000) FROM invoices WHERE abs(price) < 1e40 GROUP BY " +
		"1 ORDER BY avg(price), 1",
	"SELECT currency, is_paid, count(*) FROM invoices GROUP BY currency, is_paid ORDER BY count(*) DESC, max(id) LIMIT 4 OFFSET 1",
	"SELECT priority, count(*), upper(min(currency)) IS NULL FROM invoices WHERE " + bothKeys + " GROUP BY 1 ORDER BY 1",
	"SELECT priority::text, count(*) FROM invoices GROUP BY invoices.priority ORDER BY invoices.priority",
	"SELECT i.id, i.total, count(l.id) FROM invoices i LEFT JOIN lines l ON " + bothKeysJoin + " GROUP BY i.id",
	"SELECT count(*) FROM invoices GROUP BY price",
	"SELECT DISTINCT note, is_paid FROM invoices ORDER BY note DESC, 2 LIMIT 20",
	"SELECT DISTINCT tenant_id FROM invoices",
	`SELECT id, note FROM invoices ORDER BY note COLLATE "und-x-icu" DESC, code COLLATE "und-x-icu", id LIMIT 70 OFFSET 5`,
	`SELECT currency, max(note COLLATE "und-x-icu"), min(code COLLATE "und-x-icu") FROM invoices WHERE id % 5 = 0 GROUP BY 1 ORDER BY 2, 1`,
	`SELECT id FROM invoices WHERE id < 0 OR note IS NULL ORDER BY note COLLATE "und-x-icu", id`,
	"SELECT count(*) FROM invoices GROUP BY note COLLATE ignore_case",

	"INSERT INTO lines VALUES (9001, 1, 1, 't1', 1, 5), (9002, 1, 1, 't1', 1, DEFAULT) RETURNING *",
	"INSERT INTO lines (account_id, id, tenant_id) VALUES (' 2 ', 9001, 't' ) RETURNING *",
	"INSERT INTO lines (id, customer_id, tenant_id, account_id) VALUES (11, 1, 't1', " +
		"1) ON CONFLICT (id) DO UPDATE SET total = lines.total + 1 RETURNING total",
	"INSERT INTO lines SELECT id + 9000, id, customer_id, tenant_id, account_id, total FROM invoices WHERE " + bothKeys + " RETURNING *",
	"UPDATE invoices SET total = total + 1 WHERE " + bothKeys + " RETURNING id, total",
	"UPDATE invoices SET total = total + 1 WHERE id = 17 OR id = 18 RETURNING id, total",
	"UPDATE invoices i SET (total, ratio) = (SELECT sum(total), 1 FROM lines l WHERE " + bothKeysJoin +
		") WHERE customer_id = 2 RETURNING id, total",
	"UPDATE lines l SET total = i.total FROM invoices i WHERE " + bothKeysJoin + " AND l.invoice_id = i.id RETURNING l.id, l.total",
	"DELETE FROM lines WHERE tenant_id = 't1' RETURNING id, total",
	"DELETE FROM lines",
	"WITH deleted AS (DELETE FROM lines WHERE " + bothKeys + " RETURNING total) SELECT sum(total) FROM deleted",
}

func listSupportedExecutions(t *testing.T) []execution {
	var executions []execution
	statements := slices.Concat(supportedStatements, gatheredStatements)
	for _, column := range strings.Fields("total price ratio weight is_paid due issued created term token digest note " +
		"code priority quantity title") {
		statements = append(statements,
			fmt.Sprintf("SELECT id FROM invoices ORDER BY %s, id", column),
			fmt.Sprintf("SELECT id, %s FROM invoices ORDER BY 2 DESC, id LIMIT 60", column))
	}
	for _, sql := range statements {
		executions = append(executions, execution{sql: sql}, execution{sql: sql, resultFormats: []int16{pgtype.BinaryFormatCode}})
	}
	const byCustomer = "SELECT id, total FROM invoices WHERE customer_id = "
	return append(executions,
		execution{sql: byCustomer + "$1", request: createBinaryRequest(0, encodeInt8(3))},
		execution{
			sql: byCustomer + "$1", request: sqlroute.Request{
				Values: [][]byte{[]byte("3"), nil}, TypeOIDs: []uint32{pgtype.Int2OID, pgtype.TextOID},
			},
		},
		execution{sql: byCustomer + "$1", request: createBinaryRequest(pgtype.Float8OID, encodeBinary(t, pgtype.Float8OID, 3.0))},
		execution{
			sql:     "SELECT id FROM invoices WHERE ratio < $1 AND customer_id = $1",
			request: createBinaryRequest(0, encodeBinary(t, pgtype.Float8OID, 3.0)),
		},
		execution{sql: byCustomer + "ANY ($1)", request: createBinaryRequest(0, encodeBinary(t, pgtype.Int8ArrayOID, []int64{1, 4}))},
		execution{
			sql:     "SELECT id FROM invoices WHERE tenant_id = ANY ($1) ORDER BY id + $4 LIMIT $2 OFFSET $3",
			request: createTextRequest(`{t1, "t2"}`, "5", "2", "1"),
		},
		execution{sql: "SELECT id FROM invoices ORDER BY id LIMIT $1 OFFSET $2", request: sqlroute.Request{Values: [][]byte{nil, nil}}},
		execution{
			sql:     "SELECT currency, sum(total), count(*) FROM invoices GROUP BY 1 ORDER BY 1 LIMIT $1",
			request: createBinaryRequest(0, encodeInt8(2)), resultFormats: []int16{0, 1, 0},
		},
	)
}

// requireSameResult compares the shards' result with the unsharded database's, unless the statement is refused.
func (c *testCluster) requireSameResult(t require.TestingT, e execution) (refusal *sqlroute.Error) {
	expected, err := c.executeUnsharded(e)
	require.NoError(t, err, e.sql)
	actual, err := c.executeSharded(c.shardMap, e)
	if errors.As(err, &refusal) {
		require.Equal(t, "0A000", refusal.Code, "%s: %s", e.sql, refusal)
		return refusal
	}
	require.NoError(t, err, e.sql)
	if orderIndex := strings.LastIndex(e.sql, "ORDER BY"); orderIndex < 0 ||
		strings.Count(e.sql[orderIndex:], "(") != strings.Count(e.sql[orderIndex:], ")") {
		slices.Sort(expected.rows)
		slices.Sort(actual.rows)
	}
	require.Equal(t, expected.rows, actual.rows, e.sql)
	require.Equal(t, expected.writtenCount, actual.writtenCount, e.sql)
	return nil
}

func TestPlan_Route_MatchesUnshardedDatabase(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	for _, state := range moveStates {
		cluster.installState(state)
		for index, e := range listSupportedExecutions(t) {
			t.Run(fmt.Sprint(state, "/", index), func(t *testing.T) {
				require.Nil(t, cluster.requireSameResult(t, e), e.sql)
			})
		}
	}
}

// A router with an old map must get the fence's error, also where its shard would find no row.
func TestPlan_Route_StaleMapIsFenced(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.installState(stateAllMoved)
	for _, staleState := range []moveState{stateNoMove, stateNoneMoved} {
		staleMap := createMap(t, cluster.tables, staleState)
		staleMap.Epoch = cluster.shardMap.Epoch // Only the ownership of the ranges can cause the error.
		for _, sql := range supportedStatements {
			if !strings.HasSuffix(sql, "LIMIT 0") {
				_, err := cluster.executeSharded(staleMap, execution{sql: sql})
				require.Equal(t, fence.CodeNotOwner, postgres.GetSQLState(err), "%s: %v", sql, err)
			}
		}
	}
}

func TestMerger_ReadRow_LeavesInexactComparisonToGather(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.installState(stateNoMove)
	for index, sql := range []string{
		"SELECT id FROM invoices ORDER BY details, id", "SELECT DISTINCT ARRAY[id] FROM invoices",
		"SELECT avg(weight) FROM invoices", "SELECT sum(term) FROM invoices",
	} {
		require.Nil(t, cluster.requireSameResult(t, execution{sql: sql}))
		require.Equal(t, index+1, cluster.gatherCount, sql)
	}

	// The merge reads the default collation from the catalog.
	for _, conn := range cluster.shards {
		executeSQL(t, conn, "UPDATE pg_database SET datcollate = 'en_US.UTF-8' WHERE datname = current_database()")
	}
	for sql, expectedCount := range map[string]int{
		"SELECT id FROM invoices ORDER BY note, id":         1,
		"SELECT note, count(*) FROM invoices GROUP BY note": 0,
		"SELECT id FROM invoices ORDER BY title":            0,
	} {
		cluster.rankingCount = 0
		require.Nil(t, cluster.requireSameResult(t, execution{sql: sql}))
		require.Equal(t, expectedCount, cluster.rankingCount, sql)
	}
	_, err := cluster.executeSharded(cluster.shardMap, execution{sql: "SELECT repeat('x', 300000) FROM invoices ORDER BY note"})
	requireRefusal(t, err, "54000", "linguistic collation")
}
