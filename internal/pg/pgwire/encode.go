package pgwire

import (
	"encoding/binary"

	"github.com/jackc/pgx/v5/pgproto3"
)

// MaxParameterCount is the protocol's limit on the parameters of one statement.
const MaxParameterCount = 1<<16 - 1

func beginMessage(buffer []byte, messageType byte) (extended []byte, lengthOffset int) {
	return append(buffer, messageType, 0, 0, 0, 0), len(buffer) + 1
}

func endMessage(buffer []byte, lengthOffset int) []byte {
	binary.BigEndian.PutUint32(buffer[lengthOffset:], uint32(len(buffer)-lengthOffset)) //nolint:gosec // Readers limit the size.
	return buffer
}

func appendString(buffer []byte, value string) []byte { return append(append(buffer, value...), 0) }

func appendUint16[Integer int | int16](buffer []byte, value Integer) []byte {
	return binary.BigEndian.AppendUint16(buffer, uint16(value))
}

func appendInt32(buffer []byte, value int) []byte {
	return binary.BigEndian.AppendUint32(buffer, uint32(value)) //nolint:gosec // Two's complement.
}

func appendFormats(buffer []byte, formats []int16) []byte {
	buffer = appendUint16(buffer, len(formats))
	for _, format := range formats {
		buffer = appendUint16(buffer, format)
	}
	return buffer
}

// AppendMessage appends a message with the given body.
func AppendMessage(buffer []byte, messageType byte, body ...byte) []byte {
	buffer, lengthOffset := beginMessage(buffer, messageType)
	return endMessage(append(buffer, body...), lengthOffset)
}

// AppendStringMessage appends a message whose body is one string: Query or CommandComplete.
func AppendStringMessage(buffer []byte, messageType byte, value string) []byte {
	buffer, lengthOffset := beginMessage(buffer, messageType)
	return endMessage(appendString(buffer, value), lengthOffset)
}

// AppendObjectMessage appends a Describe or Close message.
func AppendObjectMessage(buffer []byte, messageType, objectType byte, name string) []byte {
	buffer, lengthOffset := beginMessage(buffer, messageType)
	return endMessage(appendString(append(buffer, objectType), name), lengthOffset)
}

// AppendParse appends a Parse message. parameterTypes has four bytes for each OID.
func AppendParse(buffer []byte, statementName, sql, parameterTypes string) []byte {
	buffer, lengthOffset := beginMessage(buffer, TypeParse)
	buffer = appendUint16(appendString(appendString(buffer, statementName), sql), len(parameterTypes)/4)
	return endMessage(append(buffer, parameterTypes...), lengthOffset)
}

// AppendBind appends a Bind message with at most MaxParameterCount parameters.
func AppendBind(buffer []byte, portalName, statementName string, arguments *Arguments) []byte {
	buffer, lengthOffset := beginMessage(buffer, TypeBind)
	buffer = appendFormats(appendString(appendString(buffer, portalName), statementName), arguments.Formats)
	buffer = appendUint16(buffer, len(arguments.Values))
	for _, value := range arguments.Values {
		if value == nil {
			buffer = appendInt32(buffer, -1)
		} else {
			buffer = append(appendInt32(buffer, len(value)), value...)
		}
	}
	return endMessage(appendFormats(buffer, arguments.ResultFormats), lengthOffset)
}

// AppendExecute appends an Execute message.
func AppendExecute(buffer []byte, portalName string, rowLimit int) []byte {
	buffer, lengthOffset := beginMessage(buffer, TypeExecute)
	return endMessage(appendInt32(appendString(buffer, portalName), rowLimit), lengthOffset)
}

// AppendEncoded appends a pgproto3 message. Encoding fails only beyond the
// protocol's own limits, which every Reader enforces, so a failure is a bug.
func AppendEncoded(buffer []byte, message pgproto3.Message) []byte {
	buffer, err := message.Encode(buffer)
	if err != nil {
		panic(err)
	}
	return buffer
}
