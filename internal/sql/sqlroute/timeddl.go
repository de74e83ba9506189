package sqlroute

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/fencesql"
)

// ALTER TABLE computes the default of an added column, and the USING of a new type, for the existing rows.
// Those expressions get the transaction's time and ID as constants. A second command then gives the column the client's default.
// The functions that they call, and the triggers of TRUNCATE, get it as they do in a query, from a setting and the overrides.

// planSharedTime sets d.timeTemplate if statement stores the time in existing rows. table is nil if the map lacks it.
func (d *DDL) planSharedTime(a *analyzer, statement *pg.Node, table *catalog.Table) *Error {
	if truncation := statement.GetTruncateStmt(); truncation != nil {
		d.calledEffects = a.schema.collectTruncateEffects(truncation, a.searchPath)
	}
	d.inspectDomains(a, statement)
	if d.calledEffects.usesSearchPath() {
		d.calledEffects.disableOverrides()
	}
	isChanged := d.needsTimeSetting() || d.calledEffects.TransactionID.IsRead
	alteration := statement.GetAlterTableStmt()
	if alteration == nil {
		if isChanged {
			d.timeTemplate = d.SQL
		}
		return nil
	}
	var commands []*pg.Node
	for index, node := range alteration.Cmds {
		command := node.GetAlterTableCmd()
		commands = append(commands, node)
		expression, name := findStoredExpression(command), command.Def.GetColumnDef().GetColname()
		if domainSQL := a.schema.findDomainTimeDefault(command, a.searchPath); domainSQL != "" && alteration.Objtype == pg.ObjectType_OBJECT_TABLE {
			if (!command.MissingOk || !hasColumnAt(table, alteration.Cmds, index, name)) && containsNode(isTimeOrIDRead, a.parseExpression(domainSQL)) {
				d.addDomainDefault(a, alteration, command.Def.GetColumnDef(), domainSQL)
				isChanged = true
			}
			continue
		}
		walkNodes(a.resolveTimeFunction, expression)
		if command.Subtype == pg.AlterTableType_AT_AlterColumnType {
			a.hasConvertedOperand, a.testsEveryCast = true, true
			isChanged = a.testConvertedOperands(expression) || isChanged
		}
		if !containsNode(isTimeOrIDRead, expression) {
			continue
		}
		if command.Subtype == pg.AlterTableType_AT_AddColumn {
			if d.CallsUserFunction = d.CallsUserFunction || command.MissingOk; command.MissingOk && hasColumnAt(table, alteration.Cmds, index, name) {
				continue
			}
			commands = append(commands, &pg.Node{Node: &pg.Node_AlterTableCmd{AlterTableCmd: &pg.AlterTableCmd{
				Subtype: pg.AlterTableType_AT_ColumnDefault, Name: name, Def: proto.CloneOf(expression), Behavior: command.Behavior,
			}}})
		}
		d.replaceTimeAndIDReads(a, expression)
		isChanged = true
	}
	if isChanged {
		alteration.Cmds = commands
		if d.calledEffects.HasOverridableTime {
			walkNodes(a.qualifyOverridableCall, statement)
		}
		d.timeTemplate = strings.ReplaceAll(a.formatTree(statement), "pgrekey."+statementTimeName+"()", "pgrekey.now($2)")
	}
	return a.err
}

func isTimeOrIDRead(node *pg.Node) bool { return isTimeRead(node) || getIDTypeName(node) != "" }

// replaceTimeAndIDReads makes expression read the parameters that ShareTime replaces.
func (d *DDL) replaceTimeAndIDReads(a *analyzer, expression *pg.Node) {
	a.replaceTimeReads(expression, 1)
	walkNodes(func(node *pg.Node) bool {
		if typeName := getIDTypeName(node); typeName != "" {
			node.Node, d.calledEffects.TransactionID.IsRead = a.parseExpression("$3::pg_catalog."+typeName).GetNode(), true
		}
		return true
	}, expression)
}

// needsTimeSetting includes code that reads its shard's time, because a migration wraps its new functions after it has read their definitions.
func (d *DDL) needsTimeSetting() bool {
	return d.calledEffects.HasOverridableTime || d.calledEffects.ReadsTimeSetting || d.calledEffects.readsShardTime() ||
		d.calledEffects.convertedSettings != nil
}

// triggerCodeName is no valid name. As DDL.ChangedDomain it stands for the code of triggers, and in DDL.AddedTypes for a TRUNCATE,
// whose plan depends on that code as an added column's does on its domain.
const triggerCodeName = "\x00triggers"

var triggerEnablings = []pg.AlterTableType{
	pg.AlterTableType_AT_EnableTrig, pg.AlterTableType_AT_EnableAlwaysTrig, pg.AlterTableType_AT_EnableTrigAll, pg.AlterTableType_AT_EnableTrigUser,
}

// inspectDomains sets d.ChangedDomain and d.AddedTypes, and adds the effects of the domains' defaults that fill added columns.
func (d *DDL) inspectDomains(a *analyzer, statement *pg.Node) {
	if names := slices.Concat(statement.GetCreateDomainStmt().GetDomainname(), statement.GetAlterDomainStmt().GetTypeName()); len(names) > 0 {
		d.ChangedDomain = getString(names[len(names)-1])
	} else if renaming := statement.GetRenameStmt(); slices.Contains([]pg.ObjectType{pg.ObjectType_OBJECT_DOMAIN, pg.ObjectType_OBJECT_TYPE},
		renaming.GetRenameType()) {
		d.ChangedDomain = renaming.Newname
	}
	if statement.GetCreateTrigStmt() != nil || statement.GetCreateFunctionStmt() != nil || slices.ContainsFunc(
		statement.GetAlterTableStmt().GetCmds(), func(node *pg.Node) bool { return slices.Contains(triggerEnablings, node.GetAlterTableCmd().Subtype) }) {
		d.ChangedDomain = triggerCodeName
	} else if statement.GetTruncateStmt() != nil {
		d.AddedTypes = []string{triggerCodeName}
	}
	if statement.GetAlterTableStmt().GetObjtype() != pg.ObjectType_OBJECT_TABLE {
		return
	}
	for _, node := range statement.GetAlterTableStmt().Cmds {
		command := node.GetAlterTableCmd()
		names := command.Def.GetColumnDef().GetTypeName().GetNames()
		if command.Subtype == pg.AlterTableType_AT_AddColumn && getString(names[0]) != "pg_catalog" {
			d.AddedTypes = append(d.AddedTypes, getString(names[len(names)-1]))
		}
		if domainSQL := a.schema.findDomainTimeDefault(command, a.searchPath); domainSQL != "" {
			var domain DDL // inspectTypeCode has the refusals for a domain.
			domain.inspectCalls(a.schema, []*pg.Node{a.parseExpression(domainSQL)})
			d.calledEffects.addEffects(domain.calledEffects, "")
			d.CallsUserFunction = true
		}
	}
}

// findDomainTimeDefault returns the default that command gives an added column by its domain, if that can read the time, or "".
func (s *schema) findDomainTimeDefault(command *pg.AlterTableCmd, searchPath SearchPath) string {
	column := command.Def.GetColumnDef()
	hasExpression := func(node *pg.Node) bool {
		return node.GetConstraint().GetContype() == pg.ConstrType_CONSTR_DEFAULT || node.GetConstraint().GetContype() == pg.ConstrType_CONSTR_GENERATED
	}
	if command.Subtype != pg.AlterTableType_AT_AddColumn || column.TypeName.ArrayBounds != nil || slices.ContainsFunc(column.Constraints, hasExpression) {
		return ""
	}
	names := column.TypeName.Names
	schemaNames := strings.Split(string(searchPath), searchPathSeparator)
	if len(names) > 1 {
		schemaNames = []string{getString(names[len(names)-2])}
	} else if !slices.Contains(schemaNames, "pg_catalog") {
		schemaNames = slices.Insert(schemaNames, 0, "pg_catalog")
	}
	for _, schemaName := range schemaNames {
		if domainSQL, isFound := s.domainTimeDefaults[getString(names[len(names)-1])][schemaName]; isFound {
			return domainSQL
		}
	}
	return ""
}

// addDomainDefault gives column a default that is domainSQL with the transaction's time. Only a second statement can drop that,
// because PostgreSQL runs the DROP DEFAULT of a statement before its ADD COLUMN.
func (d *DDL) addDomainDefault(a *analyzer, alteration *pg.AlterTableStmt, column *pg.ColumnDef, domainSQL string) {
	expression := a.parseExpression(domainSQL)
	d.replaceTimeAndIDReads(a, expression)
	column.Constraints = append(column.Constraints,
		&pg.Node{Node: &pg.Node_Constraint{Constraint: &pg.Constraint{Contype: pg.ConstrType_CONSTR_DEFAULT, RawExpr: expression}}})
	isSetDefault := func(node *pg.Node) bool {
		command := node.GetAlterTableCmd()
		return command.Subtype == pg.AlterTableType_AT_ColumnDefault && command.Name == column.Colname && command.Def != nil
	}
	if slices.ContainsFunc(alteration.Cmds, isSetDefault) {
		return
	}
	removal := &pg.AlterTableCmd{Subtype: pg.AlterTableType_AT_ColumnDefault, Name: column.Colname, Behavior: pg.DropBehavior_DROP_RESTRICT}
	d.defaultRemovals += a.formatTree(&pg.Node{Node: &pg.Node_AlterTableStmt{AlterTableStmt: &pg.AlterTableStmt{
		Relation: alteration.Relation, Objtype: alteration.Objtype, MissingOk: alteration.MissingOk,
		Cmds: []*pg.Node{{Node: &pg.Node_AlterTableCmd{AlterTableCmd: removal}}},
	}}}) + ";"
}

// overriddenNames has the functions of override.go other than timeFunctionNames.
var overriddenNames = []string{"pg_notify", "current_schema", "current_schemas", "current_setting"}

// qualifyOverridableCall is a visitor that keeps the catalogs from storing a call of a function of override.go.
func (a *analyzer) qualifyOverridableCall(node *pg.Node) bool {
	a.resolveTimeFunction(node)
	call := node.GetFuncCall()
	if name := getBuiltinName(call.GetFuncname()); len(call.GetFuncname()) == 1 && (slices.Contains(timeFunctionNames, name) && call.Args == nil ||
		slices.Contains(overriddenNames, name) && a.schema.findUserFunction(call) == nil) {
		call.Funcname = slices.Insert(call.Funcname, 0, pg.MakeStrNode("pg_catalog"))
	} else if len(call.GetFuncname()) == 1 && slices.Contains(overriddenNames, name) {
		a.recordRefusal(newRefusal("Qualify the call with its schema, or use a separate statement.",
			"the application defines a function %s too, so a statement that shares the time cannot call it without a schema", name))
	}
	return true
}

// hasColumnAt reports whether table, which may be nil, has a column called name when commands[index] adds one.
// PostgreSQL runs every DROP COLUMN of a statement before the first ADD COLUMN.
func hasColumnAt(table *catalog.Table, commands []*pg.Node, index int, name string) bool {
	isAddition := func(node *pg.Node) bool {
		command := node.GetAlterTableCmd()
		return command.Subtype == pg.AlterTableType_AT_AddColumn && command.Def.GetColumnDef().GetColname() == name
	}
	isDrop := func(node *pg.Node) bool {
		return node.GetAlterTableCmd().Subtype == pg.AlterTableType_AT_DropColumn && node.GetAlterTableCmd().Name == name
	}
	return slices.ContainsFunc(commands[:index], isAddition) ||
		table != nil && table.FindColumn(name) != nil && !slices.ContainsFunc(commands, isDrop)
}

// findStoredExpression returns the default of ADD COLUMN or the USING of ALTER COLUMN ... TYPE, or nil.
func findStoredExpression(command *pg.AlterTableCmd) *pg.Node {
	column := command.Def.GetColumnDef()
	isDefault := func(node *pg.Node) bool { return node.GetConstraint().GetContype() == pg.ConstrType_CONSTR_DEFAULT }
	if index := slices.IndexFunc(column.GetConstraints(), isDefault); index >= 0 {
		return column.Constraints[index].GetConstraint().RawExpr
	}
	return column.GetRawDefault()
}

// StoresTime reports whether the shards must run the result of ShareTime.
func (d *DDL) StoresTime() bool { return d.timeTemplate != "" }

// ReadsTransactionID reports whether ShareTime needs a transactionID.
func (d *DDL) ReadsTransactionID() bool { return d.calledEffects.TransactionID.IsRead }

// ShareTime returns the statement that stores the given texts in place of now(), statement_timestamp() and txid_current().
func (d *DDL) ShareTime(transactionTime, statementTime, transactionID string) *DDL {
	shared := *d
	times := []literal{
		literal(sqltext.QuoteLiteral(transactionTime)), literal(sqltext.QuoteLiteral(statementTime)), literal(sqltext.QuoteLiteral(transactionID)),
	}
	shared.SQL, shared.TimeEpilogue = insertLiterals(d.timeTemplate, times, 1), d.defaultRemovals
	if d.needsTimeSetting() {
		shared.TimePrologue = insertLiterals(fencesql.FormatSetTime(nil, nil, d.calledEffects.convertedSettings, false), times, 1)
	}
	if d.ReadsTransactionID() {
		shared.TimePrologue += ";SET LOCAL " + fencesql.TransactionIDSetting + " = " + string(times[2])
	}
	if d.calledEffects.HasOverridableTime {
		shared.TimePrologue += ";" + fencesql.FormatEnableOverrides(true, fencesql.NotifyDirectly)
		shared.TimeEpilogue += fencesql.DisableOverrides + ";"
	}
	return &shared
}
