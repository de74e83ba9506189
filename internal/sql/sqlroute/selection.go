package sqlroute

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// A SELECT with LIMIT on several shards makes each shard lock and compute that many rows, most of which the merge discards.
// Where that matters, it runs in two steps instead. The first lists the identities of the candidate rows in the statement's
// order, without locks and without its select list. The second is the statement, restricted to some identities.
// See journal/decisions/locking-reads-with-limit.md.

// rowIdentity has the SQL that identifies a row of a top-level FROM clause.
type rowIdentity struct {
	// expressions are the primary keys of the joined tables or, if one is not visible, the text of each FROM item's row.
	expressions []string
	// routingColumns are the columns of table, the driver's, that a shard key can have.
	table          *catalog.Table
	routingColumns []visibleColumn
	// hasSeveralTables is true if the statement names a table more than once, or several.
	hasSeveralTables bool
	// isOrdered is false if any rows up to the LIMIT are a valid result.
	isOrdered bool
	// refusal is nil if the statement can run in two steps.
	refusal *Error
}

// visibleColumn is the name of a table's column, and the SQL that refers to it, which is empty if a view or subquery omits the column.
type visibleColumn struct{ name, sql string }

// planRowIdentity requires a SELECT that has a driver.
func planRowIdentity(statement *pg.SelectStmt, top *scope) *rowIdentity {
	driver := selectLockedDriver(statement, top)
	identity := &rowIdentity{table: driver.table, hasSeveralTables: countTableReferences(statement) > 1}
	for index, column := range driver.table.Columns {
		if column.KeyType != "" {
			sql := top.formatReference(&driver.terms[index])
			identity.routingColumns = append(identity.routingColumns, visibleColumn{column.Name, sql})
		}
	}
	hasPrimaryKeys := true
	for _, joined := range top.relations {
		columns := top.listPrimaryKey(joined)
		identity.expressions = append(identity.expressions, columns...)
		hasPrimaryKeys = hasPrimaryKeys && (columns != nil || joined.table.IsReference)
	}
	if !hasPrimaryKeys {
		identity.expressions = nil
		for _, item := range top.sources {
			row := "ROW(" + sqltext.Identifier{item.name}.Sanitize() + ".*)"
			identity.expressions = append(identity.expressions, "pg_catalog.md5("+row+"::pg_catalog.text)")
			if item.name == "" {
				identity.refusal = refuseFanOut("this use of LIMIT with a subquery that has no alias")
			}
		}
	}
	isRandom := func(call *pg.FuncCall) bool { return getBuiltinName(call.Funcname) == "random" }
	identity.isOrdered = len(statement.SortClause) > 0 && !containsCall(isRandom, statement.SortClause...)
	if containsCall(isRandom, statement.WhereClause) {
		identity.refusal = refuseFanOut("this use of LIMIT with a random condition")
	}
	return identity
}

func countTableReferences(statement *pg.SelectStmt) (count int) {
	walkNodes(func(node *pg.Node) bool {
		if node.GetRangeVar() != nil {
			count++
		}
		return node.GetLockingClause() == nil
	}, wrapSelect(statement))
	return count
}

// selectLockedDriver returns the driver that the locking clause names, or else the first.
func selectLockedDriver(statement *pg.SelectStmt, top *scope) *relation {
	drivers := slices.DeleteFunc(slices.Clone(top.relations), func(other *relation) bool {
		return other.table.IsReference || other.isNullable
	})
	return drivers[max(0, slices.IndexFunc(drivers, func(candidate *relation) bool {
		isNamed := func(node *pg.Node) bool { return node.GetRangeVar().GetRelname() == candidate.scopeName }
		return containsNode(isNamed, statement.LockingClause...)
	}))]
}

// listPrimaryKey returns the qualified names of the primary key of joined, or nil unless all are visible in s.
func (s *scope) listPrimaryKey(joined *relation) (columns []string) {
	for index, column := range joined.table.Columns {
		if slices.Contains(joined.table.PrimaryKey, column.Name) {
			columns = append(columns, s.formatReference(&joined.terms[index]))
		}
	}
	if slices.Contains(columns, "") {
		return nil
	}
	return columns
}

// formatReference returns the qualified name of column in s, or "" if it is not visible.
func (s *scope) formatReference(column *term) string {
	for _, item := range s.sources {
		for _, candidate := range item.columns {
			if candidate.term != column || item.name == "" {
				continue
			}
			if _, matchCount := item.findColumn(candidate.name); matchCount == 1 {
				return sqltext.Identifier{item.name, candidate.name}.Sanitize()
			}
		}
	}
	return ""
}

// selectionStep is the part of a variant that makes it one of the two steps. The zero value is neither.
type selectionStep struct {
	// identitySQL is the JSON text of a row.
	identitySQL string
	// conditionSQL is empty for the list of candidates.
	conditionSQL string
	// hasDigest appends a digest to the identity; see selectiondigest.go.
	hasDigest bool
}

// rewriteForSelection makes the identity the last column of statement, and $firstParameter its LIMIT.
// merge has resolved the names of statement. step.conditionSQL numbers the parameters after that one from $1.
func (a *analyzer) rewriteForSelection(statement *pg.Node, top *scope, merge *mergePlanner, step selectionStep, firstParameter int) {
	selection := statement.GetSelectStmt()
	identity := pg.MakeResTargetNodeWithNameAndVal("pgrekey_row",
		a.parseExpression(a.formatIdentityColumn(selection, top, step, firstParameter)), 0)
	if step.conditionSQL != "" {
		addConjunct(&selection.WhereClause, a.parseExpression(insertLiterals(step.conditionSQL, nil, firstParameter+1)))
	} else {
		if condition := a.schema.formatUnlockedCondition(selection, top); condition != "" {
			addConjunct(&selection.WhereClause, a.parseExpression(condition))
		}
		for index, item := range selection.SortClause {
			item.GetSortBy().Node = merge.sortExpressions[index]
		}
		isConstant := func(item *pg.Node) bool { return item.GetSortBy().Node.GetAConst() != nil }
		selection.TargetList, selection.SortClause = nil, slices.DeleteFunc(selection.SortClause, isConstant)
		walkNodes(removeLockingClause, statement, identity)
		walkNodes(removeViewPrivilegeCheck, statement, identity)
	}
	selection.TargetList = append(selection.TargetList, identity)
	selection.LimitCount = a.parseExpression("$" + strconv.Itoa(firstParameter))
	selection.LimitOffset, selection.LimitOption = nil, pg.LimitOption_LIMIT_OPTION_COUNT
}

// RowSelection formats the two steps of one execution. Both have the client's parameters, followed by the returned
// values in text format. The last column of both is the identity of the row.
type RowSelection struct {
	// Offset is the number of rows that the caller discards, and RowCount the sum of that and the LIMIT.
	Offset, RowCount int
	// SkipsLocked is true for SKIP LOCKED, and IsOrdered for an ORDER BY that is not random.
	SkipsLocked, IsOrdered bool
	// ReadsUnlockedRows is true if a fetch can return values of rows that it does not lock, which must fit its set of rows.
	// It then has the digests of selectiondigest.go.
	ReadsUnlockedRows bool

	plan       *Plan
	valueCount int
	// indexedColumns are the first elements of an identity: keyColumnCount of the shard keys, then those of the primary key.
	indexedColumns []string
	keyColumnCount int
	identitySQL    string
	// omitsKeyColumn is true if an identity does not determine the shard of its row.
	omitsKeyColumn bool
}

// DiscardsRows reports whether the merge can discard table rows that a Target has locked or computed, because of LIMIT.
func (r *Route) DiscardsRows() bool {
	return r.merge != nil && !r.merge.isGrouped && r.limit > 0 && max(r.limit, r.offset) < math.MaxInt32
}

// NewRowSelection divides a statement with valueCount parameters, for whose route DiscardsRows is true.
func (p *Plan) NewRowSelection(shardMap *shardmap.Map, route *Route, valueCount int) (*RowSelection, error) {
	identity, offset := p.query.identity, int(max(route.offset, 0))
	if identity.refusal != nil {
		return nil, identity.refusal
	}
	var keyColumns, otherColumns []string
	omitsKeyColumn := false
	for _, column := range identity.routingColumns {
		isKey, isInIdentity := isKeyColumn(shardMap, identity.table.FormatName(), column.name), slices.Contains(identity.expressions, column.sql)
		switch {
		case isKey && (column.sql == "" || !isInIdentity && p.schema.isRestrictedColumn(identity.table, column.name)):
			omitsKeyColumn = true
		case isKey:
			keyColumns = append(keyColumns, column.sql)
		case isInIdentity:
			otherColumns = append(otherColumns, column.sql)
		}
	}
	indexed := slices.Concat(keyColumns, otherColumns)
	remaining := slices.DeleteFunc(slices.Clone(identity.expressions), func(sql string) bool { return slices.Contains(indexed, sql) })
	return &RowSelection{
		Offset: offset, RowCount: offset + int(route.limit), SkipsLocked: p.query.skipsLocked,
		ReadsUnlockedRows: p.Kind != KindLockingRead || identity.hasSeveralTables || p.ReadsReferenceCopy(),
		IsOrdered:         identity.isOrdered, plan: p, valueCount: valueCount, indexedColumns: indexed,
		keyColumnCount: len(keyColumns), omitsKeyColumn: omitsKeyColumn,
		identitySQL: "pg_catalog.to_json(ROW(" + strings.Join(slices.Concat(indexed, remaining), ", ") + "))::pg_catalog.text",
	}, nil
}

// FormatCandidates returns the statement that lists the first rowCount identities.
func (s *RowSelection) FormatCandidates(rowCount int) (sql string, values []string, err error) {
	sql, err = s.formatStep("", false)
	return sql, []string{strconv.Itoa(rowCount)}, err
}

// FormatFetch returns the client's statement, without its OFFSET, for the rows with one of identities.
// Its conditions on single columns let the router select the shards, and a shard use an index.
func (s *RowSelection) FormatFetch(identities []string) (sql string, values []string, err error) {
	conditions := []string{s.identitySQL + " = ANY ($1::pg_catalog.text[])"}
	values = []string{strconv.Itoa(s.RowCount), formatTextArray(identities)}
	columns := make([][]string, len(s.indexedColumns))
	for _, identity := range identities {
		for index, element := range splitIdentity(identity, len(columns)) {
			if element != nil {
				columns[index] = append(columns[index], fmt.Sprint(element))
			}
		}
	}
	for index, elements := range columns {
		if len(elements) == len(identities) { // ANY matches no NULL.
			conditions = append(conditions, fmt.Sprintf("%s = ANY ($%d)", s.indexedColumns[index], len(values)))
			values = append(values, formatTextArray(slices.Compact(elements)))
		}
	}
	sql, err = s.formatStep(strings.Join(conditions, " AND "), s.ReadsUnlockedRows)
	return sql, values, err
}

// HasEqualKeys reports whether the rows of two identities are on the same shard under every map.
func (s *RowSelection) HasEqualKeys(first, second string) bool {
	return !s.omitsKeyColumn &&
		fmt.Sprintf("%#v", splitIdentity(first, s.keyColumnCount)) == fmt.Sprintf("%#v", splitIdentity(second, s.keyColumnCount))
}

func (s *RowSelection) formatStep(conditionSQL string, hasDigest bool) (string, error) {
	sql, err := s.plan.getText(nil, variant{selection: selectionStep{s.identitySQL, conditionSQL, hasDigest}}, s.valueCount)
	if err != nil {
		return "", err
	}
	return s.plan.addHintComment(sql), nil
}

// addHintComment returns sql, which is derived from the plan's statement, with the hint of that statement.
func (p *Plan) addHintComment(sql string) string {
	switch _, hints := cutHintComments(p.SQL); {
	case hints == nil:
		return sql
	case strings.ContainsAny(hints[0], "\n\r"):
		return "/*" + hintCommentPrefix + hints[0] + "*/" + sql
	default:
		return "--" + hintCommentPrefix + hints[0] + "\n" + sql
	}
}

// splitIdentity returns the first count fields of identity. An invalid one has only NULLs, which restrict nothing.
func splitIdentity(identity string, count int) []any {
	var fields map[string]any
	decoder := json.NewDecoder(strings.NewReader(identity))
	decoder.UseNumber()
	_ = decoder.Decode(&fields)
	elements := make([]any, count)
	for index := range elements {
		elements[index] = fields["f"+strconv.Itoa(index+1)]
	}
	return elements
}

func formatTextArray(elements []string) string {
	quoted := make([]string, len(elements))
	for index, element := range elements {
		quoted[index] = `"` + arrayElementEscaper.Replace(element) + `"`
	}
	return "{" + strings.Join(quoted, ",") + "}"
}
