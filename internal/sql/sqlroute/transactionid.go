package sqlroute

import (
	"regexp"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// Each shard gives a transaction its own ID. So stored code that reads the ID gets the wrappers of
// timewrapper.go, through which a router shares one ID with the other shards. See journal/decisions/transaction-id.md.

// idWrapperMarker is wrapperMarker for the wrapper of a transaction ID.
const idWrapperMarker = "pgrekey_id_wrapper"

// idTypeNames has the result type of each function that reads the transaction ID.
var idTypeNames = map[string]string{
	"txid_current": "int8", "txid_current_if_assigned": "int8", "pg_current_xact_id": "xid8", "pg_current_xact_id_if_assigned": "xid8",
}

const idFunctionText = `(?:txid_current|pg_current_xact_id)(?:_if_assigned)?`

var (
	idCallPattern = regexp.MustCompile(`(?i)\b` + idFunctionText + `"?\s*\(`)
	// serverIDPattern matches, in the result of normalizeCode, the other sources and consumers of a server's transaction IDs.
	serverIDPattern = regexp.MustCompile(`[ .](xmin|xmax|txid_status|pg_xact_\w+|(txid|pg)_\w*snapshot\w*) `)
)

// IDReads describes how a statement and its code read the transaction ID.
type IDReads struct {
	// IsRead is true if there is any read.
	IsRead bool
	// unwrappedRead describes a read without a wrapper, and serverUse a match of serverIDPattern. Each is empty if there is none.
	unwrappedRead, serverUse string
	// isUnwrappable is true if a called function keeps an unwrappedRead after WrapTimeReads.
	isUnwrappable bool
}

// ExplainShardRead describes why the code needs the ID of its own shard, or returns "".
func (r *IDReads) ExplainShardRead() string {
	if r.IsRead && r.unwrappedRead == "" {
		return r.serverUse
	}
	return r.unwrappedRead
}

// scanIDReads takes a result of normalizeCode.
func scanIDReads(text string) (reads IDReads) {
	if idCallPattern.MatchString(text) {
		reads.unwrappedRead = "reads the transaction ID without a wrapper"
	}
	if serverIDPattern.MatchString(text) {
		reads.serverUse = "can compare the transaction ID with those of its shard"
	}
	reads.IsRead = reads.unwrappedRead != "" || strings.Contains(text, idWrapperMarker)
	return reads
}

// hasUnwrappableIDRead takes the body of a function.
func hasUnwrappableIDRead(body string) bool {
	return idCallPattern.MatchString(body) && idCallPattern.MatchString(normalizeCode(wrapTimeReads(body, false, false)))
}

// ExplainShardIDRead is IDReads.ExplainShardRead for the functions that fill the rows, after the migration has wrapped them.
func (d *DDL) ExplainShardIDRead() string {
	reads := d.calledEffects.TransactionID
	if !reads.isUnwrappable {
		reads.unwrappedRead = ""
	}
	return reads.ExplainShardRead()
}

// getIDTypeName returns the result type of node if that is a call that reads the transaction ID, or "".
func getIDTypeName(node *pg.Node) string {
	if call := node.GetFuncCall(); len(call.GetArgs()) == 0 {
		return idTypeNames[getBuiltinName(call.GetFuncname())]
	}
	return ""
}

// inspectIDRead records a statement's own read, whose result must be the ID that stored code gets.
func (a *analyzer) inspectIDRead(call *pg.FuncCall) {
	if name := getBuiltinName(call.GetFuncname()); idTypeNames[name] != "" && (a.schema.effects.total.TransactionID.IsRead || a.schema.hasIDFunction) {
		a.effects.addEffects(Effects{TransactionID: IDReads{IsRead: true, unwrappedRead: "calls " + name}}, "the statement")
	}
}
