package copyformat

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
)

// Writer encodes the rows of one COPY TO.
type Writer struct {
	Options
	// ForceQuote has one element for each column, or none.
	ForceQuote []bool

	hasSignature bool
}

// AppendHeader appends the line of column names.
func (w *Writer) AppendHeader(buffer []byte, names [][]byte) []byte {
	return (&Writer{Options: w.Options}).AppendRow(buffer, names)
}

// AppendRow appends one row.
func (w *Writer) AppendRow(buffer []byte, values [][]byte) []byte {
	if w.Format == FormatBinary {
		return appendBinaryRow(w.appendSignature(buffer), values)
	}
	for index, value := range values {
		if index > 0 {
			buffer = append(buffer, w.Delimiter)
		}
		switch {
		case value == nil:
			buffer = append(buffer, w.Null...)
		case w.Format == FormatText:
			buffer = w.appendEscaped(buffer, value)
		case w.ForceQuote != nil && w.ForceQuote[index], w.needsQuotes(value), len(values) == 1 && string(value) == endMarker:
			buffer = w.appendQuoted(buffer, value)
		default:
			buffer = append(buffer, value...)
		}
	}
	return append(buffer, '\n')
}

// AppendTrailer appends what follows the last row, which is nothing unless the format is binary.
func (w *Writer) AppendTrailer(buffer []byte) []byte {
	if w.Format != FormatBinary {
		return buffer
	}
	return append(w.appendSignature(buffer), 0xff, 0xff)
}

// appendSignature starts the binary format once, with no flags and no header extension.
func (w *Writer) appendSignature(buffer []byte) []byte {
	if w.hasSignature {
		return buffer
	}
	w.hasSignature = true
	return binary.BigEndian.AppendUint64(append(buffer, binarySignature...), 0)
}

func appendBinaryRow(buffer []byte, values [][]byte) []byte {
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(len(values))) //nolint:gosec // A row has at most 1,664 columns.
	for _, value := range values {
		if value == nil {
			buffer = append(buffer, 0xff, 0xff, 0xff, 0xff)
		} else {
			buffer = append(binary.BigEndian.AppendUint32(buffer, uint32(len(value))), value...) //nolint:gosec // A value is below 1 GiB.
		}
	}
	return buffer
}

func (w *Writer) appendEscaped(buffer, value []byte) []byte {
	copiedLength, delimiter := 0, w.Delimiter
	for offset, character := range value {
		if character >= ' ' && character != '\\' && character != delimiter {
			continue
		}
		if index := strings.IndexByte(controlCharacters, character); index >= 0 {
			character = escapeLetters[index]
		} else if character != '\\' && character != delimiter {
			continue
		}
		buffer, copiedLength = append(append(buffer, value[copiedLength:offset]...), '\\', character), offset+1
	}
	return append(buffer, value[copiedLength:]...)
}

func (w *Writer) needsQuotes(value []byte) bool {
	return string(value) == w.Null || bytes.ContainsAny(value, "\r\n") || slices.Contains(value, w.Delimiter) ||
		slices.Contains(value, w.Quote)
}

func (w *Writer) appendQuoted(buffer, value []byte) []byte {
	buffer = append(buffer, w.Quote)
	for _, character := range value {
		if character == w.Quote || character == w.Escape {
			buffer = append(buffer, w.Escape)
		}
		buffer = append(buffer, character)
	}
	return append(buffer, w.Quote)
}
