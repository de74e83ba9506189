package applier

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCatchUpState_ChooseStep(t *testing.T) {
	t.Parallel()
	index, other, scan := []pendingStatement{{IsIndex: true}}, []pendingStatement{{}}, []pendingStatement{{LookupScan: &lookupScanPosition{}}}
	for name, test := range map[string]struct {
		state    catchUpState
		expected catchUpStep
	}{
		"no complete copy":                        {catchUpState{}, stepWait},
		"an index needs every copy":               {catchUpState{drainingCount: 1, pending: index}, stepWait},
		"an index precedes the drain":             {catchUpState{drainingCount: 2, pending: index}, stepRunStatement},
		"an index waits for a migration":          {catchUpState{drainingCount: 2, pending: index, hasMigration: true}, stepWaitForMigration},
		"a foreign key follows the drain":         {catchUpState{drainingCount: 2, pending: other}, stepDrain},
		"the inbox was empty":                     {catchUpState{drainingCount: 2, pending: other, isDrained: true}, stepRunStatement},
		"a restart does not drain during a scan":  {catchUpState{drainingCount: 2, pending: scan}, stepRunStatement},
		"a recopy does not drain during a scan":   {catchUpState{drainingCount: 1, pending: scan}, stepWait},
		"a complete schema needs no other source": {catchUpState{drainingCount: 1}, stepDrainAndStream},
	} {
		test.state.sourceCount = 2
		require.Equal(t, test.expected, test.state.chooseStep(), name)
	}
}

func TestParkedSweep_ReportsARangeUntilAPassHasClearedIt(t *testing.T) {
	t.Parallel()
	sweep, conflicts := newSweepOfUnknownRows(4), slices.Repeat([]int32{2}, sweepRowCount)
	for index, test := range []struct {
		step               sweepStep
		expectedRanges     []int32
		expectedHasBacklog bool
	}{
		{sweepStep{end: &sweepCursor{}, remainingRanges: conflicts}, []int32{0, 1, 2, 3}, true},
		{sweepStep{remainingRanges: []int32{1}}, []int32{1, 2}, false},
		{sweepStep{end: &sweepCursor{}, remainingRanges: append([]int32{3}, conflicts...)}, []int32{1, 2, 3}, false},
		{sweepStep{}, []int32{2, 3}, false},
		{sweepStep{end: &sweepCursor{}}, []int32{2, 3}, true},
		{sweepStep{}, nil, false},
	} {
		sweep = sweep.addStep(test.step)
		require.Equal(t, test.expectedRanges, sweep.ranges, "step %d", index)
		require.Equal(t, test.expectedHasBacklog, sweep.hasBacklog, "step %d", index)
	}
}

func TestLoadSchedule_RunsOnlyLargeBatchesConcurrently(t *testing.T) {
	t.Parallel()
	schedule, now := loadSchedule{spacing: maxLoadSpacing}, time.Unix(1, 0)
	requireStart := func(expectedDelay time.Duration) {
		t.Helper()
		delay, canStart := schedule.getStartDelay(now)
		require.True(t, canStart)
		require.Equal(t, expectedDelay, max(delay, 0))
		schedule.recordStart(now)
	}
	requireWait := func() {
		t.Helper()
		_, canStart := schedule.getStartDelay(now)
		require.False(t, canStart)
	}
	requireWait()
	schedule.recordRequest(0)
	requireStart(0)
	schedule.recordRequest(1000)
	requireWait()
	schedule.recordEnd(time.Millisecond)
	requireStart(loadSpacingFactor * time.Millisecond)
	for range maxLoadCount - 1 {
		schedule.recordRequest(minConcurrentLoadBytes)
		requireStart(0)
	}
	schedule.recordRequest(maxLoadBytes)
	requireWait()
	require.True(t, schedule.isFull())
	schedule.recordEnd(time.Second)
	requireStart(0)
}

func TestForeignKeyViolation_BoundsTheValidationsOfADay(t *testing.T) {
	t.Parallel()
	var violation foreignKeyViolation
	validationCount := 0
	for now := time.Unix(0, 0); now.Unix() < 24*3600; now = violation.retryTime {
		violation.postponeValidation(now, time.Minute)
		validationCount++
	}
	require.Equal(t, 6, validationCount)
}
