package sqlroute

import (
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// skippedRowPattern matches the Text of a BEFORE trigger that can skip its row.
var skippedRowPattern = regexp.MustCompile(`\breturn null\b|\bsuppress_redundant_updates_trigger\b`)

// ConflictRisk says how a follower row, which may lag, can change the result of
// a write. That takes a move, and a unique index that lacks its new key.
type ConflictRisk int

// The risks, in ascending order.
const (
	ConflictImpossible ConflictRisk = iota
	// ConflictFails makes the statement fail, after which it can be repeated.
	ConflictFails
	// ConflictIsSilent makes the statement skip a row, or makes its commit fail.
	ConflictIsSilent
)

// indexedWrite is a unique index that a statement may add an entry to.
type indexedWrite struct {
	tableName string
	index     *catalog.UniqueIndex
	risk      ConflictRisk
	// canLockWithoutWrite is true if ON CONFLICT DO UPDATE can lock the conflicting row and leave it unchanged.
	canLockWithoutWrite bool
}

// addIndexedWrites records the unique indexes of table and its partitions for an INSERT or UPDATE. Either argument may be nil.
func (a *analyzer) addIndexedWrites(table *catalog.Table, conflict *pg.OnConflictClause) {
	if table == nil {
		return
	}
	// DO UPDATE without a condition writes the other row, which the fence refuses for a follower row.
	canSkip := conflict != nil && (conflict.Action == pg.OnConflictAction_ONCONFLICT_NOTHING || conflict.WhereClause != nil)
	rootName := table.GetRootName()
	canLockWithoutWrite := conflict.GetAction() == pg.OnConflictAction_ONCONFLICT_UPDATE &&
		(canSkip || a.schema.canSkipUpdate(rootName))
	for tableIndex := range a.schema.tables {
		member := &a.schema.tables[tableIndex]
		if member != table && (!table.IsPartitioned || member.Root != rootName) {
			continue
		}
		firstPosition := len(a.indexedWrites)
		a.addTableIndexes(member, func(index *catalog.UniqueIndex) bool { return canSkip && canBeArbiter(index, conflict.Infer) })
		for position := firstPosition; canLockWithoutWrite && position < len(a.indexedWrites); position++ {
			a.indexedWrites[position].canLockWithoutWrite = canBeArbiter(a.indexedWrites[position].index, conflict.Infer)
		}
	}
}

// canSkipUpdate reports whether a trigger can skip the update of a row of the table called rootName.
func (s *schema) canSkipUpdate(rootName string) bool {
	return slices.ContainsFunc(s.effects.ofEvent[tableEvent{rootName, catalog.EventUpdate}], func(fired firedCode) bool {
		return fired.code != nil && fired.code.IsBeforeRow && skippedRowPattern.MatchString(fired.code.Text)
	})
}

// conflictUpdatePattern matches the rest of each statement with ON CONFLICT DO UPDATE in CodeEffects.Text.
var conflictUpdatePattern = regexp.MustCompile(`\bdo\s+update\b[^;]*`)

// canLockWithoutWrite is indexedWrite.canLockWithoutWrite for the upserts of code into the table called rootName.
func (s *schema) canLockWithoutWrite(code *CodeEffects, rootName string) bool {
	return slices.ContainsFunc(conflictUpdatePattern.FindAllString(code.Text, -1), func(action string) bool {
		return slices.Contains(strings.Fields(action), "where") || s.canSkipUpdate(rootName)
	})
}

// addImplicitCode keeps the code that can write a table or supply a generated key.
func (s *schema) addImplicitCode(definitions *catalog.Definitions) {
	rootNames := map[string]string{}
	for index := range s.tables {
		rootNames[s.tables[index].FormatName()] = s.tables[index].GetRootName()
	}
	s.implicitCode, s.indivisibleTriggers = map[string][]CodeEffects{}, map[string][]indivisibleTrigger{}
	codes := AnalyzeImplicitCode(s.tables, definitions)
	s.indexEffects(definitions, codes)
	s.addTypeCode(definitions, codes)
	s.addGeneratedKeys()
	s.addCascades(rootNames)
	for _, code := range codes {
		s.hasConstraintCommand = s.hasConstraintCommand || strings.Contains(code.Text, "set constraints ")
		code.suppliedKeys = s.listSuppliedKeys(&code, rootNames[code.Table])
		if triggers := s.findIndivisibleTriggers(&code); triggers != nil {
			s.indivisibleTriggers[rootNames[code.Table]] = append(s.indivisibleTriggers[rootNames[code.Table]], triggers...)
		}
		if code.canWrite() || code.suppliedKeys != nil {
			s.implicitCode[rootNames[code.Table]] = append(s.implicitCode[rootNames[code.Table]], code)
		}
	}
}

// addImplicitWrites records the unique indexes that triggers, rules and cascades can reach from a write to table, which may be nil.
func (a *analyzer) addImplicitWrites(table *catalog.Table) {
	if table == nil || len(a.schema.implicitCode) == 0 {
		return
	}
	// The empty name stands for the code of no table, such as an operator's.
	reached, isWritten, risk := []string{"", table.GetRootName()}, map[string]bool{}, ConflictFails
	addReached := func(rootName string) {
		if !slices.Contains(reached, rootName) {
			reached = append(reached, rootName)
		}
	}
	canWriteAnyTable, isLocked := false, map[string]bool{}
	for next := 0; next < len(reached); next++ { //nolint:intrange // The loop appends to reached.
		for _, code := range a.schema.implicitCode[reached[next]] {
			a.addCodeKeys(&code)
			canWriteAnyTable = canWriteAnyTable || code.UnsafeCause != ""
			if code.canIgnoreConflict || code.IsDeferrable || canWriteAnyTable {
				risk = ConflictIsSilent
			}
			for _, use := range code.Uses {
				if rootName := use.Table.GetRootName(); use.IsInsert && a.schema.canLockWithoutWrite(&code, rootName) {
					isLocked[rootName] = true
				}
				if use.IsWrite {
					isWritten[use.Table.GetRootName()] = true
					addReached(use.Table.GetRootName())
				}
			}
		}
		for index := range a.schema.tables {
			if child := &a.schema.tables[index]; slices.ContainsFunc(child.ForeignKeys, func(key catalog.ForeignKey) bool {
				return key.ReferencedTable == reached[next]
			}) {
				addReached(child.GetRootName())
			}
		}
	}
	for index := range a.schema.tables {
		if written := &a.schema.tables[index]; canWriteAnyTable || isWritten[written.GetRootName()] {
			firstPosition := len(a.indexedWrites)
			a.addTableIndexes(written, func(*catalog.UniqueIndex) bool { return risk == ConflictIsSilent })
			for position := firstPosition; position < len(a.indexedWrites); position++ {
				a.indexedWrites[position].canLockWithoutWrite = isLocked[written.GetRootName()]
			}
		}
	}
}

// addTableIndexes records the unique indexes of table. isSilent reports whether the statement can ignore a conflict in one.
func (a *analyzer) addTableIndexes(table *catalog.Table, isSilent func(*catalog.UniqueIndex) bool) {
	for position := range table.UniqueIndexes {
		write := indexedWrite{tableName: table.FormatName(), index: &table.UniqueIndexes[position], risk: ConflictFails}
		if write.index.IsDeferrable || isSilent(write.index) {
			write.risk = ConflictIsSilent
		}
		a.indexedWrites = append(a.indexedWrites, write)
	}
}

// canBeArbiter is false only if the conflict target names a column that index lacks.
func canBeArbiter(index *catalog.UniqueIndex, target *pg.InferClause) bool {
	return !slices.ContainsFunc(target.GetIndexElems(), func(element *pg.Node) bool {
		name := element.GetIndexElem().GetName()
		return name != "" && !slices.Contains(index.Columns, name)
	})
}

func (q *query) assessConflictRisk(move *shardmap.Move) (risk ConflictRisk) {
	if !move.IsFencedByRange() {
		return ConflictImpossible
	}
	for _, write := range q.indexedWrites {
		if !write.index.CoversKey(move.Target.TableKeys[write.tableName]) {
			risk = max(risk, write.risk)
		}
	}
	return risk
}
