package preflight

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/sql/shadow"
)

func TestPlan_CountUsableCores(t *testing.T) {
	t.Parallel()
	plan := &Plan{Target: &shardmap.Layout{Shards: []string{"a", "b", "c", "d"}}}
	var groups []*shardmap.Group
	for _, host := range []string{"first", "second", "second", "third"} {
		groups = append(groups, &shardmap.Group{Replicas: []shardmap.Replica{{Host: host}}})
	}
	hosts := map[string]HostCapacity{
		"first": {MachineID: "1", CoreCount: 8}, "second": {MachineID: "2", CoreCount: 6}, "third": {MachineID: "2", CoreCount: 6},
	}
	require.InDelta(t, 8, plan.countUsableCores(groups, hosts), 0)
	require.Zero(t, plan.countUsableCores(groups, nil))
}

func TestPlan_CheckCPU(t *testing.T) {
	t.Parallel()
	checkCPU := func(usable, before, after float64) error {
		return (&Plan{UsableCoreCount: usable, Traffic: &shadow.Report{
			CoreCountBefore: before, CoreCountAfter: after,
			Findings: []shadow.Finding{{Statements: []string{"TABLE a"}, CoreCount: 1}, {Statements: []string{"TABLE b"}, CoreCount: 7}},
		}}).CheckCPU()
	}
	require.ErrorContains(t, checkCPU(10, 1, 9), "at least 9.0 cores on the new primaries, which have 10; `TABLE b` needs 7.0")
	require.NoError(t, checkCPU(10, 1, 8))
	require.NoError(t, checkCPU(10, 12, 9), "a move that lowers the load is a remedy")
	require.NoError(t, checkCPU(0, 1, 9), "unknown machines")
}
