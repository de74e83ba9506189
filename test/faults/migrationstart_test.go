package faults_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/test/faults"
)

// The router is paused after it has recorded the migration, and loses that record. The move then ends, and drops its tables.
func TestMigration_BeginsAgainAfterTheEndOfAMove(t *testing.T) {
	runScenario(t, faults.ClusterOptions{DatasetBytes: 4e5}, func(f *fixture) {
		f.runScript("start --wait")
		status, err := f.GetClusterStatus(f.ctx)
		require.NoError(t, err)
		conn, waitUntilReached := f.openConnection(status.Routers[0].DSN), f.armFailpoint("migration-recorded", faults.ActionStop)
		waitForMigration := f.runInBackground(func() error {
			_, err := conn.Exec(f.ctx, "ALTER TABLE invoices ADD note text")
			return err
		})
		resumeRouter := waitUntilReached()
		f.waitUntil("the migration is aborted", func() bool { return f.View.GetState().Map.Migration == nil })
		f.runScript("abort")
		resumeRouter()
		waitForMigration()
		require.Zero(t, f.queryInteger(conn, "SELECT count(note) FROM invoices"))
	})
}
