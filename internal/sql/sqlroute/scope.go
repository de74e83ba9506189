package sqlroute

import (
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// sourceColumn is one column of a FROM item or of a query's output.
type sourceColumn struct {
	// name is empty if it is not known.
	name string
	// term is nil unless the column is a table's column, unchanged.
	term *term
	// expression computes an output column in its query's select list. It may be nil.
	expression *pg.Node
	// viewColumn is nil unless the column is that of a view.
	viewColumn *viewColumn
}

// source is a FROM item or a query's output.
type source struct {
	name    string
	columns []sourceColumn
	// isIncomplete is true if there are further columns, at unknown positions.
	isIncomplete bool
	// canBeScalar is true if the name of the source can stand for a value that is not a row.
	canBeScalar bool
	// view is nil unless the source is a view.
	view *catalog.Relation
}

// canHaveOtherNames reports whether a name that no column has could still be one of the source's.
func (s *source) canHaveOtherNames() bool {
	return s.isIncomplete || slices.ContainsFunc(s.columns, func(column sourceColumn) bool { return column.name == "" })
}

// findColumn returns the first column called name, and the number of such columns.
func (s *source) findColumn(name string) (column sourceColumn, matchCount int) {
	for _, candidate := range slices.Backward(s.columns) {
		if candidate.name == name {
			column = candidate
			matchCount++
		}
	}
	return column, matchCount
}

// renameColumns returns the source under another name, with its first columns renamed to columnNames.
func (s *source) renameColumns(name string, columnNames []*pg.Node) *source {
	renamed := &source{name: name, columns: slices.Clone(s.columns), isIncomplete: s.isIncomplete, canBeScalar: s.canBeScalar}
	if len(columnNames) > 0 && (s.isIncomplete || len(columnNames) > len(s.columns)) {
		renamed.columns, renamed.isIncomplete = make([]sourceColumn, len(columnNames)), true
	}
	for index, columnName := range columnNames {
		renamed.columns[index].name = getString(columnName)
	}
	return renamed
}

// keepNames returns a source of which nothing is known except that it has the column names of s.
func (s *source) keepNames() *source {
	names := &source{isIncomplete: true}
	for _, column := range s.columns {
		names.columns = append(names.columns, sourceColumn{name: column.name})
	}
	return names
}

func (s *source) applyAlias(alias *pg.Alias) *source {
	if alias == nil {
		return s
	}
	return s.renameColumns(alias.Aliasname, alias.Colnames)
}

// namespace is what some FROM items contribute to their query level.
type namespace struct {
	// sources resolves qualified references.
	sources []*source
	// unqualified resolves the other references, and *.
	unqualified source
	// relations are the table references whose rows a condition on these items removes before anything else depends on them.
	relations []*relation
	// drivers omits the nullable side of an outer join.
	drivers []driver
}

func newTableNamespace(item *source, table *relation) namespace {
	names := newNamespace(item, table)
	if !table.table.IsReference {
		names.drivers = []driver{{referenceIndex: table.index}}
	}
	return names
}

func newNamespace(item *source, relations ...*relation) namespace {
	return namespace{sources: []*source{item}, unqualified: *item, relations: relations}
}

func (n namespace) appendNamespace(other namespace) namespace {
	return namespace{
		sources: slices.Concat(n.sources, other.sources),
		unqualified: source{
			columns:      slices.Concat(n.unqualified.columns, other.unqualified.columns),
			isIncomplete: n.unqualified.isIncomplete || other.unqualified.isIncomplete,
		},
		relations: slices.Concat(n.relations, other.relations),
		drivers:   slices.Concat(n.drivers, other.drivers),
	}
}

func (n namespace) findSource(name string) *source {
	index := slices.IndexFunc(n.sources, func(item *source) bool { return item.name == name })
	if index < 0 {
		return nil
	}
	return n.sources[index]
}

// scope is the names that are visible to an expression. A nil scope has none.
type scope struct {
	parent *scope
	namespace
	commonTables map[string]*source
}

// newOpaqueScope returns a scope with columns of unknown names.
func newOpaqueScope(parent *scope) *scope {
	return &scope{parent: parent, namespace: namespace{unqualified: source{isIncomplete: true}}}
}

func (s *scope) findCommonTable(name string) *source {
	for ; s != nil; s = s.parent {
		if table := s.commonTables[name]; table != nil {
			return table
		}
	}
	return nil
}

// resolveColumn returns the table column that node certainly refers to, or nil,
// and the innermost scope that can have the name, or nil.
func (s *scope) resolveColumn(node *pg.Node) (*term, *scope) {
	fields := node.GetColumnRef().GetFields()
	if len(fields) == 0 {
		return nil, nil
	}
	name := getString(fields[len(fields)-1])
	for ; s != nil; s = s.parent {
		item := &s.unqualified
		if len(fields) > 1 {
			if item = s.findSource(getString(fields[len(fields)-2])); item == nil {
				continue
			}
		}
		column, matchCount := item.findColumn(name)
		if matchCount == 1 && name != "" && s.isQualifierExact(fields, column.term) {
			return column.term, s
		}
		if matchCount > 0 || len(fields) > 1 || item.canHaveOtherNames() {
			return nil, s
		}
	}
	return nil, nil
}

// isQualifierExact rules out schema.table.column where several schemas have a table of that name.
func (s *scope) isQualifierExact(fields []*pg.Node, column *term) bool {
	if len(fields) < 3 || column == nil {
		return true
	}
	return column.relation.table.Schema == getString(fields[len(fields)-3]) &&
		column.relation.isUnaliased && column.relation.scopeName == getString(fields[len(fields)-2])
}

// findVisibleSource returns the innermost FROM item called name, or nil.
func (s *scope) findVisibleSource(name string) *source {
	for ; s != nil && name != ""; s = s.parent {
		if item := s.findSource(name); item != nil {
			return item
		}
	}
	return nil
}

// hasVisibleColumn reports whether s or an enclosing scope certainly has a column called name.
func (s *scope) hasVisibleColumn(name string) bool {
	for ; s != nil; s = s.parent {
		if _, matchCount := s.unqualified.findColumn(name); matchCount > 0 {
			return true
		}
	}
	return false
}

func (s *scope) resolveTerm(node *pg.Node) *term {
	column, _ := s.resolveColumn(node)
	return column
}

// maxOutputColumnCount is PostgreSQL's limit for a select list.
const maxOutputColumnCount = 1664

// maxStarColumnCount bounds the columns that every * of one statement adds together.
const maxStarColumnCount = 100 * maxOutputColumnCount

// listLimitedOutput is scope.listOutput, and refuses the statement beyond maxStarColumnCount.
func (a *analyzer) listLimitedOutput(level *scope, targets []*pg.Node) *source {
	if a.starColumnCount > maxStarColumnCount {
		a.recordRefusal(&Error{
			Code: codeTooComplex, Message: fmt.Sprintf("the statement's * stand for more than %d columns", maxStarColumnCount),
			Hint: "List the columns that the statement needs.",
		})
		return &source{isIncomplete: true}
	}
	output := level.listOutput(targets)
	a.starColumnCount += max(len(output.columns)-len(targets), 0)
	return output
}

// listOutput returns the columns of a select list or a RETURNING list.
func (s *scope) listOutput(targets []*pg.Node) *source {
	output := &source{}
	for _, node := range targets {
		target := node.GetResTarget()
		if isStar(target.Val) {
			if s.expandStar(output, target.Val.GetColumnRef().GetFields()); len(output.columns) > maxOutputColumnCount {
				return &source{isIncomplete: true} // The shard refuses the statement.
			}
			continue
		}
		column := sourceColumn{name: target.Name, term: s.resolveTerm(target.Val), expression: target.Val}
		if column.name == "" {
			column.name = deriveColumnName(target.Val)
		}
		output.columns = append(output.columns, column)
	}
	return output
}

func (s *scope) expandStar(output *source, fields []*pg.Node) {
	var item *source
	switch len(fields) {
	case 0: // The fields of (value).* can have any name, also that of an input column.
		output.columns = append(output.columns, sourceColumn{})
	case 1:
		item = &s.unqualified
	case 2:
		item = s.findSource(getString(fields[0]))
	}
	if item == nil {
		output.isIncomplete = true
		return
	}
	output.isIncomplete = output.isIncomplete || item.isIncomplete
	nameCounts := make(map[string]int, len(item.columns))
	for _, column := range item.columns {
		nameCounts[column.name]++
	}
	for _, column := range item.columns[:min(len(item.columns), maxOutputColumnCount+1)] {
		column.expression = nil
		if column.name != "" && nameCounts[column.name] == 1 {
			column.expression = pg.MakeColumnRefNode(append(slices.Clone(fields[:len(fields)-1]), pg.MakeStrNode(column.name)), 0)
		}
		output.columns = append(output.columns, column)
	}
}
