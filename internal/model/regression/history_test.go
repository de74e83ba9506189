package regression_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/regression"
)

const millisecond = time.Millisecond

// traffic is one second of a statement in one group.
type traffic struct {
	hash                     uint64
	group                    regression.Group
	duration                 time.Duration
	successCount, errorCount int
}

func TestHistory_ListFindings(t *testing.T) {
	t.Parallel()
	const onOld, onNew = regression.GroupOld, regression.GroupNew
	healthy := []traffic{{1, onOld, millisecond, 5, 0}, {1, onNew, millisecond, 5, 0}}
	slow := []traffic{{1, onOld, millisecond, 5, 0}, {1, onNew, 10 * millisecond, 5, 0}}
	for name, scenario := range map[string]struct {
		// during runs from firstSecond to lastSecond of a minute, and healthy at other times.
		during                  []traffic
		firstSecond, lastSecond int
		isHeld                  bool
		expected                string
	}{
		"slower": {during: slow, lastSecond: 60, expected: "\n  median 9.2 ms instead of 1.0 ms, p99 9.2 ms, 300 executions: statement"},
		"errors": {
			during: []traffic{{1, onOld, millisecond, 5, 0}, {1, onNew, millisecond, 4, 1}}, lastSecond: 60,
			expected: "\n  20% errors (57014) instead of 0%, 300 executions: statement",
		},
		"a fan-out, beside another statement": {
			during: []traffic{{2, onOld, millisecond, 5, 0}, {1, onNew, 10 * millisecond, 5, 0}}, lastSecond: 60, expected: "median 9.2 ms",
		},
		"no control in a hold":   {during: slow[1:], lastSecond: 60, isHeld: true, expected: "median 9.2 ms"},
		"no control":             {during: slow[1:], lastSecond: 60},
		"too short":              {during: slow, firstSecond: 20, lastSecond: 60},
		"recovered":              {during: slow, lastSecond: 50},
		"slower by a few times":  {during: []traffic{{1, onOld, millisecond, 5, 0}, {1, onNew, 4 * millisecond, 5, 0}}, lastSecond: 60},
		"slow on both layouts":   {during: []traffic{{1, onOld, 9 * millisecond, 5, 0}, {1, onNew, 20 * millisecond, 5, 0}}, lastSecond: 60},
		"a slow machine":         {during: []traffic{{2, onOld, 9 * millisecond, 5, 0}, {1, onNew, 20 * millisecond, 5, 0}}, lastSecond: 60},
		"errors on both layouts": {during: []traffic{{1, onOld, millisecond, 3, 2}, {1, onNew, millisecond, 2, 3}}, lastSecond: 60},
		"errors as before":       {during: []traffic{{3, onOld, millisecond, 5, 0}, {3, onNew, millisecond, 0, 5}}, lastSecond: 60},
	} {
		meter, now := regression.NewMeter(2), time.Now()
		var history regression.History
		record := func(parts ...traffic) {
			for _, part := range parts {
				for index := range part.successCount + part.errorCount {
					errorCode := ""
					if index < part.errorCount {
						errorCode = "57014"
					}
					meter.RecordExecution(part.hash, "statement", part.group, part.duration, errorCode)
				}
			}
			history.AddReports(now, []*regression.Report{meter.BuildReport()})
			now = now.Add(time.Second)
		}
		record(traffic{1, regression.GroupBaseline, millisecond, 100, 0}, traffic{2, regression.GroupBaseline, millisecond, 100, 0},
			traffic{3, regression.GroupBaseline, millisecond, 50, 50})
		for second := range 60 {
			if scenario.firstSecond <= second && second < scenario.lastSecond {
				record(scenario.during...)
			} else {
				record(healthy...)
			}
		}
		text := regression.DescribeFindings(history.ListFindings(regression.MaxWindow, !scenario.isHeld))
		require.Equal(t, scenario.expected == "", text == "", "%s: %s", name, text)
		require.Contains(t, text, scenario.expected, name)
	}
}

func TestHistory_IgnoresRareStatementsAndExecutionsOfUnknownTime(t *testing.T) {
	t.Parallel()
	meter, now := regression.NewMeter(2), time.Now()
	var history regression.History
	for second := range 120 {
		for range 20 {
			meter.RecordExecution(1, "frequent", regression.GroupBaseline, millisecond, "")
			meter.RecordExecution(1, "frequent", regression.GroupOld, millisecond, "")
			meter.RecordExecution(2, "rare", regression.GroupBaseline, millisecond, "")
			if second < 50 {
				meter.RecordExecution(1, "frequent", regression.GroupNew, time.Second, "")
			}
		}
		if second%2 == 0 {
			meter.RecordExecution(2, "rare", regression.GroupNew, time.Second, "")
		}
		var reports []*regression.Report
		if second < 5 || second > 55 {
			reports = append(reports, meter.BuildReport())
		}
		history.AddReports(now.Add(time.Duration(second)*time.Second), reports)
		require.Empty(t, history.ListFindings(regression.MaxWindow, true))
	}
}

func BenchmarkMeter_RecordExecution(b *testing.B) {
	meter := regression.NewMeter(2)
	b.RunParallel(func(iterator *testing.PB) {
		for iterator.Next() {
			meter.RecordExecution(1, "statement", regression.GroupNew, millisecond, "")
		}
	})
}
