package storedcode

import (
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// tuple has the columns of a relation, a query's result or a composite variable, in order.
type tuple struct {
	// names has "" for a column whose name PostgreSQL derives from an expression.
	names  []string
	values []Value
	// isOpen is true if unknown columns can follow.
	isOpen bool
	// canBeScalar is true for a function in FROM that can return no row type.
	canBeScalar bool
	// variableRow is set for a variable, and has its fields whether or not names lists them.
	variableRow *Row
	// unorderedColumns has, by name, further columns whose indexes are unknown.
	unorderedColumns map[string]Value
}

// newTableTuple returns the columns of table as fields of row. They are unknown if table is nil.
func newTableTuple(table *catalog.Table, row *Row) *tuple {
	columns := &tuple{isOpen: table == nil}
	if table != nil {
		for _, column := range table.Columns {
			columns.addColumn(column.Name, Value{Row: row, Field: column.Name})
		}
	}
	return columns
}

// addColumn does nothing after unknown columns, because the index is then unknown.
func (t *tuple) addColumn(name string, value Value) {
	if !t.isOpen {
		t.names, t.values = append(t.names, name), append(t.values, value)
	}
}

// addColumns appends other, which is nil if it is unknown.
func (t *tuple) addColumns(other *tuple) {
	if other != nil {
		for index, name := range other.names {
			t.addColumn(name, other.values[index])
		}
	}
	t.isOpen = t.isOpen || other == nil || other.isOpen
}

// findColumn accepts a nil receiver.
func (t *tuple) findColumn(name string) (value Value, isListed bool) {
	if t == nil {
		return Value{}, false
	}
	if index := slices.Index(t.names, name); index >= 0 {
		return t.values[index], true
	}
	if column, isFound := t.unorderedColumns[name]; isFound {
		return column, true
	}
	return Value{Row: t.variableRow, Field: name}, false
}

func (t *tuple) getValue(index int) Value {
	if index < len(t.values) {
		return t.values[index]
	}
	return Value{}
}

// renameColumns returns a copy whose first columns have names.
func (t *tuple) renameColumns(names []string) *tuple {
	renamed := &tuple{}
	for index, name := range slices.Concat(names, t.names[min(len(names), len(t.names)):]) {
		renamed.addColumn(name, t.getValue(index))
	}
	if renamed.isOpen = t.isOpen; len(names) == 0 {
		renamed.unorderedColumns = t.unorderedColumns
	}
	return renamed
}

// intersectColumns returns the columns of the first of candidates whose names all the others have.
func intersectColumns(candidates []*tuple) *tuple {
	common := &tuple{isOpen: true, unorderedColumns: map[string]Value{}}
	for index, name := range candidates[0].names {
		if !slices.ContainsFunc(candidates, func(other *tuple) bool { return !slices.Contains(other.names, name) }) {
			common.unorderedColumns[name] = candidates[0].values[index]
		}
	}
	return common
}

// uniteTuples returns a result whose rows come from any of branches. The first has its names.
func uniteTuples(branches ...*tuple) *tuple {
	row, united := &Row{}, &tuple{}
	for index, name := range branches[0].names {
		united.addColumn(name, Value{Row: row, Field: strconv.Itoa(index)})
	}
	for _, branch := range branches {
		version := row.addVersion()
		for index, column := range united.values {
			version.Fields[column.Field] = branch.getValue(index)
		}
	}
	united.isOpen = branches[0].isOpen
	return united
}

func (r *Row) addVersion() *Version {
	version := &Version{Fields: map[string]Value{}}
	r.Versions = append(r.Versions, version)
	return version
}

// assignTuple adds a version with the columns of source, which is nil if it is unknown.
func (r *Row) assignTuple(source *tuple) {
	version := r.addVersion()
	version.IsOpen = true
	if source != nil {
		for _, name := range source.names {
			version.Fields[name], _ = source.findColumn(name)
		}
	}
}

// relation is an item of a FROM clause.
type relation struct {
	name    string
	columns *tuple
}

// scope has the names of one query level. nil is the empty scope.
type scope struct {
	outer     *scope
	relations []relation
	// commonTables has the queries of a WITH clause.
	commonTables map[string]*tuple
	// mergedColumns has the columns of USING clauses. It is nil unless a join merges columns.
	mergedColumns map[string]Value
}

func (s *scope) findRelation(name string) *tuple {
	for ; s != nil; s = s.outer {
		if index := slices.IndexFunc(s.relations, func(item relation) bool { return item.name == name }); index >= 0 {
			return s.relations[index].columns
		}
	}
	return nil
}

func (s *scope) findCommonTable(name string) *tuple {
	for ; s != nil; s = s.outer {
		if result := s.commonTables[name]; result != nil {
			return result
		}
	}
	return nil
}

// findColumn resolves an unqualified name. canExist is false if no relation can have such a column.
func (s *scope) findColumn(name string) (value Value, canExist bool) {
	for ; s != nil && !canExist; s = s.outer {
		matchCount := 0
		for _, item := range s.relations {
			if column, isListed := item.columns.findColumn(name); isListed {
				value = column
				matchCount++
			}
			canExist = canExist || matchCount > 0 || item.columns.isOpen || slices.Contains(item.columns.names, "")
		}
		if merged, isMerged := s.mergedColumns[name]; isMerged || matchCount > 1 {
			value = merged
		}
	}
	return value, canExist
}

// expandStar returns the columns of an unqualified *.
func (s *scope) expandStar() *tuple {
	columns := &tuple{isOpen: s.mergedColumns != nil}
	for _, item := range s.relations {
		columns.addColumns(item.columns)
	}
	return columns
}

// listNames returns the strings of a qualified name or a column list. Any other node, such as *, becomes "".
func listNames(nodes []*pg.Node) (names []string) {
	for _, node := range nodes {
		names = append(names, node.GetString_().GetSval())
	}
	return names
}

// splitName returns the last two parts of a qualified name.
func splitName(parts []string) (qualifier, name string) {
	parts = append([]string{"", ""}, parts...)
	return parts[len(parts)-2], parts[len(parts)-1]
}
