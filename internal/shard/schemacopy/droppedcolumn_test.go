package schemacopy_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

func TestCreateTables_KeepsColumnNumbers(t *testing.T) {
	t.Parallel()
	servers := postgrestest.StartServers(t, 2)
	source := servers[0].Connect(t)
	executeSQL(t, source, `SET search_path = public;
		CREATE UNLOGGED TABLE "Odd ""Name" (a int, total int DEFAULT CASE WHEN true THEN 1 END, b int, c int, "WHEN" text DEFAULT ';
    json ', json int CHECK (json > 0), d int);
		ALTER TABLE "Odd ""Name" DROP a, DROP b, DROP c, DROP d;
		CREATE TABLE events (a int, id int, b int, kind text) PARTITION BY LIST (id);
		ALTER TABLE events DROP a;
		CREATE TABLE events_1 PARTITION OF events FOR VALUES IN (1);
		ALTER TABLE events DROP b;
		CREATE TABLE empty (a int);
		ALTER TABLE empty DROP a`)
	require.NoError(t, createTables(t, servers[1], dumpSchema(t, servers[0])))
	const columnsSQL = `SELECT string_agg(concat_ws(' ', relname, attnum, attname), ', ' ORDER BY relname, attnum)
		FROM pg_attribute JOIN pg_class ON oid = attrelid WHERE relnamespace = 'public'::regnamespace AND attnum > 0`
	require.Equal(t, queryText(t, source, columnsSQL), queryText(t, servers[1].Connect(t), columnsSQL))
}
