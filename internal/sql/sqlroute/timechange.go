package sqlroute

import (
	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// AddsTimeRead reports whether a write to one of tables for which isExisting is true reads the time through
// the code of after, but not through that of before. A router with the earlier definitions would not share its time.
func AddsTimeRead(tables []catalog.Table, before, after *catalog.Definitions, isExisting func(*catalog.Table) bool) bool {
	earlier, later := newSchema(tables, before), newSchema(tables, after)
	for index := range tables {
		for _, event := range catalog.Events {
			written := tableEvent{tables[index].GetRootName(), event}
			if isExisting(&tables[index]) && later.effects.readsTimeFor(written) && !earlier.effects.readsTimeFor(written) {
				return true
			}
		}
	}
	return false
}

func (i *effectIndex) readsTimeFor(event tableEvent) bool {
	effects, _ := i.collectFiredEffects(firedCode{writes: []tableEvent{event}})
	return effects.HasOverridableTime || effects.ReadsTimeSetting || effects.readsShardTime() || effects.timeAssignments != nil ||
		effects.TransactionID.IsRead
}
