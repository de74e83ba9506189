package attach_test

import (
	"fmt"
	"math/big"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/demo/checker"
	"github.com/pgrekey/pgrekey/internal/demo/example"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/internal/demo/workload"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/test/harness"
)

var testLoad = workload.Config{WriteRate: 150, ReadRate: 300, OldKeyShare: 0.04, NewKeyShare: 0.04, NoKeyShare: 0.04}

// requireCorrectHistory stops the load and checks it against the rows of owners.
func (c *cluster) requireCorrectHistory(owners []*shard) {
	c.t.Helper()
	time.Sleep(time.Second)
	c.StopLoad()
	// A write that is in flight when its primary is killed has an unknown outcome.
	report, err := checker.CheckHistory(c.t.Context(), checker.Options{
		History: c.History, Seed: c.Dataset, Storage: checker.Shards(listSuperuserDSNs(owners)), AllowErrors: true,
	})
	require.NoError(c.t, err)
	require.True(c.t, report.HasPassed(), report.String())
	require.Less(c.t, report.FailedCount+report.UnknownCount, report.OperationCount/10, report.String())
	c.t.Log(report)
}

func TestMove_BetweenAttachedShardsThatFailOver(t *testing.T) {
	c := createCluster(t)
	sources, targets :=
		startShards(t, findOldInstallation(t), attachedDatabase, 2, 3), startShards(t, findNewInstallation(t), attachedDatabase, 3, 3)
	for index, source := range sources {
		source.createSchema(example.Schema + fmt.Sprintf(`
			ALTER SEQUENCE invoices_id_seq INCREMENT 2 START %d RESTART; ALTER SEQUENCE invoice_lines_id_seq START %[1]d000000000 RESTART`, index+1))
		source.executeSQL(grantSQL)
	}
	for _, target := range targets {
		target.executeSQL(grantSQL)
	}
	function, err := keyspace.NewFunction(keyspace.FunctionPartitionHash, keyspace.TypeInteger, len(sources), "", nil)
	require.NoError(t, err)
	c.Dataset, err = workload.NewAttachedDataset(workload.ShapeText, 20e6, function)
	require.NoError(t, err)
	require.NoError(t, c.Dataset.Seed(t.Context(), listSuperuserDSNs(sources)))
	originalSchema := sources[0].dumpSchema()

	c.runCommands("cluster attach --file " + c.writeFile(sources,
		"key: customer_id\nfunction: partition_hash\nreference_tables: [currencies]"))
	attachedSchema := sources[0].dumpSchema()
	require.NoError(t, c.StartLoad(t.Context(), testLoad))
	start := "reshard start --key " + workload.NewKey + " --targets " + c.writeFile(targets, "")
	c.runCommands(start)
	c.waitForMoveStatus(func(status *tempcluster.MoveStatus) bool { return status.CopiedBytes > 0 })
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
	// After a cut, the sequences keep their classes until the detachment.
	classOptions := regexp.MustCompile(`(START WITH|INCREMENT BY) \d+`)
	require.Equal(t, classOptions.ReplaceAllString(attachedSchema, ""), classOptions.ReplaceAllString(sources[0].dumpSchema(), ""))
	requireDisjointClasses(t, sources[0], sources[1], "invoices_id_seq", 2)
	requireDisjointClasses(t, sources[0], sources[1], "invoice_lines_id_seq", 1)
	c.runCommands("cluster detach --yes")
	require.Equal(t, originalSchema, sources[0].dumpSchema())
	require.Empty(t, sources[1].listServerObjects())
	c.requireNoPasswordInLogs()
}

// requireDisjointClasses checks the START and INCREMENT of the sequence called name, and the increment that routers show.
func requireDisjointClasses(t *testing.T, first, second *shard, name string, declaredIncrement int64) {
	var starts, increments [2]int64
	for index, s := range []*shard{first, second} {
		var shownIncrement int64
		require.NoError(t, s.connectAsSuperuser().QueryRow(t.Context(), `SELECT seqstart, seqincrement, increment_by
			FROM pg_sequence, pgrekey.pg_sequences WHERE sequencename = $1 AND seqrelid = to_regclass('public.' || $1)`, name,
		).Scan(&starts[index], &increments[index], &shownIncrement))
		require.Equal(t, declaredIncrement, shownIncrement, name)
	}
	modulus := new(big.Int).GCD(nil, nil, big.NewInt(increments[0]), big.NewInt(increments[1])).Int64()
	require.NotZero(t, (starts[0]-starts[1])%modulus, "%s has starts %v and increments %v", name, starts, increments)
}

func TestMove_AbortsAfterAnAgentStopsDuringTheCopy(t *testing.T) {
	c := createCluster(t)
	sources := startEventShards(t)
	c.runCommands("cluster attach --replicas 1 --file " + c.writeFile(sources, eventRule+waiver))
	attachedSchema, observer := sources[0].dumpSchema(), sources[0].connectAsSuperuser()
	// An open write keeps the fence from being installed, so the move is paused before its copy.
	writer := sources[0].connectDirectly()
	executeSQL(t, writer, "BEGIN; UPDATE events SET note = repeat('x', 30000000) WHERE id = 1")
	c.runCommands("reshard start --shards 2 --key tenant_id", "reshard pause")
	executeSQL(t, writer, "COMMIT")
	waitForSession := func(condition string) {
		c.waitForMoveStatus(func(status *tempcluster.MoveStatus) bool {
			return status.Phase == "copying" && queryColumn[bool](t, observer, "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE "+condition+")")[0]
		})
	}
	// The agent stops while its COPY waits for a lock.
	// The statement then holds its own lock, because no socket buffer has room for the large row.
	waitForSession("state = 'idle' AND query LIKE '%pg_relation_filenode%'")
	executeSQL(t, writer, "BEGIN; LOCK events")
	c.runCommands("reshard resume")
	waitForSession("query LIKE '%COPY%' AND wait_event = 'relation'")
	resume, err := harness.PauseProcess(c.getStatus().Agents[0].PID)
	require.NoError(t, err)
	defer resume()
	executeSQL(t, writer, "COMMIT")
	require.Eventually(t, func() bool {
		return queryColumn[bool](t, observer,
			"SELECT EXISTS (SELECT FROM pg_stat_activity WHERE query LIKE '%COPY%' AND wait_event = 'ClientWrite')")[0]
	}, time.Minute, 10*time.Millisecond)
	c.runCommands("reshard abort")
	require.Equal(t, attachedSchema, sources[0].dumpSchema())
}
