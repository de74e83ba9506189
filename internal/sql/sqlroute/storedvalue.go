package sqlroute

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// storedValue is an expression that an INSERT or UPDATE stores in a column. column is empty if it is unknown.
type storedValue struct {
	column string
	value  *pg.Node
}

// getWrittenRelation returns the target of an INSERT, UPDATE or DELETE, or nil.
func getWrittenRelation(statement *pg.Node) *pg.RangeVar {
	return cmp.Or(statement.GetInsertStmt().GetRelation(), statement.GetUpdateStmt().GetRelation(), statement.GetDeleteStmt().GetRelation())
}

// listSourceRows returns each VALUES row and each target list that gives rows to an INSERT from query, which may be nil.
func listSourceRows(query *pg.SelectStmt) (rows []*[]*pg.Node) {
	switch {
	case query == nil:
		return nil
	case query.Larg != nil:
		return append(listSourceRows(query.Larg), listSourceRows(query.Rarg)...)
	case len(query.ValuesLists) == 0:
		return []*[]*pg.Node{&query.TargetList}
	}
	for _, list := range query.ValuesLists {
		rows = append(rows, &list.GetList().Items)
	}
	return rows
}

// getItemValue returns the expression of an element of a VALUES row or of a target list.
func getItemValue(item *pg.Node) *pg.Node { return cmp.Or(item.GetResTarget().GetVal(), item) }

// listInsertedColumns returns the columns that insert has values for. Unless isComplete, a * can stand for more.
func listInsertedColumns(insert *pg.InsertStmt, table *catalog.Table) (names []string, isComplete bool) {
	for _, column := range insert.Cols {
		names = append(names, column.GetResTarget().Name)
	}
	rows := listSourceRows(insert.SelectStmt.GetSelectStmt())
	if names != nil || rows == nil {
		return names, true
	}
	for _, column := range table.Columns[:min(len(table.Columns), len(*rows[0]))] {
		names = append(names, column.Name)
	}
	return names, !slices.ContainsFunc(*rows[0], func(item *pg.Node) bool { return isStar(getItemValue(item)) })
}

func listStoredValues(statement *pg.Node, table *catalog.Table) (values []storedValue) {
	insert := statement.GetInsertStmt()
	if insert != nil {
		names, _ := listInsertedColumns(insert, table)
		for _, row := range listSourceRows(insert.SelectStmt.GetSelectStmt()) {
			isAfterStar := false
			for index, item := range *row {
				stored := storedValue{value: getItemValue(item)}
				if isAfterStar = isAfterStar || isStar(stored.value); !isAfterStar && index < len(names) {
					stored.column = names[index]
				}
				values = append(values, stored)
			}
		}
	}
	for _, item := range slices.Concat(statement.GetUpdateStmt().GetTargetList(), insert.GetOnConflictClause().GetTargetList()) {
		stored := storedValue{item.GetResTarget().Name, item.GetResTarget().Val}
		multiple := stored.value.GetMultiAssignRef()
		if fields := multiple.GetSource().GetRowExpr().GetArgs(); multiple != nil && int(multiple.Colno) <= len(fields) {
			stored.value = fields[multiple.Colno-1]
		}
		values = append(values, stored)
	}
	return values
}

// listDefaultedColumns returns the columns of table in which statement stores the default.
// A * without a column list counts as a value for every column.
func listDefaultedColumns(statement *pg.Node, table *catalog.Table) (names []string) {
	if insert := statement.GetInsertStmt(); insert != nil {
		inserted, isComplete := listInsertedColumns(insert, table)
		for _, column := range table.Columns {
			if isComplete && !slices.Contains(inserted, column.Name) {
				names = append(names, column.Name)
			}
		}
	}
	for _, stored := range listStoredValues(statement, table) {
		if stored.value.GetSetToDefault() != nil {
			names = appendDistinct(names, stored.column)
		}
	}
	return names
}

// listTimeDefaults is listDefaultedColumns for the defaults that read the time.
func (s *schema) listTimeDefaults(statement *pg.Node, table *catalog.Table) []string {
	defaults := s.findDefinition(table).TimeDefaults
	if len(defaults) == 0 {
		return nil
	}
	return slices.DeleteFunc(listDefaultedColumns(statement, table), func(name string) bool { return defaults[name] == "" })
}

// findDefinition returns the definition of table, which is empty until the router has read it.
func (s *schema) findDefinition(table *catalog.Table) *catalog.Relation {
	return cmp.Or(s.effects.definitions[tableName{table.Schema, table.Name}], &catalog.Relation{})
}

func (s *schema) listTables(isMatch func(*catalog.Table) bool) (tables []*catalog.Table) {
	for index := range s.tables {
		if isMatch(&s.tables[index]) {
			tables = append(tables, &s.tables[index])
		}
	}
	return tables
}

// listNamedTables returns the tables that reference names under any search_path.
func (s *schema) listNamedTables(reference *pg.RangeVar) []*catalog.Table {
	return s.listTables(func(table *catalog.Table) bool {
		return table.Name == reference.GetRelname() && table.Schema == cmp.Or(reference.GetSchemaname(), table.Schema)
	})
}
