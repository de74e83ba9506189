package sqlroute

import (
	"strconv"
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// A syntax tree is several hundred times as large as its text. So a long INSERT ... VALUES is not parsed whole:
// the parser gets one row of each shape, which is a row's tokens without its constants. Each real
// row is then routed as that row with its own constants. See journal/decisions/router-memory.md.

// minBulkInsertBytes is the length from which an INSERT is planned by the shapes of its rows.
const minBulkInsertBytes = 4 << 10

// constantMarker stands for a constant in a shape. It cannot occur in a statement.
const constantMarker = "\x00"

// bulkInsert is the part of a Plan whose query has only the rows of the shapes.
type bulkInsert struct {
	sql string
	// list is the part of sql from the first row to the last.
	list   textSpan
	shapes map[string]rowShape
	// literals are the constants of the rows that query has.
	literals []literal
}

// rowShape locates a shape's row in query.references, and its constants among the query's parameters.
type rowShape struct{ referenceIndex, firstLiteralIndex int }

// rowScanner reads the rows of a VALUES list. Each call of scanRow overwrites the fields after tokens.
type rowScanner struct {
	tokens   lexer
	span     textSpan
	shape    []byte
	literals []literal
}

// newRowScanner returns a scanner after the top-level VALUES of sql, or at its end.
func newRowScanner(sql string) *rowScanner {
	s, depth := &rowScanner{tokens: lexer{sql: sql}}, 0
	for previous, current := (token{}), s.tokens.readToken(); current.kind != tokenEnd; previous, current = current, s.tokens.readToken() {
		depth += measureDepthChange(current)
		if depth == 0 && current.isWord("values") && !previous.isWord("into", "as") && !previous.isSymbol(".") {
			break
		}
	}
	return s
}

func measureDepthChange(current token) int {
	switch {
	case current.isSymbol("(["):
		return 1
	case current.isSymbol(")]"):
		return -1
	}
	return 0
}

// scanRow reports whether the list has another complete row.
func (s *rowScanner) scanRow() bool {
	if s.span.end > 0 && !s.tokens.readToken().isSymbol(",") {
		return false
	}
	previous := s.tokens.readToken()
	if !previous.isSymbol("(") {
		return false
	}
	s.span.start, s.shape, s.literals = previous.start, s.shape[:0], s.literals[:0]
	copiedLength := previous.start
	var beforePrevious token
	for depth := 1; depth > 0; {
		current := s.tokens.readToken()
		if current.kind == tokenEnd {
			return false
		}
		depth += measureDepthChange(current)
		start, before := current.start, previous
		if isSign(s.tokens.sql, beforePrevious, previous, current) {
			start, before = previous.start, beforePrevious
		}
		if before.isSymbol("([,") && isRowConstant(current, depth, start != current.start, s.tokens) {
			s.shape = append(append(s.shape, s.tokens.sql[copiedLength:start]...), constantMarker...)
			s.literals, copiedLength = append(s.literals, literal(s.tokens.sql[start:s.tokens.offset])), s.tokens.offset
		}
		beforePrevious, previous = previous, current
	}
	s.span.end, s.shape = s.tokens.offset, append(s.shape, s.tokens.sql[copiedLength:s.tokens.offset]...)
	return true
}

// isRowConstant reports whether a parameter parses as current does. A nested number can be a type's modifier.
func isRowConstant(current token, depth int, isNegative bool, following lexer) bool {
	integer, fraction, _ := strings.Cut(current.text, ".")
	isDecimal := current.kind == tokenNumber && measurePrefix(integer, isDigit)+measurePrefix(fraction, isDigit) == len(integer)+len(fraction)
	if current.kind != tokenString && current.kind != tokenEscapeString && (!isDecimal || depth > 1) {
		return false
	}
	if current.kind == tokenString && isRelativeTime(current.text[1:len(current.text)-1]) {
		return false
	}
	next := following.readToken()
	return next.isSymbol(",)]") || next.isSymbol(":") && !isNegative
}

// planBulkInsert returns the plan of a long INSERT of constants, or nil if sql must be parsed whole.
func (p *Planner) planBulkInsert(tables *schema, searchPath SearchPath, sql string) *Plan {
	if len(sql) < minBulkInsertBytes || !(&lexer{sql: sql}).readToken().isWord("insert") || hasParameter(sql) {
		return nil
	}
	bulk := &bulkInsert{sql: sql, shapes: map[string]rowShape{}}
	rows := bulk.collectShapes()
	if len(rows) < 2 {
		return nil
	}
	template := p.getTemplate(tables, searchPath, sql[:bulk.list.start]+strings.Join(rows, ",")+sql[bulk.list.end:])
	if template == nil || !template.query.writesReferenceTable && (!template.query.canSplit || len(template.query.references) != len(rows)) {
		return nil
	}
	plan := *template
	plan.SQL, plan.ParameterCount, plan.bulk = sql, 0, bulk
	return &plan
}

func hasParameter(sql string) bool {
	if !strings.Contains(sql, "$") {
		return false
	}
	tokens := lexer{sql: sql}
	current := tokens.readToken()
	for current.kind != tokenEnd && current.kind != tokenParameter {
		current = tokens.readToken()
	}
	return current.kind == tokenParameter
}

// collectShapes returns the first two rows and the first of each other shape, with parameters for their constants.
func (b *bulkInsert) collectShapes() (rows []string) {
	for scanner := newRowScanner(b.sql); scanner.scanRow(); b.list.end = scanner.span.end {
		if _, isKnown := b.shapes[string(scanner.shape)]; isKnown && len(rows) > 1 {
			continue
		}
		if rows == nil {
			b.list.start = scanner.span.start
		}
		shape := string(scanner.shape)
		b.shapes[shape] = rowShape{len(rows), len(b.literals)}
		parts := strings.Split(shape, constantMarker)
		for index, constant := range scanner.literals {
			b.literals = append(b.literals, constant)
			parts[index] += "$" + strconv.Itoa(len(b.literals))
		}
		if rows = append(rows, strings.Join(parts, "")); len(b.literals) > MaxParameterCount {
			return nil
		}
	}
	return rows
}

// routeBulkInsert is splitInsert for a plan with a bulkInsert.
func (p *Plan) routeBulkInsert(shardMap *shardmap.Map, in inputs, route *Route) *Error {
	bulk, union := p.bulk, destinationUnion{shardMap: shardMap}
	in.literals = append([]literal{}, bulk.literals...)
	var parts []*strings.Builder
	for scanner := newRowScanner(bulk.sql); scanner.scanRow(); {
		shape := bulk.shapes[string(scanner.shape)]
		copy(in.literals[shape.firstLiteralIndex:], scanner.literals)
		targetIndex, err := p.query.addRowOwner(&union, &p.query.references[shape.referenceIndex], in)
		if err != nil {
			return err
		}
		separator := ","
		if targetIndex == len(parts) {
			parts, separator = append(parts, &strings.Builder{}), bulk.sql[:bulk.list.start]
		}
		parts[targetIndex].WriteString(separator)
		parts[targetIndex].WriteString(bulk.sql[scanner.span.start:scanner.span.end])
		route.RowTargets = append(route.RowTargets, targetIndex)
	}
	for index, destination := range union.destinations {
		parts[index].WriteString(bulk.sql[bulk.list.end:])
		route.Targets = append(route.Targets, Target{Destination: destination, SQL: parts[index].String()})
	}
	route.destinations, route.ConflictRisk = union.destinations, p.query.assessConflictRisk(shardMap.Move)
	p.query.describeLookups(shardMap, in, route)
	if p.hint.columns != "" {
		return p.rewriteBulkInsert(route, false)
	}
	return nil
}
