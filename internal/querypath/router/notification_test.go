package router_test

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

const notificationSchemaSQL = `CREATE TABLE events (customer_id bigint, tenant_id bigint, body text);
	CREATE TABLE suppressed (LIKE events); CREATE TABLE batches (LIKE events); CREATE TABLE commands (LIKE events);
	CREATE TABLE settings (body text PRIMARY KEY);
	CREATE FUNCTION notify_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		BEGIN PERFORM pg_notify('changes', 'undone'); RAISE no_data_found; EXCEPTION WHEN no_data_found THEN END;
		PERFORM pg_notify('changes', coalesce(NEW.body, TG_OP)); RETURN NULL; END $$;
	CREATE TRIGGER announce AFTER INSERT ON events FOR EACH ROW EXECUTE FUNCTION notify_row();
	CREATE TRIGGER announce AFTER INSERT ON settings FOR EACH ROW EXECUTE FUNCTION notify_row();
	CREATE TRIGGER announce BEFORE INSERT ON suppressed FOR EACH ROW EXECUTE FUNCTION notify_row();
	CREATE TRIGGER announce AFTER INSERT OR DELETE ON batches EXECUTE FUNCTION notify_row();
	CREATE FUNCTION notify_by_command() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NOTIFY changes, 'command'; RETURN NULL; END $$;
	CREATE TRIGGER announce AFTER INSERT OR DELETE ON commands EXECUTE FUNCTION notify_by_command()`

// startListeners listens on every shard. The result returns the payloads since its last call, in the order of the shards.
func (c *cluster) startListeners(channel string) (readPayloads func() string) {
	var payloads []string
	var listeners []*pgx.Conn
	for _, server := range c.servers {
		config := c.buildConfig(server.Address)
		config.OnNotification = func(_ *pgconn.PgConn, received *pgconn.Notification) { payloads = append(payloads, received.Payload) }
		listeners = append(listeners, c.connectWith(config))
		executeSQL(c.t, listeners[len(listeners)-1], "LISTEN "+channel)
	}
	return func() string {
		payloads = nil
		for _, listener := range listeners {
			executeSQL(c.t, listener, "NOTIFY "+channel) // Its reply follows every earlier notification.
		}
		return strings.Join(strings.Fields(strings.Join(payloads, " ")), " ")
	}
}

func TestRun_Notifications(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 2, 0, router.Options{}, notificationSchemaSQL, "settings")
	conn, readPayloads := c.openConnection(), c.startListeners("changes")
	const first, second = "INSERT INTO events VALUES (:a, 1, 'a');", "INSERT INTO events VALUES (:b, 1, 'b');"
	for _, mode := range scriptModes {
		for _, test := range []struct{ script, expectedPayloads string }{
			{"INSERT INTO events VALUES (:b, 1, 'c'), (:a, 1, 'a'), (:b, 1, 'b'), (:b, 1, 'c')", "a c b"},
			{"BEGIN;" + second + first + second + "END", "a b"},
			{"BEGIN; INSERT INTO reviews VALUES (:a, 1);" + second + "END", "b"},
			{"BEGIN;" + first + second + "ROLLBACK", ""},
			{"BEGIN;" + first + second + "SAVEPOINT s; INSERT INTO events VALUES (:a, 1, 'c'), (:b, 1, 'd'); ROLLBACK TO s; END", "a b"},
			{"INSERT INTO suppressed VALUES (:a, 1, 'a'), (:b, 1, 'b')", "a b"},
			{"INSERT INTO batches VALUES (:a, 1), (:b, 1)", "INSERT"},
			{"DELETE FROM batches WHERE tenant_id = 2", "DELETE"},
			{"DELETE FROM commands WHERE tenant_id = 2", "command"},
			{"BEGIN; INSERT INTO reviews VALUES (:a, 1); INSERT INTO commands VALUES (:b, 1);" + first + "END", "a command"},
			{"DELETE FROM settings; INSERT INTO settings VALUES ('a'), ('b')", "a b"},
			{"DELETE FROM settings; BEGIN;" + second + "INSERT INTO settings VALUES ('a'); END", "a b"},
		} {
			_, err := c.runScript(conn, mode, test.script)
			require.NoError(t, err, test.script)
			require.Equal(t, test.expectedPayloads, readPayloads(), test.script)
		}
		_, err := c.runScript(conn, mode, "INSERT INTO events VALUES (:a, 1, 'a'), (:b, 1, repeat('b', 8000))")
		requireCode(t, "22023", err)
		_, err = c.runScript(conn, mode, "INSERT INTO commands VALUES (:a, 1), (:b, 1)")
		requireCode(t, "0A000", err)
		require.Empty(t, readPayloads())
	}
	require.Zero(t, c.countOnAllShards("SELECT count(*) FROM pgrekey.queued_notification"))
}

func TestRun_StatementTriggers(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 2, 0, router.Options{}, `
		CREATE FUNCTION count_statement() RETURNS trigger LANGUAGE plpgsql AS
			'BEGIN INSERT INTO reviews SELECT min(customer_id), 1 FROM items; RETURN NULL; END';
		CREATE TRIGGER count_statement AFTER UPDATE ON items EXECUTE FUNCTION count_statement();
		CREATE FUNCTION update_items() RETURNS trigger LANGUAGE plpgsql AS
			'BEGIN UPDATE items SET total = 1 FROM changed WHERE code = id; RETURN NULL; END';
		CREATE TRIGGER update_items AFTER UPDATE ON codes REFERENCING NEW TABLE AS changed EXECUTE FUNCTION update_items();
		CREATE FUNCTION require_row() RETURNS trigger LANGUAGE plpgsql AS
			'BEGIN IF NOT EXISTS (SELECT FROM changed) THEN RAISE ''no row''; END IF; RETURN NULL; END';
		CREATE TRIGGER require_row AFTER DELETE ON items REFERENCING OLD TABLE AS changed EXECUTE FUNCTION require_row()`)
	conn := c.openConnection()
	executeSQL(t, conn, "INSERT INTO items VALUES (1, $1, 1), (2, $2, 1)", c.findCustomer(0), c.findCustomer(1))
	for _, script := range []string{
		"UPDATE items SET total = 1 WHERE id = 1", "UPDATE items SET total = 1 WHERE id = 3", "UPDATE codes SET code = 1",
		"BEGIN; SELECT FROM items FOR UPDATE; UPDATE items SET total = 1 WHERE id = 3", "DELETE FROM items WHERE id = 1",
	} {
		_, err := c.runScript(conn, scriptModes[0], script)
		requireCode(t, "0A000", err)
	}
	executeSQL(t, conn, incrementSQL, 1, c.findCustomer(0), 1)
	require.Equal(t, []int{1}, queryColumn[int](t, conn, "SELECT count(*) FROM reviews"))
}
