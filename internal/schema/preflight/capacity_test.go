package preflight_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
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
	// 5.3 s are fixed. One core needs 1.5 s to load two replicas of 20 MB, and 0.1 s to verify one.
	require.InDelta(t, 6.9, checked.EstimatedSeconds, 0.5)
	require.InEpsilon(t, 3*115e6, checked.EstimatedDiskBytes, 0.2)
	_, err = check("second", 100e6, false)
	requireProblems(t, err, "the disk of a has 100 MB free", "the disk of b has")
	_, err = check("first", 200e6, false)
	requireProblems(t, err, "the disk of a, b has")
	_, err = check("first", 0, true)
	require.NoError(t, err)

	// A replica that has a large disk to itself keeps up to 64 GiB of WAL.
	large := *plan
	large.ShardedDiskBytes = 100e9
	require.NoError(t, large.CheckCapacity(groups, map[string]preflight.HostCapacity{"a": {DiskID: "a", DiskBytes: 4e12, CoreCount: 1}}, true))
	require.InEpsilon(t, 3*(100e9+64<<30), large.EstimatedDiskBytes, 0.05)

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

func TestPlan_CheckCapacity_StatesCostsAndRetention(t *testing.T) {
	t.Parallel()
	cluster := createCluster(t, postgrestest.StartServers(t, 1), "shop", customerKey, createItemsSQL+`);
		CREATE TABLE visits AS SELECT n AS customer_id, n AS tenant_id, n AS account_id FROM generate_series(1::bigint, 1000) AS n`)
	plan, err := cluster.createPlan(t, preflight.Request{ShardCount: 1, KeyColumns: accountKey})
	require.NoError(t, err)
	source := &plan.Costs.Sources[0]
	require.InDelta(t, 16<<30, source.RetentionBytes, 0)
	source.WALBytesPerSecond, plan.Costs.KeylessTables[0].MaxShardBytes = 200e6, 25e9
	require.NoError(t, plan.CheckCapacity(nil, nil, false))
	var text strings.Builder
	require.NoError(t, plan.WriteText(&text))
	for _, expected := range []string{
		`shard1_000 +200 MB/s +1.4 minutes \(17 GB\) +primary`, `"public"."visits" +25 GB +1m40s`, `copy .* 52m5s +scans`,
		`verify .* 88 kB +3m16s`, `retire .* 88 kB +3m16s`, "retention of shard1_000 is under 10 minutes",
	} {
		require.Regexp(t, expected, text.String())
	}

	source.RetentionBytes = 100e6
	requireProblems(t, plan.CheckCapacity(nil, nil, false), "a slot may retain 100 MB of WAL")
	plan.SourceHosts = map[string]string{source.Shard: "a"}
	plan.SizeRetention(map[string]preflight.HostCapacity{"a": {FreeDiskBytes: 2.4e12}})
	require.NoError(t, plan.CheckCapacity(nil, nil, false))
	require.InDelta(t, 100, *source.RetentionMinutes, 0.01)
}
