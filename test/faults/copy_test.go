package faults_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/test/faults"
)

func TestCopy_ResumesAfterATargetCrashAndALostReplyDespiteSourceTimeouts(t *testing.T) {
	runScenario(t, faults.ClusterOptions{DatasetBytes: 100e6}, func(f *fixture) {
		f.startLoad()
		for _, shard := range f.View.GetState().Map.Current.Shards {
			conn := f.connectPrimary(shard)
			f.executeSQL(conn, "ALTER ROLE ALL SET statement_timeout = '50ms'; ALTER ROLE ALL SET idle_in_transaction_session_timeout = '50ms'")
		}
		f.runScript("start; pause")
		f.waitUntil("the copy has begun", func() bool { return f.getSource(f.shardA).State == workflow.StateCopying })
		f.waitUntilHealthy()

		// One target's agent stops between a commit and its reply. The other targets crash, and then that agent.
		waitUntilReached := f.armFailpoint("chunk-committed", faults.ActionStop)
		f.runScript("resume")
		waitUntilReached()
		stoppedHost := f.findStoppedAgent()
		for _, shard := range f.listNewShards() {
			if primary := f.getPrimary(shard); primary.Host != stoppedHost {
				f.requireFault(faults.Kill(f.SelectPostmaster(primary)))
			}
		}
		f.requireFault(faults.Kill(faults.SelectNode(stoppedHost)))
		f.runScript("start --wait; verify")
		// The new shards have the timeouts as settings of their database.
		for _, shard := range f.View.GetState().Map.ListShards() {
			f.executeSQL(f.connectPrimary(shard), "ALTER ROLE ALL RESET ALL; ALTER DATABASE "+f.View.GetState().Map.Database+" RESET ALL")
		}
		f.requireMatchAfterCutoverAndAbort()
	})
}

func (f *fixture) findStoppedAgent() (stoppedHost string) {
	f.t.Helper()
	f.waitUntil("an agent is stopped", func() bool {
		for _, host := range f.ListHosts() {
			agents, err := faults.ListProcesses(faults.SelectNode(host))
			require.NoError(f.t, err)
			if stat, _ := agents[0].Stat(); stat.State == "T" {
				stoppedHost = host
			}
		}
		return stoppedHost != ""
	})
	return stoppedHost
}

func TestCopy_CrashAtNinetyPercentRepeatsAtMostTenPercent(t *testing.T) {
	t.Parallel()
	const datasetBytes = 1e9
	killPrimary := func(f *fixture, shard string) { f.requireFault(faults.Kill(f.SelectPostmaster(f.getPrimary(shard)))) }
	for name, crash := range map[string]func(f *fixture, source string){
		"agent": func(f *fixture, source string) {
			f.requireFault(faults.Kill(faults.SelectNode(f.getPrimary(source).Host)))
		},
		"source primary":  killPrimary,
		"target primary":  func(f *fixture, _ string) { killPrimary(f, f.listNewShards()[0]) },
		"source failover": (*fixture).replacePrimary,
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, faults.ClusterOptions{DatasetBytes: datasetBytes}, func(f *fixture) {
				f.startLoad()
				f.runScript("start; pause")
				f.waitUntil("the copy has begun", func() bool { return f.getSource(f.shardA).State == workflow.StateCopying })
				f.waitUntilHealthy()
				if strings.HasPrefix(name, "source") {
					f.waitUntilSlotsSurviveAFailover()
				}
				counter := readCounter{}
				require.NoError(t, f.client.SetPaused(f.ctx, false))
				var status *workflow.Status
				waitForStatus := func(description string, condition func() bool) {
					f.waitUntil(description, func() bool {
						status = f.getStatus()
						counter.recordStatus(status)
						return condition()
					})
				}
				waitForStatus("90% is copied", func() bool { return status.CopiedBytes >= datasetBytes*0.9 })
				// The source that has read least is still copying.
				crash(f, slices.MinFunc(status.Sources, func(a, b workflow.SourceStatus) int { return cmp.Compare(a.ReadBytes, b.ReadBytes) }).Shard)
				crashBytes := status.CopiedBytes
				waitForStatus("the move is streaming", func() bool { return status.Phase == tempcluster.PhaseStreaming })

				summary := fmt.Sprintf("crashed at %d of %d bytes; read %d bytes; the sources are %+v",
					crashBytes, status.CopiedBytes, counter.sumBytes(), status.Sources)
				t.Log(summary)
				require.Less(t, crashBytes, status.CopiedBytes, "the copy ended before the crash")
				require.LessOrEqual(t, counter.sumBytes(), status.CopiedBytes*11/10, summary)
				f.requireMatchAfterCutoverAndAbort()
			})
		})
	}
}

// readCounter has, by shard, the read_bytes of each of its readers. The field restarts at 0 with every reader.
type readCounter map[string][]int64

func (c readCounter) recordStatus(status *workflow.Status) {
	for _, source := range status.Sources {
		if source.Direction != "forward" || source.Generation == 0 {
			continue
		}
		readers := c[source.Shard]
		if len(readers) == 0 || source.ReadBytes < readers[len(readers)-1] {
			readers = append(readers, 0)
		}
		readers[len(readers)-1], c[source.Shard] = source.ReadBytes, readers
	}
}

func (c readCounter) sumBytes() (sum int64) {
	for _, readers := range c {
		for _, byteCount := range readers {
			sum += byteCount
		}
	}
	return sum
}

// waitUntilSlotsSurviveAFailover makes the result independent of the speed of the copy. A failover before that repeats a source's copy.
func (f *fixture) waitUntilSlotsSurviveAFailover() {
	f.t.Helper()
	// Unaided, PostgreSQL needs two records of the running transactions, which it writes at this interval.
	const unaidedDuration = 15 * time.Second
	startTime := time.Now()
	for _, shard := range f.View.GetState().Map.Current.Shards {
		f.waitForSpareSlots(shard)
	}
	f.t.Logf("the standbys have the slots after %s", time.Since(startTime))
	require.Less(f.t, time.Since(startTime), unaidedDuration)
}
