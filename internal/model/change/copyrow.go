package change

import (
	"encoding/binary"
	"fmt"
)

// A binary COPY stream is CopyHeader, then the rows, then CopyTrailer.
const (
	CopyHeader  = "PGCOPY\n\xff\r\n\x00" + "\x00\x00\x00\x00" + "\x00\x00\x00\x00"
	CopyTrailer = "\xff\xff"
)

// AppendCopyRow appends values, which are present and in binary format, as one binary COPY row.
func AppendCopyRow(rows []byte, values []Value) []byte {
	rows = binary.BigEndian.AppendUint16(rows, uint16(len(values))) //nolint:gosec // A table has at most 1,600 columns.
	for _, value := range values {
		length := len(value.Data)
		if value.Data == nil {
			length = -1
		}
		rows = append(binary.BigEndian.AppendUint32(rows, uint32(length)), value.Data...) //nolint:gosec // The length is signed.
	}
	return rows
}

// ParseCopyRow splits exactly one binary COPY row into values, which then point into row.
func ParseCopyRow(row []byte, values []Value) error {
	remainder, err := CutCopyRow(row, values)
	if len(remainder) != 0 {
		return fmt.Errorf("a COPY row has %d bytes after its last column", len(remainder))
	}
	return err
}

// CutCopyRow is ParseCopyRow for the first of rows. It returns the others.
func CutCopyRow(rows []byte, values []Value) ([]byte, error) {
	if len(rows) < 2 || int(binary.BigEndian.Uint16(rows)) != len(values) {
		return nil, fmt.Errorf("a COPY row of %d bytes does not have %d columns", len(rows), len(values))
	}
	remainder := rows[2:]
	for columnIndex := range values {
		if len(remainder) < 4 {
			return nil, fmt.Errorf("a COPY row of %d bytes ends before column %d", len(rows), columnIndex+1)
		}
		length := int(int32(binary.BigEndian.Uint32(remainder))) //nolint:gosec // The length is signed.
		remainder = remainder[4:]
		if length < -1 || length > len(remainder) {
			return nil, fmt.Errorf("column %d of a COPY row of %d bytes has length %d", columnIndex+1, len(rows), length)
		}
		values[columnIndex] = Value{IsPresent: true}
		if length >= 0 {
			values[columnIndex].Data, remainder = remainder[:length], remainder[length:]
		}
	}
	return remainder, nil
}
