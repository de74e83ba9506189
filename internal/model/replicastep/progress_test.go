package replicastep_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/replicastep"
)

func TestAttachment_RecordCheck(t *testing.T) {
	t.Parallel()
	attachment := replicastep.Attachment{CatchUpLSN: 100, ProgressTime: time.Unix(0, 0)}
	for _, check := range []struct {
		second      int64
		isStreaming bool
		replayLSN   uint64
		expected    replicastep.Progress
	}{
		{1, false, 10, replicastep.Unchanged},
		{4, true, 50, replicastep.Replaying},
		{8, false, 100, replicastep.Replaying},
		{20, true, 100, replicastep.CaughtUp},
		{25, false, 100, replicastep.Unchanged},
		{26, false, 100, replicastep.Stalled},
	} {
		require.Equal(t, check.expected, attachment.RecordCheck(time.Unix(check.second, 0), check.isStreaming, check.replayLSN), check.second)
	}
}

func TestBackoff_ChooseDelay(t *testing.T) {
	t.Parallel()
	var backoff replicastep.Backoff
	now := time.Unix(0, 0)
	for _, expected := range []int64{10, 20, 40, 80, 160, 320, 500, 500} {
		require.Equal(t, expected, backoff.ChooseDelay(now, 1, false, nil).Milliseconds())
	}
	require.Equal(t, 10*time.Millisecond, backoff.ChooseDelay(now, 1, false, &replicastep.Attachment{StartTime: now}))
	require.Equal(t, replicastep.CheckInterval, backoff.ChooseDelay(now, 1, true, nil))
	require.Equal(t, 10*time.Millisecond, backoff.ChooseDelay(now, 2, false, nil))
}
