package router_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

// referenceCheckSchemaSQL keeps each price equal to the rate. A lock on gate pauses a query after its snapshot.
const referenceCheckSchemaSQL = `
	CREATE TABLE rates (id integer PRIMARY KEY, rate bigint);
	INSERT INTO rates VALUES (1, 0);
	CREATE FUNCTION get_rate() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT rate FROM rates';
	CREATE TABLE gate (id integer PRIMARY KEY);
	CREATE FUNCTION pass_gate() RETURNS boolean LANGUAGE plpgsql STABLE AS 'BEGIN RETURN NOT EXISTS (SELECT FROM gate); END';
	CREATE TABLE prices (customer_id bigint, tenant_id bigint, price bigint);
	CREATE TABLE quotes (customer_id bigint, tenant_id bigint, price bigint, rate bigint DEFAULT get_rate())`

func TestRun_DividedWriteSeesOneStateOfReferenceTables(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 2, 0, router.Options{}, referenceCheckSchemaSQL, "rates", "gate")
	conn, writer, shards := c.openConnection(), c.openConnection(), c.view.GetState().Map.Current.Shards
	first, second := c.findCustomer(0), c.findCustomer(1)
	executeSQL(t, conn, "INSERT INTO prices VALUES ($1, 1, 0), ($2, 1, 0)", first, second)
	const raiseRateSQL = "BEGIN; UPDATE rates SET rate = rate + 1; UPDATE prices SET price = price + 1; COMMIT"

	for name, rateSQL := range map[string]string{"subquery": "(SELECT rate FROM rates)", "function": "get_rate()", "default": "DEFAULT"} {
		t.Run("split with a "+name, func(t *testing.T) {
			executeSQL(t, conn, "DELETE FROM quotes")
			blocker := c.servers[1].Connect(t)
			executeSQL(t, blocker, "BEGIN; LOCK public.quotes IN SHARE MODE")
			result := executeAsync(t, conn, fmt.Sprintf("INSERT INTO quotes VALUES (%d, 1, 0, %s), (%d, 1, 0, %[2]s)", first, rateSQL, second))
			c.waitForBackend(shards[1], "wait_event = 'relation' AND clock_timestamp() > query_start + interval '200 ms'")
			executeSQL(t, writer, raiseRateSQL)
			executeSQL(t, blocker, "COMMIT")
			require.NoError(t, <-result)
			rates := queryColumn[int64](t, conn, "SELECT rate FROM quotes")
			require.Len(t, rates, 2)
			require.Equal(t, rates[0], rates[1])
		})
	}

	for _, beginSQL := range []string{"", "BEGIN; INSERT INTO codes VALUES (1, %d, 1)"} {
		t.Run(fmt.Sprintf("evaluated in a transaction: %t", beginSQL != ""), func(t *testing.T) {
			executeSQL(t, conn, "DELETE FROM quotes")
			if beginSQL != "" {
				executeSQL(t, conn, fmt.Sprintf(beginSQL, second))
				defer executeSQL(t, conn, "COMMIT")
			}
			blocker := c.servers[0].Connect(t)
			executeSQL(t, blocker, "BEGIN; LOCK public.gate")
			result := executeAsync(t, conn, fmt.Sprintf("INSERT INTO quotes VALUES (%d, 1, (SELECT max(price) FROM prices WHERE pass_gate()))", second))
			c.waitForBackend(shards[0], "wait_event = 'relation'")
			executeSQL(t, writer, raiseRateSQL)
			executeSQL(t, blocker, "COMMIT")
			require.NoError(t, <-result)
			require.Equal(t, []bool{true}, queryColumn[bool](t, conn, "SELECT price = rate FROM quotes"))
		})
	}
}
