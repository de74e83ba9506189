package sqlroute

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// SetConstraintsTag is the Plan.CommandTag of SET CONSTRAINTS. Plan.Name is its first constraint, or empty for ALL.
const SetConstraintsTag = "SET CONSTRAINTS"

// classifyUtility fills the plan of a statement that the router handles itself, or refuses it.
func (p *Plan) classifyUtility(statement *pg.Node) *Error {
	switch typed := statement.GetNode().(type) {
	case nil:
		p.Kind = KindEmpty
	case *pg.Node_TransactionStmt:
		return p.classifyTransaction(typed.TransactionStmt)
	case *pg.Node_VariableSetStmt:
		return p.classifySet(typed.VariableSetStmt)
	case *pg.Node_ConstraintsSetStmt:
		p.Kind, p.CommandTag = KindSetTransaction, SetConstraintsTag
		if constraints := typed.ConstraintsSetStmt.Constraints; len(constraints) > 0 {
			p.Name = constraints[0].GetRangeVar().GetRelname()
		}
	case *pg.Node_VariableShowStmt:
		p.Kind, p.CommandTag, p.Name = KindShow, "SHOW", strings.ToLower(typed.VariableShowStmt.Name)
	case *pg.Node_DiscardStmt:
		p.Kind, p.CommandTag = KindNoOperation, strings.ReplaceAll(typed.DiscardStmt.Target.String(), "_", " ")
		if typed.DiscardStmt.Target == pg.DiscardMode_DISCARD_ALL {
			p.Kind = KindDiscardAll
		}
	case *pg.Node_DeallocateStmt:
		p.Kind, p.CommandTag, p.Name = KindDeallocate, "DEALLOCATE", typed.DeallocateStmt.Name
		if p.Name == "" {
			p.CommandTag = "DEALLOCATE ALL"
		}
	case *pg.Node_UnlistenStmt:
		p.Kind, p.CommandTag, p.Name = KindUnlisten, "UNLISTEN", typed.UnlistenStmt.Conditionname
	case *pg.Node_ListenStmt:
		p.Kind, p.CommandTag, p.Name = KindListen, "LISTEN", typed.ListenStmt.Conditionname
	case *pg.Node_NotifyStmt:
		p.classifyNotify(typed.NotifyStmt)
	case *pg.Node_VacuumStmt:
		return p.classifyVacuum(typed.VacuumStmt)
	case *pg.Node_ClosePortalStmt:
		p.Kind, p.CommandTag, p.Name = KindCloseCursor, "CLOSE CURSOR", typed.ClosePortalStmt.Portalname
		if p.Name == "" {
			p.CommandTag = "CLOSE CURSOR ALL"
		}
	case *pg.Node_DeclareCursorStmt:
		p.classifyDeclare(typed.DeclareCursorStmt)
	case *pg.Node_FetchStmt:
		p.classifyFetch(typed.FetchStmt)
	default:
		return refuseUtility(statement, p.SQL)
	}
	return nil
}

func refuseUtility(statement *pg.Node, sql string) *Error {
	switch statement.GetNode().(type) {
	case *pg.Node_PrepareStmt, *pg.Node_ExecuteStmt:
		return newRefusal("Use the driver's prepared statements.", "PREPARE and EXECUTE are not supported in SQL")
	case *pg.Node_MergeStmt:
		return newRefusal("Use INSERT ... ON CONFLICT.", "MERGE is not supported by the router")
	case *pg.Node_DoStmt, *pg.Node_CallStmt:
		return newRefusal("Send the statements themselves.", "DO and CALL are not supported: the router cannot see which rows they use")
	case *pg.Node_LockStmt:
		return newRefusal("Lock rows with SELECT ... FOR UPDATE.", "LOCK is not supported: a table lock exists on only one shard")
	}
	tokens := lexer{sql: sql}
	return newRefusal("Run it on every shard as the administrator, while no move is running.",
		"this %s statement is not supported: it is a maintenance command, stores a query's rows, or concerns more than the schema",
		strings.ToUpper(tokens.readToken().text))
}

var transactionCommands = map[pg.TransactionStmtKind]struct {
	kind Kind
	tag  string
}{
	pg.TransactionStmtKind_TRANS_STMT_BEGIN:       {KindBegin, "BEGIN"},
	pg.TransactionStmtKind_TRANS_STMT_START:       {KindBegin, "START TRANSACTION"},
	pg.TransactionStmtKind_TRANS_STMT_COMMIT:      {KindCommit, "COMMIT"},
	pg.TransactionStmtKind_TRANS_STMT_ROLLBACK:    {KindRollback, "ROLLBACK"},
	pg.TransactionStmtKind_TRANS_STMT_SAVEPOINT:   {KindSavepoint, "SAVEPOINT"},
	pg.TransactionStmtKind_TRANS_STMT_RELEASE:     {KindRelease, "RELEASE"},
	pg.TransactionStmtKind_TRANS_STMT_ROLLBACK_TO: {KindRollbackTo, "ROLLBACK"},
}

func (p *Plan) classifyTransaction(statement *pg.TransactionStmt) *Error {
	command, isSupported := transactionCommands[statement.Kind]
	if !isSupported {
		return newRefusal("Use COMMIT or ROLLBACK.", "prepared transactions are not supported: they would block a cut indefinitely")
	}
	p.Kind, p.CommandTag, p.Name, p.IsChained = command.kind, command.tag, statement.SavepointName, statement.Chain
	p.setTransactionModes(listTransactionModes(statement.Options))
	return nil
}

// listTransactionModes returns the modes of BEGIN or SET TRANSACTION as the settings that they stand for.
func listTransactionModes(options []*pg.Node) []Setting {
	modes := make([]Setting, len(options))
	for index, option := range options {
		constant := option.GetDefElem().GetArg().GetAConst()
		modes[index] = Setting{Name: option.GetDefElem().GetDefname(), Value: "off"}
		if constant.GetSval() != nil {
			modes[index].Value = constant.GetSval().Sval
		} else if constant.GetIval().GetIval() != 0 {
			modes[index].Value = "on"
		}
	}
	return modes
}

// ApplyAccessMode returns whether a transaction is read-only after the statement, if wasReadOnly before it.
func (p *Plan) ApplyAccessMode(wasReadOnly bool) bool {
	return p.IsReadOnly || wasReadOnly && !p.namesAccessMode
}

func (p *Plan) setTransactionModes(modes []Setting) {
	for _, mode := range modes {
		switch mode.Name {
		case "transaction_isolation":
			p.IsolationLevel = strings.ToLower(mode.Value)
		case "transaction_deferrable":
			p.IsDeferrable = slices.Contains(trueValues, strings.ToLower(mode.Value))
		case "transaction_read_only":
			p.IsReadOnly = slices.Contains(trueValues, strings.ToLower(mode.Value))
			p.namesAccessMode = !mode.IsReset
		}
	}
}
