package router_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

func TestRun_LockingJoinWithLimitKeepsItsSelectList(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 2, 1, router.Options{}, `
		CREATE TABLE coupons (code char(4) PRIMARY KEY, day date); INSERT INTO coupons VALUES ('a', '2020-01-01'), ('b', '2020-01-02')`, "coupons")
	conn, direct := c.openConnection(), c.connectTo(c.servers[2].Address)
	insertItemsSQL := fmt.Sprintf(`INSERT INTO items (id, customer_id, tenant_id, body) VALUES (1, %d, 1, 'b'), (2, %d, 1, 'b'), (3, %[1]d, 1, 'b')`,
		c.findCustomer(0), c.findCustomer(1))
	executeSQL(t, conn, insertItemsSQL)
	executeSQL(t, direct, insertItemsSQL)
	for _, selectList := range []string{
		"*", "id", "items.*, day", "to_json(coupons), items::text, 'text', 1", "(items).*", "id, random() < 2, 1 / (3 - id)",
		"id, (SELECT max(day) FROM coupons), CASE WHEN id > 2 THEN (SELECT code FROM coupons) END",
		"id, body IN (SELECT code::text FROM coupons)", `body COLLATE "C", code`,
	} {
		for _, clause := range []string{"FOR UPDATE OF items", "FOR UPDATE SKIP LOCKED"} {
			messages := buildQueries("SELECT " + selectList + " FROM items JOIN coupons ON code::text = body ORDER BY items.id LIMIT 2 " + clause)
			require.Equal(t, runScript(t, direct, messages), runScript(t, conn, messages), "%s %s", selectList, clause)
		}
	}
}

func TestRun_TiedReferenceRowsInGrantingView(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 2, 0, router.Options{}, `
		CREATE TABLE plans (id integer PRIMARY KEY, price integer); INSERT INTO plans VALUES (1, 5), (2, 5);
		CREATE VIEW cheapest AS SELECT id, price FROM plans ORDER BY price LIMIT 1;
		CREATE VIEW latest AS SELECT id, price FROM plans ORDER BY id DESC LIMIT 1;
		GRANT SELECT ON items, cheapest, latest TO pg_checkpoint`, "plans")
	c.executeOnAllShards("GRANT pg_checkpoint TO " + c.servers[0].Credentials.ApplicationUser)
	conn := c.openConnection()
	executeSQL(t, conn, "INSERT INTO items (id, customer_id, tenant_id) VALUES (1, $1, 1), (2, $2, 1)", c.findCustomer(0), c.findCustomer(1))
	const tiedSQL = "SELECT cheapest.id FROM items, cheapest"
	require.Equal(t, []int{1, 1}, queryColumn[int](t, conn, tiedSQL))
	executeSQL(t, c.admins[c.view.GetState().Map.Current.Shards[1]], "UPDATE public.plans SET price = 5 WHERE id = 1")
	requireCode(t, "0A000", tryExecute(t, conn, "UPDATE items SET total = (SELECT id FROM cheapest)"))
	executeSQL(t, conn, "UPDATE items SET total = (SELECT id FROM latest)")
	executeSQL(t, conn, "SET ROLE pg_checkpoint")
	requireCode(t, "0A000", tryExecute(t, conn, tiedSQL))
	require.Equal(t, []int{5, 5}, queryColumn[int](t, conn, "SELECT price FROM items, cheapest"))
	require.Equal(t, []int{2, 2}, queryColumn[int](t, conn, "SELECT latest.id FROM items JOIN latest ON latest.id = total"))
}
