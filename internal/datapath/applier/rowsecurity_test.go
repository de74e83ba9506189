package applier

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

func TestUpgradeSchema_EnablesPendingRowSecurity(t *testing.T) {
	t.Parallel()
	conn := postgrestest.StartServer(t).Connect(t)
	_, err := conn.Exec(t.Context(), "CREATE SCHEMA pgrekey;"+schemaSQL+`; CREATE TABLE public."an order" ();
		INSERT INTO pgrekey.pending_ddl VALUES (1, false, 'ALTER TABLE public."an order" ENABLE ROW LEVEL SECURITY;'), (2, false, 'SELECT 1 / 0')`)
	require.NoError(t, err)
	require.NoError(t, UpgradeSchema(t.Context(), conn))
	var isEnabled bool
	require.NoError(t, conn.QueryRow(t.Context(), "SELECT relrowsecurity FROM pg_class WHERE relname = 'an order'").Scan(&isEnabled))
	require.True(t, isEnabled)
}
