package audit

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

// retryableCodes has the errors that a correct cluster may return for any operation: a lost
// connection to the router, an unknown outcome, a transaction without effect, and an exhausted pool.
var retryableCodes = []string{"", "08007", "40001", "53300"}

const codeNotSupported, codeDeadlock, codeLockTimeout, codeUnknownOutcome = "0A000", "40P01", "55P03", "08007"

type recordChecker struct {
	*Record
	operationsByID map[int64]*Operation
	violations     []string
}

// CheckRecord returns a description of each violation of a promise in record.
func CheckRecord(record *Record) []string {
	c := &recordChecker{Record: record, operationsByID: map[int64]*Operation{}}
	for _, o := range record.Operations {
		c.operationsByID[o.ID] = o
		// Transfers and pairs lock their rows in random order. Some phases of a move refuse DDL.
		isExpected := (o.Kind == KindTransfer || o.IsAtomic) && o.Code == codeDeadlock ||
			o.Kind == KindMigrate && (o.Code == codeNotSupported || o.Code == codeLockTimeout)
		if o.IsReplyInvalid || !isExpected && !slices.Contains(retryableCodes, o.Code) {
			c.addViolation("unexpected error: %+v", *o)
		}
	}
	c.checkCounters()
	c.checkTransfers()
	c.checkSums()
	c.checkNames()
	c.checkPairs()
	c.checkMigrations()
	c.checkSwitchovers()
	c.checkImports()
	c.checkSequence()
	return c.violations
}

func (c *recordChecker) addViolation(format string, arguments ...any) {
	c.violations = append(c.violations, fmt.Sprintf(format, arguments...))
}

// observation is one value of a counter that an operation returned.
type observation struct {
	*Operation
	value, writerID int64
}

// checkCounters treats the stored rows as a read that follows all operations.
func (c *recordChecker) checkCounters() {
	storedRows := slices.Concat(c.Counters, mergeSamples(c.Samples), c.mergeCopies("rates", c.Rates))
	finalRead := &Operation{
		Kind: KindReadCounters, SQL: "the stored rows", Start: math.MaxInt64, End: math.MaxInt64, Outcome: OutcomeSucceeded,
		Subjects: listCounterIDs(), Rows: slices.SortedFunc(slices.Values(storedRows), slices.Compare),
	}
	observations := map[int64][]observation{}
	for _, o := range append(slices.Clone(c.Operations), finalRead) {
		if o.Outcome != OutcomeSucceeded || o.Kind != KindIncrement && o.Kind != KindReadCounters {
			continue
		}
		if !slices.EqualFunc(o.Rows, o.Subjects, func(row []int64, id int64) bool { return row[0] == id && row[3] == 1 }) {
			c.addViolation("a counter is missing, duplicated or corrupt: %+v", *o)
			continue
		}
		for _, row := range o.Rows {
			observations[row[0]] = append(observations[row[0]], observation{Operation: o, value: row[1], writerID: row[2]})
		}
	}
	for id, observed := range observations {
		c.checkWriters(id, observed)
		c.checkRealTimeOrder(id, observed)
	}
}

// checkWriters requires that each value has its own increment, which did not fail and had started when the value was read.
func (c *recordChecker) checkWriters(id int64, observed []observation) {
	writersByValue, valuesByWriter := map[int64]int64{0: 0}, map[int64]int64{0: 0}
	var maxValue int64
	for _, o := range observed {
		if writerID, exists := writersByValue[o.value]; exists && writerID != o.writerID {
			c.addViolation("lost update: operations %d and %d both wrote value %d of counter %d", writerID, o.writerID, o.value, id)
		}
		if value, exists := valuesByWriter[o.writerID]; exists && value != o.value {
			c.addViolation("repeated write: operation %d wrote values %d and %d of counter %d", o.writerID, value, o.value, id)
		}
		writersByValue[o.value], valuesByWriter[o.writerID], maxValue = o.writerID, o.value, max(maxValue, o.value)
		if writer := c.operationsByID[o.writerID]; o.value > 0 && (writer == nil || writer.Outcome == OutcomeFailed || writer.Start > o.End) {
			c.addViolation("aborted read: %+v returned a value of %+v", *o.Operation, writer)
		}
	}
	var possibleCount int64
	for _, o := range c.Operations {
		if o.Kind == KindIncrement && slices.Contains(o.Subjects, id) && o.Outcome != OutcomeFailed {
			possibleCount++
		}
	}
	if maxValue > possibleCount {
		c.addViolation("repeated write: counter %d reached %d, but at most %d increments took effect", id, maxValue, possibleCount)
	}
}

// checkRealTimeOrder requires that no operation ends before the start of one that precedes it in
// the counter's order: by value, each increment before the reads of its value. That is linearizability.
func (c *recordChecker) checkRealTimeOrder(id int64, observed []observation) {
	computeRank := func(o observation) int64 {
		if o.Kind == KindIncrement {
			return 2 * o.value
		}
		return 2*o.value + 1
	}
	slices.SortFunc(observed, func(a, b observation) int {
		return cmp.Or(cmp.Compare(computeRank(a), computeRank(b)), cmp.Compare(a.Start, b.Start))
	})
	latest := observed[0]
	for _, o := range observed {
		if o.End < latest.Start {
			c.addViolation("stale value of counter %d: %+v began after the end of %+v", id, *latest.Operation, *o.Operation)
			return
		}
		if o.Start > latest.Start {
			latest = o
		}
	}
}

// checkTransfers requires that the stored transfers are the committed ones, and explain every balance.
func (c *recordChecker) checkTransfers() {
	storedIDs, changes := map[int64]int64{}, map[[2]int64]int64{}
	for _, row := range c.Transfers {
		id, operationID, account, sourceSlot, targetSlot, amount := row[0], row[1], row[2], row[3], row[4], row[5]
		if o := c.operationsByID[operationID]; o == nil || o.Outcome == OutcomeFailed || storedIDs[operationID] != 0 {
			c.addViolation("transfer %v is stored twice, or failed: %+v", row, o)
		}
		storedIDs[operationID] = id
		changes[[2]int64{account, sourceSlot}] -= amount
		changes[[2]int64{account, targetSlot}] += amount
	}
	for _, o := range c.Operations {
		if o.Kind == KindTransfer && o.Outcome == OutcomeSucceeded && (len(o.Rows) != 1 || storedIDs[o.ID] != o.Rows[0][0]) {
			c.addViolation("lost transfer: %+v", *o)
		}
	}
	if len(c.Wallets) != accountCount*walletCount {
		c.addViolation("%d wallets are stored; expected %d", len(c.Wallets), accountCount*walletCount)
	}
	for _, row := range c.Wallets {
		if expected := initialBalance + changes[[2]int64{row[0], row[1]}]; row[2] != expected {
			c.addViolation("wallet %d of account %d has balance %d; expected %d", row[1], row[0], row[2], expected)
		}
	}
}

func (c *recordChecker) checkSums() {
	for _, o := range c.Operations {
		rowCount := int64(len(o.Subjects)) * walletCount
		if o.Kind == KindSumWallets && o.Outcome == OutcomeSucceeded && !hasEqualRows(o.Rows, [][]int64{{rowCount, rowCount * initialBalance}}) {
			c.addViolation("wrong sum: %+v", *o)
		}
		if o.Kind == KindReadNothing && len(o.Rows) > 0 {
			c.addViolation("expected no row: %+v", *o)
		}
	}
}

func hasEqualRows(left, right [][]int64) bool { return slices.EqualFunc(left, right, slices.Equal) }

// checkNames replays the operations of each name, which one client sends in sequence.
func (c *recordChecker) checkNames() {
	current, alternative := map[int64][][]int64{}, map[int64][][]int64{}
	for _, o := range c.Operations {
		if o.Outcome == OutcomeFailed || !slices.Contains([]Kind{KindInsertName, KindDeleteName, KindReadName, KindMoveName}, o.Kind) {
			continue
		}
		name := o.Subjects[0]
		expected, next := current[name], current[name]
		switch o.Kind {
		case KindInsertName, KindMoveName:
			expected, next = [][]int64{{o.Account}}, [][]int64{{o.Account}}
		case KindDeleteName:
			next = nil
		default:
		}
		if alternative[name] = next; o.Outcome == OutcomeUnknown {
			continue // A client never uses the name again after such a write.
		}
		if current[name] = next; !hasEqualRows(o.Rows, expected) {
			c.addViolation("wrong rows of a name, expected %v: %+v", expected, *o)
		}
	}
	stored := map[int64][][]int64{}
	for _, row := range c.Names {
		if _, isKnown := alternative[row[0]]; !isKnown {
			c.addViolation("name %d is stored, but was never inserted", row[0])
		}
		stored[row[0]] = append(stored[row[0]], row[1:])
	}
	for name := range alternative {
		if !hasEqualRows(stored[name], current[name]) && !hasEqualRows(stored[name], alternative[name]) {
			c.addViolation("name %d is stored in accounts %v; expected %v", name, stored[name], current[name])
		}
	}
}

// FormatSummary returns the number of operations by outcome, SQLSTATE and kind, and the longest successful one.
func (r *Record) FormatSummary() string {
	counts, successCounts, longest := map[string]int{}, map[Kind]int{}, time.Duration(0)
	for _, o := range r.Operations {
		counts[string(o.Outcome)+o.Code]++
		if o.Outcome == OutcomeSucceeded {
			successCounts[o.Kind]++
			longest = max(longest, o.End-o.Start)
		}
	}
	return fmt.Sprintf("%d operations %v; successful: %v; the longest of them took %s",
		len(r.Operations), counts, successCounts, longest.Round(time.Millisecond))
}
