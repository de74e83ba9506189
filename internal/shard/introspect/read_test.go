package introspect_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
)

func createSchema(t *testing.T, script string) *pgx.Conn {
	t.Helper()
	conn := postgrestest.StartServer(t).Connect(t)
	_, err := conn.Exec(t.Context(), "SET search_path = public;"+script)
	require.NoError(t, err)
	return conn
}

func TestReadTables_Columns(t *testing.T) {
	t.Parallel()
	conn := createSchema(t, `
		CREATE TYPE mood AS ENUM ('low');
		CREATE DOMAIN identifier AS bigint DEFAULT 1;
		CREATE DOMAIN tenant AS identifier;
		CREATE TABLE items (
			id integer GENERATED ALWAYS AS IDENTITY, dropped integer, number bigserial, token uuid NOT NULL DEFAULT gen_random_uuid(),
			bucket bigint DEFAULT nextval('items_number_seq') % 10, tenant_id tenant, label varchar(10), code char(2), moods mood[],
			doubled integer GENERATED ALWAYS AS (id * 2) STORED);
		ALTER TABLE items DROP dropped`)
	tables, err := introspect.ReadTables(t.Context(), conn, nil)
	require.NoError(t, err)
	const integer = keyspace.TypeInteger
	require.Equal(t, []catalog.Table{{Schema: "public", Name: "items", Columns: []catalog.Column{
		{
			Name: "id", TypeName: "integer", BuiltInTypeOID: pgtype.Int4OID, KeyType: integer, IsAlwaysIdentity: true,
			HasDefault: true, HasUniqueDefault: true,
		},
		{Name: "number", TypeName: "bigint", BuiltInTypeOID: pgtype.Int8OID, KeyType: integer, HasDefault: true, HasUniqueDefault: true},
		{Name: "token", TypeName: "uuid", BuiltInTypeOID: pgtype.UUIDOID, KeyType: keyspace.TypeUUID, HasDefault: true, HasUniqueDefault: true},
		{Name: "bucket", TypeName: "bigint", BuiltInTypeOID: pgtype.Int8OID, KeyType: integer, IsNullable: true, HasDefault: true},
		{Name: "tenant_id", TypeName: "public.tenant", BaseTypeName: "bigint", KeyType: integer, IsNullable: true, HasDefault: true},
		{
			Name: "label", TypeName: "character varying(10)", BuiltInTypeOID: pgtype.VarcharOID, KeyType: keyspace.TypeText,
			IsNullable: true, IsToastable: true,
		},
		{
			Name: "code", TypeName: "character(2)", BuiltInTypeOID: pgtype.BPCharOID, KeyType: keyspace.TypeCharacter,
			IsNullable: true, IsToastable: true,
		},
		{Name: "moods", TypeName: "public.mood[]", IsNullable: true, IsToastable: true},
		{
			Name: "doubled", TypeName: "integer", BuiltInTypeOID: pgtype.Int4OID, KeyType: integer, IsNullable: true,
			IsGenerated: true, GenerationSQL: "(id * 2)", HasDefault: true,
		},
	}}}, tables)

	var searchPath string
	require.NoError(t, conn.QueryRow(t.Context(), "SHOW search_path").Scan(&searchPath))
	require.Equal(t, "public", searchPath)
}

// PostgreSQL prefers an operator on a domain to that of its base type, so values with different hashes can be equal.
func TestReadTables_DomainWithItsOwnEqualityIsNoKey(t *testing.T) {
	t.Parallel()
	tables, err := introspect.ReadTables(t.Context(), createSchema(t, `CREATE DOMAIN email AS text;
		CREATE FUNCTION is_same_email(email, email) RETURNS boolean IMMUTABLE RETURN lower($1) = lower($2);
		CREATE OPERATOR = (LEFTARG = email, RIGHTARG = email, FUNCTION = is_same_email);
		CREATE TABLE members (address email)`), nil)
	require.NoError(t, err)
	require.Empty(t, tables[0].Columns[0].KeyType)
}

func TestReadTables_Constraints(t *testing.T) {
	t.Parallel()
	conn := createSchema(t, `
		CREATE TABLE "a""b" (first int, second int, label text, CONSTRAINT a_key PRIMARY KEY (second, first) INCLUDE (label));
		CREATE UNIQUE INDEX by_label ON "a""b" (lower(label), first) NULLS NOT DISTINCT WHERE second > 0;
		CREATE UNIQUE INDEX pgrekey_identity ON "a""b" (first);
		CREATE TABLE child (x int NOT NULL, y int CONSTRAINT by_nullable UNIQUE DEFERRABLE, CONSTRAINT by_x UNIQUE (x),
			CONSTRAINT to_parent FOREIGN KEY (y, x) REFERENCES "a""b" (second, first));
		CREATE TABLE keyless (x int NOT NULL, y int UNIQUE);
		CREATE UNIQUE INDEX ON keyless (x) WHERE x > 0`)
	tables, err := introspect.ReadTables(t.Context(), conn, nil)
	require.NoError(t, err)
	parent, child, keyless := tables[0], tables[1], tables[2]
	require.Equal(t, []string{"second", "first"}, parent.PrimaryKey)
	require.Equal(t, []catalog.UniqueIndex{
		{Name: "a_key", Columns: []string{"second", "first"}, Expressions: []string{"second", "first"}},
		{
			Name: "by_label", Columns: []string{"first"}, Expressions: []string{`lower(label) COLLATE "default"`, "first"},
			Predicate: "(second > 0)", NullsNotDistinct: true,
		},
	}, parent.UniqueIndexes)
	require.Equal(t, []string{"x"}, child.PrimaryKey)
	require.True(t, child.UniqueIndexes[0].IsDeferrable)
	require.Equal(t, []catalog.ForeignKey{
		{Name: "to_parent", Columns: []string{"y", "x"}, ReferencedTable: parent.FormatName(), ReferencedColumns: []string{"second", "first"}},
	}, child.ForeignKeys)
	require.Empty(t, keyless.PrimaryKey)
}

func TestReadTables_OmitsOtherRelations(t *testing.T) {
	t.Parallel()
	conn := createSchema(t, `
		CREATE SCHEMA pgrekey; CREATE TABLE pgrekey.state (id int);
		CREATE TABLE extension_data (id int); ALTER EXTENSION plpgsql ADD TABLE extension_data;
		CREATE TEMPORARY TABLE scratch (id int); CREATE VIEW one AS SELECT 1;
		CREATE TABLE parts (id int) PARTITION BY RANGE (id); CREATE TABLE part PARTITION OF parts DEFAULT`)
	tables, err := introspect.ReadTables(t.Context(), conn, nil)
	require.NoError(t, err)
	require.Len(t, tables, 2)
	require.Equal(t, `"public"."parts"`, tables[0].Root)
	require.True(t, tables[1].IsPartitioned)
}

func TestReadTables_ReferenceTables(t *testing.T) {
	t.Parallel()
	conn := createSchema(t, `CREATE SCHEMA east; CREATE SCHEMA west;
		CREATE TABLE codes (); CREATE TABLE east.codes (); CREATE TABLE east."Rates" (); CREATE TABLE east.zones (); CREATE TABLE west.zones ()`)
	for name, expected := range map[string]string{
		"codes": `"public"."codes"`, "CODES": `"public"."codes"`, "East.Codes": `"east"."codes"`, `"Rates"`: `"east"."Rates"`,
		`"west" . "zones"`: `"west"."zones"`,
	} {
		tables, err := introspect.ReadTables(t.Context(), conn, []string{name})
		require.NoError(t, err)
		var references []string
		for _, table := range tables {
			if table.IsReference {
				references = append(references, table.FormatName())
			}
		}
		require.Equal(t, []string{expected}, references)
	}
	for name, expected := range map[string]string{
		"missing": "does not exist", "west.codes": "does not exist", "Rates": `write "east"."Rates"`, "zones": "add the schema",
		"a.b.c": "3 parts", "a b": "not a SQL name",
	} {
		_, err := introspect.ReadTables(t.Context(), conn, []string{name})
		require.ErrorContains(t, err, expected)
	}
}

func TestReadTables_UnloggedRows(t *testing.T) {
	t.Parallel()
	conn := createSchema(t, `CREATE UNLOGGED TABLE public.cache (id integer); CREATE TABLE public.events (id integer) PARTITION BY LIST (id);
		CREATE TABLE public.events_1 PARTITION OF public.events FOR VALUES IN (1);
		CREATE UNLOGGED TABLE public.events_2 PARTITION OF public.events FOR VALUES IN (2)`)
	tables, err := introspect.ReadTables(t.Context(), conn, nil)
	require.NoError(t, err)
	actual := map[string]bool{}
	for _, table := range tables {
		actual[table.Name] = table.HasUnloggedRows
	}
	require.Equal(t, map[string]bool{"cache": true, "events": true, "events_1": false, "events_2": true}, actual)
}
