package sqlroute

import (
	"cmp"
	"fmt"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
)

// The queries of pg_dump run on one shard. This file makes its catalogs describe the schema as the application declared it.
// See journal/cursors-and-dumps.md.

const isApplicationName = " !~ '^[!~]?pgrekey_'"

const accessShareLockMode = 1

// dumpedRowConditions has, by catalog, the condition that hides the objects of pgrekey outside its schemas. %[1]s qualifies a column.
var dumpedRowConditions = map[string]string{
	"pg_trigger":       "%[1]stgname" + isApplicationName,
	"pg_event_trigger": "%[1]sevtname" + isApplicationName,
	"pg_publication":   "%[1]spubname" + isApplicationName,
	"pg_index":         "(SELECT relname FROM pg_catalog.pg_class AS own WHERE own.oid = %[1]sindexrelid)" + isApplicationName,
}

// dumpedValues has the replacement of each catalog column that pgrekey can have changed. %[1]s qualifies a column.
var dumpedValues = map[string]string{
	// pg_dump omits the contents of a schema whose name starts with pg_.
	"nspname":        "CASE WHEN %[1]snspname IN ('pgrekey', 'pgrekey_override') THEN ('pg_' || %[1]snspname)::name ELSE %[1]snspname END",
	"seqincrement":   "(pgrekey.find_declared_sequence(%[1]sseqrelid)).increment",
	"seqmax":         "(pgrekey.find_declared_sequence(%[1]sseqrelid)).max_value",
	"seqstart":       "(pgrekey.find_declared_sequence(%[1]sseqrelid)).start_value",
	"relreplident":   `COALESCE(translate(left(pgrekey.find_declared_identity(%[1]soid), 1), 'DFNU', 'dfni')::"char", %[1]srelreplident)`,
	"indisreplident": "COALESCE(pgrekey.is_declared_identity(%[1]sindrelid, %[1]sindexrelid), %[1]sindisreplident)",
	"convalidated":   "COALESCE((pgrekey.find_declared_constraint(%[1]soid) ->> 'is_validated')::boolean, %[1]sconvalidated)",
	"datacl":         "pgrekey.remove_own_grants(%[1]sdatacl)",
	"nspacl":         "pgrekey.remove_own_grants(%[1]snspacl)",
	"proacl":         "pgrekey.remove_own_grants(%[1]sproacl)",
	"relacl":         "pgrekey.remove_own_grants(%[1]srelacl)",
}

var errDataDump = newRefusal("Pass --schema-only. Read the rows with COPY in an ordinary session, or back up each shard.",
	"a session of pg_dump can read only the system catalogs, because it uses one shard")

// RewriteDumpStatement returns the text that a shard runs for sql, one statement of pg_dump.
func (p *Planner) RewriteDumpStatement(sql string) (string, error) {
	if err := checkNesting(sql); err != nil {
		return "", err
	}
	release, err := p.reserveTrees(sql, rewriteBytesPerToken)
	if err != nil {
		return "", err
	}
	defer release()
	statement, err := parseStatement(sql)
	rewriter := dumpRewriter{analyzer: &analyzer{err: err}}
	switch statement.GetNode().(type) {
	case *pg.Node_VariableSetStmt, *pg.Node_VariableShowStmt:
	case *pg.Node_LockStmt:
		if statement.GetLockStmt().Mode != accessShareLockMode {
			rewriter.recordRefusal(errDataDump)
		}
	case *pg.Node_TransactionStmt:
		rewriter.recordRefusal((&Plan{}).classifyTransaction(statement.GetTransactionStmt()))
	case *pg.Node_SelectStmt, *pg.Node_PrepareStmt, *pg.Node_ExecuteStmt:
		walkNodes(rewriter.checkNode, statement)
		if walkNodes(rewriter.rewriteNode, statement); rewriter.isChanged {
			sql = rewriter.formatTree(statement)
		}
	default:
		rewriter.recordRefusal(errDataDump)
	}
	if rewriter.err != nil {
		return "", rewriter.err
	}
	return sql, nil
}

type dumpRewriter struct {
	*analyzer

	isChanged bool
}

// checkNode is a visitor that refuses whatever can read or write the rows of an application table.
func (r *dumpRewriter) checkNode(node *pg.Node) bool {
	table, call := node.GetRangeVar(), node.GetFuncCall()
	name := getBuiltinName(call.GetFuncname())
	switch {
	case table != nil && !isCatalogRelation(table), isQuery(node) && node.GetSelectStmt() == nil, node.GetMergeStmt() != nil,
		hasIntoClause(node.GetSelectStmt()), name == nextvalName,
		call != nil && getBuiltinClasses()[builtinName{name: name}] == classUnknown:
		r.recordRefusal(errDataDump)
	case name != "set_config":
		r.recordRefusal(checkBuiltinFunction(name))
	}
	return true
}

func hasIntoClause(query *pg.SelectStmt) bool {
	return query != nil && (query.IntoClause != nil || hasIntoClause(query.Larg))
}

func (r *dumpRewriter) rewriteNode(node *pg.Node) bool {
	table, name := node.GetRangeVar(), deriveColumnName(node)
	switch target := node.GetResTarget(); {
	case target != nil && target.Name == "" && !isStar(target.Val):
		target.Name = deriveColumnName(target.Val)
		return true
	case dumpedRowConditions[table.GetRelname()] != "":
		alias := cmp.Or(table.Alias.GetAliasname(), table.Relname)
		condition := fmt.Sprintf(dumpedRowConditions[table.Relname], sqltext.QuoteIdentifier(alias)+".")
		r.restrictRelation(&relation{fromItem: node}, "pgrekey_"+alias, condition)
	case node.GetColumnRef() != nil && dumpedValues[name] != "":
		qualifier := ""
		if fields := node.GetColumnRef().Fields; len(fields) > 1 {
			qualifier = sqltext.QuoteIdentifier(getString(fields[len(fields)-2])) + "."
		}
		node.Node = r.parseExpression(fmt.Sprintf(dumpedValues[name], qualifier)).GetNode()
	case name == "pg_get_constraintdef" && len(node.GetFuncCall().GetArgs()) > 0:
		node.Node = r.parseExpression(fmt.Sprintf("COALESCE(pgrekey.find_declared_constraint%s ->> 'definition', %s)",
			r.formatExpression(node.GetFuncCall().Args[0]), r.formatExpression(node))).GetNode()
	default:
		return true
	}
	r.isChanged = true
	return false
}
