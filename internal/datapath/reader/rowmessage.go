package reader

import (
	"encoding/binary"
	"errors"

	"github.com/jackc/pglogrepl"
)

// The offsets in a pgoutput row message, which starts with its type.
const (
	relationIDOffset = 1
	firstTupleOffset = 5
)

var errMalformedRow = errors.New("a row message of the log is malformed")

// parseMessage is pglogrepl.Parse, but the values of a row point into data. pglogrepl copies them byte by byte.
func parseMessage(data []byte) (pglogrepl.Message, error) {
	if len(data) == 0 {
		return nil, errMalformedRow
	}
	messageType := pglogrepl.MessageType(data[0])
	if messageType != pglogrepl.MessageTypeInsert && messageType != pglogrepl.MessageTypeUpdate && messageType != pglogrepl.MessageTypeDelete {
		return pglogrepl.Parse(data)
	}
	if len(data) < firstTupleOffset {
		return nil, errMalformedRow
	}
	var oldTuple, newTuple *pglogrepl.TupleData
	relationID, remainder := binary.BigEndian.Uint32(data[relationIDOffset:]), data[firstTupleOffset:]
	if len(remainder) > 0 && (remainder[0] == pglogrepl.UpdateMessageTupleTypeKey || remainder[0] == pglogrepl.UpdateMessageTupleTypeOld) {
		if oldTuple, remainder = parseTuple(remainder[1:]); oldTuple == nil {
			return nil, errMalformedRow
		}
	}
	if len(remainder) > 0 && remainder[0] == pglogrepl.UpdateMessageTupleTypeNew {
		if newTuple, remainder = parseTuple(remainder[1:]); newTuple == nil {
			return nil, errMalformedRow
		}
	}
	switch {
	case len(remainder) > 0:
	case messageType == pglogrepl.MessageTypeInsert && oldTuple == nil && newTuple != nil:
		return &pglogrepl.InsertMessage{RelationID: relationID, Tuple: newTuple}, nil
	case messageType == pglogrepl.MessageTypeUpdate && newTuple != nil:
		return &pglogrepl.UpdateMessage{RelationID: relationID, OldTuple: oldTuple, NewTuple: newTuple}, nil
	case messageType == pglogrepl.MessageTypeDelete && oldTuple != nil && newTuple == nil:
		return &pglogrepl.DeleteMessage{RelationID: relationID, OldTuple: oldTuple}, nil
	}
	return nil, errMalformedRow
}

// parseTuple returns the tuple at the start of data and the bytes after it, or nil if data is truncated.
func parseTuple(data []byte) (tuple *pglogrepl.TupleData, remainder []byte) {
	const countBytes, lengthBytes = 2, 4
	if len(data) < countBytes {
		return nil, nil
	}
	columnCount := binary.BigEndian.Uint16(data)
	columns := make([]pglogrepl.TupleDataColumn, columnCount)
	tuple, data = &pglogrepl.TupleData{ColumnNum: columnCount, Columns: make([]*pglogrepl.TupleDataColumn, columnCount)}, data[countBytes:]
	for columnIndex := range columns {
		if len(data) == 0 {
			return nil, nil
		}
		column := &columns[columnIndex]
		tuple.Columns[columnIndex], column.DataType, data = column, data[0], data[1:]
		if column.DataType != pglogrepl.TupleDataTypeBinary && column.DataType != pglogrepl.TupleDataTypeText {
			continue
		}
		if len(data) < lengthBytes {
			return nil, nil
		}
		if column.Length, data = binary.BigEndian.Uint32(data), data[lengthBytes:]; int(column.Length) > len(data) {
			return nil, nil
		}
		column.Data, data = data[:column.Length:column.Length], data[column.Length:]
	}
	return tuple, data
}
