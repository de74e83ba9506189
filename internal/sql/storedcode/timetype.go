package storedcode

import (
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// TimeContent says which current values the input function of a type can compute from the text 'now'.
type TimeContent int

// The values of TimeContent, in ascending order of precision.
const (
	NoTime TimeContent = iota
	DateOnly
	TimeOfDay
)

var (
	timeTypePattern = regexp.MustCompile(`^(time(stamp)?(tz| with(out)? time zone)?|ts(tz)?(multi)?range)$`)
	dateTypePattern = regexp.MustCompile(`^date((multi)?range)?$`)
	// numberTypePattern matches the other types whose text is never 'now'.
	numberTypePattern = regexp.MustCompile(`^(interval( .*)?|(small|big)?int|integer|int[248]|numeric|decimal|real|float[48]?|double precision|bool(ean)?|uuid)$`)
	// unknownTypePattern matches the names that can stand for any type.
	unknownTypePattern = regexp.MustCompile(`^$|%|^any(element|(non)?array|(multi)?range|compatible.*)$`)
	// typeDecorationPattern matches a schema, a modifier, array bounds and the options of a declaration.
	typeDecorationPattern = regexp.MustCompile(`^[^%]*\.|\s*\([\d\s,]*\)|\s*\[[\d\s]*\]|\s+array$|\s*%\s*rowtype$`)
	structuredTypePattern = regexp.MustCompile(`(\]|multirange)$`)
	collationPattern      = regexp.MustCompile(` collate .*`)
)

// simplifyTypeName returns the unqualified name of a type, or of the element of an array, in lower case.
func simplifyTypeName(typeName string) string {
	name := strings.Join(strings.Fields(strings.ToLower(strings.ReplaceAll(typeName, `"`, ""))), " ")
	return typeDecorationPattern.ReplaceAllString(collationPattern.ReplaceAllString(name, ""), "")
}

// FormatTypeName returns the unqualified name of the type or of its element, or "" for nil.
func FormatTypeName(typeName *pg.TypeName) string {
	_, name := splitName(listNames(typeName.GetNames()))
	return name
}

// TypeIndex knows which types of a schema can contain a time. It is immutable. A name stands for the types of all schemas.
type TypeIndex struct {
	// fields has each table and each composite type with a time. It has nil for another relation, another type with a time, and an ambiguous name.
	fields      map[string][]catalog.Argument
	timeDomains []string
	// castNames has the types with a time that are not composite, which a cast can name like a function.
	castNames []string
	// hasTime has the keys of fields, other than the tables without a time.
	hasTime map[string]bool
	// hasStructuredTimes is the result of HasStructuredTimes.
	hasStructuredTimes bool
}

// NewTypeIndex indexes the row types of tables and the types of definitions.
func NewTypeIndex(tables []catalog.Table, definitions *catalog.Definitions) *TypeIndex {
	index := &TypeIndex{fields: map[string][]catalog.Argument{}, hasTime: map[string]bool{}}
	addType := func(name string, fields []catalog.Argument, hasTime bool) {
		name = simplifyTypeName(name)
		if earlier, isDuplicate := index.fields[name]; isDuplicate && !slices.Equal(earlier, fields) {
			fields = nil
		}
		index.fields[name], index.hasTime[name] = fields, index.hasTime[name] || hasTime
	}
	for _, name := range definitions.TimeDomains {
		index.timeDomains = append(index.timeDomains, simplifyTypeName(name))
	}
	for _, timeType := range definitions.TimeTypes {
		addType(timeType.Name, timeType.Fields, true)
		if timeType.Fields == nil {
			index.castNames = append(index.castNames, timeType.Name)
		}
		index.hasStructuredTimes = index.hasStructuredTimes || index.CanBeNowText(timeType.Name)
	}
	// tablesOfType has, by the type of a column, the names of the tables with such a column.
	tablesOfType := map[string][]string{}
	for _, table := range tables {
		var fields []catalog.Argument
		for _, column := range table.Columns {
			fields = append(fields, catalog.Argument{Name: column.Name, TypeName: column.TypeName})
			tablesOfType[column.TypeName] = append(tablesOfType[column.TypeName], table.Name)
		}
		addType(table.Name, fields, false)
	}
	for _, relation := range definitions.Relations {
		if _, isKnown := index.fields[simplifyTypeName(relation.Name)]; relation.ViewQuery != "" || !isKnown {
			addType(relation.Name, nil, true)
		}
	}
	for typeCount := -1; typeCount != len(tablesOfType); { // A column can have the row type of another table.
		typeCount = len(tablesOfType)
		for typeName, tableNames := range tablesOfType {
			if index.GetContent(typeName) == NoTime {
				continue
			}
			index.hasStructuredTimes = index.hasStructuredTimes || index.CanBeNowText(typeName) || structuredTypePattern.MatchString(typeName)
			for _, name := range slices.Compact(tableNames) {
				index.hasTime[simplifyTypeName(name)] = true
			}
			delete(tablesOfType, typeName)
		}
	}
	return index
}

// HasStructuredTimes reports whether a column or a type of the schema is an array, a multirange or a composite type with a time.
func (i *TypeIndex) HasStructuredTimes() bool { return i.hasStructuredTimes }

// GetContent takes the text of a type, or "" for an unknown one.
func (i *TypeIndex) GetContent(typeName string) TimeContent {
	switch name := simplifyTypeName(typeName); {
	case timeTypePattern.MatchString(name), i.hasTime[name], unknownTypePattern.MatchString(name):
		return TimeOfDay
	case dateTypePattern.MatchString(name):
		return DateOnly
	}
	return NoTime
}

// IsCastFunction reports whether a call of name with one argument can be a cast to a type with a time.
func (i *TypeIndex) IsCastFunction(name string) bool {
	return timeTypePattern.MatchString(name) || dateTypePattern.MatchString(name) || slices.Contains(i.castNames, name)
}

// CanBeNowText reports whether the text of a value of the type can be 'now', or have that as a component.
func (i *TypeIndex) CanBeNowText(typeName string) bool {
	name := simplifyTypeName(typeName)
	return !timeTypePattern.MatchString(name) && !dateTypePattern.MatchString(name) && !numberTypePattern.MatchString(name) &&
		!slices.Contains(i.timeDomains, name)
}

func (i *TypeIndex) hasField(typeName, fieldName string) bool {
	return slices.ContainsFunc(i.fields[simplifyTypeName(typeName)], func(field catalog.Argument) bool { return field.Name == fieldName })
}

// findFieldType returns the type of a field of the composite type typeName, "" if that is unknown, or "void" if no conversion to it matters.
func (i *TypeIndex) findFieldType(typeName, fieldName string) string {
	fields := i.fields[simplifyTypeName(typeName)]
	if index := slices.IndexFunc(fields, func(field catalog.Argument) bool { return field.Name == fieldName }); index >= 0 {
		return fields[index].TypeName
	} else if fields != nil || i.GetContent(typeName) == NoTime {
		return "void"
	}
	return ""
}
