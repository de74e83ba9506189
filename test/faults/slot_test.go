package faults_test

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/spareslot"
	"github.com/pgrekey/pgrekey/test/faults"
)

// waitForSpareSlots returns when the stream of shard would continue on each of its standbys.
func (f *fixture) waitForSpareSlots(shard string) {
	f.t.Helper()
	f.waitUntilHealthy()
	startTime := time.Now()
	status, err := f.GetClusterStatus(f.ctx)
	require.NoError(f.t, err)
	group := status.Shards[slices.IndexFunc(status.Shards, func(candidate tempcluster.Shard) bool { return candidate.Name == shard })]
	primary, err := pgx.ParseConfig(group.GetPrimary().DSN)
	require.NoError(f.t, err)
	for _, replica := range group.Replicas {
		standby, err := pgx.ParseConfig(replica.DSN)
		require.NoError(f.t, err)
		f.waitUntil("each standby of "+shard+" has a spare slot", func() bool {
			if replica.DSN == group.GetPrimary().DSN {
				return true
			}
			canTakeOver, _ := spareslot.CanTakeOver(f.ctx, primary, standby) // It fails while the agent advances the slot.
			f.waitForDuration(50 * time.Millisecond)
			return canTakeOver
		})
	}
	f.t.Logf("the spare slots of %s were usable %s after the cluster was healthy", shard, time.Since(startTime))
}

func TestFailover_CopiesNoSourceAgain(t *testing.T) {
	t.Parallel()
	for name, binDirectory := range map[string]string{"default version": "", "version 15": "/usr/lib/postgresql/15/bin"} {
		t.Run(name, func(t *testing.T) {
			if binDirectory != "" {
				if _, err := postgres.OpenInstallation(binDirectory); err != nil {
					t.Skip(err)
				}
				if faults.IsInSandbox() {
					require.NoError(t, os.Setenv(postgres.BinDirectoryVariable, binDirectory))
				}
			}
			runScenario(t, faults.ClusterOptions{DatasetBytes: 5e6}, (*fixture).failOverRepeatedly)
		})
	}
}

func (f *fixture) failOverRepeatedly() {
	f.startLoad()
	original := f.getPrimary(f.shardA)
	f.runScript("start; pause")
	f.waitForSource(f.shardA)
	f.waitForSpareSlots(f.shardA)
	f.failOverLosingARow(1)
	f.runScript("resume; start --wait; cutover --percent 50")

	// A rebuilt replica is promoted, and a new shard that owns ranges fails over.
	f.waitUntilHealthy()
	f.requireFault(f.GetInstanceDisk(original).Wipe())()
	f.waitForDuration(soakDuration)
	f.waitForSpareSlots(f.shardA)
	f.failBack(original)
	newShard := f.listNewShards()[0]
	f.waitForSpareSlots(newShard)
	f.replacePrimary(newShard)

	f.runScript("verify")
	for _, shard := range []string{f.shardA, newShard} {
		require.EqualValues(f.t, 1, f.waitForSource(shard).Generation, "%s was copied again", shard)
	}
	f.requireMatchAfterCutoverAndAbort()
}
