package postgres_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

// Each plan that stays would slow every later catalog change of the session, which makes a schema copy quadratic.
func TestFormatTableDDL_LeavesNoPlan(t *testing.T) {
	t.Parallel()
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		conn := postgrestest.StartServer(t).Connect(t)
		executeSQL(t, conn, "CREATE ROLE table_owner", "CREATE TABLE public.items (creator name)",
			"ALTER TABLE public.items OWNER TO table_owner")
		runAndCountPlans := func() (planCount int) {
			executeSQL(t, conn, postgres.FormatTableDDL("public.items", "INSERT INTO public.items VALUES (current_user)"))
			require.NoError(t,
				conn.QueryRow(t.Context(), "SELECT count(*) FROM pg_backend_memory_contexts WHERE name = 'CachedPlanSource'").Scan(&planCount))
			return planCount
		}
		firstCount := runAndCountPlans()
		require.Equal(t, firstCount, runAndCountPlans())
		var rowCount int
		require.NoError(t, conn.QueryRow(t.Context(), "SELECT count(*) FROM public.items WHERE creator = $1",
			postgres.RestrictedRole).Scan(&rowCount))
		require.Equal(t, 2, rowCount)
	})
}

func TestFormatTableDDL_LogsNoRowOfItsOwn(t *testing.T) {
	t.Parallel()
	conn := postgrestest.StartServer(t).Connect(t)
	executeSQL(t, conn, "CREATE ROLE table_owner", "CREATE TABLE public.items ()", "ALTER TABLE public.items OWNER TO table_owner",
		"CREATE TABLE public.view_sizes (byte_count bigint)",
		`CREATE FUNCTION public.record_size() RETURNS event_trigger LANGUAGE plpgsql AS
			'BEGIN INSERT INTO public.view_sizes SELECT pg_relation_size(objid) FROM pg_event_trigger_ddl_commands(); END'`,
		`CREATE EVENT TRIGGER record_size ON ddl_command_end WHEN TAG IN ('REFRESH MATERIALIZED VIEW') EXECUTE FUNCTION public.record_size()`,
		"ALTER EVENT TRIGGER record_size ENABLE ALWAYS", postgres.FormatTableDDL("public.items", "SELECT"))
	var byteCount int
	require.NoError(t, conn.QueryRow(t.Context(), "SELECT byte_count FROM public.view_sizes").Scan(&byteCount))
	require.Zero(t, byteCount)
}
