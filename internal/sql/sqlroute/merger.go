package sqlroute

import (
	"bytes"
	"cmp"
	"container/heap"
	"errors"
	"io"
	"slices"
)

// prepareRoute records in route how to merge its Targets.
func (m *mergePlan) prepareRoute(route *Route, in inputs) (err *Error) {
	route.merge, route.HiddenColumnCount = m, min(m.fieldCount, 1)
	if route.limit, err = evaluateRowCount(m.limit, in, "LIMIT", codeInvalidLimit); err != nil {
		return err
	}
	route.offset, err = evaluateRowCount(m.offset, in, "OFFSET", codeInvalidOffset)
	return err
}

// ErrPartialCast replaces a shard's error that the conversion of a partial result can have caused. It allows a Gather.
var ErrPartialCast = refuseFanOut("a cast that fails for one shard's part of an aggregate")

// CastsPartialResults reports whether each Target converts its own part of an aggregate.
func (r *Route) CastsPartialResults() bool { return r.merge != nil && r.merge.castsAggregate }

// evaluateRowCount returns the value of LIMIT or OFFSET, or -1 if it is absent or NULL.
func evaluateRowCount(rowCount *operand, in inputs, clause, negativeCode string) (int64, *Error) {
	if rowCount == nil {
		return -1, nil
	}
	switch value, isExact := rowCount.evaluateValue(in); {
	case !isExact:
		return 0, newRefusal("Pass it as a bigint.", "the value of %s is not an integer that the router can interpret", clause)
	case value.isNull:
		return -1, nil
	case value.integer < 0:
		return 0, &Error{Code: negativeCode, Message: clause + " must not be negative"}
	default:
		return value.integer, nil
	}
}

// Merger yields the client's rows from those of several Targets. It holds one
// row for each source or, for an aggregation, DISTINCT or a linguistic collation, at most MaxGroupBytes.
type Merger struct {
	// Reserve is called with the estimated size of the Merger whenever that grows. Its error ends the rows.
	Reserve func(byteCount int) error

	plan             *mergePlan
	sources          []RowSource
	resultFormats    []int16
	extraFloatDigits int
	ranker           TextRanker
	rowTargets       []int
	hasHiddenColumn  bool
	// rows is nil before the first call of ReadRow.
	rows RowSource
	// remainingLimit is negative if there is no limit.
	remainingLimit, remainingOffset int64
	isStarted                       bool
	// err ends the rows: every later call returns it.
	err error
}

// NewMerger returns the Merger of sources, one for each Target, for a read or a
// write with RETURNING. resultFormats are the client's result format codes, and
// extraFloatDigits is its extra_float_digits. The Merger does not refer to r afterwards.
func (r *Route) NewMerger(sources []RowSource, resultFormats []int16, extraFloatDigits int, ranker TextRanker) *Merger {
	return &Merger{
		Reserve: func(int) error { return nil },
		plan:    cmp.Or(r.merge, &mergePlan{}), sources: slices.Clone(sources), resultFormats: slices.Clone(resultFormats), ranker: ranker,
		remainingLimit: r.limit, remainingOffset: r.offset, rowTargets: r.RowTargets, extraFloatDigits: extraFloatDigits,
		hasHiddenColumn: r.HiddenColumnCount > 0,
	}
}

func (m *Merger) openRows() (rows RowSource, err error) {
	plan, rankedBytes := m.plan, 0
	if m.rowTargets != nil {
		return newInterleavedReader(m.sources, m.rowTargets, m.hasHiddenColumn), nil
	}
	if plan.fieldCount > 0 && plan.defaultCollationField != noField {
		reserve := func(byteCount int) error {
			rankedBytes = byteCount
			return m.Reserve(byteCount)
		}
		if plan, err = plan.rankText(m.sources, m.ranker, reserve); err != nil {
			return nil, err
		}
	}
	if plan.isGrouped {
		return &groupReader{
			plan: plan, sources: m.sources, resultFormats: m.resultFormats, extraFloatDigits: m.extraFloatDigits,
			reserve: func(byteCount int) error { return m.Reserve(rankedBytes + byteCount) },
		}, nil
	}
	return &sortedReader{plan: plan, unreadSources: m.sources}, nil
}

// ReadRow returns the client's next row, valid until the next call, or io.EOF.
// The first call reads from every source before it returns, so a refusal by the
// fence precedes any row. io.EOF can come before the sources end (LIMIT): the
// caller drains them, and counts the rows for the command tag.
func (m *Merger) ReadRow() ([][]byte, error) {
	if m.rows == nil && m.err == nil {
		m.rows, m.err = m.openRows()
	}
	for m.err == nil {
		if m.remainingLimit == 0 && m.isStarted {
			return nil, io.EOF
		}
		var row [][]byte
		row, m.err = m.rows.ReadRow()
		m.isStarted = true
		if m.remainingOffset > 0 {
			m.remainingOffset--
		} else if m.err == nil && m.remainingLimit != 0 {
			m.remainingLimit--
			return row, nil
		}
	}
	return nil, m.err
}

// cursor is a source and its current row.
type cursor struct {
	source RowSource
	index  int
	row    partialRow
	key    []byte
}

// cursorHeap orders cursors by key, then by index. Without sort keys that concatenates the sources.
type cursorHeap []*cursor

func (h cursorHeap) Len() int { return len(h) }

func (h cursorHeap) Less(first, second int) bool {
	return cmp.Or(bytes.Compare(h[first].key, h[second].key), h[first].index-h[second].index) < 0
}

func (h cursorHeap) Swap(first, second int) { h[first], h[second] = h[second], h[first] }

func (h *cursorHeap) Push(value any) { *h = append(*h, value.(*cursor)) }

func (h *cursorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// sortedReader merges sources that are each sorted by the plan's keys.
type sortedReader struct {
	plan          *mergePlan
	unreadSources []RowSource
	// cursors[0] has the row that the previous call returned.
	cursors cursorHeap
}

func (r *sortedReader) ReadRow() ([][]byte, error) {
	if len(r.cursors) > 0 {
		switch err := r.advanceCursor(r.cursors[0]); {
		case err == nil:
			heap.Fix(&r.cursors, 0)
		case errors.Is(err, io.EOF):
			heap.Pop(&r.cursors)
		default:
			return nil, err
		}
	}
	for index, source := range r.unreadSources {
		added := &cursor{source: source, index: index}
		if err := r.advanceCursor(added); err == nil {
			heap.Push(&r.cursors, added)
		} else if !errors.Is(err, io.EOF) {
			return nil, err
		}
	}
	r.unreadSources = nil
	if len(r.cursors) == 0 {
		return nil, io.EOF
	}
	return r.cursors[0].row.values, nil
}

func (r *sortedReader) advanceCursor(advanced *cursor) error {
	values, err := advanced.source.ReadRow()
	if err != nil {
		return err
	}
	if err := advanced.row.decodeFields(values, r.plan.fieldCount); err != nil {
		return err
	}
	advanced.key = advanced.key[:0]
	for _, key := range r.plan.sortKeys {
		if advanced.key, err = r.plan.appendKey(advanced.key, key, advanced.row.fields[key.value], &advanced.row); err != nil {
			return err
		}
	}
	return nil
}
