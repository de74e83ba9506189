package sqlroute

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"
)

// Only PostgreSQL's own libc or ICU knows the order of a linguistic collation. So
// the merge reads all rows, has a shard rank their text values, and compares the ranks.
// See journal/decisions/sql-merge.md.

// bytewiseCollations are the results of pg_collation_for whose order is that of UTF-8 bytes.
var bytewiseCollations = []string{`"C"`, `"POSIX"`, `"C.utf8"`, `"C.UTF-8"`, "ucs_basic", "pg_c_utf8", "pg_unicode_fast"}

// TextRanker runs sql on one Target, with the session's settings and with values as
// a text[] in $1, and returns its bigint column. It is called after every source has ended.
type TextRanker func(sql string, values []string) ([]int64, error)

const rankFormat = `SELECT pg_catalog.dense_rank() OVER (ORDER BY value COLLATE %s)
	FROM pg_catalog.unnest($1::pg_catalog.text[]) WITH ORDINALITY AS item (value, number) ORDER BY number`

// getText returns a text value without the padding that comparisons ignore.
func (f field) getText() []byte {
	if f.typeOID == pgtype.BPCharOID {
		return bytes.TrimRight(f.value, " ")
	}
	return f.value
}

// isBytewise reports whether the bytes of a text value decide its order or, unless needsOrder, its equality.
func (m *mergePlan) isBytewise(source probe, row *partialRow, needsOrder bool) bool {
	collation := row.fields[source.collation].value
	// A database's default collation is always deterministic.
	return string(collation) == `"default"` && (!needsOrder || bytes.Equal(row.fields[m.defaultCollationField].value, []byte{1})) ||
		slices.ContainsFunc(bytewiseCollations, func(name string) bool { return name == string(collation) })
}

func (m *mergePlan) appendTextKey(key []byte, source probe, value field, row *partialRow, needsOrder bool) ([]byte, error) {
	if source.collation == noField { // A column's type was altered after the tables were read.
		return key, errMalformedRow
	}
	if m.isBytewise(source, row, needsOrder) && m.textRanks[source.value] == nil {
		return appendBytesKey(key, value.getText()), nil
	}
	rank, isRanked := m.textRanks[source.value][string(value.getText())]
	if !isRanked {
		return key, newRefusal(`Add COLLATE "C" to the expression.`, "the shards disagree on the collation of a sorted or grouped expression")
	}
	return appendIntegerKey(key, rank), nil
}

// listRankedProbes returns the probes whose values in row cannot be compared by their bytes.
func (m *mergePlan) listRankedProbes(row *partialRow) (ranked []probe) {
	addProbe := func(source probe, needsOrder bool) {
		if isTextType(row.fields[source.value].typeOID) && source.collation != noField && !m.isBytewise(source, row, needsOrder) {
			ranked = append(ranked, source)
		}
	}
	for _, source := range m.groupKeys {
		addProbe(source, false)
	}
	for _, key := range m.sortKeys {
		addProbe(key.probe, true)
	}
	for _, definition := range m.aggregates {
		if definition.isExtreme() {
			addProbe(definition.partial, true)
		}
	}
	return ranked
}

// bufferedSource yields rows that were read ahead, and then the rest of its source.
type bufferedSource struct {
	rows [][][]byte
	// source is nil once it has ended.
	source RowSource
}

func (s *bufferedSource) ReadRow() (values [][]byte, err error) {
	if len(s.rows) > 0 {
		values, s.rows = s.rows[0], s.rows[1:]
		return values, nil
	}
	if s.source == nil {
		return nil, io.EOF
	}
	return s.source.ReadRow()
}

// readAhead buffers one more row, unless the source ends, and returns its estimated size.
func (s *bufferedSource) readAhead() (byteCount int, err error) {
	values, err := s.source.ReadRow()
	if errors.Is(err, io.EOF) {
		s.source = nil
		return 0, nil
	}
	copied, byteCount := cloneRow(values)
	s.rows = append(s.rows, copied)
	return byteCount, err
}

// cloneRow also returns the estimated memory of the row and of what is derived from it.
func cloneRow(values [][]byte) (copied [][]byte, byteCount int) {
	copied = make([][]byte, len(values))
	for index, value := range values {
		copied[index] = bytes.Clone(value)
		byteCount += groupOverheadBytes + 2*len(value)
	}
	return copied, byteCount
}

// rankText replaces each of sources with one that has the same rows. It returns
// m or, if the rows need ranks, a copy with them. Types and collations are the same in all rows.
func (m *mergePlan) rankText(sources []RowSource, ranker TextRanker, reserve func(int) error) (*mergePlan, error) {
	var buffers []*bufferedSource
	var sample partialRow
	for index, source := range sources {
		buffer := &bufferedSource{source: source}
		_, err := buffer.readAhead()
		if err == nil && buffer.source != nil {
			err = sample.decodeFields(buffer.rows[0], m.fieldCount)
		}
		if err != nil {
			return nil, err
		}
		sources[index], buffers = buffer, append(buffers, buffer)
	}
	if sample.fields == nil || m.listRankedProbes(&sample) == nil {
		return m, nil
	}
	ranked, probes := *m, m.listRankedProbes(&sample)
	if err := ranked.collectText(buffers, probes, reserve); err != nil {
		return nil, err
	}
	for _, source := range probes {
		values := slices.Collect(maps.Keys(ranked.textRanks[source.value]))
		ranks, err := ranker(fmt.Sprintf(rankFormat, sample.fields[source.collation].value), values)
		if err != nil {
			return nil, err
		}
		for index, rank := range ranks {
			ranked.textRanks[source.value][values[index]] = rank
		}
	}
	return &ranked, nil
}

// collectText reads buffers to their ends, and adds the values of probes to textRanks.
func (m *mergePlan) collectText(buffers []*bufferedSource, probes []probe, reserve func(int) error) error {
	m.textRanks = map[int]map[string]int64{}
	for _, source := range probes {
		m.textRanks[source.value] = map[string]int64{}
	}
	var row partialRow
	totalBytes := 0
	for _, buffer := range buffers {
		for buffer.source != nil {
			if err := row.decodeFields(buffer.rows[len(buffer.rows)-1], m.fieldCount); err != nil {
				return err
			}
			for _, source := range probes {
				m.textRanks[source.value][string(row.fields[source.value].getText())] = 0
			}
			byteCount, err := buffer.readAhead()
			if err != nil {
				return err
			}
			if totalBytes += byteCount; totalBytes > MaxGroupBytes {
				return &Error{
					Code: codeLimitExceeded,
					Message: fmt.Sprintf("the rows of a multi-shard statement that compares text under a linguistic collation need "+
						"more than %d bytes in the router", MaxGroupBytes),
					Hint: `Add a LIMIT, or COLLATE "C".`,
				}
			}
			if err := reserve(totalBytes); err != nil {
				return err
			}
		}
	}
	return nil
}
