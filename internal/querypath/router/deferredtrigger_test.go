package router_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

// Each deferred trigger logs its table before and after it inserts into the following tables, so the log shows the nesting.
const nestedTriggerSchemaSQL = `CREATE TABLE trigger_log (customer_id bigint, tenant_id bigint, entries text);
	CREATE TABLE first_level (customer_id bigint, tenant_id bigint);
	CREATE TABLE second_level (LIKE first_level); CREATE TABLE third_level (LIKE first_level); CREATE TABLE side_level (LIKE first_level);
	CREATE FUNCTION log_entry() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		UPDATE trigger_log SET entries = entries || left(TG_TABLE_NAME, 3) || '(' WHERE customer_id = NEW.customer_id;
		IF TG_TABLE_NAME = 'first_level' THEN
			INSERT INTO second_level VALUES (NEW.customer_id, NEW.tenant_id);
			INSERT INTO side_level VALUES (NEW.customer_id, NEW.tenant_id);
		ELSIF TG_TABLE_NAME = 'second_level' THEN
			INSERT INTO third_level VALUES (NEW.customer_id, NEW.tenant_id);
		END IF;
		UPDATE trigger_log SET entries = entries || ')' WHERE customer_id = NEW.customer_id;
		RETURN NULL; END $$;
	CREATE CONSTRAINT TRIGGER log_first AFTER INSERT OR DELETE ON first_level INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION log_entry();
	CREATE CONSTRAINT TRIGGER log_second AFTER INSERT ON second_level INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION log_entry();
	CREATE CONSTRAINT TRIGGER log_third AFTER INSERT ON third_level INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION log_entry();
	CREATE CONSTRAINT TRIGGER log_side AFTER INSERT ON side_level DEFERRABLE FOR EACH ROW EXECUTE FUNCTION log_entry()`

// The reference is a commit on one shard, which PostgreSQL runs itself.
func TestRun_TwoPhaseCommitKeepsOrderOfDeferredTriggers(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 2, 0, router.Options{}, nestedTriggerSchemaSQL)
	conn, first, second := c.openConnection(), c.findCustomer(0), c.findCustomer(1)
	executeSQL(t, conn, "INSERT INTO trigger_log VALUES ($1, 1), ($2, 1)", first, second)
	readLogs := func(script, rows string) []string {
		executeSQL(t, conn, "UPDATE trigger_log SET entries = ''")
		executeSQL(t, conn, fmt.Sprintf("BEGIN; "+script+"; COMMIT", "INSERT INTO first_level VALUES "+rows))
		return queryColumn[string](t, conn, "SELECT entries FROM trigger_log WHERE entries <> ''")
	}
	distinctLogs := map[string]bool{}
	for _, script := range []string{
		"%s",
		"%s; %[1]s",
		"SET CONSTRAINTS ALL DEFERRED; %s",
		"%s; SET CONSTRAINTS log_side DEFERRED",
		"%s; SET CONSTRAINTS public.log_third IMMEDIATE",
		"SET CONSTRAINTS log_side DEFERRED; %s; SET CONSTRAINTS ALL IMMEDIATE; SET CONSTRAINTS log_first, log_third DEFERRED; %[1]s",
		"SAVEPOINT undone; %s; SET CONSTRAINTS log_side DEFERRED; ROLLBACK TO undone; %[1]s; SAVEPOINT unreleased",
		"%s; SET TRANSACTION READ WRITE; SAVEPOINT undone; SET CONSTRAINTS ALL IMMEDIATE; ROLLBACK TO undone",
	} {
		expected := readLogs(script, fmt.Sprintf("(%d, 1)", first))
		require.Len(t, expected, 1, script)
		require.Equal(t, append(expected, expected...), readLogs(script, fmt.Sprintf("(%d, 1), (%d, 1)", first, second)), script)
		distinctLogs[expected[0]] = true
	}
	require.GreaterOrEqual(t, len(distinctLogs), 5)

	t.Run("a shard without matching rows leaves the transaction", func(t *testing.T) {
		executeSQL(t, conn, "INSERT INTO first_level VALUES ($1, 2)", first)
		executeSQL(t, conn, "BEGIN; SAVEPOINT unreleased; DELETE FROM first_level WHERE tenant_id + 0 = 2")
		const lockCountSQL = `SELECT count(*) FROM pg_locks WHERE relation = 'public.first_level'::regclass
			AND database = (SELECT oid FROM pg_database WHERE datname = current_database())`
		shards := c.view.GetState().Map.Current.Shards
		require.Equal(t, []int64{1}, queryColumn[int64](t, c.admins[shards[0]], lockCountSQL))
		require.Eventually(t, func() bool { return queryColumn[int64](t, c.admins[shards[1]], lockCountSQL)[0] == 0 }, testTimeout, pollInterval)
		executeSQL(t, conn, "ROLLBACK")
	})
}

func TestRun_PlainCommitKeepsModesOfNestedTriggers(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 2, 0, router.Options{}, nestedTriggerSchemaSQL+`;
		CREATE TABLE notes (customer_id bigint, tenant_id bigint, CONSTRAINT log_third UNIQUE (customer_id) DEFERRABLE)`)
	conn, first, second := c.openConnection(), c.findCustomer(0), c.findCustomer(1)
	executeSQL(t, conn, "INSERT INTO trigger_log VALUES ($1, 1, '')", first)
	executeSQL(t, conn, "INSERT INTO first_level VALUES ($1, 1)", first)
	require.Equal(t, []string{"fir(sid())sec()thi()"}, queryColumn[string](t, conn, "SELECT entries FROM trigger_log"))
	requireCode(t, "0A000", tryExecute(t, conn, "INSERT INTO first_level VALUES ($1, 1), ($2, 1)", first, second))
	executeSQL(t, conn, fmt.Sprintf("BEGIN; SET CONSTRAINTS ALL DEFERRED; INSERT INTO first_level VALUES (%d, 1), (%d, 1); COMMIT", first, second))
	executeSQL(t, conn, fmt.Sprintf("BEGIN; INSERT INTO first_level VALUES (%d, 1); SET CONSTRAINTS ALL IMMEDIATE; SET TRANSACTION READ ONLY; COMMIT", first))
	require.Equal(t, []int64{4}, queryColumn[int64](t, conn, "SELECT count(*) FROM third_level"))
}

func TestRun_DeferredTriggerOnOneShardReadsTheCommitAsItsQuery(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 2, 0, router.Options{}, `CREATE TABLE notes (customer_id bigint, tenant_id bigint, query text);
		CREATE FUNCTION store_query() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE notes SET query = current_query(); RETURN NULL; END';
		CREATE CONSTRAINT TRIGGER store_query AFTER INSERT ON notes INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION store_query()`)
	conn := c.openConnection()
	executeSQL(t, conn, "BEGIN; INSERT INTO notes VALUES (1, 1); COMMIT")
	require.Equal(t, []string{"COMMIT"}, queryColumn[string](t, conn, "SELECT query FROM notes"))
}
