package sqlroute

import (
	"regexp"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// These patterns match CodeEffects.Text, in which a space follows each token, after the removal of its double quotes.
var (
	// variableTargetPattern captures the targets of a PL/pgSQL assignment or INTO clause.
	variableTargetPattern = regexp.MustCompile(`(?:;|\b(?:begin|then|else|loop)) (\S+) (?:: ?)?=|\binto (?:strict )?(\S+(?: , \S+)*)`)
	// indirectAssignmentPattern matches every other way to change the returned row, after the removal of plainReturnPattern.
	plainReturnPattern        = regexp.MustCompile(` return (new|old|null|coalesce \( (new , old|old , new) \)) ;`)
	indirectAssignmentPattern = regexp.MustCompile(
		` return |\.new\b| (for|foreach) (\S+ , )*new\b| (call|diagnostics) [^;]*\bnew\b`)
	// insertPattern captures the table of an INSERT, and its column list or else its first value.
	insertPattern = regexp.MustCompile(`\binsert into (\S+) (?:as \S+ )?(?:\(([^()]*)\)|values \( (\S+))?`)
	// setListPattern captures a SET list up to the end of its statement, and setTargetPattern each of its targets.
	setListPattern   = regexp.MustCompile(`\bset [^;]*`)
	setTargetPattern = regexp.MustCompile(`(?:^set|,) (\S+|\([^()]*\)) =`)
)

// tableColumn names a column by catalog.Table.GetRootName.
type tableColumn struct{ rootName, name string }

// addCascades records the columns that a foreign key's action can set from another.
func (s *schema) addCascades(rootNames map[string]string) {
	s.referencingColumns = map[tableColumn][]tableColumn{}
	for _, table := range s.tables {
		for _, foreignKey := range table.ForeignKeys {
			for index, name := range foreignKey.Columns {
				referenced := tableColumn{rootNames[foreignKey.ReferencedTable], foreignKey.ReferencedColumns[index]}
				s.referencingColumns[referenced] = append(s.referencingColumns[referenced], tableColumn{table.GetRootName(), name})
			}
		}
	}
}

// appendChangedKeys appends the keys that an update of assigned can change.
func (s *schema) appendChangedKeys(keys []suppliedKey, assigned tableColumn) []suppliedKey {
	reached := []tableColumn{assigned}
	for next := 0; next < len(reached); next++ { //nolint:intrange // The loop appends to reached.
		for _, key := range s.generatedKeys[reached[next].rootName] {
			if key.canChangeWith(reached[next].name) {
				keys = append(keys, suppliedKey{generatedKey: key})
			}
		}
		for _, referencing := range s.referencingColumns[reached[next]] {
			if !slices.Contains(reached, referencing) {
				reached = append(reached, referencing)
			}
		}
	}
	return keys
}

// listSuppliedKeys returns the keys that code, which belongs to the table called rootName, can supply. It
// records those that code can assign in its own row in isAssignedByTrigger, and returns them for updates only.
func (s *schema) listSuppliedKeys(code *CodeEffects, rootName string) (keys []suppliedKey) {
	text := strings.ReplaceAll(code.Text, `"`, "")
	for _, use := range code.Uses {
		if use.IsWrite {
			keys = s.appendWrittenKeys(keys, use, text)
		}
	}
	for index := range keys {
		keys[index].isDeferred = code.IsDeferrable
	}
	if code.UnsafeCause != "" && code.Table != "" { // It can run any statement.
		for _, tableKeys := range s.generatedKeys {
			for _, key := range tableKeys {
				keys = append(keys, suppliedKey{generatedKey: key}, suppliedKey{generatedKey: key, isInsert: true})
			}
		}
	}
	if code.canIgnoreConflict {
		for index := range keys {
			keys[index].handling = DuplicateMayBeHandled
		}
	}
	for _, key := range s.generatedKeys[rootName] {
		s.isAssignedByTrigger[key] = s.isAssignedByTrigger[key] || code.assignsNewRow(text, key.inputs[:1])
		if code.assignsNewRow(text, key.inputs) {
			keys = append(keys, suppliedKey{generatedKey: key})
		}
	}
	return keys
}

// appendWrittenKeys appends the keys that the statements in text can supply for use.
func (s *schema) appendWrittenKeys(keys []suppliedKey, use TableUse, text string) []suppliedKey {
	table := use.Table
	for _, key := range s.generatedKeys[table.GetRootName()] {
		if strings.Contains(text, "merge into ") || use.IsInsert && insertsColumn(text, table, key.inputs[0]) {
			keys = append(keys, suppliedKey{generatedKey: key, isInsert: true})
		}
	}
	var targets string
	for _, setList := range setListPattern.FindAllString(text, -1) {
		targets += " " + strings.Join(setTargetPattern.FindAllString(setList, -1), " ")
	}
	for _, column := range table.Columns {
		if containsName(targets, column.Name) {
			keys = s.appendChangedKeys(keys, tableColumn{table.GetRootName(), column.Name})
		}
	}
	return keys
}

func containsName(text, name string) bool {
	return strings.Contains(" "+text+" ", " "+strings.ToLower(strings.ReplaceAll(name, `"`, ""))+" ")
}

// insertsColumn is false only if each INSERT into table in text leaves the column called name to its default.
func insertsColumn(text string, table *catalog.Table, name string) bool {
	isFound := false
	for _, match := range insertPattern.FindAllStringSubmatch(text, -1) {
		tableName, columnList, firstValue := match[1][strings.LastIndex(match[1], ".")+1:], match[2], match[3]
		if !containsName(tableName, table.Name) {
			continue
		}
		isFound = true
		omitsColumn := columnList != "" && !containsName(columnList, name) && !containsName(columnList, "select")
		if !omitsColumn && (firstValue != "default" || table.Columns[0].Name != name) {
			return true
		}
	}
	return !isFound
}

// assignsNewRow is false only if the code, whose text is given, visibly leaves the columns called names of its own row as they are.
func (c *CodeEffects) assignsNewRow(text string, names []string) bool {
	if c.Kind != "trigger" {
		return false
	}
	hasBody := false
	for _, source := range c.sources {
		if source.functionName == "" || !strings.Contains(c.SQL, source.functionName) {
			continue
		}
		hasBody = true
		if indirectAssignmentPattern.MatchString(plainReturnPattern.ReplaceAllString(normalizeCode(source.sql), ";")) {
			return true
		}
	}
	// A compiled function gets its column as an argument.
	isArgument := func(name string) bool { return strings.Contains(c.SQL, "'"+name+"'") }
	return !hasBody && slices.ContainsFunc(names, isArgument) || assignsReturnedVariable(text, names)
}

// assignsReturnedVariable reports whether text assigns a returned record, or one of its fields called names.
func assignsReturnedVariable(text string, names []string) bool {
	for _, match := range variableTargetPattern.FindAllStringSubmatch(text, -1) {
		for target := range strings.SplitSeq(match[1]+match[2], " , ") {
			variable, field, hasField := strings.Cut(target, ".")
			isKeyField := slices.ContainsFunc(names, func(name string) bool { return containsName(field, name) })
			if (isKeyField || !hasField) && (variable == "new" || strings.Contains(text, "return "+variable+" ;")) {
				return true
			}
		}
	}
	return false
}

// addCodeKeys records the keys that code supplies, also through the triggers of the tables that it inserts into.
func (a *analyzer) addCodeKeys(code *CodeEffects) {
	a.suppliedKeys = append(a.suppliedKeys, code.suppliedKeys...)
	for _, use := range code.Uses {
		for _, key := range a.schema.generatedKeys[use.Table.GetRootName()] {
			if use.IsInsert && a.schema.isAssignedByTrigger[key] {
				a.suppliedKeys = append(a.suppliedKeys, suppliedKey{generatedKey: key, isInsert: true, isDeferred: code.IsDeferrable})
			}
		}
	}
}
