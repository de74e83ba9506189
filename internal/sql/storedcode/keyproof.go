package storedcode

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// Between two cuts, a shard has follower rows beside the rows that it owns, and no router filters the statements of stored code.
// All rows with one new key are in one range. The shard owns the row for which the code runs, and so every row with that row's key.

// UnprovedCode is code that can use a row with another new key than the row for which it runs.
type UnprovedCode struct {
	Code catalog.ImplicitCode
	// Reason completes the sentence "it ...". Remedy is a sentence with the edit that makes the code provable.
	Reason, Remedy string
}

func (u UnprovedCode) String() string {
	return fmt.Sprintf("%s can meet follower rows: it %s. %s", describeCode(u.Code), u.Reason, u.Remedy)
}

func describeCode(code catalog.ImplicitCode) string {
	if code.Table == "" {
		return code.Kind + " " + code.Name
	}
	return code.Kind + " " + code.Name + " of " + code.Table
}

// FindUnprovedCode returns the elements of definitions.ImplicitCode that are not proved to stay within their row's new key.
// getNewKey returns the columns of that key in a sharded table, in order.
func FindUnprovedCode(tables []catalog.Table, definitions *catalog.Definitions, getNewKey func(*catalog.Table) []string) []UnprovedCode {
	analyzer := NewAnalyzer(tables, definitions)
	var provers []*keyProver
	// keyAssigners has, by root name, a BEFORE trigger that can change the key of NEW.
	keyAssigners := map[string]string{}
	for _, code := range definitions.ImplicitCode {
		p := &keyProver{summary: analyzer.Summarize(code), getNewKey: getNewKey, overrides: definitions.Overrides}
		if table := p.summary.Table; table != nil && !table.IsReference {
			if p.key = getNewKey(table); code.IsBeforeRow && !p.hasInputKey(p.summary.ResultRow, p.key) {
				keyAssigners[table.GetRootName()] = code.Name
			}
		}
		provers = append(provers, p)
	}
	var unproved []UnprovedCode
	for _, p := range provers {
		if p.summary.Code.IsBeforeRow && p.summary.Table != nil {
			p.keyAssigner = keyAssigners[p.summary.Table.GetRootName()]
		}
		if reason, remedy := p.explainCode(); reason != "" {
			unproved = append(unproved, UnprovedCode{p.summary.Code, reason, remedy})
		}
	}
	return unproved
}

// keyProver judges one summary.
type keyProver struct {
	summary   *Summary
	getNewKey func(*catalog.Table) []string
	overrides []catalog.Override
	// key is the new key of summary.Table.
	key []string
	// keyAssigner names a trigger that can change the key of NEW before or after this code, or is empty.
	keyAssigner string
	// pendingGoals has the calls of hasInputKey that are in progress, and goalCount counts all calls.
	pendingGoals []keyGoal
	goalCount    int
}

// explainCode returns empty strings if the code is proved.
func (p *keyProver) explainCode() (reason, remedy string) {
	if cause := p.summary.UnknownCause; cause != "" {
		return cause, "Use only static queries and writes of tables, in SQL or PL/pgSQL."
	}
	for _, access := range p.summary.Accesses {
		if access.Table.IsReference {
			continue
		}
		if reason, remedy = p.explainAccess(access); reason != "" {
			return access.describeUse() + " " + reason, remedy
		}
	}
	return "", ""
}

// describeUse completes the sentence "it ...".
func (a *Access) describeUse() string {
	verbs := map[catalog.Event]string{"": "reads", catalog.EventInsert: "inserts into", catalog.EventUpdate: "updates", catalog.EventDelete: "deletes from"}
	return verbs[a.Event] + " table " + a.Table.FormatName() + formatLocation(a.Location)
}

func (p *keyProver) explainAccess(access *Access) (reason, remedy string) {
	const applicationRemedy = "Send that statement from the application."
	if table := p.summary.Table; table == nil || table.IsReference {
		return "but belongs to no sharded table", applicationRemedy
	}
	key := p.getNewKey(access.Table)
	// The fence checks the rest of an inserted row's key.
	if isPlainInsert := access.Event == catalog.EventInsert && access.ArbiterIndexes == nil; isPlainInsert && len(key) > 0 && len(p.key) > 0 {
		key = key[:min(len(key), len(p.key))]
	} else if len(key) != len(p.key) {
		return "although the new keys of the two tables have different lengths", applicationRemedy
	}
	columnList := strings.Join(key, ", ")
	switch {
	case p.keyAssigner != "":
		return "while trigger " + p.keyAssigner + " can change the row's new key", "Supply (" + strings.Join(p.key, ", ") + ") in the application."
	case access.Event != "" && p.summary.HasExceptionHandler:
		return "and has an exception handler, which can catch a conflict with a follower row", "Remove the EXCEPTION clause, or use ON CONFLICT."
	case slices.ContainsFunc(key, func(name string) bool { return slices.Contains(access.AssignedColumns, name) }):
		return "and assigns its new key", "Remove (" + columnList + ") from the SET clause."
	case access.Event == catalog.EventInsert && !p.hasInputKey(access.InsertedRow, key):
		return "without the unmodified new key of its row", "Insert " + p.formatEqualities(key, ", ") + "."
	case access.Event == catalog.EventInsert:
		if index := slices.IndexFunc(access.ArbiterIndexes, func(index catalog.UniqueIndex) bool { return canConflictAcrossKeys(access, index, key) }); index >= 0 {
			return "with ON CONFLICT on index " + access.ArbiterIndexes[index].Name + ", which lacks the new key",
				"Name a conflict target that includes (" + columnList + ")."
		}
	case !p.isConfined(access):
		return "without comparing the whole new key with the unmodified one of its row", "Add " + p.formatEqualities(key, " AND ") + " to that WHERE clause."
	case len(p.overrides) > 0:
		return "while " + p.overrides[0].Description + " can replace the built-in comparison of keys", "Drop or rename that object."
	}
	return "", ""
}

// formatEqualities pairs the columns of key with those of the code's row.
func (p *keyProver) formatEqualities(key []string, separator string) string {
	code, rowName := p.summary.Code, "NEW"
	switch {
	case code.Kind != "trigger" && code.Kind != "rule":
		rowName = p.summary.Table.Name
	case code.Kind == "trigger" && !p.summary.IsRowTrigger:
		rowName = append(slices.Clip(code.TransitionTables), "transition_table")[0]
	case slices.Equal(code.Events, []catalog.Event{catalog.EventDelete}):
		rowName = "OLD"
	}
	var equalities []string
	for index, name := range key {
		equalities = append(equalities, name+" = "+rowName+"."+p.key[index])
	}
	return strings.Join(equalities, separator)
}

// canConflictAcrossKeys reports whether a row of insert can equal one with another key in index.
func canConflictAcrossKeys(insert *Access, index catalog.UniqueIndex, key []string) bool {
	isGenerated := func(name string) bool {
		_, isSupplied := insert.InsertedRow.Versions[0].Fields[name]
		column := insert.Table.FindColumn(name)
		return !isSupplied && column != nil && column.HasUniqueDefault
	}
	return slices.ContainsFunc(key, func(name string) bool { return !slices.Contains(index.Columns, name) }) &&
		!slices.ContainsFunc(index.Columns, isGenerated)
}
