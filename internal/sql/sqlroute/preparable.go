package sqlroute

import (
	"regexp"
	"strings"
)

var (
	executeWordPattern   = regexp.MustCompile(`(?i)\bexecute\b`)
	notifyLiteralPattern = regexp.MustCompile(`(?i)['$]\s*notify\s`)
)

// canNotifyDynamically reports whether the code has an EXECUTE, and a text from which that can make a notification.
func (c *CodeEffects) canNotifyDynamically() bool {
	return executeWordPattern.MatchString(c.Text) && notifyLiteralPattern.MatchString(c.Text)
}

// explainUnpreparable returns why PREPARE TRANSACTION can fail after the code has run, or "". It completes the sentence "it ...".
func (c *CodeEffects) explainUnpreparable() string {
	var text strings.Builder
	for _, reached := range c.sources {
		text.WriteString(strings.ToLower(reached.sql) + "\n;")
	}
	tokens := lexer{sql: text.String()}
	var previous token
	isDeclaration := false
	for current := tokens.readToken(); current.kind != tokenEnd; previous, current = current, tokens.readToken() {
		isDeclaration = current.isWord("declare") || isDeclaration && !current.isWord("begin")
		following := tokens
		next := following.readToken()
		switch name := strings.Trim(current.text, `"`); {
		case next.isSymbol("(") && (name == "pg_notify" || name == "pg_export_snapshot" || name == "triggered_change_notification"):
			return "calls " + name
		case name == notifyWrapperMarker && c.IsDeferrable:
			return "calls " + notifyFunctionName
		case current.isWord("notify", "listen", "unlisten") && !isDeclaration && isChannelCommand(previous, next, following.readToken()):
			return "contains " + strings.ToUpper(name)
		case current.isWord("temp", "temporary") && next.isWord("table", "view", "sequence"), name == "pg_temp" && next.isSymbol("."):
			return "uses a temporary object"
		case previous.isWord("cursor") && current.isWord("with") && next.isWord("hold"):
			return "declares a cursor WITH HOLD"
		}
	}
	return ""
}

// isChannelCommand tells the command from a column or variable of the same name, by the tokens around it.
func isChannelCommand(previous, channel, end token) bool {
	if previous.isSymbol(".,") || previous.isWord("select", "from", "join", "returning") || channel.kind == tokenEnd {
		return false
	}
	isChannel := channel.kind == tokenWord && !channel.isWord("end", "asc", "desc") || channel.text[0] == '"' || channel.text == "*"
	return isChannel && (end.kind == tokenEnd || end.isSymbol(";,)") || end.isWord("begin", "declare", "select"))
}
