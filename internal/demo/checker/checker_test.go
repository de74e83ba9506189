package checker_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/demo/checker"
	"github.com/pgrekey/pgrekey/internal/demo/history"
)

const (
	seededID       = -1
	otherSeededID  = -2
	insertedNumber = 1000
	insertedID     = 7
	seededTotal    = 50
)

// twoRowSeed has the rows seededID and otherSeededID, in one account of different customers.
type twoRowSeed struct{}

func (twoRowSeed) CountRows() int64 { return 2 }

func (twoRowSeed) GetKey(id int64) history.Key {
	return history.Key{Number: id, ID: id, CustomerID: -id, TenantID: 1, AccountID: 1}
}

func (twoRowSeed) GetValue(int64) history.Value {
	return history.Value{Version: 1, Total: seededTotal, BodyDigest: 1, LineDigest: 1}
}

type memoryStorage []history.Row

func (s memoryStorage) ScanRows(_ context.Context, visit func(history.Row)) error {
	for _, row := range s {
		visit(row)
	}
	return nil
}

func getKey(number int64) history.Key {
	if number < 0 {
		return twoRowSeed{}.GetKey(number)
	}
	return history.Key{Number: number, ID: insertedID, CustomerID: 1, TenantID: 1, AccountID: 1}
}

func buildObservation(number, version, total int64) history.Observation {
	return history.Observation{Number: number, ID: getKey(number).ID, Value: history.Value{Version: version, Total: total}}
}

func buildRow(number, version, total int64) history.Row {
	return history.Row{Key: getKey(number), Value: history.Value{Version: version, Total: total, BodyDigest: 1, LineDigest: 1}}
}

func buildOperation(kind history.Kind, number, sendTime, replyTime int64, rows ...history.Observation) history.Operation {
	operation := history.Operation{
		Kind: kind, Key: getKey(number), IntendedTime: sendTime, SendTime: sendTime, ReplyTime: replyTime, Rows: rows,
	}
	if kind.IsWrite() && kind != history.KindDelete && len(rows) > 0 {
		operation.Written.Total = rows[0].Total
	}
	switch kind {
	case history.KindList:
		operation.Scope = history.ScopeNewKey
	case history.KindInsert:
		operation.Key.ID, operation.Written.BodyDigest, operation.Written.LineDigest = 0, 1, 1
	case history.KindReplace:
		operation.Written.BodyDigest = 3
	case history.KindTransaction:
		operation.Written.LineDigest = 3
	}
	return operation
}

// buildAccess returns an operation on seededID that returned one row.
func buildAccess(kind history.Kind, sendTime, replyTime, version, total int64) history.Operation {
	return buildOperation(kind, seededID, sendTime, replyTime, buildObservation(seededID, version, total))
}

func setOutcome(outcome history.Outcome, operation history.Operation) history.Operation {
	operation.Outcome, operation.Rows = outcome, nil
	return operation
}

func setDigests(bodyDigest, lineDigest uint32, operation history.Operation) history.Operation {
	operation.Rows[0].BodyDigest, operation.Rows[0].LineDigest = bodyDigest, lineDigest
	return operation
}

func requireViolation(t *testing.T, expected checker.ViolationKind, options checker.Options) *checker.Report {
	t.Helper()
	options.Seed = twoRowSeed{}
	report, err := checker.CheckHistory(t.Context(), options)
	require.NoError(t, err)
	if expected == "" {
		require.True(t, report.HasPassed(), report.String())
	} else {
		require.Equal(t, []checker.ViolationKind{expected}, report.ListViolationKinds(), report.String())
	}
	return report
}

func TestCheck_Replies(t *testing.T) {
	t.Parallel()
	const read, list, update, unknown = history.KindRead, history.KindList, history.KindUpdate, history.OutcomeUnknown
	const invalid = checker.NotLinearizable
	first, other := buildObservation(seededID, 1, seededTotal), buildObservation(otherSeededID, 1, seededTotal)
	inserted := buildObservation(insertedNumber, 1, 60)
	write, insert := buildAccess(update, 10, 20, 2, 60), buildOperation(history.KindInsert, insertedNumber, 10, 20, inserted)
	deletion := buildAccess(history.KindDelete, 10, 20, 1, seededTotal)
	listByCustomer := buildOperation(list, seededID, 1, 2, first, other)
	listByCustomer.Scope = history.ScopeOldKey

	for name, test := range map[string]struct {
		expected   checker.ViolationKind
		operations history.History
	}{
		"concurrent reads of both versions": {
			"", history.History{write, buildAccess(read, 11, 30, 1, seededTotal), buildAccess(read, 5, 12, 2, 60)},
		},
		"stale read":             {invalid, history.History{write, buildAccess(read, 21, 30, 1, seededTotal)}},
		"read of a future write": {invalid, history.History{write, buildAccess(read, 1, 9, 2, 60)}},
		"new value and then old value": {
			invalid, history.History{write, buildAccess(read, 11, 12, 2, 60), buildAccess(read, 13, 14, 1, seededTotal)},
		},
		"lost update":          {invalid, history.History{write, buildAccess(update, 30, 40, 2, 61)}},
		"update applied twice": {invalid, history.History{buildAccess(update, 10, 20, 3, 60)}},
		"update of no row":     {invalid, history.History{buildOperation(update, seededID, 1, 2)}},
		"wrong body":           {invalid, history.History{write, setDigests(3, 0, buildAccess(read, 21, 30, 2, 60))}},
		"transaction without its lines": {invalid,
			history.History{buildAccess(history.KindTransaction, 10, 20, 2, 60), setDigests(0, 1, buildAccess(history.KindJoin, 11, 12, 2, 60))}},
		"read after delete finds no row":  {"", history.History{deletion, buildOperation(read, seededID, 21, 22)}},
		"read after delete finds the row": {invalid, history.History{deletion, buildAccess(read, 21, 22, 1, seededTotal)}},
		"update after delete":             {invalid, history.History{deletion, buildAccess(update, 21, 22, 3, 60)}},
		"read before delete finds no row": {invalid, history.History{deletion, buildOperation(read, seededID, 1, 2)}},
		"failed write is visible": {
			invalid, history.History{setOutcome(history.OutcomeFailed, write), buildAccess(read, 21, 30, 2, 60)},
		},
		"unknown write applies late": {
			"", history.History{setOutcome(unknown, write), buildAccess(read, 21, 30, 1, seededTotal), buildAccess(read, 31, 40, 2, 60)},
		},
		"unknown write is undone": {
			invalid, history.History{setOutcome(unknown, write), buildAccess(read, 21, 30, 2, 60), buildAccess(read, 31, 40, 1, seededTotal)},
		},
		"unknown write explains a gap": {
			"", history.History{
				setOutcome(unknown, buildAccess(history.KindReplace, 1, 2, 2, 60)), buildAccess(update, 10, 20, 3, 61),
				setDigests(3, 0, buildAccess(read, 21, 22, 3, 61)),
			},
		},
		"later unknown write explains no gap": {invalid, history.History{setOutcome(unknown, write), buildAccess(update, 1, 2, 3, 61)}},
		"unknown delete":                      {"", history.History{setOutcome(unknown, deletion), buildOperation(read, seededID, 21, 22)}},
		"unknown insert appears in a list": {
			"", history.History{
				setOutcome(unknown, insert), buildOperation(list, insertedNumber, 21, 22, first, other),
				buildOperation(list, insertedNumber, 23, 24, inserted, first, other),
			},
		},
		"list misses a concurrent insert":    {"", history.History{insert, buildOperation(list, insertedNumber, 15, 25, first, other)}},
		"list misses an acknowledged insert": {invalid, history.History{insert, buildOperation(list, insertedNumber, 21, 25, first, other)}},
		"list misses a seeded row":           {invalid, history.History{buildOperation(list, seededID, 1, 2, first)}},
		"list has a stale row":               {invalid, history.History{write, buildOperation(list, seededID, 21, 22, first, other)}},
		"list has a row twice":               {checker.WrongResult, history.History{buildOperation(list, seededID, 1, 2, first, first, other)}},
		"list is out of order":               {checker.WrongResult, history.History{buildOperation(list, seededID, 1, 2, other, first)}},
		"list has another customer's row":    {checker.WrongResult, history.History{listByCustomer}},
		"id issued twice": {checker.DuplicatedID,
			history.History{insert, buildOperation(history.KindInsert, insertedNumber+1, 30, 40, buildObservation(insertedNumber+1, 1, 61))}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireViolation(t, test.expected, checker.Options{History: test.operations, AllowErrors: true})
		})
	}
}

func TestCheck_Storage(t *testing.T) {
	t.Parallel()
	first, other, inserted := buildRow(seededID, 1, seededTotal), buildRow(otherSeededID, 1, seededTotal), buildRow(insertedNumber, 1, 60)
	updated, misplaced := buildRow(seededID, 2, 60), buildRow(seededID, 2, 60)
	misplaced.AccountID++
	write := buildAccess(history.KindUpdate, 10, 20, 2, 60)
	insert := buildOperation(history.KindInsert, insertedNumber, 10, 20, buildObservation(insertedNumber, 1, 60))
	deletion := buildAccess(history.KindDelete, 10, 20, 1, seededTotal)

	for name, test := range map[string]struct {
		expected   checker.ViolationKind
		operations history.History
		storage    memoryStorage
	}{
		"matching rows":            {"", history.History{write, insert}, memoryStorage{updated, other, inserted}},
		"deleted row":              {"", history.History{deletion}, memoryStorage{other}},
		"applied unknown insert":   {"", history.History{setOutcome(history.OutcomeUnknown, insert)}, memoryStorage{first, other, inserted}},
		"unapplied unknown insert": {"", history.History{setOutcome(history.OutcomeUnknown, insert)}, memoryStorage{first, other}},
		"applied unknown delete":   {"", history.History{setOutcome(history.OutcomeUnknown, deletion)}, memoryStorage{other}},
		"lost seeded row":          {checker.LostRow, nil, memoryStorage{first}},
		"lost inserted row":        {checker.LostRow, history.History{insert}, memoryStorage{first, other}},
		"duplicated seeded row":    {checker.DuplicatedRow, nil, memoryStorage{first, other, other}},
		"duplicated written row":   {checker.DuplicatedRow, history.History{write}, memoryStorage{first, updated, other}},
		"resurrected row":          {checker.ResurrectedRow, history.History{deletion}, memoryStorage{first, other}},
		"stale row":                {checker.StaleRow, history.History{write}, memoryStorage{first, other}},
		"changed seeded row":       {checker.CorruptRow, nil, memoryStorage{updated, other}},
		"changed key":              {checker.CorruptRow, history.History{write}, memoryStorage{misplaced, other}},
		"old body": {checker.CorruptRow, history.History{buildAccess(history.KindReplace, 10, 20, 2, 60)},
			memoryStorage{updated, other}},
		"old lines": {checker.CorruptRow, history.History{buildAccess(history.KindTransaction, 10, 20, 2, 60)},
			memoryStorage{updated, other}},
		"applied failed insert": {checker.UnexpectedRow, history.History{setOutcome(history.OutcomeFailed, insert)},
			memoryStorage{first, other, inserted}},
		"lines without invoice": {checker.UnexpectedRow, nil, memoryStorage{first, other, {Key: history.Key{ID: 9}}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireViolation(t, test.expected, checker.Options{History: test.operations, Storage: test.storage, AllowErrors: true})
		})
	}
}

func TestCheck_Limits(t *testing.T) {
	t.Parallel()
	write := buildAccess(history.KindUpdate, 10, 20, 2, 60)
	requireViolation(t, checker.ClientError, checker.Options{History: history.History{setOutcome(history.OutcomeFailed, write)}})

	write.IntendedTime = 0
	requireViolation(t, "", checker.Options{History: history.History{write}, WriteWaitLimit: 20})
	report := requireViolation(t, checker.SlowWrite, checker.Options{History: history.History{write}, WriteWaitLimit: 19})
	require.Equal(t, time.Duration(20), report.MaxWriteWait)

	operations := history.History{write, buildAccess(history.KindRead, 25, 30, 1, seededTotal)}
	requireViolation(t, "", checker.Options{History: operations, ClockUncertainty: 5})
	requireViolation(t, checker.NotLinearizable, checker.Options{History: operations, ClockUncertainty: 4})
}

// A search that is exponential in the concurrency or quadratic in the length would not finish.
func TestCheck_HotRow(t *testing.T) {
	t.Parallel()
	const writeCount, readsPerWrite, overlap = 50_000, 5, 200
	var operations history.History
	for version := int64(2); version < writeCount; version++ {
		commitTime := overlap + version
		operations = append(operations, buildAccess(history.KindUpdate, commitTime-version%overlap, commitTime+overlap, version, 100+version))
		for index := range int64(readsPerWrite) {
			operations = append(operations, buildAccess(history.KindRead, commitTime-index*7, commitTime+index*31, version, 100+version))
		}
	}
	requireViolation(t, "", checker.Options{History: operations})

	staleRead := buildAccess(history.KindRead, writeCount/2, writeCount, 2, 102)
	requireViolation(t, checker.NotLinearizable, checker.Options{History: append(slices.Clip(operations), staleRead)})
}

// Only the first and the last version conflict, and they are in different segments.
func TestCheck_OrderAcrossSegments(t *testing.T) {
	t.Parallel()
	operations := history.History{buildAccess(history.KindRead, 50, 60, 1, seededTotal), buildAccess(history.KindUpdate, 1, 40, 2000, 2100)}
	for version := int64(2); version < 2000; version++ {
		operations = append(operations, buildAccess(history.KindUpdate, 1, 100, version, 100+version))
	}
	requireViolation(t, checker.NotLinearizable, checker.Options{History: operations})
	requireViolation(t, "", checker.Options{History: operations[1:]})
}

func TestComputePercentiles(t *testing.T) {
	t.Parallel()
	var samples []time.Duration
	for index := range 100 {
		samples = append(samples, time.Duration(100-index)*time.Millisecond)
	}
	require.Equal(t, checker.Percentiles{Count: 100, P50: 50, P99: 99, Max: 100}, checker.ComputePercentiles(samples))
	require.Equal(t, checker.Percentiles{Count: 40, P50: 20, P99: 40, Max: 40}, checker.ComputePercentiles(samples[:40]))
}

func TestFindWorstWindows(t *testing.T) {
	t.Parallel()
	fast, slow := checker.Percentiles{P99: 1}, checker.Percentiles{P99: 2}
	windows := []checker.Latency{{Reads: slow, Writes: fast, All: fast}, {Reads: fast, Writes: slow, All: slow}}
	require.Equal(t, checker.Latency{Reads: slow, Writes: slow, All: slow}, checker.FindWorstWindows(windows))
}
