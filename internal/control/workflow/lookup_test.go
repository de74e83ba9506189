package workflow_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/lookupindex"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
)

// Customers 1 to 10 have one tenant each, and customer 11 has many.
const lookupSchemaSQL = `CREATE TABLE orders (id bigserial PRIMARY KEY, customer_id bigint, tenant_id bigint NOT NULL, total bigint NOT NULL DEFAULT 0);
	INSERT INTO orders (id, customer_id, tenant_id) SELECT -n, least(n, 11), n FROM generate_series(1, 60) AS n;
	CREATE TABLE events (id bigserial, customer_id bigint, tenant_id bigint NOT NULL, total bigint NOT NULL, PRIMARY KEY (id, total)) PARTITION BY RANGE (total);
	CREATE TABLE small_events PARTITION OF events FOR VALUES FROM (0) TO (10);
	CREATE TABLE large_events PARTITION OF events DEFAULT;
	CREATE FUNCTION record_event() RETURNS trigger LANGUAGE plpgsql AS $$
	BEGIN INSERT INTO events (customer_id, tenant_id, total) VALUES (NEW.customer_id, NEW.tenant_id, NEW.total); RETURN NULL; END $$;
	CREATE TRIGGER record_event AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION record_event();
	CREATE FUNCTION report_shard() RETURNS boolean STABLE LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'shard'; RETURN true; END $$;
	GRANT ALL ON ALL TABLES IN SCHEMA public TO PUBLIC; GRANT ALL ON ALL SEQUENCES IN SCHEMA public TO PUBLIC`

const insertOrderSQL = "INSERT INTO orders (customer_id, tenant_id) VALUES ($1, $2)"

// lookupFixture is a streaming move with lookup indexes on customer_id and id, and a router.
type lookupFixture struct {
	migrationFixture
	// noticeCount counts the notices that client has received.
	noticeCount int
}

func newLookupFixture(t *testing.T) *lookupFixture {
	return newFixtureWithLookups(t, preflight.AssumeAll, "id")
}

// newFixtureWithLookups has lookup indexes on customer_id and columns.
func newFixtureWithLookups(t *testing.T, assumedKey string, columns ...string) *lookupFixture {
	f := &lookupFixture{migrationFixture: migrationFixture{fixture: newFixture(t, lookupSchemaSQL)}}
	f.routerAddress = f.startRouter(f.store.view)
	config := f.connectRouter(f.routerAddress).Config()
	config.OnNotice = func(*pgconn.PgConn, *pgconn.Notice) { f.noticeCount++ }
	var err error
	f.client, err = pgx.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = f.client.Close(context.Background()) })
	_, err = f.workflow.StartMove(t.Context(), f.getMap().Epoch, preflight.Request{
		ShardCount: newShardCount, KeyColumns: []string{"tenant_id"}, Lookups: lookupindex.Request{Columns: columns},
		AssumeUnique: []string{assumedKey}, AssumeColocated: []string{preflight.AssumeAll},
	})
	require.NoError(t, err)
	f.waitUntilStreaming()
	return f
}

// requireSuperset requires that a statement by each value of an indexed column returns the rows that a fan-out has for it.
func (f *lookupFixture) requireSuperset() {
	f.t.Helper()
	for _, table := range []string{"orders", "events"} {
		for _, column := range []string{"customer_id", "id"} {
			rows, _ := f.client.Query(f.t.Context(), fmt.Sprintf("SELECT %s, count(*) FROM %s GROUP BY 1", column, table))
			groups, err := pgx.CollectRows(rows, pgx.RowToStructByPos[struct {
				Value    *int64
				RowCount int
			}])
			require.NoError(f.t, err)
			for _, group := range groups {
				condition := column + " IS NULL"
				if group.Value != nil {
					condition = fmt.Sprint(column, " = ", *group.Value)
				}
				require.Equal(f.t, group.RowCount, f.countRows(table+" WHERE "+condition), "%s where %s", table, condition)
			}
		}
	}
}

func (f *lookupFixture) countRows(source string) (rowCount int) {
	f.t.Helper()
	require.NoError(f.t, f.client.QueryRow(f.t.Context(), "SELECT count(*) FROM "+source, pgx.QueryExecModeSimpleProtocol).Scan(&rowCount))
	return rowCount
}

// writeInEveryWay gives rows values that no row had before, from firstValue on.
func (f *lookupFixture) writeInEveryWay(firstValue int) {
	f.t.Helper()
	for index, sql := range []string{
		"INSERT INTO orders (customer_id, tenant_id) VALUES (#, #)",
		"INSERT INTO orders (customer_id, tenant_id) VALUES (NULL, #)",
		"INSERT INTO orders (customer_id, tenant_id) VALUES (#, 1), (#, 2), (#, 3), (#, 4)",
		"INSERT INTO orders (customer_id, tenant_id, total) SELECT customer_id, tenant_id, # FROM orders WHERE (customer_id, " +
			"tenant_id) = (1, 1) LIMIT 1",
		"INSERT INTO orders VALUES (-#, #, #); INSERT INTO orders VALUES (-#, #, #) ON CONFLICT (id) DO UPDATE SET id = -orders.id",
		"INSERT INTO orders VALUES (-#, #, 5); UPDATE orders SET id = 100000 + # WHERE id = -#",
		"INSERT INTO events VALUES (-#, #, 6, 0); UPDATE events SET customer_id = 100000 + # WHERE id = -#",
		"INSERT INTO events VALUES (-#, #, 7, 0); UPDATE events SET tenant_id = # WHERE id = -#",
		"INSERT INTO orders VALUES (-#, #, #); UPDATE events SET total = 50 WHERE customer_id = #",
		"BEGIN; SAVEPOINT first; INSERT INTO orders VALUES (-#, #, #); ROLLBACK TO first; INSERT INTO orders VALUES (-#, #, #); COMMIT",
		"BEGIN; SET CONSTRAINTS ALL IMMEDIATE; SET LOCAL client_min_messages = warning; INSERT INTO orders VALUES (-#, #, #); COMMIT",
	} {
		f.executeSQL(f.client, strings.ReplaceAll(sql, "#", fmt.Sprint(firstValue+index)))
	}
	_, err := f.client.CopyFrom(f.t.Context(), pgx.Identifier{"orders"}, []string{"customer_id", "tenant_id"},
		pgx.CopyFromSlice(8, func(index int) ([]any, error) { return []any{firstValue + 50, firstValue + index}, nil }))
	require.NoError(f.t, err)
}

// runWithReader inserts rows of new customers during run, and requires that another session finds each at once.
func (f *lookupFixture) runWithReader(firstValue int, run func()) {
	writer, reader := f.connectRouter(f.routerAddress), f.connectRouter(f.routerAddress)
	stop := f.runInBackground(func(ctx context.Context) {
		for value := firstValue; ctx.Err() == nil; value++ {
			// The previous row was inserted on a layout that may have lost its range since.
			_, err := writer.Exec(f.t.Context(), insertOrderSQL, value, value)
			var rowCount int
			if !assert.NoError(f.t, err) ||
				!assert.NoError(f.t, reader.QueryRow(f.t.Context(), "SELECT count(*) FROM orders WHERE customer_id IN ($1, $2)",
					value, value-1).Scan(&rowCount)) ||
				!assert.Equal(f.t, min(2, value-firstValue+1), rowCount, "customer %d", value) {
				return
			}
		}
	})
	defer stop()
	run()
}

func TestLookup_NeverMissesARow(t *testing.T) {
	t.Parallel()
	f := newLookupFixture(t)
	for index, step := range []func(){
		func() { f.runRequest(shardmap.CommandCutover, 50) },
		func() { f.runRequest(shardmap.CommandCutover, 100) },
		func() { f.runRequest(shardmap.CommandRollback, 0) },
		func() {
			f.submitResynchronization(f.layouts[0][:1])
			f.runRequest(shardmap.CommandCutover, 100)
		},
		func() { f.runRequest(shardmap.CommandRetire, 0) },
	} {
		f.runWithReader(1_000_000*(index+1), step)
		f.writeInEveryWay(1000 * (index + 1))
		f.requireSuperset()
	}

	// A client that bypasses the routers can write only rows whose entries exist.
	current := f.getMap().Current
	owner := f.conns[current.Shards[current.FindShardIndex(computeID(1).First)]]
	f.executeSQL(owner, "UPDATE orders SET total = 1 WHERE id = -1")
	for _, sql := range []string{
		"UPDATE orders SET customer_id = 77", "SET LOCAL session_replication_role = replica; INSERT INTO orders VALUES (-77, 1, 1)",
	} {
		_, err := owner.Exec(t.Context(), sql)
		require.Equal(t, lookupindex.CodeMissingEntry, postgres.GetSQLState(err), sql)
	}
	_, err := owner.Exec(t.Context(), "ALTER TABLE orders ALTER customer_id TYPE text")
	require.ErrorContains(t, err, "used in a trigger definition")

	f.executeSQL(owner, `SET LOCAL ROLE pg_monitor; SET LOCAL pgrekey.reports_lookup_entries = on; SET LOCAL pgrekey.receipt_proof = '';
		SELECT pgrekey.require_lookup_entry(77, 0, true)`)
	var receiptCount int
	require.NoError(t, owner.QueryRow(t.Context(), "SELECT count(*) FROM pgrekey.lookup_receipt WHERE value_hash = 77").Scan(&receiptCount))
	require.Zero(t, receiptCount, "only a router may store a receipt")
}

// countCalls makes each new shard count its calls of the functions of the index, and returns a function that reads and resets their sum.
func (f *lookupFixture) countCalls() func() int {
	for _, shard := range f.layouts[1] {
		f.executeSQL(f.conns[shard], `CREATE SEQUENCE pgrekey.call_count; GRANT ALL ON pgrekey.call_count TO PUBLIC;
			ALTER FUNCTION pgrekey.find_lookup_ranges RENAME TO uncounted_find; ALTER FUNCTION pgrekey.add_lookup_entries RENAME TO uncounted_add;
			CREATE FUNCTION pgrekey.find_lookup_ranges(bigint, varbit, bigint[], text) RETURNS SETOF integer LANGUAGE sql
				AS $$ SELECT nextval('pgrekey.call_count'); SELECT pgrekey.uncounted_find($1, $2, $3, $4) $$;
			CREATE FUNCTION pgrekey.add_lookup_entries(bigint[], integer[], text) RETURNS void LANGUAGE sql
				AS $$ SELECT nextval('pgrekey.call_count'); SELECT pgrekey.uncounted_add($1, $2, $3) $$`)
	}
	return func() (callCount int) {
		for _, shard := range f.layouts[1] {
			var count int
			require.NoError(f.t, f.conns[shard].QueryRow(f.t.Context(),
				"SELECT nextval('pgrekey.call_count') - 1, setval('pgrekey.call_count', 1, false)").Scan(&count, nil))
			callCount += count
		}
		return callCount
	}
}

func TestLookup_CostsOneLookupAndTheShardsWithRows(t *testing.T) {
	t.Parallel()
	f := newLookupFixture(t)
	f.runRequest(shardmap.CommandCutover, 100)
	resetCallCount := f.countCalls()
	for _, test := range []struct {
		source                            string
		rowCount, lookupCount, shardCount int
	}{
		{"orders WHERE customer_id = 3", 1, 2, 1}, // The lookup that follows the read is the only one once the value is cached.
		{"orders WHERE customer_id = 3", 1, 1, 1},
		{"orders WHERE customer_id = 11", 50, 1, newShardCount},
		{"orders WHERE customer_id = 404", 0, 2, 1},
		{"orders WHERE id = -30", 1, 2, 1},
		{"orders WHERE id = -30 AND customer_id = 11", 1, 1, 1},
		{"orders LEFT JOIN events USING (customer_id) WHERE customer_id = 3", 1, 1, 1},
		{"orders WHERE tenant_id = 3 AND customer_id = 3", 1, 0, 1},
		{"orders /* pgrekey: tenant_id=3 */ WHERE customer_id = 3", 1, 0, 1},
		{"orders WHERE customer_id + 0 = 3", 1, 0, newShardCount},
	} {
		f.noticeCount = 0
		require.Equal(t, test.rowCount, f.countRows(test.source+" AND (SELECT report_shard())"), test.source)
		require.Equal(t, []int{test.lookupCount, test.shardCount}, []int{resetCallCount(), f.noticeCount}, test.source)
	}

	// The move has left a receipt for the first write. The second leaves one for the third.
	for _, test := range []struct{ customerID, callCount int }{{3, 0}, {500, 1}, {501, 1}, {500, 0}} {
		f.noticeCount = 0
		f.executeSQL(f.client, fmt.Sprintf("UPDATE orders SET customer_id = %d WHERE tenant_id = 3", test.customerID))
		require.Equal(t, []int{test.callCount, 0}, []int{resetCallCount(), f.noticeCount}, "customer %d", test.customerID)
	}

	f.executeSQL(f.client, "BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO orders (customer_id, tenant_id) VALUES (600, 7)")
	require.Equal(t, 1, f.countRows("orders WHERE customer_id = 600"), "a transaction finds its own row")
	require.Equal(t, 0, f.countRows("orders WHERE customer_id = 404"))
	_, err := f.client.Exec(t.Context(), "COMMIT; BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT FROM orders WHERE customer_id = 404")
	require.ErrorContains(t, err, "must stay on one shard", "the absence of rows needs predicate locks on every shard")
	f.executeSQL(f.client, "ROLLBACK; SET default_transaction_isolation = serializable")
	_, err = f.client.Exec(t.Context(),
		"INSERT INTO orders (customer_id, tenant_id) SELECT 404, 1 WHERE NOT EXISTS (SELECT FROM orders WHERE customer_id = 404)")
	require.ErrorContains(t, err, "must stay on one shard")
}

func TestLookup_RefusesARouterThatMissedARollback(t *testing.T) {
	t.Parallel()
	f := newLookupFixture(t)
	f.runRequest(shardmap.CommandCutover, 100)
	staleView := shardmap.NewView(f.store.view.GetState())
	staleClient := f.connectRouter(f.startRouter(staleView))
	f.runRequest(shardmap.CommandRollback, 0)
	f.executeSQL(f.client, "INSERT INTO orders (customer_id, tenant_id) VALUES (700, 1)")

	// Each index shard must refuse, whether or not it would also refuse the statement.
	staleMap := staleView.GetState().Map
	assertedRanges := lookupindex.ListAssertedRanges(staleMap, staleMap.Move.Target)
	for _, shard := range f.layouts[1] {
		_, err := f.conns[shard].Exec(t.Context(), fmt.Sprintf("SELECT pgrekey.find_lookup_ranges(%d, X'%x', '{}', NULL)",
			staleMap.Epoch, []byte(assertedRanges)))
		require.ErrorContains(t, err, "does not serve the request", shard)
	}
	defer time.AfterFunc(200*time.Millisecond, func() { staleView.SetState(f.store.view.GetState()) }).Stop()
	require.Equal(t, []string{"1"}, f.queryTexts(staleClient, "SELECT tenant_id::text FROM orders WHERE customer_id = 700"))
}

func TestLookup_FindsARowThatMovesBetweenShards(t *testing.T) {
	t.Parallel()
	f := newLookupFixture(t)
	f.runRequest(shardmap.CommandCutover, 100)
	target, otherTenantID := f.getMap().Move.Target, int64(100)
	for target.FindShardIndex(computeID(otherTenantID).First) == target.FindShardIndex(computeID(3).First) {
		otherTenantID++
	}
	f.executeSQL(f.client, "INSERT INTO events VALUES (-3, 3, 3, 0)")
	f.requireMovingRowIsFound(3, 3, otherTenantID)

	// The application deletes a row, and inserts it on a shard that a concurrent lookup can have ruled out.
	writer := f.connectRouter(f.routerAddress)
	for customerID := 1000; customerID < 1050; customerID++ {
		f.executeSQL(writer, fmt.Sprintf("INSERT INTO events VALUES (-%d, %[1]d, 3, 0)", customerID))
		result := make(chan error, 1)
		go func() {
			_, err := writer.Exec(t.Context(), fmt.Sprintf(`DELETE FROM events WHERE tenant_id = 3 AND customer_id = %d;
				INSERT INTO events VALUES (-%[1]d, %[1]d, %d, 0)`, customerID, otherTenantID))
			result <- err
		}()
		for len(result) == 0 {
			assert.Equal(t, 1, f.countRows(fmt.Sprint("events WHERE customer_id = ", customerID)))
		}
		require.NoError(t, <-result)
	}
}

// An entry for a range that has not moved does not select its new shard, so an entry for a moved range of that shard adds it.
func TestLookup_FindsARowThatMovesToTheOtherLayout(t *testing.T) {
	t.Parallel()
	f := newLookupFixture(t)
	target := f.getMap().Move.Target
	findRange := func(tenantID int64) int { return target.FindRange(computeID(tenantID).First) }
	movedTenantID, unmovedTenantID := int64(100), int64(100)
	movedRange := findRange(movedTenantID)
	for findRange(unmovedTenantID) == movedRange || target.RangeShards[findRange(unmovedTenantID)] != target.RangeShards[movedRange] {
		unmovedTenantID++
		require.Less(t, unmovedTenantID, int64(10000), "the shard has only one range")
	}
	// The row gets its entry while its range is on the new shard, and keeps it after the rollback.
	f.runRequest(shardmap.CommandCutover, 100)
	f.executeSQL(f.client, fmt.Sprintf("INSERT INTO events VALUES (-3, 500, %d, 0)", unmovedTenantID))
	f.runRequest(shardmap.CommandRollback, 0)
	_, err := f.workflow.SubmitRequest(t.Context(), f.getMap().Epoch, shardmap.Request{
		Command: shardmap.CommandCutover, Span: shardmap.RangeSpan{First: movedRange, Count: 1},
	})
	require.NoError(t, err)
	require.Empty(t, f.waitForRequest())
	require.Equal(t, []int{movedRange}, f.getMap().Move.Moved.ListRanges())
	f.requireMovingRowIsFound(500, unmovedTenantID, movedTenantID)
}

// requireMovingRowIsFound changes the tenant of the event of customerID between a statement's lookup and its read.
func (f *lookupFixture) requireMovingRowIsFound(customerID, tenantID, otherTenantID int64) {
	t, source := f.t, fmt.Sprint("events WHERE customer_id = ", customerID)
	resetCallCount, writer := f.countCalls(), f.connectRouter(f.routerAddress)
	// The lookup waits for a lock after its snapshot, so the row leaves the only shard in its result before the read.
	target := f.getMap().Move.Target
	for _, shard := range target.Shards {
		f.executeSQL(f.conns[shard],
			`CREATE OR REPLACE FUNCTION pgrekey.find_lookup_ranges(bigint, varbit, bigint[], text) RETURNS SETOF integer LANGUAGE sql AS $$
			SELECT nextval('pgrekey.call_count'); WITH found AS MATERIALIZED (SELECT array_agg(range_index) AS ranges FROM pgrekey.uncounted_find($1, $2, $3, $4) AS range_index)
			SELECT unnest(ranges) FROM found WHERE pg_advisory_xact_lock_shared(cardinality(ranges) * 0) IS NOT NULL $$`)
	}
	indexShard := f.conns[lookupindex.FindIndexShard(target, lookupindex.ComputeHash(0, computeID(customerID).First))]
	f.executeSQL(indexShard, "SELECT pg_advisory_lock(0)")
	stopWriter := f.runInBackground(func(context.Context) {
		assert.Eventually(t, func() bool {
			return len(f.queryTexts(indexShard, "SELECT pid::text FROM pg_locks WHERE locktype = 'advisory' AND NOT granted")) > 0
		}, waitTimeout, pollInterval)
		_, err := writer.Exec(t.Context(), "UPDATE events SET tenant_id = $1 WHERE tenant_id = $2", otherTenantID, tenantID)
		_, unlockErr := indexShard.Exec(t.Context(), "SELECT pg_advisory_unlock(0)")
		assert.NoError(t, errors.Join(err, unlockErr))
	})
	require.Equal(t, 1, f.countRows(source))
	stopWriter()

	require.Equal(t, 1, f.countRows(source))
	resetCallCount()
	require.Equal(t, 1, f.countRows(source))
	require.Equal(t, 1, resetCallCount(), "a row move that the router has seen costs no second lookup")
}
