package workflow_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

// guardedSchema has a publication that filters on a column of the replica identity, and a function that refuses unapproved DDL.
const guardedSchema = migrationSchema + `SET ROLE app;
	CREATE TABLE orders (id bigint PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL, region text NOT NULL, total int);
	CREATE UNIQUE INDEX orders_identity ON orders (id, region);
	ALTER TABLE orders REPLICA IDENTITY USING INDEX orders_identity;
	INSERT INTO orders SELECT owner, owner, owner, 'north', 0 FROM generate_series(1, 12) AS owner;
	RESET ROLE;
	CREATE PUBLICATION north_orders FOR TABLE orders WHERE (region = 'north');
	CREATE FUNCTION refuse_ddl() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
		IF current_query() !~ 'approved_table' THEN RAISE 'the event trigger fired for %', tg_tag; END IF; END $$`

func TestWorkflow_FiresNoEventTriggerAndKeepsPublishedTablesWritable(t *testing.T) {
	t.Parallel()
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		f := &migrationFixture{fixture: newFixture(t, guardedSchema)}
		f.writeToOldShards("CREATE EVENT TRIGGER refuse_ddl ON ddl_command_start EXECUTE FUNCTION refuse_ddl()")
		f.client = f.connectRouter(f.startRouter(f.store.view))
		const update = "UPDATE orders SET total = total + 1 WHERE OWNED"
		f.startMove()
		f.waitUntilStreaming()
		f.runForOwners(update)
		f.run("CREATE TABLE approved_table (customer_id bigint, tenant_id bigint)")
		f.runRequest(shardmap.CommandCutover, 100)
		f.runForOwners(update)
		f.requireVerified()
		f.runRequest(shardmap.CommandAbort, 0)
		f.runForOwners(update)
		for _, conn := range f.conns {
			_, err := conn.Exec(t.Context(), "CREATE TABLE other_table ()")
			require.ErrorContains(t, err, "the event trigger fired for CREATE TABLE")
			require.Equal(t, []string{"orders_identity"},
				f.queryTexts(conn, "SELECT indexrelid::regclass::text FROM pg_index WHERE indisreplident"))
		}
	})
}
