package router_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

const followerSchemaSQL = `CREATE TABLE prices (customer_id bigint, tenant_id bigint,
		currency text REFERENCES currencies DEFERRABLE INITIALLY DEFERRED);
	CREATE TABLE slots (customer_id bigint, tenant_id bigint, slot int UNIQUE DEFERRABLE INITIALLY DEFERRED);
	CREATE TABLE imports (customer_id bigint, tenant_id bigint, real_tenant_id bigint);
	CREATE FUNCTION set_tenant() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.tenant_id := NEW.real_tenant_id; RETURN NEW; END';
	CREATE TRIGGER set_tenant BEFORE INSERT ON imports FOR EACH ROW EXECUTE FUNCTION set_tenant();
	CREATE TABLE orders (id int PRIMARY KEY, customer_id bigint, tenant_id bigint);
	CREATE TABLE parcels (id int PRIMARY KEY, customer_id bigint, tenant_id bigint, order_id int REFERENCES orders ON DELETE CASCADE);
	CREATE TABLE labels (customer_id bigint, tenant_id bigint, parcel_id int REFERENCES parcels ON DELETE CASCADE)`

// The cluster has no streams, so a follower row keeps whatever the test gives it.
func TestRun_WritesBesideFollowerRows(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 1, targetShardCount, router.Options{}, followerSchemaSQL)
	c.startMove()
	tenantIDs := c.listTenants(2)
	movedTenantID, tenantID := tenantIDs[0], tenantIDs[1]
	c.freezeTenant(movedTenantID).commitCut()
	conn, applier := c.openConnection(), c.servers[0].Connect(t)
	executeSQL(t, applier, "SET session_replication_role = replica; SET search_path = public")
	insertWithFollowers := func(sql string) {
		executeSQL(t, conn, sql)
		executeSQL(t, applier, sql)
	}

	t.Run("only owned rows keep a reference row from being deleted", func(t *testing.T) {
		insertWithFollowers(fmt.Sprintf("INSERT INTO prices SELECT 1, %d, 'EUR' FROM generate_series(1, 3000)", movedTenantID))
		requireCode(t, "23503", tryExecute(t, conn, "DELETE FROM currencies WHERE code = 'EUR'"))
		executeSQL(t, conn, "DELETE FROM currencies WHERE code = 'EUR'; INSERT INTO currencies VALUES ('EUR')")
		require.Equal(t, []int{3000}, queryColumn[int](t, applier, "SELECT count(*) FROM prices"), "rows that their owner has were parked")
		executeSQL(t, conn, "DELETE FROM prices; DELETE FROM currencies WHERE code = 'EUR'")
		require.Zero(t, c.countOnAllShards("SELECT count(*) FROM public.currencies WHERE code = 'EUR'"))
	})

	t.Run("a later statement ends a deferred conflict", func(t *testing.T) {
		insertWithFollowers(fmt.Sprintf("INSERT INTO prices VALUES (1, %d, 'USD'); INSERT INTO slots VALUES (1, %[1]d, 1)", movedTenantID))
		executeSQL(t, conn, fmt.Sprintf("INSERT INTO prices VALUES (1, %d, 'USD'); DELETE FROM currencies; DELETE FROM prices", tenantID))
		insertSQL := fmt.Sprintf("INSERT INTO slots VALUES (1, %d, 1)", tenantID)
		requireCode(t, "23505", tryExecute(t, conn, insertSQL))
		executeSQL(t, conn, fmt.Sprintf("%s; UPDATE slots SET slot = 2 WHERE tenant_id = %d", insertSQL, movedTenantID))
		require.Equal(t, []int64{tenantID, movedTenantID}, queryColumn[int64](t, conn, "SELECT tenant_id FROM slots ORDER BY slot"))
	})

	t.Run("one statement meets live and stale rows", func(t *testing.T) {
		insertWithFollowers(fmt.Sprintf("INSERT INTO codes SELECT n, 1, %d FROM generate_series(1, 200) AS n", movedTenantID))
		executeSQL(t, conn, "DELETE FROM codes WHERE code % 2 = 0")
		insertSQL := fmt.Sprintf("INSERT INTO codes SELECT n, 1, %d FROM generate_series(1, 200) AS n", tenantID)
		requireCode(t, "23505", tryExecute(t, conn, insertSQL))
		require.Equal(t, make([]int, 100), queryColumn[int](t, conn, insertSQL+" ON CONFLICT DO NOTHING RETURNING code % 2"))
	})

	t.Run("a reused key loses the follower rows that referred to it", func(t *testing.T) {
		const insertFormat = "INSERT INTO orders VALUES (1, 1, %d); INSERT INTO parcels VALUES (1, 1, %[1]d, 1)"
		insertWithFollowers(fmt.Sprintf(insertFormat+"; INSERT INTO labels SELECT 1, %[1]d, 1 FROM generate_series(1, 3000)", movedTenantID))
		countFollowers := func() []int {
			return queryColumn[int](t, applier,
				"SELECT count(*) FROM parcels WHERE tenant_id = $1 UNION ALL SELECT count(*) FROM labels WHERE tenant_id = $1", movedTenantID)
		}
		requireCode(t, "23505", tryExecute(t, conn, "INSERT INTO orders VALUES (1, 1, $1)", tenantID))
		executeSQL(t, conn, "INSERT INTO orders VALUES (1, 1, $1) ON CONFLICT DO NOTHING", tenantID)
		require.Equal(t, []int{1, 3000}, countFollowers(), "rows that their owner has were parked")
		executeSQL(t, conn, fmt.Sprintf("DELETE FROM orders; "+insertFormat, tenantID))
		require.Equal(t, []int{0, 0}, countFollowers())
		executeSQL(t, conn, "DELETE FROM orders")
	})

	t.Run("a key that a trigger assigns is refused with the cause", func(t *testing.T) {
		executeSQL(t, conn, "INSERT INTO imports VALUES (1, $1, $1)", tenantID)
		err := tryExecute(t, conn, "INSERT INTO imports VALUES (1, $1, $2)", tenantID, movedTenantID)
		requireCode(t, "0A000", err)
		require.ErrorContains(t, err, "a trigger")
	})
}
