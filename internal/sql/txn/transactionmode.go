package txn

import "slices"

// FormatModes returns the statement that gives a shard's transaction, before its first snapshot, the present modes of tx.
func (tx *State[P]) FormatModes() string {
	accessMode := "READ WRITE"
	if tx.IsReadOnly || slices.ContainsFunc(tx.Commands, func(replayed Command) bool { return replayed.setsReadOnly }) {
		accessMode = "READ ONLY"
	}
	return "SET TRANSACTION ISOLATION LEVEL " + tx.IsolationLevel + ", " + accessMode
}
