package router_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/querypath/router"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/shard/routerproof"
)

// In triggerSchemaSQL each trigger and rule logs its calls, under the old and the new key.
const triggerSchemaSQL = `CREATE TABLE owners (customer_id bigint PRIMARY KEY, tenant_id bigint, total int DEFAULT 0);
	CREATE TABLE log (customer_id bigint REFERENCES owners, tenant_id bigint, entry text);
	CREATE FUNCTION is_client() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN RETURN current_user = 'app' AND 'sad'::mood = 'sad'; END $$;
	CREATE DOMAIN amount AS int;
	CREATE TABLE rates (id int PRIMARY KEY, amount amount);
	INSERT INTO rates VALUES (1, 99);
	CREATE TABLE orders (id serial PRIMARY KEY, customer_id bigint REFERENCES owners, tenant_id bigint, total amount DEFAULT 0,
		version int DEFAULT 0, tags text[] DEFAULT '{}', UNIQUE (id, customer_id));
	CREATE TABLE lines (order_id int, customer_id bigint, tenant_id bigint, total int DEFAULT 0, version int DEFAULT 0,
		FOREIGN KEY (order_id, customer_id) REFERENCES orders (id, customer_id) ON UPDATE CASCADE ON DELETE CASCADE)
		PARTITION BY LIST (total);
	CREATE TABLE empty_lines PARTITION OF lines FOR VALUES IN (0);
	CREATE TABLE other_lines PARTITION OF lines DEFAULT;
	CREATE TABLE holds (order_id int REFERENCES orders ON DELETE CASCADE, customer_id bigint, tenant_id bigint);
	CREATE FUNCTION count_version() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		NEW.version := NEW.version + 1;
		IF NEW.total = 13 THEN RETURN NULL; ELSIF NEW.total = 14 THEN NEW.customer_id := OLD.customer_id; END IF;
		RETURN NEW; END $$;
	CREATE FUNCTION log_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		INSERT INTO log SELECT key, 1, concat(TG_NAME, TG_OP, TG_TABLE_NAME, OLD, NEW)
		FROM unnest(ARRAY[OLD.customer_id, NEW.customer_id]) AS key WHERE key IS NOT NULL; RETURN NULL; END $$;
	CREATE FUNCTION log_statement() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		INSERT INTO log SELECT customer_id, 1, version FROM changed; RETURN NULL; END $$;
	CREATE TRIGGER count_version BEFORE INSERT OR UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION count_version();
	CREATE TRIGGER count_version BEFORE UPDATE ON lines FOR EACH ROW EXECUTE FUNCTION count_version();
	CREATE TRIGGER "Audit" AFTER INSERT OR UPDATE OR DELETE ON orders FOR EACH ROW EXECUTE FUNCTION log_row();
	CREATE TRIGGER audit AFTER INSERT OR UPDATE OR DELETE ON lines FOR EACH ROW EXECUTE FUNCTION log_row();
	CREATE TRIGGER total AFTER UPDATE OF total ON orders FOR EACH ROW EXECUTE FUNCTION log_row();
	CREATE TRIGGER bulk AFTER UPDATE ON orders REFERENCING NEW TABLE changed EXECUTE FUNCTION log_statement();
	CREATE TABLE notes (customer_id bigint, tenant_id bigint, body text CHECK (is_client()));
	CREATE TABLE tokens (id serial PRIMARY KEY, customer_id bigint, tenant_id bigint, CHECK (is_client()));
	CREATE RULE log_update AS ON UPDATE TO notes DO ALSO INSERT INTO log VALUES (NEW.customer_id, 1, OLD.body);
	CREATE RULE log_insert AS ON INSERT TO notes DO ALSO INSERT INTO log VALUES (NEW.customer_id, 1, 'inserted');
	CREATE TABLE secrets (customer_id bigint, tenant_id bigint, level int);
	ALTER TABLE secrets ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
	CREATE POLICY reading ON secrets FOR SELECT USING (true);
	CREATE POLICY adding ON secrets FOR INSERT WITH CHECK (level < 3);
	CREATE POLICY changing ON secrets FOR UPDATE USING (level > 1) WITH CHECK (level < 9);
	REVOKE DELETE ON secrets FROM CURRENT_USER;
	CREATE TABLE visits (customer_id bigint, tenant_id bigint);
	CREATE FUNCTION count_visit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		UPDATE owners SET total = total + 1 WHERE customer_id = NEW.customer_id; RETURN NULL; END $$;
	CREATE TRIGGER count_visit AFTER UPDATE ON visits FOR EACH ROW EXECUTE FUNCTION count_visit()`

const triggerRowsSQL = `DELETE FROM orders; DELETE FROM notes;
	INSERT INTO orders VALUES (1, OLD_KEY, 1), (2, OLD_KEY, 1), (3, NEW_KEY, 1); INSERT INTO lines VALUES (1, OLD_KEY, 1);
	INSERT INTO notes VALUES (OLD_KEY, 1, 'a'); DELETE FROM log`

var triggerRowMoves = []string{
	"UPDATE orders SET customer_id = NEW_KEY WHERE id = 1 RETURNING *",
	"UPDATE orders SET customer_id = OLD_KEY + NEW_KEY - customer_id, total = DEFAULT, tags[2] = 'a'",
	"UPDATE orders SET customer_id = NEW_KEY, total = 12 + id WHERE customer_id = OLD_KEY",
	"UPDATE orders SET customer_id = NEW_KEY, id = 3 WHERE id = 1",
	"DELETE FROM orders WHERE id = 3; DELETE FROM log; DELETE FROM owners WHERE customer_id = NEW_KEY; " +
		"UPDATE orders SET customer_id = NEW_KEY",
	"WITH pair (id, key) AS (VALUES (2, NEW_KEY)) UPDATE orders SET (customer_id, total) = (SELECT key, 5) " +
		"FROM pair WHERE pair.id = orders.id AND customer_id = OLD_KEY RETURNING *",
	"UPDATE lines SET customer_id = NEW_KEY, order_id = 3, total = 1",
	"UPDATE lines SET customer_id = NEW_KEY",
	"INSERT INTO orders VALUES (1, NEW_KEY, 1), (4, NEW_KEY, 1) " +
		"ON CONFLICT (id) DO UPDATE SET customer_id = excluded.customer_id RETURNING *",
	"INSERT INTO orders VALUES (2, OLD_KEY, 1) ON CONFLICT (id, customer_id) DO UPDATE SET customer_id = NEW_KEY",
	"INSERT INTO tokens VALUES (1, OLD_KEY, 1); UPDATE tokens SET customer_id = NEW_KEY; TABLE tokens",
	"UPDATE orders SET id = 7, customer_id = OLD_KEY + NEW_KEY - customer_id WHERE id > 1",
	"UPDATE notes SET customer_id = NEW_KEY",
	"INSERT INTO secrets VALUES (OLD_KEY, 1, 1), (OLD_KEY, 1, 2); UPDATE secrets SET customer_id = NEW_KEY, level = 5",
	"UPDATE secrets SET customer_id = OLD_KEY, level = 9",
}

func TestRun_RowMovesRunTheApplicationsCodeOnce(t *testing.T) {
	t.Parallel()
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		c := startClusterWithSchema(t, 2, 1, router.Options{}, triggerSchemaSQL, "rates")
		conn, oracle := c.openConnection(), c.connectTo(c.servers[2].Address)
		bindKeys := strings.NewReplacer("OLD_KEY", fmt.Sprint(c.findCustomer(0)), "NEW_KEY", fmt.Sprint(c.findCustomer(1))).Replace
		const addOwners = "INSERT INTO owners VALUES (OLD_KEY, 1), (NEW_KEY, 1) ON CONFLICT DO NOTHING;"
		const readTables = "TABLE orders; TABLE lines; TABLE notes; TABLE secrets; TABLE log"
		for _, move := range triggerRowMoves {
			for _, sql := range []string{addOwners + triggerRowsSQL, move, readTables} {
				expected, expectedError := describeResults(t, oracle, bindKeys(sql))
				actual, actualError := describeResults(t, conn, bindKeys(sql))
				require.ElementsMatch(t, expected, actual, "%s: oracle: %v; router: %v", move, expectedError, actualError)
				require.True(t, sql == move || expectedError == nil, expectedError)
			}
		}
		c.checkConcurrentMovingUpserts(t)
		c.checkRowMoveRefusals(t, bindKeys)
	})
}

func (c *cluster) checkConcurrentMovingUpserts(t *testing.T) {
	const upsert = "INSERT INTO orders VALUES (2, $1, 1) ON CONFLICT (id) DO UPDATE SET customer_id = excluded.customer_id"
	const upsertCount = 10
	var writers errgroup.Group
	for shardIndex := range 2 {
		conn := c.openConnection()
		writers.Go(func() error {
			for successCount := 0; successCount < upsertCount; {
				if err := tryExecute(t, conn, upsert, c.findCustomer(shardIndex)); err == nil {
					successCount++
				} else if postgres.GetSQLState(err) != "40001" {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, writers.Wait())
	require.Equal(t, []int{1 + 2*upsertCount}, queryColumn[int](t, c.openConnection(), "SELECT version FROM orders WHERE id = 2"))
}

func (c *cluster) checkRowMoveRefusals(t *testing.T, bindKeys func(string) string) {
	conn := c.openConnection()
	executeSQL(t, conn, "UPDATE orders SET total = 99 WHERE id = 3")
	for _, admin := range c.admins {
		executeSQL(t, admin, "ALTER DOMAIN public.amount ADD CHECK (VALUE < 99) NOT VALID")
	}
	for sql, expectedCause := range map[string]string{
		"INSERT INTO visits VALUES (OLD_KEY, 1); UPDATE visits SET customer_id = NEW_KEY":                "uses rows of table",
		"INSERT INTO holds VALUES (1, OLD_KEY, 1); UPDATE orders SET customer_id = NEW_KEY WHERE id = 1": "cannot follow it",
		"UPDATE orders SET customer_id = OLD_KEY WHERE id = 3":                                           "NOT VALID",
		"UPDATE rates SET id = 2": "NOT VALID",
		"UPDATE orders SET customer_id = NEW_KEY WHERE customer_id = OLD_KEY " +
			"RETURNING (SELECT total FROM owners WHERE customer_id = OLD_KEY)": "RETURNING",
	} {
		err := tryExecute(t, conn, bindKeys(sql))
		require.ErrorContains(t, err, expectedCause, sql)
		requireCode(t, "0A000", err)
	}
	direct := c.connectTo(c.servers[0].Address)
	for _, sql := range []string{
		fence.BeginDepartures, fence.EndDepartures, "SELECT pgrekey.store_moved_rows('[]')", "TABLE pgrekey.marker_secret",
		"SELECT pgrekey.authorize_row_move('', true)",
	} {
		requireCode(t, "42501", tryExecute(t, direct, sql))
	}
}

// The application's code runs while the statement of a row move is authorized, and the router cannot find every call in it.
func TestRowMove_AuthorizesNoCallOfTheApplication(t *testing.T) {
	t.Parallel()
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		c := startClusterWithSchema(t, 2, 0, router.Options{}, "CREATE TABLE salaries (customer_id bigint, tenant_id bigint)")
		executeSQL(t, c.openConnection(), fmt.Sprintf("INSERT INTO salaries VALUES (%d, 1)", c.findCustomer(0)))
		secret, err := routerproof.RegisterSecret(t.Context(), c.admins[shardmap.FormatShardName(1, 0)], "cluster key", "shard")
		require.NoError(t, err)
		direct := c.connectTo(c.servers[0].Address)
		beginDepartures := func() {
			executeSQL(t, direct, "BEGIN")
			_, err := direct.Exec(t.Context(), fence.AuthorizeRowMove,
				routerproof.ComputeProof(secret, routerproof.PurposeRowMove, direct.PgConn().PID()), true)
			require.NoError(t, err)
			executeSQL(t, direct, fence.BeginDepartures)
		}
		for _, call := range []string{
			"begin_departures()", "end_departures()", "begin_arrivals('[]', 'app')", "begin_trigger_suppression(true)",
		} {
			beginDepartures()
			requireCode(t, "42501", tryExecute(t, direct, "DO $$ BEGIN PERFORM pgrekey."+call+"; END $$"))
			executeSQL(t, direct, "ROLLBACK")
		}
		beginDepartures()
		const departRows = "SELECT pgrekey.depart_row(tableoid, ctid, 'UPDATE', %s) FROM salaries"
		executeSQL(t, direct, fmt.Sprintf(departRows, "'{}'"))
		executeSQL(t, direct, "UPDATE salaries SET tenant_id = 2; "+fmt.Sprintf(departRows, "NULL"))
		require.Equal(t, []int{2}, queryColumn[int](t, direct, "SELECT tenant_id FROM salaries"))
		require.Empty(t, queryColumn[string](t, direct, fence.EndDepartures))
	})
}
