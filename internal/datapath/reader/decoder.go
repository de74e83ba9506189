package reader

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pglogrepl"

	"github.com/pgrekey/pgrekey/internal/base/walpos"
	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// errSchemaChanged means that the log has rows whose definition is not the map's.
var errSchemaChanged = errors.New("undo the change or abort the move")

// relationKeyFlag marks a column of the replica identity in a relation message.
const relationKeyFlag = 1

// decoder turns pgoutput messages into routed changes. It does no I/O.
type decoder struct {
	schema *change.Schema
	// secret is that of change.ComputeMarkerProof.
	secret string
	// emitChange must not retain the change.
	emitChange func(peerIndex int, transactionID uint32, next *change.Change) error
	// advance reports that every change up to a position has been emitted.
	advance   func(change.Position)
	relations map[uint32]relation
	// position is that of the last change of the open transaction. Its LSN is 0 between transactions.
	position      change.Position
	transactionID uint32
	// isReplicated is true in a transaction that an applier wrote.
	isReplicated bool
	// isParking is true between the messages of change.ParkingMessagePrefix.
	isParking     bool
	rowMoveRanges change.RowMoveRanges
	// textMessage describes the next row change, unless it names another relation.
	textMessage change.TextMessage
	identities  identityStack
}

// relation maps the columns of a pgoutput relation to a table.
type relation struct {
	table *change.Table
	// columnIndexes has the index in table.Columns of each column, or -1 for a generated column.
	columnIndexes []int
	// storedCount is the number of table.Columns that the relation has. A migration added the others later.
	storedCount int
	// loggedColumns is nil if the replica identity has all columns of table.Identity.
	loggedColumns []loggedColumn
}

func newDecoder(schema *change.Schema, secret string, emitChange func(int, uint32, *change.Change) error, advance func(change.Position),
) *decoder {
	return &decoder{schema: schema, secret: secret, emitChange: emitChange, advance: advance, relations: map[uint32]relation{}}
}

// decodeFrame handles one message of the streaming replication protocol.
func (d *decoder) decodeFrame(frame []byte) error {
	switch {
	case bytes.HasPrefix(frame, []byte{pglogrepl.PrimaryKeepaliveMessageByteID}):
		keepalive, err := pglogrepl.ParsePrimaryKeepaliveMessage(frame[1:])
		if err == nil && d.position.LSN == 0 {
			d.advance(change.Position{LSN: walpos.LSN(keepalive.ServerWALEnd)})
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
		d.isParking, d.rowMoveRanges = false, ""
		d.position, d.transactionID, d.isReplicated = change.Position{LSN: walpos.LSN(message.FinalLSN)}, message.Xid, false
	case *pglogrepl.OriginMessage:
		// From version 16 the server filters these transactions itself.
		d.isReplicated = strings.HasPrefix(message.Name, change.OriginPrefix)
	case *pglogrepl.CommitMessage:
		d.position, d.textMessage = change.Position{}, change.TextMessage{}
		d.identities.truncateEntries(0)
		d.advance(change.Position{LSN: walpos.LSN(message.TransactionEndLSN)})
	case *pglogrepl.RelationMessage:
		return d.bindRelation(message)
	case *pglogrepl.LogicalDecodingMessage:
		if message.Transactional {
			d.recordTriggerMessage(message.Prefix, message.Content)
		}
	case *pglogrepl.InsertMessage:
		return d.decodeRow(message.RelationID, nil, message.Tuple)
	case *pglogrepl.UpdateMessage:
		return d.decodeUpdate(message)
	case *pglogrepl.DeleteMessage:
		oldTuple, err := d.completeOldTuple(message.RelationID, message.OldTuple, nil)
		if err != nil {
			return err
		}
		return d.decodeRow(message.RelationID, oldTuple, nil)
	case *pglogrepl.TruncateMessage:
		return fmt.Errorf("%w: a table was truncated", errGap)
	}
	return nil
}

func (d *decoder) recordTriggerMessage(prefix string, content []byte) {
	switch prefix {
	case change.IdentityMessagePrefix:
		d.identities.pushMessage(content)
	case change.TextMessagePrefix:
		d.textMessage = change.ParseTextMessage(content)
	case change.ParkingMessagePrefix, change.RowMoveMessagePrefix:
		d.recordMarker(prefix, string(content))
	}
}

func (d *decoder) recordMarker(prefix, message string) {
	switch content, isAuthentic := strings.CutPrefix(message, change.ComputeMarkerProof(d.secret, d.transactionID)); {
	case !isAuthentic:
	case prefix == change.ParkingMessagePrefix:
		d.isParking = content == change.ParkingBegin
	default:
		d.rowMoveRanges = change.RowMoveRanges(content)
	}
}

func (d *decoder) bindRelation(message *pglogrepl.RelationMessage) error {
	tableIndex := slices.IndexFunc(d.schema.Tables, func(table *change.Table) bool {
		return table.Schema == message.Namespace && table.Name == message.RelationName
	})
	if tableIndex < 0 {
		return fmt.Errorf("table %q.%q is not part of the move; it was renamed; %w", message.Namespace, message.RelationName, errSchemaChanged)
	}
	bound := relation{table: d.schema.Tables[tableIndex]}
	for tupleIndex, column := range message.Columns {
		definition := bound.table.FindColumn(column.Name)
		if definition == nil || definition.BuiltInTypeOID != 0 && definition.BuiltInTypeOID != column.DataType {
			return fmt.Errorf("column %q of table %s was added or changed during the move; %w",
				column.Name, bound.table.QuotedName, errSchemaChanged)
		}
		columnIndex := bound.table.FindColumnIndex(column.Name)
		if !definition.IsGenerated {
			bound.storedCount++
		}
		isKey := column.Flags&relationKeyFlag != 0
		if isKey && !definition.IsGenerated || slices.Contains(bound.table.Identity, columnIndex) {
			bound.loggedColumns = append(bound.loggedColumns, loggedColumn{tupleIndex: tupleIndex, isKey: isKey})
		}
		bound.columnIndexes = append(bound.columnIndexes, columnIndex)
	}
	if !slices.ContainsFunc(bound.loggedColumns, func(column loggedColumn) bool { return !column.isKey }) {
		bound.loggedColumns = nil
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
	textMessage := d.takeTextMessage(relationID)
	kind, tuple, texts := change.KindInsert, newTuple, textMessage.NewTexts
	if newTuple == nil {
		kind, tuple, texts = change.KindDelete, oldTuple, textMessage.OldTexts
	}
	table, values, err := d.decodeTuple(relationID, tuple, texts)
	if err != nil {
		return err
	}
	return d.routeChange(kind, table, values)
}

// decodeUpdate splits an update that changes the row's identity into a delete and an insert.
func (d *decoder) decodeUpdate(message *pglogrepl.UpdateMessage) error {
	textMessage := d.takeTextMessage(message.RelationID)
	table, newValues, err := d.decodeTuple(message.RelationID, message.NewTuple, textMessage.NewTexts)
	if err != nil {
		return err
	}
	oldTuple, err := d.completeOldTuple(message.RelationID, message.OldTuple, message.NewTuple)
	if err != nil {
		return err
	} else if oldTuple == nil {
		return d.routeChange(change.KindUpdate, table, newValues)
	}
	_, oldValues, err := d.decodeTuple(message.RelationID, oldTuple, textMessage.OldTexts)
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

// completeOldTuple returns the tuple that has the old identity of a row. It is nil only if an update has kept the identity.
func (d *decoder) completeOldTuple(relationID uint32, oldTuple, newTuple *pglogrepl.TupleData) (*pglogrepl.TupleData, error) {
	keyTuple := cmp.Or(oldTuple, newTuple)
	bound, err := d.findRelation(relationID, keyTuple)
	if err != nil || bound.loggedColumns == nil || d.isReplicated {
		return oldTuple, err
	}
	if oldTuple = d.identities.popOldTuple(relationID, bound.loggedColumns, keyTuple); oldTuple == nil {
		return nil, fmt.Errorf("the WAL lacks the old keys of a row of table %s, because its replica identity was changed "+
			"or its triggers were disabled; %w", bound.table.QuotedName, errSchemaChanged)
	}
	return oldTuple, nil
}

func (d *decoder) findRelation(relationID uint32, tuple *pglogrepl.TupleData) (relation, error) {
	bound, isKnown := d.relations[relationID]
	if !isKnown || tuple == nil || len(tuple.Columns) != len(bound.columnIndexes) {
		return bound, fmt.Errorf("a row change does not have the %d columns of relation %d", len(bound.columnIndexes), relationID)
	}
	return bound, nil
}

// takeTextMessage returns the message of a change to relationID. It is empty if no trigger wrote one.
func (d *decoder) takeTextMessage(relationID uint32) (message change.TextMessage) {
	if d.textMessage.RelationID == relationID {
		message, d.textMessage = d.textMessage, message
	}
	return message
}

func (d *decoder) decodeTuple(relationID uint32, tuple *pglogrepl.TupleData, texts []change.ColumnText,
) (*change.Table, []change.Value, error) {
	bound, err := d.findRelation(relationID, tuple)
	if err != nil {
		return nil, nil, err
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
			values[columnIndex] = change.Value{Data: column.Data, IsText: true, IsPresent: true}
		}
	}
	change.ReplaceWithTexts(values, texts)
	return bound.table, values, nil
}

func (d *decoder) routeChange(kind change.Kind, table *change.Table, values []change.Value) error {
	if d.isReplicated || d.isParking {
		return nil
	}
	location, err := d.schema.LocateRow(table, values)
	if err != nil || location.PeerIndex == shardmap.NoShard || d.rowMoveRanges.IsDeparting(location) {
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
	return d.emitChange(location.PeerIndex, d.transactionID,
		&change.Change{Position: d.position, Kind: kind, TableIndex: table.Index, Range: location.Range, Values: values})
}
