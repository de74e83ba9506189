package reader

import (
	"bytes"
	"slices"

	"github.com/jackc/pglogrepl"

	"github.com/pgrekey/pgrekey/internal/model/change"
)

// maxIdentityStackBytes bounds the messages whose change does not follow, as when an update moves a row to another partition.
const maxIdentityStackBytes = 1 << 20

// identityStack has the identity messages of a transaction that no change has used yet. A change usually follows
// its message directly, but an application's trigger that fires later can write other rows in between.
type identityStack struct {
	entries   []identityEntry
	byteCount int
}

type identityEntry struct {
	change.IdentityMessage
	byteCount int
}

// loggedColumn describes one value of the identity messages of a relation.
type loggedColumn struct {
	tupleIndex int
	// isKey is true for a column of the replica identity, which the change has too.
	isKey bool
}

func (s *identityStack) pushMessage(content []byte) {
	message, isValid := change.ParseIdentityMessage(bytes.Clone(content))
	if !isValid {
		return
	}
	for s.byteCount > maxIdentityStackBytes {
		s.byteCount -= s.entries[0].byteCount
		s.entries[0], s.entries = identityEntry{}, s.entries[1:]
	}
	s.entries, s.byteCount = append(s.entries, identityEntry{message, len(content)}), s.byteCount+len(content)
}

func (s *identityStack) truncateEntries(length int) {
	for _, entry := range s.entries[length:] {
		s.byteCount -= entry.byteCount
	}
	s.entries = slices.Delete(s.entries, length, len(s.entries))
}

// popOldTuple returns the newest message whose replica identity is that of keyTuple as a tuple, or nil if there is none.
func (s *identityStack) popOldTuple(relationID uint32, columns []loggedColumn, keyTuple *pglogrepl.TupleData) *pglogrepl.TupleData {
	for index, entry := range slices.Backward(s.entries) {
		if entry.RelationID == relationID && hasSameKey(entry.Values, columns, keyTuple) {
			s.truncateEntries(index)
			return createOldTuple(entry.Values, columns, keyTuple)
		}
	}
	return nil
}

func hasSameKey(values [][]byte, columns []loggedColumn, keyTuple *pglogrepl.TupleData) bool {
	if len(values) != len(columns) {
		return false
	}
	for index, column := range columns {
		if column.isKey && !bytes.Equal(values[index], keyTuple.Columns[column.tupleIndex].Data) {
			return false
		}
	}
	return true
}

// createOldTuple returns keyTuple with values in columns. Its other columns have no meaning.
func createOldTuple(values [][]byte, columns []loggedColumn, keyTuple *pglogrepl.TupleData) *pglogrepl.TupleData {
	tuple := &pglogrepl.TupleData{Columns: slices.Clone(keyTuple.Columns)}
	for index, column := range columns {
		switch {
		case column.isKey:
		case values[index] == nil:
			tuple.Columns[column.tupleIndex] = &pglogrepl.TupleDataColumn{DataType: pglogrepl.TupleDataTypeNull}
		default:
			// The change.TextMessage then marks a value in text format as such.
			tuple.Columns[column.tupleIndex] = &pglogrepl.TupleDataColumn{DataType: pglogrepl.TupleDataTypeBinary, Data: values[index]}
		}
	}
	return tuple
}
