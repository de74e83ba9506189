package workflow_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// newLongMoveFixture is newMigrationFixture with 60 MB of notes, whose copy and verification a throttle can prolong.
func newLongMoveFixture(t *testing.T) *migrationFixture {
	t.Helper()
	f := &migrationFixture{fixture: newFixture(t, migrationSchema+
		"INSERT INTO notes SELECT -id, 100 + id % 50, 100 + id % 37, NULL, repeat(md5(id::text), 55) FROM generate_series(1, 30000) AS id")}
	f.routerAddress = f.startRouter(f.store.view)
	f.client = f.connectRouter(f.routerAddress)
	return f
}

// runAdditiveMigrations replaces "#" with round in the names of its objects, and writes to them.
func (f *migrationFixture) runAdditiveMigrations(round int) {
	f.t.Helper()
	number := strings.NewReplacer("#", fmt.Sprint(round)).Replace
	f.run(number("ALTER TABLE notes ADD rank_# integer NOT NULL DEFAULT #; ALTER TABLE visits ADD source_# text"),
		number(`CREATE TABLE tags_# (id bigserial, customer_id bigint, tenant_id bigint, name text,
				PRIMARY KEY (id, customer_id, tenant_id));
			CREATE TABLE clicks_# (customer_id bigint, tenant_id bigint)`),
		number("CREATE INDEX CONCURRENTLY ON notes (rank_#)"),
		"ALTER TABLE notes ALTER body SET STATISTICS 50", "BEGIN", "ALTER TABLE notes ADD discarded text", "ROLLBACK")
	f.runForOwners(number("UPDATE notes SET rank_# = @ WHERE OWNED"), number("UPDATE visits SET source_# = 'mail' WHERE OWNED"),
		number("INSERT INTO tags_# VALUES (-@, @, @, 'new')"), number("INSERT INTO clicks_# VALUES (@, @), (@, @)"))
}

// runWithoutNewVerification requires that another `verify` begins no verification but that with runningID.
func (f *fixture) runWithoutNewVerification(runningID int64) {
	f.t.Helper()
	f.submitRequest(shardmap.CommandVerify, 0)
	f.setThrottle(shardmap.Throttle{MinRate: shardmap.UnlimitedRate})
	require.True(f.t, f.store.view.WaitWithTimeout(f.t.Context(), waitTimeout, func(state *shardmap.State) bool {
		running := state.Map.GetVerification()
		require.True(f.t, running == nil || running.ID == runningID, "another verification began")
		return state.Map.Move.Request.IsDone
	}))
	require.Empty(f.t, f.waitForRequest())
}

// runWithValidVerification requires that IsVerified stays true during a cutover to percent.
func (f *fixture) runWithValidVerification(percent int) {
	f.t.Helper()
	f.submitRequest(shardmap.CommandCutover, percent)
	require.True(f.t, f.store.view.WaitWithTimeout(f.t.Context(), waitTimeout, func(state *shardmap.State) bool {
		require.True(f.t, state.Map.Move.IsVerified)
		return state.Map.Move.Request.IsDone
	}))
	require.Empty(f.t, f.waitForRequest())
}

func TestVerification_OutlastsMigrationsAPauseAndAnotherCommand(t *testing.T) {
	t.Parallel()
	f := newLongMoveFixture(t)
	f.run("ALTER TABLE events ADD CONSTRAINT by_client CHECK (id <> 7 OR current_user <> 'pgrekey_restricted')")
	f.setThrottle(shardmap.Throttle{MinRate: shardmap.UnlimitedRate})
	f.startMove()
	f.waitUntilStreaming()
	f.run("ALTER TABLE notes ADD earlier integer DEFAULT 3")
	f.setThrottle(shardmap.Throttle{MaxRate: 1e5})
	f.submitRequest(shardmap.CommandVerify, 0)
	progressQuery := f.formatScanProgressQuery()
	source := f.conns[f.layouts[0][0]]
	f.waitForRowCount(source, progressQuery, 1)
	id := f.getMap().GetVerification().ID

	f.setPaused(true)
	f.setThrottle(shardmap.Throttle{MinRate: shardmap.UnlimitedRate})
	f.runAdditiveMigrations(1)
	time.Sleep(time.Second)
	require.Contains(t, f.queryTexts(source, progressQuery)[0], `"relation_index": 2`, "the scan of notes continued during the pause")
	f.setThrottle(shardmap.Throttle{MaxRate: 1e4})
	f.setPaused(false)
	f.run("ALTER TABLE notes ADD later integer DEFAULT 4")
	require.Equal(t, shardmap.StepScan, f.getMap().GetVerification().Step)
	f.runWithoutNewVerification(id)
	f.runWithValidVerification(25)

	// Neither a migration nor the exemption of a constraint voids the result.
	f.runAdditiveMigrations(2)
	f.runForOwners("INSERT INTO events VALUES (7, @, @)")
	f.runWithValidVerification(50)
	f.runWithValidVerification(60)
	require.NotEmpty(t, f.queryTexts(f.conns[f.layouts[1][2]], "SELECT '' FROM pgrekey.exempted_constraint"))

	// A migration does not hide a rewrite that bypassed the routers.
	f.executeSQL(source, "ALTER TABLE notes ALTER earlier TYPE integer USING earlier + (id > 0)::integer")
	f.run("CREATE TABLE drafts (name text)")
	f.fixture.requireFailure(shardmap.CommandCutover, "the layouts differ")
}

func TestWorkflow_RetiresWithoutALostOldShard(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatInvoiceSchema(100))
	f.startMove()
	f.runRequest(shardmap.CommandCutover, 100)
	submitRetirement := func() error {
		request := shardmap.Request{Command: shardmap.CommandRetire, SkipVerification: true}
		_, err := f.workflow.SubmitRequest(t.Context(), f.getMap().Epoch, request)
		return err
	}
	f.corruptLayout(0, "UPDATE invoices SET total = total + 1 WHERE id = 42")
	f.requireRequestError(shardmap.CommandRetire, `row \(id=42, `)
	require.ErrorContains(t, submitRetirement(), "differed in their last verification")
	f.corruptLayout(0, "UPDATE invoices SET total = total - 1 WHERE id = 42")
	f.runRequest(shardmap.CommandVerify, 0)

	lost := f.layouts[0][0]
	f.stopAgent[lost]()
	require.NoError(t, f.servers[lost].Instance.Kill())
	require.NoError(t, submitRetirement())
	require.Empty(t, f.waitForRequest())
	require.Equal(t, shardmap.PhaseRetired, f.getStatus().Phase)
	f.write(1, 1, "UPDATE invoices SET total = 5 WHERE id = 1")
}

func TestMigration_RunsDuringTheBackfill(t *testing.T) {
	t.Parallel()
	f := newLongMoveFixture(t)
	const noteKey = "FOREIGN KEY (id, customer_id, tenant_id) REFERENCES notes"
	f.run("CREATE INDEX ON events (id); CREATE INDEX by_page ON visits (page)",
		`CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
			CREATE TRIGGER keep_row BEFORE INSERT ON events FOR EACH ROW EXECUTE FUNCTION keep_row()`,
		"CREATE TABLE alerts (LIKE events INCLUDING ALL, FOREIGN KEY (id, customer_id, tenant_id) REFERENCES events)")
	f.setThrottle(shardmap.Throttle{MaxRate: 5e5})
	f.startMove()
	f.waitUntil("the notes are being copied", func(status *workflow.Status) bool {
		return f.isCopying(status) && min(f.countCopiedBytes(f.layouts[0][0]), f.countCopiedBytes(f.layouts[0][1])) > 1e6
	})
	f.runAdditiveMigrations(1)
	f.run("CREATE TABLE late_events PARTITION OF events FOR VALUES FROM (1000) TO (2000)",
		`CREATE TABLE replies (id bigint, customer_id bigint, tenant_id bigint, body text DEFAULT 'none' CHECK (body <> ''),
				PRIMARY KEY (id, customer_id, tenant_id), `+noteKey+" ON DELETE CASCADE)",
		"BEGIN", "CREATE TABLE likes (LIKE replies INCLUDING ALL)", "INSERT INTO versions VALUES ('1')",
		"ALTER TABLE likes ADD "+noteKey,
		"ALTER TABLE versions ADD previous text REFERENCES versions DEFERRABLE INITIALLY DEFERRED DEFAULT '1'", "COMMIT")
	f.runForOwners("INSERT INTO late_events VALUES (1500, @, @)", "INSERT INTO alerts VALUES (1500, @, @)",
		"INSERT INTO replies VALUES (@, @, @)", "INSERT INTO likes VALUES (@, @, @)")
	f.run("CREATE INDEX CONCURRENTLY IF NOT EXISTS by_page ON visits (page)")
	for statement, message := range map[string]string{
		"CREATE INDEX IF NOT EXISTS by_page ON visits (page)":         "in one layout only",
		"COMMENT ON INDEX by_page IS 'unused'":                        "only after their copy",
		"CREATE UNIQUE INDEX ON notes (code, customer_id, tenant_id)": "cannot get a unique index",
	} {
		f.requireFailure(statement, "0A000", message)
	}
	require.Equal(t, shardmap.PhaseCopying, f.getStatus().Phase)

	f.setThrottle(shardmap.Throttle{MinRate: shardmap.UnlimitedRate})
	f.requireVerified()
	require.EqualValues(t, 1, f.readGeneration(f.layouts[0][0]), "the copy started over")
	f.runRequest(shardmap.CommandCutover, 100)
	f.runForOwners("DELETE FROM likes WHERE OWNED", "DELETE FROM notes WHERE OWNED", "DELETE FROM clicks_1 WHERE OWNED")
	f.requireVerified()
}
