package sqlroute

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// DDL describes a statement of KindDDL. It has what the text alone tells; the catalogs tell the rest after the statement has run.
type DDL struct {
	// SQL is the text for the shards.
	SQL string
	// NonAdditivePart names a part of the statement that a move cannot follow, or is empty.
	NonAdditivePart string
	// Table is the catalog.Table.FormatName of the table of an ALTER TABLE or CREATE INDEX, if the map has it.
	Table string
	// RetypedColumns names the columns of ALTER COLUMN ... TYPE.
	RetypedColumns []string
	// ChangedDomain is the unqualified name of a domain that the statement creates, alters or renames, and AddedTypes has
	// those of the types of ADD COLUMN that can be one. A domain's default fills such a column.
	ChangedDomain string
	AddedTypes    []string
	// CallsUserFunction is true if the statement computes values of existing rows with a function that DDL can define,
	// or with the time if a column is missing. Its plan then depends on the preceding DDL.
	CallsUserFunction bool
	// Refusal says why the shards would compute wrong values with the planner's definition of such a function, or is nil.
	Refusal *Error
	// BuildsIndexConcurrently is true for CREATE INDEX CONCURRENTLY.
	BuildsIndexConcurrently bool

	// timeTemplate is empty, or SQL with the times of the transaction and of the statement as $1 and $2.
	timeTemplate string
	// defaultRemovals has the statements that drop the defaults which only timeTemplate has.
	defaultRemovals string
	// calledEffects has those of the functions that compute the values of existing rows.
	calledEffects Effects
	// TimePrologue and TimeEpilogue are empty, or the SQL before and after the statement that ShareTime needs.
	TimePrologue, TimeEpilogue string
}

// IsUnknownObject reports whether err is about a table or a function that the planner's schema lacks.
func IsUnknownObject(err error) bool {
	refusal, isRefusal := errors.AsType[*Error](err)
	return isRefusal && (refusal.Code == codeUndefinedTable || refusal.Code == codeUndefinedFunction)
}

// classifyDDL reports whether statement is DDL that a migration can run, and whether it only adds an object, a comment or a privilege.
func classifyDDL(statement *pg.Node) (isDDL, isAdditive bool) {
	switch typed := statement.GetNode().(type) {
	case *pg.Node_CreateStmt, *pg.Node_IndexStmt, *pg.Node_CreateSeqStmt, *pg.Node_CreateEnumStmt, *pg.Node_CompositeTypeStmt,
		*pg.Node_CreateDomainStmt, *pg.Node_CreateRangeStmt, *pg.Node_CreateExtensionStmt, *pg.Node_CreateStatsStmt, *pg.Node_CreateSchemaStmt,
		*pg.Node_DefineStmt, *pg.Node_CommentStmt, *pg.Node_GrantStmt, *pg.Node_AlterDefaultPrivilegesStmt:
		return true, true
	case *pg.Node_AlterTableStmt: // A composite value that was logged before ADD ATTRIBUTE cannot be read after it.
		return true, typed.AlterTableStmt.Objtype != pg.ObjectType_OBJECT_TYPE
	case *pg.Node_ViewStmt:
		return true, !typed.ViewStmt.Replace
	case *pg.Node_CreateFunctionStmt:
		return true, !typed.CreateFunctionStmt.Replace
	case *pg.Node_CreateTrigStmt:
		return true, !typed.CreateTrigStmt.Replace
	case *pg.Node_AlterEnumStmt:
		return true, typed.AlterEnumStmt.OldVal == ""
	case *pg.Node_AlterSeqStmt:
		return true, !slices.ContainsFunc(typed.AlterSeqStmt.Options, func(option *pg.Node) bool {
			return option.GetDefElem().GetDefname() != "owned_by"
		})
	case *pg.Node_RenameStmt:
		return !slices.Contains(serverObjectTypes, typed.RenameStmt.RenameType), false
	case *pg.Node_AlterOwnerStmt:
		return !slices.Contains(serverObjectTypes, typed.AlterOwnerStmt.ObjectType), false
	case *pg.Node_DropStmt:
		return !slices.Contains(serverObjectTypes, typed.DropStmt.RemoveType), false
	case *pg.Node_AlterDomainStmt, *pg.Node_AlterFunctionStmt, *pg.Node_AlterObjectSchemaStmt, *pg.Node_CreatePolicyStmt,
		*pg.Node_AlterPolicyStmt, *pg.Node_TruncateStmt:
		return true, false
	}
	return false, false
}

// serverObjectTypes are outside the application's schemas.
var serverObjectTypes = []pg.ObjectType{
	pg.ObjectType_OBJECT_ROLE, pg.ObjectType_OBJECT_DATABASE, pg.ObjectType_OBJECT_TABLESPACE,
	pg.ObjectType_OBJECT_PUBLICATION, pg.ObjectType_OBJECT_SUBSCRIPTION, pg.ObjectType_OBJECT_EVENT_TRIGGER,
}

// analyzeDDL fills the plan of a statement for which classifyDDL is true.
func (p *Plan) analyzeDDL(statement *pg.Node, isAdditive bool, searchPath SearchPath) *Error {
	if err := checkDDLNames(statement, p.SQL); err != nil {
		return err
	}
	tokens := lexer{sql: p.SQL}
	p.Kind, p.CommandTag, p.DDL = KindDDL, strings.ToUpper(tokens.readToken().text), &DDL{SQL: p.SQL}
	if !isAdditive {
		p.DDL.NonAdditivePart = "this " + p.CommandTag + " statement"
	}
	var table *catalog.Table
	if reference := cmp.Or(statement.GetAlterTableStmt().GetRelation(), statement.GetIndexStmt().GetRelation()); reference != nil {
		if table = p.schema.findRelation(reference, searchPath).table; table != nil {
			p.DDL.Table = table.FormatName()
		} else if statement.GetIndexStmt().GetConcurrent() {
			return &Error{Code: codeUndefinedTable, Message: `relation "` + reference.Relname + `" does not exist in the shard map`}
		}
	}
	p.DDL.BuildsIndexConcurrently = statement.GetIndexStmt().GetConcurrent()
	for _, node := range statement.GetAlterTableStmt().GetCmds() {
		command := node.GetAlterTableCmd()
		if command.Subtype == pg.AlterTableType_AT_AlterColumnType {
			p.DDL.RetypedColumns = append(p.DDL.RetypedColumns, command.Name)
		}
		p.DDL.inspectCalls(p.schema, listRowExpressions(command))
		p.DDL.inspectTypeCode(p.schema, command)
		p.DDL.NonAdditivePart = cmp.Or(p.DDL.NonAdditivePart, p.schema.findNonAdditivePart(command))
	}
	if statement.GetDropStmt().GetConcurrent() {
		// A plain DROP INDEX is atomic across the shards, and the lock timeout keeps it from blocking traffic.
		for current := tokens.readToken(); current.kind != tokenEnd; current = tokens.readToken() {
			if current.isWord("concurrently") {
				p.DDL.SQL = p.SQL[:current.start] + p.SQL[tokens.offset:]
				break
			}
		}
	}
	return p.DDL.planSharedTime(&analyzer{schema: p.schema, searchPath: searchPath}, statement, table)
}

// listRowExpressions returns the expressions whose values command of ALTER TABLE stores in the existing rows.
func listRowExpressions(command *pg.AlterTableCmd) []*pg.Node {
	if command.Subtype == pg.AlterTableType_AT_SetExpression {
		return []*pg.Node{command.Def}
	}
	column := command.Def.GetColumnDef()
	expressions := []*pg.Node{column.GetRawDefault()} // It is the USING of ALTER COLUMN ... TYPE.
	for _, node := range column.GetConstraints() {
		if clause := node.GetConstraint(); clause.Contype != pg.ConstrType_CONSTR_CHECK {
			expressions = append(expressions, clause.RawExpr)
		}
	}
	return expressions
}

const fillByUpdateHint = "add a column without that expression, and fill it by UPDATE"

// inspectCalls applies the rules for a query's functions to expressions, of which the catalogs may keep no trace.
func (d *DDL) inspectCalls(tables *schema, expressions []*pg.Node) {
	a := &analyzer{schema: tables}
	walkNodes(func(node *pg.Node) bool {
		call := node.GetFuncCall()
		if fields := node.GetColumnRef().GetFields(); len(fields) > 1 { // It can be a call in attribute notation.
			d.CallsUserFunction = true
			if function := tables.functions[getString(fields[len(fields)-1])]; function != nil && function.takesRow {
				call = &pg.FuncCall{Funcname: fields[len(fields)-1:]}
			}
		}
		if call == nil {
			return true
		}
		name, function := getString(call.Funcname[len(call.Funcname)-1]), tables.findUserFunction(call)
		d.CallsUserFunction = d.CallsUserFunction || function != nil || tables.classifyFunction(call) == classUnknown
		// As in a default, an extension's compiled function is trusted to read no table.
		if function != nil && !strings.HasSuffix(function.refusalCause, compiledFunctionCause) {
			a.addHiddenSQL(&function.hiddenSQL, "function "+name)
			a.recordRefusal(tables.checkStoredConversions(function))
		}
		a.recordRefusal(checkBuiltinFunction(name))
		if a.inspectNotification(call); a.effects.CanNotify() {
			a.recordRefusal(newRefusal("Notify in a statement of its own.", "function %s can notify, which every shard would repeat", name))
		}
		return true
	}, expressions...)
	d.calledEffects.addEffects(a.effects, "")
	if a.err != nil && d.Refusal == nil {
		d.Refusal = newRefusal(fillByUpdateHint, "%s", a.err.Message)
	}
}

// checkDDLNames refuses temporary objects and pgrekey's own.
func checkDDLNames(statement *pg.Node, sql string) *Error {
	created := cmp.Or(statement.GetCreateStmt().GetRelation(), statement.GetViewStmt().GetView(), statement.GetCreateSeqStmt().GetSequence())
	isTemporary, tokens := created.GetRelpersistence() == "t", lexer{sql: sql}
	for current := tokens.readToken(); current.kind != tokenEnd; current = tokens.readToken() {
		if current.kind != tokenWord && current.text[0] != '"' {
			continue
		}
		name := parseIdentifierToken(current)
		if isTemporary = isTemporary || name == "pg_temp"; name == "pgrekey" || strings.HasPrefix(strings.TrimLeft(name, "!~"), "pgrekey_") {
			return newRefusal("Use another name.", "name %q is reserved for pgrekey", name)
		}
	}
	if isTemporary {
		return newRefusal("Use an ordinary table, or WITH.", "temporary objects are not supported: they exist in one pooled connection")
	}
	return nil
}

var serialTypes = []string{"smallserial", "serial2", "serial", "serial4", "bigserial", "serial8"}

// findNonAdditivePart names command of ALTER TABLE, unless a move can follow it.
func (s *schema) findNonAdditivePart(command *pg.AlterTableCmd) string {
	switch command.Subtype {
	case pg.AlterTableType_AT_ColumnDefault, pg.AlterTableType_AT_AddConstraint, pg.AlterTableType_AT_ValidateConstraint,
		pg.AlterTableType_AT_SetStatistics:
		return ""
	case pg.AlterTableType_AT_AddColumn:
		column := command.Def.GetColumnDef()
		if slices.Contains(serialTypes, getBuiltinName(column.TypeName.Names)) || slices.ContainsFunc(column.Constraints, s.computesRowValues) {
			return `column "` + column.Colname +
				`" has a volatile default or is generated, which rewrites the table with other values in each layout, so it`
		}
		return ""
	case pg.AlterTableType_AT_DropColumn:
		return "DROP COLUMN"
	case pg.AlterTableType_AT_AlterColumnType:
		return "ALTER COLUMN ... TYPE"
	case pg.AlterTableType_AT_SetNotNull:
		return "SET NOT NULL"
	}
	return "this form of ALTER TABLE"
}

// computesRowValues reports whether a clause of ADD COLUMN gives each existing row a value of its own.
func (s *schema) computesRowValues(node *pg.Node) bool {
	clause := node.GetConstraint()
	return clause.Contype == pg.ConstrType_CONSTR_IDENTITY || clause.Contype == pg.ConstrType_CONSTR_GENERATED ||
		clause.Contype == pg.ConstrType_CONSTR_DEFAULT && s.containsClass([]*pg.Node{clause.RawExpr}, classVolatile)
}
