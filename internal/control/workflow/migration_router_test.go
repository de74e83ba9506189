package workflow_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

// These tests run migrations outside a move.

// queryOldShards returns one text for each old shard.
func (f *migrationFixture) queryOldShards(query string) (texts []string) {
	f.t.Helper()
	for _, shard := range f.layouts[0] {
		texts = append(texts, f.queryTexts(f.conns[shard], query)...)
	}
	return texts
}

func (f *migrationFixture) startStatement(conn *pgx.Conn, statement string) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := conn.Exec(context.Background(), statement)
		result <- err
	}()
	return result
}

func TestMigration_PlacesFencesAndNumbersNewTables(t *testing.T) {
	t.Parallel()
	f := newMigrationFixture(t)
	first, second := f.findCustomer(0), f.findCustomer(1)
	f.run("BEGIN",
		"CREATE TABLE orders (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL)",
		"CREATE TABLE settings (name text PRIMARY KEY)",
		"SAVEPOINT attempt", "CREATE TABLE undone (id serial)", "INSERT INTO undone DEFAULT VALUES", "ROLLBACK TO attempt",
		fmt.Sprintf("INSERT INTO orders (customer_id, tenant_id) VALUES (%d, 1), (%d, 1)", first, second),
		"INSERT INTO settings VALUES ('a'), ('b')",
		"CREATE VIEW order_ids AS SELECT id FROM orders")
	require.Len(t, slices.Compact(f.queryTexts(f.client, "SELECT id::text FROM order_ids")), 2, "the shards issued the same id")
	f.run("COMMIT")
	require.Equal(t, []string{"1", "1"}, f.queryOldShards("SELECT count(*)::text FROM orders"))
	require.ElementsMatch(t, []string{"0", "2"}, f.queryOldShards("SELECT count(*)::text FROM settings"))
	require.Equal(t, []string{"app", "app"},
		f.queryOldShards("SELECT relowner::regrole::text FROM pg_class WHERE relname IN ('orders', 'undone')"))

	// A renamed table keeps its key and its fence, and its name is free.
	f.run("ALTER TABLE orders RENAME TO purchases; ALTER SEQUENCE orders_id_seq RENAME TO purchase_ids", "CREATE TABLE orders (name text)")
	_, err := f.conns[f.layouts[0][0]].Exec(t.Context(), fmt.Sprintf("INSERT INTO purchases (customer_id, tenant_id) VALUES (%d, 1)", second))
	require.Equal(t, fence.CodeMisplacedRow, postgres.GetSQLState(err))
	require.Len(t, f.queryTexts(f.connectRouter(f.routerAddress), fmt.Sprint("SELECT id::text FROM purchases WHERE customer_id = ", second)),
		1)
	f.run("TRUNCATE purchases", "CREATE INDEX CONCURRENTLY notes_body ON notes (body)", "DROP INDEX CONCURRENTLY notes_body",
		"DROP TABLE settings",
		"SET LOCAL pgrekey.assume_unique = 'notes_id'; CREATE UNIQUE INDEX notes_id ON notes (id)", "ALTER TABLE notes RENAME TO memos")

	version := f.getMap().SchemaVersion
	f.run("CREATE TABLE IF NOT EXISTS orders (name text)")
	require.Equal(t, version, f.getMap().SchemaVersion, "DDL without effect changed the map")

	f.checkTimeWrappers()
	f.startMove()
	f.waitUntilStreaming()
	f.requireVerified()
	const wrappedSQL = "SELECT proname::text FROM pg_proc WHERE prosrc ~ 'CASE WHEN pg_catalog.current_setting..pgrekey.transaction_time'"
	require.ElementsMatch(t, []string{"extend_lease", "read_time"}, f.queryTexts(f.conns[f.layouts[1][0]], wrappedSQL))
}

// checkTimeWrappers also defines the function read_time without a router.
func (f *migrationFixture) checkTimeWrappers() {
	f.run("CREATE TABLE leases (customer_id bigint, tenant_id bigint, expiry timestamptz, PRIMARY KEY (customer_id, tenant_id))",
		`CREATE FUNCTION extend_lease() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE unused leases; BEGIN
			NEW.expiry := CURRENT_TIMESTAMP + NEW.tenant_id * interval '1 microsecond'; RETURN NEW; END $$`,
		"CREATE TRIGGER extend BEFORE INSERT ON leases FOR EACH ROW EXECUTE FUNCTION extend_lease()",
		"ALTER TABLE leases ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY unexpired ON leases USING (expiry > now())",
		"BEGIN", fmt.Sprintf("INSERT INTO leases VALUES (%d, 1), (%d, 1)", f.findCustomer(0), f.findCustomer(1)))
	require.Equal(f.t, []string{"00:00:00.000001", "00:00:00.000001"}, f.queryTexts(f.client, "SELECT (expiry - now())::text FROM leases"))
	f.run("ROLLBACK")
	for _, shard := range f.layouts[0] {
		_, err := f.conns[shard].Exec(f.t.Context(), "CREATE FUNCTION public.read_time() RETURNS time LANGUAGE sql AS 'SELECT LOCALTIME'")
		require.NoError(f.t, err)
	}
}

func TestMigration_ComparesAReplacedPrimaryKey(t *testing.T) {
	t.Parallel()
	f := newMigrationFixture(t)
	f.run("CREATE TABLE orders (id bigserial PRIMARY KEY, number bigserial, customer_id bigint NOT NULL, tenant_id bigint NOT NULL)",
		fmt.Sprintf("INSERT INTO orders (number, customer_id, tenant_id) VALUES (7, %d, 1), (7, %d, 1)", f.findCustomer(0), f.findCustomer(1)))
	// As after a rename, the index name and the column count are unchanged.
	f.requireFailure("ALTER TABLE orders DROP id, ADD note text, ADD PRIMARY KEY (number)", "0A000", "is on shards")
	f.run("ALTER TABLE orders RENAME id TO order_id")
}

func TestMigration_ChecksRewrittenAndAddedKeys(t *testing.T) {
	t.Parallel()
	f := newMigrationFixture(t)
	first, second := f.findCustomer(0), f.findCustomer(1)
	f.run("CREATE TABLE orders (id serial, customer_id bigint NOT NULL, tenant_id bigint NOT NULL DEFAULT 1)",
		fmt.Sprintf("INSERT INTO orders VALUES (11, %d), (21, %d), (2147483647, %[2]d)", first, second), "ALTER TABLE orders ADD PRIMARY KEY (id)")
	insertSQL := fmt.Sprintf("INSERT INTO orders (customer_id) VALUES (%d), (%d) RETURNING (id BETWEEN $1 AND $1 + 9)::text", first, second)
	requireGeneratedFrom := func(lowestID string) {
		require.Equal(t, []string{"true", "true"}, f.queryTexts(f.client, strings.ReplaceAll(insertSQL, "$1", lowestID)))
	}
	requireGeneratedFrom("22")
	f.requireFailure("ALTER TABLE orders ALTER id TYPE integer USING CASE id WHEN 21 THEN 11 ELSE id END", "0A000", "is on shards")
	f.run("DELETE FROM orders WHERE id > 21", "ALTER TABLE orders ALTER id TYPE bigint USING id * 10")
	requireGeneratedFrom("211")
}

func TestMigration_SkipsStoredValuesUnderForcedRowSecurity(t *testing.T) {
	t.Parallel()
	f := newMigrationFixture(t)
	first, second := f.findCustomer(0), f.findCustomer(1)
	f.run("CREATE TABLE orders (id serial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL DEFAULT 1)",
		fmt.Sprintf("INSERT INTO orders VALUES (11, %d), (21, %d)", first, second),
		"ALTER TABLE orders ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY",
		"CREATE POLICY visible ON orders USING (id > 21) WITH CHECK (true)",
		"CREATE SEQUENCE new_ids", "ALTER TABLE orders ALTER id SET DEFAULT nextval('new_ids')",
		fmt.Sprintf("INSERT INTO orders (customer_id) VALUES (%d), (%d)", first, second))
	require.Equal(t, []string{"2"}, f.queryTexts(f.client, "SELECT count(*)::text FROM orders"), "the policy shows only the two new rows")
}

func TestMigration_SkipsStoredValuesAfterRestart(t *testing.T) {
	t.Parallel()
	f := newMigrationFixture(t)
	first, second := f.findCustomer(0), f.findCustomer(1)
	f.run("CREATE TABLE orders (id int GENERATED BY DEFAULT AS IDENTITY PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL DEFAULT 1)",
		fmt.Sprintf("INSERT INTO orders VALUES (1, %d), (2, %[1]d), (21, %[1]d)", first))
	insertSQL := fmt.Sprintf("INSERT INTO orders (customer_id) VALUES (%d), (%d) RETURNING (id > 21)::text", first, second)
	for _, restartSQL := range []string{
		"ALTER SEQUENCE orders_id_seq RESTART", "ALTER TABLE orders ALTER id RESTART",
		"ALTER TABLE orders RENAME TO sales; ALTER TABLE sales ALTER id RESTART; ALTER TABLE sales RENAME TO orders",
	} {
		f.run(restartSQL)
		require.Equal(t, []string{"true", "true"}, f.queryTexts(f.client, insertSQL), restartSQL)
	}
}

func TestMigration_FollowsDirectRenameOfGeneratedKey(t *testing.T) {
	t.Parallel()
	f := newMigrationFixture(t)
	first, second := f.findCustomer(0), f.findCustomer(1)
	f.run("CREATE TABLE orders (id serial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL DEFAULT 1)")
	for _, shard := range f.layouts[0] {
		f.executeSQL(f.conns[shard], "ALTER TABLE public.orders RENAME id TO order_id")
	}
	f.run(fmt.Sprintf("INSERT INTO orders (customer_id) VALUES (%d)", first))
	f.requireFailure(fmt.Sprintf("INSERT INTO orders VALUES (50, %d)", first), "0A000", "was renamed without a router")
	f.run("CREATE TABLE drafts (name text)", fmt.Sprintf("INSERT INTO orders VALUES (50, %d)", first))
	f.requireFailure(fmt.Sprintf("INSERT INTO orders (order_id, customer_id) VALUES (50, %d)", second), "23505", "duplicate key")
}

func TestMigration_FollowsDirectlyAddedColumns(t *testing.T) {
	t.Parallel()
	f := newMigrationFixture(t)
	first, second := f.findCustomer(0), f.findCustomer(1)
	f.run("CREATE TABLE orders (customer_id bigint, tenant_id bigint DEFAULT 1, doubled bigint GENERATED ALWAYS AS (tenant_id * 2) STORED)")
	for _, shard := range f.layouts[0] {
		f.executeSQL(f.conns[shard], "ALTER TABLE public.orders ADD note text, ADD token uuid UNIQUE DEFAULT gen_random_uuid()")
	}
	const token = "00000000-0000-0000-0000-000000000001"
	for _, sql := range []string{
		"INSERT INTO orders VALUES (1, 1, DEFAULT, 'a', '" + token + "')", "UPDATE orders SET token = '" + token + "'",
	} {
		f.requireFailure(sql, "0A000", "was added without one")
	}
	f.executeSQL(f.client, fmt.Sprintf("INSERT INTO orders (customer_id, note, token) VALUES (%d, 'kept', DEFAULT)", first))
	var copied strings.Builder
	_, err := f.client.PgConn().CopyTo(t.Context(), &copied, "COPY orders TO STDOUT (HEADER)")
	require.NoError(t, err)
	require.Contains(t, copied.String(), fmt.Sprintf("customer_id\ttenant_id\tnote\ttoken\n%d\t1\tkept\t", first))
	f.run("CREATE TABLE drafts (name text)")
	f.executeSQL(f.client, "UPDATE orders SET token = '"+token+"'")
	f.requireFailure(fmt.Sprintf("INSERT INTO orders (customer_id, token) VALUES (%d, '%s')", second, token), "23505", "duplicate key")
}

func TestMigration_FailsWithoutEffect(t *testing.T) {
	t.Parallel()
	f := newMigrationFixture(t)
	// Only one shard has a row that fails the DDL.
	f.run(fmt.Sprintf("INSERT INTO notes VALUES (90, %d, 1, NULL, NULL), (91, %[1]d, 1, NULL, NULL)", f.findCustomer(1)))
	f.run(fmt.Sprintf("INSERT INTO notes VALUES (90, %d, 2, NULL, 'other')", f.findCustomer(0)))
	for _, failure := range []struct{ statement, sqlState, message string }{
		{"ALTER TABLE notes ADD rank integer, ALTER body SET NOT NULL", "23502", "contains null values"},
		{"CREATE UNIQUE INDEX CONCURRENTLY ON notes (customer_id, tenant_id, body) NULLS NOT DISTINCT", "23505", "could not create unique index"},
		{"BEGIN; CREATE TABLE drafts (name text); INSERT INTO versions VALUES ('1'), ('1'); COMMIT", "23505", "duplicate key"},
		{"ALTER TABLE secrets ADD rank integer", "42501", "must be owner"},
		{"ALTER TABLE missing ADD rank integer", "42P01", "does not exist"},
		{"BEGIN; CREATE INDEX CONCURRENTLY ON notes (body)", "25001", "inside a transaction block"},
		{"BEGIN ISOLATION LEVEL SERIALIZABLE; CREATE INDEX ON notes (body)", "0A000", "SERIALIZABLE"},
		{"ALTER TABLE visits DROP customer_id", "0A000", `no longer has column "customer_id"`},
		{"ALTER TABLE visits ALTER customer_id TYPE bigint USING customer_id + 1", "0A000", "part of a shard key"},
		{"ALTER TABLE visits RENAME TO hits; ALTER TABLE hits ALTER customer_id TYPE bigint USING 1", "0A000", "part of a shard key"},
		{"ALTER TABLE visits RENAME customer_id TO earlier_id; ALTER TABLE visits ADD customer_id bigint", "0A000", "part of a shard key"},
		{"ALTER TABLE notes ALTER id SET DEFAULT nextval('tickets');" +
			"ALTER TABLE notes ADD UNIQUE (id)", "0A000", "value (90) of unique constraint"},
		{"ALTER TABLE notes ADD UNIQUE (id)", "0A000", "lacks (customer_id) of the shard key"},
		{"ALTER TABLE visits ADD code bigint REFERENCES notes (code)", "0A000", "does not pair (customer_id)"},
		{"ALTER TABLE notes ADD FOREIGN KEY (body) REFERENCES versions NOT VALID", "0A000", "a table on one shard and a table on all shards"},
		{"CREATE TABLE orders (customer_id text)", "0A000", "equal values would be on different shards"},
		{"CREATE UNLOGGED TABLE orders (name text)", "0A000", "is unlogged"},
		{"DROP TABLE visits; CREATE TABLE visits (page text)", "0A000", "replaces a table of that name"},
		{"ALTER TABLE notes ADD number bigserial", "0A000", "the same values on every shard"},
		{"ALTER SEQUENCE tickets INCREMENT 7", "0A000", "its own values"},
		{"ALTER SEQUENCE tickets RESTART 1001", "0A000", "its own values"},
		{"ALTER SEQUENCE tickets START 1000", "0A000", "its own values"},
		{"ALTER TABLE notes DISABLE TRIGGER USER", "0A000", "with which pgrekey fences"},
	} {
		f.requireFailure(failure.statement, failure.sqlState, failure.message)
	}
	require.Equal(t, []string{"0", "0"}, f.queryOldShards("SELECT count(*)::text FROM versions"))
	f.run("DELETE FROM notes WHERE body = 'other'; ALTER TABLE notes ALTER id SET DEFAULT nextval('tickets'), ADD UNIQUE (id)")

	// The function of the fence runs nothing that the administrator has not approved for the caller's transaction.
	f.run("CREATE TABLE drafts (name text)")
	_, err := f.conns[f.layouts[0][0]].Exec(t.Context(), "SET LOCAL ROLE app;"+fence.RunApprovedScript)
	require.ErrorContains(t, err, "no script is approved")
	require.True(t, fence.IsScriptUnapproved(err))
}

func TestMigration_ReleasesItsLocksWhileItWaits(t *testing.T) {
	t.Parallel()
	f := newMigrationFixture(t)
	holder, condition := f.connectRouter(f.routerAddress), fmt.Sprint(" WHERE customer_id = ", f.findCustomer(1))
	f.executeSQL(holder, "BEGIN; UPDATE visits SET page = 'held'"+condition)
	f.executeSQL(f.client, "BEGIN; ALTER TABLE notes ADD rank integer")
	result := f.startStatement(f.client, "ALTER TABLE visits ADD rank integer; COMMIT")
	f.waitUntil("the migration has timed out once", func(*workflow.Status) bool { return f.getMap().Migration.HasWaitedForLock })

	// Both need a lock that the migration has had.
	require.Len(t, f.queryTexts(f.connectRouter(f.routerAddress), "SELECT page FROM visits"), 3*migrationOwnerCount)
	f.executeSQL(holder, "UPDATE notes SET body = 'held'"+condition+"; COMMIT")
	require.NoError(t, <-result)
	require.Equal(t, []string{"2", "2"}, f.queryOldShards("SELECT count(*)::text FROM pg_attribute WHERE attname = 'rank'"))
}

func TestMigration_StopsOnEveryShard(t *testing.T) {
	t.Parallel()
	f := newMigrationFixture(t)
	f.run(fmt.Sprintf(`CREATE FUNCTION is_slow(customer_id bigint) RETURNS boolean LANGUAGE sql
		BEGIN ATOMIC SELECT pg_sleep(600) WHERE customer_id = %d; SELECT customer_id <> %d; END`, f.findCustomer(0), f.findCustomer(1)))
	f.requireFailure("ALTER TABLE notes ADD CHECK (is_slow(customer_id))", "23514", "is violated by some row")

	slowDDL := fmt.Sprintf("ALTER TABLE notes ADD CHECK (customer_id = %d OR is_slow(customer_id))", f.findCustomer(1))
	countSleepingBackends := func() int {
		return len(f.queryOldShards("SELECT state FROM pg_stat_activity WHERE wait_event = 'PgSleep'"))
	}
	f.waitUntil("the failed DDL has stopped", func(*workflow.Status) bool { return countSleepingBackends() == 0 })
	result := f.startStatement(f.client, slowDDL)
	f.waitUntil("the DDL runs", func(*workflow.Status) bool { return countSleepingBackends() > 0 })
	require.NoError(t, f.client.PgConn().CancelRequest(t.Context()))
	require.Equal(t, "57014", postgres.GetSQLState(<-result))

	// A shard that shuts down ends its connections with 57P01, which a client would take for the end of its own.
	f.waitUntil("the DDL has stopped", func(*workflow.Status) bool { return countSleepingBackends() == 0 })
	result = f.startStatement(f.client, slowDDL)
	f.waitUntil("the DDL runs again", func(*workflow.Status) bool { return countSleepingBackends() > 0 })
	f.queryOldShards("SELECT pg_terminate_backend(pid)::text FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
	require.Equal(t, "40001", postgres.GetSQLState(<-result))
	f.run("ALTER TABLE notes ADD rank integer")
	require.Empty(t, f.queryOldShards("SELECT conname FROM pg_constraint WHERE conrelid = 'notes'::regclass AND contype = 'c'"))
}

func TestMigration_RoutersFollowTheSchema(t *testing.T) {
	t.Parallel()
	f := newMigrationFixture(t)
	reader, query := f.connectRouter(f.routerAddress), "SELECT * FROM notes WHERE customer_id = $1"
	readColumnCount := func(customerID int64) (int, error) {
		rows, _ := reader.Query(t.Context(), query, customerID)
		values, err := pgx.CollectOneRow(rows, func(row pgx.CollectableRow) ([]any, error) { return row.Values() })
		return len(values), err
	}
	_, err := readColumnCount(f.findCustomer(0))
	require.NoError(t, err)
	staleView := shardmap.NewView(f.store.view.GetState())
	stale := f.connectRouter(f.startRouter(staleView))

	// No connection to the second shard has prepared the statement yet.
	f.run("ALTER TABLE notes ADD rank integer")
	_, err = readColumnCount(f.findCustomer(1))
	require.ErrorContains(t, err, "cached plan must not change result type")
	for shardIndex := range oldShardCount {
		columnCount, err := readColumnCount(f.findCustomer(shardIndex))
		require.NoError(t, err)
		require.Equal(t, 6, columnCount)
	}

	// The stale router would read one shard of a table that is now on all.
	f.run("DROP TABLE versions", "CREATE TABLE versions (name text, customer_id bigint)")
	f.runForOwners("INSERT INTO versions VALUES ('a', @)")
	time.AfterFunc(200*time.Millisecond, func() { staleView.SetState(f.store.view.GetState()) })
	require.Len(t, f.queryTexts(stale, "SELECT name FROM versions"), migrationOwnerCount)
}

func TestRouter_AdvisoryLocksExcludeEveryRouter(t *testing.T) {
	t.Parallel()
	f := newMigrationFixture(t)
	other := f.connectRouter(f.startRouter(f.store.view))
	isFree := func(key int) (isLocked bool) {
		require.NoError(t, other.QueryRow(t.Context(), "SELECT pg_try_advisory_xact_lock($1)", key).Scan(&isLocked))
		return isLocked
	}
	f.executeSQL(f.client, "SELECT pg_advisory_lock(1); BEGIN; SELECT pg_advisory_xact_lock(2)")
	require.Equal(t, []bool{false, false, true}, []bool{isFree(1), isFree(2), isFree(3)})
	f.executeSQL(f.client, "ROLLBACK")
	require.Equal(t, []bool{false, true}, []bool{isFree(1), isFree(2)})

	// The holder's index build must not wait forever for the snapshot of a session that waits for the lock.
	waiter := f.connectRouter(f.routerAddress)
	result := f.startStatement(waiter, "SELECT pg_advisory_lock(1)")
	f.waitUntil("a session waits", func(*workflow.Status) bool {
		return len(f.queryOldShards("SELECT mode FROM pg_locks WHERE NOT granted")) > 0
	})
	f.run("CREATE INDEX CONCURRENTLY ON notes (body)")
	require.Empty(t, result)
	require.NoError(t, f.client.Close(t.Context()))
	require.NoError(t, <-result)

	// A session that has lost its lock must not continue.
	f.queryOldShards("SELECT pg_terminate_backend(pid, 10000)::text FROM pg_locks WHERE locktype = 'advisory' AND objid = 1")
	_, err := waiter.Exec(t.Context(), "SELECT 1")
	require.ErrorContains(t, err, "lost its advisory locks")
	require.True(t, isFree(1))
}

func TestMigration_LookupIndexesFollowTheTables(t *testing.T) {
	t.Parallel()
	f := newLookupFixture(t)
	for _, conn := range f.conns {
		f.executeSQL(conn, "GRANT CREATE ON SCHEMA public TO PUBLIC")
	}
	f.runRequest(shardmap.CommandCutover, 100)
	f.runRequest(shardmap.CommandRetire, 0)
	for _, shard := range f.layouts[1] {
		f.executeSQL(f.conns[shard], "ALTER TABLE orders OWNER TO app; ALTER TABLE events OWNER TO app; ALTER TABLE small_events OWNER TO app; "+
			"ALTER TABLE large_events OWNER TO app")
	}
	const columns = "(id bigint, customer_id bigint, tenant_id bigint NOT NULL, total bigint NOT NULL)"
	insertRows := func(table string, total int) {
		for tenantID := range migrationOwnerCount {
			f.executeSQL(f.client, fmt.Sprintf("INSERT INTO %s VALUES (%d, 77, %[2]d, %d)", table, tenantID, total))
		}
		require.Equal(t, migrationOwnerCount, f.countRows(fmt.Sprint(table, " WHERE customer_id = 77 AND total = ", total)))
	}
	f.requireFailure("ALTER TABLE orders RENAME customer_id TO buyer_id", "0A000", "a lookup index")
	f.requireFailure("DROP TABLE orders; CREATE TABLE orders "+columns, "0A000", "replaces a table of that name")

	// The new table has no entries, and must not inherit the index of its name.
	f.executeSQL(f.client, "ALTER TABLE orders RENAME TO purchases")
	f.executeSQL(f.client, "CREATE TABLE orders "+columns)
	insertRows("orders", 20)
	require.Contains(t, f.getMap().Current.Lookups[0].TableKeys, `"public"."purchases"`)
	f.executeSQL(f.client, "ALTER TABLE orders ALTER id SET NOT NULL")
	f.requireFailure("ALTER TABLE events ATTACH PARTITION orders FOR VALUES FROM (20) TO (30)", "0A000", "not in lookup index")

	f.executeSQL(f.client, "CREATE TABLE next_events PARTITION OF events FOR VALUES FROM (30) TO (40)")
	insertRows("next_events", 30)
	f.executeSQL(f.client, "ALTER TABLE events DETACH PARTITION small_events")
	insertRows("small_events", 1)
	f.requireSuperset()

	listFunctions := func() []string {
		return f.queryTexts(f.conns[f.layouts[1][0]], "SELECT proname::text FROM pg_proc WHERE proname ~ '^index_row_'")
	}
	functionCount := len(listFunctions())
	f.executeSQL(f.client, "DROP TABLE purchases")
	require.Len(t, listFunctions(), functionCount-1)
}

// The shards commit a migration one after another, so a plan can find their schemas different.
func TestMigration_CausesNoRefusalOfAConcurrentPlan(t *testing.T) {
	t.Parallel()
	f := newMigrationFixture(t)
	isPlanRefused := func() bool {
		_, err := f.workflow.CreatePlan(t.Context(), preflight.Request{ShardCount: 2, KeyColumns: []string{"tenant_id"}})
		require.Error(t, err)
		_, isRefused := errors.AsType[workflow.RefusedError](err)
		return isRefused
	}
	_, err := f.conns[f.layouts[0][0]].Exec(t.Context(), "ALTER TABLE notes ADD rank integer")
	require.NoError(t, err)
	require.True(t, isPlanRefused())
	f.run("BEGIN", "CREATE TABLE drafts (name text)")
	require.False(t, isPlanRefused(), "the command must repeat the plan")
	f.run("ROLLBACK")
}
