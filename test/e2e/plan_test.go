package e2e_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
)

func TestPlan_SavedPlanAndTenantCanary(t *testing.T) {
	f := startLoadedFixture(t)
	path := filepath.Join(t.TempDir(), "plan.yaml")
	runReshard := func(arguments ...string) (string, error) {
		output, err := f.RunCommand(t.Context(), append([]string{"reshard"}, arguments...)...)
		return string(output), err
	}
	f.runScript("plan --out " + path)
	_, err := runReshard("start", "--plan", path, "--shards", "2")
	require.ErrorContains(t, err, "none of the others can be")
	_, err = runReshard("start", "--plan", path, "--wait")
	require.NoError(t, err)

	output, err := runReshard("cutover", "--tenant", "10", "--dry-run")
	require.NoError(t, err)
	require.Regexp(t, `^tenant_id = 10 is in range.*\nOther values that move with it`, output)
	require.ErrorContains(t, f.tryScript("cutover --tenant -5"), "no row has tenant_id = -5")
	require.Zero(t, f.getMoveStatus().MovedRangeCount)
	f.runScript("cutover --tenant 10")
	status := f.getMoveStatus()
	require.Positive(t, status.MovedRangeCount)
	require.Less(t, status.MovedRangeCount, status.RangeCount/2)

	_, err = runReshard("run", "--plan", path)
	require.NoError(t, err)
	f.requireMatch(tempcluster.LayoutTarget, newShardCount)
}
