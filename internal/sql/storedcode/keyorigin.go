package storedcode

import (
	"regexp"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// maxGoalCount bounds the search for one code's proof, which is exponential in the tables of a join. Beyond it, the code is unproved.
const maxGoalCount = 100_000

// keyGoal has the arguments of hasInputKey.
type keyGoal struct {
	row    *Row
	fields []string
}

// hasInputKey reports whether fields of row always equal the first columns of the key of one input row.
func (p *keyProver) hasInputKey(row *Row, fields []string) bool {
	if len(fields) == 0 {
		return true
	}
	if p.goalCount++; row == nil || p.goalCount > maxGoalCount {
		return false
	}
	if index := slices.IndexFunc(p.pendingGoals, func(goal keyGoal) bool { return goal.row == row && slices.Equal(goal.fields, fields) }); index >= 0 {
		// Variables that copy each other get no other value, but a table that is compared with its own key can have any.
		return !slices.ContainsFunc(p.pendingGoals[index:], func(goal keyGoal) bool { return goal.row.Access != nil })
	}
	p.pendingGoals = append(p.pendingGoals, keyGoal{row, fields})
	defer func() { p.pendingGoals = p.pendingGoals[:len(p.pendingGoals)-1] }()
	if row.IsInput {
		return slices.Equal(fields, p.key[:len(fields)])
	}
	if access := row.Access; access != nil {
		if access.Table.IsReference {
			return false
		}
		key := p.getNewKey(access.Table)
		return len(key) == len(p.key) && slices.Equal(fields, key[:len(fields)]) && (p.hasInputKey(access.InsertedRow, key) || p.isConfined(access))
	}
	return !slices.ContainsFunc(row.Versions, func(version *Version) bool { return !p.keepsInputKey(row, version, fields) })
}

// keepsInputKey reports whether version of row assigns none of fields, or the key of one input row to all of them.
func (p *keyProver) keepsInputKey(row *Row, version *Version, fields []string) bool {
	var values []Value
	assignsField := version.IsOpen
	for _, field := range fields {
		value, isAssigned := version.Fields[field]
		value.CastTypes = slices.Concat(value.CastTypes, row.FieldTypes[field])
		values, assignsField = append(values, value), assignsField || isAssigned
	}
	return !assignsField || p.isInputKey(values)
}

// isInputKey is hasInputKey for values, which must be exact copies of fields of one row.
func (p *keyProver) isInputKey(values []Value) bool {
	var fields []string
	for index, value := range values {
		column := p.summary.Table.FindColumn(p.key[index])
		if value.Row != values[0].Row || column == nil ||
			slices.ContainsFunc(value.CastTypes, func(typeName string) bool { return !preservesValues(typeName, column) }) {
			return false
		}
		fields = append(fields, value.Field)
	}
	return fields == nil || p.hasInputKey(values[0].Row, fields)
}

// isConfined reports whether the equalities of access give each of its rows the key of an input row.
// chosen has the values of the first columns of that key.
func (p *keyProver) isConfined(access *Access, chosen ...Value) bool {
	key := p.getNewKey(access.Table)
	if len(chosen) == len(key) {
		return p.isInputKey(chosen)
	}
	return slices.ContainsFunc(access.Equalities[key[len(chosen)]], func(value Value) bool {
		return p.isConfined(access, append(slices.Clip(chosen), value)...)
	})
}

// typeFamilies has the groups of types between which a conversion either keeps the value or fails.
var typeFamilies = [][]string{
	{"smallint", "integer", "bigint", "int", "int2", "int4", "int8"},
	{"text", "varchar", "character varying"},
	{"timestamptz", "timestamp with time zone"},
	{"timestamp", "timestamp without time zone"},
}

var typeModifierPattern = regexp.MustCompile(`\(.*\)`)

// preservesValues reports whether distinct values of column stay distinct and unchanged in the type called typeName.
func preservesValues(typeName string, column *catalog.Column) bool {
	normalizeName := func(name string) string { return strings.TrimPrefix(strings.ToLower(name), "pg_catalog.") }
	baseName := typeModifierPattern.ReplaceAllString(normalizeName(column.GetBaseTypeName()), "")
	typeName = normalizeName(typeName)
	return typeName == normalizeName(column.TypeName) || typeName == baseName ||
		slices.ContainsFunc(typeFamilies, func(family []string) bool {
			return slices.Contains(family, typeName) && slices.Contains(family, baseName)
		})
}
