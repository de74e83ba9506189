package preflight_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
)

func TestCreatePlan_RefusesCodeThatNeedsOneShard(t *testing.T) {
	t.Parallel()
	schema := `CREATE FUNCTION announce() RETURNS void LANGUAGE sql AS 'NOTIFY changes';
		CREATE RULE announce AS ON DELETE TO invoices DO ALSO NOTIFY "Changes", 'deleted';
		CREATE FUNCTION limit_rows() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN ASSERT (SELECT count(*) FROM changed) < 9; RETURN NULL; END';
		CREATE TRIGGER limit_rows AFTER DELETE ON invoices REFERENCING OLD TABLE AS changed EXECUTE FUNCTION limit_rows();`
	expected := []string{
		`rule "announce" of table "public"."invoices" contains NOTIFY`,
		`trigger "limit_rows" of table "public"."invoices" combines the rows`,
	}
	for index, trigger := range []struct{ body, cause string }{
		{"PERFORM pg_notify('changes', json_build_object('at', now())::text)", ""},
		{"PERFORM pg_notify('changes', CURRENT_TIMESTAMP::text)", ""},
		{"PERFORM pg_notify('changes', 'now'::text::timestamp::text)", "computes a value from now()"},
		{`PERFORM pg_catalog."pg_notify" ('changes', '')`, ""},
		{"PERFORM pg_catalog.pg_notify('changes', n::text) FROM generate_series(1, 2) AS series (n)", "calls pg_notify"},
		{"IF true THEN NOTIFY changes; END IF", ""},
		{"PERFORM announce()", "contains NOTIFY"},
		{"UNLISTEN *", "contains UNLISTEN"},
		{"PERFORM pg_export_snapshot()", "calls pg_export_snapshot"},
		{"INSERT INTO pg_temp.scratch VALUES (1)", "uses a temporary object"},
		{"DECLARE total integer; notify boolean; BEGIN IF notify THEN RAISE NOTICE 'notify me;'; END IF; /* NOTIFY changes; */ END", ""},
	} {
		schema += fmt.Sprintf(`CREATE FUNCTION run_%d() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; RETURN NULL; END $$;
			CREATE TRIGGER run_%[1]d AFTER INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION run_%[1]d();`, index, trigger.body)
		if trigger.cause != "" {
			expected = append(expected, fmt.Sprintf(`trigger "run_%d" of table "public"."invoices" %s`, index, trigger.cause))
		}
	}
	cluster := createCluster(t, postgrestest.StartServers(t, 2), "shop", customerKey, schema)
	_, err := cluster.createPlan(t, preflight.Request{ShardCount: 4, KeyColumns: accountKey})
	requireProblems(t, err, expected...)
	all := []string{preflight.AssumeAll}
	_, err = cluster.createPlan(t, preflight.Request{ShardCount: 4, KeyColumns: accountKey, AssumeColocated: all})
	require.NoError(t, err)
	_, err = cluster.createPlan(t, preflight.Request{ShardCount: 4, KeyColumns: customerKey, AssumeUnique: all})
	require.NoError(t, err, "a split keeps the rows of one key on one shard")
}

func TestCreatePlan_RefusesCodeThatChangesItsSessionOrASequence(t *testing.T) {
	t.Parallel()
	cluster := createCluster(t, postgrestest.StartServers(t, 1), "shop", customerKey, `
		CREATE FUNCTION subscribe() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN LISTEN changes; RETURN NULL; END $$;
		CREATE TRIGGER subscribe AFTER INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION subscribe();
		ALTER TABLE invoices ADD author text DEFAULT set_config('app.author', 'ann', false);
		CREATE SEQUENCE numbers;
		CREATE FUNCTION renumber() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT setval(''numbers'', 1)'; RETURN NULL; END $$;
		CREATE TRIGGER renumber AFTER INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION renumber();
		ALTER TABLE invoices ADD position bigint DEFAULT pg_catalog.setval('numbers', 1)`)
	_, err := cluster.createPlan(t, preflight.Request{ShardCount: 4, KeyColumns: accountKey, AssumeColocated: []string{preflight.AssumeAll}})
	requireProblems(t, err, "calls set_config without is_local = true", `"position" of table "public"."invoices" calls setval`,
		`"renumber" of table "public"."invoices" calls setval`, "contains LISTEN, which would change the session")
}
