package sqlroute

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
)

// MaxGroupBytes bounds the estimated memory of the groups of one multi-shard aggregation or DISTINCT,
// and also that of the rows whose text is ranked.
const MaxGroupBytes = 64 << 20

// groupOverheadBytes is the estimated size of a group's structures, for each column and field.
const groupOverheadBytes = 64

// group is the combination of the partial rows with one key.
type group struct {
	// row is the first partial row, and finally the client's row.
	row          *partialRow
	accumulators []accumulator
	sortKey      []byte
}

// accumulator is the state of one aggregate: a total, or the row with the extreme value and that value's key.
type accumulator struct {
	total
	extremeRow *partialRow
	extremeKey []byte
}

// groupReader reads every source to its end, then yields one row for each group.
type groupReader struct {
	plan             *mergePlan
	sources          []RowSource
	resultFormats    []int16
	extraFloatDigits int
	groupsByKey      map[string]*group
	groups           []*group
	byteCount        int
	reserve          func(byteCount int) error
}

func (r *groupReader) ReadRow() ([][]byte, error) {
	if r.groupsByKey == nil {
		r.groupsByKey = make(map[string]*group)
		if err := r.buildGroups(); err != nil {
			return nil, err
		}
	}
	if len(r.groups) == 0 {
		return nil, io.EOF
	}
	next := r.groups[0]
	r.groups = r.groups[1:]
	return next.row.values, nil
}

func (r *groupReader) buildGroups() error {
	for _, source := range r.sources {
		for {
			values, err := source.ReadRow()
			if errors.Is(err, io.EOF) {
				break
			}
			if err == nil {
				err = r.addRow(values)
			}
			if err != nil {
				return err
			}
		}
	}
	for _, finished := range r.groups {
		if err := r.finishGroup(finished); err != nil {
			return err
		}
	}
	slices.SortStableFunc(r.groups, func(first, second *group) int { return bytes.Compare(first.sortKey, second.sortKey) })
	return nil
}

func (r *groupReader) addRow(values [][]byte) error {
	copied, rowBytes := cloneRow(values)
	row := &partialRow{byteCount: rowBytes}
	if err := row.decodeFields(copied, r.plan.fieldCount); err != nil {
		return err
	}
	key, err := r.computeGroupKey(row)
	if err != nil {
		return err
	}
	target := r.groupsByKey[string(key)]
	if target == nil {
		r.byteCount += len(key) + groupOverheadBytes*r.plan.fieldCount
		r.replaceRow(nil, row)
		target = &group{row: row, accumulators: make([]accumulator, len(r.plan.aggregates))}
		r.groupsByKey[string(key)], r.groups = target, append(r.groups, target)
	}
	for index, definition := range r.plan.aggregates {
		if err := r.accumulateRow(&target.accumulators[index], definition, row); err != nil {
			return err
		}
	}
	if r.byteCount > MaxGroupBytes {
		return &Error{
			Code:    codeLimitExceeded,
			Message: fmt.Sprintf("the groups of a multi-shard statement need more than %d bytes in the router", MaxGroupBytes),
			Hint:    "Add conditions that select fewer groups.",
		}
	}
	return r.reserve(r.byteCount)
}

// replaceRow counts the memory of a holder that drops previous, which may be nil, for next.
func (r *groupReader) replaceRow(previous, next *partialRow) {
	next.holderCount++
	if next.holderCount == 1 {
		r.byteCount += next.byteCount
	}
	if previous != nil {
		previous.holderCount--
		if previous.holderCount == 0 {
			r.byteCount -= previous.byteCount
		}
	}
}

func (r *groupReader) computeGroupKey(row *partialRow) (key []byte, err error) {
	for _, source := range r.plan.groupKeys {
		if value := row.fields[source.value]; value.value == nil {
			key = append(key, 0)
		} else if key, err = r.plan.appendValueKey(append(key, 1), source, value, row, false); err != nil {
			return nil, err
		}
	}
	return key, nil
}

func (a aggregate) isExtreme() bool {
	return a.function == functionMinimum || a.function == functionMaximum
}

func (r *groupReader) accumulateRow(state *accumulator, definition aggregate, row *partialRow) error {
	partial := row.fields[definition.partial.value]
	if definition.countField != noField {
		rowCount, _ := decodeInteger(row.fields[definition.countField].value)
		state.rowCount += rowCount
	}
	if !definition.isExtreme() {
		return state.addPartial(partial)
	}
	// The extreme value is the first in its direction, with NULL last.
	key, err := r.plan.appendKey(nil, sortKey{probe: definition.partial, isDescending: definition.function == functionMaximum}, partial, row)
	if state.extremeRow == nil || bytes.Compare(key, state.extremeKey) < 0 {
		r.replaceRow(state.extremeRow, row)
		r.byteCount += len(key) - len(state.extremeKey)
		state.extremeRow, state.extremeKey = row, key
	}
	return err
}

// finishGroup stores the results of the aggregates in the group's row, and computes its sort key.
func (r *groupReader) finishGroup(finished *group) error {
	totals := make([]field, len(r.plan.aggregates))
	for index, definition := range r.plan.aggregates {
		state := &finished.accumulators[index]
		var output []byte
		var err error
		if totals[index], output, err = state.computeResult(definition.function, r.extraFloatDigits); err != nil {
			return err
		}
		switch {
		case definition.outputIndex == noField:
			continue
		case definition.outputIndex >= len(finished.row.values):
			return errMalformedRow
		case definition.isExtreme():
			output = state.extremeRow.values[definition.outputIndex]
		case isBinaryFormat(r.resultFormats, definition.outputIndex):
			output = totals[index].value
		}
		finished.row.values[definition.outputIndex] = output
	}
	for _, key := range r.plan.sortKeys {
		row, value := finished.row, finished.row.fields[key.value]
		if index := key.aggregateIndex; index != noField && r.plan.aggregates[index].isExtreme() {
			row = finished.accumulators[index].extremeRow
			value = row.fields[key.value]
		} else if index != noField {
			value = totals[index]
		}
		var err error
		if finished.sortKey, err = r.plan.appendKey(finished.sortKey, key, value, row); err != nil {
			return err
		}
	}
	return nil
}
