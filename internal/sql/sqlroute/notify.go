package sqlroute

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
)

// A notification takes effect at the commit, and must not be repeated. So a statement that can notify
// locks its ranges as a locking read does, also if it has no table. See journal/decisions/listen-and-notify.md.

const notifyFunctionName = "pg_notify"

// CanNotify reports whether the statement, or code that it runs, can send a notification.
func (e *Effects) CanNotify() bool { return e.HasOverridableNotify || e.HasDirectNotify }

func (e *Effects) addNotification(isOverridable bool) {
	e.HasOverridableNotify, e.HasDirectNotify = e.HasOverridableNotify || isOverridable, e.HasDirectNotify || !isOverridable
}

func (a *analyzer) inspectNotification(call *pg.FuncCall) {
	switch getBuiltinName(call.GetFuncname()) {
	case notifyFunctionName:
		a.effects.addNotification(len(call.Funcname) == 1 && a.expandedViews == nil)
	case "pg_listening_channels":
		a.effects.ReadsChannels = true
	}
}

// inspectNotificationToken is inspectNotification for an identifier in the body of a function. name is its value.
func (e *Effects) inspectNotificationToken(previous, current token, name string) {
	if isQualified := previous.isSymbol("."); name == notifyFunctionName {
		e.addNotification(!isQualified)
	} else if current.isWord("notify") && !isQualified {
		e.addNotification(false)
	}
}

// classifyNotify fills the plan of a NOTIFY. The call has no schema, so that it is overridable.
func (p *Plan) classifyNotify(statement *pg.NotifyStmt) {
	p.Kind, p.CommandTag = KindNotify, "NOTIFY"
	p.NotifySQL = "SELECT " + notifyFunctionName + "(" + sqltext.QuoteLiteral(statement.Conditionname) + ", " +
		sqltext.QuoteLiteral(statement.Payload) + ")"
}
