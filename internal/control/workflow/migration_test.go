package workflow_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/querypath/router"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

const (
	migrationOwnerCount = 12

	// migrationSchema belongs to the application's role, which is no superuser.
	migrationSchema = `GRANT CREATE ON SCHEMA public TO PUBLIC; SET ROLE app;
		CREATE TABLE notes (id bigint, customer_id bigint NOT NULL, tenant_id bigint NOT NULL, code bigint UNIQUE, body text, PRIMARY KEY (id, customer_id, tenant_id));
		CREATE TABLE visits (customer_id bigint, tenant_id bigint, page text);
		CREATE TABLE events (id bigint, customer_id bigint, tenant_id bigint, PRIMARY KEY (id, customer_id, tenant_id)) PARTITION BY RANGE (id);
		CREATE TABLE early_events PARTITION OF events FOR VALUES FROM (0) TO (1000);
		CREATE TABLE versions (name text PRIMARY KEY);
		CREATE SEQUENCE tickets;
		RESET ROLE;
		CREATE TABLE secrets (customer_id bigint, tenant_id bigint);
		INSERT INTO notes SELECT owner, owner, owner, NULL, 'first' FROM generate_series(1, 12) AS owner;
		INSERT INTO visits SELECT owner, owner, 'home' FROM generate_series(1, 12) AS owner, generate_series(1, 3);`
)

// migrationFixture is a fixture with a router.
type migrationFixture struct {
	*fixture
	routerAddress string
	client        *pgx.Conn
}

func newMigrationFixture(t *testing.T) *migrationFixture {
	t.Helper()
	f := &migrationFixture{fixture: newFixture(t, migrationSchema)}
	f.routerAddress = f.startRouter(f.store.view)
	f.client = f.connectRouter(f.routerAddress)
	return f
}

func (f *migrationFixture) startRouter(view *shardmap.View) string {
	listener, err := new(net.ListenConfig).Listen(f.t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	f.runInBackground(func(ctx context.Context) {
		assert.NoError(f.t, router.Run(ctx, router.Options{
			Listener: listener, View: view, Store: f.store, Credentials: f.workflow.Connector.GetCredentials(),
			Connector: f.workflow.Connector, Logger: f.workflow.Logger,
		}))
	})
	return listener.Addr().String()
}

// connectRouter logs in as the application.
func (f *migrationFixture) connectRouter(address string) *pgx.Conn {
	credentials, config := f.workflow.Connector.GetCredentials(), f.workflow.Connector.BuildConfig(address, postgrestest.Database)
	config.User, config.Password, config.RuntimeParams =
		credentials.ApplicationUser, credentials.ApplicationPassword, map[string]string{"timezone": "UTC"}
	config.TLSConfig = &tls.Config{RootCAs: config.TLSConfig.RootCAs, ServerName: config.TLSConfig.ServerName}
	conn, err := pgx.ConnectConfig(f.t.Context(), config)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = conn.Close(context.Background()) })
	return conn
}

// run sends each of statements to the router and to the oracle.
func (f *migrationFixture) run(statements ...string) {
	f.t.Helper()
	for _, statement := range statements {
		f.executeSQL(f.client, statement)
		f.executeSQL(f.oracle, statement)
	}
}

// runForOwners is run for each owner, which replaces "@", and the condition on its keys, which replaces "OWNED".
func (f *migrationFixture) runForOwners(statements ...string) {
	f.t.Helper()
	for owner := 1; owner <= migrationOwnerCount; owner++ {
		replacer := strings.NewReplacer("@", fmt.Sprint(owner), "OWNED", fmt.Sprintf("customer_id = %d AND tenant_id = %[1]d", owner))
		for _, statement := range statements {
			f.run(replacer.Replace(statement))
		}
	}
}

// requireFailure requires that statement fails, and that no shard and no part of the map has changed.
func (f *migrationFixture) requireFailure(statement, sqlState, message string) {
	f.t.Helper()
	expected := f.describeSchemas()
	_, err := f.client.Exec(f.t.Context(), statement)
	require.ErrorContains(f.t, err, message, statement)
	require.Equal(f.t, sqlState, postgres.GetSQLState(err), err)
	if f.client.PgConn().TxStatus() != 'I' {
		f.executeSQL(f.client, "ROLLBACK")
	}
	require.Equal(f.t, expected, f.describeSchemas(), statement)
}

func (f *migrationFixture) describeSchemas() []string {
	f.waitUntil("no migration runs", func(*workflow.Status) bool { return f.getMap().Migration == nil })
	description := []string{fmt.Sprint(f.getMap().SchemaVersion)}
	for _, shard := range slices.Concat(f.layouts[0], f.layouts[1]) {
		description = append(description, f.queryTexts(f.conns[shard],
			`SELECT concat_ws(' ', relname, relfilenode, attname, atttypid) FROM pg_class JOIN pg_attribute ON attrelid = pg_class.oid
			WHERE relnamespace = 'public'::regnamespace AND attnum > 0 ORDER BY 1`)...)
	}
	return description
}

func (f *migrationFixture) requireVerified() {
	f.t.Helper()
	f.runRequest(shardmap.CommandVerify, 0)
	f.requireLayoutsEqualOracle()
}

// migrateBehindStoppedAgents leaves changes from before and after a migration in the logs of shards,
// whose agents then start with the new schema.
func (f *migrationFixture) migrateBehindStoppedAgents(round int, shards []string) {
	f.t.Helper()
	for _, shard := range shards {
		f.stopAgent[shard]()
	}
	number := strings.NewReplacer("#", fmt.Sprint(round)).Replace
	f.runForOwners(
		number("INSERT INTO notes (id, customer_id, tenant_id, body) VALUES (#00, @, @, 'before'), (#01, @, @, 'deleted')"),
		number("UPDATE notes SET body = 'updated #' WHERE id = @ AND OWNED"),
		number("INSERT INTO visits (customer_id, tenant_id, page) VALUES (@, @, 'before #'), (@, @, 'deleted #')"),
		number("UPDATE visits SET page = 'updated #' WHERE page = 'before #' AND OWNED"),
		number("UPDATE notes SET id = #02 WHERE id = #00 AND OWNED"),
		number("INSERT INTO events (id, customer_id, tenant_id) VALUES (#, @, @)"))
	f.run("BEGIN",
		// The default is gone when the earlier inserts are applied.
		number("ALTER TABLE notes ADD rank_# integer NOT NULL DEFAULT 7 CHECK (rank_# > 0), ADD label_# text, "+
			"ADD tags_# text[] DEFAULT '{a,\"b c\"}', ADD empty_# text DEFAULT ''"),
		number("ALTER TABLE notes ALTER tags_# DROP DEFAULT"),
		number("ALTER TABLE visits ADD seen_# timestamptz DEFAULT '2020-01-01 00:00Z'"),
		number("ALTER TABLE events ADD weight_# float8 DEFAULT 0.1"),
		number("CREATE TABLE events_# PARTITION OF events FOR VALUES FROM (#000) TO (#999)"),
		number("CREATE TYPE mood_# AS ENUM ('sad', 'happy')"),
		number("CREATE TABLE replies_# (id bigint, customer_id bigint NOT NULL, tenant_id bigint NOT NULL, mood mood_#, "+
			"PRIMARY KEY (id, customer_id, tenant_id))"),
		number("CREATE TABLE clicks_# (customer_id bigint, tenant_id bigint)"),
		number("INSERT INTO replies_# VALUES (0, 1, 1, 'sad'), (0, 2, 2, 'sad'), (0, 3, 3, 'sad')"),
		number("ALTER TABLE replies_# ADD score integer DEFAULT 3"),
		number("CREATE INDEX ON notes (label_#)"),
		number("INSERT INTO versions VALUES ('#')"),
		"COMMIT")
	f.runForOwners(
		number("DELETE FROM notes WHERE id = #01 AND OWNED"),
		number("UPDATE notes SET label_# = 'after', rank_# = @ WHERE id = @ AND OWNED"),
		number("DELETE FROM visits WHERE page = 'deleted #' AND OWNED"),
		number("UPDATE visits SET page = 'home #' WHERE page LIKE 'home%' AND OWNED"),
		number("INSERT INTO events (id, customer_id, tenant_id, weight_#) VALUES (#000, @, @, 2)"),
		number("INSERT INTO replies_# VALUES (1, @, @, 'happy')"),
		number("INSERT INTO clicks_# VALUES (@, @)"))
	for _, shard := range shards {
		f.startAgent(shard)
	}
}

func TestMigration_StreamsFollowAdditiveDDL(t *testing.T) {
	t.Parallel()
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		f := newMigrationFixture(t)
		f.startMove()
		f.waitUntilStreaming()
		generation := f.readGeneration(f.layouts[0][0])
		f.migrateBehindStoppedAgents(1, f.layouts[0])
		f.requireVerified()

		f.runRequest(shardmap.CommandCutover, 50)
		f.migrateBehindStoppedAgents(2, f.layouts[1])
		f.run("CREATE UNIQUE INDEX CONCURRENTLY ON replies_1 (customer_id, tenant_id, id, mood)", "ALTER TYPE mood_1 ADD VALUE 'calm'")
		f.runForOwners("UPDATE replies_1 SET mood = 'calm' WHERE OWNED")
		f.requireVerified()
		require.Equal(t, generation, f.readGeneration(f.layouts[0][0]), "a migration made a stream copy its rows again")

		// The copies of a resynchronization and the cuts overlap the migrations.
		f.submitResynchronization(nil)
		f.migrateBehindStoppedAgents(3, nil)
		f.submitRequest(shardmap.CommandCutover, 100)
		f.migrateBehindStoppedAgents(4, nil)
		require.Empty(t, f.waitForRequest())
		f.submitRequest(shardmap.CommandRollback, 0)
		f.migrateBehindStoppedAgents(5, nil)
		require.Empty(t, f.waitForRequest())
		f.requireVerified()

		f.runRequest(shardmap.CommandCutover, 100)
		f.migrateBehindStoppedAgents(6, f.layouts[1][:1])
		f.runRequest(shardmap.CommandRetire, 0)
		f.requireLayoutsEqualOracle()
		f.run("ALTER TABLE notes DROP rank_1", "DROP TABLE replies_6")
	})
}

func TestMigration_ParkedRowsGetTheNewColumn(t *testing.T) {
	t.Parallel()
	f := newMigrationFixture(t)
	f.startMove()
	f.waitUntilStreaming()
	first, second := f.findCustomer(0), f.findCustomer(1)
	// The delete that frees the code stays in the log of a stopped stream.
	f.write(first, 1, fmt.Sprintf("INSERT INTO notes VALUES (50, %d, 1, 5)", first))
	f.requireVerified()
	f.stopAgent[f.layouts[0][0]]()
	f.write(first, 1, "DELETE FROM notes WHERE id = 50")
	f.write(second, 1, fmt.Sprintf("INSERT INTO notes VALUES (51, %d, 1, 5)", second))
	isParked := func(*workflow.Status) bool {
		return slices.ContainsFunc(f.layouts[1], func(shard string) bool {
			return len(f.queryTexts(f.conns[shard], "SELECT '' FROM pgrekey.parked_1")) > 0
		})
	}
	f.waitUntil("the row is parked", isParked)
	// A session like that of an applier whose agent has not seen the new map neither continues nor starts again.
	server, version := f.servers[f.layouts[1][0]], f.getMap().SchemaVersion
	staleSession := server.Connect(t)
	require.NoError(t, fence.HoldSchema(t.Context(), staleSession, version))
	f.run("ALTER TABLE notes ADD rank integer NOT NULL DEFAULT 7; ALTER TABLE notes ALTER rank DROP DEFAULT")
	require.Error(t, staleSession.Ping(t.Context()))
	require.ErrorIs(t, fence.HoldSchema(t.Context(), server.Connect(t), version), fence.ErrSchemaOutdated)
	f.startAgent(f.layouts[0][0])
	f.waitUntil("the row is unparked", func(status *workflow.Status) bool { return !isParked(status) })
	f.requireVerified()
	f.runRequest(shardmap.CommandCutover, 50)
	f.runRequest(shardmap.CommandAbort, 0)
}

func TestMigration_RefusesWhatAMoveCannotFollow(t *testing.T) {
	t.Parallel()
	f := newMigrationFixture(t)
	f.stopAgent[f.layouts[0][0]]()
	f.startMove()
	f.waitUntil("the move is copying", func(status *workflow.Status) bool { return status.Phase == shardmap.PhaseCopying })
	// A migration waits until the streams have started.
	migrationResult := make(chan error, 1)
	go func() {
		migrationResult <- f.client.PgConn().Exec(t.Context(), "ALTER TABLE notes ADD early integer DEFAULT 3").Close()
	}()
	require.Never(t, func() bool { return len(migrationResult) > 0 }, time.Second, 50*time.Millisecond)
	f.startAgent(f.layouts[0][0])
	err := <-migrationResult
	require.NoError(t, err)
	f.waitUntilStreaming()
	f.run("ALTER TABLE notes ADD IF NOT EXISTS early integer DEFAULT 3") // Only the single server lacks it.
	f.run("CREATE DOMAIN positive AS integer CHECK (VALUE > 0)")
	f.run("CREATE FUNCTION add_user(text) RETURNS text IMMUTABLE RETURN $1 || current_user")

	for statement, message := range map[string]string{
		"ALTER TABLE notes DROP body":                                           "DROP COLUMN is not additive",
		"ALTER TABLE notes RENAME body TO text":                                 "not additive",
		"TRUNCATE visits":                                                       "not additive",
		"ALTER TABLE notes ADD token uuid DEFAULT gen_random_uuid()":            "volatile default",
		"ALTER TABLE notes ADD number serial":                                   "volatile default",
		"ALTER TABLE notes ADD created timestamptz DEFAULT now()":               "another value on each shard",
		"ALTER TABLE notes ADD rank positive DEFAULT 1":                         "rewrites table",
		"ALTER TABLE notes ADD document xml DEFAULT '<a/>'":                     "cannot supply a default",
		"CREATE INDEX ON notes (add_user(body))":                                "depends on the session",
		"ALTER TABLE notes ADD CHECK (body <> '')":                              "can violate constraint",
		"ALTER TABLE events ADD rank integer NOT NULL":                          "can have NULL",
		"CREATE UNIQUE INDEX ON notes (id, customer_id)":                        "lacks (tenant_id) of the shard key",
		"CREATE UNIQUE INDEX CONCURRENTLY ON notes (id, tenant_id)":             "lacks (customer_id) of the shard key",
		"CREATE TABLE orders (id bigint, customer_id bigint)":                   `has no column "tenant_id"`,
		"CREATE TABLE orders (customer_id bigint, tenant_id bigint, t regtype)": "stores OIDs",
	} {
		f.requireFailure(statement, "0A000", message)
	}

	// A migration must not adopt DDL that bypassed the routers.
	f.executeSQL(f.conns[f.layouts[1][0]], "CREATE INDEX direct ON notes (body)")
	f.requireFailure("ALTER TABLE notes ADD rank integer", "0A000", `index "public"."direct" was created`)
	f.executeSQL(f.conns[f.layouts[1][0]], "DROP INDEX direct")

	// An open migration holds a cutover, but not the return of traffic.
	f.runRequest(shardmap.CommandCutover, 50)
	f.run("BEGIN", "CREATE TABLE drafts (name text)")
	f.submitRequest(shardmap.CommandCutover, 100)
	f.waitUntil("the cutover waits", func(status *workflow.Status) bool {
		return strings.Contains(status.BlockedReason, "waiting for a migration")
	})
	f.runRequest(shardmap.CommandRollback, 0)
	f.run("INSERT INTO drafts VALUES ('first')", "COMMIT")
	f.requireVerified()
}

// record_recv refuses a value that was logged with fewer fields, which would stop its stream.
func TestMigration_RefusesToExtendTheTypeOfAColumn(t *testing.T) {
	t.Parallel()
	f := newMigrationFixture(t)
	f.run("CREATE TYPE address AS (city text)", "CREATE TABLE labels (name text)",
		"ALTER TABLE notes ADD address address, ADD labels labels[]")
	f.startMove()
	f.waitUntilStreaming()
	f.requireFailure("ALTER TYPE address ADD ATTRIBUTE street text", "0A000", "not additive")
	f.requireFailure("ALTER TABLE labels ADD color text", "0A000", `the row type of table "public"."labels"`)
}
