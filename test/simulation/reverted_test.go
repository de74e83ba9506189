package simulation_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// revertedFixes brings back earlier bugs, and removes rules of the protocols. Each path is below internal/.
// firstSeed only saves time: it is the first seed that failed, and the search continues from there.
var revertedFixes = []struct{ name, path, fixedCode, revertedCode, expectedViolation, firstSeed string }{
	{
		"journal/bugs/resolver-waits-after-failover.md", "shard/twophase/resolver.go",
		"return group != nil && group.HasPrimary() &&", "return false && group.HasPrimary() &&", "slow write", "823",
	},
	{
		"journal/bugs/no-election-during-rewind.md", "model/failover/decider.go",
		"rewindingCount++", "", "no recovery", "12",
	},
	{
		"journal/decisions/failover.md#old-disks", "model/failover/election.go",
		"return (vote.IsCaughtUp || vote.HasRecordedDisk) &&", "return (vote.HasData() || vote.HasRecordedDisk) &&", "lost commit", "6",
	},
	{
		"slow detection of a silent primary", "model/failover/decider.go",
		"silenceTimeout = 1500 * time.Millisecond", "silenceTimeout = 3 * time.Second", "slow write", "70",
	},
	{
		"cut without the drain", "model/cutover/protocol.go",
		"cluster.WaitForBarrier(ctx, shard, barrier,", "cluster.WaitForBarrier(ctx, shard, barrier/2,", "lost commit", "1",
	},
	{
		"cut that commits after a failed step", "model/cutover/protocol.go",
		"decision = shardmap.DecisionAborted", "", "two homes", "8",
	},
	{
		"decision that is deleted while a participant is absent", "shard/twophase/collector.go",
		"return preparedIDs[shard] == nil || ", "return ", "lost commit", "44",
	},
}

func TestRun_FindsTheBugOfARevertedFix(t *testing.T) {
	if testing.Short() {
		t.Skip("it compiles the simulation for each fix")
	}
	t.Parallel()
	for _, fix := range revertedFixes {
		t.Run(filepath.Base(fix.name), func(t *testing.T) {
			t.Parallel()
			path, err := filepath.Abs("../../internal/" + fix.path)
			require.NoError(t, err)
			source, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, 1, strings.Count(string(source), fix.fixedCode), "update fixedCode for %s", fix.path)
			revertedPath, overlayPath := filepath.Join(t.TempDir(), "reverted.go"), filepath.Join(t.TempDir(), "overlay.json")
			require.NoError(t, os.WriteFile(revertedPath, []byte(strings.Replace(string(source), fix.fixedCode, fix.revertedCode, 1)), 0o600))
			overlay, err := json.Marshal(map[string]map[string]string{"Replace": {path: revertedPath}})
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
			output, err := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlayPath, "-vet=off", "-count=1", "-failfast",
				"-run", "TestRun_KeepsThePromises", ".", "-workers", "1", "-first-seed", fix.firstSeed).CombinedOutput()
			require.Error(t, err, "no seed failed")
			_, violation, _ := strings.Cut(string(output), "violation: ")
			t.Log(violation)
			require.Contains(t, violation, fix.expectedViolation, "%s", output)
		})
	}
}
