package sqlroute

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// This file predicts the shard of a row that no probe has found yet. A prediction only orders the probes, so any gives right answers.
// See journal/decisions/location-hints.md.

const (
	// readAheadRowCount is the number of rows that a ReadAhead scans on each side of its value.
	readAheadRowCount = 512
	// classValueBits is the logarithm of the number of values with one Route.SequenceClassHash. The classes of shards change over time.
	classValueBits = 10
)

// locatorValue is the value of a locator with one column of an integer or UUID type. For other locators, reference is nil.
type locatorValue struct {
	reference *tableReference
	uniqueKey *catalog.UniqueIndex
	// isForeignKey is true if uniqueKey belongs to another table.
	isForeignKey bool
	value        datum
}

func (r *tableReference) findLocatorValue(key locator, in inputs) locatorValue {
	value, _ := r.findConstraint(key.columns[0]).evaluateSingle(in)
	if len(key.columns) > 1 || value.valueType != keyspace.TypeInteger && value.valueType != keyspace.TypeUUID {
		return locatorValue{}
	}
	return locatorValue{r, key.uniqueKey, key.foreignKeyColumns != nil, value}
}

// hashSequenceClass returns Route.SequenceClassHash. Each shard issues a residue class modulo a power of two, of about the number of shards.
func (l *locatorValue) hashSequenceClass(shardMap *shardmap.Map) uint64 {
	if l.reference == nil || l.value.valueType != keyspace.TypeInteger {
		return 0
	}
	shardCount := len(shardMap.Current.Shards)
	if shardMap.Move != nil {
		shardCount += len(shardMap.Move.Target.Shards)
	}
	modulusBits := bits.Len(uint(shardCount)) + 1
	class := l.value.integer &^ ((1<<classValueBits - 1) << modulusBits)
	return extendHash(extendHash(hashKeyName(l.uniqueKey), 0), keyspace.HashInteger(class))
}

// ReadAhead lists the rows of one shard whose unique key is near that of a row, and that have the same value of a lookup index.
type ReadAhead struct {
	// SQL returns the key of each row.
	SQL string
	// Values has its parameters, in binary format.
	Values    [][]byte
	valueType keyspace.Type
	nameHash  uint64
}

// ComputeLocatorHash returns the Route.LocatorHash of a statement for the row with key, a binary result of r.SQL.
func (r *ReadAhead) ComputeLocatorHash(key []byte) (uint64, error) {
	hash, err := r.valueType.HashBinary(key)
	return extendHash(r.nameHash, hash), err
}

// BuildReadAhead returns the ReadAhead of the row that route has found on target, or nil if none applies. It runs no stored code.
func (p *Plan) BuildReadAhead(shardMap *shardmap.Map, route *Route, target *Target) *ReadAhead {
	found, layout := &route.locatorValue, shardMap.FindLayout(target.Shard)
	if found.reference == nil || found.isForeignKey || p.Kind != KindRead || !p.IsCodeFree() || p.query.dependence.policyTableNames != nil {
		return nil
	}
	tableName := found.reference.tableName
	position := slices.IndexFunc(layout.Lookups, func(index shardmap.LookupIndex) bool {
		columns := index.TableKeys[tableName].Columns
		return len(columns) > 0 &&
			!slices.ContainsFunc(columns, func(column keyspace.Column) bool { return found.reference.findConstraint(column.Name) == nil })
	})
	if position < 0 {
		return nil
	}
	readAhead := &ReadAhead{valueType: found.value.valueType, nameHash: hashKeyName(found.uniqueKey), Values: [][]byte{slices.Clone(found.value.uuid[:])}}
	parameter := "$1::pg_catalog.uuid"
	if found.value.valueType == keyspace.TypeInteger {
		parameter, readAhead.Values[0] = "$1::pg_catalog.int8", binary.BigEndian.AppendUint64(nil, uint64(found.value.integer)) //nolint:gosec // Two's complement.
	}
	key, columns := sqltext.QuoteIdentifier(found.uniqueKey.Columns[0]), layout.Lookups[position].TableKeys[tableName].Columns
	var conditions []string
	for _, column := range columns {
		conditions = append(conditions, fmt.Sprintf("%[1]s OPERATOR(pg_catalog.=) (SELECT %[1]s FROM %s WHERE %s OPERATOR(pg_catalog.=) %s)",
			sqltext.QuoteIdentifier(column.Name), tableName, key, parameter))
	}
	if target.NeedsFilter {
		targetKey := shardMap.Move.Target.TableKeys[tableName]
		conditions = append(conditions, fencesql.FormatFollowerFilter(shardMap.Move.Target.ID, targetKey, "", 2))
		columns, readAhead.Values = slices.Concat(columns, targetKey.Columns), append(readAhead.Values, target.Ranges.AppendVarbit(nil))
	}
	names := []string{key}
	for _, column := range columns {
		names = appendDistinct(names, sqltext.QuoteIdentifier(column.Name))
	}
	formatScan := func(operator, direction string) string {
		return fmt.Sprintf("(SELECT %s FROM %s WHERE %[3]s OPERATOR(pg_catalog.%s) %s ORDER BY %[3]s %[6]s LIMIT %d)",
			strings.Join(names, ", "), tableName, key, operator, parameter, direction, readAheadRowCount)
	}
	readAhead.SQL = fmt.Sprintf("SELECT %s FROM (%s UNION ALL %s) AS pgrekey_read_ahead WHERE %s",
		key, formatScan("<", "DESC"), formatScan(">", "ASC"), strings.Join(conditions, " AND "))
	return readAhead
}
