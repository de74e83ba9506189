package router_test

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
	"github.com/pgrekey/pgrekey/internal/schema/storedtime"
	"github.com/pgrekey/pgrekey/internal/shard/drift"
)

// wrappedSchemaSQL follows buildTimeSchema. log_action has the form of the audit trigger in the PostgreSQL wiki.
const wrappedSchemaSQL = `
	CREATE TABLE actions (customer_id bigint, tenant_id bigint, at timestamptz, statement_at timestamptz, image jsonb);
	CREATE TABLE logged (customer_id bigint, tenant_id bigint);
	CREATE FUNCTION log_action() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, public AS $$
	DECLARE audit_row actions;
	BEGIN
		audit_row = ROW(NEW.customer_id, NEW.tenant_id, current_timestamp, statement_timestamp(), NULL); -- Not now().
		SELECT to_jsonb(named) INTO audit_row.image FROM (SELECT now(), LOCALTIMESTAMP(6), extract(epoch FROM Current_Time)) AS named;
		IF audit_row.at = pg_catalog.now() THEN INSERT INTO actions VALUES (audit_row.*); END IF;
		RETURN NULL;
	END $$;
	CREATE TRIGGER log AFTER INSERT ON logged FOR EACH ROW EXECUTE FUNCTION log_action();
	CREATE TABLE expiring (customer_id bigint, tenant_id bigint, at timestamptz DEFAULT now());
	ALTER TABLE expiring ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
	CREATE POLICY unexpired ON expiring USING (at >= now() AND at::timestamp(3) >= LOCALTIMESTAMP(3)) WITH CHECK (at = CURRENT_TIMESTAMP);
	CREATE VIEW unexpired WITH (security_invoker) AS SELECT now(), CURRENT_TIMESTAMP(6) FROM expiring WHERE at >= now();
	CREATE TABLE restricted (LIKE expiring INCLUDING DEFAULTS);
	GRANT INSERT (customer_id, tenant_id) ON restricted TO PUBLIC;
	CREATE TABLE ruled (LIKE expiring INCLUDING DEFAULTS, note text DEFAULT now());
	CREATE RULE copy AS ON INSERT TO ruled WHERE NEW.at >= now() DO ALSO
		INSERT INTO actions VALUES (NEW.customer_id, NEW.tenant_id, now() + NEW.tenant_id * interval '0');
	CREATE TRIGGER log AFTER INSERT ON ruled FOR EACH ROW WHEN (NEW.at >= now()) EXECUTE FUNCTION log_action();
	CREATE DOMAIN past AS timestamptz CHECK (VALUE <= CURRENT_TIMESTAMP);
	CREATE TABLE bounded (customer_id bigint, tenant_id bigint, at timestamptz DEFAULT now() CHECK (at <= now()), seen past)`

const listDefinitionsSQL = `SELECT pg_get_functiondef(oid) FROM pg_proc WHERE pronamespace = 'public'::regnamespace
	UNION ALL SELECT qual || with_check FROM pg_policies UNION ALL SELECT definition FROM pg_views WHERE schemaname = 'public'
	UNION ALL SELECT column_default FROM information_schema.columns WHERE table_schema = 'public' AND column_default <> ''
	UNION ALL SELECT pg_get_viewdef(oid, true) || reloptions::text FROM pg_class WHERE relname = 'unexpired' ORDER BY 1`

// checkTimeChecks writes values that are after the transaction's time, but before a shard's own.
func checkTimeChecks(t *testing.T, c *cluster, conn *pgx.Conn) {
	const begin, between = "BEGIN; SELECT now(), pg_sleep(0.002);", "now() + interval '1 ms'"
	for _, row := range []string{"(:a, 1, " + between + ")", "(:a, 1, NULL, " + between + ")"} {
		_, err := c.runScript(conn, scriptModes[0], begin+"INSERT INTO bounded VALUES "+row)
		requireCode(t, "23514", err)
	}
	values, err := c.runScript(conn, scriptModes[0], "INSERT INTO bounded VALUES (:a, 1), (:b, 1) RETURNING at")
	require.NoError(t, err)
	requireOneValue(t, values, "bounded")
}

func listWrappedScripts() []string {
	scripts := []string{
		"BEGIN; SELECT now(); SELECT read_time(); SELECT read_time(), bind_now() FROM items; SELECT at FROM granted_clock; END",
		"BEGIN; INSERT INTO logged VALUES (:a, 1); INSERT INTO logged VALUES (:a, 1), (:b, 1);" +
			"SELECT now(), at, (image ->> 'now')::timestamptz, (image ->> 'localtimestamp')::timestamptz FROM actions; ROLLBACK",
		"BEGIN; INSERT INTO logged VALUES (:a, 1), (:b, 1); SELECT statement_at FROM actions; ROLLBACK",
		"BEGIN; INSERT INTO expiring VALUES (:a, 1), (:b, 1); SELECT at FROM expiring; ROLLBACK",
		"BEGIN; INSERT INTO expiring VALUES (:a, 1), (:b, 1); SELECT count(*) FROM unexpired; SELECT 2; ROLLBACK",
		"BEGIN; INSERT INTO selected VALUES (:a, 1), (:b, 1); SELECT now(), archived_at FROM selection; ROLLBACK",
		"INSERT INTO selection VALUES (:a, 1), (:b, 1) RETURNING now(), archived_at; DELETE FROM selection",
		"INSERT INTO restricted VALUES (:a, 1), (:b, 1) RETURNING now(), at",
		"BEGIN; INSERT INTO ruled VALUES (:a, 1), (:b, 1); SELECT count(*) FROM actions WHERE at = now(); SELECT 4; ROLLBACK",
		"INSERT INTO compared VALUES (:a, 2, now()), (:b, 2, now()) RETURNING now(), at",
		"BEGIN; INSERT INTO conditional VALUES (:a, 1), (:b, 1); UPDATE conditional SET note = 'all'" + returnTimes + "; ROLLBACK",
		"BEGIN; INSERT INTO archived VALUES (:a, 1), (:b, 1); SELECT now(), archived_at FROM archive; ROLLBACK",
		"BEGIN; DELETE FROM defaulted; INSERT INTO audited VALUES (:a, 1), (:b, 1); SELECT now(), " + timeColumns + " FROM defaulted; END",
		// The shard that has the transaction's time must not keep the time of an earlier statement.
		"BEGIN; INSERT INTO checked VALUES (:a, 1); INSERT INTO logged VALUES (:a, 1), (:b, 1); INSERT INTO logged VALUES (:a, 1);" +
			"SELECT count(DISTINCT statement_at) FROM actions WHERE customer_id = :a; SELECT 2; ROLLBACK",
	}
	for _, table := range strings.Fields("keyword conditional mixed opaque chained_keyword copied ambiguous own_path") {
		scripts = append(scripts, "BEGIN; SELECT now(), pg_sleep(0.002); INSERT INTO "+table+" VALUES (:a, 3), (:b, 3)"+returnTimes+
			", now(), nullif(rounded, now()::timestamp(3)); END")
	}
	return append(scripts, "BEGIN; INSERT INTO nesting VALUES (:a, 3), (:b, 3); SELECT now(), at FROM nested; ROLLBACK")
}

// checkTimeWrappers runs the code that routers refuse on several shards until it has wrappers.
func checkTimeWrappers(t *testing.T, c *cluster) {
	shardMap := c.view.GetState().Map
	admin, direct := c.admins[shardMap.Current.Shards[0]], c.connectTo(c.servers[0].Address)
	originalDefinitions := queryColumn[string](t, direct, listDefinitionsSQL)
	originalDigests, err := drift.ReadDigests(t.Context(), admin, drift.ScopeSchema)
	require.NoError(t, err)
	for _, shard := range append([]string{shardMap.Current.Shards[0]}, shardMap.Current.Shards...) {
		require.NoError(t, storedtime.InstallWrappers(t.Context(), c.admins[shard], shardMap.Tables))
	}
	conn := c.connectTo(c.startRouter(c.view, router.Options{}))
	for _, mode := range scriptModes {
		for _, script := range listWrappedScripts() {
			values, err := c.runScript(conn, mode, script)
			require.NoError(t, err, script)
			requireOneValue(t, values, script)
		}
	}
	_, err = conn.PgConn().CopyFrom(t.Context(), strings.NewReader("1\t1\n"), "COPY ruled (customer_id, tenant_id) FROM STDIN")
	requireCode(t, "0A000", err) // It would run as an INSERT, because of the default of note, and so fire the rule.
	wrappedNames := queryColumn[string](t, direct, "SELECT proname FROM pg_proc WHERE prosrc ~ 'CASE WHEN pg_catalog.current_setting'")
	require.Contains(t, wrappedNames, "log_action")
	require.NotContains(t, wrappedNames, "stamp_assigned")
	require.ElementsMatch(t, originalDefinitions, queryColumn[string](t, conn, listDefinitionsSQL))
	dumpConfig := c.buildConfig(c.address)
	dumpConfig.RuntimeParams["application_name"], dumpConfig.DefaultQueryExecMode = "pg_dump", pgx.QueryExecModeSimpleProtocol
	require.ElementsMatch(t, originalDefinitions, queryColumn[string](t, c.connectWith(dumpConfig), listDefinitionsSQL))
	digests, err := drift.ReadDigests(t.Context(), admin, drift.ScopeSchema)
	require.NoError(t, err)
	require.Equal(t, originalDigests, digests)
	require.NoError(t, storedtime.RemoveWrappers(t.Context(), admin))
	require.Equal(t, originalDefinitions, queryColumn[string](t, direct, listDefinitionsSQL))
}
