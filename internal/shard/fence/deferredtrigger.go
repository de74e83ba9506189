package fence

import (
	_ "embed" // Required by go:embed.

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
)

//go:embed deferredtrigger.sql
var deferredTriggerSQL string

// QueueDeferredMarker must precede each statement that can queue a deferred trigger that writes. It assigns a transaction ID.
const QueueDeferredMarker = "SELECT pgrekey.queue_deferred_marker()"

// FormatDeferredTriggerRun returns the statement that runs the pending deferred triggers as a commit would, and then RowReturnCheck.
// namedModes is the JSON array of the transaction's sqlroute.ConstraintMode values.
func FormatDeferredTriggerRun(namedModes string) string {
	return "SELECT pgrekey.run_deferred_triggers(" + sqltext.QuoteLiteral(namedModes) + "), " + RowReturnCheck
}
