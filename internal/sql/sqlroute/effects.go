package sqlroute

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/fencesql"
)

// AnySetting stands for the name of a setting that is computed.
const AnySetting = "*"

// Effects is what a statement, with all code that it can run, reads from or leaves in the session of its
// pooled connection. The zero value needs nothing. See journal/decisions/session-state.md and journal/decisions/transaction-time.md.
type Effects struct {
	// HasUnknownCode is true if the connection must be reset after the transaction.
	HasUnknownCode bool
	// ReadsSequenceState is true if currval or lastval can be called.
	ReadsSequenceState bool
	// CanCatchLockTimeout is true if stored code has an exception handler for SQLSTATE 55P03.
	CanCatchLockTimeout bool
	// CanCatchSignal is true if it has one for assert_failure or query_canceled.
	CanCatchSignal bool
	// HasShardedReferenceCode is true if a trigger or rule of a reference table can use a sharded table.
	HasShardedReferenceCode bool
	// ReadsReferenceTable is true if stored code or a foreign key can read a reference table.
	ReadsReferenceTable bool
	// readsReferenceInSnapshot is true if such code uses the snapshot of the statement, as a volatile trigger function does not.
	readsReferenceInSnapshot bool
	// ReadsCursorView is true if the statement reads pg_cursors.
	ReadsCursorView bool
	// ReadsChannels is true if the statement calls pg_listening_channels.
	ReadsChannels bool
	// ReadSettings has the settings that are read by name, and LocalSettings those that stored code sets for the transaction.
	ReadSettings, LocalSettings []string

	// CarriedSettings has those of LocalSettings that the code also reads and never restores, so that one row's value reaches the next row.
	CarriedSettings []string
	// TransactionTimeRead and StatementTimeRead describe a read that gets its shard's own time in any case, or are empty.
	TransactionTimeRead, StatementTimeRead string
	// CanConvertText is false if no text that the router does not see is converted to a time.
	CanConvertText bool
	// TestsOperands is true if the texts of Plan.ShareTime fail at a conversion of the text 'now'.
	TestsOperands bool
	// ReadsTimeSetting is true if stored code has a wrapper of timewrapper.go.
	ReadsTimeSetting bool
	// HasOverridableTime is true if stored code gets the transaction's time only from the overrides of override.go.
	// OverridableTimeRead is then what TransactionTimeRead would be without them.
	HasOverridableTime  bool
	OverridableTimeRead string
	// SetTimeSQL is the fencesql.FormatSetTime that must precede the texts of Plan.ShareTime. It is empty if the statement needs none.
	SetTimeSQL    string
	TransactionID IDReads

	// HasOverridableNotify and HasDirectNotify are true if a notification can, or cannot, be deferred by an override.
	HasOverridableNotify, HasDirectNotify bool
	CanInsertRows, CanDeleteRows          bool
	DeferredModes                         DeferredModes

	// writes has the events that the statement and its code can cause.
	writes []tableEvent
	// sessionChange describes a change that outlasts the transaction, or is empty. Such a statement is refused.
	sessionChange string
	// rowMoveObstacle describes why no written row can move to another shard, or is empty.
	rowMoveObstacle string
	// hasDeferredWrite is true if a deferrable trigger can write.
	hasDeferredWrite bool
	// hasTimeText is true if analyzer.shareTime can change the statement.
	hasTimeText     bool
	hasNowConstant  bool
	readsDate       bool
	timeAssignments []fencesql.TimeCorrection
	// timeCheckedTables has the root tables with a check of timecheck.go.
	timeCheckedTables []string
	// convertedSettings has the settings that stored code converts to a time.
	convertedSettings []string
	// identityCallCount counts the calls of backendIdentityFunctions, and pidComparisonCount those that isPIDComparison matches.
	identityCallCount, pidComparisonCount int
}

var noEffects Effects

// GetEffects returns the effects of the statement. The caller must not modify them.
func (p *Plan) GetEffects() *Effects {
	switch {
	case p.Kind == KindShow:
		return &Effects{ReadSettings: []string{p.Name}}
	case p.query == nil:
		return &noEffects
	}
	return &p.query.effects
}

// GetSchemaEffects returns the effects of all stored code, which a later statement of the transaction can run.
func (p *Plan) GetSchemaEffects() *Effects {
	if p.schema == nil {
		return &noEffects
	}
	return &p.schema.effects.total
}

// CanNeedShardTime reports whether a statement that runs the code can be refused unless its shard has the transaction's time.
func (e *Effects) CanNeedShardTime() bool {
	return e.TransactionTimeRead != "" || e.HasTimeChecks()
}

// HasTimeChecks reports whether the code writes a table with a check constraint that reads its shard's own time.
func (e *Effects) HasTimeChecks() bool { return e.timeCheckedTables != nil }

// addEffects adds other, which is that of the code that subject names. subject is empty if other's descriptions need none.
func (e *Effects) addEffects(other Effects, subject string) {
	addDescription := func(description *string, added string) {
		if *description == "" && added != "" {
			*description = strings.TrimSpace(subject + " " + added)
		}
	}
	addDescription(&e.sessionChange, other.sessionChange)
	addDescription(&e.rowMoveObstacle, other.rowMoveObstacle)
	addDescription(&e.TransactionTimeRead, other.TransactionTimeRead)
	addDescription(&e.StatementTimeRead, other.StatementTimeRead)
	addDescription(&e.OverridableTimeRead, other.OverridableTimeRead)
	addDescription(&e.TransactionID.unwrappedRead, other.TransactionID.unwrappedRead)
	addDescription(&e.TransactionID.serverUse, other.TransactionID.serverUse)
	e.TransactionID.IsRead = e.TransactionID.IsRead || other.TransactionID.IsRead
	e.TransactionID.isUnwrappable = e.TransactionID.isUnwrappable || other.TransactionID.isUnwrappable
	e.CanConvertText = e.CanConvertText || other.CanConvertText
	e.HasOverridableTime = e.HasOverridableTime || other.HasOverridableTime
	e.HasOverridableNotify = e.HasOverridableNotify || other.HasOverridableNotify
	e.HasDirectNotify = e.HasDirectNotify || other.HasDirectNotify
	e.CanInsertRows, e.CanDeleteRows = e.CanInsertRows || other.CanInsertRows, e.CanDeleteRows || other.CanDeleteRows
	e.HasUnknownCode = e.HasUnknownCode || other.HasUnknownCode
	e.CanCatchLockTimeout = e.CanCatchLockTimeout || other.CanCatchLockTimeout
	e.CanCatchSignal, e.hasDeferredWrite = e.CanCatchSignal || other.CanCatchSignal, e.hasDeferredWrite || other.hasDeferredWrite
	e.HasShardedReferenceCode = e.HasShardedReferenceCode || other.HasShardedReferenceCode
	e.ReadsReferenceTable = e.ReadsReferenceTable || other.ReadsReferenceTable
	e.readsReferenceInSnapshot = e.readsReferenceInSnapshot || other.readsReferenceInSnapshot
	e.ReadsSequenceState = e.ReadsSequenceState || other.ReadsSequenceState
	e.readsDate, e.ReadsTimeSetting = e.readsDate || other.readsDate, e.ReadsTimeSetting || other.ReadsTimeSetting
	e.DeferredModes.AddModes(other.DeferredModes)
	e.writes = appendDistinct(e.writes, other.writes...)
	e.timeCheckedTables = appendDistinct(e.timeCheckedTables, other.timeCheckedTables...)
	e.convertedSettings = appendDistinct(e.convertedSettings, other.convertedSettings...)
	e.ReadSettings = appendDistinct(e.ReadSettings, other.ReadSettings...)
	e.LocalSettings = appendDistinct(e.LocalSettings, other.LocalSettings...)
	e.CarriedSettings = appendDistinct(e.CarriedSettings, other.CarriedSettings...)
	e.timeAssignments = appendDistinct(e.timeAssignments, other.timeAssignments...)
}

func appendDistinct[Element comparable](list []Element, added ...Element) []Element {
	for _, element := range added {
		if !slices.Contains(list, element) {
			list = append(list, element)
		}
	}
	return list
}

// inspectEffects records the effects of one node of the statement or of a view.
func (a *analyzer) inspectEffects(node *pg.Node) {
	a.inspectTimeRead(node)
	a.inspectNowText(node)
	a.inspectTextConversion(node)
	a.inspectIDRead(node.GetFuncCall())
	a.inspectNotification(node.GetFuncCall())
	a.effects.inspectBackendIdentity(node)
	// An unqualified call of current_schema() or current_schemas() outside a view resolves to an override, which ignores its own schema.
	functionName := node.GetFuncCall().GetFuncname()
	if node.GetSqlvalueFunction().GetOp() == pg.SQLValueFunctionOp_SVFOP_CURRENT_SCHEMA ||
		strings.HasPrefix(getBuiltinName(functionName), "current_schema") && (len(functionName) > 1 || a.expandedViews != nil) {
		a.effects.ReadSettings = appendDistinct(a.effects.ReadSettings, searchPathSetting)
	}
	switch typed := node.Node.(type) {
	case *pg.Node_FuncCall:
		if call := typed.FuncCall; getBuiltinName(call.Funcname) == "current_setting" && len(call.Args) > 0 {
			name := call.Args[0].GetAConst().GetSval().GetSval() + call.Args[0].GetTypeCast().GetArg().GetAConst().GetSval().GetSval()
			if name == fencesql.TransactionTimeSetting || name == fencesql.StatementTimeSetting {
				a.effects.ReadsTimeSetting = true
			} else if !strings.EqualFold(name, searchPathSetting) || len(call.Funcname) > 1 || a.expandedViews != nil { // It has an override.
				a.effects.ReadSettings = appendDistinct(a.effects.ReadSettings, parseSettingName(strings.ToLower(name)))
			}
		}
	case *pg.Node_AExpr:
		a.effects.addEffects(a.schema.effects.ofOperator[getString(typed.AExpr.Name[len(typed.AExpr.Name)-1])], "")
	case *pg.Node_TypeCast:
		a.effects.addEffects(a.schema.effects.ofOperator[castOperator], "")
	case *pg.Node_InsertStmt, *pg.Node_UpdateStmt, *pg.Node_DeleteStmt:
		if table := a.findWrittenTable(node); table != nil {
			a.inspectTimeDefaults(node, table)
			a.effects.addEffects(a.schema.effects.collectWriteEffects(node, table), "")
		}
	}
}

// findWrittenTable returns the target of node, or nil unless it is an INSERT, UPDATE or DELETE of a known table.
func (a *analyzer) findWrittenTable(node *pg.Node) *catalog.Table {
	if reference := getWrittenRelation(node); reference != nil {
		return a.schema.findRelation(reference, a.searchPath).table
	}
	return nil
}

// collectEffects returns the effects of h and of the functions that it reaches.
func (h *hiddenSQL) collectEffects() (effects Effects) {
	reached := []*hiddenSQL{h}
	for next := 0; next < len(reached); next++ { //nolint:intrange // The loop appends to reached.
		effects.addEffects(reached[next].effects, "")
		for _, called := range reached[next].calledFunctions {
			reached = appendDistinct(reached, &called.hiddenSQL)
		}
	}
	if slices.ContainsFunc(reached, func(hidden *hiddenSQL) bool { return hidden.hasOwnSearchPath }) {
		effects.disableOverrides()
	}
	return effects
}

// finishEffects completes a.effects after the analysis.
func (a *analyzer) finishEffects() {
	if !a.canExpandTimeViews() {
		for _, expanded := range a.expandedViews {
			view := a.schema.findRelation(expanded.reference, a.searchPath).view
			a.effects.addEffects(scanTimeReads(normalizeCode(view.ViewQuery)), "view "+view.Name)
			if !a.canExpandViews() {
				a.effects.addEffects(a.schema.conversions.findInSQL("", "FROM "+sqltext.Identifier{view.Schema, view.Name}.Sanitize()), "view "+view.Name)
			}
		}
	} else if a.hasViewTimeCast {
		a.effects.hasTimeText = true
	}
	if a.effects.sessionChange != "" {
		a.recordRefusal(newRefusal("Limit the change to the transaction, with SET LOCAL, set_config(..., true) or ON COMMIT DROP.",
			"%s, which would change the session of one pooled connection", a.effects.sessionChange))
	}
	a.effects.HasUnknownCode = a.effects.HasUnknownCode || a.schema.effects.hasUnnamedChange
	if a.effects.usesSearchPath() {
		a.effects.disableOverrides()
	}
	for _, name := range a.effects.convertedSettings {
		if a.effects.TestsOperands = true; slices.Contains(a.effects.LocalSettings, name) || slices.Contains(a.effects.LocalSettings, AnySetting) {
			a.effects.addEffects(Effects{TransactionTimeRead: "stored code changes setting " + name + ", and converts it to a time"}, "")
		}
	}
	a.effects.SetTimeSQL = a.effects.formatSetTime()
}
