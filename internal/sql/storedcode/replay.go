package storedcode

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
)

// One shard runs a write to reference tables. Every other shard stores the changed rows one at a time, and fires their triggers
// again for its own sharded rows. That has the effect of one server only for a trigger that depends on nothing but its row,
// those sharded rows, and inputs that are equal on all shards throughout the statement.

// ReplayedWrite describes the statement that fires a reference table's code.
type ReplayedWrite struct {
	// ChangedTables has the root names of the tables that it can write, also through code and foreign key actions.
	ChangedTables []string
	// ReferenceCode has all code of reference tables that it can run.
	ReferenceCode []*Summary
	// IsVolatileBuiltin takes the name of a function in pg_catalog.
	IsVolatileBuiltin func(name string) bool
}

// ReplayError is code that can have another effect on the other shards.
type ReplayError struct {
	Summary *Summary
	// Reason completes the sentence "it ...".
	Reason string
}

func (e *ReplayError) Error() string {
	return fmt.Sprintf("the other shards cannot repeat %s for their sharded rows: it %s", describeCode(e.Summary.Code), e.Reason)
}

// serverStatePattern matches the built-in functions that can return a property of their server although they are not volatile.
var serverStatePattern = regexp.MustCompile(`^(pg_|txid_|inet_(client|server)_|to_reg|version$)`)

func (s *Summary) findAccess(isMatch func(*Access) bool) *Access {
	if index := slices.IndexFunc(s.Accesses, isMatch); index >= 0 {
		return s.Accesses[index]
	}
	return nil
}

// CanUseShardedRows reports whether the code is not proved to use only reference tables.
func (s *Summary) CanUseShardedRows() bool {
	return s.UnknownCause != "" || s.findAccess(func(access *Access) bool { return !access.Table.IsReference }) != nil
}

// CanWriteShardedRows reports whether the code is not proved to write only reference tables.
func (s *Summary) CanWriteShardedRows() bool {
	return s.UnknownCause != "" || s.findAccess(func(access *Access) bool { return !access.Table.IsReference && access.Event != "" }) != nil
}

// CheckReplayable returns a *ReplayError unless code, an element of write.ReferenceCode, is on the allow-list.
func CheckReplayable(code *Summary, write *ReplayedWrite) error {
	var reason string
	referenceWrite := code.findAccess(func(access *Access) bool { return access.Table.IsReference && access.Event != "" })
	switch {
	case code.UnknownCause != "":
		reason = code.UnknownCause
	case referenceWrite != nil && code.CanUseShardedRows():
		reason = "also " + referenceWrite.describeUse()
	case !code.CanWriteShardedRows():
	case !code.IsRowTrigger || code.Code.IsBeforeRow:
		reason = "is not a trigger AFTER ... FOR EACH ROW"
	case code.Code.TransitionTables != nil:
		reason = "has a transition table"
	case code.HasExceptionHandler:
		reason = "has an exception handler"
	default:
		reason = cmp.Or(write.explainVolatileInput(code), write.explainChangedRead(code))
	}
	return newReplayError(code, reason)
}

// CheckNestedCode is CheckReplayable for code of a sharded table that write runs through a trigger or a foreign key action.
// Each of its rows exists once, so it may generate values. isOneStatement is true if the other shards store all changes at once.
func CheckNestedCode(code *Summary, write *ReplayedWrite, isOneStatement bool) error {
	var reason string
	if slices.Contains(code.Calls, Call{Name: "current_setting"}) {
		reason = write.explainChangedSetting()
	}
	if !isOneStatement {
		reason = cmp.Or(reason, code.UnknownCause, write.explainChangedRead(code))
	}
	return newReplayError(code, reason)
}

func newReplayError(code *Summary, reason string) error {
	if reason == "" {
		return nil
	}
	return &ReplayError{code, reason}
}

func (w *ReplayedWrite) explainVolatileInput(code *Summary) string {
	if code.OtherRelations != nil {
		return "uses relation " + code.OtherRelations[0] + ", which can differ between shards"
	}
	for _, call := range code.Calls {
		isVolatile := call.Name != "pg_notify" && (w.IsVolatileBuiltin(call.Name) || serverStatePattern.MatchString(call.Name))
		if function := call.Function; function != nil {
			isVolatile = function.IsVolatile && function.Language != "sql" && function.Language != "plpgsql"
		}
		if isVolatile {
			return "calls " + call.Name + ", whose result can differ between shards"
		}
	}
	return w.explainChangedSetting()
}

// explainChangedSetting finds code that can pass any value to other code.
func (w *ReplayedWrite) explainChangedSetting() string {
	for _, other := range w.ReferenceCode {
		if other.ChangesSetting {
			return "can depend on a setting that " + describeCode(other.Code) + " changes"
		}
	}
	return ""
}

func (w *ReplayedWrite) explainChangedRead(code *Summary) string {
	if read := code.findAccess(func(access *Access) bool {
		return access.Table.IsReference && slices.Contains(w.ChangedTables, access.Table.GetRootName())
	}); read != nil {
		return read.describeUse() + " while the statement changes that table"
	}
	return ""
}
