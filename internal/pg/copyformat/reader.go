package copyformat

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// MaxRowBytes limits the size of one row in the input.
const MaxRowBytes = 64 << 20

// Consecutive values share one allocation of blockBytes.
const blockBytes = 32 << 10

var (
	// ErrMalformed is the cause of every error that reports invalid input.
	ErrMalformed = errors.New("invalid COPY data")
	// ErrRowTooLarge means that a row exceeds MaxRowBytes.
	ErrRowTooLarge = fmt.Errorf("a row of COPY data exceeds the limit of %d bytes", MaxRowBytes)

	escapePattern = regexp.MustCompile(`(?s)\\(?:[0-7]{1,3}|x[0-9a-fA-F]{1,2}|.|$)`)
)

// Reader decodes the rows of one COPY FROM.
type Reader struct {
	options     Options
	columnCount int
	source      *bufio.Reader
	// lineCount includes the header, and the row that is being read.
	lineCount int
	// terminator is that of the first line. Every line must have the same.
	terminator string
	// isSpecial is true for the bytes that can have a meaning in a line.
	isSpecial [256]bool
	// spare is empty. Its capacity is the unused end of the block that has the latest values.
	spare []byte
}

// NewReader returns a reader of rows with columnCount values.
func NewReader(source io.Reader, options Options, columnCount int) *Reader {
	r := &Reader{options: options, columnCount: columnCount, source: bufio.NewReader(source)}
	for _, character := range []byte{'\n', '\r', '\\', options.Delimiter, options.Quote, options.Escape} {
		r.isSpecial[character] = true
	}
	return r
}

// ReadRow returns the next row, which the caller owns, or io.EOF once the source has ended.
func (r *Reader) ReadRow() (values [][]byte, err error) {
	if r.lineCount++; r.options.Format == FormatBinary {
		values, err = r.readBinaryRow()
	} else {
		values, err = r.readLine()
	}
	switch {
	case err != nil:
		return nil, err
	case r.lineCount == 1 && r.options.HasHeader:
		return r.ReadRow()
	case len(values) != r.columnCount:
		return nil, r.newError(fmt.Sprintf("the row has %d columns instead of %d", len(values), r.columnCount))
	}
	return values, nil
}

func (r *Reader) newError(reason string) error {
	return fmt.Errorf("%w in line %d: %s", ErrMalformed, r.lineCount, reason)
}

// expectEnd returns io.EOF if the source has no more data.
func (r *Reader) expectEnd() error {
	if _, err := r.source.ReadByte(); err != nil {
		return err
	}
	return r.newError("data follows the end marker")
}

// expectEndAfterEmptyLines is expectEnd for the data of pg_restore, which has empty lines after the end marker.
func (r *Reader) expectEndAfterEmptyLines() error {
	for {
		if character, err := r.source.ReadByte(); err != nil {
			return err
		} else if character != '\n' && character != '\r' {
			return r.newError("data follows the end marker")
		}
	}
}

// skipByte consumes the next byte if it is expected. A later read reports any error.
func (r *Reader) skipByte(expected byte) bool {
	next, _ := r.source.Peek(1)
	if len(next) == 0 || next[0] != expected {
		return false
	}
	_, _ = r.source.Discard(1) // The byte is in the buffer.
	return true
}

// line is a line that is being split into values.
type line struct {
	values [][]byte
	// field is the current value, without the quotes of CSV but with the escapes of the text format.
	field                 []byte
	hasQuotes, isInQuotes bool
}

func (r *Reader) readLine() ([][]byte, error) {
	current := line{values: make([][]byte, 0, r.columnCount), field: r.getSpare()}
	for byteCount := 0; byteCount <= MaxRowBytes; byteCount++ {
		if byteCount += r.addOrdinaryBytes(&current); byteCount > MaxRowBytes {
			break
		}
		character, err := r.source.ReadByte()
		isEnd := errors.Is(err, io.EOF) && byteCount > 0
		switch {
		case isEnd && current.isInQuotes:
			return nil, r.newError("a quoted CSV field is not terminated")
		case err != nil && !isEnd:
			return nil, err
		case !isEnd && (current.isInQuotes || character != '\n' && character != '\r'):
			err = r.addCharacter(&current, character)
		case !isEnd && !r.readTerminator(character):
			err = r.newError("the data has a literal newline or carriage return")
		case len(current.values) == 0 && !current.hasQuotes && string(current.field) == endMarker:
			return nil, r.expectEndAfterEmptyLines()
		default:
			err = r.finishField(&current)
			return current.values, err
		}
		if err != nil {
			return nil, err
		}
	}
	return nil, ErrRowTooLarge
}

// addOrdinaryBytes moves the buffered bytes before the next special one to the current field, and returns their number.
func (r *Reader) addOrdinaryBytes(current *line) (byteCount int) {
	buffered, _ := r.source.Peek(r.source.Buffered()) // The bytes are in the buffer.
	for byteCount < len(buffered) && !r.isSpecial[buffered[byteCount]] {
		byteCount++
	}
	current.field = append(current.field, buffered[:byteCount]...)
	_, _ = r.source.Discard(byteCount)
	return byteCount
}

// readTerminator reads the rest of the line terminator that starts with first, and reports whether it is the usual one.
func (r *Reader) readTerminator(first byte) bool {
	terminator := string(first)
	if first == '\r' && r.terminator != "\r" && r.skipByte('\n') {
		terminator = "\r\n"
	}
	if r.terminator == "" {
		r.terminator = terminator
	}
	return terminator == r.terminator
}

func (r *Reader) addCharacter(current *line, character byte) error {
	options := &r.options
	switch isCSV := options.Format == FormatCSV; {
	case current.isInQuotes && character == options.Escape && r.skipByte(options.Quote):
		character = options.Quote
	case current.isInQuotes && character == options.Escape && r.skipByte(options.Escape):
	case isCSV && character == options.Quote:
		current.hasQuotes, current.isInQuotes = true, !current.isInQuotes
		return nil
	case !current.isInQuotes && character == options.Delimiter:
		return r.finishField(current)
	case !isCSV && character == '\\':
		if escaped, err := r.source.ReadByte(); err == nil {
			current.field, character = append(current.field, character), escaped
		}
	}
	current.field = append(current.field, character)
	return nil
}

// getSpare returns the empty slice to which the next value is appended. It must be passed to finishValue.
func (r *Reader) getSpare() []byte {
	if cap(r.spare) < blockBytes/32 {
		r.spare = make([]byte, 0, blockBytes)
	}
	return r.spare
}

// finishValue returns value without its unused capacity, which the next values get.
func (r *Reader) finishValue(value []byte) []byte {
	r.spare = value[len(value):]
	return slices.Clip(value)
}

func (r *Reader) finishField(current *line) (err error) {
	value := r.finishValue(current.field)
	switch {
	case !current.hasQuotes && string(value) == r.options.Null:
		value = nil
	case r.options.Format == FormatText && bytes.IndexByte(value, '\\') >= 0:
		value = append([]byte{}, escapePattern.ReplaceAllFunc(value, func(escape []byte) []byte {
			if string(escape) == endMarker {
				err = r.newError("the end marker is not alone on its line")
			}
			return decodeEscape(string(escape[1:]))
		})...)
	}
	// One excess value shows the error. More would only use memory.
	if len(current.values) <= r.columnCount {
		current.values = append(current.values, value)
	}
	current.field, current.hasQuotes = r.getSpare(), false
	return err
}

// decodeEscape returns what the text after a backslash stands for.
func decodeEscape(text string) []byte {
	base, digits := 8, text
	if strings.HasPrefix(text, "x") {
		base, digits = 16, text[1:]
	}
	if code, err := strconv.ParseUint(digits, base, 16); err == nil {
		return []byte{byte(code)} //nolint:gosec // PostgreSQL also keeps the low byte.
	}
	if index := strings.Index(escapeLetters, text); index >= 0 && text != "" {
		return []byte{controlCharacters[index]}
	}
	return []byte(text)
}

// readBytes returns count bytes of the binary format. Memory grows with the bytes received, not with count.
func (r *Reader) readBytes(count int) ([]byte, error) {
	if count > MaxRowBytes {
		return nil, ErrRowTooLarge
	}
	if next, err := r.source.Peek(count); err == nil {
		value := r.finishValue(append(r.getSpare(), next...))
		_, err = r.source.Discard(count)
		return value, err
	}
	data := bytes.NewBuffer([]byte{})
	_, err := io.CopyN(data, r.source, int64(count))
	if errors.Is(err, io.EOF) {
		return nil, r.newError("the data ends unexpectedly")
	}
	return data.Bytes(), err
}

func (r *Reader) readBinaryHeader() error {
	header, err := r.readBytes(len(binarySignature) + 8)
	if err != nil {
		return err
	}
	// The upper half of the flags marks changes of the format.
	fields, hasSignature := bytes.CutPrefix(header, []byte(binarySignature+"\x00\x00"))
	if !hasSignature {
		return r.newError("the signature or the flags are not recognized")
	}
	_, err = r.readBytes(int(binary.BigEndian.Uint32(fields[2:])))
	return err
}

func (r *Reader) readBinaryRow() ([][]byte, error) {
	if r.lineCount == 1 {
		if err := r.readBinaryHeader(); err != nil {
			return nil, err
		}
	}
	if _, err := r.source.Peek(1); err != nil {
		return nil, err
	}
	count, err := r.readBytes(2)
	if err != nil {
		return nil, err
	}
	if string(count) == "\xff\xff" {
		return nil, r.expectEnd()
	}
	values, byteCount := make([][]byte, binary.BigEndian.Uint16(count)), 0
	for index := range values {
		length, err := r.readBytes(4)
		if err == nil && string(length) != "\xff\xff\xff\xff" {
			if byteCount += int(binary.BigEndian.Uint32(length)); byteCount > MaxRowBytes {
				return nil, ErrRowTooLarge
			}
			values[index], err = r.readBytes(int(binary.BigEndian.Uint32(length)))
		}
		if err != nil {
			return nil, err
		}
	}
	return values, nil
}
