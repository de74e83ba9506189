package faults_test

import (
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/demo/history"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/test/faults"
)

// With $PGREKEY_TEST_FULL_SIZE, the lag is 60 s.
func TestStream_LaggingSourceFreezesNothing(t *testing.T) {
	lag := 4 * time.Second
	if isFullSize {
		lag = time.Minute
	}
	runLoadedScenario(t, func(f *fixture) {
		f.runScript("start --wait; verify")
		const versionQuery = "SELECT sum(version)::bigint FROM pgrekey.range_state"
		conn := f.connectPrimary(f.shardA)
		versionSum := f.queryInteger(conn, versionQuery)
		walsenderPID := f.queryInteger(conn, "SELECT active_pid FROM pg_replication_slots WHERE slot_type = 'logical' AND NOT temporary")
		resumeWalsender := f.requireFault(faults.Pause(func(process procfs.Proc) bool { return int64(process.PID) == walsenderPID }))
		prober, startTime := f.StartProber(f.ctx).AddOtherKinds(f.ctx), history.GetTime()
		waitForCutover := f.startScript("cutover")

		f.waitUntil("the source lags and blocks the cutover", func() bool {
			require.Nil(t, f.View.GetState().Map.Move.Cut)
			return f.getSource(f.shardA).LagSeconds >= lag.Seconds() && f.getStatus().BlockedReason != ""
		})
		text, err := f.RunCommand(f.ctx, "reshard", "status")
		require.NoError(t, err)
		t.Logf("\n%s", text)
		require.Regexp(t, `blocked +waiting for the stream of shard `+f.shardA, string(text))
		require.Regexp(t, `not converging +forward stream of `+f.shardA+`: .*walsender`, string(text))
		require.Regexp(t, f.shardA+` +forward +streaming +[0-9.]+ s +[1-9][0-9]* +[0-9]+ +0 .* no\n`, string(text))
		require.Zero(t, f.getStatus().MaxWritePauseMS)
		require.Equal(t, versionSum, f.queryInteger(conn, versionQuery), "a range changed its mode")

		resumeWalsender()
		waitForCutover()
		probes := prober.Stop()
		wait, _ := faults.FindLongestWait(probes, startTime, history.GetTime(), func(faults.Probe) bool { return true })
		require.LessOrEqual(t, wait, tempcluster.WriteWaitLimit)
		require.EqualValues(t, 1, f.waitForSource(f.shardA).Generation)
		f.requireMatch(probes...)
	})
}
