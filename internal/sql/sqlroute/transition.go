package sqlroute

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// A statement trigger fires on each shard of its statement, and for each batch of a COPY, with only those rows in its transition
// tables. That is harmless if it only checks and notifies, or handles each row or each shard key by itself. This file
// finds the other triggers. See journal/decisions/statement-triggers.md.

const (
	causeCombinesRows  = "combines the rows of its transition table"
	causeNotifiesOnce  = "computes a volatile notification for each statement"
	causeWritesOnce    = "writes once for each statement"
	causeGeneratesOnce = "computes a volatile value once for each statement"
	causeUpdatesOnce   = "updates a row once for each statement"
)

// unrepeatableFunctions would make the notifications of a statement trigger differ between shards, so that they are not merged.
var unrepeatableFunctions = slices.Concat(generatorFunctions, backendIdentityFunctions)

// indivisibleTrigger is a trigger whose effect can change if its statement is divided.
type indivisibleTrigger struct {
	*CodeEffects
	// cause completes the sentence "it ...".
	cause string
	// grouping has the columns within whose groups it combines rows.
	grouping []string
	// needsAssignedKey is true if grouping is the primary key, so that only a statement that assigns it makes the trigger combine rows.
	needsAssignedKey bool
	// isIdempotent is true for causeUpdatesOnce if a second update would have no further effect. Such a trigger is never refused.
	isIdempotent bool
}

func (t *indivisibleTrigger) groupsByKey(key keyspace.Key) bool {
	return !slices.ContainsFunc(key.Columns, func(column keyspace.Column) bool { return !slices.Contains(t.grouping, column.Name) })
}

func (c *CodeEffects) isStatementTrigger() bool {
	return c.Kind == "trigger" && !strings.HasPrefix(c.SQL, " FOR EACH ROW")
}

func (c *CodeEffects) canWrite() bool {
	return c.UnsafeCause != "" || slices.ContainsFunc(c.Uses, func(use TableUse) bool { return use.IsWrite })
}

// findIndivisibleTriggers returns an element for each part of code that is not known to be divisible by any key.
func (s *schema) findIndivisibleTriggers(code *CodeEffects) (triggers []indivisibleTrigger) {
	if !code.isStatementTrigger() && code.TransitionTables == nil {
		return nil
	}
	if len(code.sources) == 1 && code.UnsafeCause != "" {
		return []indivisibleTrigger{{CodeEffects: code, cause: code.UnsafeCause}}
	}
	checker := &rowwiseChecker{schema: s, tableNames: code.TransitionTables}
	for _, table := range s.listTables(func(table *catalog.Table) bool { return table.FormatName() == code.Table }) {
		checker.primaryKey = table.PrimaryKey
	}
	for _, reached := range code.sources[1:] {
		if !strings.Contains(strings.ReplaceAll(code.SQL, `"`, ""), reached.functionName+"(") {
			continue // Only the trigger's own function sees the transition tables.
		}
		if cause := explainIndivisible(code, checker, splitBody(reached.sql)); cause != "" {
			return []indivisibleTrigger{{CodeEffects: code, cause: cause}}
		}
	}
	for _, grouping := range checker.groupings {
		triggers = append(triggers, indivisibleTrigger{CodeEffects: code, cause: causeCombinesRows, grouping: grouping})
	}
	if checker.joinsByPrimaryKey {
		triggers = append(triggers, indivisibleTrigger{
			CodeEffects: code, cause: causeCombinesRows, grouping: checker.primaryKey, needsAssignedKey: true,
		})
	}
	if checker.hasUpdate { // Each updated row is on one shard, but several batches can reach it.
		isIdempotent := !checker.hasCumulativeUpdate && s.firesOnlyIdempotentCode(code)
		triggers = append(triggers, indivisibleTrigger{CodeEffects: code, cause: causeUpdatesOnce, isIdempotent: isIdempotent})
	}
	return triggers
}

// explainIndivisible returns the cause for the steps of the function of code, or "" if only checker.groupings restricts it.
func explainIndivisible(code *CodeEffects, checker *rowwiseChecker, steps []bodyStep) string {
	hasUsedTable := false
	for len(steps) > 0 {
		step, isRowwise := &steps[0], true
		switch steps = steps[1:]; {
		case checker.isUsedBy(step):
			steps, isRowwise = checker.checkStep(step, steps)
			hasUsedTable, isRowwise = true, isRowwise && code.isStatementTrigger()
		case hasUsedTable && step.containsAny("found", "row_count"):
			isRowwise = strings.Join(step.words, " ") == "if found then" && len(steps) > 0 && steps[0].raisesError()
		case code.isStatementTrigger() && code.canWrite() && checker.schema.canStepWrite(step):
			return causeWritesOnce
		case code.isStatementTrigger() && strings.Contains(code.Text, "pg_notify") && !step.startsWith("raise") &&
			step.containsAny(unrepeatableFunctions...):
			return causeNotifiesOnce
		case code.isStatementTrigger() && checker.schema.storesGeneratedValue(code, step, steps):
			return causeGeneratesOnce
		}
		if !isRowwise {
			return causeCombinesRows
		} else if checker.hasConstantGenerator && code.canWrite() {
			return causeGeneratesOnce
		}
	}
	return ""
}

// storesGeneratedValue reports whether step calls a generator, and its value can reach a row by a setting or by the steps following.
func (s *schema) storesGeneratedValue(code *CodeEffects, step *bodyStep, following []bodyStep) bool {
	if step.startsWith("raise") || !s.callsGenerator(step.sql) {
		return false
	}
	names := step.listAssignedVariables()
	if names == nil && !step.startsWith("if", "elsif", "case", "while", "for", "perform") { // A declaration starts with its variable.
		names = step.words[:1]
	}
	usesValue := func(other bodyStep) bool { return !other.startsWith("raise") && other.containsAny(names...) }
	return step.containsAny("set_config") || (code.canWrite() || strings.Contains(code.Text, "set_config")) &&
		slices.ContainsFunc(following, usesValue)
}

func (s *schema) canStepWrite(step *bodyStep) bool {
	return step.containsAny("insert", "update", "delete", "merge", "truncate", "execute", "call") ||
		slices.ContainsFunc(step.words, func(word string) bool { return s.functions[word] != nil && s.functions[word].refusalCause != "" })
}

// listIndivisibleTriggers returns those that a top-level write to table fires once, also through foreign keys, rules and other triggers.
func (s *schema) listIndivisibleTriggers(statement *pg.Node, table *catalog.Table) (fired []indivisibleTrigger) {
	if len(s.indivisibleTriggers) == 0 {
		return nil
	}
	reached := listOwnEvents(statement, table)
	assignments := slices.Concat(statement.GetUpdateStmt().GetTargetList(), statement.GetInsertStmt().GetOnConflictClause().GetTargetList())
	for next := 0; next < len(reached); next++ { //nolint:intrange // The loop appends to reached.
		for _, trigger := range s.indivisibleTriggers[reached[next].rootName] {
			isKey := func(item *pg.Node) bool { return slices.Contains(trigger.grouping, item.GetResTarget().GetName()) }
			combinesRows := !trigger.needsAssignedKey || slices.ContainsFunc(assignments, isKey)
			if combinesRows && slices.Contains(trigger.Events, reached[next].event) {
				fired = append(fired, trigger)
			}
		}
		for _, code := range s.effects.ofEvent[reached[next]] {
			if !code.runsForEachRow {
				reached = appendDistinct(reached, code.writes...)
			}
		}
	}
	return fired
}

// Division describes the parts in which a write ran.
type Division struct {
	// ShardMap is nil if the parts are batches, and not shards.
	ShardMap *shardmap.Map
	// HasRowsInSeveralParts counts the statement's own rows, and HasWritesInSeveralParts also those of its triggers.
	HasRowsInSeveralParts, HasWritesInSeveralParts bool
	// ErrorContext is the context field of a part's error, or empty.
	ErrorContext string
}

// CheckDivisible refuses a write if a trigger can have had another effect in division than in one statement.
func (p *Plan) CheckDivisible(division Division) error {
	if p.query == nil {
		return nil
	}
	if names := p.query.effects.CarriedSettings; names != nil && division.ShardMap != nil && division.HasRowsInSeveralParts {
		return newRefusal("Set it with SET LOCAL in the application, or write the rows of one shard key in each transaction.",
			"a trigger passes setting %s from row to row, which is not supported in a statement that uses several shards", names[0])
	}
	for _, trigger := range p.query.indivisibleTriggers {
		if trigger.isAffectedBy(division) {
			return trigger.newRefusal()
		}
	}
	return nil
}

func (t *indivisibleTrigger) newRefusal() error {
	return newRefusal("Write the rows of one shard key in each statement, or handle each row by itself in the trigger.",
		"trigger %s of table %s %s, which is not supported in a statement that uses several shards or batches", t.Name, t.Table, t.cause)
}

func (t *indivisibleTrigger) isAffectedBy(division Division) bool {
	if t.cause == causeUpdatesOnce {
		return division.ShardMap == nil && !t.isIdempotent
	}
	lacksKey := func(layout *shardmap.Layout) bool { return !t.groupsByKey(layout.TableKeys[t.Table]) }
	if t.grouping != nil && division.ShardMap != nil && !slices.ContainsFunc(listOwningLayouts(division.ShardMap), lacksKey) {
		return false
	}
	hasRaisedError := slices.ContainsFunc(t.sources[1:], func(reached reachedSQL) bool {
		return strings.Contains(strings.ReplaceAll(division.ErrorContext, `"`, ""), reached.functionName+"()")
	})
	return division.HasRowsInSeveralParts || division.HasWritesInSeveralParts && t.canWrite() || hasRaisedError ||
		t.cause == causeNotifiesOnce
}
