package workflow_test

import (
	"fmt"
	"testing"

	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

// Each statement removes enough rows of one tenant for the applier to find them in one scan. The deferrable constraint makes it park them.
func TestWorkflow_RemovesManyKeylessRowsExactly(t *testing.T) {
	t.Parallel()
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		f := newFixture(t, `CREATE TABLE unindexed (customer_id bigint NOT NULL, tenant_id bigint NOT NULL, round int, amount numeric, note text);
			CREATE TABLE indexed (LIKE unindexed); CREATE INDEX ON indexed (tenant_id, note);
			CREATE TABLE parked (LIKE unindexed, UNIQUE (customer_id, tenant_id, note) DEFERRABLE)`)
		f.runOnBothLayouts(func(round int64) {
			for _, table := range []string{"unindexed", "indexed", "parked"} {
				// Each row has four identical copies, and five more whose amount differs only in its scale.
				f.writeHotRows(fmt.Sprintf(`INSERT INTO %s SELECT :customer, :tenant, %d, round(id, copy %% 2)
					FROM generate_series(1, 60) AS id, generate_series(1, 10) AS copy`, table, round))
				f.writeHotRows(fmt.Sprintf(`DELETE FROM %s WHERE ctid = ANY (ARRAY(
					SELECT DISTINCT ON (amount) ctid FROM %[1]s WHERE round = %d AND scale(amount) = 1))`, table, round-1))
				f.writeHotRows(fmt.Sprintf("UPDATE %s SET amount = amount + 1 WHERE round = %d AND scale(amount) = 0", table, round-1))
			}
		})
	})
}
