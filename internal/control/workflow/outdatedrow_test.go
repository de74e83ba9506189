package workflow_test

import (
	"testing"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// The reverse streams carry row versions that the migration's index and partition refuse, long before the changes that replace them.
func TestMigration_OutdatedRowVersionsDoNotBlockTheRollback(t *testing.T) {
	t.Parallel()
	f := newMigrationFixture(t)
	f.run("CREATE TABLE other_events PARTITION OF events DEFAULT", "UPDATE notes SET body = '1'")
	f.startMove()
	f.runRequest(shardmap.CommandCutover, 100)
	f.runWithoutAgents(func() {
		const owned = " WHERE customer_id = 1 AND tenant_id = 1"
		f.run("UPDATE notes SET body = 'no number'"+owned, "INSERT INTO events VALUES (1500, 1, 1), (2500, 1, 1)",
			"INSERT INTO visits SELECT 1, 1, repeat('x', 1 << 20) || n FROM generate_series(1, 24) AS n",
			"UPDATE notes SET body = '2'"+owned, "DELETE FROM events"+owned+" AND id = 1500",
			"CREATE INDEX ON notes ((body::integer)); CREATE TABLE late_events PARTITION OF events FOR VALUES FROM (1000) TO (2000)")
	})
	f.runRequest(shardmap.CommandRollback, 0)
	f.requireVerified()
}
