package shadow_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/sql/shadow"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

func newStatement(sql string, values ...[]byte) *shadow.Statement {
	return &shadow.Statement{Fingerprint: sqlroute.ComputeFingerprint(sql), SQL: sql, Values: values}
}

// assessRecorder returns the report of a move after which the first value "bad" is refused.
func assessRecorder(t *testing.T, recorder *shadow.Recorder) *shadow.Report {
	stages := shadow.Stages{After: &shardmap.Map{}}
	report, err := recorder.Assess(t.Context(),
		func(_ *sqlroute.Planner, shardMap *shardmap.Map, transaction *shadow.Transaction) (outcome shadow.Outcome) {
			if values := transaction.Statements[0].Values; shardMap == stages.After && len(values) > 0 && string(values[0]) == "bad" {
				outcome.Refusal = "refused"
			}
			return outcome
		}, nil, stages)
	require.NoError(t, err)
	return report
}

func TestRecorder_CopiesValuesAndForgetsOldWindows(t *testing.T) {
	t.Parallel()
	recorder, value := shadow.NewRecorder(), make([]byte, 3)
	for _, text := range []string{"bad", "yes", "bad", "yes"} {
		copy(value, text)
		recorder.RecordStatement(newStatement("SELECT $1", value))
	}
	for range 2 {
		report := assessRecorder(t, recorder)
		require.EqualValues(t, 4, report.StatementCount)
		require.Len(t, report.Findings, 1)
		require.InDelta(t, 2, report.Findings[0].Count, 0)
		recorder.Rotate()
	}
	report := assessRecorder(t, recorder)
	require.Empty(t, report.Findings)
	require.Contains(t, report.ListLimitations()[0], "saw no statement")
}

// The test is not parallel, because it measures the heap.
func TestRecorder_BoundsItsMemory(t *testing.T) {
	measureHeap := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	const executionCount = 20000
	initialBytes, recorder := measureHeap(), shadow.NewRecorder()
	for index := range executionCount {
		recorder.RecordStatement(newStatement(fmt.Sprintf("SELECT c%d, '%s'", index/2, strings.Repeat("x", 10000)), make([]byte, 2000)))
	}
	require.Less(t, measureHeap()-initialBytes, int64(24<<20))
	report := assessRecorder(t, recorder)
	require.EqualValues(t, executionCount, report.StatementCount+report.UnassessedCount)
	require.Contains(t, strings.Join(report.ListLimitations(), "\n"), "too varied to sample")
}

func BenchmarkRecorder_RecordStatement(b *testing.B) {
	recorder, statement := shadow.NewRecorder(), newStatement("SELECT $1, $2", make([]byte, 8), make([]byte, 8))
	b.ReportAllocs()
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			recorder.RecordStatement(statement)
		}
	})
}

func BenchmarkRecorder_RecordTransaction(b *testing.B) {
	recorder, statement := shadow.NewRecorder(), newStatement("UPDATE t SET a = $1 WHERE b = $2", make([]byte, 1000), make([]byte, 8))
	transaction := &shadow.Transaction{}
	b.ReportAllocs()
	for b.Loop() {
		transaction.IsolationLevel = "read committed"
		for range 3 {
			transaction.AddStatement(statement)
		}
		recorder.RecordTransaction(transaction)
		transaction.Reset()
	}
}

func TestRecorder_AssessReportsPanic(t *testing.T) {
	recorder := shadow.NewRecorder()
	recorder.RecordStatement(newStatement("SELECT 1"))
	simulate := func(*sqlroute.Planner, *shardmap.Map, *shadow.Transaction) shadow.Outcome { panic("defect") }
	_, err := recorder.Assess(t.Context(), simulate, nil, shadow.Stages{After: &shardmap.Map{}})
	require.ErrorContains(t, err, "defect")
}

func TestRecorder_AssessEstimatesTheCPUOfAFanOut(t *testing.T) {
	t.Parallel()
	recorder, stages := shadow.NewRecorder(), shadow.Stages{After: &shardmap.Map{}}
	recorder.RecordStatement(newStatement("SELECT 1"))
	report, err := recorder.Assess(t.Context(), func(_ *sqlroute.Planner, shardMap *shardmap.Map, _ *shadow.Transaction) shadow.Outcome {
		if shardMap == stages.After {
			return shadow.Outcome{Shards: []string{"a", "b", "c", "d"}}
		}
		return shadow.Outcome{Shards: []string{"a"}}
	}, nil, stages)
	require.NoError(t, err)
	require.InEpsilon(t, 50e-6*report.StatementsPerSecond, report.CoreCountBefore, 0.01)
	require.InEpsilon(t, 4*250e-6*report.StatementsPerSecond, report.CoreCountAfter, 0.01)
	require.InEpsilon(t, report.CoreCountAfter, report.Findings[0].CoreCount, 0.01)
}
