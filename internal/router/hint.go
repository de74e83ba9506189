package router

import (
	"slices"

	"github.com/pgrekey/pgrekey/internal/sqlroute"
)

// extractHint returns the hint after changes, and the other changes. No shard receives the
// hint as a setting: its many values would fill the cache of environments and divide the pool.
func extractHint(current sqlroute.Hint, changes []sqlroute.Setting) (hint sqlroute.Hint, otherChanges []sqlroute.Setting, err error) {
	isHint := func(change sqlroute.Setting) bool { return change.Name == sqlroute.HintSetting }
	hint = current
	for _, change := range changes {
		if isHint(change) && err == nil {
			hint, err = sqlroute.ParseHint(change.Value)
		}
	}
	return hint, slices.DeleteFunc(slices.Clone(changes), isHint), err
}

// withHint returns a copy of a shared environment that has hint.
func (e *environment) withHint(hint sqlroute.Hint) *environment {
	if len(hint) == 0 {
		return e
	}
	hinted := *e
	hinted.hint = hint
	return &hinted
}
