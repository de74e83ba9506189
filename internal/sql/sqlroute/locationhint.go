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
	// readAheadRowCount is the number of rows that a read-ahead scans on each side of its value.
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

// LocationQuery returns the unique keys of rows that one shard owns. It asserts nothing, so its result is only a prediction.
type LocationQuery struct {
	SQL string
	// Values has its parameters, in binary format.
	Values    [][]byte
	valueType keyspace.Type
	nameHash  uint64
}

// ComputeLocatorHash returns the Route.LocatorHash of a statement for the row with key, a binary result of q.SQL.
func (q *LocationQuery) ComputeLocatorHash(key []byte) (uint64, error) {
	hash, err := q.valueType.HashBinary(key)
	return extendHash(q.nameHash, hash), err
}

// AllowsLocationQuery reports whether the locator of route has an index, which the statement's role can read without running stored code.
func (p *Plan) AllowsLocationQuery(route *Route) bool {
	return route.locatorValue.reference != nil && !route.locatorValue.isForeignKey && !p.UsesDefinitions() &&
		p.query.dependence.policyTableNames == nil && (p.Kind == KindWrite || p.IsCodeFree())
}

// formatComparison returns the condition that compares the unique key with the first parameter.
func (l *locatorValue) formatComparison(operator string) string {
	typeName := "uuid"
	if l.value.valueType == keyspace.TypeInteger {
		typeName = "int8"
	}
	return l.formatKey() + " OPERATOR(pg_catalog." + operator + ") $1::pg_catalog." + typeName
}

func (l *locatorValue) formatKey() string { return sqltext.QuoteIdentifier(l.uniqueKey.Columns[0]) }

// buildQuery returns the query for the rows of source that satisfy conditions, and are no follower rows of destination.
func (l *locatorValue) buildQuery(shardMap *shardmap.Map, destination *shardmap.Destination, source string, conditions []string) *LocationQuery {
	query := &LocationQuery{valueType: l.value.valueType, nameHash: hashKeyName(l.uniqueKey), Values: [][]byte{slices.Clone(l.value.uuid[:])}}
	if l.value.valueType == keyspace.TypeInteger {
		query.Values[0] = binary.BigEndian.AppendUint64(nil, uint64(l.value.integer)) //nolint:gosec // Two's complement.
	}
	if destination.NeedsFilter {
		target := shardMap.Move.Target
		conditions = append(conditions, fencesql.FormatFollowerFilter(target.ID, target.TableKeys[l.reference.tableName], "", 2))
		query.Values = append(query.Values, destination.Ranges.AppendVarbit(nil))
	}
	query.SQL = "SELECT " + l.formatKey() + " FROM " + source + " WHERE " + strings.Join(conditions, " AND ")
	return query
}

// BuildSearch returns the query for the row of the locator on destination. It requires Plan.AllowsLocationQuery.
func (r *Route) BuildSearch(shardMap *shardmap.Map, destination *shardmap.Destination) *LocationQuery {
	return r.locatorValue.buildQuery(shardMap, destination, r.locatorValue.reference.tableName, []string{r.locatorValue.formatComparison("=")})
}

// BuildReadAhead returns the query for the rows on destination whose key is near that of the locator's row, and that have the same
// value of a lookup index. It returns nil if the statement gives no index a value, and requires Plan.AllowsLocationQuery.
func (r *Route) BuildReadAhead(shardMap *shardmap.Map, destination *shardmap.Destination) *LocationQuery {
	found, layout := &r.locatorValue, shardMap.FindLayout(destination.Shard)
	tableName := found.reference.tableName
	position := slices.IndexFunc(layout.Lookups, func(index shardmap.LookupIndex) bool {
		columns := index.TableKeys[tableName].Columns
		return len(columns) > 0 &&
			!slices.ContainsFunc(columns, func(column keyspace.Column) bool { return found.reference.findConstraint(column.Name) == nil })
	})
	if position < 0 {
		return nil
	}
	columns := layout.Lookups[position].TableKeys[tableName].Columns
	var conditions []string
	for _, column := range columns {
		conditions = append(conditions, fmt.Sprintf("%[1]s OPERATOR(pg_catalog.=) (SELECT %[1]s FROM %s WHERE %s)",
			sqltext.QuoteIdentifier(column.Name), tableName, found.formatComparison("=")))
	}
	if destination.NeedsFilter {
		columns = slices.Concat(columns, shardMap.Move.Target.TableKeys[tableName].Columns)
	}
	names := []string{found.formatKey()}
	for _, column := range columns {
		names = appendDistinct(names, sqltext.QuoteIdentifier(column.Name))
	}
	formatScan := func(operator, direction string) string {
		return fmt.Sprintf("(SELECT %s FROM %s WHERE %s ORDER BY %s %s LIMIT %d)",
			strings.Join(names, ", "), tableName, found.formatComparison(operator), found.formatKey(), direction, readAheadRowCount)
	}
	return found.buildQuery(shardMap, destination, "("+formatScan("<", "DESC")+" UNION ALL "+formatScan(">", "ASC")+") AS neighbor", conditions)
}
