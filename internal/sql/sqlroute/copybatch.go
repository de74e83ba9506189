package sqlroute

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/sql/storedcode"
)

// PostgreSQL fires the AFTER triggers of a COPY after its last row, and the router's batches fire them after each batch.
// The order matters only if one of the two phases writes a table that the other reads.

// tableAccess has the root names of the tables that some code reads and writes.
type tableAccess struct {
	reads, writes  []string
	hasUnknownCode bool
}

// addFiredCode adds the uses of fired, and of the code that its writes can run.
func (t *tableAccess) addFiredCode(index *effectIndex, fired firedCode) {
	_, writes := index.collectFiredEffects(fired)
	reached := []firedCode{fired}
	for _, event := range writes {
		reached, t.writes = append(reached, index.ofEvent[event]...), appendDistinct(t.writes, event.rootName)
	}
	for _, nested := range reached {
		if nested.code == nil {
			continue
		}
		t.hasUnknownCode = t.hasUnknownCode || nested.code.UnsafeCause != ""
		if nested.code.UnsafeCause != "" {
			t.reads = appendDistinct(t.reads, nested.code.listDynamicReads()...)
		}
		for _, use := range nested.code.Uses {
			if !use.IsInsert {
				t.reads = appendDistinct(t.reads, use.Table.GetRootName())
			}
		}
	}
}

func (t *tableAccess) readsWritesOf(other *tableAccess) bool {
	return slices.ContainsFunc(t.reads, func(name string) bool { return slices.Contains(other.writes, name) })
}

// addRowTriggers sets NeedsAllRows and batchRefusal for the AFTER ROW triggers and the statement triggers of table.
// Unknown code is usually an audit trigger, so only its visible reads are refused.
func (c *Copy) addRowTriggers(index *effectIndex, table *catalog.Table) {
	insertion := tableAccess{writes: []string{table.GetRootName()}}
	var triggers []firedCode
	for _, fired := range index.ofEvent[tableEvent{table.GetRootName(), catalog.EventInsert}] {
		switch {
		case fired.code == nil, fired.code.Kind == "rule":
		case fired.code.Kind == "trigger" && !fired.code.IsBeforeRow:
			triggers = append(triggers, fired)
		default:
			insertion.addFiredCode(index, fired)
		}
	}
	for _, fired := range triggers {
		var access tableAccess
		access.addFiredCode(index, fired)
		dependsOnOrder := access.readsWritesOf(&insertion) || insertion.readsWritesOf(&access)
		c.NeedsAllRows = c.NeedsAllRows || dependsOnOrder || access.hasUnknownCode
		switch code := fired.code; {
		case !dependsOnOrder, (code.IsDeferrable || code.isStatementTrigger()) && !code.canWrite():
		case code.IsDeferrable:
			c.deferrableTriggers = append(c.deferrableTriggers, code)
		default:
			c.batchRefusal = newBatchRefusal(code)
		}
	}
}

// firesOnlyIdempotentCode reports whether the triggers and rules of the tables that code updates may run once for each batch.
func (s *schema) firesOnlyIdempotentCode(code *CodeEffects) bool {
	for _, use := range code.Uses {
		for _, fired := range s.effects.ofEvent[tableEvent{use.Table.GetRootName(), catalog.EventUpdate}] {
			if use.IsWrite && !use.IsInsert && fired.code != nil && (fired.code.Kind == "trigger" || fired.code.Kind == "rule") &&
				!storedcode.NewAnalyzer(s.tables, s.definitions).Summarize(fired.code.ImplicitCode).IsIdempotent() {
				return false
			}
		}
	}
	return true
}

func newBatchRefusal(trigger *CodeEffects) *Error {
	return newRefusal("Divide the rows among several COPY statements.",
		"trigger %s of table %s must run after the last row of a COPY, but this one is too large for one batch", trigger.Name, trigger.Table)
}

// isDeferredAfter reports whether the deferrable trigger c waits for the commit after statements, which can have SET CONSTRAINTS.
func (c *CodeEffects) isDeferredAfter(statements []string) bool {
	isDeferred := c.IsInitiallyDeferred
	isNamed := func(name *pg.Node) bool { return name.GetRangeVar().GetRelname() == c.Name }
	for _, sql := range statements {
		node, _ := parseStatement(sql) // The planner has parsed it before.
		if command := node.GetConstraintsSetStmt(); command != nil && (command.Constraints == nil || slices.ContainsFunc(command.Constraints, isNamed)) {
			isDeferred = command.Deferred
		}
	}
	return isDeferred
}

// CheckBatches refuses a COPY with several batches if its triggers can then have another effect.
// statements has the transaction's commands that set modes.
func (c *Copy) CheckBatches(statements ...string) error {
	if c.batchRefusal != nil {
		return c.batchRefusal
	}
	for _, trigger := range c.deferrableTriggers {
		if !trigger.isDeferredAfter(statements) {
			return newBatchRefusal(trigger)
		}
	}
	return nil
}

func (i *effectIndex) hasInsertStatementTrigger(table *catalog.Table) bool {
	return slices.ContainsFunc(i.ofEvent[tableEvent{table.GetRootName(), catalog.EventInsert}], func(fired firedCode) bool {
		return fired.code != nil && fired.code.isStatementTrigger()
	})
}
