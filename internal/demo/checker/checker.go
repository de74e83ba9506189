// Package checker decides from the clients' own history whether a cluster kept
// its promises. It shares no code with the product, so that one bug cannot both
// corrupt data and hide the corruption.
package checker

import (
	"context"
	"maps"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/demo/history"
)

// Seed describes the rows that existed before the history. Their ids are from
// -CountRows() to -1, and each row's number equals its id.
type Seed interface {
	CountRows() int64
	GetKey(id int64) history.Key
	GetValue(id int64) history.Value
}

// Options is the input of Check.
type Options struct {
	History history.History
	Seed    Seed
	// Transfers is used only by CheckTransfers.
	Transfers []history.Transfer
	// Storage has the rows after the last operation. If it is nil, only the replies are checked.
	Storage Storage
	// WriteWaitLimit is the maximum latency of a write, or 0 for no limit.
	WriteWaitLimit time.Duration
	// AllowErrors accepts failed requests and unknown outcomes, which faults may cause.
	AllowErrors bool
	// StartTime excludes earlier operations from WriteWaitLimit, AllowErrors and the report's counts. Their replies are still checked.
	StartTime history.Time
	// ClockUncertainty bounds the difference between the clocks of the clients in History.
	ClockUncertainty time.Duration
	// Partition restricts the check to some rows. History and Storage must be restricted to them too.
	Partition Partition
}

type checker struct {
	Options
	report *Report
	// registers has the rows that the history touches, by history.Key.Number.
	registers map[int64]*register
	// insertedRows has the inserted rows whose id is known, sorted by id.
	insertedRows []*register
}

// CheckHistory returns the violations in options.History and options.Storage. It
// returns an error only if the storage cannot be read.
func CheckHistory(ctx context.Context, options Options) (*Report, error) {
	c := &checker{
		Options:   options,
		report:    &Report{Violations: map[ViolationKind]*Finding{}},
		registers: map[int64]*register{},
	}
	// Each pass needs what the previous one learned from the whole history:
	// the inserted keys, then their ids and the times at which they existed.
	c.visitOperations(c.checkOutcome)
	c.visitOperations(c.recordInsert)
	c.visitOperations(c.recordReply)
	c.indexInsertedRows()
	c.visitOperations(c.recordAbsentRows)
	if options.Storage != nil {
		if err := c.checkStorage(ctx); err != nil {
			return nil, err
		}
	}
	c.checkIssuedIDs()
	c.report.TouchedRowCount = len(c.registers)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for batch := range slices.Chunk(slices.Collect(maps.Values(c.registers)), 256) {
		group.Go(func() error {
			for _, row := range batch {
				c.checkLinearizability(row)
			}
			return ctx.Err()
		})
	}
	return c.report, group.Wait()
}

func (c *checker) visitOperations(visit func(*history.Operation)) {
	for index := range c.History {
		visit(&c.History[index])
	}
}

func (c *checker) checkOutcome(operation *history.Operation) {
	if !c.Partition.containsID(operation.Key.ID) || operation.ReplyTime < c.StartTime {
		return
	}
	c.report.OperationCount++
	if operation.Outcome == history.OutcomeFailed {
		c.report.FailedCount++
	}
	if operation.Outcome == history.OutcomeUnknown {
		c.report.UnknownCount++
	}
	if operation.Outcome != history.OutcomeSucceeded && !c.AllowErrors {
		c.report.addViolation(ClientError, "%s: %s", operation.Describe(), operation.Error)
	}
	if !operation.Kind.IsWrite() {
		return
	}
	wait := operation.GetLatency()
	c.report.MaxWriteWait = max(c.report.MaxWriteWait, wait)
	if c.WriteWaitLimit > 0 && wait > c.WriteWaitLimit {
		c.report.addViolation(SlowWrite, "%s waited %s; the limit is %s", operation.Describe(), wait, c.WriteWaitLimit)
	}
}

func (c *checker) isSeeded(id int64) bool { return id < 0 && id >= -c.Seed.CountRows() }

// findRegister returns the register of the row with number, or nil if no such row was seeded or inserted.
func (c *checker) findRegister(number int64) *register {
	row := c.registers[number]
	if row == nil && c.isSeeded(number) {
		row = newRegister(c.Seed.GetKey(number), true)
		c.registers[number] = row
	}
	return row
}

// getInterval returns the times between which operation took effect.
func (c *checker) getInterval(operation *history.Operation) interval {
	if operation.Outcome == history.OutcomeUnknown {
		return interval{call: operation.SendTime, reply: noReplyTime}
	}
	return interval{call: operation.SendTime, reply: operation.ReplyTime + int64(c.ClockUncertainty)}
}
