package storedcode

import (
	"maps"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// The analysis ignores control flow: a variable can have the value of any of its assignments. Consecutive assignments form one
// Version, so that two variables are known to have two fields of the same row.

// variable is a field of routine.locals and, in case its type is composite, a row of its own.
type variable struct {
	name   string
	fields *tuple
	// typeName is empty if the declarations of name have different types.
	typeName string
}

const recordTypeName = "record"

// declareVariable takes the text of the type.
func (r *routine) declareVariable(name, typeName string) *variable {
	baseName, attribute, _ := strings.Cut(typeName, "%")
	parts, _ := catalog.ParseQualifiedName(baseName)
	if strings.EqualFold(strings.TrimSpace(attribute), "type") && len(parts) > 0 {
		columnName := parts[len(parts)-1]
		if tables := r.findTables(splitName(parts[:len(parts)-1])); len(tables) == 1 && tables[0].FindColumn(columnName) != nil {
			typeName = tables[0].FindColumn(columnName).TypeName
		}
		parts = nil
	}
	declared := r.variables[name]
	if declared == nil {
		row := &Row{FieldTypes: map[string][]string{}, variableType: &typeName}
		declared = &variable{name: name, typeName: typeName, fields: &tuple{isOpen: true}}
		if tables := r.findTables(splitName(parts)); len(tables) == 1 && !strings.EqualFold(typeName, recordTypeName) {
			declared.fields = newTableTuple(tables[0], row)
			for _, column := range tables[0].Columns {
				row.FieldTypes[column.Name] = []string{column.TypeName}
			}
		}
		declared.fields.variableRow, r.variables[name] = row, declared
	} else if declared.typeName != typeName {
		declared.typeName, *declared.fields.variableRow.variableType = "", ""
		declared.fields.variableRow.assignTuple(nil)
	}
	r.locals.FieldTypes[name] = append(r.locals.FieldTypes[name], typeName)
	return declared
}

// assignValue makes the assignment a part of version, which belongs to routine.locals.
func (v *variable) assignValue(version *Version, value Value) {
	version.Fields[v.name] = value
	switch source := value.composite; {
	case isJSONType(v.typeName):
		v.fields.variableRow.assignTuple(value.document)
	case strings.EqualFold(v.typeName, recordTypeName):
		v.fields.variableRow.assignTuple(source)
	case source != nil && !v.fields.isOpen: // A row type gets its fields by index.
		v.fields.variableRow.assignTuple(source.renameColumns(v.fields.names))
	default:
		v.fields.variableRow.assignTuple(nil)
	}
}

// assignmentTarget is a variable or, if field is set, one of its fields.
type assignmentTarget struct {
	variable *variable
	field    string
}

// assignTarget continues currentVersion, unless that has read or assigned the variable.
func (r *routine) assignTarget(target assignmentTarget, value Value) {
	assigned := target.variable
	r.summary.AssignedFields = append(r.summary.AssignedFields, target.field)
	if version := r.currentVersion; version != nil {
		_, isAssigned := version.Fields[assigned.name]
		if isAssigned || slices.ContainsFunc(slices.Collect(maps.Values(version.Fields)), func(earlier Value) bool {
			return earlier.Row == assigned.fields.variableRow || earlier.Row == r.locals && earlier.Field == assigned.name
		}) {
			r.currentVersion = nil
		}
	}
	if target.field != "" {
		assigned.fields.variableRow.addVersion().Fields[target.field] = value
		return
	}
	if r.currentVersion == nil {
		r.currentVersion = r.locals.addVersion()
	}
	assigned.assignValue(r.currentVersion, value)
}

// findVariable returns the value of the variable called name.
func (r *routine) findVariable(name string) (value Value, isFound bool) {
	found := r.variables[name]
	if found == nil {
		return Value{}, false
	}
	value = Value{Row: r.locals, Field: found.name, composite: found.fields, valueType: found.getType()}
	if isJSONType(found.typeName) {
		value.document = newTableTuple(r.summary.Table, found.fields.variableRow)
	}
	return value, true
}
