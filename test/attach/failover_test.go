package attach_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/example"
	"github.com/pgrekey/pgrekey/internal/keyspace"
	"github.com/pgrekey/pgrekey/test/checker"
	"github.com/pgrekey/pgrekey/test/harness"
	"github.com/pgrekey/pgrekey/test/workload"
)

var testLoad = workload.Config{WriteRate: 150, ReadRate: 300, OldKeyShare: 0.04, NewKeyShare: 0.04, NoKeyShare: 0.04}

// requireCorrectHistory stops the load and checks it against the rows of owners.
func (c *cluster) requireCorrectHistory(owners []*shard) {
	c.t.Helper()
	time.Sleep(time.Second)
	c.StopLoad()
	// A write that is in flight when its primary is killed has an unknown outcome.
	report, err := checker.Check(c.t.Context(), checker.Options{History: c.History, Seed: c.Dataset, Storage: checker.Shards(listSuperuserDSNs(owners)), AllowErrors: true})
	require.NoError(c.t, err)
	require.True(c.t, report.HasPassed(), report.String())
	require.Less(c.t, report.FailedCount+report.UnknownCount, report.OperationCount/10, report.String())
	c.t.Log(report)
}

func TestMove_BetweenAttachedShardsThatFailOver(t *testing.T) {
	c := createCluster(t)
	sources, targets := startShards(t, findOldInstallation(t), attachedDatabase, 2, 3), startShards(t, findNewInstallation(t), attachedDatabase, 3, 3)
	for index, source := range sources {
		source.createSchema(example.Schema + fmt.Sprintf(`
			ALTER SEQUENCE invoices_id_seq INCREMENT 2 START %d RESTART; ALTER SEQUENCE invoice_lines_id_seq START %[1]d000000000 RESTART`, index+1))
		source.execute(grantSQL)
	}
	for _, target := range targets {
		target.execute(grantSQL)
	}
	function, err := keyspace.NewFunction(keyspace.FunctionPartitionHash, keyspace.TypeInteger, len(sources), "", nil)
	require.NoError(t, err)
	c.Dataset, err = workload.NewAttachedDataset(workload.ShapeText, 20e6, function)
	require.NoError(t, err)
	require.NoError(t, c.Dataset.Seed(t.Context(), listSuperuserDSNs(sources)))
	originalSchema := sources[0].dumpSchema()

	c.runCommands("cluster attach --file " + c.writeFile(sources, "key: customer_id\nfunction: partition_hash\nreference_tables: [currencies]"))
	attachedSchema := sources[0].dumpSchema()
	require.NoError(t, c.StartLoad(t.Context(), testLoad))
	start := "reshard start --key " + workload.NewKey + " --targets " + c.writeFile(targets, "")
	c.runCommands(start)
	c.waitForMoveStatus(func(status *harness.MoveStatus) bool { return status.CopiedBytes > 0 })
	sources[0].failOver()
	c.runCommands(start+" --wait", "reshard cutover --percent 50")
	sources[1].failOver()
	targets[0].failOver()

	// The agent stays away for the rest of the move.
	resume, err := harness.PauseProcess(c.getStatus().Agents[0].PID)
	require.NoError(t, err)
	defer resume()
	c.runCommands("reshard cutover", "reshard verify")
	c.requireCorrectHistory(targets)
	resume()

	require.NoError(t, c.StartLoad(t.Context(), testLoad))
	c.runCommands("reshard abort")
	c.requireCorrectHistory(sources)
	require.Equal(t, attachedSchema, sources[0].dumpSchema())
	c.runCommands("cluster detach")
	require.Equal(t, originalSchema, sources[0].dumpSchema())
	require.Empty(t, sources[1].listServerObjects())
	c.requireNoPasswordInLogs()
}

func TestMove_AbortsAfterAnAgentStopsDuringTheCopy(t *testing.T) {
	c := createCluster(t)
	sources := startEventShards(t)
	c.runCommands("cluster attach --replicas 1 --file " + c.writeFile(sources, eventRule+waiver))
	attachedSchema, observer := sources[0].dumpSchema(), sources[0].connectAsSuperuser()
	// An open write keeps the fence from being installed, so the move is paused before its copy.
	writer := sources[0].connectDirectly()
	execute(t, writer, "BEGIN; UPDATE events SET note = note")
	c.runCommands("reshard start --shards 2 --key tenant_id", "reshard pause")
	execute(t, writer, "COMMIT")
	c.waitForMoveStatus(func(status *harness.MoveStatus) bool {
		return status.Phase == "copying" && queryColumn[bool](t, observer, `SELECT EXISTS (SELECT FROM pg_locks JOIN pg_stat_activity USING (pid)
			WHERE relation = 'events'::regclass AND mode = 'AccessShareLock' AND state = 'idle in transaction')`)[0]
	})
	resume, err := harness.PauseProcess(c.getStatus().Agents[0].PID)
	require.NoError(t, err)
	defer resume()
	c.runCommands("reshard abort")
	require.Equal(t, attachedSchema, sources[0].dumpSchema())
}
