package sqlroute

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/pgrekey/pgrekey/internal/sql/syntax"
)

// The deparser of pg_query_go omits parentheses that operator precedence needs:
// it prints (a OR b) IN (SELECT ...) as a OR b IN (SELECT ...). So this file
// forces parentheses around every nested operator, and then checks that the
// text parses back to the same tree. See journal/decisions/sql-rewriting.md.

const (
	// parserVersion is the PostgreSQL version of the trees that the deparser accepts.
	parserVersion = 170007
	// parenthesesMarker names a call that is reduced to its parentheses after deparsing.
	parenthesesMarker = "pgrekey_parentheses"
	// bpcharMarker replaces the name of pg_catalog.bpchar, for which the deparser prints char, whose length is 1.
	bpcharMarker = "pgrekey_bpchar"
)

// formatStatement returns SQL that parses to statement. It normalizes statement in place.
func formatStatement(statement *pg.Node) (string, *Error) {
	normalizeMessage(statement.ProtoReflect())
	marked := proto.CloneOf(statement)
	walkNodes(markNestedOperators, marked)
	walkNodes(markBpcharCast, marked)
	sql, err := pg.Deparse(&pg.ParseResult{Version: parserVersion, Stmts: []*pg.RawStmt{{Stmt: marked}}})
	if err == nil {
		sql = removeMarkers(sql)
		if reparsed, _ := parseStatement(sql); reparsed != nil {
			if normalizeMessage(reparsed.ProtoReflect()); proto.Equal(reparsed, statement) {
				return sql, nil
			}
		}
	}
	return "", newRefusal("Write it with more common syntax.",
		"the router cannot add its conditions to this statement without changing its meaning")
}

// listOperands returns the operands of a node that is written with an operator or keywords, and whether it is one.
func listOperands(node *pg.Node) ([]*pg.Node, bool) {
	switch typed := node.GetNode().(type) {
	case *pg.Node_AExpr:
		return append([]*pg.Node{typed.AExpr.Lexpr, typed.AExpr.Rexpr}, typed.AExpr.Rexpr.GetList().GetItems()...), true
	case *pg.Node_BoolExpr:
		return typed.BoolExpr.Args, true
	case *pg.Node_NullTest:
		return []*pg.Node{typed.NullTest.Arg}, true
	case *pg.Node_BooleanTest:
		return []*pg.Node{typed.BooleanTest.Arg}, true
	case *pg.Node_JsonIsPredicate:
		return []*pg.Node{typed.JsonIsPredicate.Expr}, true
	case *pg.Node_CollateClause:
		return []*pg.Node{typed.CollateClause.Arg}, true
	case *pg.Node_TypeCast:
		return []*pg.Node{typed.TypeCast.Arg}, false // It binds more tightly than any operator.
	case *pg.Node_AIndirection:
		return []*pg.Node{typed.AIndirection.Arg}, false
	case *pg.Node_SubLink:
		return []*pg.Node{typed.SubLink.Testexpr}, typed.SubLink.Testexpr != nil
	case *pg.Node_FuncCall:
		if typed.FuncCall.Funcformat == pg.CoercionForm_COERCE_SQL_SYNTAX {
			return typed.FuncCall.Args, true
		}
		if getBuiltinName(typed.FuncCall.Funcname) == "similar_to_escape" { // The pattern of SIMILAR TO.
			return typed.FuncCall.Args, false
		}
	}
	return nil, false
}

func needsParentheses(parent, operand *pg.Node) bool {
	switch text := operand.GetAConst().GetSval().GetSval(); {
	case parent.GetAIndirection() != nil:
		return operand.GetParamRef() == nil && operand.GetColumnRef() == nil
	case parent.GetBoolExpr() != nil: // Every other operator binds more tightly.
		return operand.GetBoolExpr() != nil
	case parent.GetTypeCast() != nil && (text == "t" || text == "f"): // The deparser would print true or false.
		return true
	}
	_, isOperator := listOperands(operand)
	return isOperator
}

func markNestedOperators(node *pg.Node) bool {
	operands, _ := listOperands(node)
	for _, operand := range operands {
		if needsParentheses(node, operand) {
			operand.Node = pg.MakeFuncCallNode([]*pg.Node{pg.MakeStrNode(parenthesesMarker)}, []*pg.Node{{Node: operand.Node}}, 0).Node
		}
	}
	return true
}

func markBpcharCast(node *pg.Node) bool {
	if name := node.GetTypeCast().GetTypeName(); len(name.GetNames()) == 2 && getBuiltinName(name.Names) == "bpchar" && name.Typmods == nil {
		name.Names[1] = pg.MakeStrNode(bpcharMarker)
	}
	return true
}

func removeMarkers(sql string) string {
	var result strings.Builder
	tokens := lexer{sql: sql}
	copiedLength := 0
	for current := tokens.readToken(); current.kind != tokenEnd; current = tokens.readToken() {
		if current.isWord(parenthesesMarker) {
			result.WriteString(sql[copiedLength:current.start])
			copiedLength = tokens.offset
		} else if current.isWord(bpcharMarker) {
			result.WriteString(sql[copiedLength:current.start] + "bpchar")
			copiedLength = tokens.offset
		}
	}
	return result.String() + sql[copiedLength:]
}

// normalizeMessage removes what differs between two trees of the same statement.
func normalizeMessage(message protoreflect.Message) {
	// The deparser prints, and the rewrite modifies, only the first column's copy of the source.
	if assignment, isAssignment := message.Interface().(*pg.MultiAssignRef); isAssignment && assignment.Colno > 1 {
		assignment.Source = nil
	}
	for _, name := range []protoreflect.Name{"location", "name_location"} {
		if field := message.Descriptor().Fields().ByName(name); field != nil {
			message.Clear(field)
		}
	}
	syntax.VisitChildren(message, normalizeMessage)
}
