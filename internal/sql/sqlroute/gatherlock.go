package sqlroute

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
)

// The final statement of a write has a later snapshot than its read, in which a primary key can name another row or none.
// So the read also returns the version of each matching row, and a statement between the two locks those rows. If one has
// another version by then, the read is repeated. The whole write thus has the effect that it has in the snapshot of its last read.

var errUnlockableRow = refuseFanOut("this join or subquery in a DELETE of a row that the UPDATE policies hide")

// formatRowVersion returns an expression whose value changes with each write of a row of the FROM item with the quoted name itemName.
func formatRowVersion(itemName string) string {
	return fmt.Sprintf("pgrekey.%s(pg_catalog.concat(%s.xmin, %[2]s.ctid))", encodeValueName, itemName)
}

// listVersionColumns returns the system columns in node if that is a result of formatRowVersion, and else nil.
func listVersionColumns(node *pg.Node) []*pg.Node {
	call := node.GetFuncCall()
	if len(call.GetFuncname()) != 2 || getString(call.Funcname[0]) != "pgrekey" || getString(call.Funcname[1]) != encodeValueName ||
		len(call.Args) != 1 || getBuiltinName(call.Args[0].GetFuncCall().GetFuncname()) != "concat" {
		return nil
	}
	return call.Args[0].GetFuncCall().GetArgs()
}

// detachRowVersions moves the system columns of each row version in statement from the trace to g.rowVersions.
func (g *gatherPlanner) detachRowVersions(statement *pg.Node) {
	walkNodes(func(node *pg.Node) bool {
		for _, column := range listVersionColumns(node) {
			for _, item := range g.trace.columns[column].sources {
				g.rowVersions[item] = node
			}
			delete(g.trace.columns, column)
		}
		return true
	}, statement)
}

// planTargetLock returns the query that locks the target's rows. It has those of conjuncts that can select its shards,
// but not yet the condition on the matching primary keys.
func (g *gatherPlanner) planTargetLock(statement *pg.Node, conjuncts []*pg.Node) *pg.SelectStmt {
	var values []string
	for _, column := range g.top.scope.listPrimaryKey(g.top.scope.relations[0]) {
		values = append(values, fmt.Sprintf("pgrekey.%s(%s)", encodeValueName, column))
	}
	strength := "NO KEY UPDATE"
	if statement.GetDeleteStmt() != nil {
		strength = "UPDATE"
	}
	lock := g.parseExpression(fmt.Sprintf("(SELECT %s, %s FOR %s)", strings.Join(values, ", "), g.formatTargetVersion(), strength)).
		GetSubLink().GetSubselect().GetSelectStmt()
	target := g.makeTargetItem(getWriteClauses(statement))
	lock.FromClause = []*pg.Node{target}
	for _, conjunct := range conjuncts {
		if g.isSelfContained(target, conjunct) && !containsNode(func(node *pg.Node) bool { return node.GetSubLink() != nil }, conjunct) {
			addConjunct(&lock.WhereClause, proto.CloneOf(conjunct))
		}
	}
	return lock
}

// formatRecentLock returns g.targetLock with a condition on the age of the row in place of its last, that on the matching primary keys.
func (g *gatherPlanner) formatRecentLock() string {
	lock := proto.CloneOf(g.targetLock)
	conjuncts := listConjuncts(lock.WhereClause)
	// A statement on several shards may read a system column only in the calls of formatRowVersion.
	lock.WhereClause = g.parseExpression(fmt.Sprintf("pgrekey.%s(pg_catalog.concat(pg_catalog.age(%s.xmin) <= 0)) = 't'",
		encodeValueName, sqltext.QuoteIdentifier(g.top.scope.sources[0].name)))
	for _, conjunct := range conjuncts[:len(conjuncts)-1] {
		addConjunct(&lock.WhereClause, conjunct)
	}
	lock.TargetList, lock.LockingClause[0].GetLockingClause().WaitPolicy = nil, pg.LockWaitPolicy_LockWaitSkip
	return g.formatTree(wrapSelect(lock))
}

// targetLocks is the state of a write's row locks. Each key has the primary key and the version of a row.
type targetLocks struct {
	// isLocked has each version that a lock statement has requested or returned, and is true for the latter.
	isLocked map[string]bool
	// unlockedKeys has the matching rows of the latest read that are not in isLocked.
	unlockedKeys []string
}

func formatVersionKey(values [][]byte) string { return string(bytes.Join(values, []byte{0})) }

// addTargetRow records a matching row of the read, and reports whether the write can change it.
func (g *Gather) addTargetRow(values [][]byte) (isWritable bool, err error) {
	key := formatVersionKey(values)
	isLocked, isRequested := g.isLocked[key]
	switch {
	case !isRequested:
		g.unlockedKeys = append(g.unlockedKeys, key)
	case !isLocked && g.plan.CommandTag == "DELETE":
		return false, errUnlockableRow
	}
	// A version that outlasts a lock statement which did not return it is hidden by a policy for UPDATE.
	return isLocked || !isRequested, nil
}

// NeedsLock reports whether FormatLock, AddLockedRow and FinishLock must follow FinishRead.
func (g *Gather) NeedsLock() bool { return len(g.unlockedKeys) > 0 }

// FormatLock returns the statement that locks the matching rows of a write.
func (g *Gather) FormatLock() (sql string, values [][]byte) {
	for _, key := range g.unlockedKeys {
		g.isLocked[key] = false
	}
	return g.formatSQL(g.lockSQL), g.formatArrays()
}

// FormatRecentLock returns a statement that can precede a read. It locks the recently written rows that can match, and waits for none.
func (g *Gather) FormatRecentLock() (sql string, values [][]byte) {
	return g.formatSQL(g.recentLockSQL), g.formatArrays()
}

// AddLockedRow adds a row of FormatLock, in text format.
func (g *Gather) AddLockedRow(row [][]byte) { g.isLocked[formatVersionKey(row)] = true }

// FinishLock reports whether every matching row is locked in the version of the read. If not, the caller must repeat the read.
func (g *Gather) FinishLock() bool {
	g.readCount = 0
	return !slices.ContainsFunc(g.unlockedKeys, func(key string) bool { return !g.isLocked[key] })
}
