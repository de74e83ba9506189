package faults_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/test/faults"
)

func TestStream_SpoolSurvivesAFailoverOfItsSource(t *testing.T) {
	runScenario(t, faults.ClusterOptions{DatasetBytes: 5e6}, func(f *fixture) {
		f.startLoad()
		f.runScript("start --wait")
		f.waitForSpareSlots(f.shardA)
		// No new shard can advance a watermark.
		var unlocks []func()
		for _, shard := range f.listNewShards() {
			conn := f.connectPrimary(shard)
			f.executeSQL(conn, "BEGIN; LOCK TABLE pgrekey.stream IN SHARE MODE")
			unlocks = append(unlocks, func() { f.executeSQL(conn, "COMMIT") })
		}
		source := f.connectPrimary(f.shardA)
		require.NoError(t, f.copyRecords(source, 0, 3000))
		position := f.queryInteger(source, "SELECT (pg_current_wal_lsn() - '0/0')::bigint")
		f.waitUntil("the slot has passed the records", func() bool {
			return f.queryInteger(source, `SELECT (confirmed_flush_lsn - '0/0')::bigint FROM pg_replication_slots
				WHERE starts_with(slot_name, 'pgrekey_move')`) >= position
		})
		f.replacePrimary(f.shardA)
		f.waitUntil("the new primary has the spool", func() bool { return f.getSource(f.shardA).SpooledBytes > 0 })
		for _, unlock := range unlocks {
			unlock()
		}
		f.runScript("verify")
		require.EqualValues(t, 1, f.waitForSource(f.shardA).Generation, "the source was copied again")
		f.requireMatchAfterCutoverAndAbort()
	})
}
