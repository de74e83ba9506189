package audit

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// buildCorrectRecord returns sequential operations on counter 0, account 0 and name 9, a pair, a rate,
// the schema and an import, and the rows that they leave.
func buildCorrectRecord() *Record {
	record := &Record{
		Operations: []*Operation{
			{Kind: KindIncrement, Subjects: []int64{0}, Rows: [][]int64{{0, 1, 1, 1}}},
			{Kind: KindIncrement, Subjects: []int64{0}, Outcome: OutcomeUnknown, Code: "08007"},
			{Kind: KindReadCounters, Subjects: []int64{0}, Rows: [][]int64{{0, 2, 2, 1}}},
			{Kind: KindTransfer, Rows: [][]int64{{77}}},
			{Kind: KindSumWallets, Subjects: []int64{0}, Rows: [][]int64{{walletCount, walletCount * initialBalance}}},
			{Kind: KindInsertName, Subjects: []int64{9}, Account: 4, Rows: [][]int64{{4}}},
			{Kind: KindDeleteName, Subjects: []int64{9}, Rows: [][]int64{{4}}},
			{Kind: KindReadName, Subjects: []int64{9}},
			{
				Kind: KindIncrement, IsAtomic: true, Subjects: []int64{firstPairID, firstPairID + 1},
				Rows: [][]int64{{firstPairID, 1, 9, 1}, {firstPairID + 1, 1, 9, 1}},
			},
			{Kind: KindIncrement, Subjects: []int64{firstRateID}, Rows: [][]int64{{firstRateID, 1, 10, 1}}},
			{Kind: KindReadCounters, Subjects: []int64{firstRateID}, Rows: [][]int64{{firstRateID, 1, 10, 1}}},
			{Kind: KindMigrate},
			{Kind: KindReadNothing},
			{Kind: KindImport, Subjects: []int64{2}, Rows: [][]int64{{2}}},
			{Kind: KindAllocateID, Rows: [][]int64{{80}}},
		},
		Imports:    [][]int64{{78, 14, 0}, {79, 14, 1}},
		Samples:    slices.Repeat([][]int64{{0, 0}}, sampleCount),
		ShardCount: 2, Migrations: [][]int64{{12}}, AddedColumns: [][]int64{{12}, {12}},
		Transfers: [][]int64{{77, 4, 0, 0, 1, 5}},
	}
	for index, o := range record.Operations {
		o.ID, o.Start, o.End = int64(index+1), time.Duration(2*index), time.Duration(2*index+1)
		if o.Outcome == "" {
			o.Outcome = OutcomeSucceeded
		}
	}
	for account := range int64(accountCount) {
		record.Counters = append(record.Counters, []int64{account, 0, 0, 1})
		for slot := range int64(walletCount) {
			record.Wallets = append(record.Wallets, []int64{account, slot, initialBalance})
		}
	}
	record.Counters[0], record.Wallets[0][2], record.Wallets[1][2] = []int64{0, 2, 2, 1}, initialBalance-5, initialBalance+5
	for offset := range int64(2 * pairCount) {
		record.Counters = append(record.Counters, []int64{firstPairID + offset, 0, 0, 1})
	}
	record.Counters[accountCount], record.Counters[accountCount+1] = []int64{firstPairID, 1, 9, 1}, []int64{firstPairID + 1, 1, 9, 1}
	for range record.ShardCount {
		record.Rates = append(record.Rates, []int64{firstRateID, 1, 10, 1}, []int64{firstRateID + 1, 0, 0, 1}, []int64{firstRateID + 2, 0, 0, 1})
	}
	return record
}

func TestCheckRecord_FindsEachViolation(t *testing.T) {
	t.Parallel()
	require.Empty(t, CheckRecord(buildCorrectRecord()))
	for expected, corruptRecord := range map[string]func(*Record){
		"stale value":         func(r *Record) { r.Operations[2].Rows = [][]int64{{0, 0, 0, 1}} },
		"the stored rows":     func(r *Record) { r.Counters[0] = []int64{0, 1, 1, 1} },
		"lost update":         func(r *Record) { r.Operations[2].Rows[0][1] = 1 },
		"repeated write":      func(r *Record) { r.Counters[0][1] = 3 },
		"aborted read":        func(r *Record) { r.Operations[1].Outcome, r.Operations[1].Code = OutcomeFailed, "40001" },
		"duplicated":          func(r *Record) { r.Operations[2].Rows = append(r.Operations[2].Rows, r.Operations[2].Rows[0]) },
		"corrupt":             func(r *Record) { r.Counters[5][3] = 0 },
		"lost transfer":       func(r *Record) { r.Transfers = nil },
		"stored twice":        func(r *Record) { r.Transfers = append(r.Transfers, r.Transfers[0]) },
		"has balance":         func(r *Record) { r.Wallets[1][2] = initialBalance },
		"wrong sum":           func(r *Record) { r.Operations[4].Rows[0][1]-- },
		"wrong rows":          func(r *Record) { r.Operations[7].Rows = [][]int64{{4}} },
		"stored in accounts":  func(r *Record) { r.Names = [][]int64{{9, 4}} },
		"was never inserted":  func(r *Record) { r.Names = [][]int64{{10, 4}} },
		"partial commit":      func(r *Record) { r.Counters[accountCount+2] = []int64{firstPairID + 2, 1, 9, 1} },
		"partial transaction": func(r *Record) { r.Operations[8].Rows[1][1] = 2 },
		"of counter 2000":     func(r *Record) { r.Operations[10].Rows = [][]int64{{firstRateID, 0, 0, 1}} },
		"of rates is on 1":    func(r *Record) { r.Rates = r.Rates[1:] },
		"of added columns":    func(r *Record) { r.AddedColumns = r.AddedColumns[1:] },
		"partial migration":   func(r *Record) { r.AddedColumns = nil },
		"migration is stored": func(r *Record) { r.Operations[11].Outcome = OutcomeFailed },
		"expected no row":     func(r *Record) { r.Operations[12].Rows = [][]int64{{1}} },
		"during a switchover": func(r *Record) { r.Switchovers = [][2]time.Duration{{0, 100}} },
		"1 lines are stored":  func(r *Record) { r.Imports = r.Imports[1:] },
		"2 lines are stored":  func(r *Record) { r.Imports[1][2] = 0 },
		"of the import":       func(r *Record) { r.Operations[13].Outcome = OutcomeFailed },
		"sequence value 77":   func(r *Record) { r.Operations[14].Rows[0][0] = 77 },
		"IsReplyInvalid:true": func(r *Record) { r.Operations[12].IsReplyInvalid = true },
		"[1500 1600 0 0]":     func(r *Record) { r.Samples[7] = []int64{1, 0} },
		"unexpected error: {": func(r *Record) { r.Operations[7].Outcome, r.Operations[7].Code = OutcomeFailed, "23505" },
	} {
		record := buildCorrectRecord()
		corruptRecord(record)
		require.Contains(t, strings.Join(CheckRecord(record), "\n"), expected)
	}
}
