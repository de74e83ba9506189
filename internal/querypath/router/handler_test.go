package router_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

const handlerSchemaSQL = `CREATE TABLE payments (customer_id bigint, tenant_id bigint, item_id bigint, payer_id bigint);
	CREATE FUNCTION count_payment() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		UPDATE items SET total = total + 1 WHERE id = NEW.item_id AND customer_id = NEW.customer_id AND tenant_id = NEW.tenant_id;
		INSERT INTO reviews (customer_id, tenant_id) VALUES (NEW.payer_id, NEW.tenant_id);
		RETURN NULL;
	EXCEPTION WHEN division_by_zero THEN RETURN NULL; WHEN OTHERS THEN RETURN NULL; END $$;
	CREATE TRIGGER count_payment AFTER INSERT ON payments FOR EACH ROW EXECUTE FUNCTION count_payment();
	CREATE TABLE refunds (LIKE payments);
	CREATE CONSTRAINT TRIGGER count_refund AFTER INSERT ON refunds INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION count_payment()`

func TestRun_ExceptionHandlerCatchesNoErrorOfTheRouter(t *testing.T) {
	t.Parallel()
	for _, conditions := range []string{"OTHERS", "assert_failure OR query_canceled OR OTHERS", "SQLSTATE 'P0000' OR SQLSTATE '57014'"} {
		t.Run(conditions, func(t *testing.T) {
			t.Parallel()
			checkExceptionHandler(t, strings.Replace(handlerSchemaSQL, "OTHERS", conditions, 1))
		})
	}
}

func checkExceptionHandler(t *testing.T, schemaSQL string) {
	t.Helper()
	c := startClusterWithSchema(t, 2, 0, router.Options{}, schemaSQL)
	conn, other, first, second := c.openConnection(), c.openConnection(), c.findCustomer(0), c.findCustomer(1)
	executeSQL(t, conn, "INSERT INTO items VALUES (1, $1, 1), (1, $2, 1)", first, second)
	const paySQL = "INSERT INTO payments VALUES ($1, 1, 1, $1), ($2, 1, 1, $2)"

	t.Run("a row of another shard", func(t *testing.T) {
		requireCode(t, "0A000", tryExecute(t, conn, "INSERT INTO payments VALUES ($1, 1, 1, $2)", first, second))
		requireCode(t, "0A000", tryExecute(t, conn, "INSERT INTO refunds VALUES ($1, 1, 1, $2), ($2, 1, 1, $2)", first, second))
		requireCode(t, "0A000", tryExecute(t, conn, "INSERT INTO refunds VALUES ($1, 1, 1, $2)", first, second))
		executeSQL(t, conn, "BEGIN; SAVEPOINT payment")
		requireCode(t, "0A000", tryExecute(t, conn, "INSERT INTO payments VALUES ($1, 1, 1, $2)", first, second))
		executeSQL(t, conn, "ROLLBACK TO payment; COMMIT")
		require.Equal(t, []int64{0, 0}, queryColumn[int64](t, conn, "SELECT count(*) FROM payments UNION ALL SELECT count(*) FROM refunds"))
	})

	t.Run("a fan-out that waits for a lock", func(t *testing.T) {
		executeSQL(t, other, "BEGIN")
		executeSQL(t, other, incrementSQL, 1, second, 1)
		result := executeAsync(t, conn, paySQL, first, second)
		time.Sleep(heldDuration)
		executeSQL(t, other, "COMMIT")
		require.NoError(t, <-result)
		require.Equal(t, []int64{1, 2}, queryColumn[int64](t, conn, "SELECT total FROM items ORDER BY total"))
	})

	// The other transaction waits for the fan-out on one shard, without a timeout of the router, and blocks it on the other.
	t.Run("a fan-out in a deadlock", func(t *testing.T) {
		executeSQL(t, other, "BEGIN; SET LOCAL lock_timeout = '1min'")
		executeSQL(t, other, incrementSQL, 1, second, 1)
		result := executeAsync(t, conn, paySQL, first, second)
		c.waitForBackend(c.view.GetState().Map.Current.Shards[1], "wait_event_type = 'Lock'")
		expectedTotal := int64(7)
		if err := tryExecute(t, other, incrementSQL, 1, first, 1); err != nil { // The victim is chosen at random.
			requireCode(t, "40001", err)
			expectedTotal = 5
			executeSQL(t, other, "ROLLBACK")
		} else {
			executeSQL(t, other, "COMMIT")
		}
		require.NoError(t, <-result)
		require.Equal(t, []int64{expectedTotal}, queryColumn[int64](t, conn, "SELECT sum(total)::bigint FROM items"))
	})
}

func TestRun_DeferredExceptionHandlerCatchesNoLockTimeout(t *testing.T) {
	t.Parallel()
	const maxLockTimeout = 3 * time.Second
	c := startClusterWithSchema(t, 2, 0, router.Options{}, handlerSchemaSQL)
	conn, holder, first, second := c.openConnection(), c.openConnection(), c.findCustomer(0), c.findCustomer(1)
	executeSQL(t, conn, "INSERT INTO items VALUES (1, $1, 1), (1, $2, 1)", first, second)
	executeSQL(t, holder, "BEGIN")
	executeSQL(t, holder, incrementSQL, 1, second, 1)
	result := executeAsync(t, conn, "INSERT INTO refunds VALUES ($1, 1, 1, $1), ($2, 1, 1, $2)", first, second)
	c.waitForBackend(c.view.GetState().Map.Current.Shards[1], "wait_event_type = 'Lock'")
	time.Sleep(maxLockTimeout)
	executeSQL(t, holder, "COMMIT")
	require.NoError(t, <-result)
	require.Equal(t, []int64{1, 2}, queryColumn[int64](t, conn, "SELECT total FROM items ORDER BY total"))
}
