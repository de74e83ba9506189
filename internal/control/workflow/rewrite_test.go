package workflow_test

import (
	"testing"

	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// A rewriting ALTER TABLE makes the table empty for every older snapshot.
func TestWorkflow_CopiesATableThatIsRewrittenAfterTheSnapshot(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatInvoiceSchema(200))
	f.startMove()
	f.waitUntilStreaming()
	source, destination := f.layouts[0][0], f.layouts[1][0]

	// The destination clears this table after the source has its snapshot, and before the source locks any table.
	locker := f.servers[destination].Connect(t)
	f.executeSQL(locker, "BEGIN; LOCK pgrekey.copy_progress IN SHARE MODE")
	f.submitResynchronization([]string{source})
	f.waitUntil("the new generation waits for the lock", func(*workflow.Status) bool {
		return len(f.queryTexts(f.conns[destination],
			"SELECT mode FROM pg_locks WHERE relation = 'pgrekey.copy_progress'::regclass AND NOT granted")) > 0
	})
	f.executeSQL(f.conns[source], "ALTER TABLE invoices ALTER total TYPE bigint USING total + 0")
	f.executeSQL(locker, "ROLLBACK")
	f.waitUntil("the source streams again", func(status *workflow.Status) bool {
		stream := findSource(status, source)
		return stream.Generation > 1 && stream.State == workflow.StateStreaming
	})

	f.runRequest(shardmap.CommandVerify, 0)
	f.requireLayoutsEqualOracle()
}
