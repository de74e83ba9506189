package faults_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/test/faults"
)

// wipeControllers crashes all controllers at once, and restarts them with empty disks. The nodes of alsoCrashed keep theirs.
func (f *fixture) wipeControllers(alsoCrashed ...faults.Selector) {
	f.t.Helper()
	defer f.requireFault(faults.Pause(faults.SelectSupervisor))()
	for _, name := range f.ListControllers() {
		alsoCrashed = append(alsoCrashed, faults.SelectNode(name))
	}
	f.requireFault(faults.Kill(faults.SelectAny(alsoCrashed...)))
	for _, name := range f.ListControllers() {
		require.NoError(f.t, os.RemoveAll(filepath.Join(f.Config.DataDirectory, name)))
	}
}

// restoreMap requires that the test's own view, which has survived, gets a higher epoch and higher terms for the same groups.
func (f *fixture) restoreMap() {
	f.t.Helper()
	lost := f.View.GetState()
	_, err := f.RunCommand(f.ctx, "cluster", "restore")
	require.NoError(f.t, err)
	restored, err := f.View.WaitUntil(f.ctx, func(state *shardmap.State) bool { return state.Settings.StoreID != lost.Settings.StoreID })
	require.NoError(f.t, err)
	require.Greater(f.t, restored.Map.Epoch, lost.Map.Epoch)
	for name, group := range lost.Groups {
		require.Contains(f.t, restored.Groups, name)
		require.Greater(f.t, restored.Groups[name].Term, group.Term, name)
	}
}

// interruptScript cancels script when interrupt returns.
func (f *fixture) interruptScript(script string, interrupt func()) {
	ctx, cancel := context.WithCancel(f.ctx)
	defer f.runInBackground(func() error {
		_ = f.RunScript(ctx, script) // It fails with its controllers.
		return nil
	})()
	defer cancel()
	interrupt()
}

// restoreDuringCut loses the map while the leader is stopped at failpoint.
func (f *fixture) restoreDuringCut(script, failpoint string, doAgentsSurvive bool) {
	f.t.Helper()
	var agents []faults.Selector
	for _, host := range f.ListHosts() {
		if !doAgentsSurvive {
			agents = append(agents, faults.SelectNode(host))
		}
	}
	waitUntilReached := f.armFailpoint(failpoint, faults.ActionStop)
	f.interruptScript(script, func() {
		waitUntilReached()
		f.wipeControllers(agents...)
	})
	f.restoreMap()
	f.waitUntil("the cut is finished", func() bool { return f.View.GetState().Map.Move.Cut == nil })
}

// restoreAtPhaseChanges loses the map changeCount times, each between the copy of the next phase and its compare-and-set.
func (f *fixture) restoreAtPhaseChanges(script string, changeCount int) {
	f.t.Helper()
	waitUntilReached := f.armFailpoint("phase-copied", faults.ActionStop)
	f.interruptScript(script, func() { waitUntilReached() })
	for index := range changeCount {
		waitUntilReached()
		if index+1 < changeCount {
			waitUntilReached = f.armFailpoint("phase-copied", faults.ActionStop)
		}
		f.wipeControllers()
		f.restoreMap()
	}
}

// The routers survive every loss, so the checker finds anything that they serve or apply from a lost map.
func TestRestore_AllControllersLoseTheirDisksDuringAMove(t *testing.T) {
	runScenario(t, faults.ClusterOptions{DatasetBytes: 2e6}, func(f *fixture) {
		f.startLoad()
		f.restoreAtPhaseChanges("start", 2)
		f.restoreDuringCut("cutover --percent 20", "cut-partly-closed", true)
		f.restoreDuringCut("cutover --percent 50", "cut-decided", false)
		f.runScript("cutover --percent 50")
		f.restoreDuringCut("rollback", "cut-closed", true)
		for _, failpoint := range faults.CutFailpoints {
			if isFullSize {
				f.runScript("rollback; cutover --percent 20")
				f.restoreDuringCut("cutover --percent 50", failpoint, false)
				f.restoreDuringCut("rollback", failpoint, false)
			}
		}

		// A migration with a write has committed on its coordinator and is prepared elsewhere, when every host restarts too.
		f.crashMigration("added", "BEGIN; CREATE TABLE added (name text); "+f.formatInsert(1)+"; COMMIT", outcomeAll, f.armTotalCrash())
		f.totals[1] = 0
		f.executeSQL(f.openConnection(f.RouterDSNs[1]), "INSERT INTO added VALUES ('routable')")

		f.runScript("cutover")
		f.restoreAtPhaseChanges("retire --yes", 2)
		f.waitUntil("the move is retired", func() bool { return f.getStatus().Phase == shardmap.PhaseRetired })
		require.True(t, f.GetInstanceDisk(f.getPrimary(f.shardA)).HasFile("PG_VERSION"), "a retired shard keeps its data")
		f.requireMatch()
	})
}

// armTotalCrash returns a function that waits for the decision of a two-phase commit, crashes all but the routers, and restores the map.
func (f *fixture) armTotalCrash() func() {
	waitUntilReached := f.armFailpoint("twophase-decided", faults.ActionStop)
	return func() {
		defer waitUntilReached()()
		var hosts []faults.Selector
		for _, host := range f.ListHosts() {
			hosts = append(hosts, f.SelectHost(host))
		}
		f.wipeControllers(hosts...)
		f.restoreMap()
	}
}
