package sqlroute

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
)

// A view that is replaced by its query needs the privileges on the columns that the statement reads from it.

// viewColumn is one column of one reference to a view.
type viewColumn struct {
	name string
	// readers has the column references that can stand for it. A nil key is a join's USING or NATURAL.
	readers map[*pg.Node]bool
}

// trackViewColumns returns a viewColumn for each of names, and attaches it to the column of output at its index.
func trackViewColumns(output *source, names []string) []*viewColumn {
	columns := make([]*viewColumn, min(len(names), len(output.columns)))
	for index := range columns {
		columns[index] = &viewColumn{name: names[index], readers: map[*pg.Node]bool{}}
		output.columns[index].viewColumn = columns[index]
	}
	return columns
}

// markViewColumns records that reader reads the columns of s that are called name, or all if that is empty. s may be nil.
func (s *source) markViewColumns(name string, reader *pg.Node) (isFound bool) {
	if s == nil {
		return false
	}
	for _, column := range s.columns {
		if name != "" && column.name != name {
			continue
		}
		if isFound = true; column.viewColumn != nil {
			column.viewColumn.readers[reader] = true
		}
	}
	return isFound
}

// markViewReads records the columns of views that node reads, if it is a column reference.
func (s *scope) markViewReads(node *pg.Node) {
	fields := node.GetColumnRef().GetFields()
	if len(fields) == 0 {
		return
	}
	name := getString(fields[len(fields)-1])
	if len(fields) > 1 {
		if item := s.findVisibleSource(getString(fields[len(fields)-2])); !item.markViewColumns(name, node) {
			item.markViewColumns("", node) // The name is that of a function of the whole row.
		}
		return
	}
	for level := s; level != nil; level = level.parent {
		if level.unqualified.markViewColumns(name, node) || name == "" {
			return
		}
	}
	s.findVisibleSource(name).markViewColumns("", node)
}

// unmarkOutputNames forgets the items of ORDER BY and DISTINCT ON that name an output column of statement.
func (a *analyzer) unmarkOutputNames(statement *pg.SelectStmt) {
	for _, item := range slices.Concat(statement.DistinctClause, statement.SortClause) {
		if sortBy := item.GetSortBy(); sortBy != nil {
			item = sortBy.Node
		}
		name := getBareName(item)
		if name == "" || !slices.ContainsFunc(statement.TargetList, func(target *pg.Node) bool {
			return target.GetResTarget().Name == name || target.GetResTarget().Name == "" && deriveColumnName(target.GetResTarget().Val) == name
		}) {
			continue
		}
		for _, view := range a.expandedViews {
			for _, column := range view.columns {
				delete(column.readers, item)
			}
		}
	}
}

// formatReadColumns returns the select list of addViewPrivilegeCheck.
func (v expandedView) formatReadColumns() string {
	var names []string
	for _, column := range v.columns {
		if len(column.readers) > 0 {
			names = append(names, privilegeCheckAlias+"."+sqltext.QuoteIdentifier(column.name))
		}
	}
	return strings.Join(names, ", ")
}

// isCheckedColumn reports whether node is an element of that list.
func isCheckedColumn(node *pg.Node) bool {
	fields := node.GetResTarget().GetVal().GetColumnRef().GetFields()
	return len(fields) == 2 && getString(fields[0]) == privilegeCheckAlias
}
