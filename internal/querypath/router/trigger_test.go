package router_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

// As TestRun_IgnoresAStaleFollowerRowInFlight, but a trigger writes the table with the unique index.
func TestRun_TriggerIgnoresAStaleFollowerRowInFlight(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 2, router.Options{})
	c.startMove()
	tenantIDs := c.listTenants(2)
	movedTenantID, tenantID := tenantIDs[0], tenantIDs[1]
	c.freezeTenant(movedTenantID).commitCut()
	shard, applier := c.view.GetState().Map.Current.Shards[0], c.servers[0].Connect(t)
	executeSQL(t, applier, "SET session_replication_role = replica")

	const insertCodeSQL = "INSERT INTO public.codes VALUES (item.id, item.customer_id, item.tenant_id)"
	for code, scenario := range []struct{ prologue, body string }{
		{"", insertCodeSQL + " ON CONFLICT DO NOTHING;"},
		{"", insertCodeSQL + "; EXCEPTION WHEN unique_violation THEN NULL;"},
		{"", insertCodeSQL + "; EXCEPTION WHEN unique_violation THEN RAISE 'the code is taken';"},
		{"", "EXECUTE 'INSERT INTO public.codes VALUES ($1, 1, $2) ON ' || 'CONFLICT DO NOTHING' USING item.id, item.tenant_id;"},
		{fmt.Sprintf("BEGIN; INSERT INTO items VALUES (-1, 1, %d)", tenantID), insertCodeSQL + ";"},
	} {
		for _, admin := range c.admins {
			executeSQL(t, admin, `CREATE OR REPLACE FUNCTION public.add_code(item public.items) RETURNS void LANGUAGE plpgsql AS $$ BEGIN `+
				scenario.body+` END $$;
				CREATE OR REPLACE FUNCTION public.follow_item() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM public.add_code(NEW); RETURN NULL; END $$;
				CREATE OR REPLACE TRIGGER follow_item AFTER INSERT ON public.items FOR EACH ROW EXECUTE FUNCTION public.follow_item()`)
		}
		// A new router has the definitions at once.
		writer := c.connectTo(c.startRouter(c.view, router.Options{}))
		_, err := writer.Exec(t.Context(), scenario.prologue, pgx.QueryExecModeSimpleProtocol)
		require.NoError(t, err)
		executeSQL(t, applier, fmt.Sprintf("BEGIN; INSERT INTO public.codes VALUES (%d, 1, %d)", code, movedTenantID))
		result := executeAsync(t, writer, insertSQL, code, 1, tenantID)
		c.waitForBackend(shard, "wait_event = 'transactionid'")
		executeSQL(t, applier, "COMMIT")
		require.NoError(t, <-result, scenario)
		executeSQL(t, writer, "COMMIT")
		require.Equal(t, []int64{tenantID}, queryColumn[int64](t, applier, "SELECT tenant_id FROM public.codes WHERE code = $1", code), scenario)
	}

	// No attempt can tell this skipped row from one that met a follower row.
	executeSQL(t, applier, `CREATE OR REPLACE FUNCTION public.add_code(item public.items) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
		INSERT INTO public.codes VALUES (item.id, NULL, item.tenant_id); EXCEPTION WHEN OTHERS THEN NULL; END $$`)
	requireCode(t, "40001", tryExecute(t, c.openConnection(), "WITH code AS (INSERT INTO codes VALUES (99, $2, $3) ON CONFLICT DO NOTHING) "+
		insertSQL, 100, 1, tenantID))
}
