package sqlroute

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// The router omits some of the fence's work for a statement whose text shows all that it does. See journal/decisions/fence-cost.md.

// IsCodeFree reports whether the statement is a read or a write of sharded tables that runs no trigger, rule or user's function
// other than in a constraint, an index or a default that writes nothing, and neither reads nor changes the state of its session.
func (p *Plan) IsCodeFree() bool { return p.query != nil && p.query.isCodeFree }

// inspectCodeFreedom completes the analysis of statement.
func (p *Plan) inspectCodeFreedom(statement *pg.Node, a *analyzer) {
	q, effects := p.query, &p.query.effects
	isActive := func(fired firedCode) bool {
		return fired.code != nil && (fired.code.canWrite() || !slices.Contains([]string{"constraint", "index", defaultKind}, fired.code.Kind))
	}
	q.isCodeFree = (p.Kind == KindRead || p.Kind == KindWrite) && !q.writesReferenceTable && !q.readsReferenceTable && !q.callsNextval &&
		!q.dependence.usesDefinitions && !q.dependence.reachesStoredCode && !q.dependence.hasDeferrableCode && !p.ChangesSettings() &&
		!effects.HasUnknownCode && !effects.ReadsSequenceState && !effects.ReadsBackendIdentity() && !effects.TransactionID.IsRead &&
		!effects.CanNotify() && effects.ReadSettings == nil && effects.LocalSettings == nil && p.schema.implicitCode[""] == nil &&
		!slices.ContainsFunc(effects.writes, func(event tableEvent) bool { return slices.ContainsFunc(p.schema.effects.ofEvent[event], isActive) })
	if !q.isCodeFree || statement.GetUpdateStmt() == nil || a.writeCount != 1 {
		return
	}
	table := a.writtenTable
	isAssigned := func(name string) bool { return slices.Contains(q.assignedColumns, name) }
	canChange := func(write indexedWrite) bool {
		usesWholeRow := strings.Contains(write.index.FormatExpressionList()+write.index.Predicate, ".*")
		return usesWholeRow || slices.ContainsFunc(table.ListIndexInputs(write.index), isAssigned)
	}
	// A row that changes its partition brings new values to the indexes there.
	q.keepsUniqueValues = !table.IsPartitioned && !slices.ContainsFunc(q.indexedWrites, canChange) &&
		!slices.ContainsFunc(table.Columns, func(column catalog.Column) bool {
			return column.IsGenerated || isAssigned(column.Name) && column.FormatRangeViolation() != "" // The row trigger checks that value.
		})
}
