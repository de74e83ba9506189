package router_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
	"github.com/pgrekey/pgrekey/internal/schema/storedtime"
)

func TestRun_StoredCodeGetsOneTransactionID(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 2, 0, router.Options{}, `
		CREATE TABLE audit (customer_id bigint, tenant_id bigint, transaction_id bigint DEFAULT txid_current());
		CREATE TABLE dynamic (LIKE audit); CREATE TABLE compared (LIKE audit);
		CREATE FUNCTION audit_row() RETURNS trigger LANGUAGE plpgsql AS
			'BEGIN INSERT INTO audit VALUES (NEW.customer_id, 1, pg_catalog.pg_current_xact_id()::text::bigint); RETURN NULL; END';
		CREATE CONSTRAINT TRIGGER audit_row AFTER INSERT OR UPDATE ON reviews INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION audit_row();
		CREATE FUNCTION read_dynamically() RETURNS trigger LANGUAGE plpgsql AS
			$$ BEGIN EXECUTE 'SELECT txid_current()' INTO NEW.transaction_id; RETURN NEW; END $$;
		CREATE TRIGGER read_id BEFORE INSERT ON dynamic FOR EACH ROW EXECUTE FUNCTION read_dynamically();
		CREATE FUNCTION compare_id() RETURNS trigger LANGUAGE plpgsql AS
			'BEGIN NEW.transaction_id := txid_current() - txid_snapshot_xmin(txid_current_snapshot()); RETURN NEW; END';
		CREATE TRIGGER read_id BEFORE INSERT ON compared FOR EACH ROW EXECUTE FUNCTION compare_id()`)
	for _, admin := range c.admins {
		require.NoError(t, storedtime.InstallWrappers(t.Context(), admin, c.view.GetState().Map.Tables))
	}
	executeSQL(t, c.servers[0].Connect(t), "DO 'BEGIN FOR n IN 1..5000 LOOP PERFORM txid_current(); COMMIT; END LOOP; END'")
	conn := c.connectTo(c.startRouter(c.view, router.Options{}))
	executeSQL(t, conn, "INSERT INTO reviews VALUES ($1, 7), ($2, 8)", c.findCustomer(0), c.findCustomer(1))
	const first, second = "INSERT INTO audit VALUES (:a, 1);", "INSERT INTO audit VALUES (:b, 1);"
	for _, mode := range scriptModes {
		for _, script := range []string{
			"INSERT INTO audit VALUES (:a, 1)",
			"BEGIN;" + first + second + "INSERT INTO reviews VALUES (:a, 1), (:b, 1); END",
			"BEGIN; SELECT txid_current();" + first + second + "SELECT txid_current(); END",
			"BEGIN; SAVEPOINT s;" + first + second + "ROLLBACK TO s;" + second + first + "END",
			"UPDATE reviews SET mood = 'sad' WHERE tenant_id = 7",
			"UPDATE reviews SET mood = 'sad' WHERE tenant_id > 6",
			"BEGIN; INSERT INTO audit VALUES (:a, 1), (:b, 1);" + first + "END",
			"BEGIN; SELECT FROM reviews FOR UPDATE; UPDATE reviews SET mood = 'sad'; END",
		} {
			executeSQL(t, conn, "DELETE FROM audit")
			_, err := c.runScript(conn, mode, script)
			require.NoError(t, err, script)
			transactionIDs := queryColumn[int64](t, conn, "SELECT DISTINCT transaction_id FROM audit")
			require.Len(t, transactionIDs, 1, script)
			require.Less(t, transactionIDs[0], int64(1<<31), script)
		}
		// If the first statement has rows on one shard, the ID is that shard's real one.
		for _, script := range []string{
			"INSERT INTO audit VALUES (:a, 1)", "BEGIN;" + first + second + "END", "UPDATE reviews SET mood = 'sad' WHERE tenant_id = 7",
		} {
			executeSQL(t, conn, "DELETE FROM audit")
			_, err := c.runScript(conn, mode, script)
			require.NoError(t, err, script)
			const query = "SELECT xmin::text = transaction_id::text FROM audit WHERE customer_id = $1"
			require.Equal(t, []bool{true}, queryColumn[bool](t, conn, query, c.findCustomer(0)), script)
		}
		for _, table := range []string{"dynamic", "compared"} {
			_, err := c.runScript(conn, mode, "BEGIN; INSERT INTO "+table+" VALUES (:a, 1);"+second+"END")
			require.NoError(t, err)
			_, err = c.runScript(conn, mode, "INSERT INTO "+table+" VALUES (:a, 1), (:b, 1)")
			requireCode(t, "0A000", err)
			_, err = c.runScript(conn, mode, "BEGIN;"+second+"INSERT INTO "+table+" VALUES (:a, 1)")
			requireCode(t, "0A000", err)
		}
	}
}

func TestRun_CastOfComputedNowGetsTheTransactionTime(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 2, 0, router.Options{},
		"CREATE TABLE events (customer_id bigint, tenant_id bigint, label varchar(20), stored_at timestamptz)")
	conn := c.openConnection()
	executeSQL(t, conn, "INSERT INTO events VALUES ($1, 1, 'now'), ($2, 1, ' NOW')", c.findCustomer(0), c.findCustomer(1))
	for _, expression := range []string{
		"label::timestamptz", "CAST(lower(label) AS timestamp) + interval '0'", "(jsonb_build_array(label) ->> 0)::timestamptz",
		"(label::timestamp + interval '0')::timestamptz", "(SELECT label)::timestamptz",
	} {
		executeSQL(t, conn, "UPDATE events SET stored_at = "+expression)
		require.Len(t, queryColumn[any](t, conn, "SELECT DISTINCT stored_at FROM events"), 1, expression)
		require.Equal(t, []int{2}, queryColumn[int](t, conn, "SELECT count(*) FROM events GROUP BY "+expression), expression)
		require.Len(t, queryColumn[int](t, conn, "SELECT 1 FROM events WHERE now() = "+expression), 2, expression)
	}
	times := queryColumn[any](t, conn, `INSERT INTO events VALUES ($1, 1, '', $3::text::timestamptz), ($2, 1, '', $3::text::timestamptz)
		RETURNING stored_at`, c.findCustomer(0), c.findCustomer(1), "now")
	require.Equal(t, times[0], times[1])
}
