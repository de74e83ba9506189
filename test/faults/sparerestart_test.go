package faults_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/demo/workload"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/test/faults"
)

// listReplicaDSNs returns the DSN of each replica of shard A, by host.
func (f *fixture) listReplicaDSNs() map[string]string {
	f.t.Helper()
	status, err := f.GetClusterStatus(f.ctx)
	require.NoError(f.t, err)
	dsns := map[string]string{}
	for index, replica := range f.getGroup(f.shardA).Replicas {
		dsns[replica.Host] = status.Shards[0].Replicas[index].DSN
	}
	return dsns
}

func (f *fixture) alterSystem(dsn, clause string) {
	f.t.Helper()
	conn := f.openConnection(dsn)
	defer conn.Close(f.ctx)
	f.executeSQL(conn, "ALTER SYSTEM "+clause)
	f.executeSQL(conn, "SELECT pg_reload_conf()")
}

func (f *fixture) waitUntilTrue(dsn, query string, arguments ...any) {
	f.t.Helper()
	f.waitUntil(query, func() bool {
		values, err := faults.QueryColumn[bool](f.ctx, []string{dsn}, query, arguments...)
		return err == nil && values[0]
	})
}

// Until a restarted standby has replayed its pg_wal, PostgreSQL reports the replay position as the end of its WAL.
func TestFailover_KeepsCommitsOfAStandbyThatRestartedForItsSpareSlot(t *testing.T) {
	const binDirectory = "/usr/lib/postgresql/15/bin"
	if _, err := postgres.OpenInstallation(binDirectory); err != nil {
		t.Skip(err)
	}
	if faults.IsInSandbox() {
		require.NoError(t, os.Setenv(postgres.BinDirectoryVariable, binDirectory))
	}
	options := faults.ClusterOptions{Dataset: workload.DatasetOptions{Shape: workload.ShapeRandomText, ByteCount: 1e6, ShardCount: 1}}
	runScenario(t, options, (*fixture).failOverAfterSpareRestart)
}

func (f *fixture) failOverAfterSpareRestart() {
	const rowCount = 10
	f.waitUntilHealthy()
	dsns, instances, writer := f.listReplicaDSNs(), f.ListInstances(f.shardA), f.openConnection(f.RouterDSNs[0])
	waitUntilReached := f.armFailpoint("spare-restart-allowed", faults.ActionStop)
	waitForStart := f.startScript("start")
	resumeAgent := waitUntilReached()
	restarted, stale := instances[1].Host, instances[2].Host
	if f.findStoppedAgent() == stale {
		restarted, stale = stale, restarted
	}

	f.alterSystem(dsns[restarted], "SET recovery_min_apply_delay = '1h'")
	f.alterSystem(dsns[stale], "SET primary_slot_name = 'missing'")
	f.waitUntilTrue(dsns[stale], "SELECT NOT EXISTS (SELECT FROM pg_stat_wal_receiver WHERE slot_name <> 'missing')")
	for id := range int64(rowCount) {
		f.executeSQL(writer, f.formatInsert(id))
	}
	resumeTime := time.Now()
	resumeAgent()
	f.waitUntilTrue(dsns[restarted], "SELECT pg_postmaster_start_time() > $1", resumeTime)

	restartPrimary := f.stopInstance(instances[0])
	f.waitUntilTrue(dsns[restarted], "SELECT current_setting('primary_conninfo') = ''")
	f.waitForDuration(3 * time.Second) // An election that counts the vote of the restarted standby ends meanwhile.
	f.alterSystem(dsns[stale], "RESET primary_slot_name")
	f.alterSystem(dsns[restarted], "RESET recovery_min_apply_delay")
	f.waitUntil("the election has ended", func() bool { return f.getGroup(f.shardA).HasPrimary() })
	storedCount := f.queryInteger(f.openConnection(dsns[f.getPrimary(f.shardA).Host]), "SELECT count(*) FROM public.records")
	require.EqualValues(f.t, rowCount, storedCount, "acknowledged records are lost")
	restartPrimary()
	waitForStart()
}
