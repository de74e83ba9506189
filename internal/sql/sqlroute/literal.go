package sqlroute

import (
	"strconv"
	"strings"
)

// literal is the SQL text of a string constant or of a decimal number or, after a space, of several items of an IN list.
type literal string

// maxListLiteralCount is the number of items of an IN list that get a parameter each. The rest share one, and give no shard key.
const maxListLiteralCount = 10000

const operatorCharacters = "+-*/<>=~!@#%^&|`?"

// extractLiterals returns sql with $1, $2, ... for the literals that can only be
// values: operands of an operator, and items of an IN list or a VALUES row. The
// shards receive the literals again, so their types do not change.
//
// It returns none if sql has parameters, or if it groups rows, where the
// equality of two expressions depends on their literals.
func extractLiterals(sql string) (string, []literal) {
	tokens := lexer{sql: sql}
	previous := tokens.readToken()
	if !previous.isWord("select", "insert", "update", "delete", "with") {
		return "", nil
	}
	var (
		template       = make([]byte, 0, 256)
		literals       []literal
		copiedLength   int
		beforePrevious token
		lists          listTracker
		isAfterOrder   bool
	)
	for current := tokens.readToken(); current.kind != tokenEnd; beforePrevious, previous, current = previous, current, tokens.readToken() {
		if current.kind == tokenParameter || current.isWord("group", "distinct") {
			return "", nil
		}
		lists.addToken(previous, current)
		isAfterOrder = isAfterOrder || current.isWord("order") // An integer can then be an ordinal.
		start, before := current.start, previous
		if isSign(sql, beforePrevious, previous, current) {
			start, before = previous.start, beforePrevious
		}
		isValue := before.isSymbol(operatorCharacters) || before.isSymbol("(,") && lists.isInValueList()
		isUnicodeString := current.kind == tokenString && before.isSymbol("&") // U&'...'
		// The parser folds a sign into a constant, but not into a parameter, which would then give no shard key.
		hasSeparateSign := current.kind == tokenNumber && before.isSymbol("-") &&
			(beforePrevious.isSymbol("=(,[") || beforePrevious.isWord("select", "where", "on", "and", "or"))
		if !isValue || hasSeparateSign || isAfterOrder || isUnicodeString || !isReplaceable(current, start != current.start, tokens) {
			continue
		}
		if lists.addLiteral() > maxListLiteralCount && before.isSymbol(",") && skipListItems(&tokens) {
			literals = append(literals, literal(" "+sql[start:tokens.offset]))
		} else {
			literals = append(literals, literal(sql[start:tokens.offset]))
		}
		if len(literals) > MaxParameterCount {
			return "", nil
		}
		template = append(append(template, sql[copiedLength:start]...), '$')
		template = append(strconv.AppendInt(template, int64(len(literals)), 10), ' ')
		copiedLength = tokens.offset
	}
	if len(literals) == 0 {
		return "", nil
	}
	return string(append(template, sql[copiedLength:]...)), literals
}

// skipListItems advances tokens over the following items that are one literal each, and reports whether there was one.
func skipListItems(tokens *lexer) (hasSkipped bool) {
	for following := *tokens; following.readToken().isSymbol(","); *tokens, hasSkipped = following, true {
		item := following.readToken()
		if item.isSymbol("-") {
			item = following.readToken()
		}
		if after := following; !isReplaceable(item, false, following) || !after.readToken().isSymbol(",)") {
			break
		}
	}
	return hasSkipped
}

// isSign reports whether minus is certainly the unary minus of number.
// PostgreSQL's scanner ends an operator before a final minus, unless the operator has a character that no SQL operator has.
func isSign(sql string, beforeMinus, minus, number token) bool {
	if number.kind != tokenNumber || !minus.isSymbol("-") || minus.start+1 != number.start || !beforeMinus.isSymbol("=(,") {
		return false
	}
	preceding := strings.TrimRight(sql[:minus.start], "+-*/<>=")
	return preceding == "" || !strings.Contains(operatorCharacters, preceding[len(preceding)-1:])
}

// isReplaceable reports whether a parameter parses as current does, given the tokens that follow.
func isReplaceable(current token, isNegative bool, following lexer) bool {
	isInteger := current.kind == tokenNumber && measurePrefix(current.text, isDigit) == len(current.text)
	if !isInteger && (current.kind != tokenString || isRelativeTime(current.text[1:len(current.text)-1])) {
		return false
	}
	next := following.readToken()
	return !next.isSymbol("[.") && (!isNegative || !next.isSymbol(":"))
}

// listTracker knows whether the innermost bracket is an IN list or a VALUES row.
type listTracker struct {
	// valueListBits is a stack with one bit for each open bracket, innermost lowest.
	valueListBits uint64
	isAfterRow    bool
	// inListCount is 1 more than the number of literals since the last bracket if that opened an IN list, and otherwise 0.
	inListCount int
}

// addLiteral returns the ordinal of a literal in its IN list, or 0.
func (t *listTracker) addLiteral() (ordinal int) {
	if ordinal = t.inListCount; ordinal > 0 {
		t.inListCount++
	}
	return ordinal
}

func (t *listTracker) isInValueList() bool { return t.valueListBits&1 == 1 }

func (t *listTracker) addToken(previous, current token) {
	if current.isSymbol("(") && previous.isWord("in") {
		t.inListCount = 1
	} else if current.isSymbol("([)]") || current.kind == tokenWord {
		t.inListCount = 0
	}
	switch {
	case current.isSymbol("(["):
		t.valueListBits <<= 1
		if previous.isWord("in", "values") || previous.isSymbol(",") && t.isAfterRow {
			t.valueListBits |= 1
		}
		t.isAfterRow = false
	case current.isSymbol(")]"):
		t.isAfterRow = t.isInValueList()
		t.valueListBits >>= 1
	case current.isWord("select"): // The bracket is a subquery.
		t.valueListBits &^= 1
		t.isAfterRow = false
	case !current.isSymbol(",") || !previous.isSymbol(")"):
		t.isAfterRow = false
	}
}

// getDatum returns the value of the literal.
func (l literal) getDatum() (datum, bool) {
	switch l[0] {
	case '\'':
		return datum{text: []byte(strings.ReplaceAll(string(l[1:len(l)-1]), "''", "'"))}, true
	case 'E', 'e':
		statement, err := parseStatement("SELECT " + string(l))
		if err != nil {
			return datum{}, false
		}
		return datum{text: []byte(statement.GetSelectStmt().TargetList[0].GetResTarget().Val.GetAConst().GetSval().GetSval())}, true
	case ' ':
		return datum{}, false
	}
	return decodeNumericDatum([]byte(l), false)
}

// insertLiterals is the inverse of extractLiterals for a rewritten template. The
// parameters after those of literals are renumbered from firstFenceParameter.
func insertLiterals(template string, literals []literal, firstFenceParameter int) string {
	var sql strings.Builder
	sql.Grow(len(template) + 16*len(literals))
	tokens := lexer{sql: template}
	copiedLength := 0
	for current := tokens.readToken(); current.kind != tokenEnd; current = tokens.readToken() {
		if current.kind != tokenParameter {
			continue
		}
		sql.WriteString(template[copiedLength:current.start])
		copiedLength = tokens.offset
		switch number, _ := strconv.Atoi(current.text[1:]); {
		case number > len(literals):
			sql.WriteString("$" + strconv.Itoa(number-len(literals)-1+firstFenceParameter))
		case literals[number-1][0] == '-':
			sql.WriteString("(" + string(literals[number-1]) + ")")
		default:
			sql.WriteString(string(literals[number-1]))
		}
	}
	sql.WriteString(template[copiedLength:])
	return sql.String()
}
