package preflight_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/postgres/postgrestest"
	"github.com/pgrekey/pgrekey/internal/preflight"
	"github.com/pgrekey/pgrekey/internal/shardmap"
)

func TestPlan_CheckCapacity(t *testing.T) {
	t.Parallel()
	cluster := createCluster(t, postgrestest.StartServers(t, 1), "shop", customerKey,
		createItemsSQL+", body text); INSERT INTO items SELECT n, n, n, n, repeat('x', 1000) FROM generate_series(1, 20000) AS n")
	plan, err := cluster.createPlan(t, preflight.Request{ShardCount: 1, KeyColumns: accountKey})
	require.NoError(t, err)
	groups := []*shardmap.Group{{Name: plan.Target.Shards[0], Replicas: []shardmap.Replica{{Host: "a"}, {Host: "b"}, {Host: "silent"}}}}
	// One replica needs 67 MB for the instance, and about 24 MB each for the table and its WAL.
	check := func(secondDisk string, freeBytes int64, ignoresDiskSpace bool) (preflight.Plan, error) {
		checked := *plan
		checked.Throttle.MinRate = shardmap.UnlimitedRate
		err := checked.CheckCapacity(groups, map[string]preflight.HostCapacity{
			"a": {DiskID: "first", FreeDiskBytes: freeBytes, CoreCount: 1}, "b": {DiskID: secondDisk, FreeDiskBytes: freeBytes, CoreCount: 1},
		}, ignoresDiskSpace)
		return checked, err
	}
	checked, err := check("second", 200e6, false)
	require.NoError(t, err)
	requireSubstrings(t, checked.Warnings, []string{"not checked on silent"})
	// 7.1 s are fixed. One core needs 1.9 s to load two replicas of 20 MB, and 0.2 s to verify one.
	require.InDelta(t, 8.4, checked.EstimatedSeconds, 0.5)
	require.InEpsilon(t, 3*115e6, checked.EstimatedDiskBytes, 0.2)
	_, err = check("second", 100e6, false)
	requireProblems(t, err, "the disk of a has 100 MB free", "the disk of b has")
	_, err = check("first", 200e6, false)
	requireProblems(t, err, "the disk of a, b has")
	_, err = check("first", 0, true)
	require.NoError(t, err)

	limits := plan.ComputeReplicaLimits(groups, map[string]preflight.HostCapacity{
		"a": {DiskID: "shared", FreeDiskBytes: 1150e6}, "b": {DiskID: "shared", FreeDiskBytes: 1150e6}, "c": {FreeDiskBytes: 1150e6},
	})
	require.InEpsilon(t, 10, limits["c"], 0.2)
	require.InEpsilon(t, limits["c"]/2, limits["a"], 0.001)
}

func TestParseMaxWALBytes(t *testing.T) {
	t.Parallel()
	for value, expected := range map[string]float64{"512MB": 512 << 20, "2 GB": 2 << 30, "1024": 1 << 30, "65536kB": 64 << 20, "much": 0} {
		require.InDelta(t, expected, preflight.ParseMaxWALBytes(map[string]string{"Max_WAL_Size": value}), 0, value)
	}
}
