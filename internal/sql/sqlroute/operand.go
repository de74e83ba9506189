package sqlroute

import (
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// operand is a constant or a parameter, with the casts that make it a value of a column.
type operand struct {
	// parameter is nil for a constant.
	parameter *parameter
	constant  datum
	// casts is innermost first, and ends with the type of the column.
	casts []keyspace.Type
	// isArray is true if the value is an array and casts apply to its elements.
	isArray bool
	// isStored is true for a value that an INSERT stores. The fence checks the placement of that row.
	isStored bool
	// modifier is nil unless the column can store another value than that of casts.
	modifier typeModifier
	// isListItem is true in an IN list, whose items PostgreSQL converts to one common type.
	isListItem bool
}

// parameter has what the whole statement says about the type of one $n.
type parameter struct {
	index int
	// referenceCount counts all references, and operandCount those that are operands.
	referenceCount, operandCount int
	// inferredType is the type that PostgreSQL infers from the operands, or empty if they disagree.
	inferredType keyspace.Type
}

var keyTypesByName = map[string]keyspace.Type{
	"int2": keyspace.TypeInteger, "int4": keyspace.TypeInteger, "int8": keyspace.TypeInteger,
	"text": keyspace.TypeText, "varchar": keyspace.TypeText, "uuid": keyspace.TypeUUID,
	"numeric": keyspace.TypeNumeric, "bool": keyspace.TypeBoolean, "bytea": keyspace.TypeBytea,
	"date": keyspace.TypeDate, "timestamp": keyspace.TypeTimestamp, "timestamptz": keyspace.TypeTimestampTZ,
}

// stripCasts removes the casts to key types (or to arrays of them) around node and prepends them to casts.
func stripCasts(node *pg.Node, casts []keyspace.Type, isArray bool) (*pg.Node, []keyspace.Type) {
	for cast := node.GetTypeCast(); cast != nil; cast = node.GetTypeCast() {
		castType := keyTypesByName[getBuiltinName(cast.TypeName.Names)]
		if castType == "" || len(cast.TypeName.Typmods) > 0 || (len(cast.TypeName.ArrayBounds) > 0) != isArray {
			break
		}
		node, casts = cast.Arg, slices.Concat([]keyspace.Type{castType}, casts)
	}
	return node, casts
}

// parseOperand returns template with the value of node, if the router can compute it.
func (a *analyzer) parseOperand(node *pg.Node, template operand) (operand, bool) {
	result := template
	node, result.casts = stripCasts(node, template.casts, template.isArray)
	if reference := node.GetParamRef(); reference != nil {
		result.parameter = a.parameters[reference.Number]
		if result.parameter.operandCount++; result.parameter.operandCount == 1 {
			result.parameter.inferredType = result.casts[0]
		} else if result.parameter.inferredType != result.casts[0] {
			result.parameter.inferredType = ""
		}
		return result, true
	}
	isExact := true
	switch constant := node.GetAConst().GetVal().(type) {
	case *pg.A_Const_Ival:
		result.constant = datum{valueType: keyspace.TypeInteger, integer: int64(constant.Ival.Ival)}
	case *pg.A_Const_Fval: // Also an integer beyond 32 bits.
		result.constant, isExact = decodeNumericDatum([]byte(constant.Fval.Fval), false)
	case *pg.A_Const_Boolval:
		result.constant, isExact = datum{text: strconv.AppendBool(nil, constant.Boolval.Boolval)}.convertTo(keyspace.TypeBoolean)
	case *pg.A_Const_Sval:
		result.constant = datum{text: []byte(constant.Sval.Sval)}
	default:
		result.constant.isNull = true
		isExact = node.GetAConst().GetIsnull()
	}
	return result, isExact
}

// inputs are the values that a plan's parameters have in one execution.
type inputs struct {
	request  *Request
	literals []literal
	// route receives the tenant of each reference that is routed.
	route *Route
	// fanOuts may be nil.
	fanOuts *shardmap.FanOutCache
}

// getParameter returns the value, the format and the type of a client's parameter. The type is 0 if unspecified.
func (in inputs) getParameter(index int) (value []byte, isBinary bool, typeOID uint32) {
	if index < len(in.request.TypeOIDs) && in.request.TypeOIDs[index] != pgtype.UnknownOID {
		typeOID = in.request.TypeOIDs[index]
	}
	return in.request.Values[index], isBinaryFormat(in.request.Formats, index), typeOID
}

// isBinaryFormat interprets the format codes of Bind: none, one for all values, or one for each.
func isBinaryFormat(formats []int16, index int) bool {
	if len(formats) == 1 {
		index = 0
	}
	return index < len(formats) && formats[index] == pgtype.BinaryFormatCode
}

// evaluateValue returns the value of an operand that is not an array.
func (o *operand) evaluateValue(in inputs) (datum, bool) {
	value, isExact := o.readValue(in)
	if !isExact || value.isNull && o.isListItem && !o.hasColumnType(in) {
		return datum{}, false
	}
	return o.applyCasts(value)
}

// hasColumnType reports whether neither a cast nor a parameter's declared type differs from the type of the column.
func (o *operand) hasColumnType(in inputs) bool {
	columnType := o.casts[len(o.casts)-1]
	if o.parameter != nil && in.literals == nil {
		if _, _, typeOID := in.getParameter(o.parameter.index); typeOID != 0 && keyTypesByOID[typeOID] != columnType {
			return false
		}
	}
	return !slices.ContainsFunc(o.casts, func(castType keyspace.Type) bool { return castType != columnType })
}

func (o *operand) applyCasts(value datum) (datum, bool) {
	for index, castType := range o.casts {
		// Only a user's operator compares text with another type, and it need not convert as the cast does.
		if index == len(o.casts)-1 && !o.isStored && castType == keyspace.TypeText && value.valueType != "" && value.valueType != castType {
			return datum{}, false
		}
		var isExact bool
		if value, isExact = value.convertTo(castType); !isExact {
			return datum{}, false
		}
	}
	if o.modifier != nil && !value.isNull {
		value = o.modifier(value)
	}
	return value, true
}

// maxExactFloat4 is the magnitude up to which every numeric type represents each integer.
const maxExactFloat4 = 1 << 24

func (o *operand) readValue(in inputs) (datum, bool) {
	if o.parameter == nil {
		return o.constant, true
	}
	if in.literals != nil {
		return in.literals[o.parameter.index].getDatum()
	}
	value, isBinary, typeOID := in.getParameter(o.parameter.index)
	switch {
	case value == nil:
		return datum{isNull: true}, true
	case typeOID == pgtype.NumericOID:
		return decodeNumericDatum(value, isBinary)
	case typeOID != 0 && keyTypesByOID[typeOID] == "" && !o.isStored: // The comparison may convert the column.
		return datum{}, false
	case typeOID != 0:
		return decodeDatum(value, keyTypesByOID[typeOID], isBinary)
	case o.hasCertainType():
		return decodeDatum(value, o.casts[0], isBinary)
	}
	// Another reference may give the parameter another type, such as real or
	// "char". Accept only text that means the same in every comparable type.
	decoded, isExact := decodeDatum(value, o.casts[0], isBinary)
	isSmallInteger := decoded.valueType == keyspace.TypeInteger && -maxExactFloat4 <= decoded.integer && decoded.integer <= maxExactFloat4
	return decoded, isExact && !isBinary && (isSmallInteger || decoded.valueType == keyspace.TypeUUID)
}

// hasCertainType reports whether an unspecified parameter can be read as the type of its first cast.
func (o *operand) hasCertainType() bool {
	return o.isStored || o.parameter.inferredType != "" && o.parameter.operandCount == o.parameter.referenceCount
}

// appendHashes appends the hash of the operand's value, or of each of its elements.
func (o *operand) appendHashes(hashes []uint64, in inputs, function *keyspace.Function) ([]uint64, bool) {
	if !o.isArray {
		value, isExact := o.evaluateValue(in)
		return append(hashes, value.computeKeyHash(function)), isExact
	}
	elements, elementType, isBinary, isExact := o.readArray(in)
	for index := 0; isExact && index < len(elements); index++ {
		var value datum
		if value, isExact = decodeDatum(elements[index], elementType, isBinary); isExact {
			value, isExact = o.applyCasts(value)
		}
		hashes = append(hashes, value.computeKeyHash(function))
	}
	return hashes, isExact
}

func (o *operand) readArray(in inputs) (elements [][]byte, elementType keyspace.Type, isBinary, isExact bool) {
	if o.parameter == nil || in.literals != nil {
		constant, isConstantExact := o.readValue(in)
		elements, isExact = splitTextArray(constant.text)
		return elements, o.casts[0], false, isExact && isConstantExact
	}
	array, isBinary, typeOID := in.getParameter(o.parameter.index)
	if isBinary {
		elementOID, elements, isValid := splitBinaryArray(array)
		return elements, keyTypesByOID[elementOID], true, isValid
	}
	elementType = keyTypesByOID[typeOID]
	if typeOID == 0 && o.hasCertainType() {
		elementType = o.casts[0]
	}
	elements, isExact = splitTextArray(array)
	return elements, elementType, false, isExact && elementType != ""
}
