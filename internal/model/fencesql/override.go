package fencesql

import "fmt"

// NotifyMode selects what the override of pg_notify does.
type NotifyMode string

const (
	// NotifyDirectly calls the built-in function, after which the transaction cannot be prepared.
	NotifyDirectly NotifyMode = ""
	// NotifyQueued stores the notification in pgrekey.queued_notification.
	NotifyQueued NotifyMode = "queue"
	// NotifyDiscarded is for a shard that repeats the write of another.
	NotifyDiscarded NotifyMode = "discard"
)

// DisableOverrides undoes the statement of FormatEnableOverrides.
const DisableOverrides = "SELECT pgrekey.disable_overrides()"

// FormatEnableOverrides returns the statement after which stored code calls the functions of schema pgrekey_override.
// With sharesTime, it must follow the statement of FormatSetTime.
func FormatEnableOverrides(sharesTime bool, mode NotifyMode) string {
	return fmt.Sprintf("SELECT pgrekey.enable_overrides(%t, '%s')", sharesTime, mode)
}
