package faults_test

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/cluster/etcdstore"
	"github.com/pgrekey/pgrekey/internal/demo/history"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/test/faults"
	"github.com/pgrekey/pgrekey/test/harness"
)

// TestMove_SeededFaults is the short set. bench/faults runs the same moves for any seed.
func TestMove_SeededFaults(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 3; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runInSandbox(t, func() {
				result := faults.RunMove(interruptContext, faults.MoveOptions{
					Binary: os.Getenv(binaryVariable), Seed: seed, Kinds: faults.Kinds, OutputDirectory: harness.CreateEvidenceDirectory(t),
				})
				t.Log(result.FormatDetails())
				require.True(t, result.HasPassed())
				require.GreaterOrEqual(t, len(result.Events), 10)
			})
		})
	}
}

// The second router has no map throughout, so the checker finds anything that it serves or applies from a stale one.
func TestCut_ControllerFailsAfterEachStepWhileARouterIsStale(t *testing.T) {
	t.Parallel()
	for _, action := range []faults.Action{faults.ActionKill, faults.ActionStop} {
		t.Run(string(action), func(t *testing.T) {
			runLoadedScenario(t, func(f *fixture) {
				f.runScript("start --wait; verify; cutover --percent 10")
				healthyRouter, staleRouter := f.ListRouters()[0], f.ListRouters()[1]
				reconnectRouter := f.requireFault(f.Partition(faults.Link{From: []string{staleRouter}, To: f.ListControllers()}))
				prober := f.StartProber(f.ctx).AddOtherKinds(f.ctx)
				intervals := map[string][2]history.Time{}
				for _, failpoint := range faults.CutFailpoints {
					for _, script := range []string{"cutover --percent 30", "rollback"} {
						startTime := history.GetTime()
						f.failControllerDuring(script, failpoint, action)
						intervals[script+" at "+failpoint] = [2]history.Time{startTime, history.GetTime()}
					}
				}
				f.runScript("cutover; sleep 1s")
				reconnectRouter()
				probes := prober.Stop()
				for name, interval := range intervals {
					wait, isFound := faults.FindLongestWait(probes, interval[0], interval[1], func(probe faults.Probe) bool {
						return probe.Router == healthyRouter
					})
					t.Logf("%s: writes waited %s", name, wait)
					require.True(t, isFound, name)
					require.LessOrEqual(t, wait, tempcluster.WriteWaitLimit, name)
				}
				f.requireMatch(probes...)
				f.startLoad()
				f.requireMatchAfterCutoverAndAbort()
			})
		})
	}
}

func (f *fixture) failControllerDuring(script, failpoint string, action faults.Action) {
	waitUntilReached := f.armFailpoint(failpoint, action)
	waitForScript := f.startScript(script)
	resume := waitUntilReached()
	if action == faults.ActionStop {
		f.waitForDuration(tempcluster.WriteWaitLimit + 500*time.Millisecond)
	}
	resume()
	waitForScript()
	f.waitUntilHealthy()
}

func TestCluster_ApplicationsRunWhileAllControllersAreDown(t *testing.T) {
	runLoadedScenario(t, func(f *fixture) {
		f.runScript("start --wait; cutover --percent 50")
		restartControllers := f.requireFault(faults.Pause(faults.SelectSupervisor))
		for _, controller := range f.ListControllers() {
			f.requireFault(faults.Kill(faults.SelectNode(controller)))
		}
		f.waitForDuration(5 * time.Second)
		f.StopLoad()
		f.startLoad() // New connections work too.
		f.waitForDuration(5 * time.Second)
		_, err := f.FindLeader(f.ctx)
		require.Error(t, err)

		restartControllers()
		f.runScript("cutover")
		dsns, err := f.ListOwnerDSNs(f.ctx)
		require.NoError(t, err)
		report, err := f.CheckHistory(f.ctx, dsns) // It allows no client error.
		require.NoError(t, err)
		require.True(t, report.HasPassed(), report.String())
		f.startLoad()
		f.requireMatchAfterCutoverAndAbort()
	})
}

// etcd's own listener would open only when a lost first proposal is repeated, 5.8 s after some restarts.
func TestController_ServesTheMapOnceItHasRejoined(t *testing.T) {
	runScenario(t, faults.ClusterOptions{}, func(f *fixture) {
		for iteration := range 30 {
			leader, err := f.FindLeader(f.ctx)
			require.NoError(t, err)
			controller := f.Config.Controllers[slices.Index(f.ListControllers(), leader)]
			if iteration%3 == 0 {
				f.requireFault(faults.Kill(faults.SelectNode(controller.Name)))
			} else { // Only a controller without its recorded disk rejoins as a learner.
				f.requireFault(f.GetControllerDisk(controller.Name).Wipe())
			}
			f.waitForDuration(soakDuration / 2)
			f.waitUntilHealthy()
			cluster := *f.Config.Cluster
			cluster.Controllers = []config.Controller{controller}
			store, err := etcdstore.Open(&config.Node{Cluster: &cluster, Credentials: f.Config.Credentials}, slog.New(slog.DiscardHandler))
			require.NoError(t, err)
			ctx, cancel := context.WithTimeout(f.ctx, 3*time.Second)
			_, err = store.LoadState(ctx)
			cancel()
			store.Close()
			require.NoError(t, err, controller.Name)
		}
	})
}
