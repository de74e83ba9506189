package migration

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

// inventorySchema has stubs of the objects of pgrekey that relationsQuery uses.
const inventorySchema = `SET search_path = public;
	CREATE SCHEMA pgrekey;
	CREATE TABLE pgrekey.declared_sequence (seqrelid oid, increment bigint, stage text);
	CREATE FUNCTION pgrekey.is_sequence_aligned(oid) RETURNS boolean RETURN true;
	CREATE FUNCTION pgrekey.read_sequence(oid, OUT last_value bigint, OUT is_called boolean) LANGUAGE sql AS 'SELECT 1, true';
	CREATE SCHEMA app;
	CREATE ROLE reader; CREATE ROLE auditor;
	CREATE TYPE app.mood AS ENUM ('low');
	CREATE DOMAIN stamp AS timestamptz;
	CREATE TYPE address AS (city text);
	CREATE SEQUENCE numbers;
	CREATE FUNCTION is_valid(bigint) RETURNS boolean IMMUTABLE RETURN true;
	CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
	CREATE TABLE unrelated (id bigint PRIMARY KEY, note text CHECK (note <> ''));
	CREATE TABLE customers (id bigint PRIMARY KEY, name text);
	CREATE TABLE prices (amount numeric);
	CREATE TABLE invoices (id bigint DEFAULT nextval('numbers') CHECK (is_valid(id)), customer_id bigint REFERENCES customers,
		mood app.mood DEFAULT 'low', created stamp, address address, price prices[], note text);
	CREATE UNIQUE INDEX invoice_number ON invoices (id);
	GRANT UPDATE ON invoices TO reader;
	CREATE VIEW names AS SELECT name FROM customers;
	CREATE TABLE events (id bigint, day int) PARTITION BY LIST (day);
	CREATE TABLE events_1 PARTITION OF events FOR VALUES IN (1);
	CREATE TABLE events_2 (id bigint, day int) PARTITION BY LIST (id);
	CREATE TABLE events_2_1 PARTITION OF events_2 FOR VALUES IN (1);`

func TestMigration_ReadInventory_EqualsACompleteReading(t *testing.T) {
	t.Parallel()
	conn := postgrestest.StartServer(t).Connect(t)
	execute := func(t *testing.T, sql string) {
		t.Helper()
		_, err := conn.Exec(t.Context(), "SET search_path = public;"+sql)
		require.NoError(t, err)
	}
	execute(t, inventorySchema)
	m := &Migration{shards: []string{"shard"}, shardMap: &shardmap.Map{Current: &shardmap.Layout{Shards: []string{"shard"}}}}
	readAfter := func(t *testing.T, earlier *inventory) *inventory {
		t.Helper()
		result, err := m.readInventory(t.Context(), conn, 0, &state{schema: &shardmap.Schema{}, shards: []*inventory{earlier}})
		require.NoError(t, err)
		return result
	}
	present := readAfter(t, &inventory{})
	execute(t, "BEGIN")
	for _, step := range []struct {
		sql string
		// readsAll is true if the statement changes an object that the definition of any table can contain.
		readsAll bool
	}{
		{sql: "CREATE TABLE events_3 PARTITION OF events FOR VALUES IN (3)"},
		{sql: "ALTER TABLE events ATTACH PARTITION events_2 FOR VALUES IN (2)"},
		{sql: "ALTER TABLE ONLY events ALTER id SET DEFAULT nextval('numbers')"},
		{sql: "CREATE UNIQUE INDEX ON events (id, day)"},
		{sql: "ALTER TABLE events_1 SET UNLOGGED"},
		{sql: "DROP TABLE events_1"},
		{sql: "ALTER TABLE events DETACH PARTITION events_2"},
		{sql: `CREATE TABLE app."a.""b" (id serial PRIMARY KEY, customer_id bigint REFERENCES customers); CREATE TABLE zones ()`},
		{sql: "ALTER TABLE customers ADD rank int DEFAULT 1"},
		{sql: "ALTER TABLE customers ALTER rank SET DEFAULT 2"},
		{sql: "ALTER TABLE customers ALTER rank SET DEFAULT 3"},
		{sql: "ALTER TABLE customers DROP rank"},
		{sql: "ALTER INDEX invoice_number RENAME TO invoice_id"},
		{sql: "CREATE TRIGGER touch BEFORE UPDATE ON invoices FOR EACH ROW EXECUTE FUNCTION touch()"},
		{sql: "ALTER TABLE invoices DISABLE TRIGGER touch"},
		{sql: "CREATE OR REPLACE FUNCTION is_valid(bigint) RETURNS boolean IMMUTABLE RETURN false"},
		{sql: "CREATE POLICY own ON customers USING (id = 1)"},
		{sql: "DROP POLICY own ON customers"},
		{sql: "CREATE RULE skip AS ON DELETE TO zones DO INSTEAD NOTHING"},
		{sql: "GRANT SELECT (id) ON invoices TO reader"},
		{sql: "CREATE TABLE archive (zone events_3)"},
		{sql: "DROP TABLE archive"},
		{sql: "ALTER TYPE app.mood ADD VALUE 'high'"},
		{sql: "TRUNCATE invoices"},
		{sql: "SAVEPOINT undone; ALTER TABLE invoices ADD total int"},
		{sql: "ROLLBACK TO undone"},
		{"GRANT reader TO auditor", true},
		{"ALTER ROLE reader RENAME TO writer", true},
		{"ALTER TABLE customers RENAME id TO number", true},
		{"ALTER TABLE customers RENAME TO clients", true},
		{"ALTER TABLE events RENAME TO history", true},
		{"ALTER SEQUENCE numbers SET SCHEMA app", true},
		{"ALTER SCHEMA app RENAME TO shop", true},
		{"ALTER FUNCTION is_valid RENAME TO is_allowed", true},
		{"ALTER TYPE shop.mood RENAME VALUE 'low' TO 'calm'", true},
		{"ALTER TYPE shop.mood RENAME TO temper", true},
		{"ALTER DOMAIN stamp SET DEFAULT now()", true},
		{"ALTER DOMAIN stamp ADD CHECK (VALUE < now())", true},
		{"ALTER TYPE address ADD ATTRIBUTE map xml", true},
		{"ALTER TABLE prices ADD tariff regclass", true},
		{"DROP FUNCTION is_allowed CASCADE; DROP TABLE clients CASCADE", false},
	} {
		t.Run(step.sql, func(t *testing.T) {
			execute(t, step.sql)
			earlier, expected := present, readAfter(t, &inventory{})
			present = readAfter(t, earlier)
			require.Equal(t, expected.relations, present.relations)
			require.Equal(t, expected.tables, present.tables)
			require.Equal(t, expected.schema.GetDefinitions(), present.schema.GetDefinitions())
			require.Equal(t, expected.schema.GetSum(), present.schema.GetSum())
			const name = `"public"."unrelated"`
			require.Equal(t, step.readsAll, earlier.byName[name] != present.byName[name], "whether table %s was read again", name)
		})
	}
}
