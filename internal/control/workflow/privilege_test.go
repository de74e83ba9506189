package workflow_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

// probedSchema calls probe wherever an owner can put code. probe writes to the server's log, which also works in a read-only
// transaction, whether it has or can regain a privilege of the administrator. A call with a constant runs in planning and in DDL.
// getpgusername() stands for current_user, which the plan refuses in the function of an index.
const probedSchema = `GRANT CREATE ON SCHEMA public TO app; SET ROLE app;
	CREATE FUNCTION has_elevated_rights() RETURNS boolean LANGUAGE sql AS $$
		SELECT rolsuper OR rolcreaterole OR rolreplication OR pg_has_role('pg_read_server_files', 'MEMBER') OR has_table_privilege('pg_authid', 'SELECT')
			OR EXISTS (SELECT FROM pg_class WHERE relname IN ('shard_state', 'range_state', 'approved_script', 'pending_ddl') AND has_table_privilege(oid, 'INSERT, UPDATE, DELETE'))
		FROM pg_roles WHERE rolname = getpgusername() $$;
	CREATE FUNCTION probe(site text, value bigint DEFAULT 0) RETURNS bigint IMMUTABLE LANGUAGE plpgsql AS $$
	DECLARE
		is_elevated boolean := public.has_elevated_rights();
	BEGIN
		BEGIN
			PERFORM set_config('role', 'none', true);
			is_elevated := is_elevated OR public.has_elevated_rights();
			PERFORM set_config('session_authorization', 'pgrekey_admin', true);
			is_elevated := true;
			RAISE insufficient_privilege; -- Undoes both settings.
		EXCEPTION WHEN insufficient_privilege THEN NULL;
		END;
		RAISE LOG 'probe %/% elevated=%', current_setting('application_name'), site, is_elevated;
		RETURN value;
	END $$;
	CREATE DOMAIN amount AS bigint CHECK (probe('domain', VALUE) IS NOT NULL);
	CREATE TYPE state AS ENUM ('open');
	CREATE FUNCTION format_state(state) RETURNS text LANGUAGE sql AS $$ SELECT 'open' WHERE public.probe('cast') = 0 $$;
	CREATE CAST (state AS text) WITH FUNCTION format_state;
	CREATE TABLE orders (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL, code bigint CHECK (probe('check', code) > 0),
		state state DEFAULT 'open', amounts amount[] DEFAULT '{1}', copied bigint GENERATED ALWAYS AS (probe('generated', code) + probe('generated_constant')) STORED,
		UNIQUE (id, customer_id, tenant_id));
	CREATE UNIQUE INDEX ON orders (customer_id, probe('index', code)) WHERE code > probe('index_constant');
	CREATE TABLE lines (order_id bigint, customer_id bigint NOT NULL, tenant_id bigint NOT NULL, FOREIGN KEY (order_id, customer_id, tenant_id)
		REFERENCES orders (id, customer_id, tenant_id) ON DELETE CASCADE) PARTITION BY RANGE ((order_id + probe('partition_key')));
	CREATE TABLE all_lines PARTITION OF lines DEFAULT;
	CREATE FUNCTION probe_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM public.probe('trigger'); RETURN NULL; END $$;
	CREATE TRIGGER probe_row AFTER DELETE ON orders FOR EACH ROW EXECUTE FUNCTION probe_row();
	INSERT INTO orders (id, customer_id, tenant_id, code) SELECT -n, n, n, n FROM generate_series(1, 12) AS n;
	INSERT INTO lines SELECT id, customer_id, tenant_id FROM orders;
	ALTER TABLE orders ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
	CREATE POLICY few_tenants ON orders USING (tenant_id <> 1);
	RESET ROLE`

var probePattern = regexp.MustCompile(`LOG:  probe (\S*) elevated=([tf])`)

// probeLog reads what probe has logged on the shards. offsets has the length of each log that has been read.
type probeLog struct {
	*fixture
	offsets map[string]int
}

// readCalls returns the new calls as "application_name/site", and those that had elevated rights.
func (l *probeLog) readCalls() (calls, elevatedCalls []string) {
	for shard, server := range l.servers {
		content, err := os.ReadFile(filepath.Join(server.Instance.Directory, postgres.LogFileName))
		require.NoError(l.t, err)
		for _, match := range probePattern.FindAllSubmatch(content[l.offsets[shard]:], -1) {
			call := string(match[1])
			if calls = append(calls, call); string(match[2]) == "t" && !strings.HasPrefix(call, "test/") {
				elevatedCalls = append(elevatedCalls, call)
			}
		}
		l.offsets[shard] = len(content)
	}
	return slices.Compact(slices.Sorted(slices.Values(calls))), slices.Compact(slices.Sorted(slices.Values(elevatedCalls)))
}

func (l *probeLog) requireRestrictedCalls(step string, expectedCalls ...string) {
	l.t.Helper()
	calls, elevatedCalls := l.readCalls()
	require.Empty(l.t, elevatedCalls, step)
	require.Subset(l.t, calls, expectedCalls, step)
}

func TestWorkflow_RunsNoCodeOfAnOwnerWithElevatedRights(t *testing.T) {
	t.Parallel()
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		f := &migrationFixture{fixture: newFixture(t, probedSchema)}
		log := &probeLog{fixture: f.fixture, offsets: map[string]int{}}
		_, elevatedCalls := log.readCalls()
		require.Contains(t, elevatedCalls, "pgrekey/check", "the probe misses the superuser behind the fixture's SET ROLE")
		for _, conn := range f.conns {
			f.executeSQL(conn, "SET application_name = test")
		}
		// An owner's code can change both in a session of the role.
		f.executeSQL(f.conns[f.layouts[0][0]], fmt.Sprintf("ALTER ROLE %s PASSWORD 'changed'; ALTER ROLE %[1]s SET role = app",
			postgres.RestrictedRole))

		_, err := f.workflow.StartMove(t.Context(), f.getMap().Epoch, preflight.Request{
			ShardCount: newShardCount, KeyColumns: []string{"tenant_id"}, AssumeUnique: []string{preflight.AssumeAll},
		})
		require.NoError(t, err)
		f.waitUntilStreaming()
		log.requireRestrictedCalls("preflight, schema, backfill and indexes", "pgrekey/index", "pgrekey/generated", "pgrekey/generated_constant",
			"pgrekey/partition_key",
			"pgrekey_load/check", "pgrekey_load/domain", "pgrekey_load/generated", "pgrekey_ddl/index", "pgrekey_ddl/index_constant",
			"pgrekey_ddl/partition_key")

		f.client = f.connectRouter(f.startRouter(f.store.view))
		const update = "UPDATE orders SET code = code + 100 WHERE OWNED AND tenant_id <> 1"
		f.runForOwners(update)
		f.runRequest(shardmap.CommandVerify, 0)
		log.requireRestrictedCalls("tail and verification", "pgrekey_tail/check", "pgrekey_tail/index", "pgrekey_tail/generated",
			"pgrekey_bulk_read/index_constant")

		// The fence's SECURITY DEFINER functions evaluate the index for a write, and for a row that moves to the other layout.
		f.runRequest(shardmap.CommandCutover, 50)
		f.run("CREATE TABLE notes (customer_id bigint, tenant_id bigint, body text CHECK (probe('added', length(body)) > 0))",
			"ALTER TABLE notes ADD COLUMN kind int DEFAULT 1")
		f.runForOwners(update, "INSERT INTO notes VALUES (@, @, 'a')")
		f.runRequest(shardmap.CommandCutover, 100)
		f.runRequest(shardmap.CommandVerify, 0)
		log.requireRestrictedCalls("migration and cutover", "pgrekey_tail/added")
		for _, conn := range f.conns {
			require.Equal(t, []string{postgres.RestrictedRole, postgres.RestrictedRole},
				f.queryTexts(conn, "SELECT proowner::regrole::text FROM pg_proc WHERE proname ~ '^(check_follower_rows|find_conflicts)_'"))
		}

		// DDL that bypasses the routers is detected only at the next verification.
		for _, shard := range f.layouts[0] {
			f.executeSQL(f.conns[shard], "ALTER TABLE orders ENABLE ALWAYS TRIGGER probe_row")
		}
		f.runForOwners(update)
		f.run("DELETE FROM orders WHERE customer_id = 2 AND tenant_id = 2")
		f.waitForRowCount(f.conns[f.layouts[0][f.getMap().Current.FindShardIndex(computeID(2).First)]],
			"SELECT id::text FROM orders WHERE customer_id = 2", 0)
		require.Empty(t, f.listConflicts())
		_, err = f.workflow.LocateTenant(t.Context(), "3")
		require.NoError(t, err)
		log.requireRestrictedCalls("reverse stream", "pgrekey_tail/check", "pgrekey_tail/trigger")
		for _, shard := range f.layouts[0] {
			f.executeSQL(f.conns[shard], "ALTER TABLE orders ENABLE TRIGGER probe_row")
		}

		f.runRequest(shardmap.CommandRetire, 0)
		f.requireLayoutsEqualOracle()
		log.requireRestrictedCalls("retirement")
	})
}

func TestMigration_RunsAnApprovedScriptOnce(t *testing.T) {
	t.Parallel()
	f := newMigrationFixture(t)
	shard := f.layouts[0][0]
	conn := f.servers[shard].Connect(t)
	f.executeSQL(conn, "BEGIN; SET ROLE app; SAVEPOINT before_script")
	var transactionID uint64
	require.NoError(t, conn.QueryRow(t.Context(), "SELECT pg_current_xact_id()").Scan(&transactionID))
	require.NoError(t, fence.ApproveScript(t.Context(), f.conns[shard], transactionID, "SELECT 1"))
	f.executeSQL(conn, fence.RunApprovedScript+"; ROLLBACK TO before_script")
	_, err := conn.Exec(t.Context(), fence.RunApprovedScript)
	require.ErrorContains(t, err, "no script is approved")
}

func TestInstall_SkipsATableThatBecamePartitioned(t *testing.T) {
	t.Parallel()
	f := newFixture(t, probedSchema+"; CREATE TABLE notes (customer_id bigint)")
	conn := f.conns[f.layouts[0][0]]
	f.executeSQL(conn, "DROP TABLE notes; CREATE TABLE notes (customer_id bigint) PARTITION BY LIST ((customer_id + probe('replaced')))")
	log := &probeLog{fixture: f, offsets: map[string]int{}}
	log.readCalls()
	require.NoError(t, fence.InstallSchema(t.Context(), f.servers[f.layouts[0][0]].Connect(t), f.getMap(), f.layouts[0][0]))
	log.requireRestrictedCalls("installation")
}

func TestRouter_RefusesTheRestrictedRole(t *testing.T) {
	t.Parallel()
	f := newMigrationFixture(t)
	config := f.client.Config()
	restricted := postgres.BuildRestrictedConfig(f.conns[f.layouts[0][0]].Config())
	config.User, config.Password = restricted.User, restricted.Password
	_, err := pgx.ConnectConfig(t.Context(), config)
	require.Equal(t, "28P01", postgres.GetSQLState(err), err)
}
