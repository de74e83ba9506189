package reader

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/model/placement"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/shard/drift"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
)

const (
	itemsTable = "CREATE TABLE items (id int PRIMARY KEY, customer_id int NOT NULL, tenant_id text, total int NOT NULL);"
	itemWrites = `INSERT INTO items VALUES (1, 1, 'a', 1), (2, 2, 'b', 2), (3, 3, 'c', 3), (4, 4, 'd', 4);
		UPDATE items SET total = total + 10; UPDATE items SET tenant_id = tenant_id || 'x' WHERE id < 3;
		UPDATE items SET id = id + 100, customer_id = 0 WHERE id IN (2, 3);
		INSERT INTO items VALUES (4, 4, 'e', 4) ON CONFLICT (id) DO UPDATE SET tenant_id = excluded.tenant_id;
		SAVEPOINT undone; DELETE FROM items; ROLLBACK TO undone;
		MERGE INTO items USING (VALUES (1), (4)) AS source (id) ON items.id = source.id
			WHEN MATCHED AND source.id = 1 THEN DELETE WHEN MATCHED THEN UPDATE SET tenant_id = '';
		DELETE FROM items;`
	forgedMessage = "pg_logical_emit_message(true, 'pgrekey_old', record_send(ROW('items'::regclass::oid, id, 9, 'forged'::text)))"
)

// identityCases have the writes whose changes must equal those under REPLICA IDENTITY FULL.
var identityCases = []struct {
	name, schema, writes string
	needsNoTrigger       bool
}{
	{name: "primary key", schema: itemsTable, writes: itemWrites},
	{
		name: "covering index", writes: itemWrites, needsNoTrigger: true,
		schema: itemsTable + "ALTER TABLE items ALTER tenant_id SET NOT NULL, ADD UNIQUE (tenant_id, customer_id, id)",
	},
	{name: "no replica identity", schema: itemsTable + "ALTER TABLE items REPLICA IDENTITY NOTHING", writes: itemWrites},
	{
		name: "another replica identity", writes: itemWrites,
		schema: itemsTable + "CREATE UNIQUE INDEX by_total ON items (total); ALTER TABLE items REPLICA IDENTITY USING INDEX by_total",
	},
	{
		name: "partitions", writes: itemWrites, schema: strings.TrimSuffix(itemsTable, ";") + ` PARTITION BY RANGE (id);
		CREATE TABLE low PARTITION OF items FOR VALUES FROM (0) TO (100);
		CREATE TABLE high (total int NOT NULL, dropped int, tenant_id text, customer_id int NOT NULL, id int NOT NULL);
		ALTER TABLE high DROP dropped; ALTER TABLE items ATTACH PARTITION high DEFAULT`,
	},
	{name: "replica session", schema: itemsTable, writes: "SET LOCAL session_replication_role = replica;" + itemWrites},
	{
		name: "null, out-of-line and converted keys", schema: itemsTable + "ALTER TABLE items ALTER tenant_id SET STORAGE EXTERNAL",
		writes: `SET LOCAL client_encoding = LATIN1; INSERT INTO items VALUES (1, 1, NULL, 0), (2, 2, repeat(chr(233), 9000), 0);
		UPDATE items SET total = 1; UPDATE items SET customer_id = 5; DELETE FROM items`,
	},
	{
		name: "key without a binary format", schema: "CREATE EXTENSION isn;" + strings.Replace(itemsTable, "id int", "id isbn", 1),
		writes: `INSERT INTO items VALUES ('0-393-04002-X', 1, 'a', 0); UPDATE items SET tenant_id = 'b';
		UPDATE items SET id = '1-58182-008-9'; DELETE FROM items`,
	},
	{
		name: "client's messages", schema: itemsTable, writes: `INSERT INTO items VALUES (1, 1, 'a', 0), (2, 2, 'b', 0);
		SELECT pg_logical_emit_message(true, 'pgrekey_old', 'malformed');
		UPDATE items SET total = 1 WHERE ` + forgedMessage + " IS NOT NULL; DELETE FROM items WHERE " + forgedMessage + " IS NOT NULL",
	},
	{
		name: "later trigger that writes and skips rows",
		writes: `INSERT INTO items VALUES (1, 1, 'a', 0), (2, 2, 'b', 0), (4, 4, 'd', 0);
		UPDATE items SET tenant_id = 'x' WHERE id = 1; DELETE FROM items WHERE id = 1`,
		schema: itemsTable + `
		CREATE FUNCTION write_others() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			IF pg_trigger_depth() > 1 THEN RETURN CASE WHEN OLD.id <> 4 THEN NEW END; END IF;
			UPDATE items SET tenant_id = tenant_id || 'n' WHERE id <> OLD.id;
			RETURN coalesce(NEW, OLD); END $$;
		CREATE TRIGGER "~~last" BEFORE UPDATE OR DELETE ON items FOR EACH ROW EXECUTE FUNCTION write_others()`,
	},
}

func executeSQL(t *testing.T, conn *pgx.Conn, statements string) {
	t.Helper()
	_, err := conn.Exec(t.Context(), statements)
	require.NoError(t, err, statements)
}

func queryColumn[Value any](t *testing.T, conn *pgx.Conn, query string) []Value {
	t.Helper()
	rows, _ := conn.Query(t.Context(), query)
	values, err := pgx.CollectRows(rows, pgx.RowTo[Value])
	require.NoError(t, err)
	return values
}

// publishTables fences and publishes the tables of conn for a move from customer_id to tenant_id.
func publishTables(t *testing.T, conn *pgx.Conn) *change.Schema {
	tables, err := introspect.ReadTables(t.Context(), conn, nil)
	require.NoError(t, err)
	current, err := placement.CreateUniformLayout(1, 1, []string{"customer_id"}, tables)
	require.NoError(t, err)
	target, err := placement.CreateUniformLayout(2, 4, []string{"tenant_id"}, tables)
	require.NoError(t, err)
	shardMap := &shardmap.Map{Tables: tables, Current: current}
	require.NoError(t, fence.InstallSchema(t.Context(), conn, shardMap, current.Shards[0]))
	shardMap.Move = &shardmap.Move{Target: target}
	schema, err := change.NewSchema(shardMap, current.Shards[0])
	require.NoError(t, err)
	require.NoError(t, createPublication(t.Context(), conn, schema))
	return schema
}

// decodeWrites returns the changes of writes to the tables of schemaSQL, and whether a table got the trigger.
func decodeWrites(t *testing.T, server *postgrestest.Server, schemaSQL, writes string) (changes []string, hasTrigger bool, err error) {
	admin, writer := server.Connect(t), server.Connect(t)
	executeSQL(t, writer, "DROP SCHEMA public CASCADE; CREATE SCHEMA public; SET search_path = public;"+schemaSQL)
	const indexQuery = "SELECT indexdef FROM pg_indexes WHERE schemaname = 'public' ORDER BY 1"
	indexes := queryColumn[string](t, admin, indexQuery)
	schema := publishTables(t, admin)
	require.Equal(t, indexes, queryColumn[string](t, admin, indexQuery))
	const triggerQuery = "SELECT EXISTS (SELECT FROM pg_trigger WHERE tgname = '~pgrekey_log_identity')"
	hasTrigger = queryColumn[bool](t, admin, triggerQuery)[0]
	executeSQL(t, admin, "SELECT pg_create_logical_replication_slot('pgrekey_move2_1', 'pgoutput')")
	executeSQL(t, writer, "BEGIN;"+writes+"; COMMIT")
	secret, err := readMarkerSecret(t.Context(), admin.PgConn())
	require.NoError(t, err)
	d := newDecoder(schema, secret, func(peerIndex int, _ uint32, next *change.Change) error {
		changes = append(changes, fmt.Sprintf("%c of table %d to shard %d: %v", next.Kind, next.TableIndex, peerIndex, next.Values))
		return nil
	}, func(change.Position) {})
	for _, data := range queryColumn[[]byte](t, admin, `SELECT data FROM pg_logical_slot_get_binary_changes('pgrekey_move2_1', NULL, NULL,
		'proto_version', '1', 'publication_names', 'pgrekey_move', 'binary', 'true', 'messages', 'true')`) {
		message, parseErr := parseMessage(data)
		require.NoError(t, parseErr)
		err = errors.Join(err, d.decodeMessage(message))
	}
	require.NoError(t, errors.Join(RemoveStream(t.Context(), admin, schema), drift.RemoveRecords(t.Context(), admin)))
	require.False(t, queryColumn[bool](t, admin, triggerQuery)[0])
	return changes, hasTrigger, err
}

func TestDecoder_FindsTheOldIdentityWithoutAnIndex(t *testing.T) {
	t.Parallel()
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		const fullIdentities = `; DO $$ DECLARE name text; BEGIN
			FOR name IN SELECT tablename FROM pg_tables WHERE schemaname = 'public' LOOP
			EXECUTE format('ALTER TABLE %I REPLICA IDENTITY FULL', name); END LOOP; END $$`
		server := postgrestest.StartServer(t)
		for _, test := range identityCases {
			expected, hasTrigger, err := decodeWrites(t, server, test.schema+fullIdentities, test.writes)
			require.NoError(t, err, test.name)
			require.False(t, hasTrigger, test.name)
			require.NotEmpty(t, expected, test.name)
			actual, hasTrigger, err := decodeWrites(t, server, test.schema, test.writes)
			require.NoError(t, err, test.name)
			require.Equal(t, expected, actual, test.name)
			require.Equal(t, !test.needsNoTrigger, hasTrigger, test.name)
		}
		for _, write := range []string{"UPDATE items SET tenant_id = 'b'", "DELETE FROM items"} {
			_, _, err := decodeWrites(t, server, itemsTable+"INSERT INTO items VALUES (1, 1, 'a', 0)",
				"UPDATE items SET total = 1; ALTER TABLE items DISABLE TRIGGER USER;"+write)
			require.ErrorIs(t, err, errSchemaChanged, write)
		}
	})
}

func TestDecoder_IgnoresMarkersWithoutProof(t *testing.T) {
	t.Parallel()
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		server := postgrestest.StartServer(t)
		for call, expectedCount := range map[string]int{
			"pgrekey.emit_marker('pgrekey_parking', 'begin')":                       0,
			"pgrekey.emit_marker('pgrekey_row_move', repeat('0', 65536))":           0,
			"pg_logical_emit_message(true, 'pgrekey_parking', 'begin')":             1,
			"pg_logical_emit_message(true, 'pgrekey_row_move', repeat('0', 65536))": 1,
		} {
			changes, _, err := decodeWrites(t, server, itemsTable, "SELECT "+call+"; INSERT INTO items VALUES (1, 1, 'a', 0)")
			require.NoError(t, err, call)
			require.Len(t, changes, expectedCount, call)
		}
		_, err := server.Connect(t).Exec(t.Context(), "SET ROLE pg_read_all_data; SELECT pgrekey.emit_marker('pgrekey_parking', 'begin')")
		require.ErrorContains(t, err, "permission denied for function emit_marker")
	})
}

func FuzzIdentityStack(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x02\x00\x00\x00\x1a\x00\x00\x00\x04\x00\x00\x00\x07\x00\x00\x00\x19\x00\x00\x00\x01a"))
	f.Add([]byte("\x00\x00\x00\x02\x00\x00\x00\x1a\xff\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, content []byte) {
		var stack identityStack
		stack.pushMessage(content)
		keyTuple := &pglogrepl.TupleData{Columns: []*pglogrepl.TupleDataColumn{{}}}
		if tuple := stack.popOldTuple(7, []loggedColumn{{}}, keyTuple); tuple != nil {
			require.True(t, bytes.HasSuffix(content, tuple.Columns[0].Data))
			require.Zero(t, stack.byteCount)
		}
	})
}
