// Package change defines what a source sends to its destinations: row changes,
// their positions in the source's log, and the routing of a row. It does no I/O.
package change

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/pgrekey/pgrekey/internal/base/walpos"
)

// Position orders the changes of one source. The n-th change of the transaction
// whose commit record starts at LSN is (LSN, n), counting from 1. (LSN, 0) follows
// every transaction that committed before LSN and precedes all others.
type Position struct {
	LSN     walpos.LSN
	Ordinal uint64
}

// Compare returns -1, 0 or +1 as p is before, equal to or after other.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.LSN, other.LSN), cmp.Compare(p.Ordinal, other.Ordinal))
}

// IsAfter reports whether p is after other.
func (p Position) IsAfter(other Position) bool { return p.Compare(other) > 0 }

func (p Position) String() string { return fmt.Sprintf("%s#%d", p.LSN, p.Ordinal) }

// Kind is the operation of a change. A change never alters a row's identity: such
// an update is a KindDelete followed by a KindInsert.
type Kind byte

// The kinds of change.
const (
	KindInsert Kind = 'I'
	KindUpdate Kind = 'U'
	KindDelete Kind = 'D'
)

// Value is one column of a change.
type Value struct {
	// Data is in the binary format of the column's type or, if IsText, in its text format. nil is NULL.
	Data []byte
	// IsText can be true only for a column that has UsesTextFormat.
	IsText bool
	// IsPresent is false for a column that the log omits: an unchanged
	// out-of-line value, or a column of a deleted row outside its identity.
	IsPresent bool
}

// Change is one operation on one row.
type Change struct {
	Position Position
	Kind     Kind
	// TableIndex is the index in Schema.Tables.
	TableIndex int
	Range      int
	// Values has one element for each of Table.Columns.
	Values []Value
}

// The encoding of a Value starts with one of these tags, or with tagData or tagText plus its length.
const (
	tagAbsent = iota
	tagNull
	tagData
	tagText = 1 << 32 // Exceeds the length of any value.
)

// ErrMalformed is the error of Decode.
var ErrMalformed = errors.New("malformed change")

// Encode returns the change as a sequence of unsigned varints and values.
// Inboxes store this format, so fence.FormatVersion covers it.
func (c *Change) Encode() []byte {
	byteCount := 4 * binary.MaxVarintLen64
	for _, value := range c.Values {
		byteCount += 3 + len(value.Data)
	}
	buffer := make([]byte, 0, byteCount)
	//nolint:gosec // Indexes are not negative.
	for _, field := range [...]uint64{uint64(c.Position.LSN), c.Position.Ordinal, uint64(c.Kind), uint64(c.TableIndex), uint64(c.Range)} {
		buffer = binary.AppendUvarint(buffer, field)
	}
	for _, value := range c.Values {
		switch {
		case !value.IsPresent:
			buffer = append(buffer, tagAbsent)
		case value.Data == nil:
			buffer = append(buffer, tagNull)
		case value.IsText:
			buffer = append(binary.AppendUvarint(buffer, tagText+uint64(len(value.Data))), value.Data...)
		default:
			buffer = append(binary.AppendUvarint(buffer, tagData+uint64(len(value.Data))), value.Data...)
		}
	}
	return buffer
}

// Decode is the inverse of Change.Encode. The values of the result point into encoded.
func (s *Schema) Decode(encoded []byte) (Change, error) {
	isValid := true
	readVarint := func() uint64 {
		value, byteCount := binary.Uvarint(encoded)
		isValid = isValid && byteCount > 0
		encoded = encoded[max(byteCount, 0):]
		return value
	}
	position := Position{LSN: walpos.LSN(readVarint()), Ordinal: readVarint()}
	kind, tableIndex, rangeIndex := readVarint(), readVarint(), readVarint()
	isKnownKind := kind == uint64(KindInsert) || kind == uint64(KindUpdate) || kind == uint64(KindDelete)
	if !isValid || !isKnownKind || tableIndex >= uint64(len(s.Tables)) || rangeIndex >= uint64(len(s.RangeLayout.LowerBounds)) {
		return Change{}, ErrMalformed
	}
	values := make([]Value, len(s.Tables[tableIndex].Columns))
	for columnIndex := range values {
		if len(encoded) == 0 && s.Tables[tableIndex].FillAddedValues(values, columnIndex) {
			break
		}
		tag := readVarint()
		values[columnIndex].IsPresent = tag != tagAbsent
		if tag < tagData {
			continue
		}
		length := tag - tagData
		if tag >= tagText {
			length, values[columnIndex].IsText = tag-tagText, true
		}
		if length > uint64(len(encoded)) {
			return Change{}, ErrMalformed
		}
		values[columnIndex].Data, encoded = encoded[:length:length], encoded[length:]
	}
	if !isValid || len(encoded) != 0 {
		return Change{}, ErrMalformed
	}
	//nolint:gosec // Bounded above.
	return Change{Position: position, Kind: Kind(kind), TableIndex: int(tableIndex), Range: int(rangeIndex), Values: values}, nil
}

// weightPerColumn is the size of a Value, which even a NULL has once it is decoded.
const weightPerColumn = 32

// Weigh returns the bytes that encoded changes count in the limit of a request or a transaction.
// Each counts its length, or the size of its decoded Values if that is more.
func (s *Schema) Weigh(changes ...[]byte) (byteCount int64) {
	for _, encoded := range changes {
		const tableFieldIndex = 3
		var field uint64
		for fieldIndex, rest := 0, encoded; fieldIndex <= tableFieldIndex; fieldIndex++ {
			value, length := binary.Uvarint(rest)
			field, rest = value, rest[max(length, 0):]
		}
		weight := len(encoded)
		if field < uint64(len(s.Tables)) { // Decode refuses any other.
			weight = max(weight, weightPerColumn*len(s.Tables[field].Columns))
		}
		byteCount += int64(weight)
	}
	return byteCount
}

// FillAbsentValues sets each absent element of values to the element of earlier.
func FillAbsentValues(values, earlier []Value) {
	for columnIndex := range values {
		if !values[columnIndex].IsPresent {
			values[columnIndex] = earlier[columnIndex]
		}
	}
}

// OriginPrefix starts the name of the replication origin of every applied row.
// Readers skip such rows, and other consumers of the log can do the same.
const OriginPrefix = "pgrekey_"
