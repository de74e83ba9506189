package sqlroute

import (
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// An INSERT whose VALUES rows belong to several shards becomes one INSERT for each shard. It is
// cut out of the client's text, so that the cost is linear and nothing is parsed again.

// canSplitInsert reports whether each VALUES row of statement can be inserted without the others.
func (a *analyzer) canSplitInsert(statement *pg.Node) bool {
	insert := statement.GetInsertStmt()
	values := insert.GetSelectStmt().GetSelectStmt()
	conflict := insert.OnConflictClause
	isVolatileSubquery := func(node *pg.Node) bool { return node.GetSubLink() != nil && a.isVolatile(node) } // It has one value for all rows.
	sharedClauses := slices.Concat(insert.ReturningList, conflict.GetTargetList(), []*pg.Node{conflict.GetWhereClause()})
	return len(values.GetValuesLists()) > 1 && len(a.relations) == 0 && insert.WithClause == nil && !hasQueryClauses(values) &&
		!containsNode(isVolatileSubquery, sharedClauses...)
}

// textSpan is sql[start:end].
type textSpan struct{ start, end int }

// findValuesRows returns the rowCount parenthesized rows of the top-level VALUES list, or nil.
func findValuesRows(sql string, rowCount int) []textSpan {
	var rows []textSpan
	tokens, depth, isInList := lexer{sql: sql}, 0, false
	for current := tokens.readToken(); current.kind != tokenEnd; current = tokens.readToken() {
		switch {
		case current.isSymbol("("):
			if depth++; depth == 1 && isInList {
				rows = append(rows, textSpan{start: current.start})
			}
		case current.isSymbol(")"):
			if depth--; depth == 0 && isInList {
				if rows[len(rows)-1].end = tokens.offset; len(rows) == rowCount {
					return rows
				}
			}
		case depth == 0 && !current.isSymbol(","):
			rows, isInList = nil, current.isWord("values") // A table can have that name too.
		}
	}
	return nil
}

// splitInsert fills route with one Target for each shard that owns a row.
func (p *Plan) splitInsert(shardMap *shardmap.Map, in inputs, route *Route, sharesTime bool) *Error {
	references, union := p.query.references, destinationUnion{shardMap: shardMap}
	route.RowTargets = make([]int, len(references))
	for index := range references {
		var err *Error
		if route.RowTargets[index], err = p.query.addRowOwner(&union, &references[index], in); err != nil {
			return err
		}
	}
	sql := p.SQL
	if selected := (variant{sharesTime: sharesTime, hintColumns: p.hint.columns}); selected != (variant{}) {
		rewritten, err := p.getText(shardMap, selected, len(in.request.Values))
		if err != nil {
			return err
		}
		sql, route.HintArgument = p.hint.inlineArgument(rewritten, len(in.request.Values)+1), nil
	}
	rows := findValuesRows(sql, len(references))
	if rows == nil {
		return p.query.fanOutRefusal
	}
	parts := make([]insertPart, len(union.destinations))
	for rowIndex, targetIndex := range route.RowTargets {
		part := &parts[targetIndex]
		if part.sql == nil {
			part.appendText(sql[:rows[0].start])
		} else {
			part.sql = append(part.sql, ',')
		}
		part.appendText(sql[rows[rowIndex].start:rows[rowIndex].end])
	}
	for index, destination := range union.destinations {
		parts[index].appendText(sql[rows[len(rows)-1].end:])
		route.Targets = append(route.Targets, Target{
			Destination: destination, SQL: string(parts[index].sql), ParameterIndexes: parts[index].parameterIndexes,
		})
	}
	route.ConflictRisk = p.query.assessConflictRisk(shardMap.Move)
	return nil
}

// addRowOwner adds the shard of an inserted row to union, and returns its index there.
func (q *query) addRowOwner(union *destinationUnion, row *tableReference, in inputs) (int, *Error) {
	var buffer [1]shardmap.Destination
	owners := row.appendDestinations(buffer[:0], union.shardMap, in)
	if len(owners) > 1 {
		return 0, q.explainFanOutRefusal(union.shardMap, in)
	}
	union.addDestinations(owners)
	return union.indexes[owners[0].Shard], nil
}

// routeRowList fills route with one Target for each shard that owns a row of a Request.IsRowList.
func (p *Plan) routeRowList(shardMap *shardmap.Map, request *Request, route *Route) *Error {
	if len(p.query.references) != 1 {
		return &Error{Code: codeInternalError, Message: "a list of rows requires an INSERT of one row into a sharded table"}
	}
	union, row := destinationUnion{shardMap: shardMap}, *request
	for rowIndex := range len(request.Values) / p.ParameterCount {
		row.Values = request.Values[rowIndex*p.ParameterCount:][:p.ParameterCount]
		targetIndex, err := p.query.addRowOwner(&union, &p.query.references[0], inputs{request: &row, route: route})
		if err != nil {
			return err
		}
		if targetIndex == len(route.Targets) {
			route.Targets = append(route.Targets, Target{})
		}
		route.Targets[targetIndex].RowIndexes = append(route.Targets[targetIndex].RowIndexes, rowIndex)
	}
	for index, destination := range union.destinations {
		route.Targets[index].Destination = destination
	}
	route.destinations, route.ConflictRisk = union.destinations, p.query.assessConflictRisk(shardMap.Move)
	p.query.describeLookups(shardMap, inputs{request: request, route: route}, route)
	return nil
}

// insertPart is the INSERT of one shard. Its parameters are numbered in the order of their first use.
type insertPart struct {
	sql              []byte
	parameterIndexes []int
	// numbers maps the client's parameter numbers to the part's.
	numbers map[int]int
}

func (p *insertPart) appendText(sql string) {
	if p.numbers == nil {
		p.numbers, p.parameterIndexes = map[int]int{}, []int{}
	}
	tokens, copiedLength := lexer{sql: sql}, 0
	for current := tokens.readToken(); current.kind != tokenEnd; current = tokens.readToken() {
		if current.kind != tokenParameter {
			continue
		}
		number, _ := strconv.Atoi(current.text[1:]) // The parser has accepted it.
		if p.numbers[number] == 0 {
			p.parameterIndexes = append(p.parameterIndexes, number-1)
			p.numbers[number] = len(p.parameterIndexes)
		}
		p.sql = strconv.AppendInt(append(p.sql, sql[copiedLength:current.start+1]...), int64(p.numbers[number]), 10)
		copiedLength = tokens.offset
	}
	p.sql = append(p.sql, sql[copiedLength:]...)
}
