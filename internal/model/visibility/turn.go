package visibility

import "fmt"

// A statement can pause between its report and its first row, in pgrekey.wait_for_turn. Another session then holds two
// advisory locks: the statement waits for that of its positive key, and fails if that of the negated key is still held afterwards.

// TurnLockClass is the first key of both locks.
const TurnLockClass = "1380339291"

// SetTurnKeySQL sets the key of the transaction's later statements. They do not pause if its parameter is empty.
const SetTurnKeySQL = "SELECT pg_catalog.set_config('pgrekey.turn_key', $1, true)"

func formatTurnCall(function string, key int32) string {
	return fmt.Sprintf("SELECT pg_catalog.%s(%s, %d);", function, TurnLockClass, key)
}

// FormatTurnClose returns the commands that make a statement with key pause. They never wait.
func FormatTurnClose(key int32) string {
	return formatTurnCall("pg_try_advisory_lock", key) + formatTurnCall("pg_try_advisory_lock", -key)
}

// FormatTurnOpen returns the commands that let it continue.
func FormatTurnOpen(key int32) string { return FormatTurnCancelEnd(key) + FormatTurnCancel(key) }

// FormatTurnCancel returns the command that makes it fail instead.
func FormatTurnCancel(key int32) string { return formatTurnCall("pg_advisory_unlock", key) }

// FormatTurnCancelEnd returns the command that follows that failure.
func FormatTurnCancelEnd(key int32) string { return formatTurnCall("pg_advisory_unlock", -key) }
