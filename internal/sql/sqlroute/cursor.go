package sqlroute

import (
	"strings"
	"unicode/utf8"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// The bits of DeclareCursorStmt.Options.
const (
	cursorOptionBinary   = 0x01
	cursorOptionNoScroll = 0x04
	cursorOptionHold     = 0x20
)

// Cursor has the options of DECLARE, or the direction of FETCH or MOVE. Plan.Name is the name of the cursor.
type Cursor struct {
	IsBinary, IsNoScroll, IsHeld bool
	// SkipsLockedWithoutLimit is true if only FETCH decides how many rows the cursor withholds from other sessions.
	SkipsLockedWithoutLimit bool

	direction pg.FetchDirection
	count     int64
}

func (p *Plan) classifyDeclare(statement *pg.DeclareCursorStmt) {
	p.Kind, p.CommandTag, p.Name = KindDeclareCursor, "DECLARE CURSOR", statement.Portalname
	hasOption := func(option int32) bool { return statement.Options&option != 0 }
	p.Cursor = &Cursor{
		IsBinary: hasOption(cursorOptionBinary), IsNoScroll: hasOption(cursorOptionNoScroll), IsHeld: hasOption(cursorOptionHold),
	}
	walkNodes(func(node *pg.Node) bool {
		p.ParameterCount = max(p.ParameterCount, int(node.GetParamRef().GetNumber()))
		for _, clause := range node.GetSelectStmt().GetLockingClause() {
			if clause.GetLockingClause().GetWaitPolicy() == pg.LockWaitPolicy_LockWaitSkip && node.GetSelectStmt().LimitCount == nil {
				p.Cursor.SkipsLockedWithoutLimit = true
			}
		}
		return true
	}, statement.Query)
}

func (p *Plan) classifyFetch(statement *pg.FetchStmt) {
	p.Kind, p.CommandTag, p.Name = KindFetch, "FETCH", statement.Portalname
	p.Cursor = &Cursor{direction: statement.Direction, count: statement.HowMany}
	if statement.Ismove {
		p.Kind, p.CommandTag = KindMove, "MOVE"
	}
}

// FormatCursorQuery returns the query of a DECLARE. It keeps the comments, which can have a hint, and each character's position.
func (p *Plan) FormatCursorQuery() string {
	var query strings.Builder
	tokens, copiedLength := lexer{sql: p.SQL}, 0
	for isLast := false; !isLast; copiedLength = tokens.offset {
		current := tokens.readToken()
		query.WriteString(p.SQL[copiedLength:current.start] + strings.Repeat(" ", utf8.RuneCountInString(current.text)))
		isLast = current.isWord("for") || current.kind == tokenEnd
	}
	return query.String() + p.SQL[copiedLength:]
}

// ComputeFetch returns the number of rows that FETCH or MOVE skips, and the most that it then returns or counts.
// position is the number of rows that the cursor has passed. isForward is false if it needs one of those.
func (c *Cursor) ComputeFetch(position int64) (skippedCount, maxRowCount int64, isForward bool) {
	switch {
	case c.count == 0:
		return 0, 0, position == 0
	case c.direction == pg.FetchDirection_FETCH_ABSOLUTE:
		return c.count - position - 1, 1, c.count > position
	case c.direction == pg.FetchDirection_FETCH_RELATIVE:
		return c.count - 1, 1, c.count > 0
	case c.direction == pg.FetchDirection_FETCH_BACKWARD:
		return 0, -c.count, c.count < 0
	}
	return 0, c.count, c.count > 0
}
