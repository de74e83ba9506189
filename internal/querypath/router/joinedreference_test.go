package router_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

const couponSchemaSQL = `CREATE TABLE coupons (code char(8), mood mood, day date, PRIMARY KEY (code, mood, day));
	INSERT INTO coupons VALUES ('a "1"', 'sad', '2020-01-02'), ('b', 'sad', '2020-01-02');
	CREATE VIEW coupon_items AS SELECT id, customer_id, coupons.* FROM items JOIN coupons ON code::text = body`

func TestRun_JoinLocksReferenceRowsForAllShards(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 3, 1, router.Options{}, couponSchemaSQL, "coupons")
	holder, other, direct := c.openConnection(), c.openConnection(), c.connectTo(c.servers[3].Address)
	insertItemsSQL := fmt.Sprintf(`INSERT INTO items (id, customer_id, tenant_id, body)
		VALUES (1, %d, 1, 'a "1"'), (2, %d, 1, 'a "1"'), (3, %[2]d, 1, 'b'), (4, %d, 1, 'a "1"')`,
		c.findCustomer(1), c.findCustomer(2), c.findCustomer(0))
	executeSQL(t, holder, insertItemsSQL)
	executeSQL(t, direct, insertItemsSQL)
	const joinSQL = "SELECT id FROM items JOIN coupons ON code::text = body "
	formatJoin := func(shardIndex int, clauses string) string {
		return fmt.Sprintf("%s WHERE customer_id = %d ORDER BY id %s", joinSQL, c.findCustomer(shardIndex), clauses)
	}

	executeSQL(t, holder, "BEGIN;"+formatJoin(1, "FOR UPDATE"))
	for _, sql := range []string{
		formatJoin(2, "FOR UPDATE NOWAIT"), formatJoin(0, "FOR UPDATE NOWAIT"), formatJoin(2, "FOR SHARE OF coupons NOWAIT"),
		"SELECT id FROM coupon_items WHERE id = 2 FOR UPDATE NOWAIT",
	} {
		requireCode(t, "55P03", tryExecute(t, other, sql))
	}
	require.Equal(t, []int{2, 3}, queryColumn[int](t, other, formatJoin(2, "FOR UPDATE OF items NOWAIT")))
	require.Equal(t, []int{3}, queryColumn[int](t, other, formatJoin(2, "LIMIT 1 FOR UPDATE SKIP LOCKED")))
	require.Equal(t, []int{3}, queryColumn[int](t, other, joinSQL+"WHERE id > $1 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED", 0))
	require.Equal(t, []int{3}, queryColumn[int](t, other,
		"UPDATE items SET total = 0 WHERE id IN ("+joinSQL+"ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id"))
	waiting := executeAsync(t, other, formatJoin(2, "FOR UPDATE"))
	requireHeld(t, waiting)
	executeSQL(t, holder, "COMMIT")
	require.NoError(t, <-waiting)

	executeSQL(t, holder, "BEGIN;"+formatJoin(1, "FOR SHARE"))
	executeSQL(t, other, formatJoin(2, "FOR SHARE NOWAIT"))
	requireCode(t, "55P03", tryExecute(t, other, formatJoin(2, "FOR UPDATE NOWAIT")))
	executeSQL(t, holder, "COMMIT")

	for _, level := range []string{"REPEATABLE READ", "SERIALIZABLE"} {
		executeSQL(t, holder, "BEGIN ISOLATION LEVEL "+level+"; SAVEPOINT s;"+formatJoin(1, "FOR UPDATE"))
		requireCode(t, "55P03", tryExecute(t, other, formatJoin(2, "FOR UPDATE NOWAIT")))
		executeSQL(t, holder, "ROLLBACK TO s")
		executeSQL(t, other, formatJoin(2, "FOR UPDATE NOWAIT"))
		executeSQL(t, holder, formatJoin(1, "FOR UPDATE"))
		executeSQL(t, holder, "UPDATE items SET total = total WHERE customer_id = $1", c.findCustomer(1))
		requireCode(t, "55P03", tryExecute(t, other, formatJoin(2, "FOR UPDATE NOWAIT")))
		executeSQL(t, holder, "COMMIT")
		executeSQL(t, holder, "BEGIN ISOLATION LEVEL "+level+";"+formatJoin(1, "FOR UPDATE"))
		requireCode(t, "0A000", tryExecute(t, holder, "SELECT FROM items WHERE customer_id = $1", c.findCustomer(0)))
		executeSQL(t, holder, "ROLLBACK")
	}

	messages := slices.Concat(buildQueries("BEGIN", formatJoin(2, "FOR UPDATE"), joinSQL+"ORDER BY id LIMIT 2 OFFSET 1 FOR UPDATE",
		joinSQL+"WHERE false FOR UPDATE", "DECLARE c CURSOR FOR "+formatJoin(2, "FOR UPDATE"), "FETCH ALL c",
		"COPY ("+formatJoin(2, "FOR UPDATE")+") TO STDOUT"), script{
		&pgproto3.Parse{Query: "SELECT id, code FROM items JOIN coupons ON code::text = body WHERE id > $1 ORDER BY 1 FOR UPDATE"},
		&pgproto3.Bind{DestinationPortal: "p", Parameters: [][]byte{[]byte("1")}, ResultFormatCodes: []int16{1, 0}},
		&pgproto3.Execute{Portal: "p", MaxRows: 2}, &pgproto3.Execute{Portal: "p", MaxRows: 2}, &pgproto3.Sync{},
	}, buildQueries("UPDATE coupons SET day = day + 1", "COMMIT"))
	require.Equal(t, runScript(t, direct, messages), runScript(t, other, messages))
}

func TestRun_JoinLocksReferenceRowsAcrossCuts(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, targetShardCount, router.Options{})
	holder, other, tenantIDs := c.openConnection(), c.openConnection(), c.listTenants(2)
	const joinSQL = "SELECT id FROM items JOIN currencies ON code = 'EUR' WHERE customer_id = $1 AND tenant_id = $2 FOR UPDATE NOWAIT"
	executeSQL(t, holder, insertSQL, 1, c.findCustomer(1), tenantIDs[0])
	executeSQL(t, holder, insertSQL, 2, c.findCustomer(1), tenantIDs[1])
	c.startMove()
	c.freezeTenant(tenantIDs[0]).commitCut()
	for _, level := range []string{"READ COMMITTED", "REPEATABLE READ"} {
		executeSQL(t, holder, "BEGIN ISOLATION LEVEL "+level)
		require.Equal(t, []int{1}, queryColumn[int](t, holder, joinSQL, c.findCustomer(1), tenantIDs[0]))
		requireCode(t, "55P03", tryExecute(t, other, joinSQL, c.findCustomer(1), tenantIDs[1]))
		executeSQL(t, holder, "COMMIT")
	}
	require.Equal(t, []int{2}, queryColumn[int](t, other, joinSQL, c.findCustomer(1), tenantIDs[1]))
}

func TestRun_ReferenceLockThatTheLeaderLacksIsRefused(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 2, 0, router.Options{}, `CREATE TABLE coupons (id bigint PRIMARY KEY); CREATE TABLE keyless (id bigint);
		CREATE VIEW offers AS SELECT customer_id FROM items JOIN coupons USING (id); GRANT ALL ON offers TO pg_checkpoint`, "coupons", "keyless")
	conn := c.openConnection()
	const join = "SELECT id FROM items JOIN coupons USING (id) WHERE customer_id = 1"
	for _, format := range []string{
		"SELECT count(*) FROM (" + join + " FOR SHARE%s) AS locked",
		"WITH locked AS (" + join + " FOR UPDATE%s) TABLE locked",
		"DELETE FROM items WHERE customer_id = 1 AND id IN (" + join + " FOR UPDATE%s)",
		"SELECT FROM items JOIN keyless USING (id) FOR UPDATE%s",
		"SELECT FROM items JOIN (TABLE coupons LIMIT 1) AS first USING (id) FOR UPDATE%s",
		"SELECT FROM items JOIN offers USING (customer_id) WHERE customer_id = 1 FOR UPDATE%s",
	} {
		require.ErrorContains(t, tryExecute(t, conn, fmt.Sprintf(format, "")), "would exist on only one shard", format)
		executeSQL(t, conn, fmt.Sprintf(format, " OF items"))
	}
	executeSQL(t, conn, "SET default_transaction_isolation = 'repeatable read'")
	requireCode(t, "0A000", tryExecute(t, conn, "SELECT FROM items JOIN coupons USING (id) FOR UPDATE"))
}
