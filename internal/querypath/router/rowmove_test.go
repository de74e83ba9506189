package router_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

const rowMoveSchemaSQL = `CREATE TABLE owners (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id));
	CREATE TABLE orders (id bigint GENERATED ALWAYS AS IDENTITY, customer_id bigint, tenant_id bigint, code varchar(3), total numeric(8, 2) DEFAULT 0, details jsonb,
		doubled numeric GENERATED ALWAYS AS (2 * total) STORED, PRIMARY KEY (id, customer_id, tenant_id), FOREIGN KEY (customer_id, tenant_id) REFERENCES owners);
	CREATE TABLE lines (order_id bigint, id bigint, customer_id bigint, tenant_id bigint, PRIMARY KEY (id, customer_id, tenant_id),
		FOREIGN KEY (order_id, customer_id, tenant_id) REFERENCES orders ON UPDATE CASCADE ON DELETE CASCADE);
	CREATE TABLE notes (line_id bigint, customer_id bigint, tenant_id bigint, FOREIGN KEY (line_id, customer_id, tenant_id) REFERENCES lines ON UPDATE CASCADE ON DELETE SET NULL);
	CREATE TABLE holds (order_id bigint, customer_id bigint, tenant_id bigint, FOREIGN KEY (order_id, customer_id, tenant_id) REFERENCES orders ON DELETE CASCADE);
	CREATE TABLE audited (customer_id bigint, tenant_id bigint);
	CREATE TRIGGER skip BEFORE UPDATE ON audited FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()`

func TestRun_KeyUpdate(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 2, targetShardCount, router.Options{}, rowMoveSchemaSQL)
	conn, first, second := c.openConnection(), c.findCustomer(0), c.findCustomer(1)
	executeSQL(t, conn, "INSERT INTO owners VALUES ($1, 1), ($2, 1)", first, second)
	executeSQL(t, conn, "INSERT INTO orders (id, customer_id, tenant_id, details) OVERRIDING SYSTEM VALUE VALUES (1, $1, "+
		"1, 'null'), (2, $1, 1, NULL), (3, $2, 1, NULL)", first, second)
	executeSQL(t, conn, "INSERT INTO lines VALUES (1, 10, $1, 1), (1, 11, $1, 1); INSERT INTO notes VALUES (10, $1, 1); "+
		"INSERT INTO audited VALUES ($1, 1)", pgx.QueryExecModeSimpleProtocol, first)
	countRows := func(table string, customerID int64) int {
		return queryColumn[int](t, conn, "SELECT count(*) FROM "+table+" WHERE customer_id = $1", customerID)[0]
	}

	t.Run("rows that refer to the row follow it", func(t *testing.T) {
		require.Equal(t, []string{"x 1.26 2.52 null"}, queryColumn[string](t, conn,
			"UPDATE orders o SET customer_id = $1, total = total + $2 WHERE id = 1 AND customer_id = $3 RETURNING concat_ws(' ', "+
				"$4::text, o.total, doubled, details)", second, 1.255, first, "x"))
		require.Equal(t, []int{2, 2, 1}, []int{countRows("orders", second), countRows("lines", second), countRows("notes", second)})
		require.Equal(t, []int{1, 0, 0}, []int{countRows("orders", first), countRows("lines", first), countRows("notes", first)})
	})

	t.Run("some rows stay and others swap shards", func(t *testing.T) {
		executeSQL(t, conn, "BEGIN; UPDATE orders SET code = 'a' WHERE id = 2")
		tag, err := conn.Exec(t.Context(), fmt.Sprintf("UPDATE orders SET (customer_id, "+
			"code) = (CASE id WHEN 2 THEN %d WHEN 3 THEN %d ELSE customer_id END, concat(code, 'b'))", second, first))
		require.NoError(t, err)
		require.Equal(t, "UPDATE 3", tag.String())
		executeSQL(t, conn, "COMMIT")
		require.Equal(t, []string{"b", "ab"}, queryColumn[string](t, conn, "SELECT code FROM orders WHERE customer_id = $1 ORDER BY id", second))
	})

	t.Run("failures have no effect", func(t *testing.T) {
		executeSQL(t, conn, "INSERT INTO holds VALUES (2, $1, 1)", second)
		for sql, expectedCode := range map[string]string{
			"UPDATE orders SET customer_id = $1 WHERE id = 2":                         "23503", // A delete cascade would have let it pass.
			"UPDATE orders SET customer_id = $1, tenant_id = 9 WHERE id = 1":          "23503",
			"UPDATE orders SET tenant_id = 9, total = DEFAULT WHERE customer_id = $1": "23503",
			"UPDATE orders SET customer_id = $1, code = code || 'xyz' WHERE id = 1":   "22001",
		} {
			requireCode(t, expectedCode, tryExecute(t, conn, sql, first))
			require.Equal(t, []int{2, 2, 1, 1}, []int{
				countRows("orders", second), countRows("lines", second), countRows("holds", second), countRows("audited", first),
			}, sql)
		}
	})

	t.Run("concurrent statements see a moving row once", func(t *testing.T) {
		executeSQL(t, conn, insertSQL, 1, first, 1)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		var group errgroup.Group
		var incrementCount int
		for _, sql := range []string{
			"SELECT FROM items WHERE id = 1", "SELECT FROM items WHERE id = 1", "UPDATE items SET total = total + 1 WHERE id = 1",
		} {
			client := c.openConnection()
			group.Go(func() error {
				for ctx.Err() == nil {
					if tag, err := client.Exec(t.Context(), sql); err != nil && postgres.GetSQLState(err) != "40001" ||
						err == nil && tag.RowsAffected() != 1 {
						return fmt.Errorf("%s: %s: %w", sql, tag, err)
					} else if tag.Update() {
						incrementCount++
					}
				}
				return nil
			})
		}
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			executeSQL(t, conn, "UPDATE items SET customer_id = $1 - customer_id WHERE id = 1", first+second)
		}
		require.NoError(t, group.Wait())
		require.Equal(t, []int{incrementCount}, queryColumn[int](t, conn, "DELETE FROM items RETURNING total"))
		require.LessOrEqual(t,
			queryColumn[int](t, c.admins[findKeyShard(c.view.GetState().Map.Current, first)], "SELECT count(*) FROM pgrekey.row_departure")[0], 2)
	})

	t.Run("either key in a move", func(t *testing.T) {
		c.startMove()
		tenantIDs := c.listTenants(3)[1:]
		executeSQL(t, conn, insertSQL, 1, first, tenantIDs[0])
		c.freezeTenant(tenantIDs[1]).commitCut()
		for _, key := range [][2]int64{{second, tenantIDs[0]}, {second, tenantIDs[1]}, {first, tenantIDs[1]}, {second, tenantIDs[0]}} {
			require.Equal(t, []int{1}, queryColumn[int](t, conn, "UPDATE items SET customer_id = $1, tenant_id = $2 WHERE id = 1 RETURNING id",
				key[0], key[1]))
			require.Equal(t, []int{0}, queryColumn[int](t, conn, readSQL, 1, key[0], key[1]))
			require.Equal(t, 1, c.countOnAllShards("SELECT count(*) FROM public.items"))
		}
	})
}

// A foreign key compares with the operator of the referenced index, whether or not search_path finds it.
func TestRun_KeyUpdateUsesTheForeignKeyOperator(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 2, 0, router.Options{}, `CREATE SCHEMA extensions; CREATE EXTENSION citext SCHEMA extensions;
		CREATE TABLE members (customer_id bigint, tenant_id bigint, email extensions.citext, PRIMARY KEY (customer_id, tenant_id, email));
		CREATE TABLE logins (customer_id bigint, tenant_id bigint, email extensions.citext,
			FOREIGN KEY (customer_id, tenant_id, email) REFERENCES members ON UPDATE CASCADE ON DELETE CASCADE)`)
	conn, oldID, newID := c.openConnection(), c.findCustomer(0), c.findCustomer(1)
	executeSQL(t, conn, "INSERT INTO members VALUES ($1, 1, 'ann@example.com')", oldID)
	executeSQL(t, conn, "INSERT INTO logins VALUES ($1, 1, 'ANN@example.com')", oldID)
	executeSQL(t, conn, "UPDATE members SET customer_id = $1 WHERE customer_id = $2", newID, oldID)
	require.Equal(t, []int64{newID}, queryColumn[int64](t, conn, "SELECT customer_id FROM logins"))
}

// As on one server, a row move has one snapshot.
func TestRun_KeyUpdateIgnoresARowThatAppearsDuringIt(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 2, 0, router.Options{}, "CREATE TABLE parcels (id bigint, customer_id bigint, tenant_id bigint)")
	conn, holder, first, second := c.openConnection(), c.openConnection(), c.findCustomer(0), c.findCustomer(1)
	executeSQL(t, conn, "INSERT INTO parcels VALUES (1, $1, 1)", first)
	executeSQL(t, conn, "SET lock_timeout = '1min'") // It replaces the router's short timeout against deadlocks.
	executeSQL(t, holder, "BEGIN")
	executeSQL(t, holder, "SELECT FROM parcels WHERE customer_id = $1 FOR KEY SHARE", first) // It blocks a DELETE, but not an UPDATE.
	var group errgroup.Group
	var movedIDs []int
	group.Go(func() (err error) {
		rows, _ := conn.Query(t.Context(), "UPDATE parcels SET customer_id = $1 WHERE customer_id = $2 RETURNING id", second, first)
		if movedIDs, err = pgx.CollectRows(rows, pgx.RowTo[int]); err == nil && rows.CommandTag().String() != "UPDATE 1" {
			return fmt.Errorf("the command tag is %q; expected UPDATE 1", rows.CommandTag())
		}
		return err
	})
	require.Eventually(t, func() bool {
		return c.countOnAllShards("SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND wait_event_type = 'Lock'") > 0
	}, testTimeout, pollInterval)
	executeSQL(t, holder, "INSERT INTO parcels VALUES (2, $1, 1)", first)
	executeSQL(t, holder, "COMMIT")
	require.NoError(t, group.Wait())
	require.ElementsMatch(t, []int{1}, movedIDs)
	require.Equal(t, []int64{second, first}, queryColumn[int64](t, conn, "SELECT customer_id FROM parcels ORDER BY id"))
}

// A moved row has the values that the same UPDATE gives a row that stays on its shard.
func TestRun_KeyUpdatePreservesValues(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 2, 0, router.Options{}, `CREATE TYPE pair AS (number integer, label varchar(3));
		CREATE DOMAIN quantity AS integer; CREATE DOMAIN ratio AS float8; CREATE DOMAIN code AS varchar(3);
		CREATE FUNCTION describe_mood(mood) RETURNS text LANGUAGE sql RETURN 'sad'; CREATE CAST (mood AS text) WITH FUNCTION describe_mood;
		CREATE FUNCTION rate_mood(integer) RETURNS mood LANGUAGE sql RETURN 'happy'::mood; CREATE CAST (integer AS mood) WITH FUNCTION rate_mood AS ASSIGNMENT;
		CREATE TABLE samples (customer_id bigint, tenant_id bigint, fixed char(5), padded bpchar, mood mood, pair pair, quantity quantity, ratio ratio,
			code code, label varchar(20), document xml, PRIMARY KEY (customer_id, tenant_id, fixed));
		CREATE TABLE labels (customer_id bigint, tenant_id bigint, fixed text, FOREIGN KEY (customer_id, tenant_id, fixed) REFERENCES samples ON UPDATE CASCADE)`)
	conn, first, second := c.openConnection(), c.findCustomer(0), c.findCustomer(1)
	executeSQL(t, conn, "SET extra_float_digits = 0; SET DateStyle = German")
	updateAndRead := func(customerID int64, assignments string) []string {
		executeSQL(t, conn,
			`INSERT INTO samples VALUES ($1, 1, 'ab', 'a  ', 'happy', ROW(NULL, NULL), 1, 0.1::float8 + 0.2, 'x', 'y', '<?xml version="1.0"?><a/>')`,
			first)
		executeSQL(t, conn, "INSERT INTO labels VALUES ($1, 1, 'ab')", first)
		executeSQL(t, conn, fmt.Sprintf("UPDATE samples SET customer_id = %d, %s WHERE customer_id = %d", customerID, assignments, first))
		return append(queryColumn[string](t, conn, "DELETE FROM labels RETURNING fixed"), queryColumn[string](t, conn,
			"DELETE FROM samples RETURNING ROW(fixed, padded, mood, pair, quantity, float8send(ratio), code, label, document::text)::text")...)
	}
	for _, assignments := range []string{
		"tenant_id = 1", "fixed = 'ab'", "fixed = 'cd'", "fixed = fixed || 'c'", "padded = 'b  '", "padded = padded",
		"mood = mood", "mood = quantity::integer", "mood = NULL",
		"pair = ROW(1.6, 'abc')", "pair = '(1,a)'", "quantity = 1.6", "ratio = ratio * 3", "code = code || 'yz   '",
		"label = date '2020-01-02'", "label = true", "label = padded",
	} {
		require.Equal(t, updateAndRead(first, assignments), updateAndRead(second, assignments), assignments)
	}
}
