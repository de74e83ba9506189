package sqlroute

import (
	"cmp"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/sql/storedcode"
)

// This file applies the allow-list of storedcode.CheckReplayable to the code that a write to reference tables can run.

// replayCheck has the reasons for which the other shards cannot repeat such a write.
type replayCheck struct {
	// refusal applies to every execution, and multiRowRefusal to one whose changes a copy stores by several statements.
	refusal, multiRowRefusal error
	// shardedWriter is code of a reference table that can write sharded rows, or nil.
	shardedWriter *storedcode.Summary
	// needsShardedRows has the functions that the reference tables' code calls, and whether any such code can use sharded rows.
	needsShardedRows map[string]bool
}

// checkReplay requires w.ownEvents and w.nestedEvents.
func (w *ReferenceWrite) checkReplay() (check replayCheck) {
	events, index := appendDistinct(nil, slices.Concat(w.ownEvents, w.nestedEvents)...), &w.schema.effects
	write := &storedcode.ReplayedWrite{
		IsVolatileBuiltin: func(name string) bool { return getBuiltinClasses()[builtinName{name: name}] == classVolatile },
	}
	var eventsOfCode []tableEvent
	reachesShardedCode := false
	for _, event := range events {
		write.ChangedTables = append(write.ChangedTables, event.rootName)
		for _, fired := range index.ofEvent[event] {
			if fired.code != nil {
				_, writes := index.collectFiredEffects(fired)
				eventsOfCode = appendDistinct(eventsOfCode, w.addPartitionMoves(writes)...)
				reachesShardedCode = reachesShardedCode || fired.effects.HasShardedReferenceCode || w.isSharded(event.rootName)
			}
		}
	}
	if !reachesShardedCode {
		return check
	}
	analyzer := storedcode.NewAnalyzer(w.schema.tables, w.schema.definitions)
	var shardedCode []*storedcode.Summary
	var nestingErr error
	for _, event := range events {
		for _, fired := range index.ofEvent[event] {
			if fired.code == nil {
				continue
			}
			code := analyzer.Summarize(fired.code.ImplicitCode)
			if w.isSharded(event.rootName) {
				shardedCode = append(shardedCode, code)
				continue
			}
			write.ReferenceCode = append(write.ReferenceCode, code)
			// The leader runs such a trigger within the other code, and a copy after it.
			if code.CanWriteShardedRows() && slices.Contains(eventsOfCode, event) {
				nestingErr = &storedcode.ReplayError{Summary: code, Reason: "can fire for a row that another trigger or rule writes"}
			}
		}
	}
	check.addCode(write, shardedCode)
	check.refusal = cmp.Or(check.refusal, nestingErr)
	return check
}

// addCode checks write.ReferenceCode, and shardedCode, which belongs to the sharded tables that write reaches.
func (c *replayCheck) addCode(write *storedcode.ReplayedWrite, shardedCode []*storedcode.Summary) {
	c.needsShardedRows = map[string]bool{}
	for _, code := range write.ReferenceCode {
		if c.refusal = cmp.Or(c.refusal, storedcode.CheckReplayable(code, write)); code.CanWriteShardedRows() {
			c.shardedWriter = code
		}
		for _, call := range code.Calls {
			c.needsShardedRows[call.Name] = c.needsShardedRows[call.Name] || code.CanUseShardedRows()
		}
	}
	for _, code := range shardedCode {
		c.refusal = cmp.Or(c.refusal, storedcode.CheckNestedCode(code, write, true))
		c.multiRowRefusal = cmp.Or(c.multiRowRefusal, storedcode.CheckNestedCode(code, write, false))
	}
}

// CheckCode refuses the write if shardMap has other shards, and they cannot repeat its code.
func (w *ReferenceWrite) CheckCode(shardMap *shardmap.Map) error {
	isInMove := shardMap.Move.IsFencedByRange()
	if writer := w.replay.shardedWriter; writer != nil && isInMove && w.replay.refusal == nil {
		return newRefusal("Write the sharded rows in the application, or wait for the end of the move.",
			"%s %s of reference table %s writes sharded rows, and would meet follower rows during a move", writer.Code.Kind, writer.Code.Name, writer.Code.Table)
	}
	if !isInMove && len(shardMap.GetServingLayout().Shards) == 1 {
		return nil
	}
	return w.replay.getRefusal()
}

func (c *replayCheck) getRefusal() error {
	if c.refusal == nil {
		return nil
	}
	return newRefusal("Write the sharded rows in the application, or in a trigger AFTER ... FOR EACH ROW that computes them from OLD and NEW.",
		"%v", c.refusal)
}

// CheckCopyException returns a refusal if a copy's exception, with message and context, comes from code without sharded rows.
// The leader has passed that code, so the cause is that a copy skips its writes, or stores one row at a time.
func (w *ReferenceWrite) CheckCopyException(message, context string) error {
	innermostFrame, _, _ := strings.Cut(strings.ReplaceAll(context, `"`, ""), "(")
	name := innermostFrame[strings.LastIndexAny(innermostFrame, " .")+1:]
	if needsShardedRows, isCalled := w.replay.needsShardedRows[name]; !isCalled || needsShardedRows {
		return nil
	}
	return newRefusal("Write the sharded rows in the application.",
		"the other shards cannot repeat function %s of a reference table, which raises an exception only there: %s", name, message)
}

// ListShardedWriters returns the code of reference tables that can write sharded rows. Routers refuse to run it during a move.
func ListShardedWriters(tables []catalog.Table, definitions *catalog.Definitions, codes []CodeEffects) (writers []*CodeEffects) {
	analyzer := storedcode.NewAnalyzer(tables, definitions)
	referenceTables := map[string]*catalog.Table{}
	for index := range tables {
		if tables[index].IsReference {
			referenceTables[tables[index].FormatName()] = &tables[index]
		}
	}
	for index := range codes {
		code := &codes[index]
		if table := referenceTables[code.Table]; table != nil && code.isShardedReferenceCode(table) &&
			analyzer.Summarize(code.ImplicitCode).CanWriteShardedRows() {
			writers = append(writers, code)
		}
	}
	return writers
}
