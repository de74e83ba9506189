package sqlroute

import (
	"regexp"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// A check constraint cannot get a wrapper without a scan of its table. So pgrekey.check_time also evaluates it with the
// transaction's time, and fails the write if the results differ.

// roundedTimePattern matches, in the result of normalizeCode, a keyword with a precision.
var roundedTimePattern = regexp.MustCompile(` (?:current_|local)time(?:stamp)? \( `)

// addTimeChecks indexes the check constraints of table that read the time.
func (i *effectIndex) addTimeChecks(table *catalog.Table, definition *catalog.Relation) {
	if definition.TimeCheckSQL == "" {
		return
	}
	text := normalizeCode(definition.TimeCheckSQL)
	isComputedLater := func(column catalog.Column) bool {
		return column.IsGenerated && strings.Contains(text, " "+normalizeQuoted(column.Name)+" ")
	}
	var effects Effects
	effects.addEffects(scanTimeReads(text), "a check of table "+table.FormatName())
	canRepeat := table.HasTimeWriter && !roundedTimePattern.MatchString(text) && !slices.ContainsFunc(table.Columns, isComputedLater)
	if canRepeat && effects.readsShardTime() {
		effects = Effects{timeCheckedTables: []string{table.GetRootName()}, readsDate: effects.readsDate}
	}
	i.total.addEffects(effects, "")
	for _, event := range []catalog.Event{catalog.EventInsert, catalog.EventUpdate} {
		key := tableEvent{table.GetRootName(), event}
		i.ofEvent[key] = append(i.ofEvent[key], firedCode{effects: effects})
	}
}
