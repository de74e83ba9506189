package sqlroute

import (
	"regexp"
	"slices"
	"strings"
	"sync"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

const (
	// castOperator is the key in effectIndex.ofOperator for casts and for the defaults and constraints of domains.
	castOperator = "::"
	defaultKind  = "default of column"
)

// lockingClausePattern matches a row lock in CodeEffects.Text, which can miss a returned row as a write can.
var lockingClausePattern = regexp.MustCompile(` for (no key |key )?(update|share) `)

// tableEvent is one kind of write to a root table or to any of its partitions.
type tableEvent struct {
	rootName string
	event    catalog.Event
}

// firedCode is code that a tableEvent runs, or the action of a foreign key.
type firedCode struct {
	effects Effects
	// code is nil unless the effects are those of an element of catalog.Definitions.ImplicitCode.
	code *CodeEffects
	// defaultOf is the column if the code is a default.
	defaultOf      string
	writes         []tableEvent
	runsForEachRow bool
}

// effectIndex has the Effects of the code that runs although no statement names it.
type effectIndex struct {
	definitions map[tableName]*catalog.Relation
	ofEvent     map[tableEvent][]firedCode
	ofOperator  map[string]Effects
	// total also includes every function, policy and view.
	total Effects
	// hasUnnamedChange is true if an implicit cast, or an operator in stored code, can change the session.
	hasUnnamedChange bool
	// hasDeferredHandler is true if a deferrable trigger reaches code with Effects.CanCatchLockTimeout.
	hasDeferredHandler bool
	// hasDeferredCommitSetting is true if a deferrable trigger can change synchronous_commit.
	hasDeferredCommitSetting bool
	// timeDomains is catalog.Definitions.TimeDomains.
	timeDomains []string
}

// indexEffects fills s.effects. codes is the result of AnalyzeImplicitCode.
func (s *schema) indexEffects(definitions *catalog.Definitions, codes []CodeEffects) {
	index, tables := &s.effects, map[string]*catalog.Table{}
	*index = effectIndex{
		definitions: map[tableName]*catalog.Relation{}, ofEvent: map[tableEvent][]firedCode{}, ofOperator: map[string]Effects{},
		timeDomains: definitions.TimeDomains,
	}
	for position := range s.tables {
		tables[s.tables[position].FormatName()] = &s.tables[position]
		index.addUnmovableTable(&s.tables[position])
	}
	for _, relation := range definitions.Relations {
		index.definitions[tableName{relation.Schema, relation.Name}] = &relation
		index.addReadSettings(relation.ViewQuery + "\n" + relation.PolicySQL)
	}
	for position := range s.tables {
		index.addTimeChecks(&s.tables[position], s.findDefinition(&s.tables[position]))
		index.addReferenceChecks(&s.tables[position], tables)
	}
	for _, function := range definitions.Functions {
		index.addReadSettings(function.Body)
	}
	for _, action := range definitions.ForeignKeyActions {
		if parent, child := tables[action.ReferencedTable], tables[action.Table]; parent != nil && child != nil {
			cause := tableEvent{parent.GetRootName(), action.Cause}
			index.ofEvent[cause] = append(index.ofEvent[cause], firedCode{writes: []tableEvent{{child.GetRootName(), action.Event}}})
		}
	}
	ownerExcesses := ListOwnerExcesses(definitions)
	for position := range codes {
		code := &codes[position]
		fired := s.scanImplicitCode(code)
		fired.effects.addEffects(s.conversions.findInCode(code.ImplicitCode), code.formatSubject())
		fired.effects.addEffects(Effects{rowMoveObstacle: ownerExcesses[position]}, code.Kind+" "+code.Name)
		index.addCode(code, tables[code.Table], fired)
	}
	s.indexPartitionMoves(tables, codes)
	index.hasDeferredHandler = s.findDeferredHandler(codes)
	index.hasDeferredCommitSetting = s.findDeferredCommitSetting(definitions, codes)
}

// addReferenceChecks indexes the checks of the foreign keys from table to a reference table. tables has all by their formatted names.
func (i *effectIndex) addReferenceChecks(table *catalog.Table, tables map[string]*catalog.Table) {
	if !slices.ContainsFunc(table.ForeignKeys, func(key catalog.ForeignKey) bool {
		return tables[key.ReferencedTable] != nil && tables[key.ReferencedTable].IsReference
	}) {
		return
	}
	for _, event := range []catalog.Event{catalog.EventInsert, catalog.EventUpdate} {
		key := tableEvent{table.GetRootName(), event}
		i.ofEvent[key] = append(i.ofEvent[key], firedCode{effects: Effects{ReadsReferenceTable: true}})
	}
}

func (i *effectIndex) addReadSettings(sql string) {
	i.total.ReadSettings = appendDistinct(i.total.ReadSettings, scanSessionState(normalizeCode(sql)).ReadSettings...)
}

// scanState returns the effects of the code other than its reads of the time.
func (c *CodeEffects) scanState() Effects {
	var text strings.Builder
	for _, reached := range c.sources {
		if reached.resolvesNamesLate {
			reached.sql = maskPathReads(reached.sql)
		}
		text.WriteString(normalizeCode(reached.sql))
	}
	effects := scanSessionState(text.String())
	for _, name := range effects.LocalSettings {
		assignmentCount := strings.Count(text.String(), " set_config ( '"+name+"' ") + strings.Count(text.String(), " set local "+name+" ")
		if assignmentCount == 1 && slices.Contains(effects.ReadSettings, name) {
			effects.CarriedSettings = append(effects.CarriedSettings, name)
		}
	}
	// Code that sets what it reads, such as a guard against recursion, sees an empty string in any session that has run it before.
	effects.ReadSettings = slices.DeleteFunc(effects.ReadSettings, func(name string) bool {
		return slices.Contains(effects.LocalSettings, name)
	})
	effects.HasUnknownCode = c.UnsafeCause != ""
	return effects
}

// FindSessionChange completes the sentence "it ..." if routers refuse the statements that can run the code, or returns "".
func (c *CodeEffects) FindSessionChange() string { return c.scanState().sessionChange }

// CallsSetval reports whether the code can move a sequence out of its shard's residue class.
func (c *CodeEffects) CallsSetval() bool {
	return slices.ContainsFunc(c.sources, func(reached reachedSQL) bool { return strings.Contains(normalizeCode(reached.sql), " setval ( ") })
}

func (c *CodeEffects) formatSubject() string {
	return strings.TrimSuffix(c.Kind+" "+c.Name+" of "+c.Table, " of ")
}

func (s *schema) scanImplicitCode(code *CodeEffects) (fired firedCode) {
	subject := code.formatSubject()
	fired.effects.addEffects(code.scanState(), subject)
	fired.effects.addEffects(Effects{rowMoveObstacle: code.findRowMoveObstacle(), CanConvertText: true}, subject)
	fired.effects.addEffects(s.scanOverridableEffects(code), subject)
	fired.code, fired.runsForEachRow = code, code.Kind != "rule" && !code.isStatementTrigger()
	fired.effects.hasDeferredWrite = code.IsDeferrable && (code.canWrite() || lockingClausePattern.MatchString(code.Text))
	for _, use := range code.Uses {
		fired.effects.ReadsReferenceTable = fired.effects.ReadsReferenceTable || use.Table.IsReference
		for _, event := range catalog.Events {
			isNamed := strings.Contains(code.Text, strings.ToLower(string(event))+" ")
			if event == catalog.EventInsert && use.IsInsert || isNamed && use.IsWrite && (!use.IsInsert || code.canIgnoreConflict) {
				fired.writes = appendDistinct(fired.writes, tableEvent{use.Table.GetRootName(), event})
			}
		}
	}
	fired.effects.readsReferenceInSnapshot = fired.effects.ReadsReferenceTable && !s.isVolatileTrigger(code)
	return fired
}

// isVolatileTrigger reports whether code is a trigger that calls one function, whose statements take their own snapshots.
func (s *schema) isVolatileTrigger(code *CodeEffects) bool {
	if code.Kind != "trigger" || len(code.sources) < 2 {
		return false
	}
	function := s.functions[code.sources[1].functionName]
	return function != nil && function.class == classVolatile
}

// addCode indexes fired, the result for code of table. table is nil for a view, an operator, a cast or a domain.
func (i *effectIndex) addCode(code *CodeEffects, table *catalog.Table, fired firedCode) {
	i.total.addEffects(fired.effects, "")
	if code.Table == "" {
		name := castOperator
		if code.Kind == "operator" {
			name = code.Name
		}
		fired.effects.addEffects(i.ofOperator[name], "")
		i.ofOperator[name], i.hasUnnamedChange = fired.effects, i.hasUnnamedChange || fired.effects.sessionChange != ""
	}
	if table == nil {
		return
	}
	if column := table.FindColumn(code.Name); code.Kind == defaultKind && column != nil && !column.IsGenerated {
		fired.defaultOf = code.Name
	}
	fired.effects.HasShardedReferenceCode = code.isShardedReferenceCode(table)
	for _, event := range code.Events {
		key := tableEvent{table.GetRootName(), event}
		i.ofEvent[key] = append(i.ofEvent[key], fired)
	}
}

// isShardedReferenceCode reports whether table, which has the code, is a reference table, and the code can use a sharded one.
func (c *CodeEffects) isShardedReferenceCode(table *catalog.Table) bool {
	return table.IsReference && (c.UnsafeCause != "" || slices.ContainsFunc(c.Uses, func(use TableUse) bool { return !use.Table.IsReference }))
}

// collectFiredEffects returns the effects of fired and of the code that its writes can run, and all those writes.
func (i *effectIndex) collectFiredEffects(fired firedCode) (Effects, []tableEvent) {
	effects, reached := fired.effects, fired.writes
	for next := 0; next < len(reached); next++ { //nolint:intrange // The loop appends to reached.
		for _, nested := range i.ofEvent[reached[next]] {
			effects.addEffects(nested.effects, "")
			reached = appendDistinct(reached, nested.writes...)
		}
	}
	return effects, reached
}

// listOwnEvents returns the writes of statement to its target table.
func listOwnEvents(statement *pg.Node, table *catalog.Table) []tableEvent {
	events := []tableEvent{{table.GetRootName(), catalog.Event(getCommandTag(statement))}}
	if len(statement.GetInsertStmt().GetOnConflictClause().GetTargetList()) > 0 {
		events = append(events, tableEvent{table.GetRootName(), catalog.EventUpdate})
	}
	return events
}

// collectWriteEffects returns the effects of the code that statement, whose target is table, can run through any chain of writes.
func (i *effectIndex) collectWriteEffects(statement *pg.Node, table *catalog.Table) (effects Effects) {
	reached := listOwnEvents(statement, table)
	ownEventCount := len(reached)
	listDefaults := sync.OnceValue(func() []string { return listDefaultedColumns(statement, table) })
	for next := 0; next < len(reached); next++ { //nolint:intrange // The loop appends to reached.
		effects.CanInsertRows = effects.CanInsertRows || reached[next].event == catalog.EventInsert
		effects.CanDeleteRows = effects.CanDeleteRows || reached[next].event == catalog.EventDelete
		for _, fired := range i.ofEvent[reached[next]] {
			isUnusedDefault := fired.defaultOf != "" && reached[next].event != catalog.EventInsert
			if fired.defaultOf != "" && next < ownEventCount {
				isUnusedDefault = !slices.Contains(listDefaults(), fired.defaultOf)
			}
			if !isUnusedDefault {
				effects.addEffects(fired.effects, "")
				reached = appendDistinct(reached, fired.writes...)
			} else if reached[next].event == catalog.EventInsert { // A * can have fewer columns than the table.
				effects.addEffects(Effects{HasUnknownCode: fired.effects.sessionChange != "", ReadsSequenceState: fired.effects.ReadsSequenceState}, "")
			}
		}
	}
	effects.addEffects(i.ofOperator[castOperator], "")
	effects.writes = reached
	return effects
}

// CanRunDeferredHandler reports whether the statement can queue a deferred trigger that catches a lock timeout.
func (p *Plan) CanRunDeferredHandler() bool {
	return p.GetEffects().CanCatchLockTimeout && p.schema.effects.hasDeferredHandler
}
