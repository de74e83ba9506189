package router_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

// The cluster has no streams, so the follower rows stay stale.
func TestRun_ConsumerSeesNoDeleteOfParkedRow(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 1, targetShardCount, router.Options{}, followerSchemaSQL)
	c.startMove()
	tenantIDs := c.listTenants(2)
	movedTenantID, tenantID := tenantIDs[0], tenantIDs[1]
	c.freezeTenant(movedTenantID).commitCut()
	conn, source := c.openConnection(), c.servers[0].Connect(t)
	executeSQL(t, source, "SET session_replication_role = replica; SET search_path = public")
	executeSQL(t, source, "INSERT INTO codes SELECT n, 1, $1 FROM generate_series(1, 9) AS n", movedTenantID)
	insertSQL := fmt.Sprintf("INSERT INTO codes VALUES ($1, 1, %d)", tenantID)
	createSlot := func(admin *pgx.Conn, name string) {
		executeSQL(t, admin, "SELECT pg_create_logical_replication_slot($1, 'test_decoding', true)", name)
	}
	readChanges := func() []string {
		return queryColumn[string](t, source, `SELECT substring(data FROM ': ([A-Z]+):')
			FROM pg_logical_slot_get_changes('old_layout', NULL, NULL, 'only-local', 'on') WHERE data ~ '^table public.codes'`)
	}

	createSlot(source, "old_layout")
	executeSQL(t, conn, insertSQL, 1)
	require.Equal(t, []string{"DELETE", "INSERT"}, readChanges(), "a consumer of one layout needs no origin")

	for index, shard := range c.view.GetState().Map.Move.Target.Shards {
		createSlot(c.admins[shard], fmt.Sprint("new_layout_", index))
	}
	require.ErrorContains(t, tryExecute(t, conn, insertSQL, 2), "no replication origin")
	require.Empty(t, readChanges())

	executeSQL(t, source, "SELECT pg_replication_origin_create($1)", change.ParkingOrigin)
	executeSQL(t, conn, insertSQL, 2)
	require.Equal(t, []string{"INSERT"}, readChanges())

	// The timeout interrupts the delete, which waits for the parked table while it has the origin.
	locker := c.servers[0].Connect(t)
	executeSQL(t, locker, "BEGIN; LOCK TABLE "+queryColumn[string](t, source,
		"SELECT string_agg(oid::regclass::text, ', ') FROM pg_class WHERE relname ~ '^parked_' AND relkind = 'r'")[0])
	executeSQL(t, conn, "SET statement_timeout = '500ms'")
	requireCode(t, "57014", tryExecute(t, conn, insertSQL, 3))
	executeSQL(t, locker, "ROLLBACK")

	executeSQL(t, conn, "RESET statement_timeout")
	executeSQL(t, conn, insertSQL, 10)
	executeSQL(t, conn, insertSQL, 3)
	require.Equal(t, []string{"INSERT", "INSERT"}, readChanges())
}
