package sqlroute

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
)

// The queries of pg_dump run on one shard. This file makes its catalogs describe the schema as the application declared it.
// See journal/decisions/cursors-and-dumps.md.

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

var errDataDump = newRefusal("Omit --jobs, or use another application_name.",
	"a session of pg_dump can read only the system catalogs, and rows by COPY or a cursor")

// sequenceQueryPattern is how pg_dump reads a sequence unless both it and the server have version 18.
var sequenceQueryPattern = regexp.MustCompile(`^SELECT last_value, is_called FROM ((?:"(?:[^"]|"")+"|\w+)\.(?:"(?:[^"]|"")+"|\w+))$`)

// sequencePositionFormat is a FROM item with the position in $1 of the sequence whose OID is %s.
const sequencePositionFormat = `pg_catalog.jsonb_to_record($1::pg_catalog.jsonb OPERATOR(pg_catalog.->)
	(pg_catalog.pg_identify_object(1259, %s, 0)).identity) AS pgrekey_position (last_value bigint, is_called boolean)`

// DumpStatement is one statement of pg_dump.
type DumpStatement struct {
	// SQL is the text that a shard runs, unless ReadsRows.
	SQL string
	// ReadsRows is true for a statement that runs as in an ordinary session.
	ReadsRows bool
	// ReadsSequences is true if SQL has a parameter: a JSON object with the last_value and is_called of each sequence, by its qualified name.
	ReadsSequences  bool
	EndsTransaction bool
}

// RewriteDumpStatement classifies sql.
func (p *Planner) RewriteDumpStatement(sql string) (DumpStatement, error) {
	if match := sequenceQueryPattern.FindStringSubmatch(sql); match != nil { // The sequence itself checks the privilege.
		return DumpStatement{ReadsSequences: true, SQL: "SELECT pgrekey_position.* FROM (SELECT last_value, is_called, log_cnt FROM " + match[1] +
			") AS own, " + fmt.Sprintf(sequencePositionFormat, sqltext.QuoteLiteral(match[1])+"::pg_catalog.regclass") +
			" WHERE pgrekey_position.is_called IS NOT NULL"}, nil
	}
	if err := checkNesting(sql); err != nil {
		return DumpStatement{}, err
	}
	release, err := p.reserveTrees(sql, rewriteBytesPerToken)
	if err != nil {
		return DumpStatement{}, err
	}
	defer release()
	statement, err := parseStatement(sql)
	rewriter := dumpRewriter{analyzer: &analyzer{err: err}}
	switch statement.GetNode().(type) {
	case *pg.Node_VariableSetStmt, *pg.Node_VariableShowStmt:
	case *pg.Node_CopyStmt, *pg.Node_DeclareCursorStmt, *pg.Node_FetchStmt, *pg.Node_ClosePortalStmt:
		rewriter.dumped.ReadsRows = true
	case *pg.Node_LockStmt:
		if statement.GetLockStmt().Mode != accessShareLockMode {
			rewriter.recordRefusal(errDataDump)
		}
	case *pg.Node_TransactionStmt:
		plan := &Plan{}
		rewriter.recordRefusal(plan.classifyTransaction(statement.GetTransactionStmt()))
		rewriter.dumped.EndsTransaction = plan.Kind == KindCommit || plan.Kind == KindRollback
	case *pg.Node_SelectStmt, *pg.Node_PrepareStmt, *pg.Node_ExecuteStmt:
		if with := statement.GetSelectStmt().GetWithClause(); with.GetRecursive() {
			for _, query := range with.Ctes {
				rewriter.recursiveNames = append(rewriter.recursiveNames, query.GetCommonTableExpr().GetCtename())
			}
		}
		walkNodes(rewriter.checkNode, statement)
		if walkNodes(rewriter.rewriteNode, statement); rewriter.isChanged {
			sql = rewriter.formatTree(statement)
		}
	default:
		rewriter.recordRefusal(errDataDump)
	}
	if rewriter.err != nil {
		return DumpStatement{}, rewriter.err
	}
	rewriter.dumped.SQL = sql
	return rewriter.dumped, nil
}

type dumpRewriter struct {
	*analyzer

	// recursiveNames has the queries of a top-level WITH RECURSIVE, which hide tables in the whole statement.
	recursiveNames []string
	isChanged      bool
	dumped         DumpStatement
}

// checkNode is a visitor that refuses whatever can read or write the rows of an application table.
func (r *dumpRewriter) checkNode(node *pg.Node) bool {
	table, call := node.GetRangeVar(), node.GetFuncCall()
	name := getBuiltinName(call.GetFuncname())
	switch {
	case isSequenceDataCall(node), table != nil && table.Schemaname == "" && slices.Contains(r.recursiveNames, table.Relname):
		return false
	case table != nil && !isCatalogRelation(table), isQuery(node) && node.GetSelectStmt() == nil, node.GetMergeStmt() != nil,
		hasIntoClause(node.GetSelectStmt()), name == nextvalName,
		call != nil && getBuiltinClasses()[builtinName{name: name}] == classUnknown:
		r.recordRefusal(errDataDump)
	case name != "set_config":
		r.recordRefusal(checkBuiltinFunction(name))
	}
	return true
}

// isSequenceDataCall reports whether node is the FROM item with which pg_dump 18 reads all sequences.
func isSequenceDataCall(node *pg.Node) bool {
	functions := node.GetRangeFunction().GetFunctions()
	if len(functions) != 1 {
		return false
	}
	call := functions[0].GetList().GetItems()[0].GetFuncCall()
	return getBuiltinName(call.GetFuncname()) == "pg_get_sequence_data" && len(call.Args) == 1 && deriveColumnName(call.Args[0]) == "seqrelid"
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
	case isSequenceDataCall(node):
		query, err := parseStatement("SELECT FROM " + fmt.Sprintf(sequencePositionFormat, "seqrelid"))
		if r.recordRefusal(err); err == nil {
			node.Node, r.dumped.ReadsSequences = query.GetSelectStmt().FromClause[0].Node, true
		}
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
