package schemacopy_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/shard/schemacopy"
)

func TestCreateTables_ContinuesAfterAFailedBatch(t *testing.T) {
	t.Parallel()
	servers := postgrestest.StartServers(t, 2)
	source, target := servers[0].Connect(t), servers[1].Connect(t)
	executeSQL(t, source, `CREATE ROLE reader; DO $$ BEGIN FOR number IN 100..349 LOOP
		EXECUTE format('CREATE TABLE public.items_%s (id serial); GRANT SELECT ON public.items_%1$s TO reader', number);
		END LOOP; END $$`)
	executeSQL(t, target, "CREATE DOMAIN public.items_300 AS integer")
	require.ErrorContains(t, createTables(t, servers[1], dumpSchema(t, servers[0])), "items_300")
	isInterrupted, err := schemacopy.IsInterrupted(t.Context(), target)
	require.NoError(t, err)
	require.True(t, isInterrupted)

	executeSQL(t, target, "DROP DOMAIN public.items_300")
	require.NoError(t, createTables(t, servers[1], dumpSchema(t, servers[0])))
	executeSQL(t, target, "DROP SCHEMA pgrekey") // This fails if the record of the progress remains.
	require.Equal(t, dumpServer(t, servers[0]), dumpServer(t, servers[1]))
}
