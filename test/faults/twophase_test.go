package faults_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/demo/history"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/internal/demo/workload"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/test/faults"
)

// commitFailpoints has the steps of a two-phase commit, in order. A router reaches them.
var commitFailpoints = []string{
	"twophase-recorded", "twophase-partly-prepared", "twophase-prepared", "twophase-deciding", "twophase-decided",
	"twophase-partly-finished", "twophase-finished",
}

// selectFailpoints returns every step in the long set, and else those just before and after the decision.
func selectFailpoints() []string {
	if isFullSize {
		return commitFailpoints
	}
	return []string{"twophase-prepared", "twophase-decided"}
}

// requireShortWaits requires that no write through the second router waited longer than P4 allows.
func (f *fixture) requireShortWaits(probes []faults.Probe, startTime history.Time) {
	f.t.Helper()
	wait, isFound := faults.FindLongestWait(probes, startTime, history.GetTime(), func(probe faults.Probe) bool {
		return probe.Router == f.ListRouters()[1]
	})
	f.t.Logf("writes waited at most %s", wait)
	require.True(f.t, isFound)
	require.LessOrEqual(f.t, wait, tempcluster.WriteWaitLimit)
}

func (f *fixture) waitUntilNothingIsPrepared() {
	f.t.Helper()
	f.waitUntil("no transaction is prepared", func() bool {
		var dsns []string
		status, err := f.GetClusterStatus(f.ctx)
		require.NoError(f.t, err)
		for _, shard := range status.Shards {
			dsns = append(dsns, shard.GetPrimary().DSN)
		}
		names, err := faults.QueryColumn[string](f.ctx, dsns, "SELECT gid FROM pg_prepared_xacts WHERE prepared < now() - interval '0.2 s'")
		return err == nil && len(names) == 0
	})
}

// All transfers use the first router, which fails at each step while ranges are cut in both directions.
func TestCommit_RouterFailsAtEachStepDuringCuts(t *testing.T) {
	t.Parallel()
	for action, failpoints := range map[faults.Action][]string{faults.ActionKill: commitFailpoints, faults.ActionStop: selectFailpoints()} {
		t.Run(string(action), func(t *testing.T) {
			runScenario(t, faults.ClusterOptions{ExtraSchema: workload.AccountSchema, DatasetBytes: 2e6}, func(f *fixture) {
				require.NoError(t, workload.SeedAccounts(f.ctx, f.RouterDSNs[0]))
				require.NoError(t, f.StartLoad(f.ctx, workload.Config{DSNs: f.RouterDSNs[:1], TransferRate: 100}))
				f.runScript("start --wait; verify; cutover --percent 50")
				prober, startTime := f.StartProber(f.ctx), history.GetTime()
				for index, failpoint := range failpoints {
					script := fmt.Sprint("cutover --percent ", 50+6*(index+1))
					if index == len(failpoints)/2 {
						script = "rollback; " + script
					}
					waitForScript := f.startScript(script)
					_, err := f.View.WaitUntil(f.ctx, func(state *shardmap.State) bool { return state.Map.Move.Cut != nil })
					require.NoError(t, err)
					resume := f.armFailpoint(failpoint, action)()
					f.waitUntilNothingIsPrepared() // Also while the router is stopped.
					if action == faults.ActionStop {
						f.waitForDuration(5 * time.Second)
					}
					resume()
					waitForScript()
					f.waitUntilHealthy()
				}
				f.runScript("cutover; retire --yes")
				probes := prober.Stop()
				f.requireShortWaits(probes, startTime)
				f.requireMatch(probes...)
			})
		})
	}
}

// startCrossShardInsert inserts a record on shard A, the coordinator, and one on the other old shard, through the
// first router. finish waits for the reply, and requires that it is consistent with both or neither being stored.
func (f *fixture) startCrossShardInsert(firstID int64) (finish func() (isStored bool)) {
	conn, result := f.openConnection(f.RouterDSNs[0]), make(chan error, 1)
	go func() {
		_, err := conn.Exec(f.ctx, fmt.Sprintf("%s; INSERT INTO records (customer_id, tenant_id, account_id, id) VALUES (%d, 1, 1, %d)",
			f.formatInsert(firstID), f.Dataset.FindCustomer(1, 1), firstID+1))
		result <- err
	}()
	return func() bool {
		f.t.Helper()
		err, reader := <-result, f.openConnection(f.RouterDSNs[1])
		countRecords := func() int64 {
			return f.queryInteger(reader, "SELECT count(*) FROM records WHERE id IN ($1, $2)", firstID, firstID+1)
		}
		if err == nil {
			require.EqualValues(f.t, 2, countRecords(), "an acknowledged transaction is visible at once")
		}
		f.waitUntilHealthy()
		f.waitUntilNothingIsPrepared()
		recordCount := countRecords()
		f.t.Logf("%d records are stored after the reply %v", recordCount, err)
		if recordCount != 0 {
			require.EqualValues(f.t, 2, recordCount)
			require.NotEqual(f.t, "40001", postgres.GetSQLState(err))
			f.totals[firstID], f.totals[firstID+1] = 0, 0
		}
		return recordCount != 0
	}
}

// The router is stopped at each step while a primary crashes and a cutover needs the ranges that the transaction has locked.
func TestCommit_PrimaryFailsAtEachStep(t *testing.T) {
	t.Parallel()
	for shardIndex, name := range []string{"coordinator", "participant"} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, faults.ClusterOptions{DatasetBytes: 2e6}, func(f *fixture) {
				f.runScript("start --wait; verify")
				shard := f.View.GetState().Map.Current.Shards[shardIndex]
				prober, startTime := f.StartProber(f.ctx), history.GetTime()
				for index, failpoint := range selectFailpoints() {
					waitUntilReached := f.armFailpoint(failpoint, faults.ActionStop)
					finish := f.startCrossShardInsert(int64(2 * index))
					resume := waitUntilReached()
					f.requireFault(faults.Kill(f.SelectInstance(f.getPrimary(shard))))
					waitForScript := f.startScript("cutover")
					f.waitForDuration(soakDuration)
					resume()
					if isStored := finish(); slices.Index(commitFailpoints, failpoint) >= slices.Index(commitFailpoints, "twophase-decided") {
						require.True(t, isStored, failpoint)
					}
					waitForScript()
					f.runScript("rollback")
				}
				probes := prober.Stop()
				f.requireShortWaits(probes, startTime)
				f.requireMatch(probes...)
			})
		})
	}
}

// writeReferenceRowPastAStoppedRouter requires that the write of the first router, which is stopped before its decision, has no effect.
func (f *fixture) writeReferenceRowPastAStoppedRouter(failpoint string) {
	f.t.Helper()
	stopped, running, result := f.openConnection(f.RouterDSNs[0]), f.openConnection(f.RouterDSNs[1]), make(chan error, 1)
	waitUntilReached := f.armFailpoint(failpoint, faults.ActionStop)
	go func() {
		result <- stopped.PgConn().Exec(f.ctx, "UPDATE currencies SET name = 'abandoned' WHERE code = 'EUR'").Close()
	}()
	resume := waitUntilReached()
	startTime := time.Now()
	f.executeSQL(running, "UPDATE currencies SET name = name WHERE code = 'EUR'")
	f.t.Logf("a reference write waited %s for a router that is stopped at %s", time.Since(startTime), failpoint)
	resume()
	require.Error(f.t, <-result)
	for _, shard := range f.View.GetState().Map.Current.Shards {
		require.Zero(f.t, f.queryInteger(f.connectPrimary(shard), "SELECT count(*) FROM public.currencies WHERE name = 'abandoned'"))
	}
}

// The router dies before or after the decision. Then either the agent dies before it acts on it, or no controller runs.
func TestCommit_AgentsResolve(t *testing.T) {
	runScenario(t, faults.ClusterOptions{DatasetBytes: 2e6}, func(f *fixture) {
		for index, failpoint := range []string{"twophase-prepared", "twophase-decided"} {
			waitForAgent := f.armFailpoint("twophase-resolving", faults.ActionKill)
			waitForRouter := f.armFailpoint(failpoint, faults.ActionKill)
			finish := f.startCrossShardInsert(int64(4 * index))
			waitForRouter()
			waitForAgent()
			require.Equal(t, index == 1, finish(), failpoint)

			var controllers []faults.Selector
			for _, controller := range f.ListControllers() {
				controllers = append(controllers, faults.SelectNode(controller))
			}
			participant := f.connectPrimary(f.View.GetState().Map.Current.Shards[1])
			waitForRouter = f.armFailpoint(failpoint, faults.ActionKill)
			f.executeSQL(f.openConnection(f.RouterDSNs[0]), "SELECT FROM records")
			resumeControllers := f.requireFault(faults.Pause(faults.SelectAny(controllers...)))
			finish = f.startCrossShardInsert(int64(4*index + 2))
			waitForRouter()
			f.waitUntil("the agent has resolved the transaction", func() bool {
				return f.queryInteger(participant, "SELECT count(*) FROM pg_prepared_xacts") == 0
			})
			resumeControllers()
			require.Equal(t, index == 1, finish(), failpoint)
		}
		f.writeReferenceRowPastAStoppedRouter("twophase-recorded")
		f.writeReferenceRowPastAStoppedRouter("twophase-prepared")
		f.requireMatch()
	})
}
