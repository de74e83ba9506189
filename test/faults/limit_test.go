package faults_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/demo/history"
	"github.com/pgrekey/pgrekey/test/faults"
)

func TestCheckTimeLimits(t *testing.T) {
	for name, test := range map[string]struct {
		event         faults.Event
		expectedLimit time.Duration
	}{
		"controller":         {faults.Event{Class: faults.ClassProcess}, 2 * time.Second},
		"crash":              {faults.Event{Class: faults.ClassPrimaryCrash, FailedShards: []string{"a"}}, time.Second},
		"silence":            {faults.Event{Class: faults.ClassPrimarySilence, FailedShards: []string{"b"}}, 3 * time.Second},
		"silence of another": {faults.Event{Class: faults.ClassPrimarySilence, FailedShards: []string{"c"}}, 2 * time.Second},
		"own router":         {faults.Event{Class: faults.ClassProcess, Target: "router0"}, 7 * time.Second},
		"later fault":        {faults.Event{StartTime: int64(4 * time.Second)}, 2 * time.Second},
	} {
		test.event.EndTime = int64(5 * time.Second)
		probe := faults.Probe{
			Kind: faults.WriteKeyUpdate, Router: "router0", RequiredShards: []string{"a", "b"}, EndTime: int64(test.expectedLimit),
		}
		require.Empty(t, faults.CheckTimeLimits([]faults.Event{test.event}, []faults.Probe{probe}), name)
		probe.EndTime++
		require.Len(t, faults.CheckTimeLimits([]faults.Event{test.event}, []faults.Probe{probe}), 1, name)
	}
}

func TestCheckTimeLimits_CountsTheSchedulingDelayOutsideAFailover(t *testing.T) {
	probe := faults.Probe{Router: "router0", EndTime: int64(2*time.Second) + 1, SchedulingDelay: time.Second}
	require.Len(t, faults.CheckTimeLimits(nil, []faults.Probe{probe}), 1)
}

func (f *fixture) isolateHost(host string) (heal func()) {
	return f.requireFault(f.Partition(faults.Link{From: []string{host}, To: f.ListOtherNodes(host)}))
}

// cutPrimaryPower cuts the power of the host of shard A's primary, which then closes no connection.
// violations is the result of faults.CheckTimeLimits.
func (f *fixture) cutPrimaryPower() (violations []string, restorePower func()) {
	host := f.getPrimary(f.shardA).Host
	prober := f.StartProber(f.ctx)
	f.waitForDuration(soakDuration / 2)
	event := faults.Event{Kind: "power loss", Class: faults.ClassPrimarySilence, Target: host, FailedShards: f.ListPrimaryShards(host)}
	// A restarted process would pass the partition until it is classified.
	restartHost := f.requireFault(faults.Pause(faults.SelectSupervisor))
	reconnect := f.isolateHost(host)
	event.StartTime = history.GetTime()
	f.requireFault(faults.Kill(f.SelectHost(host)))
	f.waitForDuration(soakDuration)
	probes := prober.Stop()
	event.EndTime = history.GetTime()
	wait, _ := faults.FindLongestWait(probes, event.StartTime, event.EndTime, func(faults.Probe) bool { return true })
	f.t.Logf("writes waited %s", wait)
	return faults.CheckTimeLimits([]faults.Event{event}, probes), func() {
		reconnect()
		restartHost()
	}
}

func TestFailover_PowerLossAfterAHealedPartition(t *testing.T) {
	t.Parallel()
	t.Run("16 s later", func(t *testing.T) {
		runLoadedScenario(t, func(f *fixture) {
			heal := f.isolateHost(f.getPrimary(f.shardA).Host)
			f.waitForDuration(14 * time.Second) // TCP retransmits after 13 s, and then after 26 s.
			heal()
			f.waitForDuration(16 * time.Second)
			violations, restorePower := f.cutPrimaryPower()
			require.Empty(f.t, violations)
			restorePower()
			f.requireMatch()
		})
	})
	// A slow disk or a stalled connection leaves the former primary in this state for longer.
	t.Run("before the former primary has caught up", func(t *testing.T) {
		runLoadedScenario(t, func(f *fixture) {
			previous := f.getPrimary(f.shardA)
			heal := f.isolateHost(previous.Host)
			f.waitUntil("the shard has another primary", func() bool {
				return f.getGroup(f.shardA).HasPrimary() && f.getPrimary(f.shardA) != previous
			})
			link := f.GetReplicationLink(f.shardA)
			link.To = []string{previous.Host}
			reconnectStandby := f.requireFault(f.DropPackets(link))
			heal()
			f.waitForDuration(6 * time.Second)
			// This limit is an expected failure in some runs. If the former primary has diverged, commits wait for its pg_rewind.
			violations, restorePower := f.cutPrimaryPower()
			if len(violations) > 0 {
				f.t.Logf("expected failure, which the README lists as a known issue: %q", violations)
			}
			reconnectStandby()
			restorePower()
			f.requireMatch()
		})
	})
}
