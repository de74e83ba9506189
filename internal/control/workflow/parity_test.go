package workflow_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
)

const paritySchema = migrationSchema + `CREATE ROLE readers; CREATE ROLE clerk LOGIN IN ROLE readers; SET ROLE app;
	ALTER TABLE notes SET (autovacuum_enabled = off);
	CREATE STATISTICS note_keys ON customer_id, tenant_id FROM notes;
	CREATE MATERIALIZED VIEW greetings AS SELECT 'hello' AS body;
	CREATE MATERIALIZED VIEW note_counts AS SELECT count(*) FROM notes;
	CREATE PROCEDURE refresh_counts() LANGUAGE sql AS 'REFRESH MATERIALIZED VIEW public.note_counts';
	CREATE FUNCTION set_body() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.body := (SELECT body FROM greetings); RETURN NEW; END';
	CREATE TRIGGER set_body BEFORE INSERT ON notes FOR EACH ROW EXECUTE FUNCTION set_body();
	CREATE VIEW note_bodies AS SELECT body FROM notes GROUP BY id, customer_id, tenant_id;
	ALTER TABLE visits ENABLE ROW LEVEL SECURITY;
	RESET ROLE; ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC`

func (f *fixture) executeOnShards(shards []string, statements string) {
	f.t.Helper()
	for _, shard := range shards {
		f.executeSQL(f.conns[shard], statements)
	}
}

func (f *fixture) requirePlanRefusesDifferences() {
	for _, change := range []struct {
		shardCount          int
		sql, undo, expected string
	}{
		{1, "ALTER ROLE clerk SET TimeZone = 'Asia/Tokyo'", "ALTER ROLE clerk RESET ALL", "setting timezone of role clerk"},
		{1, "REFRESH MATERIALIZED VIEW greetings WITH NO DATA", "REFRESH MATERIALIZED VIEW greetings", "content of materialized view"},
		{2, "CREATE FUNCTION count_notes() RETURNS bigint LANGUAGE sql AS 'TABLE note_counts'", "DROP FUNCTION count_notes", "own rows of table"},
	} {
		f.executeOnShards(f.layouts[0][:change.shardCount], change.sql)
		_, err := f.workflow.CreatePlan(f.t.Context(), preflight.Request{
			ShardCount: newShardCount, KeyColumns: []string{"tenant_id"}, AssumeUnique: []string{preflight.AssumeAll},
		})
		require.ErrorAs(f.t, err, &workflow.RefusedError{})
		require.ErrorContains(f.t, err, change.expected)
		f.executeOnShards(f.layouts[0][:change.shardCount], change.undo)
	}
}

func TestWorkflow_RequiresEqualRolesSettingsAndObjects(t *testing.T) {
	t.Parallel()
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		f := &migrationFixture{fixture: newFixture(t, paritySchema)}
		f.client = f.connectRouter(f.startRouter(f.store.view))
		oldShards, newShards := f.layouts[0], f.layouts[1]
		f.requirePlanRefusesDifferences()
		f.executeOnShards(oldShards, "ALTER ROLE clerk PASSWORD 'each shard draws a salt'")
		f.executeOnShards(oldShards[1:], "ALTER TABLE notes SET (fillfactor = 70); ALTER DATABASE app SET work_mem = '9MB'")
		f.stopAgent[oldShards[0]]()
		f.startMove()
		f.waitUntil("the move is copying", func(status *workflow.Status) bool { return status.Phase == shardmap.PhaseCopying })
		f.executeOnShards(newShards, "ALTER TABLE notes ALTER body SET DEFAULT 'set during the copy'")
		f.startAgent(oldShards[0])
		f.fixture.requireFailure(shardmap.CommandCutover, `table "public"."notes" was changed`)
		f.executeOnShards(newShards, "ALTER TABLE notes ALTER body DROP DEFAULT")
		f.runRequest(shardmap.CommandCutover, 10)

		f.executeOnShards(oldShards, "REVOKE readers FROM clerk")
		f.fixture.requireFailure(shardmap.CommandCutover, "membership in readers of role clerk")
		require.True(t, f.getStatus().IsVerified)
		f.executeOnShards(newShards, "REVOKE readers FROM clerk")
		f.runRequest(shardmap.CommandCutover, 100)

		f.runForOwners("INSERT INTO notes VALUES (100 + @, @, @)")
		for _, shard := range newShards {
			require.Equal(t, []string{"note_keys"}, f.queryTexts(f.conns[shard], "SELECT statistics_name FROM pg_stats_ext, note_counts"))
		}
		_, err := f.client.Exec(t.Context(), "TABLE note_counts")
		require.Equal(t, "42P01", postgres.GetSQLState(err), "a client must not read one shard's rows")

		// A change of the old layout stops the retirement, and not a rollback.
		f.executeOnShards(oldShards, "ALTER DATABASE app SET app.rate = 2")
		f.fixture.requireFailure(shardmap.CommandRetire, "setting app.rate of the database")
		f.runRequest(shardmap.CommandRollback, 0)
		f.executeOnShards(slices.Concat(oldShards, newShards), "ALTER DATABASE app SET app.rate = 3")
		f.runRequest(shardmap.CommandCutover, 100)

		f.executeOnShards(newShards, "ALTER ROLE clerk NOLOGIN")
		f.runForOwners("UPDATE notes SET body = 'last' WHERE OWNED")
		f.fixture.requireFailure(shardmap.CommandRollback, "definition of role clerk")
		f.fixture.requireFailure(shardmap.CommandAbort, "--skip-verification")
		_, err = f.workflow.SubmitRequest(t.Context(), f.getMap().Epoch, shardmap.Request{Command: shardmap.CommandAbort, SkipVerification: true})
		require.NoError(t, err)
		require.Empty(t, f.waitForRequest())
		f.requireLayoutsEqualOracle()
	})
}
