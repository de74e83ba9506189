package fence

import (
	_ "embed" // Required by go:embed.

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
)

//go:embed deferredtrigger.sql
var deferredTriggerSQL string

// QueueDeferredMarker must precede each statement that can queue a deferred trigger that writes. It assigns a transaction ID.
const QueueDeferredMarker = "SELECT pgrekey.queue_deferred_marker()"

// QueueCheckingMarker is QueueDeferredMarker, and makes a commit that fires the deferred triggers itself check for returned rows.
const QueueCheckingMarker = QueueDeferredMarker + ", pg_catalog.set_config('pgrekey.checks_commit', 'on', true)"

// FormatDeferredTriggerRun returns the statement that runs the pending deferred triggers as a commit would, and then RowReturnCheck.
// namedModes is the JSON array of the transaction's sqlroute.ConstraintMode values, and storedModes its sqlroute.DeferredModes.
func FormatDeferredTriggerRun(namedModes, storedModes string) string {
	return "SELECT pgrekey.run_deferred_triggers(" + sqltext.QuoteLiteral(namedModes) + ", " + sqltext.QuoteLiteral(storedModes) + "), " +
		RowReturnCheck
}
