package checker

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/pgrekey/pgrekey/internal/demo/history"
)

// unobservedTotal is the total of a version that an unknown write produced and no read returned.
const unobservedTotal = -1

// step is one read or write of a register. The absence of the row is a value
// with a zero total: version 0 before the insert, and the last version after the delete.
type step struct {
	interval
	isWrite bool
	value   history.Value
	// precedingReadCount is, for a write, the number of reads of the version that it replaces.
	precedingReadCount int
}

func (s *step) describe() string {
	verb, times := "read", "from "+history.FormatTime(s.call)+" to "+history.FormatTime(s.reply)
	if s.isWrite {
		verb = "write"
	}
	switch s.reply {
	case storageReadTime:
		times = "from the shard's table"
	case noReplyTime:
		times = "at " + history.FormatTime(s.call) + " with an unknown outcome"
	}
	if s.value.Total == 0 {
		return fmt.Sprintf("the %s of an absent row %s", verb, times)
	}
	return fmt.Sprintf("the %s of %+v %s", verb, s.value, times)
}

func appendReads(steps []step, value history.Value, group *readGroup) []step {
	if group == nil {
		return steps
	}
	steps = append(steps, step{interval: group.firstReplied, value: value})
	if group.lastCalled != group.firstReplied {
		steps = append(steps, step{interval: group.lastCalled, value: value})
	}
	return steps
}

// listSteps returns the steps of row ordered by version, each write before the
// reads of its version, or an error if the versions do not have one write each.
func (c *checker) listSteps(row *register) ([]step, error) {
	var steps []step
	var lastVersion int64
	if row.isSeeded {
		lastVersion = 1
	}
	firstVersion := lastVersion + 1
	observedTotals := map[int64]int64{}
	for value, group := range row.reads {
		steps = appendReads(steps, value, group)
		observedTotals[value.Version] = value.Total
		lastVersion = max(lastVersion, value.Version)
	}
	steps = appendReads(steps, history.Value{}, row.readsBeforeInsert)
	steps = appendReads(steps, history.Value{Version: lastVersion + 1}, row.readsAfterDelete)

	writes, err := c.listWrites(row, firstVersion, lastVersion, observedTotals)
	if err != nil {
		return nil, err
	}
	steps = append(writes, steps...)
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.value.Version, b.value.Version) })
	readCount := 0
	for index := range steps {
		if steps[index].isWrite {
			steps[index].precedingReadCount, readCount = readCount, 0
		} else {
			readCount++
		}
	}
	return steps, nil
}

// listWrites returns the writes of the versions from firstVersion to lastVersion, and the delete if there is one.
func (c *checker) listWrites(row *register, firstVersion, lastVersion int64, observedTotals map[int64]int64) ([]step, error) {
	var steps []step
	writers := map[int64]*history.Operation{}
	for _, write := range row.acknowledgedWrites {
		version := write.Rows[0].Version
		if write.Kind == history.KindDelete {
			version++
		}
		if other := writers[version]; other != nil {
			return nil, fmt.Errorf("version %d was acknowledged to both the %s and the %s", version, other.Describe(), write.Describe())
		}
		writers[version] = write
		steps = append(steps, c.buildWrite(write, version))
	}

	unobservedWrites := assignUnknownWrites(row.unknownWrites, observedTotals, writers, func(write *history.Operation, version int64) {
		steps = append(steps, c.buildWrite(write, version))
	})
	// No reply bounds an unknown write, so giving the earliest one to the lowest version loses no valid order.
	for version := firstVersion; version <= lastVersion; version++ {
		if writers[version] != nil {
			continue
		}
		if len(unobservedWrites) == 0 {
			return nil, fmt.Errorf("version %d was produced by no acknowledged or unknown write", version)
		}
		steps = append(steps, step{
			interval: c.getInterval(unobservedWrites[0]), isWrite: true, value: history.Value{Version: version, Total: unobservedTotal},
		})
		unobservedWrites = unobservedWrites[1:]
	}

	if row.readsAfterDelete != nil && findDelete(row.acknowledgedWrites) == nil {
		write := findDelete(row.unknownWrites)
		if write == nil {
			read := step{interval: row.readsAfterDelete.firstReplied}
			return nil, fmt.Errorf("no delete explains %s", read.describe())
		}
		steps = append(steps, c.buildWrite(write, lastVersion+1))
	}
	return steps, nil
}

// assignUnknownWrites adds to writers, and passes to onAssigned, each unknown write whose total
// was read at a version without a writer. It returns the other updates, sorted by send time.
func assignUnknownWrites(unknownWrites []*history.Operation, observedTotals map[int64]int64, writers map[int64]*history.Operation,
	onAssigned func(write *history.Operation, version int64),
) (unobservedWrites []*history.Operation) {
	versionsByTotal := map[int64]int64{}
	for version, total := range observedTotals {
		if writers[version] == nil {
			versionsByTotal[total] = version
		}
	}
	for _, write := range unknownWrites {
		version, isObserved := versionsByTotal[write.Written.Total]
		if write.Kind == history.KindInsert {
			version, isObserved = 1, len(observedTotals) > 0
		}
		switch {
		case write.Kind == history.KindDelete:
		case isObserved:
			writers[version] = write
			onAssigned(write, version)
		case write.Kind != history.KindInsert:
			unobservedWrites = append(unobservedWrites, write)
		}
	}
	slices.SortFunc(unobservedWrites, func(a, b *history.Operation) int { return cmp.Compare(a.SendTime, b.SendTime) })
	return unobservedWrites
}

func (c *checker) buildWrite(write *history.Operation, version int64) step {
	value := write.Written
	value.Version = version
	return step{interval: c.getInterval(write), isWrite: true, value: value}
}
