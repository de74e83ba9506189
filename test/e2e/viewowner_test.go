package e2e_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
)

func TestSchemas_ViewsBypassOnlyRowSecurityThatIsNotForced(t *testing.T) {
	t.Parallel()
	f := startSchemaFixture(t, `CREATE TABLE enabled (customer_id int, tenant_id int, PRIMARY KEY (customer_id, tenant_id));
		CREATE TABLE forced (LIKE enabled INCLUDING ALL);
		INSERT INTO enabled SELECT n, n FROM generate_series(1, 20) AS n;
		INSERT INTO forced TABLE enabled;
		ALTER TABLE enabled ENABLE ROW LEVEL SECURITY;
		ALTER TABLE forced ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
		CREATE POLICY first_tenants ON enabled USING (tenant_id <= 3);
		CREATE POLICY first_tenants ON forced USING (tenant_id <= 5);
		CREATE VIEW of_enabled AS TABLE enabled;
		CREATE VIEW of_both AS SELECT * FROM enabled JOIN forced USING (customer_id, tenant_id);
		CREATE VIEW nested AS TABLE of_both`, "--key customer_id")
	requireRowCounts := func() {
		conns := []*pgx.Conn{f.connectRouter(0)}
		for view, expected := range map[string]int{"of_enabled": 20, "of_both": 5, "nested": 5} {
			require.Len(t, queryColumn[int32](f, conns, "SELECT tenant_id FROM "+view), expected, view)
		}
	}
	requireRowCounts()
	f.runCommand(fmt.Sprintf("reshard run --shards %d --key tenant_id", newShardCount))
	requireRowCounts()
}
