package pgwire

import (
	"bytes"
	"encoding/binary"
	"fmt"
)

// The format codes of parameters and result columns.
const (
	FormatText   int16 = 0
	FormatBinary int16 = 1
)

// decoder consumes a message body. After the first failure every read returns a zero value.
type decoder struct {
	remainder []byte
	isInvalid bool
}

func (d *decoder) readBytes(count int) []byte {
	if count < 0 || count > len(d.remainder) {
		d.remainder, d.isInvalid = nil, true
		return nil
	}
	value := d.remainder[:count:count]
	d.remainder = d.remainder[count:]
	return value
}

func (d *decoder) readString() []byte {
	value := d.readBytes(bytes.IndexByte(d.remainder, 0))
	d.readBytes(1)
	return value
}

func (d *decoder) readUint16() uint16 {
	if value := d.readBytes(2); value != nil {
		return binary.BigEndian.Uint16(value)
	}
	return 0
}

func (d *decoder) readInt32() int {
	if value := d.readBytes(4); value != nil {
		return int(int32(binary.BigEndian.Uint32(value))) //nolint:gosec // Two's complement.
	}
	return 0
}

func (d *decoder) readFormats(formats []int16) []int16 {
	for count := d.readUint16(); count > 0 && !d.isInvalid; count-- {
		formats = append(formats, int16(d.readUint16())) //nolint:gosec // Two's complement.
	}
	return formats
}

func (d *decoder) readValues(values [][]byte) [][]byte {
	for count := d.readUint16(); count > 0 && !d.isInvalid; count-- {
		var value []byte
		if length := d.readInt32(); length != -1 {
			value = d.readBytes(length)
		}
		values = append(values, value)
	}
	return values
}

func (d *decoder) checkEnd(messageName string) error {
	if d.isInvalid || len(d.remainder) > 0 {
		return fmt.Errorf("%w: the fields of a %s message do not match its length", ErrMalformed, messageName)
	}
	return nil
}

// Arguments has the parameter values and result formats of a Bind message.
type Arguments struct {
	// Values has nil for NULL.
	Values [][]byte
	// Formats has one format for each of Values.
	Formats []int16
	// ResultFormats is empty, has one format for all columns, or has one for each.
	ResultFormats []int16
}

// Append adds one parameter.
func (a *Arguments) Append(value []byte, format int16) {
	a.Values, a.Formats = append(a.Values, value), append(a.Formats, format)
}

// Reset empties a and keeps its capacity.
func (a *Arguments) Reset() {
	clear(a.Values)
	a.Values, a.Formats, a.ResultFormats = a.Values[:0], a.Formats[:0], a.ResultFormats[:0]
}

// GetFormat returns the format at index of a list that is empty, has one format for all items, or has one for each.
func GetFormat(formats []int16, index int) int16 {
	switch {
	case len(formats) == 1:
		return formats[0]
	case index < len(formats):
		return formats[index]
	}
	return FormatText
}

// DecodeBind decodes body into arguments, reusing their capacity. All results point into body.
func DecodeBind(body []byte, arguments *Arguments) (portalName, statementName []byte, err error) {
	fields := decoder{remainder: body}
	portalName, statementName = fields.readString(), fields.readString()
	arguments.Reset()
	arguments.Formats = fields.readFormats(arguments.Formats)
	arguments.Values = fields.readValues(arguments.Values)
	arguments.ResultFormats = fields.readFormats(arguments.ResultFormats)
	if err := fields.checkEnd("Bind"); err != nil {
		return nil, nil, err
	}
	if formatCount := len(arguments.Formats); formatCount <= 1 {
		format := GetFormat(arguments.Formats, 0)
		arguments.Formats = arguments.Formats[:0]
		for range arguments.Values {
			arguments.Formats = append(arguments.Formats, format)
		}
	} else if formatCount != len(arguments.Values) {
		return nil, nil, fmt.Errorf("%w: a Bind message has %d parameter formats but %d parameters",
			ErrMalformed, formatCount, len(arguments.Values))
	}
	return portalName, statementName, nil
}

// DecodeParse decodes the body of a Parse message. parameterTypes has four bytes for each OID.
func DecodeParse(body []byte) (statementName, sql, parameterTypes []byte, err error) {
	fields := decoder{remainder: body}
	statementName, sql = fields.readString(), fields.readString()
	parameterTypes = fields.readBytes(4 * int(fields.readUint16()))
	return statementName, sql, parameterTypes, fields.checkEnd("Parse")
}

// DecodeExecute decodes the body of an Execute message. A rowLimit of 0 means all rows.
func DecodeExecute(body []byte) (portalName []byte, rowLimit int, err error) {
	fields := decoder{remainder: body}
	portalName, rowLimit = fields.readString(), max(0, fields.readInt32())
	return portalName, rowLimit, fields.checkEnd("Execute")
}

// DecodeObject decodes the body of a Describe or Close message.
func DecodeObject(body []byte) (objectType byte, name []byte, err error) {
	if len(body) == 0 || body[0] != ObjectPortal && body[0] != ObjectStatement {
		return 0, nil, fmt.Errorf("%w: a Describe or Close message names neither a portal nor a statement", ErrMalformed)
	}
	fields := decoder{remainder: body[1:]}
	name = fields.readString()
	return body[0], name, fields.checkEnd("Describe or Close")
}

// DecodeString decodes the body of a Query or CommandComplete message.
func DecodeString(body []byte) ([]byte, error) {
	fields := decoder{remainder: body}
	value := fields.readString()
	return value, fields.checkEnd("Query or CommandComplete")
}
