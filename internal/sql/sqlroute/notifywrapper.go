package sqlroute

import (
	"regexp"
	"strings"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/fencesql"
)

// A trigger's notification that is not overridable would prevent a two-phase commit.
// In PL/pgSQL it gets a wrapper that calls the override, as a read of the time does in timewrapper.go.

// notifyWrapperMarker is the function that stands for such a wrapper in the analysis.
const notifyWrapperMarker = "pg_notify_wrapper"

// notifyCallPattern captures the arguments of a statement that only calls pg_notify, if they are one balanced list.
var notifyCallPattern = regexp.MustCompile(`(?is)^perform\s+(?:pg_catalog\.)?"?pg_notify"?\s*(\(.*\))\s*$`)

// canWrapNotifications reports whether wrappers can make the code preparable. A deferred trigger runs after the overrides have ended.
func (c *CodeEffects) canWrapNotifications() bool {
	return !c.IsDeferrable && (strings.Contains(c.Text, notifyWrapperMarker) || c.maskCode().explainUnpreparable() != "")
}

// wrapNotifications takes the quoted body of a function. Only one in PL/pgSQL has BEGIN.
func wrapNotifications(body string) string {
	var wrapped strings.Builder
	var previous token
	tokens, copiedLength, start, isProcedural := lexer{sql: body}, 0, -1, false
	for current := tokens.readToken(); current.kind != tokenEnd; previous, current = current, tokens.readToken() {
		isProcedural = isProcedural || current.isWord("begin")
		isFirst := previous.isSymbol(";") || previous.isWord("begin", "then", "else", "loop")
		if start < 0 && isProcedural && isFirst && current.isWord("notify", "perform") {
			start = current.start
		} else if start >= 0 && current.isSymbol(";") {
			wrapped.WriteString(body[copiedLength:start] + wrapNotification(body[start:current.start]))
			copiedLength, start = current.start, -1
		}
	}
	return wrapped.String() + body[copiedLength:]
}

// wrapNotification returns sql, one statement without its semicolon, in a wrapper if it only notifies.
func wrapNotification(sql string) string {
	if !strings.Contains(strings.ToLower(sql), "notify") || checkNesting(sql) != nil {
		return sql
	}
	if call := notifyCallPattern.FindStringSubmatch(sql); call != nil {
		if _, err := parseStatement("CALL " + notifyFunctionName + call[1]); err == nil {
			return fencesql.FormatNotifyWrapper(sql, call[1])
		}
	} else if statement, _ := parseStatement(sql); statement.GetNotifyStmt() != nil { // Any other statement stays as it is.
		command := statement.GetNotifyStmt()
		return fencesql.FormatNotifyCommandWrapper(sql, "("+sqltext.QuoteLiteral(command.Conditionname)+", "+sqltext.QuoteLiteral(command.Payload)+")")
	}
	return sql
}
