package router

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgrekey/pgrekey/internal/oidmap"
	"github.com/pgrekey/pgrekey/internal/pgwire"
	"github.com/pgrekey/pgrekey/internal/pool"
)

// Everything between the client and a participant has the client's OIDs of
// types and relations. This file translates them at the participant.

// minOIDMapAge limits how often the objects of one shard are read.
const minOIDMapAge = time.Second

const (
	oidVectorOID    = 30
	regclassOID     = 2205
	regtypeOID      = 2206
	regtypeArrayOID = 2211
)

// In a catalog statement, a value of these types can be an OID. The Boolean is true for an array.
var (
	oidResultTypes    = map[uint32]bool{pgtype.OIDOID: false, regclassOID: false, regtypeOID: false, pgtype.OIDArrayOID: true, oidVectorOID: true, regtypeArrayOID: true}
	oidParameterTypes = map[uint32]bool{pgtype.Int4OID: false, pgtype.Int8OID: false, pgtype.Int4ArrayOID: true, pgtype.Int8ArrayOID: true}
)

type cachedOIDMap struct {
	*oidmap.Map
	readTime time.Time
}

// resultColumn has a shard's own type OID.
type resultColumn struct {
	typeOID  uint32
	isBinary bool
}

// loadOIDMap sets p.oids, on an idle connection. A catalog statement can name any new object, so it needs a recent map.
func (p *participant) loadOIDMap(usesCatalog bool) (err error) {
	if value, isCached := p.session.router.oidMaps.Load(p.shard); isCached {
		if cached := value.(*cachedOIDMap); !usesCatalog && !cached.IsIncomplete() || time.Since(cached.readTime) < minOIDMapAge {
			p.oids = cached.Map
			return nil
		}
	}
	p.oids, err = p.session.router.readOIDMap(p.shard, p.connection)
	return err
}

// readOIDMap replaces the cached map of shard.
func (r *router) readOIDMap(shard string, connection *pool.Connection) (*oidmap.Map, error) {
	values, err := connection.Query(oidmap.ObjectsSQL)
	if err != nil {
		return nil, classifyPoolError(err)
	}
	oids, err := oidmap.Parse(values[0])
	if err == nil {
		r.oidMaps.Store(shard, &cachedOIDMap{Map: oids, readTime: time.Now()})
	}
	return oids, err
}

// translateStatement returns shardStatement, which is a form of st, with the shard's OIDs.
func (p *participant) translateStatement(st *statement, shardStatement pool.Statement) pool.Statement {
	if st.plan.UsesCatalog {
		shardStatement.SQL = p.oids.ToShard.TranslateText(shardStatement.SQL)
	}
	if slices.ContainsFunc(st.parameterTypes, oidmap.CanContainOIDs) {
		types := []byte(shardStatement.ParameterTypes)
		p.oids.ToShard.TranslateOIDList(types)
		shardStatement.ParameterTypes = string(types)
	}
	return shardStatement
}

// translateArguments replaces the client's values that have OIDs. It does not modify their bytes.
func (p *participant) translateArguments(st *statement, arguments *pgwire.Arguments) {
	translator := &p.oids.ToShard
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

// canReturnOIDs reports whether the portal's rows may need a translation, and so their description.
func (p *portal) canReturnOIDs() bool {
	st := p.statement
	return st.plan.UsesCatalog || (st.rowDescription == nil || st.canReturnEmbeddedOIDs) && slices.Contains(p.arguments.ResultFormats, pgwire.FormatBinary)
}

// readReply is readMessage for the statement of bound, with the client's OIDs.
func (p *participant) readReply(bound *portal) pgwire.Message {
	for message := p.readMessage(); message != nil; message = p.readMessage() {
		switch message.GetType() {
		case pgwire.TypeRowDescription:
			if p.columns = p.translateDescription(message, bound.statement.plan.UsesCatalog); p.hidesDescription {
				continue
			}
		case pgwire.TypeNoData:
			if p.hidesDescription {
				continue
			}
		case pgwire.TypeDataRow:
			if p.columns != nil {
				return p.translateRow(message, bound.statement.plan.UsesCatalog)
			}
		}
		return message
	}
	return nil
}

// translateDescription translates a RowDescription in place. It returns the columns if a value can need a translation.
func (p *participant) translateDescription(message pgwire.Message, usesCatalog bool) []resultColumn {
	// The offsets are from the end of a field's name.
	const tableOffset, typeOffset, formatOffset, fieldBytes = 0, 6, 16, 18
	var buffer [32]resultColumn
	columns, needsTranslation := buffer[:0], usesCatalog
	for rest := message.GetBody()[2:]; len(rest) > fieldBytes; rest = rest[fieldBytes:] {
		rest = rest[bytes.IndexByte(rest, 0)+1:]
		column := resultColumn{typeOID: binary.BigEndian.Uint32(rest[typeOffset:]), isBinary: rest[formatOffset+1] == 1}
		columns, needsTranslation = append(columns, column), needsTranslation || oidmap.CanContainOIDs(column.typeOID)
		p.oids.ToClient.TranslateOIDList(rest[tableOffset : tableOffset+4])
		p.oids.ToClient.TranslateOIDList(rest[typeOffset : typeOffset+4])
	}
	if !needsTranslation {
		return nil
	}
	return append([]resultColumn{}, columns...)
}

func (p *participant) translateRow(message pgwire.Message, usesCatalog bool) pgwire.Message {
	if !usesCatalog && !slices.ContainsFunc(p.columns, func(column resultColumn) bool { return column.isBinary }) {
		return message
	}
	var row pgproto3.DataRow
	if row.Decode(message.GetBody()) != nil {
		return message
	}
	translator := &p.oids.ToClient
	for index, column := range p.columns {
		isArray, isOID := oidResultTypes[column.typeOID]
		switch value := row.Values[index]; {
		case value == nil:
		case usesCatalog && isOID && column.isBinary:
			translator.TranslateNumbers(value, isArray)
		case usesCatalog && isOID:
			row.Values[index] = append([]byte{}, translator.TranslateText(string(value))...)
		case column.isBinary:
			translator.TranslateValue(column.typeOID, value)
		}
	}
	if usesCatalog {
		return pgwire.AppendEncoded(nil, &row)
	}
	return message
}
