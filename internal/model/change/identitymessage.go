package change

import (
	"encoding/binary"
	"math"
)

// IdentityMessagePrefix is the prefix of the logical decoding messages that contain an IdentityMessage.
const IdentityMessagePrefix = "pgrekey_old"

// IdentityMessage precedes an update or a delete in the WAL if the table's replica identity lacks a column of Table.Identity.
type IdentityMessage struct {
	RelationID uint32
	// Values has the old values of the stored columns of both identities, in the table's order and in pgoutput's format. nil is NULL.
	Values [][]byte
}

// ParseIdentityMessage decodes the result of record_send, into which the values point. Any client can write malformed content.
func ParseIdentityMessage(content []byte) (message IdentityMessage, isValid bool) {
	// The record has a field count. Each field has a type and a length before its data.
	const integerBytes = 4
	var fields [][]byte
	for content = content[min(len(content), integerBytes):]; len(content) >= 2*integerBytes; {
		length := binary.BigEndian.Uint32(content[integerBytes:])
		content = content[2*integerBytes:]
		switch {
		case length == math.MaxUint32:
			fields = append(fields, nil)
		case int(length) > len(content):
			return message, false
		default:
			fields, content = append(fields, content[:length:length]), content[length:]
		}
	}
	if len(content) > 0 || len(fields) == 0 || len(fields[0]) != integerBytes {
		return message, false
	}
	return IdentityMessage{RelationID: binary.BigEndian.Uint32(fields[0]), Values: fields[1:]}, true
}
