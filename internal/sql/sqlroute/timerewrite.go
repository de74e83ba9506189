package sqlroute

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/fencesql"
)

// Each shard's now() is the start of its own transaction. To give a client's transaction one time, the router
// sends that time in a setting, and a text in which every read, and every default that has one, uses the setting.

const (
	statementTimeName    = "statement_timestamp"
	maxRelativeDayLength = 64
	// ignoredTimeText matches what the input functions skip: white space, punctuation that begins no number or date, and two words.
	ignoredTimeText = `(?:[\s!-*,:-@\[-\x60{-~]|\b(?:at|on)\b)*`
)

var (
	timeFunctionNames  = []string{"now", "transaction_timestamp", statementTimeName}
	timeTypeNames      = []string{"timestamptz", "timestamp", "timetz", "time", "date"}
	timeColumnPattern  = regexp.MustCompile(`^(date$|time(stamp)?(\(\d\))? with(out)? time zone$)`)
	relativeDayPattern = regexp.MustCompile(`(?i)^\s*(today|tomorrow|yesterday)\b[\s\d:.+-]*$`)
	nowTextPattern     = regexp.MustCompile(`(?i)^` + ignoredTimeText + `\bnow\b` + ignoredTimeText + `$`)
	// keywordTypeNames has the result type of each keyword that reads the time.
	keywordTypeNames = map[string]string{
		"current_timestamp": "timestamptz", "localtimestamp": "timestamp", "current_time": "timetz", "localtime": "time", "current_date": "date",
	}
)

// IsNowText reports whether the input function of a date or time type reads text as the start of the transaction.
func IsNowText[Text string | []byte](text Text) bool {
	if len(text) > maxRelativeDayLength || !containsLetterW(text) {
		return false
	}
	isStructured := strings.ContainsAny(string(text), "([{") && !strings.EqualFold(strings.Trim(string(text), " ()"), "now")
	return !isStructured && nowTextPattern.MatchString(string(text))
}

// containsLetterW saves most values of a COPY the allocations of IsNowText.
func containsLetterW[Text string | []byte](text Text) bool {
	for index := range len(text) {
		if text[index] == 'w' || text[index] == 'W' {
			return true
		}
	}
	return false
}

// isRelativeTime reports whether the analysis must see a string constant with the value text.
func isRelativeTime(text string) bool {
	return IsNowText(text) || IsRelativeDay(text) || IsNowRange(text) || HasNowComponent(text)
}

// IsRelativeDay reports whether the input function of a date or time type computes the value of text from the transaction's date.
func IsRelativeDay[Text string | []byte](text Text) bool {
	return len(text) >= len("today") && len(text) <= maxRelativeDayLength && strings.IndexByte(" tTyY", text[0]) >= 0 &&
		relativeDayPattern.MatchString(string(text))
}

// formatSharedTime returns the replacement of node if it reads the time, or "". Its column has the same name.
func formatSharedTime(node *pg.Node) string {
	switch typed := node.GetNode().(type) {
	case *pg.Node_FuncCall:
		if name := getBuiltinName(typed.FuncCall.Funcname); len(typed.FuncCall.Args) == 0 && slices.Contains(timeFunctionNames, name) {
			return "pgrekey." + name + "()"
		}
	case *pg.Node_SqlvalueFunction:
		operation := strings.ToLower(strings.TrimPrefix(typed.SqlvalueFunction.Op.String(), "SVFOP_"))
		if keyword, hasPrecision := strings.CutSuffix(operation, "_n"); hasPrecision {
			return fmt.Sprintf(`pgrekey.%q()::pg_catalog.%s(%d)`, keyword, keywordTypeNames[keyword], typed.SqlvalueFunction.Typmod)
		} else if keywordTypeNames[keyword] != "" {
			return fmt.Sprintf(`pgrekey.%q()`, keyword)
		}
	}
	return ""
}

func isNowConstant(node *pg.Node) bool { return IsNowText(node.GetAConst().GetSval().GetSval()) }

func isNowCast(node *pg.Node) bool {
	cast := node.GetTypeCast()
	return isNowConstant(cast.GetArg()) && slices.Contains(timeTypeNames, getBuiltinName(cast.TypeName.Names))
}

func isTimeRead(node *pg.Node) bool { return isNowCast(node) || formatSharedTime(node) != "" }

// resolveTimeFunction is a visitor that adds the schema to a call of the application's own now(), or the like,
// if search_path prefers it to the built-in one.
func (a *analyzer) resolveTimeFunction(node *pg.Node) bool {
	call := node.GetFuncCall()
	if len(call.GetFuncname()) != 1 || formatSharedTime(node) == "" || a.schema.findUserFunction(call) == nil {
		return true
	}
	schemas := strings.Split(string(a.searchPath), searchPathSeparator)
	for _, name := range schemas[:max(0, slices.Index(schemas, "pg_catalog"))] {
		if slices.Contains(a.schema.findUserFunction(call).nullarySchemas, name) {
			call.Funcname = slices.Insert(call.Funcname, 0, pg.MakeStrNode(name))
			break
		}
	}
	return true
}

// inspectTimeRead records how node, which is in the statement or in a view, reads the time.
func (a *analyzer) inspectTimeRead(node *pg.Node) {
	if a.expandedViews == nil { // The query of a view has the schema of every such function.
		a.resolveTimeFunction(node)
	}
	// A transaction that has seen the clock must not start later than that.
	name := getBuiltinName(node.GetFuncCall().GetFuncname())
	if isNowConstant(node) || formatSharedTime(node) != "" || name == "clock_timestamp" || name == "timeofday" {
		a.effects.hasTimeText = true
	}
	a.effects.hasNowConstant = a.effects.hasNowConstant || isNowConstant(node)
	if name == "age" || IsRelativeDay(node.GetAConst().GetSval().GetSval()) {
		a.effects.readsDate = true
	}
}

// canExpandViews reports whether the statement has the same meaning with its views' queries.
func (a *analyzer) canExpandViews() bool {
	return !a.viewHasRowSecurity && !slices.ContainsFunc(a.expandedViews, func(expanded expandedView) bool {
		return a.schema.findRelation(expanded.reference, a.searchPath).view.GrantsAccess
	})
}

// canExpandTimeViews reports whether a view reads the time, and canExpandViews is true.
func (a *analyzer) canExpandTimeViews() bool {
	return a.canExpandViews() && slices.ContainsFunc(a.expandedViews, func(expanded expandedView) bool {
		text := normalizeCode(a.schema.findRelation(expanded.reference, a.searchPath).view.ViewQuery)
		return a.hasViewTimeCast || transactionTimePattern.MatchString(text) || statementTimePattern.MatchString(text)
	})
}

// shareTime makes statement use the time of fencesql.FormatSetTime, or that of parameter $timeParameter unless the number is 0.
func (a *analyzer) shareTime(statement *pg.Node, timeParameter int) {
	walkNodes(func(node *pg.Node) bool {
		if table := a.findWrittenTable(node); table != nil {
			shareAssignmentSources(node)
			a.addTimeDefaults(node, table)
			for _, stored := range listStoredValues(node, table) {
				if isNowConstant(stored.value) {
					a.castNowConstant(stored.value, getTimeTypeName(table.FindColumn(stored.column)))
				}
			}
		}
		return true
	}, statement)
	casts := a.listTextTimeCasts(statement)
	a.testConvertedOperands(statement)
	a.replaceTimeReads(statement, timeParameter)
	a.shareTimeInCasts(casts, timeParameter)
}

// shareAssignmentSources gives the columns of SET (a, b) = (...) the source of the first, which is the one that the deparser prints.
func shareAssignmentSources(statement *pg.Node) {
	var source *pg.Node
	conflict := statement.GetInsertStmt().GetOnConflictClause()
	for _, item := range slices.Concat(statement.GetUpdateStmt().GetTargetList(), conflict.GetTargetList()) {
		if multiple := getItemValue(item).GetMultiAssignRef(); multiple.GetColno() == 1 {
			source = multiple.Source
		} else if multiple != nil {
			multiple.Source = source
		}
	}
}

func (a *analyzer) replaceTimeReads(root *pg.Node, timeParameter int) {
	replacements := map[string]*pg.Node{}
	walkNodes(func(node *pg.Node) bool {
		sql := formatSharedTime(node)
		if isNowCast(node) { // Unlike a call, CASE leaves the column the name of the type.
			node, sql = node.GetTypeCast().Arg, "CASE WHEN true THEN pgrekey.now() END"
		}
		if sql == "" {
			return true
		}
		if timeParameter > 0 && !strings.Contains(sql, statementTimeName) {
			sql = strings.Replace(sql, "()", fmt.Sprintf("($%d)", timeParameter), 1)
		}
		if replacements[sql] == nil {
			replacements[sql] = a.parseExpression(sql)
		}
		node.Node = replacements[sql].GetNode()
		return false
	}, root)
}

// addTimeDefaults gives statement the expression of each default that it uses and that reads the time.
func (a *analyzer) addTimeDefaults(statement *pg.Node, table *catalog.Table) {
	definition := a.schema.findDefinition(table)
	for _, name := range a.schema.listTimeDefaults(statement, table) {
		if !a.canAddDefault(statement, definition, name) {
			continue
		}
		value := a.parseExpression(definition.TimeDefaults[name])
		for _, stored := range listStoredValues(statement, table) {
			if stored.column == name && stored.value.GetSetToDefault() != nil {
				stored.value.Node = value.GetNode()
			}
		}
		if insert := statement.GetInsertStmt(); insert != nil {
			addInsertedColumn(insert, table, name, value)
		}
	}
}

// addInsertedColumn makes insert store value in the column called name, unless it has a value for it.
func addInsertedColumn(insert *pg.InsertStmt, table *catalog.Table, name string, value *pg.Node) {
	names, _ := listInsertedColumns(insert, table)
	if slices.Contains(names, name) {
		return
	}
	for _, added := range append(names, name)[len(insert.Cols):] {
		insert.Cols = append(insert.Cols, pg.MakeResTargetNodeWithName(added, 0))
	}
	if insert.SelectStmt == nil {
		insert.SelectStmt = makeSelectNode(&pg.SelectStmt{})
	}
	for _, row := range listSourceRows(insert.SelectStmt.GetSelectStmt()) {
		if isValuesRow := len(*row) > 0 && (*row)[0].GetResTarget() == nil; isValuesRow {
			*row = append(*row, value)
		} else {
			*row = append(*row, pg.MakeResTargetNodeWithNameAndVal("pgrekey_default", value, 0))
		}
	}
}

// inspectTimeDefaults records the defaults of table that statement uses and that read the time.
func (a *analyzer) inspectTimeDefaults(statement *pg.Node, table *catalog.Table) {
	definition := a.schema.findDefinition(table)
	for _, name := range a.schema.listTimeDefaults(statement, table) {
		if a.canAddDefault(statement, definition, name) {
			a.effects.hasTimeText = true
			a.hasTextTimeCast = a.hasTextTimeCast || strings.Contains(definition.TimeDefaults[name], "'now'::text")
		} else {
			a.effects.addEffects(scanTimeReads(normalizeCode(definition.TimeDefaults[name])), "the default of column "+name)
		}
	}
}

// canAddDefault reports whether the default of the column called name has the same meaning as an expression of statement.
func (a *analyzer) canAddDefault(statement *pg.Node, definition *catalog.Relation, name string) bool {
	query := statement.GetInsertStmt().GetSelectStmt().GetSelectStmt()
	removesRows := query.GetLarg() != nil || len(query.GetDistinctClause()) > 0 || query.GetLimitOffset() != nil
	return !definition.HasColumnPrivileges &&
		(!removesRows || !a.schema.containsClass([]*pg.Node{a.parseExpression(definition.TimeDefaults[name])}, classVolatile))
}

func (e *Effects) needsTimeSetting() bool {
	return e.readsDate || e.HasOverridableTime || e.ReadsTimeSetting || e.timeAssignments != nil || e.HasTimeChecks() || e.convertedSettings != nil
}

// formatSetTime returns Effects.SetTimeSQL.
func (e *Effects) formatSetTime() string {
	if !e.hasTimeText && !e.needsTimeSetting() {
		return ""
	}
	return fencesql.FormatSetTime(e.timeAssignments, e.timeCheckedTables, e.convertedSettings, e.readsDate)
}
