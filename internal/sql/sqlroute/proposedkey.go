package sqlroute

import (
	"bytes"
	"encoding/hex"
	"slices"
	"strconv"
	"time"

	"github.com/google/uuid"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
)

// ProposedKey is a generated key of one row of an INSERT that is known before the statement runs.
type ProposedKey struct {
	Table *catalog.Table
	Index *catalog.UniqueIndex
	// Values has the text of each of catalog.Table.ListKeyInputs, and Hash is that of the first.
	Values []string
	Hash   uint64
	// LocalTimeTypes has, by index, the type of each of Values whose meaning can depend on the session's TimeZone or DateStyle.
	LocalTimeTypes map[int]keyspace.Type
}

// collectProposedKeys appends the keys of the inserted row r to Request.ProposedKeys.
func (r *tableReference) collectProposedKeys(in inputs) {
	for table, index := range catalog.IterateGeneratedKeys([]catalog.Table{*r.table}) {
		key, names := ProposedKey{Table: table, Index: index, LocalTimeTypes: map[int]keyspace.Type{}}, table.ListKeyInputs(index)
		for _, name := range names {
			value, isExact := r.findConstraint(name).evaluateSingle(in)
			text, hasText := formatProposedValue(value)
			if !isExact && len(key.Values) > 0 {
				text, hasText = r.findConstraint(name).readTimeText(in)
				if isExact = true; hasText {
					key.LocalTimeTypes[len(key.Values)] = r.findConstraint(name)[0].casts[0]
				}
			}
			if !isExact || !hasText {
				break
			}
			if key.Values = append(key.Values, text); len(key.Values) == 1 {
				key.Hash = value.computeHash()
			}
		}
		if len(key.Values) == len(names) {
			*in.request.ProposedKeys = append(*in.request.ProposedKeys, key)
		}
	}
}

// readTimeText returns the client's text of the only value of c, if that is a date or a timestamp other than "now" or the like.
func (c constraint) readTimeText(in inputs) (text string, hasText bool) {
	timeTypes := []keyspace.Type{keyspace.TypeDate, keyspace.TypeTimestamp, keyspace.TypeTimestampTZ}
	if !c.isSingleValue() || !slices.Contains(timeTypes, c[0].casts[0]) || !c[0].hasColumnType(in) {
		return "", false
	}
	value, hasText := c[0].readValue(in)
	if c[0].parameter != nil && in.literals == nil {
		parameterText, isBinary, _ := in.getParameter(c[0].parameter.index)
		value, hasText = datum{text: parameterText}, !isBinary
	}
	return string(value.text), hasText && value.valueType == "" && bytes.ContainsAny(value.text, "0123456789") && !IsRelativeDay(value.text)
}

// formatProposedValue returns a text of value that every session reads alike, unless value is null or outside the years 1 to 9999.
func formatProposedValue(value datum) (text string, hasText bool) {
	switch {
	case value.isNull:
		return "", false
	case value.valueType == keyspace.TypeInteger:
		return strconv.FormatInt(value.integer, 10), true
	case value.valueType == keyspace.TypeUUID:
		return uuid.UUID(value.uuid).String(), true
	case value.valueType == keyspace.TypeBytea:
		return `\x` + hex.EncodeToString(value.text), true
	case value.valueType == keyspace.TypeBoolean:
		return strconv.FormatBool(!bytes.Equal(value.text, []byte{0})), true
	case value.valueType == keyspace.TypeNumeric:
		number, isValid := decodeKeyDecimal(value.text)
		if !isValid {
			return "", false
		}
		return string(number.formatText()), true
	case value.valueType == keyspace.TypeDate:
		dayCount, _ := decodeInteger(value.text)
		return formatProposedTime(dayCount*secondsPerDay, 0)
	case value.valueType == keyspace.TypeTimestamp, value.valueType == keyspace.TypeTimestampTZ:
		microseconds, _ := decodeInteger(value.text)
		return formatProposedTime(microseconds/1e6, microseconds%1e6)
	}
	return string(value.text), value.valueType == "" || value.valueType == keyspace.TypeText || value.valueType == keyspace.TypeCharacter
}

// formatProposedTime takes the time since 2000-01-01. The input functions of date and timestamp ignore the parts that they lack.
func formatProposedTime(seconds, microseconds int64) (text string, hasText bool) {
	value := time.Unix(epochSeconds+seconds, microseconds*1000).UTC()
	return value.Format("2006-01-02 15:04:05.000000+00"), value.Year() >= 1 && value.Year() <= 9999
}

// ListPartitionKeys returns k for each table of tables that can store its key. The rows of a partitioned table are in its partitions.
func (k ProposedKey) ListPartitionKeys(tables []catalog.Table) (keys []ProposedKey) {
	if !k.Table.IsPartitioned {
		return []ProposedKey{k}
	}
	names := k.Table.ListKeyInputs(k.Index)
	for table, index := range catalog.IterateGeneratedKeys(tables) {
		if table.IsPartitioned || table.Root != k.Table.GetRootName() || table.ComputeKeyID(index) != k.Table.ComputeKeyID(k.Index) {
			continue
		}
		// A partition can have another order of columns.
		key, partitionNames := ProposedKey{Table: table, Index: index, Hash: k.Hash}, table.ListKeyInputs(index)
		for _, name := range partitionNames {
			if position := slices.Index(names, name); position >= 0 {
				key.Values = append(key.Values, k.Values[position])
			}
		}
		if partitionNames[0] == names[0] && len(key.Values) == len(partitionNames) {
			keys = append(keys, key)
		}
	}
	return keys
}
