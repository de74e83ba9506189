package sqlroute

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// insertClauses has the parts of an INSERT from which an Evaluation formats its statements. Its texts are parts of query.sql.
type insertClauses struct {
	// table is nil if no part of the statement can be evaluated.
	table *catalog.Table
	// columnNames has the column of each value in a row.
	columnNames []string
	// withSQL is empty or ends with a space. prefixSQL ends inside the column list, and suffixSQL follows the rows.
	withSQL, prefixSQL, suffixSQL string
	overridesSystemValue          bool
	// sourceSQL is empty for DEFAULT VALUES and for a plain VALUES list, which has valuesRowCount rows.
	sourceSQL      string
	valuesRowCount int
	// hasSortedSource is true if sourceSQL has ORDER BY at any level.
	hasSortedSource bool
	// untypedConstants has, by index, the columns of sourceSQL that take their type from the target column.
	untypedConstants map[int]string
	// volatileDefaults names the columns whose default differs for each row.
	volatileDefaults []string
	// uncheckedArbiters has the indexes of ON CONFLICT whose keys the router does not search for on other shards.
	uncheckedArbiters []*catalog.UniqueIndex
}

// getInsertClauses requires that p.query.insert is not nil.
func (p *Plan) getInsertClauses() (*insertClauses, *Error) {
	if cached := p.query.insert.Load(); cached != nil {
		return cached, nil
	}
	clauses := &insertClauses{}
	err := p.inspectWrite(func(a *analyzer, statement *pg.Node) {
		if insert := statement.GetInsertStmt(); canEvaluateInsert(insert) {
			clauses.table = a.writtenTable
			clauses.addColumns(insert)
			clauses.addSource(a, insert, p.literals != nil)
			clauses.addDefaultProperties(a, insert.OnConflictClause)
			clauses.addOtherClauses(a, statement)
		}
	})
	if err == nil {
		p.query.insert.Store(clauses)
	}
	return clauses, err
}

func canEvaluateInsert(insert *pg.InsertStmt) bool {
	conflict, rows := insert.OnConflictClause, insert.SelectStmt.GetSelectStmt().GetValuesLists()
	hasOtherSubquery := containsNode(func(node *pg.Node) bool { return node.GetSubLink() != nil },
		slices.Concat(insert.Cols, insert.ReturningList, conflict.GetTargetList(), []*pg.Node{conflict.GetWhereClause()})...)
	hasStar := func(row *pg.Node) bool { return slices.ContainsFunc(row.GetList().Items, isStar) }
	return insert.Override != pg.OverridingKind_OVERRIDING_USER_VALUE && (insert.WithClause == nil || !hasOtherSubquery) &&
		(len(rows) < 2 || !slices.ContainsFunc(rows, hasStar))
}

// addColumns gives insert a column list. A * of unknown width counts as every column, and its query fails if it has fewer.
func (c *insertClauses) addColumns(insert *pg.InsertStmt) {
	if names, isComplete := listInsertedColumns(insert, c.table); len(insert.Cols) == 0 {
		for index, column := range c.table.Columns {
			if index < len(names) || !isComplete {
				insert.Cols = append(insert.Cols, pg.MakeResTargetNodeWithName(column.Name, 0))
			}
		}
	}
	c.columnNames, _ = listInsertedColumns(insert, c.table)
}

// addSource records the rows of insert. hasLiterals is true if its parameters stand for literals.
func (c *insertClauses) addSource(a *analyzer, insert *pg.InsertStmt, hasLiterals bool) {
	source := insert.SelectStmt.GetSelectStmt()
	if source == nil {
		return
	}
	if rows := source.ValuesLists; len(rows) > 0 && !hasQueryClauses(source) {
		values := rows[0].GetList().Items
		if len(rows) > 1 || !slices.ContainsFunc(values, isStar) && !a.schema.containsClass(values, classSet) {
			c.valuesRowCount = len(rows)
			return
		}
		source.ValuesLists = nil // PostgreSQL treats a single row as a select list, which can return any number of rows.
		for _, value := range values {
			source.TargetList = append(source.TargetList, pg.MakeResTargetNodeWithVal(value, 0))
		}
	}
	c.sourceSQL, c.untypedConstants = a.formatTree(insert.SelectStmt), map[int]string{}
	walkNodes(func(node *pg.Node) bool {
		c.hasSortedSource = c.hasSortedSource || node.GetSortBy() != nil
		return !c.hasSortedSource
	}, append([]*pg.Node{insert.SelectStmt}, insert.WithClause.GetCtes()...)...)
	hasGroupingSets := slices.ContainsFunc(source.GroupClause, func(item *pg.Node) bool { return item.GetGroupingSet() != nil })
	for index, target := range source.TargetList {
		value, label := getItemValue(target), cmp.Or(target.GetResTarget().GetName(), "?column?")
		canNameTarget := func(node *pg.Node) bool {
			return node.GetAConst() != nil || node.GetParamRef() != nil || getBareName(node) == label
		}
		if hasGroupingSets && containsNode(canNameTarget, source.GroupClause...) {
			continue // A constant is NULL in the rows of a grouping set that omits it.
		}
		if value.GetAConst().GetSval() != nil || value.GetAConst().GetIsnull() || hasLiterals && value.GetParamRef() != nil {
			columnIndex := findOutputIndex(source.TargetList, index, len(c.columnNames))
			c.untypedConstants[columnIndex] = strings.Trim(a.formatExpression(value), "()")
		}
	}
}

// hasQueryClauses reports whether PostgreSQL treats the VALUES list of an INSERT as a query.
func hasQueryClauses(values *pg.SelectStmt) bool {
	return values.WithClause != nil || values.LimitCount != nil || values.LimitOffset != nil || len(values.SortClause) > 0
}

// findOutputIndex returns the column of targets[index] among columnCount, or -1 if a * both precedes and follows it.
func findOutputIndex(targets []*pg.Node, index, columnCount int) int {
	switch isStarTarget := func(target *pg.Node) bool { return isStar(getItemValue(target)) }; {
	case !slices.ContainsFunc(targets[:index], isStarTarget):
		return index
	case !slices.ContainsFunc(targets[index:], isStarTarget):
		return columnCount - len(targets) + index
	}
	return -1
}

// addOtherClauses formats everything but the rows of statement, which it modifies.
func (c *insertClauses) addOtherClauses(a *analyzer, statement *pg.Node) {
	const marker = "pgrekey_marker"
	insert := statement.GetInsertStmt()
	if insert.WithClause != nil {
		c.withSQL = strings.TrimSuffix(a.formatTree(makeSelectNode(&pg.SelectStmt{WithClause: insert.WithClause})), "SELECT")
	}
	c.overridesSystemValue = insert.Override == pg.OverridingKind_OVERRIDING_SYSTEM_VALUE
	insert.WithClause, insert.Override = nil, pg.OverridingKind_OVERRIDING_NOT_SET
	insert.Cols = append(insert.Cols, pg.MakeResTargetNodeWithName(marker, 0))
	insert.SelectStmt = a.parseExpression("(VALUES (" + marker + "))").GetSubLink().GetSubselect()
	c.prefixSQL, c.suffixSQL, _ = strings.Cut(a.formatTree(statement), marker+") VALUES ("+marker+")")
}

// formatInsert returns the client's INSERT with sourceSQL as its rows, which end with values for addedColumns.
// generatedColumns are those whose defaults sourceSQL has.
func (p *Plan) formatInsert(c *insertClauses, sourceSQL string, addedColumns, generatedColumns []*catalog.Column) string {
	var sql strings.Builder
	sql.WriteString(p.restoreLiterals(c.prefixSQL))
	for _, column := range addedColumns {
		sql.WriteString(sqltext.QuoteIdentifier(column.Name) + ", ")
	}
	overriding := ""
	if c.overridesSystemValue ||
		slices.ContainsFunc(generatedColumns, func(column *catalog.Column) bool { return column.IsAlwaysIdentity }) {
		overriding = "OVERRIDING SYSTEM VALUE "
	}
	return strings.TrimSuffix(sql.String(), ", ") + ") " + overriding + sourceSQL + p.restoreLiterals(c.suffixSQL)
}

// listOmittedColumns returns those of columns that are not in the column list.
func (c *insertClauses) listOmittedColumns(columns []*catalog.Column) []*catalog.Column {
	return slices.DeleteFunc(slices.Clone(columns), func(column *catalog.Column) bool {
		return slices.Contains(c.columnNames, column.Name)
	})
}
