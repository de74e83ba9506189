package router

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/querypath/oidmap"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
)

const (
	oidVectorOID    = 30
	regclassOID     = 2205
	regtypeOID      = 2206
	regtypeArrayOID = 2211
)

// In a catalog statement, a value of these types can be an OID. The Boolean is true for an array.
var (
	oidResultTypes = map[uint32]bool{pgtype.OIDOID: false, regclassOID: false, regtypeOID: false, pgtype.OIDArrayOID: true,
		oidVectorOID: true, regtypeArrayOID: true}
	oidParameterTypes = map[uint32]bool{pgtype.Int4OID: false, pgtype.Int8OID: false, pgtype.Int4ArrayOID: true, pgtype.Int8ArrayOID: true}
)

// resultColumn has a shard's own type OID.
type resultColumn struct {
	typeOID  uint32
	isBinary bool
}

// oidTranslator converts statements, arguments and replies between the OIDs of the client and those of one shard. It does no I/O.
type oidTranslator oidmap.Map

// translateStatement returns shardStatement, which is a form of st, with the shard's OIDs.
func (t *oidTranslator) translateStatement(st *statement, shardStatement pool.Statement) pool.Statement {
	if st.plan.UsesCatalog {
		shardStatement.SQL = t.ToShard.TranslateText(shardStatement.SQL)
	}
	if slices.ContainsFunc(st.getDeclaredTypes(), oidmap.CanContainOIDs) {
		types := []byte(shardStatement.ParameterTypes)
		t.ToShard.TranslateOIDList(types)
		shardStatement.ParameterTypes = string(types)
	}
	return shardStatement
}

// translateArguments replaces the client's values that have OIDs. It does not modify their bytes.
func (t *oidTranslator) translateArguments(st *statement, arguments *pgwire.Arguments) {
	translator := &t.ToShard
	for index, typeOID := range st.valueTypes {
		value, isBinary := &arguments.Values[index], arguments.Formats[index] == pgwire.FormatBinary
		switch {
		case len(*value) == 0:
		case isBinary && oidmap.CanContainOIDs(typeOID):
			*value = bytes.Clone(*value)
			translator.TranslateValue(typeOID, *value)
		case !st.plan.UsesCatalog:
		case !isBinary:
			*value = []byte(translator.TranslateText(string(*value)))
		default:
			for _, types := range []map[uint32]bool{oidResultTypes, oidParameterTypes} {
				if isArray, isFound := types[typeOID]; isFound {
					*value = bytes.Clone(*value)
					translator.TranslateNumbers(*value, isArray)
				}
			}
		}
	}
}

// translateDescription translates a RowDescription in place. It returns the columns if a value can need a translation.
func (t *oidTranslator) translateDescription(message pgwire.Message, usesCatalog bool) []resultColumn {
	// The offsets are from the end of a field's name.
	const tableOffset, typeOffset, formatOffset, fieldBytes = 0, 6, 16, 18
	var buffer [32]resultColumn
	columns, needsTranslation := buffer[:0], usesCatalog
	var renumbering *oidmap.Renumbering
	if t.Renumbering != nil {
		renumbering = t.Renumbering.Load()
	}
	for rest := message.GetBody()[2:]; len(rest) > fieldBytes; rest = rest[fieldBytes:] {
		rest = rest[bytes.IndexByte(rest, 0)+1:]
		column := resultColumn{typeOID: binary.BigEndian.Uint32(rest[typeOffset:]), isBinary: rest[formatOffset+1] == 1}
		columns, needsTranslation = append(columns, column), needsTranslation || oidmap.CanContainOIDs(column.typeOID)
		if renumbering != nil {
			renumbering.TranslateColumn(rest[tableOffset:typeOffset])
		}
		t.ToClient.TranslateOIDList(rest[tableOffset : tableOffset+4])
		t.ToClient.TranslateOIDList(rest[typeOffset : typeOffset+4])
	}
	if !needsTranslation {
		return nil
	}
	return append([]resultColumn{}, columns...)
}

func (t *oidTranslator) translateRow(message pgwire.Message, columns []resultColumn, usesCatalog bool) pgwire.Message {
	if !usesCatalog && !slices.ContainsFunc(columns, func(column resultColumn) bool { return column.isBinary }) {
		return message
	}
	var row pgproto3.DataRow
	if row.Decode(message.GetBody()) != nil {
		return message
	}
	translator := &t.ToClient
	for index, column := range columns {
		isArray, isOID := oidResultTypes[column.typeOID]
		switch value := row.Values[index]; {
		case value == nil:
		case usesCatalog && isOID && column.isBinary:
			translator.TranslateNumbers(value, isArray)
		case usesCatalog && isOID:
			row.Values[index] = append([]byte{}, translator.TranslateText(string(value))...)
		case usesCatalog && (column.typeOID == pgtype.TextOID || column.typeOID == pgtype.VarcharOID):
			row.Values[index] = append([]byte{}, fencesql.RemoveTimeWrappers(string(value))...)
		case column.isBinary:
			translator.TranslateValue(column.typeOID, value)
		}
	}
	if usesCatalog {
		return pgwire.AppendEncoded(nil, &row)
	}
	return message
}
