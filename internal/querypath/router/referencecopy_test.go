package router_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

const referenceCodeSchemaSQL = `CREATE TABLE nodes (id integer PRIMARY KEY, parent_id integer REFERENCES nodes, revision integer DEFAULT 0);
	CREATE TABLE node_history (id integer, period interval day);
	CREATE RULE store_history AS ON DELETE TO nodes DO ALSO INSERT INTO node_history VALUES (OLD.id);
	CREATE FUNCTION revise_last_node() RETURNS trigger LANGUAGE plpgsql AS
		'BEGIN UPDATE nodes SET revision = revision + 1 WHERE id = 3; RETURN NULL; END';
	CREATE TRIGGER "!revise" AFTER UPDATE OF parent_id ON nodes FOR EACH ROW EXECUTE FUNCTION revise_last_node();
	CREATE TABLE sites (customer_id bigint, tenant_id bigint, node_id integer REFERENCES nodes ON DELETE CASCADE, price integer);
	CREATE TABLE ranks (position integer PRIMARY KEY DEFERRABLE, name text);
	CREATE TABLE prices (price integer, stamp timestamptz);
	CREATE FUNCTION copy_price() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE sites SET price = NEW.price; RETURN NULL; END';
	CREATE TRIGGER copy_price AFTER INSERT ON prices FOR EACH ROW EXECUTE FUNCTION copy_price();
	CREATE FUNCTION stamp_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.stamp := clock_timestamp(); RETURN NEW; END';
	CREATE TRIGGER "übertragen" BEFORE INSERT ON prices FOR EACH ROW WHEN (NEW.price < 0) EXECUTE FUNCTION stamp_row()`

func TestRun_ReferenceCopiesStoreTheLeadersRows(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 2, 0, router.Options{}, referenceCodeSchemaSQL, "nodes", "node_history", "ranks", "prices")
	conn := c.openConnection()
	requireOnEveryShard := func(sql string, expected ...string) {
		t.Helper()
		for shard, admin := range c.admins {
			require.ElementsMatch(t, expected, queryColumn[string](t, admin, sql), shard)
		}
	}

	executeSQL(t, conn, "INSERT INTO nodes VALUES (1, NULL), (2, 3), (3, 1); UPDATE nodes SET parent_id = 1")
	requireOnEveryShard("SELECT nodes::text FROM public.nodes", "(1,1,0)", "(2,1,0)", "(3,1,3)")

	executeSQL(t, conn, "INSERT INTO ranks VALUES (1, 'a'), (2, 'b'); UPDATE ranks SET position = 3 - position")
	requireOnEveryShard("SELECT ranks::text FROM public.ranks", "(2,a)", "(1,b)")

	// A trigger that uses a sharded table runs on every shard.
	executeSQL(t, conn, "INSERT INTO sites VALUES ($1, 1, 2), ($2, 1, 3)", c.findCustomer(0), c.findCustomer(1))
	executeSQL(t, conn, "INSERT INTO prices VALUES (7)")
	requireOnEveryShard("SELECT price::text FROM public.sites", "7")
	requireCode(t, "0A000", tryExecute(t, conn, "INSERT INTO prices VALUES (-1)"))

	// So does the action of its foreign key, and the rule must not run again with it.
	executeSQL(t, conn, "DELETE FROM nodes")
	requireOnEveryShard("SELECT 'site' FROM public.sites UNION ALL SELECT id::text FROM public.node_history", "1", "2", "3")

	_, err := conn.PgConn().CopyFrom(t.Context(), strings.NewReader("30\t8\n\\N\t9\n"), "COPY node_history (period, id) FROM STDIN")
	require.NoError(t, err)
	requireOnEveryShard("SELECT concat(id, ' ', extract(day FROM period)) FROM public.node_history WHERE id > 3", "8 30", "9 ")

	direct := c.connectTo(c.servers[0].Address)
	requireCode(t, "42501", tryExecute(t, direct, "SELECT pgrekey.begin_trigger_suppression(true)"))
}

func TestRun_CopyParsesIntervalsWithTheirFields(t *testing.T) {
	t.Parallel()
	var columns []string
	for index, fields := range []string{
		"year", "month", "day", "hour", "minute", "second", "second(1)", "year to month", "day to hour", "day to minute",
		"day to second(0)", "hour to minute", "hour to second", "minute to second(2)",
	} {
		columns = append(columns, fmt.Sprintf("value_%d interval %s", index, fields))
	}
	c := startClusterWithSchema(t, 1, 0, router.Options{},
		"CREATE TABLE periods ("+strings.Join(columns, ", ")+", list interval hour[])", "periods")
	var rows strings.Builder
	for _, value := range []string{"30", "1:02", "-1 day +2:03:04.567", "1.5"} {
		rows.WriteString(strings.Repeat(value+"\t", len(columns)) + `{"` + value + `",NULL}` + "\n")
	}
	rows.WriteString(strings.Repeat("\\N\t", len(columns)) + "\\N\n")
	input, conn, direct := strings.Repeat(rows.String(), 200), c.openConnection(), c.connectTo(c.servers[0].Address)
	executeSQL(t, direct, "CREATE TEMPORARY TABLE expected (LIKE periods)")
	_, err := direct.PgConn().CopyFrom(t.Context(), strings.NewReader(input), "COPY expected FROM STDIN")
	require.NoError(t, err)
	_, err = conn.PgConn().CopyFrom(t.Context(), strings.NewReader(input), "COPY periods FROM STDIN")
	require.NoError(t, err)
	require.Equal(t, queryColumn[string](t, direct, "SELECT expected::text FROM expected ORDER BY 1"),
		queryColumn[string](t, direct, "SELECT periods::text FROM periods ORDER BY 1"))
}
