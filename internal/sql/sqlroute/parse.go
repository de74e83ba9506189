package sqlroute

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"

	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/pganalyze/pg_query_go/v6/parser"
)

// Limits of one statement or simple query.
const (
	// MaxStatementBytes is the maximum length of the text.
	MaxStatementBytes = 16 << 20
	// MaxNestingDepth bounds the depth of the syntax tree, measured in tokens.
	// The parser's C code recurses over the tree without checking its stack.
	MaxNestingDepth = 2000
	// MaxTableCount is the maximum number of table references.
	MaxTableCount = 256
	// MaxParameterCount leaves room for the fence parameters in the protocol's 16-bit count.
	MaxParameterCount = 65535 - 3
)

// SplitStatements returns the statements of a simple query, without the empty
// ones. A string with several statements is checked for syntax as a whole.
func SplitStatements(sql string) ([]string, error) {
	if err := checkText(sql); err != nil {
		return nil, err
	}
	switch countStatements(sql) {
	case 0:
		return nil, nil
	case 1:
		return []string{sql}, nil
	}
	if err := checkNesting(sql); err != nil {
		return nil, err
	}
	statements, err := pg.SplitWithParser(blankContinuationComments(sql), false)
	if err != nil {
		return nil, convertParserError(err)
	}
	_, hintTexts := cutHintComments(sql)
	unusedHintCount := len(hintTexts)
	for index, statement := range statements {
		statements[index] = strings.Clone(statement) // A cached plan must not keep the whole string alive.
		_, hintTexts = cutHintComments(statement)
		unusedHintCount -= len(hintTexts)
	}
	if unusedHintCount > 0 {
		return nil, &Error{
			Code: codeSyntaxError, Message: "a routing hint belongs to no statement of the query", Hint: "Put it before its statement's semicolon.",
		}
	}
	return statements, nil
}

// countStatements returns the number of non-empty token sequences between semicolons.
func countStatements(sql string) int {
	tokens := lexer{sql: sql}
	count, isInStatement := 0, false
	for current := tokens.readToken(); current.kind != tokenEnd; current = tokens.readToken() {
		if !isInStatement && !current.isSymbol(";") {
			count++
		}
		isInStatement = !current.isSymbol(";")
	}
	return count
}

func checkText(sql string) *Error {
	if len(sql) > MaxStatementBytes {
		return &Error{
			Code:    codeLimitExceeded,
			Message: fmt.Sprintf("the statement has %d bytes; the limit is %d", len(sql), MaxStatementBytes),
			Hint:    "Send large values as parameters, or split the statement.",
		}
	}
	if !utf8.ValidString(sql) || strings.IndexByte(sql, 0) >= 0 {
		return &Error{Code: codeInvalidEncoding, Message: `invalid byte sequence for encoding "UTF8"`}
	}
	return nil
}

// nestingLevel measures the text between one pair of brackets. Items of a list
// (separated by commas, AND, OR or WHEN) are siblings in the tree. Any other
// token can add a level, and joins and set operations do so across items.
type nestingLevel struct {
	chainLength, itemTokenCount, itemChildDepth, maxItemDepth int
	isInBetween, isCase                                       bool
}

func (l *nestingLevel) getDepth() int {
	return l.chainLength + max(l.maxItemDepth, l.itemTokenCount+l.itemChildDepth)
}

func (l *nestingLevel) addToken(current token) {
	switch {
	case current.isWord("and") && l.isInBetween:
		l.isInBetween = false
	case current.isSymbol(",;"), current.isWord("and", "or", "when"):
		l.maxItemDepth = max(l.maxItemDepth, l.itemTokenCount+l.itemChildDepth)
		l.itemTokenCount, l.itemChildDepth = 0, 0
	default:
		l.isInBetween = l.isInBetween || current.isWord("between")
		l.itemTokenCount++
	}
}

// nestingStack has the open brackets and CASE expressions, outermost first.
//
// A column's label can be any keyword, also CASE. That opens a level which may never end. So a bracket
// ends the levels of CASE inside it, and a chain, which no real CASE has, counts for the enclosing bracket.
type nestingStack []nestingLevel

func (s *nestingStack) closeLevel() {
	levels := *s
	*s = levels[:len(levels)-1]
	parent := &levels[len(levels)-2]
	parent.itemChildDepth = max(parent.itemChildDepth, levels[len(levels)-1].getDepth())
}

// addToken returns the level that current has made deeper. isName is true for a word after a dot or the keyword AS.
func (s *nestingStack) addToken(current token, isName bool) *nestingLevel {
	for current.isSymbol(")];") && (*s)[len(*s)-1].isCase {
		s.closeLevel()
	}
	switch level := &(*s)[len(*s)-1]; {
	case current.isWord("join", "union", "intersect", "except"):
		bracketIndex := len(*s) - 1
		for (*s)[bracketIndex].isCase {
			bracketIndex--
		}
		(*s)[bracketIndex].chainLength++
		return &(*s)[bracketIndex]
	case isName:
		level.itemTokenCount++
	case current.isSymbol("(["), current.isWord("case"):
		level.itemTokenCount++
		*s = append(*s, nestingLevel{isCase: current.kind == tokenWord})
	case len(*s) > 1 && (current.isSymbol(")]") || level.isCase && current.isWord("end")):
		s.closeLevel()
	case current.isSymbol(";") && len(*s) == 1:
		*level = nestingLevel{}
	default:
		level.addToken(current)
	}
	return &(*s)[len(*s)-1]
}

// checkNesting refuses sql if an upper bound of its tree's depth exceeds MaxNestingDepth.
func checkNesting(sql string) *Error {
	if len(sql) <= MaxNestingDepth {
		return nil
	}
	tokens, levels, expectsName := lexer{sql: sql}, nestingStack{{}}, false
	for current := tokens.readToken(); current.kind != tokenEnd; current = tokens.readToken() {
		isName := expectsName && current.kind == tokenWord
		expectsName = current.isSymbol(".") || !isName && current.isWord("as")
		if depth := levels.addToken(current, isName).getDepth(); len(levels)+depth > MaxNestingDepth {
			return &Error{
				Code:    codeTooComplex,
				Message: fmt.Sprintf("the statement is nested more than %d tokens deep", MaxNestingDepth),
				Hint:    "Replace long chains of operators, joins or set operations with lists or arrays.",
			}
		}
	}
	return nil
}

// parseStatement returns the tree of the only statement in sql, or nil if there is none.
func parseStatement(sql string) (*pg.Node, *Error) {
	tree, err := pg.Parse(blankContinuationComments(sql))
	switch {
	case err != nil:
		return nil, convertParserError(err)
	case len(tree.Stmts) > 1:
		return nil, &Error{Code: codeSyntaxError, Message: "cannot insert multiple commands into a prepared statement"}
	case len(tree.Stmts) == 0:
		return nil, nil
	}
	return tree.Stmts[0].Stmt, nil
}

// blankContinuationComments replaces the line comments between two parts of a string constant with spaces, one for
// each character, so that error positions stay right. PostgreSQL continues a constant there, but this parser does not.
func blankContinuationComments(sql string) string {
	if !strings.Contains(sql, "--") {
		return sql
	}
	var result strings.Builder
	tokens, copiedLength, previousEnd := lexer{sql: sql}, 0, 0
	for current := tokens.readToken(); current.kind != tokenEnd; current = tokens.readToken() {
		gap := sql[previousEnd:current.start]
		if previousEnd > 0 && sql[previousEnd-1] == '\'' && current.text[0] == '\'' && lineCommentsPattern.MatchString(gap) {
			result.WriteString(sql[copiedLength:previousEnd])
			result.WriteString(strings.Repeat(" ", utf8.RuneCountInString(gap)-1) + "\n")
			copiedLength = current.start
		}
		previousEnd = tokens.offset
	}
	return result.String() + sql[copiedLength:]
}

var lineCommentsPattern = regexp.MustCompile(`^\s*(--[^\n\r]*[\n\r]\s*)+$`)

func convertParserError(err error) *Error {
	if parserError, isParserError := errors.AsType[*parser.Error](err); isParserError {
		return &Error{Code: codeSyntaxError, Message: parserError.Message, Position: parserError.Cursorpos}
	}
	return &Error{Code: codeTooComplex, Message: "cannot decode the syntax tree: " + err.Error()}
}
