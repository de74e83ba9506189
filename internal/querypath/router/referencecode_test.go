package router_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

const referenceTriggerSchemaSQL = `CREATE TABLE plans (id integer PRIMARY KEY, name text, price integer, revision integer DEFAULT 0,
		label text GENERATED ALWAYS AS (name || revision) STORED);
	CREATE TABLE discounts (plan_id integer PRIMARY KEY);
	CREATE TABLE notices (id integer PRIMARY KEY);
	CREATE TABLE counters (customer_id bigint, tenant_id bigint, firing_count integer DEFAULT 0, changed_at timestamptz);
	CREATE FUNCTION count_firing() RETURNS trigger LANGUAGE plpgsql AS
		'BEGIN UPDATE counters SET firing_count = firing_count + 1, changed_at = now(); RETURN coalesce(NEW, OLD); END';
	CREATE FUNCTION revise_plan() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.revision := OLD.revision + 1; RETURN NEW; END';
	CREATE FUNCTION reduce_price() RETURNS trigger LANGUAGE plpgsql AS
		'BEGIN UPDATE plans SET price = least(price, 5) WHERE id = NEW.plan_id; RETURN NULL; END';
	CREATE TRIGGER revise_plan BEFORE UPDATE ON plans FOR EACH ROW EXECUTE FUNCTION revise_plan();
	CREATE TRIGGER count_price AFTER UPDATE OF price ON plans FOR EACH ROW EXECUTE FUNCTION count_firing();
	CREATE TRIGGER reduce_price AFTER INSERT ON discounts FOR EACH ROW EXECUTE FUNCTION reduce_price();
	CREATE TRIGGER count_row AFTER INSERT ON notices FOR EACH ROW EXECUTE FUNCTION count_firing();
	CREATE TRIGGER count_statement AFTER UPDATE OR DELETE ON notices EXECUTE FUNCTION count_firing()`

func TestRun_ReferenceCopiesFireTheLeadersTriggers(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 2, 0, router.Options{}, referenceTriggerSchemaSQL, "plans", "discounts", "notices")
	conn := c.openConnection()
	executeSQL(t, conn, "INSERT INTO counters VALUES ($1, 1), ($2, 1)", c.findCustomer(0), c.findCustomer(1))
	executeSQL(t, conn, "INSERT INTO plans VALUES (1, 'a', 10), (2, 'b', 3)")
	const refused = -1
	for _, scenario := range []struct {
		sql         string
		firingCount int
	}{
		{"UPDATE plans SET name = name || '!'", 0},
		{"UPDATE plans SET price = price", 2},
		{"INSERT INTO plans VALUES (1, 'c', 1) ON CONFLICT (id) DO UPDATE SET name = excluded.name", 0},
		{"INSERT INTO discounts VALUES (1)", refused},
		{"INSERT INTO discounts VALUES (2)", refused},
		{"INSERT INTO notices VALUES (1), (2), (3)", 3},
		{"INSERT INTO notices VALUES (1) ON CONFLICT DO NOTHING", 0},
		{"UPDATE notices SET id = 4 WHERE id = 3", refused},
		{"UPDATE notices SET id = -id", refused},
		{"DELETE FROM notices WHERE false", refused},
		{"DELETE FROM notices", refused},
	} {
		executeSQL(t, conn, "UPDATE counters SET firing_count = 0, changed_at = NULL")
		if scenario.firingCount == refused {
			requireCode(t, "0A000", tryExecute(t, conn, scenario.sql))
		} else {
			executeSQL(t, conn, scenario.sql)
		}
		expected := max(scenario.firingCount, 0)
		require.Equal(t, []int{expected, expected}, queryColumn[int](t, conn, "SELECT firing_count FROM counters"), scenario.sql)
		require.Len(t, queryColumn[*string](t, conn, "SELECT DISTINCT changed_at::text FROM counters"), 1, scenario.sql)
	}
	for shard, admin := range c.admins {
		require.ElementsMatch(t, []string{"(1,c,10,3,c3)", "(2,b!,3,2,b!2)"},
			queryColumn[string](t, admin, "SELECT plans::text FROM public.plans"), shard)
	}
}

func TestRun_DeferredForeignKeyToReferenceTableKeepsTrueViolations(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 1, 2, router.Options{}, `CREATE TABLE categories (id integer PRIMARY KEY);
		CREATE TABLE invoices (customer_id bigint, tenant_id bigint, category_id integer REFERENCES categories DEFERRABLE INITIALLY DEFERRED)`,
		"categories")
	c.startMove()
	tenantIDs := c.listTenants(2)
	c.freezeTenant(tenantIDs[0]).commitCut()
	conn := c.openConnection()
	executeSQL(t, conn, "INSERT INTO categories VALUES (0), (1), (2)")
	for categoryID, tenantID := range tenantIDs {
		executeSQL(t, conn, "INSERT INTO invoices VALUES (1, $1, $2)", tenantID, categoryID)
		requireCode(t, "23503", tryExecute(t, conn, "DELETE FROM categories WHERE id = $1", categoryID))

		executeSQL(t, conn, "BEGIN; DELETE FROM categories WHERE id = 2")
		executeSQL(t, conn, "INSERT INTO invoices VALUES (1, $1, 9)", tenantID)
		requireCode(t, "23503", tryExecute(t, conn, "COMMIT"))
	}
}
