package source

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pglogrepl"

	"github.com/pgrekey/pgrekey/internal/change"
)

// errSchemaChanged means that the log has rows whose definition is not the map's.
var errSchemaChanged = errors.New("undo the change or abort the move")

// relationKeyFlag marks a column of the replica identity in a relation message.
const relationKeyFlag = 1

// decoder turns pgoutput messages into routed changes. It does no I/O.
type decoder struct {
	schema *change.Schema
	// emitChange must not retain the change.
	emitChange func(peerIndex int, next *change.Change) error
	// advance reports that every change up to a position has been emitted.
	advance   func(change.Position)
	relations map[uint32]relation
	// position is that of the last change of the open transaction. Its LSN is 0 between transactions.
	position change.Position
	// isReplicated is true in a transaction that an applier wrote.
	isReplicated bool
}

// relation maps the columns of a pgoutput relation to a table.
type relation struct {
	table *change.Table
	// columnIndexes has the index in table.Columns of each column, or -1 for a generated column.
	columnIndexes []int
	// storedCount is the number of table.Columns that the relation has. A migration added the others later.
	storedCount int
}

func newDecoder(schema *change.Schema, emitChange func(int, *change.Change) error, advance func(change.Position)) *decoder {
	return &decoder{schema: schema, emitChange: emitChange, advance: advance, relations: map[uint32]relation{}}
}

// decodeFrame handles one message of the streaming replication protocol.
func (d *decoder) decodeFrame(frame []byte) error {
	switch {
	case bytes.HasPrefix(frame, []byte{pglogrepl.PrimaryKeepaliveMessageByteID}):
		keepalive, err := pglogrepl.ParsePrimaryKeepaliveMessage(frame[1:])
		if err == nil && d.position.LSN == 0 {
			d.advance(change.Position{LSN: keepalive.ServerWALEnd})
		}
		return err
	case bytes.HasPrefix(frame, []byte{pglogrepl.XLogDataByteID}):
		data, err := pglogrepl.ParseXLogData(frame[1:])
		if err != nil {
			return err
		}
		message, err := parseMessage(data.WALData)
		if err != nil {
			return err
		}
		return d.decodeMessage(message)
	}
	return fmt.Errorf("unknown replication message of %d bytes", len(frame))
}

func (d *decoder) decodeMessage(message pglogrepl.Message) error {
	switch message := message.(type) {
	case *pglogrepl.BeginMessage:
		d.position, d.isReplicated = change.Position{LSN: message.FinalLSN}, false
	case *pglogrepl.OriginMessage:
		// From version 16 the server filters these transactions itself.
		d.isReplicated = strings.HasPrefix(message.Name, change.OriginPrefix)
	case *pglogrepl.CommitMessage:
		d.position = change.Position{}
		d.advance(change.Position{LSN: message.TransactionEndLSN})
	case *pglogrepl.RelationMessage:
		return d.bindRelation(message)
	case *pglogrepl.InsertMessage:
		return d.decodeRow(message.RelationID, nil, message.Tuple)
	case *pglogrepl.UpdateMessage:
		return d.decodeUpdate(message)
	case *pglogrepl.DeleteMessage:
		return d.decodeRow(message.RelationID, message.OldTuple, nil)
	case *pglogrepl.TruncateMessage:
		return fmt.Errorf("%w: a table was truncated", errGap)
	}
	return nil
}

func (d *decoder) bindRelation(message *pglogrepl.RelationMessage) error {
	tableIndex := slices.IndexFunc(d.schema.Tables, func(table *change.Table) bool {
		return table.Schema == message.Namespace && table.Name == message.RelationName
	})
	if tableIndex < 0 {
		return fmt.Errorf("table %q.%q is not part of the move; it was renamed; %w", message.Namespace, message.RelationName, errSchemaChanged)
	}
	bound := relation{table: d.schema.Tables[tableIndex]}
	for _, column := range message.Columns {
		definition := bound.table.FindColumn(column.Name)
		if definition == nil || definition.BuiltInTypeOID != 0 && definition.BuiltInTypeOID != column.DataType {
			return fmt.Errorf("column %q of table %s was added or changed during the move; %w", column.Name, bound.table.QuotedName, errSchemaChanged)
		}
		columnIndex := bound.table.FindColumnIndex(column.Name)
		if !definition.IsGenerated {
			bound.storedCount++
		}
		if column.Flags&relationKeyFlag == 0 && slices.Contains(bound.table.Identity, columnIndex) {
			return fmt.Errorf("the replica identity of table %s lost column %q during the move; %w", bound.table.QuotedName, column.Name, errSchemaChanged)
		}
		bound.columnIndexes = append(bound.columnIndexes, columnIndex)
	}
	lacksOnlyAddedColumns := slices.Max(append(bound.columnIndexes, -1)) < bound.storedCount &&
		bound.table.FillAddedValues(make([]change.Value, len(bound.table.Columns)), bound.storedCount)
	if bound.storedCount != len(bound.table.Columns) && !lacksOnlyAddedColumns {
		return fmt.Errorf("a column of table %s was dropped during the move; %w", bound.table.QuotedName, errSchemaChanged)
	}
	d.relations[message.RelationID] = bound
	return nil
}

// decodeRow emits the delete of oldTuple or the insert of newTuple; the other is nil.
func (d *decoder) decodeRow(relationID uint32, oldTuple, newTuple *pglogrepl.TupleData) error {
	kind, tuple := change.KindInsert, newTuple
	if newTuple == nil {
		kind, tuple = change.KindDelete, oldTuple
	}
	table, values, err := d.decodeTuple(relationID, tuple)
	if err != nil {
		return err
	}
	return d.routeChange(kind, table, values)
}

// decodeUpdate splits an update that changes the row's identity into a delete and an insert.
func (d *decoder) decodeUpdate(message *pglogrepl.UpdateMessage) error {
	table, newValues, err := d.decodeTuple(message.RelationID, message.NewTuple)
	if err != nil {
		return err
	}
	if message.OldTuple == nil {
		return d.routeChange(change.KindUpdate, table, newValues)
	}
	_, oldValues, err := d.decodeTuple(message.RelationID, message.OldTuple)
	if err != nil {
		return err
	}
	// The old tuple has the out-of-line values of the identity, which the new one omits if unchanged.
	for _, columnIndex := range table.Identity {
		if !newValues[columnIndex].IsPresent {
			newValues[columnIndex] = oldValues[columnIndex]
		}
	}
	if bytes.Equal(table.AppendIdentity(nil, oldValues), table.AppendIdentity(nil, newValues)) {
		return d.routeChange(change.KindUpdate, table, newValues)
	}
	if err := d.routeChange(change.KindDelete, table, oldValues); err != nil {
		return err
	}
	return d.routeChange(change.KindInsert, table, newValues)
}

func (d *decoder) decodeTuple(relationID uint32, tuple *pglogrepl.TupleData) (*change.Table, []change.Value, error) {
	bound, isKnown := d.relations[relationID]
	if !isKnown || tuple == nil || len(tuple.Columns) != len(bound.columnIndexes) {
		return nil, nil, errors.New("a row change does not match its relation message")
	}
	values := make([]change.Value, len(bound.table.Columns))
	bound.table.FillAddedValues(values, bound.storedCount)
	for tupleIndex, column := range tuple.Columns {
		columnIndex := bound.columnIndexes[tupleIndex]
		if columnIndex < 0 {
			continue
		}
		switch column.DataType {
		case pglogrepl.TupleDataTypeNull:
			values[columnIndex].IsPresent = true
		case pglogrepl.TupleDataTypeBinary:
			values[columnIndex] = change.Value{Data: column.Data, IsPresent: true}
		case pglogrepl.TupleDataTypeText:
			return nil, nil, fmt.Errorf("column %q of table %s has no binary format", bound.table.Columns[columnIndex].Name, bound.table.QuotedName)
		}
	}
	return bound.table, values, nil
}

func (d *decoder) routeChange(kind change.Kind, table *change.Table, values []change.Value) error {
	if d.isReplicated {
		return nil
	}
	location, err := d.schema.LocateRow(table, values)
	if err != nil {
		return err
	}
	if kind == change.KindDelete {
		identity := make([]change.Value, len(values))
		for _, columnIndex := range table.Identity {
			identity[columnIndex] = values[columnIndex]
		}
		values = identity
	}
	d.position.Ordinal++
	return d.emitChange(location.PeerIndex, &change.Change{Position: d.position, Kind: kind, TableIndex: table.Index, Range: location.Range, Values: values})
}
