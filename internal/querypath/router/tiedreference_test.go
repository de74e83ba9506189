package router_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

func TestRun_TiedReferenceRowsWithColumnPrivileges(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 2, 0, router.Options{}, `
		CREATE TABLE plans (id integer PRIMARY KEY, name text, price integer, margin integer); GRANT SELECT (id, name, price) ON plans TO pg_checkpoint;
		CREATE TABLE offers (id integer PRIMARY KEY, name text, price integer, margin integer); GRANT SELECT (name, price) ON offers TO pg_checkpoint;
		INSERT INTO plans VALUES (1, 'a', 5, 1), (2, 'b', 5, 2); INSERT INTO offers VALUES (1, 'a', 5, 1), (2, 'b', 5, 2), (3, 'a', 5, 3);
		GRANT SELECT ON items TO pg_checkpoint`, "plans", "offers")
	c.executeOnAllShards("GRANT pg_checkpoint TO " + c.servers[0].Credentials.ApplicationUser)
	conn := c.openConnection()
	executeSQL(t, conn, "INSERT INTO items (id, customer_id, tenant_id) VALUES (1, $1, 1), (2, $2, 1)", c.findCustomer(0), c.findCustomer(1))
	executeSQL(t, c.admins[c.view.GetState().Map.Current.Shards[1]],
		"UPDATE public.plans SET price = 5 WHERE id = 1; UPDATE public.offers SET price = 5 WHERE id = 1")
	requireOneChoice := func(subquerySQL string) {
		choices := queryColumn[string](t, conn, "SELECT ("+subquerySQL+" ORDER BY price LIMIT 1) FROM items")
		require.Len(t, slices.Compact(choices), 1, subquerySQL)
	}
	requireOneChoice("SELECT name || margin FROM offers")
	requireOneChoice("SELECT margin::text FROM offers")
	requireOneChoice("SELECT to_json(offers)::text FROM offers")
	executeSQL(t, conn, "SET ROLE pg_checkpoint")
	requireOneChoice("SELECT name FROM plans")
	requireOneChoice("SELECT name FROM offers")
	requireOneChoice("SELECT name FROM (SELECT name, price FROM offers) AS listed")
}

func TestRun_GrantingViewNeedsTotalOrderOfReferenceRows(t *testing.T) {
	t.Parallel()
	scenarios := []struct {
		subquerySQL string
		isRefused   bool
	}{
		{"SELECT id FROM plans ORDER BY price LIMIT 1", true},
		{"SELECT name FROM plans ORDER BY price, id LIMIT 1", false},
		{"SELECT price FROM plans ORDER BY price LIMIT 1", false},
		{"SELECT price FROM plans WHERE name = 'a' LIMIT 1", false},
		{"SELECT DISTINCT ON (price) id FROM plans ORDER BY price", true},
		{"SELECT string_agg(name, ',') FROM plans", true},
		{"SELECT string_agg(name, ',' ORDER BY id) FROM plans", false},
		{"SELECT count(*) FROM plans GROUP BY price ORDER BY price LIMIT 1", false},
		{"SELECT min(id * n) FROM (SELECT id, row_number() OVER (ORDER BY price) AS n FROM plans) AS numbered", true},
	}
	schemaSQL := "CREATE TABLE plans (id integer PRIMARY KEY, name varchar(9) NOT NULL UNIQUE, price integer); INSERT INTO plans VALUES (1, 'a', 5), (2, 'b', 5);"
	for index, scenario := range scenarios {
		schemaSQL += fmt.Sprintf("CREATE VIEW offers%d AS SELECT customer_id, (%s) AS choice FROM items; GRANT SELECT ON offers%[1]d TO pg_checkpoint;",
			index, scenario.subquerySQL)
	}
	c := startClusterWithSchema(t, 2, 0, router.Options{}, schemaSQL, "plans")
	conn := c.openConnection()
	for index, scenario := range scenarios {
		sql := fmt.Sprint("SELECT choice FROM offers", index)
		executeSQL(t, conn, sql+" WHERE customer_id = 1")
		for _, fanOutSQL := range []string{sql, sql + " UNION " + sql} {
			if err := tryExecute(t, conn, fanOutSQL); scenario.isRefused {
				assert.ErrorContains(t, err, "can choose differently on each shard", "%s: %s", fanOutSQL, scenario.subquerySQL)
			} else {
				assert.NoError(t, err, "%s: %s", fanOutSQL, scenario.subquerySQL)
			}
		}
	}
}
