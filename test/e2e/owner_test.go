package e2e_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
)

func TestSchemas_NoTableOrFunctionBelongsToASuperuser(t *testing.T) {
	t.Parallel()
	f := startSchemaFixture(t, `CREATE TABLE accounts (customer_id int, tenant_id int, PRIMARY KEY (customer_id, tenant_id));
		CREATE TABLE secrets (customer_id int NOT NULL, tenant_id int NOT NULL, FOREIGN KEY (customer_id, tenant_id) REFERENCES accounts);
		INSERT INTO accounts SELECT n, n FROM generate_series(1, 20) AS n;
		INSERT INTO secrets TABLE accounts;
		ALTER TABLE secrets ENABLE ROW LEVEL SECURITY;
		CREATE POLICY first_tenants ON secrets USING (tenant_id <= 5);
		CREATE FUNCTION get_definer() RETURNS text STABLE SECURITY DEFINER LANGUAGE sql AS 'SELECT current_user::text'`, "--key customer_id")
	f.runCommand(fmt.Sprintf("reshard run --shards %d --key tenant_id", newShardCount))
	conns := []*pgx.Conn{f.connectRouter(0)}
	require.Equal(t, []string{"pgrekey_owner"}, queryColumn[string](f, conns, "SELECT get_definer()"))
	require.Equal(t, []int64{5}, queryColumn[int64](f, conns, "SELECT count(*) FROM secrets"))
	f.executeSQL(conns[0], "INSERT INTO secrets VALUES (1, 1)")
	require.Len(t, queryColumn[int32](f, f.connectPrimaries(tempcluster.LayoutTarget), "SELECT tenant_id FROM public.secrets"), 21)
}
