package sqlroute

import (
	"maps"
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// insertTargetPattern captures, in the result of normalizeCode, the table of an INSERT or a MERGE.
var insertTargetPattern = regexp.MustCompile(` (?:insert|merge) into (?:only )?(?:\S+\.)?(\S+)`)

// timeScanner finds the time reads of one catalog.ImplicitCode, with those of the defaults that its writes use.
type timeScanner struct {
	schema  *schema
	code    *CodeEffects
	effects Effects
}

func (s *schema) scanImplicitTimeReads(code *CodeEffects) Effects {
	scanner := timeScanner{schema: s, code: code, effects: s.scanTimeAssignment(code)}
	for _, reached := range code.sources {
		tokens, start := lexer{sql: reached.sql + "\n;"}, 0
		for current := tokens.readToken(); current.kind != tokenEnd; current = tokens.readToken() {
			if current.isSymbol(";") {
				scanner.scanStatement(tokens.sql[start:current.start])
				start = tokens.offset
			}
		}
	}
	return scanner.effects
}

// scanStatement handles the text between two semicolons.
func (s *timeScanner) scanStatement(sql string) {
	text := normalizeCode(sql)
	s.effects.addEffects(scanTimeReads(text), "")
	var statement *pg.Node
	if writeSQL := cutWrite(sql); writeSQL != "" && checkNesting(writeSQL) == nil {
		statement, _ = parseStatement(writeSQL) // Without a tree, an insertion can use any default.
	}
	if statement == nil {
		s.scanPossibleDefaults(text, 0)
		return
	}
	s.expandRowStars(statement.GetInsertStmt())
	s.scanPossibleDefaults(text, countKnownInsertions(statement))
	for _, table := range s.schema.listNamedTables(getWrittenRelation(statement)) {
		for _, name := range s.schema.listTimeDefaults(statement, table) {
			s.addDefault(s.schema.findDefinition(table).TimeDefaults[name])
		}
	}
}

func (s *timeScanner) addDefault(sql string) {
	s.effects.addEffects(scanTimeReads(normalizeCode(sql)), "")
}

// cutWrite returns the INSERT or UPDATE in a PL/pgSQL statement, without RETURNING, or "".
func cutWrite(sql string) string {
	tokens, start := lexer{sql: sql}, len(sql)
	var previous token
	for current := tokens.readToken(); current.kind != tokenEnd; previous, current = current, tokens.readToken() {
		isFirst := previous.kind == tokenEnd || previous.isWord("begin", "then", "else", "loop", "atomic", "do", "instead")
		if start < current.start && current.isWord("returning") {
			return sql[start:current.start]
		}
		if isFirst && current.isWord("insert", "update") {
			start = min(start, current.start)
		}
	}
	return sql[start:]
}

// expandRowStars replaces NEW.* and OLD.* in the rows of an INSERT without a column list, so that its omitted columns are known.
func (s *timeScanner) expandRowStars(insert *pg.InsertStmt) {
	tables := s.schema.listTables(func(table *catalog.Table) bool { return table.FormatName() == s.code.Table })
	if len(insert.GetCols()) > 0 || tables == nil {
		return
	}
	for _, row := range listSourceRows(insert.GetSelectStmt().GetSelectStmt()) {
		var items []*pg.Node
		for _, item := range *row {
			fields := getItemValue(item).GetColumnRef().GetFields()
			if len(fields) != 2 || !isStar(getItemValue(item)) || getString(fields[0]) != "new" && getString(fields[0]) != "old" {
				items = append(items, item)
				continue
			}
			for _, column := range tables[0].Columns {
				value := pg.MakeColumnRefNode([]*pg.Node{fields[0], pg.MakeStrNode(column.Name)}, 0)
				if item.GetResTarget() != nil {
					value = pg.MakeResTargetNodeWithVal(value, 0)
				}
				items = append(items, value)
			}
		}
		*row = items
	}
}

// scanPossibleDefaults records the defaults of each table that text, a result of normalizeCode, inserts into.
// It skips the first skippedCount insertions, whose columns the caller knows.
func (s *timeScanner) scanPossibleDefaults(text string, skippedCount int) {
	matches := insertTargetPattern.FindAllStringSubmatch(text, -1)
	for _, match := range matches[min(skippedCount, len(matches)):] {
		for _, table := range s.schema.listTables(func(table *catalog.Table) bool { return normalizeQuoted(table.Name) == match[1] }) {
			defaults := slices.Collect(maps.Values(s.schema.findDefinition(table).TimeDefaults))
			s.addDefault(strings.Join(defaults, ";"))
		}
	}
}

// countKnownInsertions returns 1 if statement is an INSERT without WITH whose omitted columns are known, and else 0.
func countKnownInsertions(statement *pg.Node) int {
	if insert := statement.GetInsertStmt(); insert != nil && insert.WithClause == nil {
		if _, isComplete := listInsertedColumns(insert, &catalog.Table{}); isComplete {
			return 1
		}
	}
	return 0
}

// assumeDefaultWrappers returns a copy of definitions as it is after WrapTimeReads of every default.
func assumeDefaultWrappers(definitions *catalog.Definitions) *catalog.Definitions {
	wrapped := *definitions
	wrapped.Relations = slices.Clone(definitions.Relations)
	for index, relation := range definitions.Relations {
		wrapped.Relations[index].TimeDefaults = map[string]string{}
		for name, sql := range relation.TimeDefaults {
			wrapped.Relations[index].TimeDefaults[name] = WrapTimeReads(sql)
		}
	}
	return &wrapped
}
